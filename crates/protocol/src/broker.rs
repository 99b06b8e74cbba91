//! Passes cursors from each task of a sequence to the next, and decides when a task should stop
//! waiting and catch up by itself.
//!
//! A broker is only a cache: every cursor can be found again by reading the input. So brokers need
//! not agree with each other, and a broker's mistake costs only time.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use logstep_api::{Cursor, SequenceId};
use logstep_collective::view::{Rank, View};
use logstep_timing::HICCUP;
use xxhash_rust::xxh3::xxh3_64;

use crate::message::handover::BrokerReply;

/// There are at most two to the power of this many shards, so that their folder stays small.
const MOST_SHARD_BITS: u32 = 10;

/// The sequences that one node brokers.
pub struct Broker {
    cursors: BTreeMap<(SequenceId, u64), Cursor>,
    /// The keys of `cursors`, oldest first.
    ages: VecDeque<(SequenceId, u64)>,
    bytes: usize,
    limit_bytes: usize,
    claims: BTreeMap<Claim, Claimant>,
    /// The tasks that have been told to wait, by the earliest cursor that will do for each.
    wanted: BTreeSet<(SequenceId, u64, Claim)>,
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
    /// When it was last told to wait, unless it has been given a cursor since.
    waiting: Option<Duration>,
    /// The earliest position that it last asked for.
    least: u64,
    /// What it was waiting for then, and since when.
    outlook: Option<(Outlook, Duration)>,
}

/// What a task is waiting behind. As long as this keeps changing, the sequence is making progress.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Outlook {
    latest_cursor: u64,
    /// The nearest claim since that cursor.
    predecessor: Option<Claim>,
    /// Whether any of the claims since that cursor is waiting too.
    is_in_line: bool,
}

/// Sequences are divided into about as many *shards* as there are hosts, and the cursors of a shard
/// are stored together. This gives the number of bits in a shard's name.
pub fn shard_bits(hosts: usize) -> u32 {
    hosts.next_power_of_two().ilog2().min(MOST_SHARD_BITS)
}

/// The shard of a sequence, unless there cannot be so many `bits`.
pub fn shard_of(SequenceId(id): SequenceId, bits: u32) -> Option<u64> {
    Some(xxh3_64(&id.to_le_bytes()).unbounded_shr(u64::BITS.checked_sub(bits)?))
}

/// The node that brokers a sequence. A shard's brokers are all on one host, so that no two hosts write
/// its files. A broker stays the same for as long as it is a member, unless a newcomer happens to hash
/// higher or the number of shards changes.
pub fn broker_of(sequence: SequenceId, view: &View) -> Option<Rank> {
    let score = |words: [u64; 2]| xxh3_64(words.map(u64::to_le_bytes).as_flattened());
    let bits = shard_bits(view.hosts.len());
    // When shards are split or joined, half of them keep this key, and so their host.
    let key = shard_of(sequence, bits)? << (MOST_SHARD_BITS - bits);
    let host = view.hosts.iter().max_by_key(|host| score([key, host.id.0]))?;
    let nodes = (0..).zip(view.node_ids()).filter(|(_, node)| node.host == host.id);
    let broker = nodes.max_by_key(|(_, node)| score([sequence.0 as u64, node.serial.into()]));
    broker.map(|(rank, _)| Rank(rank))
}

impl Broker {
    /// Keeps the latest `limit_bytes` of cursors. A task waits at most `patience` for a predecessor
    /// that makes no progress, and then catches up by itself.
    pub fn new(limit_bytes: usize, patience: Duration) -> Self {
        let (cursors, ages, claims, wanted) = Default::default();
        Self { cursors, ages, bytes: 0, limit_bytes, claims, wanted, next_claim: 0, patience }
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
        if let Some(claimant) = self.claims.remove(&claim) {
            self.wanted.remove(&(claim.sequence, claimant.least, claim));
        }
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

    /// A task whose wait the cursor at `position` ends. It is to be answered again.
    pub fn poll_due(&mut self, sequence: SequenceId, position: u64) -> Option<Claim> {
        let first = (sequence, 0, Claim { sequence, position: 0, serial: 0 });
        let wanted = self.wanted.range(first..).copied();
        let mut due = wanted.take_while(|&(of, least, _)| of == sequence && least <= position);
        let found = due.find(|(.., claim)| claim.position >= position)?;
        self.wanted.take(&found).map(|(.., claim)| claim)
    }

    /// Answers a task that asks for its cursor, or for an earlier one from position `least` on.
    pub fn handle_ask(&mut self, claim: Claim, least: u64, now: Duration) -> BrokerReply {
        let Claim { sequence, position, .. } = claim;
        let latest = self.cursors.range((sequence, 0)..=(sequence, position)).next_back();
        let latest_cursor = latest.map_or(0, |(&(_, position), _)| position);
        let latest = || latest.map(|(_, cursor)| cursor.clone()).unwrap_or_default();
        let first_at = |position| Claim { sequence, position, serial: 0 };
        let earlier = self.claims.range(first_at(latest_cursor)..first_at(position));
        let is_waiting =
            |it: &Claimant| it.waiting.is_some_and(|asked| now < asked + self.patience);
        let predecessor = earlier.clone().next_back().map(|(&claim, _)| claim);
        let is_in_line = earlier.rev().any(|(_, claimant)| is_waiting(claimant));
        let outlook = Outlook { latest_cursor, predecessor, is_in_line };

        let claimant = self.claims.entry(claim).or_default();
        self.wanted.remove(&(sequence, claimant.least, claim));
        claimant.outlook.take_if(|(earlier, _)| *earlier != outlook);
        (claimant.waiting, claimant.least) = (None, least.min(position));
        if latest_cursor == position {
            return BrokerReply::Start(latest());
        } else if latest_cursor >= least {
            return BrokerReply::Near(latest());
        }
        let stalled = now.saturating_sub(claimant.outlook.get_or_insert((outlook, now)).1);
        let reply = match predecessor {
            // Neighbouring tasks are dealt together, and reach the broker at about the same time.
            None if stalled < HICCUP => BrokerReply::Unknown,
            // Only the first task in the line catches up. The others can use the result.
            Some(_) if is_in_line || stalled < self.patience => BrokerReply::Expected,
            _ => return BrokerReply::Start(latest()),
        };
        claimant.waiting = Some(now);
        self.wanted.insert((sequence, claimant.least, claim));
        reply
    }
}

fn size_of_cursor(cursor: &Cursor) -> usize {
    const OVERHEAD_BYTES: usize = 128;
    cursor.state.len() + OVERHEAD_BYTES
}
