//! Deals the chunks out to readers, each one once.

use std::collections::BTreeSet;

use super::Chunk;

/// It does not track what becomes of a lease. Readers make up for chunks that fail to appear.
#[derive(Debug)]
pub(super) struct ReadPlanner {
    /// The chunks that are not leased yet. They are taken from the end.
    undealt: Vec<Chunk>,
}

impl ReadPlanner {
    /// The read planner with which a launch begins.
    pub fn first(chunks: u32, hosts: usize) -> Self {
        // Lease the files from the end backwards, so that no reader looks sequential to its file
        // system. That would read ahead, and fetch bytes that belong to another reader.
        let mut undealt: Vec<_> = (0..chunks).map(Chunk).collect();
        if hosts == 1 {
            undealt.reverse();
        }
        Self { undealt }
    }

    /// One that cannot know what the first has dealt. It starts at the other end, so that those
    /// chunks have appeared by the time that it comes to them.
    pub fn successor(chunks: u32) -> Self {
        Self { undealt: (0..chunks).rev().map(Chunk).collect() }
    }

    /// A host has been lost, perhaps with a lease. What has been dealt so far is dealt again at the
    /// end, if it is still missing then. Left to themselves, all readers would read the same few.
    pub fn handle_loss(&mut self, chunks: u32) {
        let undealt: BTreeSet<_> = self.undealt.iter().copied().collect();
        let dealt = (0..chunks).map(Chunk).filter(|chunk| !undealt.contains(chunk));
        self.undealt.splice(..0, dealt);
    }

    pub fn has_undealt(&self) -> bool {
        !self.undealt.is_empty()
    }

    /// Leases up to `most` chunks. It skips those that are not `missing`, which an earlier read
    /// planner has dealt or a reader has chosen for itself.
    pub fn deal(&mut self, most: u32, missing: impl Fn(Chunk) -> bool) -> Option<Vec<Chunk>> {
        let mut lease: Vec<_> = std::iter::from_fn(|| self.undealt.pop())
            .filter(|&chunk| missing(chunk))
            .take(most as usize)
            .collect();
        lease.sort_unstable();
        (!lease.is_empty()).then_some(lease)
    }
}
