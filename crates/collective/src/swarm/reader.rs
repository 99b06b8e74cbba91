//! How much a host should read from storage, and what it reads when no lease comes.
//!
//! Until a reader passes a chunk on, all other hosts wait for it. So it leases only as much as it
//! can both read and pass on in a short time, whether its storage or its network is the slower.
//!
//! A reader that is left idle while chunks are missing chooses some for itself. That one rule
//! covers a read planner that is slow or gone, and chunks that are stuck with another reader.

use std::time::Duration;

use logstep_timing::STRAGGLING;

use super::{Chunk, MOST_READ, pace::Pace};
use crate::view::HostId;

const LEAST_LEASE: usize = 2;
const MOST_RESERVE: usize = 128;
/// A reader that chooses for itself is reading at most one in this many of the missing chunks, since
/// the fewer are left, the likelier it is that another reader is at them too.
const LEAST_SHARES: usize = 64;

#[derive(Debug)]
pub(super) struct Reader {
    unread: Vec<Chunk>,
    /// Chunks that have been read, and when, but that nobody has asked for.
    fresh: Vec<(Chunk, Duration)>,
    /// When chunks were passed on, by the `busy` clock. That stops while there is nothing to do, so
    /// that a slow read planner does not make the reader look slow.
    passed_on: Pace<{ 4 * MOST_READ }>,
    busy: Duration,
    last_look: Duration,
    /// The read planner that has yet to answer, and when it was asked.
    asked: Option<(HostId, Duration)>,
    /// What it leases beyond its pace, so as not to run dry while a slow read planner answers.
    reserve: usize,
    supply: Supply,
    random: fastrand::Rng,
}

/// Where a reader's work comes from.
#[derive(Clone, Copy, Debug)]
enum Supply {
    /// From the read planner. The last lease `began` then, and kept the reader busy `until` then.
    Leases { began: Duration, until: Duration },
    /// It works down through the files by itself, and has come this far.
    Own { reached: Option<Chunk> },
}

impl Reader {
    pub fn new(me: HostId, now: Duration) -> Self {
        Self {
            unread: Vec::new(),
            fresh: Vec::new(),
            passed_on: Pace::default(),
            busy: Duration::ZERO,
            last_look: now,
            asked: None,
            reserve: 0,
            supply: Supply::Leases { began: now, until: now },
            random: fastrand::Rng::with_seed(me.0),
        }
    }

    /// The size of its next lease, if it is time for one.
    pub fn appetite(&mut self, now: Duration, patience: Duration) -> Option<u32> {
        self.advance(now);
        // A chunk that was read twice may never be asked for.
        self.fresh.retain(|&(_, read)| now < read + patience);
        // It holds up to two leases, and should be through both before it counts as straggling.
        let pace =
            self.passed_on.expected_in(STRAGGLING * 2 / 5, self.busy).min(MOST_READ) + self.reserve;
        (self.backlog() <= pace).then_some(pace.max(LEAST_LEASE) as u32)
    }

    /// Returns whether this read planner has not been asked already.
    pub fn request_from(&mut self, read_planner: HostId, now: Duration) -> bool {
        self.asked.take_if(|(asked, _)| *asked != read_planner);
        let is_new = self.asked.is_none();
        self.asked.get_or_insert((read_planner, now));
        is_new
    }

    pub fn forget_request(&mut self, read_planner: HostId) {
        self.asked.take_if(|(asked, _)| *asked == read_planner);
    }

    /// A read planner has dealt a lease. If it was prompt, the reader relies on it again.
    pub fn handle_lease(&mut self, now: Duration) {
        self.advance(now);
        let took = self.asked.take().map_or(Duration::ZERO, |(_, asked)| now.saturating_sub(asked));
        self.reserve = match self.supply {
            Supply::Leases { until, .. } if until < now => {
                let idle = took.min(now - until).min(STRAGGLING);
                (self.reserve + 2 * self.passed_on.expected_in(idle, self.busy)).min(MOST_RESERVE)
            }
            _ => self.reserve * 7 / 8,
        };
        if took < STRAGGLING || matches!(self.supply, Supply::Leases { .. }) {
            self.supply = Supply::Leases { began: now, until: now };
        }
    }

