//! Waves, saves and commits that fail or stall.
//!
//! Such a failure ends the view, and the next does the work again without the nodes that
//! failed. If the work then succeeds, those nodes were at fault. If it fails again, the work is.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use logstep_collective::view::{HostId, NodeId, Trial, ViewId};
use logstep_store::{
    ranges::RangeSet,
    run::{KeyRange, MAX_UNREADABLE},
};
use logstep_timing::{FORGIVEN, OVERDUE, Outages, ROUND, STALL};

use super::{outages, without_kills};
use crate::{
    judge::Fault,
    members::Members,
    message::health::{
        Attempt, Cause, Delays, Failure, Milestone, Origin, Running, Work, hosts_of, other_causes,
        patience, views_of,
    },
};

/// The job fails once the same work has ended in an error or a timeout in this many views. A file counts as
/// unreadable once reads of it have stalled in as many.
const ERRORS: usize = 3;

/// The job fails once a commit, or a reducer of the same key, has been running in this many crashes.
const CRASHES: usize = 5;

/// This launch's failures, other than those of map tasks.
#[derive(Default)]
pub struct FailedSteps {
    failures: Vec<Failure>,
    /// The hosts that they were on, in each view.
    hosts: BTreeMap<ViewId, BTreeSet<HostId>>,
    /// The [time](Failure::time) of the first in each view.
    times: BTreeMap<ViewId, Duration>,
    /// The map tasks that each node ran when it crashed. One of those may have been the cause.
    crashed_tasks: BTreeMap<(ViewId, NodeId), RangeSet>,
    /// When storage was last known not to answer. Silence up to then does not count.
    pub last_outage: Option<Duration>,
    /// For how long that has been so in this view. Tasks may have taken so much longer for it.
    outages: Duration,
    /// The keys at which the stages that are reduced in part go on.
    pub next_keys: Vec<Vec<u8>>,
    /// Ranks on whose hosts calls to storage have failed lately.
    pub erring: RangeSet,
}

/// What a failure may show of its host.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Charge {
    ReducersFail,
    /// In the wave that follows this [`Milestone::waves`].
    ReducersCrash(u64),
    WorkStalls,
    CommitStalls,
    CommitCrashes,
    StorageFails,
}

impl Charge {
    /// In how many views it must have come up to be proven.
    fn views(self) -> usize {
        match self {
            // A reducer is tried several times before it reports an error.
            Self::ReducersFail => 1,
            Self::ReducersCrash(_) | Self::WorkStalls | Self::CommitStalls => 2,
            Self::CommitCrashes => 3,
            // The host has passed its own check each time.
            Self::StorageFails => 4,
        }
    }

    fn fault(self, last: &Failure) -> Fault {
        let (attempt, error) = (&last.attempt, last.summary());
        let (reason, within) = match self {
            Self::ReducersFail | Self::ReducersCrash(_) => {
                (format!("work fails there, and succeeds on other hosts: {error}"), None)
            }
            Self::WorkStalls | Self::CommitStalls => {
                (format!("work keeps stalling there: {attempt}: {error}"), Some(OVERDUE))
            }
            Self::CommitCrashes => (format!("work fails there: {attempt}: {error}"), None),
            Self::StorageFails => {
                (format!("its storage keeps failing, unlike that of other hosts: {error}"), None)
            }
        };
        Fault { reason, trial: Trial::Write { within } }
    }
}

impl FailedSteps {
    /// Takes any failure, a map task's too.
    pub fn handle_failure(&mut self, failure: &Failure, now: Duration) {
        match &failure.attempt.work {
            Work::Map(tasks) if failure.is_crash() => {
                self.crashed_tasks.entry((failure.view_id, failure.node)).or_default().add(tasks);
            }
            Work::Map(_) => {}
            _ => {
                self.hosts.entry(failure.view_id).or_default().insert(failure.node.host);
                self.times.entry(failure.view_id).or_insert(failure.time(now));
                self.failures.push(failure.clone());
            }
        }
    }

    /// Storage does not answer at this tick.
    pub fn handle_outage(&mut self, now: Duration) {
        self.outages += (now - self.last_outage.replace(now).unwrap_or(now)).min(ROUND);
    }

