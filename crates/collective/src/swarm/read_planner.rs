//! Who reads which chunks from storage.

use std::time::Duration;

use super::{Chunk, chunks::Inventory, reader::MOST_LEASE};
use crate::view::HostId;

/// After this long without news, any chunk that a lost reader had passed on is assumed to have
/// arrived.
const REST: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct ReadPlanner {
    /// The chunks that are not leased yet. They are taken from the end.
    unread: Vec<Chunk>,
    /// Each leased chunk with its reader. `None` means that it is in doubt: its reader is gone, or
    /// was chosen by an earlier read planner.
    loans: Vec<(Chunk, Option<HostId>)>,
    /// When a chunk was last dealt or fell into doubt.
    last_change: Duration,
    last_recall: Duration,
}

impl ReadPlanner {
    /// The read planner with which a launch begins.
    pub fn first(chunks: u32, hosts: usize) -> Self {
        // Lease the files from the end backwards, so that no reader looks sequential to its file
        // system. That would read ahead, and fetch bytes that belong to another reader.
        let mut unread: Vec<_> = (0..chunks).map(Chunk).collect();
        if hosts == 1 {
            unread.reverse();
        }
        Self { unread, ..Self::successor(0, Duration::ZERO) }
    }

    /// A read planner that cannot know what the one before it has dealt.
    pub fn successor(chunks: u32, now: Duration) -> Self {
        let loans = (0..chunks).map(|chunk| (Chunk(chunk), None)).collect();
        Self { unread: Vec::new(), loans, last_change: now, last_recall: now }
    }

    pub fn handle_view(&mut self, members: &[HostId], now: Duration) {
        let mut members = members.to_vec();
        members.sort_unstable();
        for (_, reader) in &mut self.loans {
            if reader.take_if(|reader| members.binary_search(reader).is_err()).is_some() {
                self.last_change = now;
            }
        }
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Lends up to `most` chunks.
    pub fn deal(&mut self, reader: HostId, most: u32, now: Duration) -> Option<Vec<Chunk>> {
        let count = (most as usize).clamp(1, MOST_LEASE).min(self.unread.len());
        if count == 0 {
            return None;
        }
        let mut lease = self.unread.split_off(self.unread.len() - count);
        lease.sort_unstable();
        self.loans.extend(lease.iter().map(|&chunk| (chunk, Some(reader))));
        self.last_change = now;
        Some(lease)
    }

    /// Once the swarm has gone quiet, takes back the leases in doubt whose chunks have not
    /// appeared.
    pub fn recall(
        &mut self,
        inventory: &Inventory,
        on_offer: impl Fn(Chunk) -> bool,
        now: Duration,
        patience: Duration,
    ) {
        let at_rest = now.saturating_sub(inventory.last_news().max(self.last_change));
        if at_rest < REST || now < self.last_recall + REST {
            return;
        }
        self.last_recall = now;
        // After a long quiet, doubt every lease. A reader may be in the view and yet useless, if
        // its mount hangs or one link is cut.
        let doubt_all = at_rest >= 2 * patience;
        self.loans.retain(|&(chunk, reader)| {
            let lost =
                inventory.lacks(chunk) && !on_offer(chunk) && (reader.is_none() || doubt_all);
            self.unread.extend(lost.then_some(chunk));
            inventory.lacks(chunk) && !lost
        });
    }
}
