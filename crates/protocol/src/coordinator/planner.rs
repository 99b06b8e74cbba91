//! The leader's side of planning: having nodes list the job's sources, a batch at a time.
//!
//! Every launch lists every source, which is how it finds an input that is missing or has changed.
//! A listing is committed once two hosts have found the same, unless only one is there. A source's tasks
//! are dealt from then on, whatever the others do.

mod request;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, mem, net::SocketAddr, ops::Range, time::Duration};

use logstep_api::Source;
use logstep_collective::view::{HostId, Rank, Trial};
use logstep_store::ranges::RangeSet;
use logstep_timing::{Backoff, FOR_EVER, LOOK_OFTEN, OVERDUE};

use self::request::ListingRequest;
use crate::{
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

/// If so many more sources fail than are listed, the fault is not theirs. A message names as many.
const MOST_SET_ASIDE: usize = 20;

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
    /// By their first source.
    requests: BTreeMap<u64, ListingRequest>,
    attempts: BTreeMap<u32, Attempt>,
    /// The one of only two hosts that was last overdue while the other had listed. Its writes may
    /// hang, so it is asked second, and then needs to make none.
    laggard: Option<SocketAddr>,
    /// Whether a request has failed, so that the listing will never be complete.
    has_failed: bool,
    /// Whether the other sources are worth their work if one cannot be listed.
    pub keeps_going: bool,
    /// Such sources, each with its cause. They stay uncommitted, so their groups never finish.
    set_aside: BTreeMap<u64, String>,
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

/// One node's listing of a request's sources.
struct Attempt {
    request: u64,
    host: SocketAddr,
    rank: Rank,
    since: Duration,
    /// How many attempts of the request had been overdue before it.
    stalls: u8,
    is_overdue: bool,
}

impl Planner {
    /// Counts no source as listed before [`handle_ledger`](Self::handle_ledger).
    pub fn new(ledger: &Ledger, members: &Members) -> Self {
        let sources = RangeSet::from(0..ledger.shape().sources().into());

        Self {
            waiting: sources.clone(),
            unfound: sources.clone(),
            unseconded: unseconded(ledger, members),
            tasks: if sources.is_empty() { ledger.shape().tasks() } else { RangeSet::default() },
            unlisted: numbers_of(&sources),
            uncommitted: sources,
            attempts: BTreeMap::new(),
            requests: BTreeMap::new(),
            laggard: None,
            has_failed: false,
            keeps_going: false,
            set_aside: BTreeMap::new(),
            found: Vec::new(),
            last_commit: None,
            sequences: ledger.shape().sequences().clone(),
            next_serial: 0,
            next_host: 0,
            experience: Experience::default(),
        }
    }

    /// Has the sources that were being listed asked for again, since orders and results may be lost with a view.
    pub fn handle_revision(&mut self, ledger: &Ledger, members: &Members) {
        (self.waiting, self.unseconded) = (self.unfound.clone(), unseconded(ledger, members));
        (self.requests, self.attempts) = Default::default();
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
        let reviews = self.requests.values().filter(|it| it.is_review()).count();
        let left = self.uncommitted.len() + (self.unseconded.len() + reviews) as u64;
        left.max(self.has_failed.into())
    }

    /// The task numbers of the sources that have been set aside, once no others are left to list.
    pub fn unlistable(&self) -> Option<RangeSet> {
        (self.sources_left() == self.set_aside.len() as u64).then(|| self.unlisted.clone())
    }

    /// Why sources have been set aside, if any have.
    pub fn failure(&self) -> Option<String> {
        let more = self.set_aside.len().saturating_sub(MOST_SET_ASIDE);
        let more = (more > 0).then(|| format!("and {more} more sources cannot be listed"));
        self.set_aside
            .values()
            .take(MOST_SET_ASIDE)
            .cloned()
            .chain(more)
            .reduce(|all, next| all + "\n" + &next)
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

    /// Takes the results of batches, and gives any host that holds them all up. The error, for the user, is
    /// that of a batch which most hosts cannot list, or on which no two agree.
    pub fn handle_results(
        &mut self,
        results: Vec<BatchResult>,
        members: &Members,
        now: Duration,
    ) -> Result<Vec<(HostId, Fault)>, String> {
        results.into_iter().for_each(|result| self.handle_result(result, now));
        self.note_the_overdue(members, now);
        for (&key, request) in &mut self.requests {
            if request.outlast_failures(members, now) {
                // One that gives only totals must not become the listing that is committed.
                self.attempts.retain(|_, attempt| attempt.request != key);
            }
        }
        let mut faults = Vec::new();
        let is_over = |_: &_, request: &mut ListingRequest| {
            request.wanted(members) == 0 && !request.is_paused(now)
        };
        for (key, request) in Vec::from_iter(self.requests.extract_if(.., is_over)) {
            // Stop waiting for its other attempts, which may have hung.
            self.attempts.retain(|_, attempt| attempt.request != key);
            let silence = || Fault { reason: SILENT.to_owned(), trial: Trial::Plan };
            let silent = request.silent_host(members).map(|host| (host.id, silence()));
            let listings = match request.conclude() {
                Err(cause) if self.may_set_aside(&request) => {
                    self.set_aside(&request.sources, cause, members);
                    continue;
                }
                listings => listings.inspect_err(|_| self.has_failed = true)?,
            };
            self.unfound.remove(&sources_of(&listings));
            let Experience { sources, tasks, .. } = &mut self.experience;
            *sources += listings.len() as u64;
            *tasks = listings.iter().fold(*tasks, |sum, it| sum.saturating_add(it.totals.tasks));
            self.found.extend(listings);
            faults.extend(silent);
        }
        Ok(faults)
    }

    /// The tasks of a listing under review have been dealt already.
    fn may_set_aside(&self, request: &ListingRequest) -> bool {
        self.keeps_going
            && !request.is_review()
            && self.set_aside.len() < MOST_SET_ASIDE + self.experience.sources as usize
    }

    /// Takes the `cause` for which a batch of `sources` has failed. Several are listed again, one by one.
    fn set_aside(&mut self, sources: &RangeSet, cause: String, members: &Members) {
        if let Some(source) = sources.first().filter(|_| sources.len() == 1) {
            self.unfound.remove(sources);
            self.set_aside.insert(source, cause);
            return;
        }
        for source in sources.iter() {
            let host = source as usize % members.hosts().len();
            self.requests.insert(source, ListingRequest::new(source.into(), host));
        }
    }

    fn handle_result(&mut self, result: BatchResult, now: Duration) {
        let Some(attempt) = self.attempts.remove(&result.id.serial) else { return };
        let Some(request) = self.requests.get_mut(&attempt.request) else { return };
        if result.listings.is_ok() {
            self.experience.longest = self.experience.longest.max(Some(now - attempt.since));
        }
        request.handle_answer(attempt.host, result.listings);
    }

    /// Gives listings to commit, if it is time.
    pub fn poll_commit(&mut self, now: Duration) -> Option<Vec<Listing>> {
        let is_due =
            self.unfound.is_empty() || self.last_commit.is_none_or(|last| now >= last + LOOK_OFTEN);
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
        if self.sources_left() == 0 {
            return Vec::new();
        }
        let a_node = (members.threads() / u64::from(members.nodes().max(1))).clamp(2, 4) as usize;
        let room = MOST_BATCHES.min(a_node * members.nodes() as usize);
        let (settled, mut batches) = (ledger.settled_tasks(), Vec::new());
        let older = self.requests.iter().filter(|(_, request)| !request.is_paused(now));
        let mut older = Vec::from_iter(older.map(|(&key, _)| key)).into_iter();
        while self.live().count() < room
            && let Some(key) = older.next().or_else(|| self.open_request(&settled, members, room))
        {
            while let Some((host, rank)) = self.next_lister(key, members, a_node)
                && let Some(request) = self.requests.get_mut(&key)
            {
                let id = BatchId { epoch: members.epoch(), serial: self.next_serial };
                request.asked.push(host.address);
                let expected = |it| ledger.expected_of(it, &settled);
                let sources = request.sources.iter().map(|it| (it as u32, expected(it as u32)));
                let is_review = request.is_review() || request.awaits_the_other(members);
                batches.push((rank, Batch { id, sources: sources.collect(), is_review }));
                let (host, stalls) = (host.address, request.stalls);
                let attempt =
                    Attempt { request: key, host, rank, since: now, stalls, is_overdue: false };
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
        for attempt in self.attempts.values_mut().filter(|it| !it.is_overdue) {
            attempt.is_overdue = now - attempt.since > patience.after(attempt.stalls.into());
            if attempt.is_overdue
                && let Some(request) = self.requests.get_mut(&attempt.request)
            {
                request.stalls = request.stalls.max(attempt.stalls + 1);
                if request.awaits_the_other(members) {
                    self.laggard = Some(attempt.host);
                }
            }
        }
    }

    fn live(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.values().filter(|attempt| !attempt.is_overdue)
    }

    /// Opens another, unless there are as many as there is `room` for batches.
    fn open_request(&mut self, settled: &RangeSet, members: &Members, room: usize) -> Option<u64> {
        if self.requests.len() >= room {
            return None;
        }
        let request = match self.take_sources(settled, room as u64) {
            Some(sources) => ListingRequest::new(sources, self.next_host % members.hosts().len()),
            None => self
                .unseconded
                .pop()
                .map(|(host, listing)| ListingRequest::review(host, listing))?,
        };
        self.next_host += 1;
        let key = request.sources.first()?;
        self.requests.insert(key, request);
        Some(key)
    }

    /// The node that is to list a request's sources next, if another is wanted and has room.
    fn next_lister<'m>(
        &self,
        key: u64,
        members: &'m Members,
        a_node: usize,
    ) -> Option<(&'m MemberHost, Rank)> {
        let request = self.requests.get(&key)?;
        let mut busy = Vec::from_iter(self.live().filter(|it| it.request == key).map(|it| it.host));
        let host = if busy.len() < request.wanted(members) {
            busy.extend(self.laggard.filter(|_| request.is_fresh()));
            request.next_host(members, &busy)?
        } else {
            request.pacesetter(members).filter(|_| self.experience.longest.is_none())?
        };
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

/// This launch's listings that one host has made alone, each with that, if another could second them.
fn unseconded(ledger: &Ledger, members: &Members) -> Vec<(SocketAddr, Listing)> {
    let has_another = |lister: &SocketAddr| members.hosts().iter().any(|it| it.address != *lister);
    let own = ledger.listings().filter(|listing| listing.launch == ledger.launch());
    own.filter_map(|it| Some((it.lone_lister.filter(has_another)?, it.clone()))).collect()
}

fn sources_of(listings: &[Listing]) -> RangeSet {
    listings.iter().map(|it| u64::from(it.source)..u64::from(it.source) + 1).collect()
}

/// The task numbers that are set aside for some sources.
fn numbers_of(sources: &RangeSet) -> RangeSet {
    let first = |source: u64| reserved_for(source as u32).start;
    sources.ranges().iter().map(|Range { start, end }| first(*start)..first(*end)).collect()
}
