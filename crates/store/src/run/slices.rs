//! Cutting one merge into several, by key, so that all of a node's threads can share it.

use std::{iter, mem};

use super::{
    BLOCK_BYTES, Error, Folder, KeyRange, Merge, MergeLimits, Piece, Run, merge::CURSOR_BYTES,
};

/// A slice's thread may hold this much on its way out, and is not worth starting for less.
const SLICE_BYTES: u64 = 1 << 20;

/// With so many samples for each, slices are even to within a few percent.
const SAMPLES: u64 = 1024;

/// Slices are cut at keys no longer than this, which bounds the samples' memory.
const CUT_BYTES: usize = 128;

/// The records of some pieces, in ranges of keys of about equal weight.
pub struct Slices<'a> {
    pieces: Vec<Piece>,
    /// The keys at which the second and later slices start, ascending.
    cuts: Vec<Vec<u8>>,
    folder: &'a Folder,
    /// For the merge of one slice.
    limits: MergeLimits,
}

impl<'a> Slices<'a> {
    /// Cuts the records within `keys` into a slice for each of `threads`. It makes fewer if the
    /// records are few, or if so many merges would not fit `limits` together.
    pub fn cut(
        pieces: &[Piece],
        keys: &KeyRange,
        folder: &'a Folder,
        limits: MergeLimits,
        threads: usize,
    ) -> Result<Self, Error> {
        let mut slices = Self { pieces: pieces.to_vec(), cuts: Vec::new(), folder, limits };
        if slices.count_for(slices.run_bytes(), threads) > 1 {
            slices.load_indexes()?;
            let mut bytes = 0u64;
            slices.for_each_sample(keys, |_, weight| bytes = bytes.saturating_add(weight))?;
            slices.cuts = slices.choose_cuts(keys, bytes, slices.count_for(bytes, threads))?;
            slices.limits.bytes /= slices.count();
        }
        Ok(slices)
    }

    /// How many there are, which is how many merges may be open at once.
    pub fn count(&self) -> usize {
        self.cuts.len() + 1
    }

    /// The parts of `range` that lie in one slice each, in order.
    pub fn split(&self, mut range: KeyRange) -> Vec<KeyRange> {
        let mut ranges = Vec::new();
        for cut in &self.cuts {
            if range.from < *cut && range.contains(cut) {
                let from = mem::replace(&mut range.from, cut.clone());
                ranges.push(KeyRange { from, to: Some(cut.clone()) });
            }
        }
        ranges.push(range);
        ranges
    }

    /// Merges one of the ranges that [`split`](Self::split) gave.
    pub fn merge(&self, range: KeyRange) -> Result<Merge, Error> {
        self.merge_without(0, range)
    }

    /// The same without the first so many pieces.
    pub fn merge_without(&self, skipped: usize, range: KeyRange) -> Result<Merge, Error> {
        Merge::open(&self.pieces[skipped..], range, self.folder, self.limits)
    }

    /// The size of the runs that it reads from.
    pub(super) fn run_bytes(&self) -> u64 {
        self.pieces.iter().fold(0, |sum, piece| sum.saturating_add(piece.run.bytes()))
    }

    /// Every slice seeks in every run, and reads a block of each stored one that its neighbour
    /// reads too. A slice must be large enough for that not to matter.
    fn count_for(&self, bytes: u64, threads: usize) -> u64 {
        let stored = self.pieces.iter().filter(|piece| !piece.run.in_memory()).count() as u64;
        let (all, block) = (self.pieces.len() as u64, BLOCK_BYTES as u64);
        let least_bytes = SLICE_BYTES + all * block / 4 + stored * block * 32;
        let memory = SLICE_BYTES + all * CURSOR_BYTES as u64 + stored * block;
        let threads = threads.min(self.limits.files.saturating_mul(2) / stored.max(1) as usize);
        (threads as u64).min(bytes / least_bytes).min(self.limits.bytes as u64 / memory).max(1)
    }

    /// Reads the indexes of stored runs once for all slices, as many as there is room for.
    fn load_indexes(&mut self) -> Result<(), Error> {
        let mut room = self.limits.bytes as u64 / 8;
        for piece in &mut self.pieces {
            if let Run::Stored { run, index: index @ None, .. } = &mut piece.run
                && let Some(left) = room.checked_sub(run.index.bytes)
            {
                (room, *index) = (left, Some(run.index(&None, self.folder)?));
            }
        }
        Ok(())
    }

    fn choose_cuts(&self, keys: &KeyRange, bytes: u64, count: u64) -> Result<Vec<Vec<u8>>, Error> {
        let stride = bytes / (count * SAMPLES) + 1;
        let (mut drawn, mut passed) = (Vec::new(), 0u64);
        self.for_each_sample(keys, |key, weight| {
            let before = passed / stride;
            passed = passed.saturating_add(weight);
            let times = (passed / stride - before) as usize;
            drawn.extend(iter::repeat_n(&key[..key.len().min(CUT_BYTES)], times).map(Vec::from));
        })?;
        drawn.sort_unstable();
        let at = |slice: u64| drawn.get(drawn.len() * slice as usize / count as usize).cloned();
        let mut cuts: Vec<_> = (1..count).filter_map(at).filter(|cut| keys.from < *cut).collect();
        cuts.dedup();
        Ok(cuts)
    }

    fn for_each_sample(
        &self,
        keys: &KeyRange,
        mut take: impl FnMut(&[u8], u64),
    ) -> Result<(), Error> {
        for piece in &self.pieces {
            let sketch = piece.run.sketch(self.folder)?;
            let mut samples = sketch.reader();
            while let Some(weight) = samples.advance() {
                if keys.contains(samples.key()) {
                    take(samples.key(), weight);
                }
            }
        }
        Ok(())
    }
}
