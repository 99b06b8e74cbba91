//! The reference sequence, read from the index's `.l2b` file.
//!
//! The file is little-endian words: a header, the contigs' lengths, the runs of unknown bases, the
//! soft-masked runs, then two bits a base. The contigs' names and comments follow.

mod on_storage;

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::on_storage::StoredBases;
use crate::{Simd, files, mapping::Mapping, simd::prefetch, with_suffix};

pub(crate) const MAGIC: [u8; 8] = *b"L2B\x01\0\0\0\0";
const HEADER_BYTES: usize = 64;

/// A reference genome. Positions count from 0 through all its contigs, laid end to end.
#[derive(Clone)]
pub struct Genome {
    file: Arc<Mapping>,
    contigs: Vec<(Range<u64>, Range<usize>)>,
    /// The start and the end of each run of unknown bases, ascending.
    unknown_runs: Vec<[u64; 2]>,
    bases: Range<usize>,
    /// The bases, if `file` lacks them.
    stored: Option<Arc<StoredBases>>,
}

/// Where the parts of the file lie.
struct Sections {
    lengths: Range<usize>,
    unknown_runs: Range<usize>,
    bases: Range<usize>,
    names: Range<usize>,
}

/// One sequence of a genome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contig<'a> {
    /// Its place in the FASTA file, from 0.
    pub number: usize,
    /// Its name.
    pub name: &'a [u8],
    /// Its positions in the genome.
    pub span: Range<u64>,
}

impl Genome {
    /// Maps the sequence of the index at `prefix`.
    pub fn open(prefix: &Path) -> Result<Self> {
        let path = Self::path(prefix);
        Self::parse(Mapping::open(&path)?).with_context(|| format!("{} is damaged", path.display()))
    }

    /// Its file in the index at `prefix`.
    pub fn path(prefix: &Path) -> PathBuf {
        with_suffix(prefix, files::SEQUENCE)
    }

    /// The same genome with `N` all over `spans`.
    pub(crate) fn with_masked(&self, spans: &[Range<u64>]) -> Self {
        let mut masked = self.clone();
        masked.unknown_runs.extend(spans.iter().map(|span| [span.start, span.end]));
        masked.unknown_runs.sort_unstable();
        masked.unknown_runs.dedup_by(|[start, end], [_, last_end]| {
            let joins_last = start <= last_end;
            if joins_last {
                *last_end = *end.max(last_end);
            }
            joins_last
        });
        masked
    }

    /// The number of bases.
    pub fn size(&self) -> u64 {
        self.contigs.last().map_or(0, |(span, _)| span.end)
    }

    /// The number of bases that are not `N`.
    pub fn known_bases(&self, span: Range<u64>) -> u64 {
        let first = self.unknown_runs.partition_point(|&[_, end]| end <= span.start);
        let runs = self.unknown_runs[first..].iter().take_while(|run| run[0] < span.end);
        let unknown = runs.map(|&[start, end]| end.min(span.end) - start.max(span.start));
        span.end - span.start - unknown.sum::<u64>()
    }

    /// A checksum of all but the bases, which is all that it takes to know the contigs.
    pub fn layout_checksum(&self) -> u64 {
        xxh3_64_with_seed(&self.file[self.bases.end..], xxh3_64(&self.file[..self.bases.start]))
    }

