//! Sorts byte strings in bounded memory, with runs in nameless files on shared storage.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    fs::{self, File},
    mem,
    ops::Range,
    path::{Path, PathBuf},
    slice,
};

use anyhow::{Context, Result};
use logstep_align::prefetch;
use logstep_api::Unwritable;

use super::blocks::{self, BLOCK_BYTES, Place};

/// So many runs of one size are merged into one, which bounds the buffers of the last merge.
const FAN_IN: usize = 16;

/// So many entries are prefetched at once. One at a time, each would wait for its page to be found.
const AHEAD: usize = 64;
const CACHE_LINE_BYTES: usize = 64;

pub struct Sorter {
    sorted: Sorted,
    limit_bytes: usize,
    folder: PathBuf,
    packs: bool,
}

/// Entries that can be read in order any number of times.
#[derive(Default)]
pub struct Sorted {
    bytes: Vec<u8>,
    /// Each entry's first bytes, which decide most comparisons, and its range.
    index: Vec<(u64, Range<u32>)>,
    /// Each run, and how often its entries have been merged.
    runs: Vec<(File, u32)>,
}

/// One pass over [`Sorted`] entries.
pub struct Merge<'a> {
    bytes: &'a [u8],
    index: slice::Iter<'a, (u64, Range<u32>)>,
    /// The next entries of the index that have one prefix, the least last.
    ties: Vec<&'a [u8]>,
    runs: Vec<blocks::Reader<'a>>,
    /// The next entry of each run that has one.
    heads: BinaryHeap<Reverse<(Vec<u8>, usize)>>,
}

impl Sorter {
    /// Holds about `limit_bytes`, and spills into `folder`.
    pub fn new(limit_bytes: usize, folder: &Path) -> Self {
        let limit_bytes = limit_bytes.clamp(4 * BLOCK_BYTES, 1 << 30);
        Self { sorted: Sorted::default(), limit_bytes, folder: folder.to_owned(), packs: false }
    }

    /// The same, but its runs are compressed. That takes as long as aligning them, so it suits only a few of the reads.
    pub fn packing(self) -> Self {
        Self { packs: true, ..self }
    }

    /// Uses the pages of entries that are not needed any more.
    pub fn in_memory_of(self, Sorted { mut bytes, .. }: Sorted) -> Self {
        bytes.clear();
        Self { sorted: Sorted { bytes, ..Sorted::default() }, ..self }
    }

    pub fn push(&mut self, entry: &[u8]) -> Result<()> {
        let Sorted { bytes, index, .. } = &mut self.sorted;
        let prefix = entry.first_chunk().copied().map_or(0, u64::from_be_bytes);
        index.push((prefix, bytes.len() as u32..(bytes.len() + entry.len()) as u32));
        bytes.extend_from_slice(entry);
        if self.sorted.held_bytes() < self.limit_bytes { Ok(()) } else { self.spill() }
    }

    /// Entries are then either all in memory, or all in runs.
    pub fn finish(mut self) -> Result<Sorted> {
        if self.sorted.runs.is_empty() {
            self.sort();
            return Ok(self.sorted);
        }
        self.spill()?;
        Ok(Sorted { runs: self.sorted.runs, ..Sorted::default() })
    }

    /// Mates tie, and their bytes lie anywhere in memory. So ties are left to [`Merge`], which fetches those.
    fn sort(&mut self) {
        self.sorted.index.sort_unstable_by_key(|(prefix, _)| *prefix);
    }

    fn spill(&mut self) -> Result<()> {
        self.sort();
        let Sorted { bytes, index, runs } = &mut self.sorted;
        runs.push((write_run(Merge::new(bytes, index, &[])?, &self.folder, self.packs)?, 0));
        bytes.clear();
        index.clear();
        while let Some(first) = runs.len().checked_sub(FAN_IN)
            && runs[first].1 == runs[runs.len() - 1].1
        {
            let merged = runs.split_off(first);
            runs.push((
                write_run(Merge::new(&[], &[], &merged)?, &self.folder, self.packs)?,
                merged[0].1 + 1,
            ));
        }
        Ok(())
    }
}

