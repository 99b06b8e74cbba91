//! Reads that are checked and used where they lie in their FASTQ text.
//!
//! What is marked `#[inline(always)]` belongs within [`Simd::run`](logstep_align::Simd::run).

use std::ops::Range;

use anyhow::{Result, ensure};
use xxhash_rust::xxh3::xxh3_64;

use super::{LONGEST_READ, Read};
use crate::{
    bam::Kept,
    lanes::{self, LANES, mask},
    sheet::{Library, ReadOrigin},
};

/// Some reads, mate after mate if they are paired.
#[derive(Default)]
pub struct Batch {
    /// At least a vector's worth of other bytes follow the `text_bytes`, so that any part can be loaded.
    buffer: Vec<u8>,
    text_bytes: usize,
    reads: Vec<Layout>,
    /// What the reads count for towards [`BATCH_BYTES`]. It depends on their records alone.
    weight: usize,
    hash: u64,
    /// How many of their bases were `=`.
    pub(super) equal_signs: usize,
    /// Their file's alignments, under `--keep-alignments`.
    pub(crate) kept: Kept,
}

/// Where a read lies in the text.
struct Layout {
    name: Range<usize>,
    bases: Range<usize>,
    qualities: usize,
    origin: ReadOrigin,
    hash_of_name: u64,
}

/// Where a record's lines lie in the text, without their ends.
pub(super) type Lines = [Range<usize>; 4];

/// Even, so that mates stay together.
const BATCH_READS: usize = 512;
const BATCH_BYTES: usize = 256 << 10;

impl Batch {
    /// The number of reads.
    pub fn len(&self) -> usize {
        self.reads.len()
    }

    /// Whether the lane has ended.
    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    /// The sum of a hash of each read's name and bases.
    pub(crate) fn hash(&self) -> u64 {
        self.hash
    }

    /// The hash of each read's name, in order.
    pub(crate) fn hashes_of_names(&self) -> impl Iterator<Item = u64> {
        self.reads.iter().map(|it| it.hash_of_name)
    }

