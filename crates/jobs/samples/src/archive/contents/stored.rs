//! Putting the receipts of a sample's files in order, and going through them a few at a time.
//!
//! A sample may have millions of files, so beyond a megabyte they are sorted in runs, on storage.

use std::{cmp::Reverse, collections::BinaryHeap, mem, ops::Range, path::Path, vec};

use anyhow::{Context, Result};

use super::{Contents, MARK};
use crate::spool::Spool;

/// So many files' records are decoded at once.
const FILES_A_PART: usize = 128;

/// The size of a run, and the most that a spool holds in memory.
const RUN_BYTES: usize = if cfg!(test) { 1 << 14 } else { 1 << 20 };

/// A record's path, and its bytes as they are stored.
type Stored<'a> = (&'a str, &'a [u8]);

/// Takes any number of [`Contents`]' [bytes](Contents::bytes), or [pieces](Contents::pieces), in any order.
pub struct Sorter<'a> {
    unsorted: Vec<u8>,
    /// Each has the records of about [`FILES_A_PART`] files.
    blocks: Spool<'a>,
    /// The numbers of each run's blocks.
    runs: Vec<Range<usize>>,
    old_hashes: Vec<[u8; 8]>,
    folder: &'a Path,
}

/// All of those, by path.
pub struct StoredContents<'a> {
    /// All records of a file are in one.
    parts: Spool<'a>,
    count: usize,
    old_hashes: Vec<[u8; 8]>,
}

/// What is left of a run.
struct Run {
    blocks: Range<usize>,
    records: vec::IntoIter<(String, Vec<u8>)>,
}

impl<'a> Sorter<'a> {
    /// It spills into `folder`.
    pub fn new(folder: &'a Path) -> Self {
        let (unsorted, runs, old_hashes) = Default::default();
        Self { unsorted, blocks: Spool::new(RUN_BYTES, folder), runs, old_hashes, folder }
    }

    /// Takes the bytes of some [`Contents`].
    pub fn add(&mut self, bytes: &[u8]) -> Result<()> {
        self.unsorted.extend_from_slice(bytes);
        if self.unsorted.len() < RUN_BYTES { Ok(()) } else { self.end_run() }
    }

    /// Puts them in order.
    pub fn finish(mut self) -> Result<StoredContents<'a>> {
        self.end_run()?;
        let Self { mut blocks, runs, mut old_hashes, folder, .. } = self;
        old_hashes.sort_unstable();
        let run_of = |blocks| Run { blocks, records: Vec::new().into_iter() };
        let (mut runs, mut heads) =
            (Vec::from_iter(runs.into_iter().map(run_of)), BinaryHeap::new());
        for (number, run) in runs.iter_mut().enumerate() {
            heads.extend(run.next(&mut blocks)?.map(|it| Reverse((it, number))));
        }
        let mut sorted =
            StoredContents { parts: Spool::new(RUN_BYTES, folder), count: 0, old_hashes };
        let (mut part, mut files) = (Vec::new(), 0);
        while let Some(Reverse(((path, record), number))) = heads.pop() {
            part.extend(record);
            heads.extend(runs[number].next(&mut blocks)?.map(|it| Reverse((it, number))));
            let next = heads.peek().map(|Reverse(((path, _), _))| path);
            files += usize::from(next != Some(&path));
            if next.is_none() || next != Some(&path) && files % FILES_A_PART == 0 {
                sorted.parts.push(&mem::take(&mut part))?;
                sorted.count += 1;
            }
        }
        Ok(sorted)
    }

    fn end_run(&mut self) -> Result<()> {
        let (records, old_hashes) = split(&self.unsorted)?;
        self.old_hashes.extend(old_hashes);
        let first = self.runs.last().map_or(0, |it| it.end);
        self.runs.push(first..first + records.len().div_ceil(FILES_A_PART));
        for block in records.chunks(FILES_A_PART) {
            self.blocks.push(&Vec::from_iter(block.iter().flat_map(|it| it.1).copied()))?;
        }
        self.unsorted.clear();
        Ok(())
    }
}

impl Run {
    fn next(&mut self, spool: &mut Spool) -> Result<Option<(String, Vec<u8>)>> {
        if self.records.len() == 0
            && let Some(number) = self.blocks.next()
        {
            spool.for_each(number..number + 1, |_, block| {
                let owned = |(path, bytes): Stored| (path.to_owned(), bytes.to_vec());
                self.records = Vec::from_iter(split(block)?.0.into_iter().map(owned)).into_iter();
                Ok(())
            })?;
        }
        Ok(self.records.next())
    }
}

impl StoredContents<'_> {
    /// Gives `take` all of them, in parts and in order.
    pub fn for_each_part(&mut self, mut take: impl FnMut(Contents) -> Result<()>) -> Result<()> {
        take(Contents::joined(&[], self.old_hashes.clone())?)?;
        self.parts.for_each(0..self.count, |_, part| take(Contents::from_bytes(part)?))
    }
}

/// The records and the old hashes in some `bytes`, each sorted.
pub(super) fn split(bytes: &[u8]) -> Result<(Vec<Stored<'_>>, Vec<[u8; 8]>)> {
    let (mut words, mut old_hashes, mut records) = (bytes.as_chunks().0, Vec::new(), Vec::new());
    while let [word, rest @ ..] = words {
        if *word != MARK {
            old_hashes.push(*word);
            words = rest;
            continue;
        }
        let size = rest.first().map(|&size| (u64::from_le_bytes(size) as usize).saturating_add(2));
        let record =
            size.and_then(|size| words.split_off(..size)).context("a receipt is cut short")?;
        // The path is a record's first field.
        records.push((postcard::from_bytes(record[2..].as_flattened())?, record.as_flattened()));
    }
    old_hashes.sort_unstable();
    records.sort_unstable();
    Ok((records, old_hashes))
}

#[cfg(test)]
mod tests {
    use logstep_api::{FileStamp, Receipt, Sum};

    use super::*;

    #[test]
    fn the_parts_have_the_bytes_of_the_whole() {
        let stamp = FileStamp { bytes: 3, ..FileStamp::default() };
        let piece = |number: u64| {
            let receipt = Receipt {
                offset: number % 3,
                sum: Some(Sum::of(b"A")),
                ..Receipt::without_sum(stamp)
            };
            Contents::of(&((number / 3).to_string().into(), stamp), receipt).bytes().unwrap()
        };
        let mut pieces = Vec::from_iter((0..1500).map(piece).chain([b"old hash".to_vec()]));
        fastrand::Rng::with_seed(1).shuffle(&mut pieces);
        let (folder, mut parts) = (tempfile::tempdir().unwrap(), Vec::new());
        let mut sorter = Sorter::new(folder.path());
        pieces.iter().for_each(|piece| sorter.add(piece).unwrap());
        assert!(sorter.runs.len() > 2);
        let keep = |part: Contents| part.bytes().map(|bytes| parts.extend(bytes));
        sorter.finish().unwrap().for_each_part(keep).unwrap();
        let whole = Contents::from_bytes(&pieces.concat()).unwrap();
        assert!(parts == whole.bytes().unwrap() && whole.whole_files().count() == 500);
    }
}
