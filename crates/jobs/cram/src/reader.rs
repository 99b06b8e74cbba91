//! The reads of a stretch of a BAM or CRAM file.
//!
//! These files come from outside, so htslib, which trusts what they say, never sees them. All here is
//! safe Rust, and memory whose size the file names is first drawn from an `Allowance`.
#![forbid(unsafe_code)]

mod allowance;
mod bam;
mod bgzf;
pub mod cram;
mod header;
pub mod index;
mod input;
mod primers;

use std::{ops::Range, os::unix::fs::FileExt};

use anyhow::{Result, ensure};

pub use self::{
    allowance::Limits,
    header::{Contig as StoredContig, History, StoredGroup},
};
use self::{bam::Bam, cram::Cram, primers::Clips};
use crate::flags;

const CORRUPT: &str = "it is corrupt";
const OTHER_FORMAT: &str = "it is neither BAM nor CRAM";
const NO_END: &str = "it is truncated: its end-of-file marker is missing";

/// The letter of each of BAM's codes for a base.
const LETTERS: &[u8; 16] = b"=ACMGRSVTWYHKDBN";

/// The genome that a CRAM was aligned to.
pub trait Reference {
    /// The number of a contig of this name, whose length and MD5 `fit`.
    fn find(&self, name: &str, fit: &dyn Fn(u64, [u8; 16]) -> bool) -> Option<usize>;

    /// Whether the user has said that files were made with this contig. That stands in for an MD5.
    fn is_vouched_for(&self, _contig: usize) -> bool {
        false
    }

    /// Is told that reads are about to depend on a contig's letters, though no MD5 shows them to be the file's.
    fn note_unchecked(&self, _contig: usize) {}

    /// Fills `letters` with a contig's, in upper case, from `start` on.
    fn fetch(&self, contig: usize, start: u64, letters: &mut [u8]);
}

/// The place of a read that starts a BGZF block's share of the reads, or a container.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bookmark(pub u64);

/// A read as the file has it.
#[derive(Clone, Copy)]
pub struct StoredRead<'a> {
    /// Its name.
    pub name: &'a [u8],
    /// The name of its read group, if it has one.
    pub read_group: &'a [u8],
    /// See [`flags`]. Those that describe its mate may be missing, as its `mate` may be.
    pub flags: u16,
    /// Tells its pair from most others of the same name: mates have the same, if they agree on where both lie.
    pub pair: [u64; 2],
    /// Whether it starts with a soft clip that only its own reference, which is unknown, could tell from a primer.
    pub may_have_primer: bool,
    /// Where it lies, unless its flags say that it is unmapped.
    pub alignment: StoredAlignment<'a>,
    /// In a CRAM file, this takes [`Reader::give_whole_records`].
    pub mate: StoredMate,
    /// Each [`Tag`](crate::Tag). In a CRAM file, these do too.
    pub tags: &'a [u8],
    /// The bases that are left out at its start and at its end, as the genome runs.
    pub trimmed: [usize; 2],
    letters: &'a [u8],
    qualities: &'a [u8],
}

/// Where a file has put a read.
#[derive(Clone, Copy)]
pub struct StoredAlignment<'a> {
    /// Its contig's place in the header.
    pub contig: i32,
    /// From 0.
    pub start: u32,
    /// Its mapping quality.
    pub mapping_quality: u8,
    /// As BAM has it.
    cigar: &'a [u8],
}

/// What a record says of its mate.
#[derive(Clone, Copy, Default)]
pub struct StoredMate {
    /// Its contig's place in the header.
    pub contig: i32,
    /// From 0.
    pub start: u32,
    /// `TLEN`.
    pub template_length: i32,
}

/// The letter of each of BAM's codes for an operation of a CIGAR.
const OPERATIONS: &[u8; 16] = b"MIDNSHP=X???????";

/// Is given each contig of a header.
type SeeContig<'s> = dyn FnMut(&StoredContig) -> Result<()> + 's;

/// Is given each read, and says whether it wants more.
type Take<'t> = dyn FnMut(StoredRead) -> Result<bool> + 't;

/// Reads a BAM or CRAM file, whichever its content says that it is.
///
/// A read *lies before* a file offset if the BGZF block or the container in which it starts does.
pub struct Reader<'a> {
    format: Format<'a>,
    first: Bookmark,
    origins: header::Origins,
    clips: Clips,
}