    /// The hosts that these failures have shown to be at fault.
    pub fn faults(&self, milestone: Milestone, members: &Members) -> Vec<(HostId, Fault)> {
        let is_recent = |it: &&Failure| it.age < FORGIVEN && members.host(it.node.host).is_some();
        let recent = self.failures.iter().filter(is_recent);
        let mut erring = hosts_of(recent.clone().filter(|it| it.is_of_storage()));
        erring.extend(members.hosts_of(&self.erring).map(|host| host.id));
        let commits = self.open(milestone).filter(|it| it.attempt.work == Work::Commit);
        let has_commit_moved = hosts_of(commits).len() > 1;

        let mut charges = BTreeMap::<_, Vec<&Failure>>::new();
        for failure in recent {
            match self.charge(failure, milestone, members) {
                // A file server in trouble fails the calls of any host.
                Some(Charge::StorageFails) if !members.are_few(erring.len()) => {}
                // A commit can move only if the leader's host is excluded. After crashes that is worth one
                // try. One that stalls gets longer each time, so a slow one costs only a few leaders.
                Some(Charge::CommitCrashes) if has_commit_moved => {}
                Some(it) => charges.entry((failure.node.host, it)).or_default().push(failure),
                None => {}
            }
        }
        charges.retain(|(_, charge), all| views_of(all.iter().copied()) >= charge.views());
        let fault = |(&(host, charge), all): (&(_, Charge), &Vec<&Failure>)| {
            Some((host, charge.fault(all.last()?)))
        };
        charges.iter().filter_map(fault).collect()
    }

    fn charge(&self, failure: &Failure, milestone: Milestone, members: &Members) -> Option<Charge> {
        let Failure { attempt, node, view_id, .. } = failure;
        let is_everywhere = failure.origin == Origin::Crowd
            || failure.was_solitary
            || 2 * self.hosts.get(view_id).map_or(0, BTreeSet::len) > members.hosts().len();
        let has_succeeded_since = !failure.is_open(milestone);
        match (&attempt.work, failure.cause) {
            _ if failure.is_of_storage() => Some(Charge::StorageFails),
            _ if is_everywhere => None,
            // A host that has left and rejoined has new nodes, and may have been mended meanwhile.
            (_, Cause::Error | Cause::Stall) if members.rank_of(*node).is_none() => None,
            // It stalls on every node alike.
            (Work::Shuffle, _) => None,
            (Work::Commit, _) if has_succeeded_since => None,
            (Work::Commit, Cause::Stall) => {
                (node.host == members.hosts()[0].id).then_some(Charge::CommitStalls)
            }
            (Work::Commit, Cause::Crash { .. }) => (!self
                .ran_a_task_that_keeps_crashing((*view_id, *node)))
            .then_some(Charge::CommitCrashes),
            (_, Cause::Stall | Cause::Timeout) => Some(Charge::WorkStalls),
            (Work::Reduce(_), Cause::Error) if has_succeeded_since => Some(Charge::ReducersFail),
            (Work::Reduce(keys), Cause::Crash { .. }) if has_succeeded_since => {
                let is_explained = self.crashed_tasks.contains_key(&(*view_id, *node))
                    || self.is_still_ahead(keys);
                (!is_explained).then_some(Charge::ReducersCrash(attempt.milestone.waves))
            }
            _ => None,
        }
    }

    /// In a busy job some task runs beside every commit, so only one that was in another crash too explains one.
    fn ran_a_task_that_keeps_crashing(&self, crash: (ViewId, NodeId)) -> bool {
        let Some(own) = self.crashed_tasks.get(&crash) else { return false };
        self.crashed_tasks.iter().any(|(&other, tasks)| other != crash && tasks.meets(own))
    }

    /// Whether some of a reducer's keys have yet to be reduced. The wave after a crash may be smaller,
    /// and succeed only because it ends before the key that caused the crash.
    fn is_still_ahead(&self, keys: &KeyRange) -> bool {
        self.next_keys.iter().any(|next| keys.to.as_ref().is_none_or(|end| next < end))
    }

