//! How much a host should read from storage.
//!
//! Until a reader passes a chunk on, all other hosts wait for it. So it leases only as much as it
//! can both read and pass on in a short time, whether its storage or its network is the slower.

use std::time::Duration;

use super::{Chunk, pace::Pace};
use crate::view::HostId;

/// A lease is what the reader got through in this long, within the bounds below.
const LEASE_TIME: Duration = Duration::from_millis(200);
const LEAST_LEASE: usize = 2;
/// A longer sequential read would wake a file system's own read-ahead.
pub(super) const MOST_LEASE: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Reader {
    unread: usize,
    /// Chunks that have been read, and when, but that nobody has asked for.
    fresh: Vec<(Chunk, Duration)>,
    /// When chunks were passed on, by the `busy` clock. That stops while there is nothing to do, so
    /// that a slow read planner does not make the reader look slow.
    passed_on: Pace<MOST_LEASE>,
    busy: Duration,
    last_look: Duration,
    /// The read planner that has yet to answer.
    asked: Option<HostId>,
}

impl Reader {
    /// The size of its next lease, if it is time for one.
    pub fn appetite(&mut self, now: Duration, patience: Duration) -> Option<u32> {
        self.advance(now);
        // A chunk that was read twice may never be asked for.
        self.fresh.retain(|&(_, read)| now < read + patience);
        let pace = self.passed_on.within(LEASE_TIME, self.busy);
        (self.backlog() <= pace).then_some(pace.max(LEAST_LEASE) as u32)
    }

    /// Returns whether this read planner has not been asked already.
    pub fn request_from(&mut self, read_planner: HostId) -> bool {
        self.asked.replace(read_planner) != Some(read_planner)
    }

    pub fn forget_request(&mut self, read_planner: HostId) {
        self.asked.take_if(|asked| *asked == read_planner);
    }

    pub fn start(&mut self, chunks: &[Chunk], now: Duration) {
        self.advance(now);
        self.unread += chunks.len();
    }

    pub fn finish(&mut self, chunk: Chunk, now: Duration) {
        self.unread = self.unread.saturating_sub(1);
        self.fresh.push((chunk, now));
    }

    pub fn pass_on(&mut self, chunk: Chunk, now: Duration) {
        if let Some(at) = self.fresh.iter().position(|&(fresh, _)| fresh == chunk) {
            self.advance(now);
            self.fresh.swap_remove(at);
            self.passed_on.record(self.busy);
        }
    }

    fn backlog(&self) -> usize {
        self.unread + self.fresh.len()
    }

    fn advance(&mut self, now: Duration) {
        if self.backlog() > 0 {
            self.busy += now.saturating_sub(self.last_look);
        }
        self.last_look = now;
    }
}