    /// Every contig, in order.
    pub fn contigs(&self) -> impl ExactSizeIterator<Item = Contig<'_>> {
        (0..self.contigs.len()).map(|number| self.contig(number))
    }

    /// The contig with this number, which must exist.
    pub fn contig(&self, number: usize) -> Contig<'_> {
        let (span, name) = self.contigs[number].clone();
        Contig { number, name: &self.file[name], span }
    }

    /// The contig that holds `position`, which must lie in the genome.
    pub fn contig_at(&self, position: u64) -> Contig<'_> {
        self.contig(self.contigs.partition_point(|(span, _)| span.end <= position))
    }

    /// Replaces `bases` with the letters of `span`, which must lie in the genome: `ACGT` or `N`.
    pub fn fetch(&self, span: Range<u64>, bases: &mut Vec<u8>) {
        let (start, end) = (span.start as usize, span.end as usize);
        let (first, wanted) = (start / 4, start % 4..start % 4 + end - start);
        match &self.stored {
            None => unpack(&self.packed()[first..], wanted, bases),
            Some(stored) => stored.read(first..end.div_ceil(4), |it| unpack(it, wanted, bases)),
        }

        let first = self.unknown_runs.partition_point(|&[_, end]| end <= span.start);
        for &[from, to] in self.unknown_runs[first..].iter().take_while(|run| run[0] < span.end) {
            let (from, to) = (from.max(span.start), to.min(span.end));
            bases[from as usize - start..to as usize - start].fill(b'N');
        }
    }

    /// Prefetches a read's length of bases from `position` on.
    #[inline]
    pub fn prefetch(&self, position: u64) {
        let at = self.bases.start + position as usize / 4;
        prefetch(&self.file, at);
        prefetch(&self.file, at + 40);
    }

    /// Two bits a base, the first in the lowest bits. Unknown bases are random.
    pub(crate) fn packed(&self) -> &[u8] {
        &self.file[self.bases.clone()]
    }

    pub(crate) fn unknown_runs(&self) -> &[[u64; 2]] {
        &self.unknown_runs
    }

    /// The parts of the contigs that lie between runs of unknown bases, ascending.
    pub(crate) fn known_stretches(&self) -> Vec<Range<u64>> {
        let mut breaks = self.unknown_runs.clone();
        breaks.extend(self.contigs.iter().map(|(span, _)| [span.end; 2]));
        breaks.sort_unstable();
        let before = |from: &mut u64, [start, end]: [u64; 2]| {
            Some(std::mem::replace(from, end.max(*from))..start)
        };
        breaks.into_iter().scan(0, before).filter(|stretch| !stretch.is_empty()).collect()
    }

    fn parse(file: Mapping) -> Option<Self> {
        let Sections { lengths, unknown_runs, bases, names } = Sections::of(&file)?;
        let (mut position, mut name_at) = (0u64, names.start);
        let mut contigs = Vec::with_capacity(lengths.len() / 8);
        for length in file[lengths].as_chunks().0 {
            let span = position..position.checked_add(u64::from_le_bytes(*length))?;
            let name_bytes = file.get(name_at..names.end)?.iter().position(|&byte| byte == 0)?;
            position = span.end;
            contigs.push((span, name_at..name_at + name_bytes));
            name_at += name_bytes + 1;
        }
        let unknown_runs: Vec<_> = file[unknown_runs].as_chunks().0.iter().map(read_run).collect();
        let edges = unknown_runs.iter().flatten().chain([&position]);
        let is_sound = edges.is_sorted() && position <= bases.len() as u64 * 4;
        is_sound.then(|| Self { file: Arc::new(file), contigs, unknown_runs, bases, stored: None })
    }
}

impl Sections {
    /// Those that the header of a `file` gives, if it has room for them.
    fn of(file: &[u8]) -> Option<Self> {
        let header = file.get(..HEADER_BYTES).filter(|header| header.starts_with(&MAGIC))?;
        let field = |index: usize| u64::from_le_bytes(header.as_chunks().0[index]) as usize;
        let mut end = header.len();
        let mut section = |count: usize, item_bytes: usize| {
            let start = end;
            end = start.checked_add(count.checked_mul(item_bytes)?)?;
            (end <= file.len()).then_some(start..end)
        };
        let lengths = section(field(1), 8)?;
        let unknown_runs = section(field(3), 16)?;
        let _masked_runs = section(field(4), 16)?;
        let bases = section(field(7), 8)?;
        let names = section(field(5), 1)?;
        Some(Self { lengths, unknown_runs, bases, names })
    }
}

/// Replaces `bases` with the letters of the `wanted` ones among some that are `packed`.
fn unpack(packed: &[u8], wanted: Range<usize>, bases: &mut Vec<u8>) {
    bases.clear();
    bases.reserve(wanted.len().next_multiple_of(32));
    Simd::detect().specialize(
        #[inline(always)]
        |simd| {
            for first in wanted.clone().step_by(32) {
                let rest = &packed[first / 4..];
                let codes = match rest.first_chunk() {
                    Some(&bytes) => u128::from_le_bytes(bytes),
                    None => rest.iter().rev().fold(0, |codes, &byte| codes << 8 | u128::from(byte)),
                };
                bases.extend_from_slice(&simd.letters((codes >> (first % 4 * 2)) as u64));
            }
        },
    );
    bases.truncate(wanted.len());
}

/// An unknown base is stored as a random one, so that runs of them match nothing.
pub(crate) fn code_of_unknown(position: u64) -> u64 {
    xxh3_64(&position.to_le_bytes()) & 3
}

fn read_run(run: &[u8; 16]) -> [u64; 2] {
    let both = u128::from_le_bytes(*run);
    [both as u64, (both >> 64) as u64]
}