    /// The work that has made no progress for too long, if any.
    pub fn find_stalls(
        &self,
        delays: &Delays,
        milestone: Milestone,
        task_time: Option<Duration>,
        members: &Members,
        now: Duration,
    ) -> Vec<Failure> {
        let task_time = task_time.map(|time| time.saturating_sub(self.outages));
        let few_are_late = are_few(&delays.ranks, members);
        let deadline = |running: &Running| {
            // Long tasks suggest that the job's other calls are long too, but not that a shuffle is.
            let is_in_shuffle = running.work.is_step() && delays.shuffle.is_some();
            let harmless = delays.harmless_silence.max(running.usual_silence);
            let least = STALL.first.max(harmless.saturating_mul(3));
            let earlier = self.open(milestone).filter(|it| it.cause == Cause::Stall);
            let earlier: Vec<_> =
                earlier.filter(|it| are_alike(&it.attempt.work, &running.work)).collect();
            // If the same host stalls again while the others are done, suspect the host and not the
            // work, and do not allow it more time. But only the leader commits, and its host has just
            // shown that it can write, by opening this epoch.
            let own = earlier.iter().copied().filter(|it| it.node.host == running.node.host);
            let relapses = views_of(own.filter(|_| few_are_late && running.work != Work::Commit));
            let others = earlier.iter().copied().filter(|it| it.node.host != running.node.host);
            let stalls = match relapses {
                // Each new leader first gets as long as the last one had, since the fault may have been that one's.
                0 if running.work == Work::Commit => {
                    views_of(earlier.iter().copied()).saturating_sub(hosts_of(others).len())
                }
                // One stall of other keys says nothing of these. Several show that any key may be long.
                0 if earlier.iter().all(|it| are_apart(&it.attempt.work, &running.work)) => {
                    views_of(earlier).saturating_sub(1)
                }
                0 => views_of(earlier),
                // Long work would only outlast the same wait again, whatever has stalled elsewhere.
                1 => 0,
                _ => views_of(earlier) - 1,
            } as u32;
            // If many nodes make no progress, the work may just be long or the file server slow, so
            // allow twice the time.
            let crowd = if few_are_late || members.nodes() == 1 { 1 } else { 2 };
            patience(least, task_time.filter(|_| !is_in_shuffle), stalls).saturating_mul(crowd)
        };
        let since_outage = self.last_outage.map_or(Duration::MAX, |outage| now - outage);
        let has_stalled = |it: &&Running| {
            let silence = it.silence.min(since_outage);
            silence > STALL.first && silence > deadline(it)
        };
        // If no node holds a shuffle up, it has stalled only once nothing moves at all.
        let held_up = delays.most_silent.iter();
        let Some(first) = held_up.clone().chain(&delays.shuffle).find(has_stalled) else {
            return Vec::new();
        };
        // A report names only a few of the delays, however many there are.
        let is_everywhere = 2 * members.hosts_of(&delays.ranks).count() > members.hosts().len();
        let origin = if is_everywhere { Origin::Crowd } else { Origin::Unknown };
        let stall =
            |(running, place)| Failure { origin, ..stall_of(running, place, milestone, members) };
        match first.work {
            Work::Shuffle => vec![stall((first, 0))],
            _ => held_up
                .filter(|it| it.silence >= first.silence.max(deadline(it)) / 2)
                .zip(0..)
                .map(stall)
                .collect(),
        }
    }

    /// The ranks to leave out when failed work is done again. These are all ranks of the hosts on
    /// which it failed, or only the failed nodes if that would be more than half of the hosts.
    pub fn avoided(&self, milestone: Milestone, members: &Members) -> RangeSet {
        let is_movable = |it: &&Failure| !matches!(it.attempt.work, Work::Save | Work::Shuffle);
        let open: Vec<_> = self.open(milestone).filter(is_movable).collect();
        // A single crash usually has an outside cause, such as a kill, so avoid nobody for it.
        if views_of(open.iter().copied()) < 2 && open.iter().all(|it| it.is_crash()) {
            return RangeSet::default();
        }
        let hosts = hosts_of(open.iter().copied());
        let sets: Vec<RangeSet> = if 2 * hosts.len() <= members.hosts().len() {
            hosts.into_iter().filter_map(|id| Some(members.host(id)?.rank_set())).collect()
        } else {
            open.iter()
                .filter_map(|it| Some(u64::from(members.rank_of(it.node)?.0).into()))
                .collect()
        };
        sets.iter().collect()
    }

    /// The files whose reads hang on any host. If there are many, they may well come back, and none is given.
    pub fn hung_files(&self, milestone: Milestone, members: &Members) -> Vec<String> {
        let mut files = BTreeMap::<_, Vec<&Failure>>::new();
        for stall in self.open(milestone).filter(|it| it.cause == Cause::Stall) {
            if let Some(file) = &stall.attempt.input {
                files.entry(file).or_default().push(stall);
            }
        }
        let are_few = files.len() < MAX_UNREADABLE;
        files.retain(|_, stalls| {
            let witnesses = stalls.iter().copied().filter(|it| is_witness(it, members));
            are_few
                && views_of(stalls.iter().copied()) >= ERRORS
                && hosts_of(witnesses).len() >= members.hosts().len().min(2)
        });
        files.into_keys().cloned().collect()
    }

