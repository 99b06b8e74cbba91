//! Passes cursors from each task of a sequence to the next, and decides when a task should stop
//! waiting and catch up by itself.
//!
//! A broker is only a cache: every cursor can be found again by reading the input. So brokers need
//! not agree with each other, and a broker's mistake costs only time.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use logstep_api::{Cursor, SequenceId};
use logstep_collective::view::{Rank, View};
use xxhash_rust::xxh3::xxh3_64;

use crate::message::handover::BrokerReply;

/// Neighbouring tasks are assigned together, and reach the broker within about this time.
const GRACE: Duration = Duration::from_millis(300);

/// The sequences that one node brokers.
pub struct Broker {
    cursors: BTreeMap<(SequenceId, u64), Cursor>,
    /// The keys of `cursors`, oldest first.
    ages: VecDeque<(SequenceId, u64)>,
    bytes: usize,
    limit_bytes: usize,
    claims: BTreeMap<Claim, Claimant>,
    next_claim: u64,
    patience: Duration,
}

/// Names a task that has joined a sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    sequence: SequenceId,
    position: u64,
    serial: u64,
}

#[derive(Default)]
struct Claimant {
    /// When it was last told to wait, unless it has been told to start since.
    waiting: Option<Duration>,
    /// What it was waiting for then, and since when.
    outlook: Option<(Outlook, Duration)>,
}

/// What a task is waiting behind. As long as this keeps changing, the sequence is making progress.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Outlook {
    latest_cursor: u64,
    /// The nearest claim since that cursor, and whether it is waiting too.
    predecessor: Option<(Claim, bool)>,
}

/// The node that brokers a sequence. It stays the same for as long as it is a member, unless a
/// newcomer happens to hash higher.
pub fn broker_of(sequence: SequenceId, view: &View) -> Option<Rank> {
    let score = |(rank, node): (u32, logstep_collective::view::NodeId)| {
        let words = [sequence.0 as u64, node.host.0, node.serial.into()].map(u64::to_le_bytes);
        (xxh3_64(words.as_flattened()), rank)
    };
    (0..).zip(view.node_ids()).map(score).max().map(|(_, rank)| Rank(rank))
}

impl Broker {
    /// Keeps the latest `limit_bytes` of cursors. A task waits at most `patience` for a predecessor
    /// that makes no progress, and then catches up by itself.
    pub fn new(limit_bytes: usize, patience: Duration) -> Self {
        let (cursors, ages, claims) = Default::default();
        Self { cursors, ages, bytes: 0, limit_bytes, claims, next_claim: 0, patience }
    }

    /// A task has begun.
    pub fn handle_join(&mut self, sequence: SequenceId, position: u64) -> Claim {
        let claim = Claim { sequence, position, serial: self.next_claim };
        self.next_claim += 1;
        self.claims.insert(claim, Claimant::default());
        claim
    }

    /// A task will publish no more.
    pub fn handle_leave(&mut self, claim: Claim) {
        self.claims.remove(&claim);
    }

    /// Takes a cursor, and says whether it is new.
    pub fn handle_publish(&mut self, sequence: SequenceId, cursor: &Cursor) -> bool {
        let key = (sequence, cursor.position);
        if self.cursors.contains_key(&key) {
            return false;
        }
        self.bytes += size_of_cursor(cursor);
        self.cursors.insert(key, cursor.clone());
        self.ages.push_back(key);
        while self.bytes > self.limit_bytes
            && let Some(oldest) = self.ages.pop_front().and_then(|key| self.cursors.remove(&key))
        {
            self.bytes -= size_of_cursor(&oldest);
        }
        true
    }

    /// Whether a task is waiting for a cursor that is here now.
    pub fn is_due(&self, claim: Claim) -> bool {
        self.claims.get(&claim).is_some_and(|claimant| claimant.waiting.is_some())
            && self.cursors.contains_key(&(claim.sequence, claim.position))
    }

    /// Answers a task that asks for its cursor.
    pub fn handle_ask(&mut self, claim: Claim, now: Duration) -> BrokerReply {
        let Claim { sequence, position, .. } = claim;
        let latest = self.cursors.range((sequence, 0)..=(sequence, position)).next_back();
        let latest_cursor = latest.map_or(0, |(&(_, position), _)| position);
        let first_at = |position| Claim { sequence, position, serial: 0 };
        let predecessor =
            self.claims.range(first_at(latest_cursor)..first_at(position)).next_back();
        let predecessor = predecessor.map(|(&claim, claimant)| {
            (claim, claimant.waiting.is_some_and(|asked| now < asked + self.patience))
        });
        let outlook = Outlook { latest_cursor, predecessor };

        let claimant = self.claims.entry(claim).or_default();
        claimant.outlook.take_if(|(earlier, _)| *earlier != outlook);
        let stalled = now.saturating_sub(claimant.outlook.get_or_insert((outlook, now)).1);
        claimant.waiting = Some(now);
        match predecessor {
            None if latest_cursor < position && stalled < GRACE => BrokerReply::Unknown,
            // If the predecessor is waiting too, let it do the catching up: this task can use the
            // result.
            Some((_, is_waiting)) if is_waiting || stalled < self.patience => BrokerReply::Expected,
            _ => {
                claimant.waiting = None;
                BrokerReply::Start(latest.map(|(_, cursor)| cursor.clone()).unwrap_or_default())
            }
        }
    }
}

fn size_of_cursor(cursor: &Cursor) -> usize {
    const OVERHEAD_BYTES: usize = 128;
    cursor.state.len() + OVERHEAD_BYTES
}