impl Sorted {
    /// The memory that it takes.
    pub fn held_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.index[..])
    }

    pub fn merge(&self) -> Result<Merge<'_>> {
        Merge::new(&self.bytes, &self.index, &self.runs)
    }
}

impl<'a> Merge<'a> {
    fn new(
        bytes: &'a [u8],
        index: &'a [(u64, Range<u32>)],
        runs: &'a [(File, u32)],
    ) -> Result<Self> {
        let reader =
            |(file, _): &'a (File, _)| blocks::Reader::new(Place { file, offset: 0, seed: 0 });
        let (mut runs, mut heads) =
            (runs.iter().map(reader).collect::<Vec<_>>(), BinaryHeap::new());
        for (number, run) in runs.iter_mut().enumerate() {
            heads.extend(run.next()?.map(|entry| Reverse((entry.to_vec(), number))));
        }
        Ok(Self { bytes, index: index.iter(), ties: Vec::new(), runs, heads })
    }

    /// Replaces `out` with the next entry, and says whether there was one.
    pub fn next(&mut self, out: &mut Vec<u8>) -> Result<bool> {
        if self.ties.is_empty() {
            self.take_ties();
        }
        if let Some(entry) = self.ties.pop() {
            entry.clone_into(out);
            return Ok(true);
        }
        let Some(mut head) = self.heads.peek_mut() else { return Ok(false) };
        let Reverse((least, run)) = &mut *head;
        mem::swap(least, out);
        match self.runs[*run].next()? {
            Some(entry) => entry.clone_into(least),
            None => drop(PeekMut::pop(head)),
        }
        Ok(true)
    }

    fn take_ties(&mut self) {
        while let Some((prefix, range)) = self.index.next() {
            self.ties.push(&self.bytes[range.start as usize..range.end as usize]);
            if self.index.len().is_multiple_of(AHEAD) {
                let later = self.index.clone().take(AHEAD).map(|(_, range)| range.clone());
                later.clone().for_each(|range| prefetch(self.bytes, range.end as usize));
                let lines = later.flat_map(|range| range.step_by(CACHE_LINE_BYTES));
                lines.for_each(|at| prefetch(self.bytes, at as usize));
            }
            if self.index.as_slice().first().is_none_or(|(next, _)| next != prefix) {
                return self.ties.sort_unstable_by_key(|&entry| Reverse(entry));
            }
        }
    }
}

fn write_run(mut entries: Merge, folder: &Path, packs: bool) -> Result<File> {
    let mut write = || {
        let _ = fs::create_dir(folder);
        let (file, mut entry) = (crate::scratch::file_in(folder)?.into_file(), Vec::new());
        let mut writer = blocks::Writer::new(Place { file: &file, offset: 0, seed: 0 }, packs);
        while entries.next(&mut entry)? {
            writer.push(&entry)?;
        }
        writer.finish().map(|_| file)
    };
    write().with_context(|| Unwritable(folder.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_come_out_in_order_from_few_runs_however_little_memory_there_is() {
        let (folder, mut dice) = (tempfile::TempDir::new().unwrap(), fastrand::Rng::with_seed(1));
        let mut random = |_| (0..dice.usize(8..600)).map(|_| dice.u8(..2)).collect();
        let mut entries: Vec<Vec<u8>> = (0..20_000).map(&mut random).collect();
        let sort = |limit_bytes, packs| {
            let mut sorter = Sorter { packs, ..Sorter::new(limit_bytes, folder.path()) };
            entries.iter().for_each(|entry| sorter.push(entry).unwrap());
            sorter.finish().unwrap()
        };
        let all = [sort(0, false), sort(1 << 30, false), sort(0, true)];
        assert!((2..2 * FAN_IN).contains(&all[0].runs.len()) && all[1].runs.is_empty());
        entries.sort();
        for sorted in &all {
            let (mut merge, mut entry) = (sorted.merge().unwrap(), Vec::new());
            assert!(entries.iter().all(|it| merge.next(&mut entry).unwrap() && entry == *it));
            assert!(!merge.next(&mut entry).unwrap());
        }
    }
}
