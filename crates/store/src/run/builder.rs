//! Building a run in memory.

use std::ops::Range;

use super::{BlockPacker, MemoryRun, Record, Resolution, Slab, sketch::Sampler};

/// A reader that seeks a key decodes half a block on average, and every thread of a merge seeks in
/// every run. So blocks that stay in memory are small.
const MEMORY_BLOCK_BYTES: usize = 16 << 10;

/// Takes records in order.
pub(super) struct MemoryBuilder {
    packer: BlockPacker,
    slab: Slab,
    closed: Vec<Range<usize>>,
    sampler: Sampler,
}

impl MemoryBuilder {
    /// For records whose blocks will add up to a number of bytes in this range.
    pub fn new(bytes: Range<usize>, seed: u64) -> Self {
        Self {
            packer: BlockPacker::new(MEMORY_BLOCK_BYTES),
            sampler: Sampler::new(Resolution::for_run(bytes.start as u64), seed),
            slab: Slab::new(bytes.start, bytes.end),
            closed: Vec::new(),
        }
    }

    #[inline]
    pub fn push(&mut self, record: &Record) {
        if self.packer.is_too_full_for(record) {
            self.close_block();
        }
        self.sampler.add_record(record.key, self.packer.push(record));
    }

    pub fn finish(mut self) -> MemoryRun {
        self.close_block();
        let records = self.slab.freeze();
        let blocks = self.closed.into_iter().map(|span| records.slice(span)).collect();
        MemoryRun::new(blocks, Some(self.sampler.finish()))
    }

    fn close_block(&mut self) {
        if !self.packer.block().is_empty() {
            self.closed.push(self.slab.push(self.packer.block()));
            self.packer.clear();
        }
    }
}
