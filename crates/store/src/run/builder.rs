//! Packing sorted records into blocks.

use std::{mem, ops::Range};

use super::{
    MemoryRun, Reservation, Resolution, Run, Slab, large::MAX_INLINE_BYTES, sketch::Sampler,
};

/// A block is closed before it grows past this, unless its first record alone does.
pub const BLOCK_BYTES: usize = 64 << 10;

/// No block is larger.
pub const MAX_BLOCK_BYTES: usize = MAX_INLINE_BYTES + 1024;

/// Gathers encoded records into blocks, the unit in which runs are checked, read and sent.
#[derive(Default)]
pub struct BlockPacker {
    open: Vec<u8>,
}

/// Builds a run in memory.
pub(super) struct MemoryBuilder {
    slab: Slab,
    /// The blocks before the open one.
    closed: Vec<Range<usize>>,
    open_start: usize,
    sampler: Sampler,
}

impl BlockPacker {
    /// Adds a record, and gives back the block before it if that is full.
    #[inline]
    pub fn push(&mut self, record: &[u8]) -> Option<Vec<u8>> {
        let full = self.open.len() + record.len() > BLOCK_BYTES && !self.open.is_empty();
        let closed = full.then(|| mem::replace(&mut self.open, Vec::with_capacity(BLOCK_BYTES)));
        self.open.extend_from_slice(record);
        closed
    }

    /// Gives back what has been added since the last block, if anything.
    pub fn flush(&mut self) -> Option<Vec<u8>> {
        // A copy, because most last blocks are small and the buffer can serve again.
        let last = (!self.open.is_empty()).then(|| self.open.clone());
        self.open.clear();
        last
    }
}

impl MemoryBuilder {
    /// For records that add up to exactly `bytes`.
    pub fn new(bytes: usize, seed: u64) -> Self {
        let sampler = Sampler::new(Resolution::for_run(bytes as u64), seed);
        Self { slab: Slab::exactly(bytes), closed: Vec::new(), open_start: 0, sampler }
    }

    #[inline]
    pub fn push(&mut self, key: &[u8], record: &[u8]) {
        self.sampler.add(key, record.len() as u64);
        let span = self.slab.push(record);
        if span.end - self.open_start > BLOCK_BYTES && span.start > self.open_start {
            self.closed.push(mem::replace(&mut self.open_start, span.start)..span.start);
        }
    }

    pub fn finish(mut self, reservation: Reservation) -> Run {
        self.closed
            .extend(Some(self.open_start..self.slab.filled()).filter(|last| !last.is_empty()));
        let records = self.slab.freeze();
        let blocks = self.closed.into_iter().map(|span| records.slice(span)).collect();
        MemoryRun::of(blocks, self.sampler.finish(), Some(reservation))
    }
}