    /// Read number `index`, which must exist.
    #[inline(always)]
    pub fn get(&self, index: usize) -> Read<'_> {
        let Layout { name, bases, qualities, origin, .. } = &self.reads[index];
        Read {
            name: &self.buffer[name.clone()],
            bases: &self.buffer[bases.clone()],
            qualities: &self.buffer[*qualities..][..bases.len()],
            library: origin.library,
            extra_group: origin.extra_group,
        }
    }

    #[inline]
    pub(super) fn name(&self, index: usize) -> &[u8] {
        &self.buffer[self.reads[index].name.clone()]
    }

    pub(super) fn change_libraries(&mut self, change: impl Fn(Library) -> Library) {
        self.reads.iter_mut().for_each(|read| read.origin.library = change(read.origin.library));
    }

    pub(crate) fn clear(&mut self) {
        self.reads.clear();
        self.kept.clear();
        (self.text_bytes, self.weight, self.hash, self.equal_signs) = (0, 0, 0, 0);
    }

    pub(crate) fn is_full(&self) -> bool {
        self.reads.len() >= BATCH_READS || self.weight >= BATCH_BYTES
    }

    /// Adds a copy of the record that has these lines.
    #[inline(always)]
    pub(crate) fn push(&mut self, lines: [&[u8]; 4], origin: ReadOrigin) -> Result<()> {
        let lines = lines.map(|line| self.append(line));
        self.add(lines, origin)
    }

    pub(super) fn text(&self) -> &[u8] {
        &self.buffer[..self.text_bytes]
    }

    /// Adds to the text, and says where.
    #[inline]
    pub(super) fn append(&mut self, text: &[u8]) -> Range<usize> {
        self.room(text.len()).copy_from_slice(text);
        self.text_bytes += text.len();
        self.text_bytes - text.len()..self.text_bytes
    }

    /// Moves the `unread` text to `place`, and lets `read` add up to `most` bytes to it. Whatever lay from
    /// that place on is lost. Says how much was added.
    pub(super) fn extend(
        &mut self,
        unread: &mut Range<usize>,
        place: usize,
        most: usize,
        read: impl FnOnce(&mut [u8]) -> Result<usize>,
    ) -> Result<usize> {
        self.text_bytes = place + unread.len();
        self.room(most);
        self.buffer.copy_within(unread.clone(), place);
        let added = read(self.room(most))?;
        self.text_bytes += added;
        *unread = place..self.text_bytes;
        Ok(added)
    }

    /// So many bytes after the text.
    #[inline]
    fn room(&mut self, bytes: usize) -> &mut [u8] {
        let end = self.text_bytes + bytes;
        if self.buffer.len() < end + LANES {
            self.buffer.resize(end + LANES, 0);
        }
        &mut self.buffer[self.text_bytes..end]
    }

    /// The first four lines of some of the text, and where the next one starts.
    #[inline(always)]
    pub(super) fn four_lines(&self, mut text: Range<usize>) -> Option<(Lines, usize)> {
        let mut lines = Lines::default();
        for line in &mut lines {
            let end = self.find(text.clone(), |byte| byte == b'\n')?;
            let has_return = end > text.start && self.buffer[end - 1] == b'\r';
            *line = text.start..end - usize::from(has_return);
            text.start = end + 1;
        }
        Some((lines, text.start))
    }

    /// Makes the first record of some of the text the next read, and says where it ends. That takes one pass,
    /// since the first letter that a line may not have must be its end. So there may be no returns, no
    /// small letters, and no name after the `+`.
    #[inline(always)]
    pub(super) fn add_if_usual(&mut self, text: Range<usize>) -> Option<usize> {
        let title = text.start..self.find(text.clone(), |byte| byte == b'\n')?;
        let bases = title.end + 1..self.find(title.end + 1..text.end, is_no_base)?;
        let qualities = bases.end + 3;
        let end = qualities + bases.len();
        let is_usual = self.find(qualities..text.end, is_no_quality)? == end
            && self.buffer[title.start] == b'@'
            && self.buffer[bases.end..qualities] == *b"\n+\n"
            && self.buffer[title.end - 1] != b'\r'
            && self.buffer[end] == b'\n'
            && bases.len() <= LONGEST_READ;
        if is_usual {
            let plus = bases.end + 1..bases.end + 2;
            self.add_checked([title, bases, plus, qualities..end], ReadOrigin::default());
        }
        is_usual.then_some(end + 1)
    }

    /// Checks the record that has these lines of the text, and makes it the next read.
    #[inline(always)]
    pub(super) fn add(&mut self, lines: Lines, origin: ReadOrigin) -> Result<()> {
        let [title, bases, plus, qualities] = &lines;
        let starts_with =
            |line: &Range<usize>, it| !line.is_empty() && self.buffer[line.start] == it;
        ensure!(starts_with(title, b'@'), "it does not start with `@`");
        ensure!(starts_with(plus, b'+'), "its third line does not start with `+`");
        let (length, scores) = (bases.len(), qualities.len());
        ensure!(length == scores, "it has {length} bases and {scores} qualities");
        ensure!(length <= LONGEST_READ, "it has {length} bases, and the limit is {LONGEST_READ}");
        if self.find(bases.clone(), is_no_base).is_some() {
            self.respell(bases.clone())?;
        }
        let unprintable = self.find(qualities.clone(), is_no_quality);
        ensure!(unprintable.is_none(), "its qualities are not all between `!` and `~`");
        self.add_checked(lines, origin);
        Ok(())
    }

    #[inline(always)]
    fn add_checked(&mut self, [title, bases, plus, qualities]: Lines, origin: ReadOrigin) {
        let comment = self.find(title.clone(), |it| (it == b' ') | (it == b'\t') | (it == 0));
        let mut name = title.start + 1..comment.unwrap_or(title.end);
        if let [.., b'/', b'1'..=b'4'] = self.buffer[name.clone()] {
            name.end -= 2;
        }
        // Comments count only where they are most of the text.
        self.weight += (name.len() + 1 + 2 * bases.len()).max((title.len() + plus.len()) / 4);
        let hash_of_name =
            hash_of_name(&self.buffer[name.clone()], &self.buffer[qualities.clone()]);
        let hash = hash_of_name.wrapping_mul(hash_of_bases(&self.buffer[bases.clone()]) | 1);
        self.hash = self.hash.wrapping_add(hash);
        self.reads.push(Layout { name, bases, qualities: qualities.start, origin, hash_of_name });
    }

    /// Puts bases in upper case, and `N` in place of the signs that SAM allows.
    fn respell(&mut self, bases: Range<usize>) -> Result<()> {
        for base in &mut self.buffer[bases] {
            self.equal_signs += usize::from(*base == b'=');
            *base = if b".=".contains(base) { b'N' } else { base.to_ascii_uppercase() };
            ensure!(base.is_ascii_uppercase(), "its bases are not all letters");
        }
        Ok(())
    }

    /// Where the first byte of some of the text lies that passes the test.
    #[inline(always)]
    fn find(&self, mut text: Range<usize>, test: impl Fn(u8) -> bool) -> Option<usize> {
        while text.start < text.end {
            let bytes = lanes::padded(&self.buffer, text.start);
            let passed = mask(|lane| test(bytes[lane]));
            if passed != 0 {
                let first = text.start + passed.trailing_zeros() as usize;
                return (first < text.end).then_some(first);
            }
            text.start += LANES;
        }
        None
    }
}

#[inline(always)]
fn is_no_base(letter: u8) -> bool {
    !letter.is_ascii_uppercase()
}

#[inline(always)]
fn is_no_quality(letter: u8) -> bool {
    !letter.is_ascii_graphic()
}

#[inline(always)]
fn hash_of_name(name: &[u8], qualities: &[u8]) -> u64 {
    // A made-up name differs between two copies of a file.
    let is_made_up = name.starts_with(logstep_cram::MADE_UP_NAME.as_bytes());
    xxh3_64(if is_made_up { qualities } else { name })
}

/// They are added up first, as numbers of 16 letters that each have their own weight. That is far quicker.
#[inline(always)]
fn hash_of_bases(bases: &[u8]) -> u64 {
    let Some(&last) = bases.last_chunk() else { return xxh3_64(bases) };
    let add = |sum: u128, &letters| sum.wrapping_mul(37).wrapping_add(u128::from_le_bytes(letters));
    xxh3_64(&bases.as_chunks().0.iter().fold(u128::from_le_bytes(last), add).to_le_bytes())
}