enum Format<'a> {
    Bam(Bam<'a>),
    Cram(Cram<'a>),
}

impl<'a> Reader<'a> {
    /// Reads the header of a file of `size` bytes. Refuses any other format, and a file that lacks its end marker.
    pub fn open(
        file: impl FileExt + Send + 'static,
        size: u64,
        reference: &'a dyn Reference,
        limits: Limits<'a>,
    ) -> Result<Self> {
        Self::open_and_list(file, size, reference, limits, None)
    }

    /// The same, and shows each contig of the header to whoever would `see` it.
    pub fn open_and_list(
        file: impl FileExt + Send + 'static,
        size: u64,
        reference: &'a dyn Reference,
        limits: Limits<'a>,
        mut see: Option<&mut SeeContig>,
    ) -> Result<Self> {
        let list = &mut |text: &[u8]| match &mut see {
            Some(see) => header::contigs(text).try_for_each(|contig| see(&contig?)),
            None => Ok(()),
        };
        let mut magic = [0; 4];
        ensure!(size >= magic.len() as u64, OTHER_FORMAT);
        file.read_exact_at(&mut magic, 0)?;
        let file = input::Source::new(Box::new(file), size);
        let (first, origins, format) = if magic == *b"CRAM" {
            let (cram, origins) = Cram::open(file, reference, limits, list)?;
            (cram.first(), origins, Format::Cram(cram))
        } else {
            let (bam, origins) = Bam::open(file, reference, limits, list)?;
            (bam.tell(), origins, Format::Bam(bam))
        };
        let clips =
            if origins.history.has_primer_trimmer { Clips::ArePrimers } else { Clips::Bases };
        Ok(Self { format, first: Bookmark(first), origins, clips })
    }

    /// Has it leave out soft-clipped primers even if the header names no trimmer.
    pub fn expect_amplicons(&mut self) {
        if self.clips == Clips::Bases {
            self.clips = Clips::MayBePrimers { has_logstep: self.origins.history.has_logstep };
        }
    }

    /// Has it give each read's mate and tags, which take time in a CRAM file.
    pub fn give_whole_records(&mut self) {
        if let Format::Cram(cram) = &mut self.format {
            cram.gives_whole_records = true;
        }
    }

    /// The `@PG` lines of its header.
    pub fn programs(&self) -> &[Box<[u8]>] {
        &self.origins.programs
    }

    /// The place of the file's first read.
    pub fn first(&self) -> Bookmark {
        self.first
    }

    /// What has written it.
    pub fn history(&self) -> History {
        self.origins.history
    }

    /// The read groups of its header, in order.
    pub fn read_groups(&self) -> &[StoredGroup] {
        &self.origins.read_groups
    }

    /// Finds, as quickly as it can, the first read from `start` on that does not lie before `end`.
    pub fn skim(&mut self, start: Bookmark, end: u64) -> Result<Bookmark> {
        match &mut self.format {
            Format::Bam(bam) => bam.skim(start.0, end).map(Bookmark),
            Format::Cram(cram) => cram.skim(start.0, end).map(Bookmark),
        }
    }

    /// Where [`skim`](Self::skim) would very likely stop for this `end`. There is no guess in a CRAM file,
    /// which is skimmed without being decoded.
    pub fn guess(&mut self, end: u64) -> Option<Bookmark> {
        match &mut self.format {
            Format::Bam(_) if end <= self.first.0 >> 16 => Some(self.first),
            Format::Bam(bam) => bam.guess(end).map(Bookmark),
            Format::Cram(_) => None,
        }
    }

    /// Whether the file is not BAM.
    pub fn is_cram(&self) -> bool {
        matches!(self.format, Format::Cram(_))
    }

    /// Gives `take` each read from `start` on that lies before `end`, and says where it has stopped. If
    /// `take` wants no more, that is the next place that has a bookmark.
    pub fn read(
        &mut self,
        start: Bookmark,
        end: u64,
        mut take: impl FnMut(StoredRead) -> Result<bool>,
    ) -> Result<Bookmark> {
        match &mut self.format {
            Format::Bam(bam) => bam.read(start.0, end, self.clips, &mut take).map(Bookmark),
            Format::Cram(cram) => cram.read(start.0, end, self.clips, &mut take).map(Bookmark),
        }
    }
}

impl StoredAlignment<'_> {
    /// The length and the letter of each operation of its CIGAR. One that BAM does not define is `?`.
    pub fn operations(&self) -> impl DoubleEndedIterator<Item = (u32, u8)> + Clone {
        let words = self.cigar.as_chunks().0.iter().copied().map(u32::from_le_bytes);
        words.map(|word| (word >> 4, OPERATIONS[word as usize & 15]))
    }
}

