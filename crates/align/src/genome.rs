//! The reference sequence, read from the index's `.l2b` file.
//!
//! The file is little-endian words: a header, the contigs' lengths, the runs of unknown bases, the
//! soft-masked runs, then two bits a base. The contigs' names and comments follow.

use std::{fs, io::Write, ops::Range, path::Path};

use anyhow::{Context, Result};
use memmap2::Mmap;

/// A reference genome. Positions count from 0 through all its contigs, laid end to end.
pub struct Genome {
    file: Mmap,
    contigs: Vec<(Range<u64>, Range<usize>)>,
    unknown_runs: Range<usize>,
    bases: Range<usize>,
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
        let path = crate::with_suffix(prefix, ".l2b");
        Self::parse(crate::map(&path)?).with_context(|| format!("{} is damaged", path.display()))
    }

    /// The number of bases.
    pub fn size(&self) -> u64 {
        self.contigs.last().map_or(0, |(span, _)| span.end)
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
        let packed = &self.file[self.bases.clone()][start / 4..end.div_ceil(4)];
        bases.resize(packed.len() * 4, 0);
        for (four, &byte) in bases.as_chunks_mut().0.iter_mut().zip(packed) {
            *four = UNPACKED[usize::from(byte)];
        }
        bases.drain(..start % 4);
        bases.truncate(end - start);

        let runs = self.file[self.unknown_runs.clone()].as_chunks().0;
        let first = runs.partition_point(|run| read_run(run).end <= span.start);
        for run in runs[first..].iter().map(read_run).take_while(|run| run.start < span.end) {
            let (from, to) = (run.start.max(span.start), run.end.min(span.end));
            bases[from as usize - start..to as usize - start].fill(b'N');
        }
    }

    /// Saves the genome with the last `tails[i]` bases of contig `i` marked as unknown.
    ///
    /// minibwa forgets a run of `N` that ends a contig, and leaves random bases there.
    pub(crate) fn save_with_unknown_tails(&self, tails: &[u64], path: &Path) -> Result<()> {
        let old = self.file[self.unknown_runs.clone()].as_chunks().0.iter().map(read_run);
        let new = self.contigs.iter().zip(tails).map(|((span, _), tail)| span.end - tail..span.end);
        let mut runs: Vec<_> = old.chain(new).filter(|run| !run.is_empty()).collect();
        runs.sort_by_key(|run| run.start);

        let mut head = self.file[..self.unknown_runs.start].to_vec();
        head[24..32].copy_from_slice(&(runs.len() as u64).to_le_bytes());
        head.extend(runs.iter().flat_map(|run| [run.start, run.end]).flat_map(u64::to_le_bytes));
        let mut file = fs::File::create(path)?;
        file.write_all(&head)?;
        Ok(file.write_all(&self.file[self.unknown_runs.end..])?)
    }

    fn parse(file: Mmap) -> Option<Self> {
        let header = file.get(..64).filter(|header| header.starts_with(b"L2B\x01"))?;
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

        let (mut position, mut name_at) = (0u64, names.start);
        let mut contigs = Vec::with_capacity(field(1));
        for length in file[lengths].as_chunks().0 {
            let span = position..position.checked_add(u64::from_le_bytes(*length))?;
            let name_bytes = file.get(name_at..names.end)?.iter().position(|&byte| byte == 0)?;
            position = span.end;
            contigs.push((span, name_at..name_at + name_bytes));
            name_at += name_bytes + 1;
        }
        (position <= bases.len() as u64 * 4).then_some(Self { file, contigs, unknown_runs, bases })
    }
}

fn read_run(run: &[u8; 16]) -> Range<u64> {
    let both = u128::from_le_bytes(*run);
    both as u64..(both >> 64) as u64
}

/// The four letters that each byte stands for.
const UNPACKED: [[u8; 4]; 256] = {
    let mut table = [[0; 4]; 256];
    let mut i = 0;
    while i < 1024 {
        table[i / 4][i % 4] = b"ACGT"[(i / 4) >> (i % 4 * 2) & 3];
        i += 1;
    }
    table
};