    pub fn has_failed_a_save(&self, members: &Members) -> bool {
        let is_error = |it: &&Failure| it.cause == Cause::Error && it.view_id == members.view_id();
        self.failures.iter().filter(is_error).any(|it| it.attempt.work == Work::Save)
    }

    pub fn has_open_step(&self, milestone: Milestone) -> bool {
        let is_of_a_wave =
            |work: &Work| !matches!(work, Work::Save | Work::Commit | Work::Assemble);
        self.open(milestone).any(|it| is_of_a_wave(&it.attempt.work))
    }

    /// Whether the next wave may well crash a node.
    pub fn expects_crash(&self, milestone: Milestone) -> bool {
        views_of(self.open(milestone).filter(|it| it.is_crash())) >= 2
    }

    /// The error with which the job must fail, if some work has failed too often.
    pub fn fatal(&self, milestone: Milestone, members: &Members) -> Option<String> {
        // A wrong mount says nothing of the work, nor of other hosts, even if every member has one.
        let is_telling = |it: &&Failure| {
            it.origin != Origin::WrongMount
                || members.hosts().iter().all(|host| host.id == it.node.host)
        };
        let failures = self.held_against_work(milestone);
        let of_cause =
            |cause| failures.clone().filter(is_telling).filter(move |it| it.cause == cause);
        // A node that woke late may have failed only because its epoch's files were gone.
        let is_everywhere = hosts_of(of_cause(Cause::Error)).len() >= members.hosts().len()
            && of_cause(Cause::Error).any(|it| it.view_id == members.view_id());
        let errors = || of_cause(Cause::Error).chain(of_cause(Cause::Timeout));
        // A lone host is everywhere, but one mishap may be chance there as on any other. All of its nodes
        // share a pack, so one error of storage may fail them all.
        let is_one_mishap = match errors().any(|it| it.attempt.work.is_call()) {
            true => errors().count() == 1,
            false => views_of(errors()) == 1 && errors().all(|it| it.origin != Origin::WrongMount),
        };
        let may_be_chance =
            errors().all(Failure::may_be_an_outage) || members.hosts().len() == 1 && is_one_mishap;
        // Errors of storage on a few hosts may be theirs. The judge gets the time to exclude them.
        let erring =
            hosts_of(errors()).into_iter().filter(|&host| members.host(host).is_some()).count();
        let may_be_theirs =
            errors().all(Failure::is_of_storage) && (erring == 0 || members.are_few(erring));
        let limit = if may_be_theirs { 2 * ERRORS } else { ERRORS };
        if is_everywhere && !may_be_chance || views_of(errors()) >= limit {
            let last = errors().max_by_key(|it| it.view_id)?;
            let message = match last.cause {
                Cause::Error => last.message.clone(),
                _ => error_message(last, views_of(errors())),
            };
            return Some(message + &other_causes(last, errors()));
        }
        let crashes = failures.filter(|it| it.is_crash());
        let (crash, times) = keeps_crashing(crashes.clone())?;
        Some(error_message(crash, times) + &other_causes(crash, crashes))
    }

    /// Whether there is such an error, and a reducer has failed for a reason of its own.
    pub fn is_reducer_at_fault(&self, milestone: Milestone, members: &Members) -> bool {
        let is_own = |it: &Failure| {
            it.attempt.work.is_call() && !it.may_be_an_outage() && it.origin != Origin::WrongMount
        };
        self.fatal(milestone, members).is_some() && self.held_against_work(milestone).any(is_own)
    }

    /// The error with which the job must end at once, if a commit keeps crashing its leader. It cannot
    /// save first, since that takes a commit.
    pub fn fatal_commit(&self, milestone: Milestone, members: &Members) -> Option<String> {
        let crashes = || {
            self.held_against_work(milestone)
                .filter(|it| it.is_crash() && it.attempt.work == Work::Commit)
        };
        let times = crashes().count();
        let is_hopeless =
            times >= CRASHES && hosts_of(crashes()).len() >= members.hosts().len().min(2);
        Some(error_message(crashes().next_back().filter(|_| is_hopeless)?, times))
    }

    /// The error with which the launch must end, if the engine's own work has stalled in this view, and often before.
    /// A call into the job may take any time.
    pub fn keeps_stalling(&self, milestone: Milestone, members: &Members) -> Option<String> {
        let stalls = self
            .open(milestone)
            .filter(|it| it.cause == Cause::Stall && !it.attempt.work.is_call())
            .filter(|it| is_witness(it, members));
        let last = stalls.clone().rfind(|it| it.view_id == members.view_id())?;
        let times = views_of(stalls.filter(|it| it.attempt.work == last.attempt.work));
        (times > ERRORS).then(|| {
            error_message(last, times)
                + "; have the storage checked, then run the same command again"
        })
    }