impl StoredRead<'_> {
    /// The same with only some of its `bases`, as the genome runs.
    pub fn part(self, bases: Range<usize>) -> Self {
        let trimmed = [self.trimmed[0] + bases.start, self.trimmed[1] + self.bases() - bases.end];
        Self { trimmed, ..self }
    }

    /// The same with all the bases of its record.
    pub fn whole(self) -> Self {
        Self { trimmed: [0; 2], ..self }
    }

    /// How many bases it has.
    #[inline]
    pub fn bases(&self) -> usize {
        self.qualities.len() - self.trimmed[0] - self.trimmed[1]
    }

    /// Those of its bases, as the genome runs. Any that BAM has no code for stand for `N`.
    #[inline]
    pub fn letters(&self) -> &[u8] {
        &self.letters[self.trimmed[0]..][..self.bases()]
    }

    /// Their Phred scores. All are 255 if it has none.
    #[inline]
    pub fn qualities(&self) -> &[u8] {
        &self.qualities[self.trimmed[0]..][..self.bases()]
    }

    /// Whether it has an alignment. As in htslib, that takes a place and a CIGAR, whatever its flags say.
    pub fn is_mapped(&self) -> bool {
        let StoredAlignment { contig, start, cigar, .. } = self.alignment;
        self.flags & flags::UNMAPPED == 0 && contig >= 0 && start != u32::MAX && !cigar.is_empty()
    }

    /// Appends its bases and then its qualities, as FASTQ has them: in the order of sequencing.
    #[inline(always)]
    pub fn append_as_sequenced(&self, text: &mut Vec<u8>) -> Result<()> {
        let (name, length) = (self.name.escape_ascii(), self.bases());
        let (own, scores) = (self.letters(), self.qualities());
        ensure!(scores.first() != Some(&255), "the read `{name}` has no qualities");
        let start = text.len();
        text.extend_from_slice(own);
        text.extend_from_slice(scores);
        let (bases, qualities) = text[start..].split_at_mut(length);
        let is_reversed = self.flags & flags::REVERSE != 0;
        let complement = |base| base ^ if base & 2 == 0 { b'A' ^ b'T' } else { b'C' ^ b'G' };
        if is_reversed {
            convert::<true>(own, complement, bases);
            convert::<true>(scores, |score| score.saturating_add(b'!'), qualities);
        } else {
            convert::<false>(scores, |score| score.saturating_add(b'!'), qualities);
        }
        if !are_usual(own) {
            let letters = if is_reversed { b"=TGKCYSBAWRDMHVN" } else { LETTERS };
            for base in bases {
                let stored = if is_reversed { complement(*base) } else { *base };
                let code = LETTERS.iter().position(|it| it.eq_ignore_ascii_case(&stored));
                *base = code.map_or(b'N', |code| letters[code]);
            }
        }
        Ok(())
    }
}

/// The [`StoredRead::pair`] of a read and its mate, given each one's contig and start.
fn pair_at(places: [(i32, u32); 2]) -> [u64; 2] {
    let [own, mate] = places.map(|(contig, start)| (contig as u64) << 32 | u64::from(start));
    [own.min(mate), own.max(mate)]
}

/// So many letters are taken at once. The last vector of a read overlaps the one before it.
const LANES: usize = 32;

/// Fills `out` with what `turn` makes of each byte of `text`.
#[inline(always)]
fn convert<const BACKWARDS: bool>(text: &[u8], turn: impl Fn(u8) -> u8, out: &mut [u8]) {
    let Some(last) = text.len().checked_sub(LANES) else {
        let source = |at| if BACKWARDS { text.len() - 1 - at } else { at };
        return (0..).zip(out).for_each(|(at, byte)| *byte = turn(text[source(at)]));
    };
    for vector in 0..text.len().div_ceil(LANES) {
        let at = last.min(vector * LANES);
        let (from, mut turned) =
            (&text[if BACKWARDS { last - at } else { at }..][..LANES], [0; LANES]);
        for (lane, byte) in turned.iter_mut().enumerate() {
            *byte = turn(from[if BACKWARDS { LANES - 1 - lane } else { lane }]);
        }
        out[at..][..LANES].copy_from_slice(&turned);
    }
}

/// Whether they fill a vector, and all are `A`, `C`, `G` or `T`.
#[inline(always)]
fn are_usual(letters: &[u8]) -> bool {
    let Some(last) = letters.last_chunk::<LANES>() else { return false };
    let mut distances = [0; LANES];
    for vector in letters.as_chunks().0.iter().chain([last]) {
        for (distance, it) in distances.iter_mut().zip(vector) {
            *distance |= (it ^ b'A').min(it ^ b'C').min(it ^ b'G').min(it ^ b'T');
        }
    }
    distances == [0; LANES]
}

/// What precedes the first zero byte.
fn text(bytes: &[u8]) -> &[u8] {
    &bytes[..memchr::memchr(0, bytes).unwrap_or(bytes.len())]
}
