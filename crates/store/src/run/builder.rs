//! Packing sorted records into blocks.

use std::mem;

use super::{Lease, MemoryRun, Resolution, Run, large::MAX_INLINE_BYTES, sketch::Sampler};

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
    packer: BlockPacker,
    blocks: Vec<bytes::Bytes>,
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
    pub fn new(bytes: u64, seed: u64) -> Self {
        let sampler = Sampler::new(Resolution::for_run(bytes), seed);
        Self { packer: BlockPacker::default(), blocks: Vec::new(), sampler }
    }

    #[inline]
    pub fn push(&mut self, key: &[u8], record: &[u8]) {
        self.sampler.add(key, record.len() as u64);
        // Boxing trims the block's spare room, which nobody has accounted for.
        self.blocks.extend(self.packer.push(record).map(|block| block.into_boxed_slice().into()));
    }

    pub fn finish(mut self, lease: Lease) -> Run {
        self.blocks.extend(self.packer.flush().map(Into::into));
        MemoryRun::of(self.blocks, self.sampler.finish(), Some(lease))
    }
}
