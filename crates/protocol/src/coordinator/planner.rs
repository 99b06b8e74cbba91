//! The leader's side of planning: having nodes list the job's sources, a batch at a time.
//!
//! Every launch lists every source, which is how it finds an input that is missing or has changed.
//! A source's tasks are dealt as soon as its listing is committed, whatever the others do.

#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, mem, ops::Range, time::Duration};

use logstep_api::Source;
use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;
use logstep_timing::{Backoff, FOR_EVER, LISTING_COMMITS, OVERDUE};

use crate::{
    members::Members,
    saved::{
        ledger::Ledger,
        listing::{Batch, BatchId, BatchResult, Listing},
    },
    sequences::Sequences,
    shape::reserved_for,
};

/// Batches under way in the whole cluster, so that thousands of nodes do not swamp the file server.
const MOST_BATCHES: usize = 256;

/// Small sources are put together in batches of about this many tasks, since each costs a sync.
const BATCH_TASKS: u64 = 8192;
const MOST_SOURCES_A_BATCH: u64 = 256;

/// A source is tried on this many hosts before the job fails for it, in case one has a bad mount.
const TRIES: u8 = 3;

/// Has the sources of one epoch listed. In a job without sources it has nothing to do.
pub struct Planner {
    /// Sources that no node has been asked to list.
    waiting: RangeSet,
    /// Sources that no node has listed yet.
    unfound: RangeSet,
    /// Sources whose listings are not committed yet.
    uncommitted: RangeSet,
    attempts: BTreeMap<u32, Attempt>,
    /// Attempts to be made again, on another host.
    retries: Vec<Attempt>,
    found: Vec<Listing>,
    last_commit: Option<Duration>,
    /// The tasks of the sources whose listings are committed.
    tasks: RangeSet,
    /// The task numbers that are set aside for the other sources.
    unlisted: RangeSet,
    /// The sequences among the committed sources' tasks.
    sequences: Sequences,
    next_serial: u32,
    next_rank: u32,
    experience: Experience,
}

/// What this epoch's batches have been like.
#[derive(Clone, Copy, Default)]
struct Experience {
    sources: u64,
    tasks: u64,
    longest: Option<Duration>,
}

#[derive(Clone)]
struct Attempt {
    sources: RangeSet,
    rank: Rank,
    since: Duration,
    /// The attempts before it that failed, and those that were overdue.
    failures: u8,
    stalls: u8,
    is_overdue: bool,
}

impl Planner {
    /// Counts no source as listed before [`handle_ledger`](Self::handle_ledger).
    pub fn new(ledger: &Ledger) -> Self {
        let sources = RangeSet::from(0..ledger.shape().sources().into());
        Self {
            waiting: sources.clone(),
            unfound: sources.clone(),
            tasks: if sources.is_empty() { ledger.shape().tasks() } else { RangeSet::default() },
            unlisted: numbers_of(&sources),
            uncommitted: sources,
            attempts: BTreeMap::new(),
            retries: Vec::new(),
            found: Vec::new(),
            last_commit: None,
            sequences: ledger.shape().sequences().clone(),
            next_serial: 0,
            next_rank: 0,
            experience: Experience::default(),
        }
    }

    /// The tasks that may be dealt.
    pub fn tasks(&self) -> &RangeSet {
        &self.tasks
    }

    /// The sequences among them.
    pub fn sequences(&self) -> &Sequences {
        &self.sequences
    }

    /// How many sources this launch has yet to list.
    pub fn sources_left(&self) -> u64 {
        self.uncommitted.len()
    }

    /// The task numbers that are not `done`, including those of sources that are still to be
    /// listed.
    pub fn unfinished(&self, done: &RangeSet) -> RangeSet {
        self.tasks.minus(done).plus(&self.unlisted)
    }

    /// Takes what is durable, and gives this launch's listings that are new in it.
    pub fn handle_ledger(&mut self, ledger: &Ledger) -> Vec<Listing> {
        let is_new = |listing: &&Listing| {
            listing.launch == ledger.launch() && self.uncommitted.contains(listing.source.into())
        };
        let new: Vec<_> = ledger.listings().filter(is_new).cloned().collect();
        let sources = sources_of(&new);
        for set in [&mut self.waiting, &mut self.unfound, &mut self.uncommitted] {
            set.remove(&sources);
        }
        self.tasks.add(&new.iter().map(Listing::task_range).collect());
        self.unlisted = numbers_of(&self.uncommitted);
        self.sequences.extend(new.iter().map(|listing| &listing.sequences));
        new
    }