    /// Whether it has been idle for too long, counting from `earliest` at the earliest. The other
    /// readers get as long as its own last lease took, and a margin, which grows for a user who has
    /// unusual `patience` with silent hosts.
    pub fn is_neglected(&self, earliest: Duration, patience: Duration, now: Duration) -> bool {
        let margin = STRAGGLING.max(patience / 120);
        matches!(self.supply, Supply::Leases { began, until }
            if now >= until.max(earliest) + until.saturating_sub(began) + margin)
    }

    pub fn chooses_for_itself(&self) -> bool {
        matches!(self.supply, Supply::Own { .. })
    }

    /// Chooses a run of up to `most` of the `missing` chunks, which ascend.
    ///
    /// Every reader works downwards from a random place, and picks another when it meets chunks
    /// that have been read. So two seldom read the same chunk, though they never confer.
    pub fn choose(&mut self, most: u32, mut missing: Vec<Chunk>) -> Vec<Chunk> {
        missing.retain(|chunk| !self.unread.contains(chunk));
        let share = missing.len().div_ceil(LEAST_SHARES).min(MOST_READ);
        let most = share.saturating_sub(self.unread.len()).min(most as usize);
        if most == 0 {
            return Vec::new();
        }
        let onward = match self.supply {
            Supply::Own { reached: Some(Chunk(reached @ 1..)) } => {
                missing.binary_search(&Chunk(reached - 1)).ok()
            }
            _ => None,
        };
        let last = onward.unwrap_or_else(|| {
            // Another reader may be working at the top of a gap, so keep to its lower part.
            let drawn = self.random.usize(..missing.len());
            let in_a_row = missing[..=drawn].chunk_by(is_next).next_back().map_or(0, <[_]>::len);
            drawn - in_a_row / 3
        });
        let near = &missing[(last + 1).saturating_sub(most)..=last];
        let run = near.chunk_by(is_next).next_back().expect("it ends at `last`");
        self.supply = Supply::Own { reached: Some(run[0]) };
        run.to_vec()
    }

    pub fn start(&mut self, chunks: &[Chunk], now: Duration) {
        self.advance(now);
        self.unread.extend(chunks);
    }

    pub fn finish(&mut self, chunk: Chunk, now: Duration) {
        self.advance(now);
        self.unread.retain(|&unread| unread != chunk);
        self.fresh.push((chunk, now));
    }

    pub fn pass_on(&mut self, chunk: Chunk, now: Duration) {
        if let Some(at) = self.fresh.iter().position(|&(fresh, _)| fresh == chunk) {
            self.advance(now);
            self.fresh.swap_remove(at);
            self.passed_on.record(self.busy);
        }
    }

    /// A supplier has a chunk. If that is one of this reader's, it has been read twice: nobody
    /// waits for this copy, and the reader is on another's heels.
    pub fn handle_offer(&mut self, chunk: Chunk, now: Duration) {
        let backlog = self.backlog();
        self.pass_on(chunk, now);
        if let Supply::Own { reached } = &mut self.supply
            && (self.unread.contains(&chunk) || self.unread.len() + self.fresh.len() < backlog)
        {
            *reached = None;
        }
    }

    fn backlog(&self) -> usize {
        self.unread.len() + self.fresh.len()
    }

    fn advance(&mut self, now: Duration) {
        if self.backlog() > 0 {
            self.busy += now.saturating_sub(self.last_look);
            if let Supply::Leases { until, .. } = &mut self.supply {
                *until = now;
            }
        }
        self.last_look = now;
    }
}

fn is_next(a: &Chunk, b: &Chunk) -> bool {
    a.0 + 1 == b.0
}