    /// The outages of storage since work last succeeded.
    pub fn outages_at(&self, milestone: Milestone) -> Outages {
        let failures = self.open(milestone).filter(|it| it.may_be_an_outage());
        outages(failures.map(|it| self.times[&it.view_id]))
    }

    /// The open failures, without those from outside for as long as they may pass.
    fn held_against_work(
        &self,
        milestone: Milestone,
    ) -> impl DoubleEndedIterator<Item = &Failure> + Clone {
        let open = self.open(milestone).map(|it| (it, self.times[&it.view_id]));
        let may_pass = self.outages_at(milestone).may_pass();
        without_kills(open).map(|(it, _)| it).filter(move |it| !(may_pass && it.may_be_an_outage()))
    }

    /// The failures whose work has not succeeded since.
    fn open(&self, milestone: Milestone) -> impl DoubleEndedIterator<Item = &Failure> + Clone {
        self.failures.iter().filter(move |failure| failure.is_open(milestone))
    }
}

/// A wait for a file says nothing of that file once its host has left the job, as it does if all its reads hang.
fn is_witness(stall: &Failure, members: &Members) -> bool {
    stall.attempt.input.is_none()
        || stall.attempt.work == Work::Commit
        || members.host(stall.node.host).is_some()
}

/// The failure of some work that has stalled. `place` tells it from the view's other stalls.
fn stall_of(running: &Running, place: u8, milestone: Milestone, members: &Members) -> Failure {
    let number = u64::from(members.view_id().0) << 8 | u64::from(place);
    Failure {
        attempt: Attempt {
            input: running.awaited_file.clone(),
            ..Attempt::unreported(number, running.work.clone(), milestone)
        },
        node: running.node,
        host_name: running.host_name.clone(),
        view_id: members.view_id(),
        cause: Cause::Stall,
        message: Failure::stall_message(running.silence),
        origin: Origin::Unknown,
        has_worked: true,
        has_recovered: false,
        was_solitary: false,
        age: Duration::ZERO,
    }
}

/// A reducer whose first key has been in too many crashes, and in how many.
fn keeps_crashing<'a>(
    crashes: impl Iterator<Item = &'a Failure> + Clone,
) -> Option<(&'a Failure, usize)> {
    if views_of(crashes.clone()) < CRASHES {
        return None;
    }
    let mut reducers = crashes.filter_map(|crash| match &crash.attempt.work {
        Work::Reduce(keys) => Some((crash, keys)),
        _ => None,
    });
    // One view's ranges do not overlap, so only the last that starts at or before a key can hold it.
    let mut views = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (crash, keys) in reducers.clone() {
        views.entry(crash.view_id).or_default().insert(&keys.from, keys);
    }
    reducers.find_map(|(crash, KeyRange { from: key, .. })| {
        let nearest = views.values().filter_map(|it| it.range::<&Vec<u8>, _>(..=key).next_back());
        let times = nearest.filter(|(_, keys)| keys.contains(key) || keys.from == *key).count();
        (times >= CRASHES).then_some((crash, times))
    })
}

/// Whether a stall of one piece of work shows that the other may be long too.
fn are_alike(one: &Work, other: &Work) -> bool {
    let shuffles = |work: &Work| matches!(work, Work::Send | Work::Shuffle | Work::Spill);
    let reduces = |work: &Work| matches!(work, Work::Reduce(_) | Work::Store);
    one == other || shuffles(one) && shuffles(other) || reduces(one) && reduces(other)
}

/// Whether they are reducers with no key in common, even if their ranges are cut short.
fn are_apart(one: &Work, other: &Work) -> bool {
    let (Work::Reduce(one), Work::Reduce(other)) = (one, other) else { return false };
    let precedes = |a: &KeyRange, b: &KeyRange| a.to.as_ref().is_some_and(|end| *end < b.from);
    precedes(one, other) || precedes(other, one)
}

/// Whether these ranks, which hold the others up, are few.
fn are_few(ranks: &RangeSet, members: &Members) -> bool {
    !ranks.is_empty()
        && match members.hosts().len() {
            1 => ranks.len() <= u64::from(members.nodes() / 2),
            _ => members.are_few(members.hosts_of(ranks).count()),
        }
}

fn error_message(last: &Failure, times: usize) -> String {
    let Failure { attempt, host_name, message, .. } = last;
    format!("{attempt} failed: tried {times} times, as on {host_name}: {message}")
}