    /// Takes the result of a batch. Returns an error for the user if the batch has now failed
    /// [`TRIES`] times.
    pub fn handle_result(&mut self, result: BatchResult, now: Duration) -> Result<(), String> {
        let Some(attempt) = self.attempts.remove(&result.id.serial) else { return Ok(()) };
        match result.listings {
            Ok(mut listings) => {
                listings.retain(|listing| self.unfound.contains(listing.source.into()));
                self.unfound.remove(&sources_of(&listings));
                let Experience { sources, tasks, longest } = &mut self.experience;
                *sources += listings.len() as u64;
                *tasks =
                    listings.iter().fold(*tasks, |sum, it| sum.saturating_add(it.totals.tasks));
                *longest = (*longest).max(Some(now - attempt.since));
                self.found.extend(listings);
                // Stop waiting for other attempts at the same sources, which may have hung.
                self.attempts.retain(|_, other| other.sources.meets(&self.unfound));
                self.retries.retain(|other| other.sources.meets(&self.unfound));
            }
            Err(message) if attempt.failures + 1 >= TRIES => return Err(message),
            Err(_) => self.retries.push(Attempt { failures: attempt.failures + 1, ..attempt }),
        }
        Ok(())
    }

    /// Gives listings to commit, if it is time.
    pub fn poll_commit(&mut self, now: Duration) -> Option<Vec<Listing>> {
        let is_due = self.unfound.is_empty()
            || self.last_commit.is_none_or(|last| now >= last + LISTING_COMMITS);
        (is_due && !self.found.is_empty()).then(|| {
            self.last_commit = Some(now);
            mem::take(&mut self.found)
        })
    }

    /// Gives new batches, each with the node that is to list it.
    pub fn poll_batches(
        &mut self,
        ledger: &Ledger,
        members: &Members,
        now: Duration,
    ) -> Vec<(Rank, Batch)> {
        if self.unfound.is_empty() {
            return Vec::new();
        }
        self.retry_the_overdue(now);
        let (settled, mut batches) = (ledger.settled_tasks(), Vec::new());
        while let Some(attempt) = self.next_attempt(&settled, members, now) {
            let id = BatchId { epoch: members.epoch(), serial: self.next_serial };
            let sources = attempt.sources.iter().map(|source| source as u32);
            let sources = sources.map(|it| (it, ledger.expected_of(it, &settled))).collect();
            batches.push((attempt.rank, Batch { id, sources }));
            self.attempts.insert(self.next_serial, attempt);
            self.next_serial += 1;
        }
        batches
    }

    /// A source may simply be large, so each further attempt is given four times as long.
    fn retry_the_overdue(&mut self, now: Duration) {
        let first = OVERDUE.max(4 * self.experience.longest.unwrap_or(OVERDUE));
        let patience = Backoff { first, factor: 4, limit: FOR_EVER };
        for attempt in self.attempts.values_mut().filter(|attempt| !attempt.is_overdue) {
            if now - attempt.since > patience.after(attempt.stalls.into()) {
                self.retries.push(Attempt { stalls: attempt.stalls + 1, ..attempt.clone() });
                attempt.is_overdue = true;
            }
        }
    }

    fn next_attempt(
        &mut self,
        settled: &RangeSet,
        members: &Members,
        now: Duration,
    ) -> Option<Attempt> {
        let live = self.attempts.values().filter(|attempt| !attempt.is_overdue).count();
        let a_node = (members.threads() / u64::from(members.nodes().max(1))).clamp(2, 4) as usize;
        let room = MOST_BATCHES.min(a_node * members.nodes() as usize);
        if live >= room {
            return None;
        }
        if let Some(retry) = self.retries.pop() {
            let hosts = members.hosts();
            let next_host = hosts.iter().find(|host| host.ranks.start > retry.rank.0);
            let rank = Rank(next_host.map_or(0, |host| host.ranks.start));
            return Some(Attempt { rank, since: now, is_overdue: false, ..retry });
        }
        let load = |rank: &Rank| self.attempts.values().filter(|it| it.rank == *rank).count();
        let ranks =
            (0..members.nodes()).map(|step| Rank((self.next_rank + step) % members.nodes()));
        let rank = ranks.take(2 * MOST_BATCHES).find(|rank| load(rank) < a_node)?;
        let sources = self.take_sources(settled, room as u64)?;
        self.next_rank = rank.0 + 1;
        Some(Attempt { sources, rank, since: now, failures: 0, stalls: 0, is_overdue: false })
    }

    /// Chooses the sources for a new batch. Those with unsaved work come first, so that a resumed
    /// job soon has tasks to deal.
    fn take_sources(&mut self, settled: &RangeSet, batches: u64) -> Option<RangeSet> {
        let Experience { sources, tasks, .. } = self.experience;
        let count = (BATCH_TASKS * sources / tasks.max(1)).min(self.waiting.len() / batches);
        let with_work = numbers_of(&self.waiting).minus(settled);
        let first = with_work.first().map_or(0, |task| task / Source::MAX_TASKS);
        let taken =
            self.waiting.minus(&(0..first).into()).take(count.clamp(1, MOST_SOURCES_A_BATCH));
        self.waiting.remove(&taken);
        (!taken.is_empty()).then_some(taken)
    }
}

fn sources_of(listings: &[Listing]) -> RangeSet {
    listings.iter().map(|it| u64::from(it.source)..u64::from(it.source) + 1).collect()
}

/// The task numbers that are set aside for some sources.
fn numbers_of(sources: &RangeSet) -> RangeSet {
    let first = |source: u64| reserved_for(source as u32).start;
    sources.ranges().iter().map(|Range { start, end }| first(*start)..first(*end)).collect()
}
