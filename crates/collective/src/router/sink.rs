//! Where blocks for this node are put together, and wait to be polled.

use std::{collections::BTreeMap, mem};

use super::{
    Audit, Block,
    transit::{Feeder, Transit},
};

/// What a block takes in memory beyond its bytes, which matters when they are few.
const BLOCK_OVERHEAD_BYTES: usize = size_of::<Block>() + 16;

#[derive(Debug, Default)]
pub(super) struct Sink {
    /// Feeders that found no room. They are woken when blocks are polled.
    pub waiting: Vec<Feeder>,
    pub audit: Audit,
    limit_bytes: usize,
    /// A block counts in full from its first byte on, so that it can always be finished.
    held_bytes: usize,
    unfinished: BTreeMap<Feeder, Vec<u8>>,
    finished: Vec<Block>,
}

impl Sink {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, ..Self::default() }
    }

    /// Takes all of the next `bytes` of a block or none, and says how many that was.
    pub fn offer(&mut self, block: &Transit, bytes: &[u8]) -> usize {
        let head = block.head;
        let mut whole = self.unfinished.remove(&block.feeder).unwrap_or_default();
        if block.moved == 0 {
            let held_bytes = self.held_bytes + head.bytes + BLOCK_OVERHEAD_BYTES;
            if self.held_bytes > 0 && held_bytes > self.limit_bytes {
                return 0;
            }
            self.held_bytes = held_bytes;
            whole = Vec::with_capacity(head.bytes);
        }
        whole.extend_from_slice(bytes);
        if whole.len() < head.bytes {
            self.unfinished.insert(block.feeder, whole);
        } else {
            self.audit += Audit::of(head.origin, head.destination, &whole);
            self.finished.push(Block { peer: head.origin, bytes: whole });
        }
        bytes.len()
    }

    pub fn has_blocks(&self) -> bool {
        !self.finished.is_empty()
    }

    /// Whether more blocks would soon have to wait.
    pub fn is_filling_up(&self) -> bool {
        self.held_bytes >= self.limit_bytes / 2 || !self.waiting.is_empty()
    }

    pub fn take_blocks(&mut self) -> Vec<Block> {
        let sizes = self.finished.iter().map(|block| block.bytes.len() + BLOCK_OVERHEAD_BYTES);
        self.held_bytes -= sizes.sum::<usize>();
        mem::take(&mut self.finished)
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }
}
