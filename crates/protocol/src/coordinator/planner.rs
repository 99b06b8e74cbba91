//! The leader's side of planning: having nodes list the job's sources, a batch at a time.
//!
//! Every launch lists every source, which is how it finds an input that is missing or has changed.
//! A listing is committed once several hosts have found the same, unless only one is there. A source's
//! tasks are dealt from then on, whatever the others do.
//!
//! An envoy that hangs or crawls holds up no listing. Once all are done, it gets a *last call* for each
//! that it has missed. That takes as long as it takes, beside the work, until the output is made.

mod inquiry;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    net::SocketAddr,
    ops::Range,
    time::Duration,
};

use logstep_api::Source;
use logstep_collective::view::{HostId, Mounts, Rank, Trial};
use logstep_store::ranges::RangeSet;
use logstep_timing::{Backoff, FOR_EVER, LISTING_COMMITS, OVERDUE};

use self::inquiry::{Conclusion, Inquiry};
use crate::{
    dispute::Claim,
    judge::Fault,
    members::{MemberHost, Members},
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

/// An envoy lists every source, and several at once. One that takes this many times as long as the voters
/// is sick, and would set the pace for all.
const SLOWEST_ENVOY: u32 = 8;

const SILENT: &str =
    "its storage does not answer as it lists the inputs, while another host's does";

/// Has the sources of one epoch listed. In a job without sources it has nothing to do.
pub struct Planner {
    /// Sources that no node has been asked to list.
    waiting: RangeSet,
    /// Sources on which hosts have yet to agree.
    unfound: RangeSet,
    /// Sources whose listings are not committed yet.
    uncommitted: RangeSet,
    /// Committed listings that one host has made alone, and that no other has been asked about.
    unseconded: Vec<(SocketAddr, Listing)>,
    /// The members' mounts that have an envoy.
    mounts: Vec<Mounts>,
    /// Committed listings on which some of those have not been heard.
    uninspected: Vec<Listing>,
    /// Those that are due a last call.
    missed: Vec<Listing>,
    /// By their first source.
    inquiries: BTreeMap<u64, Inquiry>,
    attempts: BTreeMap<u32, Attempt>,
    /// Hosts that have been overdue or too slow as envoys. Waiting for them again would hold up every batch.
    stalled_envoys: BTreeSet<SocketAddr>,
    /// The time that each envoy has taken in all, and that the voters took for the same batches.
    envoy_times: BTreeMap<SocketAddr, (Duration, Duration)>,
    /// The one of only two hosts that was last overdue while the other had voted. Its writes may
    /// hang, so it is asked second, and then needs to make none.
    laggard: Option<SocketAddr>,
    /// Whether an inquiry has failed, so that the listing will never be complete.
    has_failed: bool,
    /// What it has failed over, if that was the hosts' mounts.
    claims: Vec<Claim>,
    found: Vec<Listing>,
    last_commit: Option<Duration>,
    /// The tasks of the sources whose listings are committed.
    tasks: RangeSet,
    /// The task numbers that are set aside for the other sources.
    unlisted: RangeSet,
    /// The sequences among the committed sources' tasks.
    sequences: Sequences,
    next_serial: u32,
    next_host: usize,
    experience: Experience,
}

/// What this epoch's batches have been like.
#[derive(Clone, Copy, Default)]
struct Experience {
    sources: u64,
    tasks: u64,
    longest: Option<Duration>,
}

/// One node's listing of an inquiry's sources.
struct Attempt {
    inquiry: u64,
    host: SocketAddr,
    rank: Rank,
    since: Duration,
    /// How many attempts of the inquiry had been overdue before it.
    stalls: u8,
    is_overdue: bool,
    role: Role,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Voter,
    Envoy,
    /// An envoy at its last call, which is never overdue.
    LateEnvoy,
}

impl Planner {
    /// Counts no source as listed before [`handle_ledger`](Self::handle_ledger).
    pub fn new(ledger: &Ledger, members: &Members) -> Self {
        let sources = RangeSet::from(0..ledger.shape().sources().into());
        let has_another =
            |lister: &SocketAddr| members.hosts().iter().any(|it| it.address != *lister);
        let own = ledger.listings().filter(|listing| listing.launch == ledger.launch());
        let envoys = members.electorate().envoys(0, |_| true);
        Self {
            mounts: envoys.into_iter().map(|at| members.hosts()[at].mounts).collect(),
            uninspected: Vec::new(),
            missed: Vec::new(),
            envoy_times: BTreeMap::new(),
            waiting: sources.clone(),
            unfound: sources.clone(),
            unseconded: own
                .filter_map(|it| Some((it.lone_lister.filter(has_another)?, it.clone())))
                .collect(),
            tasks: if sources.is_empty() { ledger.shape().tasks() } else { RangeSet::default() },
            unlisted: numbers_of(&sources),
            uncommitted: sources,
            attempts: BTreeMap::new(),
            inquiries: BTreeMap::new(),
            stalled_envoys: BTreeSet::new(),
            laggard: None,
            has_failed: false,
            claims: Vec::new(),
            found: Vec::new(),
            last_commit: None,
            sequences: ledger.shape().sequences().clone(),
            next_serial: 0,
            next_host: 0,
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

    /// How many sources this launch has yet to list, or to have a second host list.
    pub fn sources_left(&self) -> u64 {
        let reviews = self.inquiries.values().filter(|it| it.is_review() && !it.is_last_call());
        let reviews = reviews.count();
        let again = self.unseconded.len() + self.uninspected.len() + reviews;
        let left = self.uncommitted.len() + again as u64;
        left.max(self.has_failed.into())
    }

    /// The claims behind the last error of [`handle_results`](Self::handle_results).
    pub fn claims(&self) -> &[Claim] {
        &self.claims
    }

    /// Whether some last call has yet to be answered.
    pub fn awaits_an_envoy(&self) -> bool {
        !self.missed.is_empty() || self.inquiries.values().any(Inquiry::is_last_call)
    }

    /// Ends the last calls, since nothing may be committed once the output is being made.
    pub fn give_up_envoys(&mut self) {
        assert_eq!(self.sources_left(), 0, "the output is made before all sources are listed");
        self.missed.clear();
        self.inquiries.clear();
        self.attempts.clear();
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
        // A review has envoys too.
        let reviewed = BTreeSet::from_iter(self.unseconded.iter().map(|(_, it)| it.source));
        let is_due = |it: &&Listing| lacks_any(it, &self.mounts) && !reviewed.contains(&it.source);
        self.uninspected.extend(new.iter().filter(is_due).cloned());
        new
    }

    /// Takes the results of batches, and gives the hosts that have been outvoted. The error, for the
    /// user, is that of a batch which most hosts cannot list, or on which they do not agree.
    pub fn handle_results(
        &mut self,
        results: Vec<BatchResult>,
        members: &Members,
        now: Duration,
    ) -> Result<Vec<(HostId, Fault)>, String> {
        results.into_iter().for_each(|result| self.handle_result(result, members, now));
        self.note_the_overdue(members, now);
        let mut faults = Vec::new();
        let is_over = |_: &_, inquiry: &mut Inquiry| inquiry.wanted(members) == 0;
        for (key, inquiry) in Vec::from_iter(self.inquiries.extract_if(.., is_over)) {
            // Stop waiting for its other attempts, which may have hung.
            self.attempts.retain(|_, attempt| attempt.inquiry != key);
            let silence = || Fault { reason: SILENT.to_owned(), trial: Trial::Plan };
            let silent = inquiry.silent_host(members).map(|host| (host, silence()));
            let may_call_again = inquiry.is_review() && !inquiry.is_last_call();
            let Conclusion { listings, dissenters } = inquiry.conclude().inspect_err(|_| {
                (self.has_failed, self.claims) = (true, inquiry.claims());
            })?;
            let is_missed = |it: &&Listing| may_call_again && lacks_any(it, &self.mounts);
            self.missed.extend(listings.iter().filter(is_missed).cloned());
            self.unfound.remove(&sources_of(&listings));
            let Experience { sources, tasks, .. } = &mut self.experience;
            *sources += listings.len() as u64;
            *tasks = listings.iter().fold(*tasks, |sum, it| sum.saturating_add(it.totals.tasks));
            self.found.extend(listings);
            for (address, fault) in dissenters.into_iter().chain(silent) {
                let host = members.hosts().iter().find(|host| host.address == address);
                faults.extend(host.map(|host| (host.id, fault)));
            }
        }
        Ok(faults)
    }

    fn handle_result(&mut self, result: BatchResult, members: &Members, now: Duration) {
        let Some(attempt) = self.attempts.remove(&result.id.serial) else { return };
        let Some(inquiry) = self.inquiries.get_mut(&attempt.inquiry) else { return };
        let took = now - attempt.since;
        if result.listings.is_ok() && attempt.role == Role::Voter {
            self.experience.longest = self.experience.longest.max(Some(took));
            inquiry.longest_vote = inquiry.longest_vote.max(took);
        }
        inquiry.handle_answer(attempt.host, result.listings, members);
        if attempt.role == Role::Envoy {
            let (own, voters) = self.envoy_times.entry(attempt.host).or_default();
            (*own, *voters) = (*own + took, *voters + inquiry.longest_vote);
            if *own > SLOWEST_ENVOY * (*voters + OVERDUE) {
                self.dismiss_envoy(attempt.host, members);
            }
        }
    }

    fn dismiss_envoy(&mut self, host: SocketAddr, members: &Members) {
        self.stalled_envoys.insert(host);
        self.inquiries.values_mut().for_each(|it| it.dismiss_envoy(host, members));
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
        if self.sources_left() == 0 && !self.awaits_an_envoy() {
            return Vec::new();
        }
        let a_node = (members.threads() / u64::from(members.nodes().max(1))).clamp(2, 4) as usize;
        let room = MOST_BATCHES.min(a_node * members.nodes() as usize);
        let (settled, mut batches) = (ledger.settled_tasks(), Vec::new());
        let mut older = Vec::from_iter(self.inquiries.keys().copied()).into_iter();
        while self.live().count() < room
            && let Some(key) = older.next().or_else(|| self.open_inquiry(&settled, members, room))
        {
            while let Some((host, rank)) = self.next_lister(key, members, a_node)
                && let Some(inquiry) = self.inquiries.get_mut(&key)
            {
                let id = BatchId { epoch: members.epoch(), serial: self.next_serial };
                let (is_envoy, host) = (inquiry.handle_attempt(host, members), host.address);
                // An envoy is to say what it finds, even if that does not fit the saved work.
                let settled = if is_envoy { &RangeSet::default() } else { &settled };
                let expected =
                    |it| ledger.expected_of(it, settled).filter(|_| !inquiry.is_review());
                let sources = inquiry.sources.iter().map(|it| (it as u32, expected(it as u32)));
                let is_review =
                    is_envoy || inquiry.is_review() || inquiry.awaits_the_other(members);
                let sources = sources.collect();
                batches.push((rank, Batch { id, sources, is_review, is_for_envoy: is_envoy }));
                // Nobody takes an envoy's place, so it is given longer.
                let stalls = inquiry.stalls.max(is_envoy.into());
                let role = match is_envoy {
                    false => Role::Voter,
                    true if inquiry.is_last_call() => Role::LateEnvoy,
                    true => Role::Envoy,
                };
                let attempt = Attempt {
                    inquiry: key,
                    host,
                    rank,
                    since: now,
                    stalls,
                    is_overdue: false,
                    role,
                };
                self.attempts.insert(self.next_serial, attempt);
                self.next_serial += 1;
            }
        }
        batches
    }

    /// A source may simply be large, so each further attempt is given four times as long.
    fn note_the_overdue(&mut self, members: &Members, now: Duration) {
        let first = OVERDUE.max(4 * self.experience.longest.unwrap_or(OVERDUE));
        let patience = Backoff { first, factor: 4, limit: FOR_EVER };
        let mut envoys = Vec::new();
        let may_become_so = |it: &&mut Attempt| !it.is_overdue && it.role != Role::LateEnvoy;
        for attempt in self.attempts.values_mut().filter(may_become_so) {
            attempt.is_overdue = now - attempt.since > patience.after(attempt.stalls.into());
            if attempt.is_overdue && attempt.role == Role::Envoy {
                envoys.push(attempt.host);
            } else if attempt.is_overdue
                && let Some(inquiry) = self.inquiries.get_mut(&attempt.inquiry)
            {
                inquiry.stalls = inquiry.stalls.max(attempt.stalls + 1);
                if inquiry.awaits_the_other(members) {
                    self.laggard = Some(attempt.host);
                }
            }
        }
        envoys.into_iter().for_each(|host| self.dismiss_envoy(host, members));
    }

    fn live(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.values().filter(|attempt| !attempt.is_overdue)
    }

    /// Opens another, unless there are as many as there is `room` for batches.
    fn open_inquiry(&mut self, settled: &RangeSet, members: &Members, room: usize) -> Option<u64> {
        if self.inquiries.len() >= room {
            return None;
        }
        let inquiry = loop {
            let mut inquiry = if let Some(sources) = self.take_sources(settled, room as u64) {
                Inquiry::new(sources, self.next_host % members.hosts().len())
            } else if let Some((host, listing)) = self.unseconded.pop() {
                Inquiry::review(host, listing)
            } else if let Some(listing) = self.uninspected.pop() {
                Inquiry::inspection(listing)
            } else if self.sources_left() == 0 {
                Inquiry::last_call(self.missed.pop()?)
            } else {
                return None;
            };
            if inquiry.choose_envoys(members, &self.stalled_envoys) {
                break inquiry;
            }
            self.missed.extend(inquiry.into_missed());
        };
        self.next_host += 1;
        let key = inquiry.sources.first()?;
        self.inquiries.insert(key, inquiry);
        Some(key)
    }

    /// The node that is to list an inquiry's sources next, if another is wanted and has room.
    fn next_lister<'m>(
        &self,
        key: u64,
        members: &'m Members,
        a_node: usize,
    ) -> Option<(&'m MemberHost, Rank)> {
        let inquiry = self.inquiries.get(&key)?;
        let mut busy = Vec::from_iter(self.live().filter(|it| it.inquiry == key).map(|it| it.host));
        if busy.len() >= inquiry.wanted(members) {
            return None;
        }
        busy.extend(self.laggard.filter(|_| inquiry.is_fresh()));
        let host = inquiry.next_host(members, &busy)?;
        let load = |rank: &Rank| self.live().filter(|it| it.rank == *rank).count();
        let rank = host.ranks.clone().map(Rank).min_by_key(load)?;
        (load(&rank) < a_node).then_some((host, rank))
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

fn lacks_any(listing: &Listing, mounts: &[Mounts]) -> bool {
    mounts.iter().any(|it| !listing.mounts.contains(it))
}

fn sources_of(listings: &[Listing]) -> RangeSet {
    listings.iter().map(|it| u64::from(it.source)..u64::from(it.source) + 1).collect()
}

/// The task numbers that are set aside for some sources.
fn numbers_of(sources: &RangeSet) -> RangeSet {
    let first = |source: u64| reserved_for(source as u32).start;
    sources.ranges().iter().map(|Range { start, end }| first(*start)..first(*end)).collect()
}
