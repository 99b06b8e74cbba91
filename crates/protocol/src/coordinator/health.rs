//! What the leader does about failures and delays.
//!
//! One failure is never enough to blame anything. The work is done again elsewhere, and the outcome
//! shows whether the work or the host was at fault. [`tasks`] retries map tasks, with the help of
//! [`orphans`] and [`breaks`], and [`failing`] finds the hosts on which they fail. [`steps`] does both for waves, saves and
//! commits. A host that they find at fault goes to the [`Judge`]. This module decides when to act on its verdict.

mod breaks;
mod failing;
mod orphans;
mod steps;
mod tasks;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeSet, HashSet},
    iter::repeat,
    mem,
    ops::Range,
    time::Duration,
};

use failing::FailingHosts;
use logstep_collective::view::{Exclusion, HostId, NodeId, Rank};
use logstep_store::ranges::RangeSet;
use logstep_timing::{ENDLESS, FORGIVEN, OUTAGE, OVERDUE, Outages, ROUND, SILENCE};
pub use orphans::Orphans;
use steps::FailedSteps;
use tasks::FailedTasks;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{HostStatus, Memory, lost_reducers::Suspicion, scheduler::Scheduler};
use crate::message::record::{BadTasks, Halt};
use crate::{
    judge::{Fault, Holdup, Judge},
    members::Members,
    message::{
        evidence::Evidence,
        health::{
            Cause as FailureCause, Delays, Failure, HealthOrders, HealthReport, Milestone, Origin,
            Running, StandingOrders, Work,
        },
        orders::Command,
    },
    saved::{ledger::Ledger, progress::LongestRunning},
};

/// So many hosts after the leader's keep a copy of the failures that only that one would know of.
const DEPUTIES: usize = 2;

/// What the leader knows to be going wrong, in one view.
pub struct Health {
    keep_going: bool,
    /// Of the leader's host.
    pub host_status: HostStatus,
    /// It lapses once a wave has come to the end of its groups.
    pub suspicion: Suspicion,
    judge: Judge,
    tasks: FailedTasks,
    failing: FailingHosts,
    orphans: Orphans,
    steps: FailedSteps,
    failures: Failures,
    longest: Option<Running>,
    /// Whether some host is finding out if an error of storage is its own.
    is_checking_mount: bool,
    /// When the view began, or the first of several in which it has awaited histories.
    since: Duration,
    /// Whether that is a short while ago, and some nodes have yet to say what has failed on their hosts.
    awaits_histories: bool,
    /// Whether some nodes have yet to say which tasks they have, and do not count as silent.
    pub awaits_claims: bool,
    /// Whether the next view must open an epoch, since only that ends all work and replaces the committer.
    needs_an_epoch: bool,
    /// For the next orders.
    orders: HealthOrders,
    /// The standing orders that were last sent.
    standing: StandingOrders,
    epoch: EpochState,
}

#[derive(Default)]
struct Failures {
    seen: HashSet<(NodeId, u64)>,
    /// Those that were reported before there was a coordinator.
    early: Vec<Failure>,
    /// Those that the leader has found itself, and has yet to tell its host.
    found: Vec<Failure>,
    /// Those that its deputies have yet to be told of.
    uncopied: Vec<Failure>,
}

/// Whether this epoch is to end.
enum EpochState {
    /// It goes on, and no work is under way that a new epoch would lose.
    Idle,
    /// It goes on, and a new epoch would lose work that began at `since`. `held_up` is what
    /// [`Judge::held_up`] was then.
    Busy {
        since: Duration,
        held_up: Duration,
    },
    Ending {
        at: Duration,
        cause: Cause,
    },
    /// The next has been asked for.
    Over,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    Failure,
    Stall,
    /// One of many minutes.
    LongStall,
    /// The last save of a job that is stopping has failed.
    LastSave,
    Verdict,
}

/// A request for a new epoch.
pub struct Renewal {
    /// The hosts to exclude from it.
    pub without: Vec<Exclusion>,
    /// Why the launch is to end instead, if some work stalls however long it is given.
    pub hopeless: Option<String>,
}

impl Health {
    /// For a view that `memory` has been told of.
    pub fn from_memory(memory: &mut Memory, members: &Members) -> Self {
        let (judge, orphans) = (mem::take(&mut memory.judge), mem::take(&mut memory.orphans));
        Self {
            suspicion: memory.lost_reducers.suspicion(members),
            ..Self::new(judge, orphans, members)
        }
    }

    fn new(mut judge: Judge, orphans: Orphans, members: &Members) -> Self {
        judge.handle_epoch(members);
        Self {
            keep_going: false,
            host_status: HostStatus::default(),
            suspicion: Suspicion::default(),
            judge,
            failing: FailingHosts::default(),
            tasks: FailedTasks::default(),
            orphans,
            steps: FailedSteps::default(),
            failures: Failures::default(),
            longest: None,
            is_checking_mount: false,
            since: Duration::ZERO,
            awaits_histories: false,
            awaits_claims: false,
            needs_an_epoch: false,
            orders: HealthOrders::default(),
            standing: StandingOrders::default(),
            epoch: EpochState::Idle,
        }
    }

    /// Notes that the clock starts again, since the leader now has the plan and the ledger.
    pub fn handle_start(&mut self, keep_going: bool) {
        self.keep_going = keep_going;
        self.steps.last_outage = None;
    }

    pub fn retire(&mut self, memory: &mut Memory) {
        (memory.judge, memory.orphans) = (mem::take(&mut self.judge), mem::take(&mut self.orphans));
    }

    /// Starts afresh in a revised view. Its hosts repeat their failures, as they do to a new leader.
    pub fn start_again(&mut self, memory: &mut Memory, members: &Members, now: Duration) {
        // Views may follow each other so closely that some node is always silent, so an unbroken wait goes on.
        let since = if self.awaits_histories { self.since } else { now };
        *self = Self { keep_going: self.keep_going, since, ..Self::from_memory(memory, members) };
    }

    /// Updates the milestone, by which failures from before the latest saved work are told from
    /// those since.
    pub fn handle_saved(&mut self, ledger: &Ledger) {
        let waves = ledger.shape().stages().fold(0, |hash, stage| {
            let key = ledger.open(stage).map_or(&[][..], |(_, key)| key);
            xxh3_64_with_seed(key, hash ^ ledger.reduced(stage).len())
        });
        self.orders.standing.milestone = Milestone {
            waves,
            saves: ledger.saved_tasks().len(),
            parts: ledger.parts().len() as u32,
            delivered: ledger.delivered().len() as u32,
        };
        let next_key = |stage| Some(ledger.open(stage)?.1.to_vec());
        self.steps.next_keys = ledger.shape().stages().filter_map(next_key).collect();
    }

    /// Passes on what the nodes have measured, and what the job waits for.
    pub fn handle_evidence(
        &mut self,
        evidence: &Evidence,
        holdup: &Holdup,
        members: &Members,
        now: Duration,
    ) {
        self.awaits_histories =
            now < self.since + OVERDUE && (self.awaits_claims || !holdup.silent.is_empty());
        let HostStatus { is_storage_stalled, has_storage_errors, .. } = self.host_status;
        if is_storage_stalled || has_storage_errors {
            self.judge.handle_outage();
        }
        if !is_storage_stalled {
            self.judge.handle_evidence(evidence, holdup, members, now);
        }
    }

    /// Takes faults that need no more evidence.
    pub fn convict(&mut self, faults: impl IntoIterator<Item = (HostId, Fault)>) {
        self.judge.convict(faults);
    }

    /// Keeps the failures in a report for when there is a scheduler, and acts on a verdict at once.
    ///
    /// Reading the log counts as a commit, at a milestone of its own. If that has stalled lately, the log
    /// may just be long.
    pub fn handle_early_report(
        &mut self,
        report: HealthReport,
        members: &Members,
        now: Duration,
    ) -> Option<Renewal> {
        for failure in report.failures {
            let is_commit = failure.attempt.work == Work::Commit;
            match is_commit && failure.is_open(self.milestone()) && failure.age < FORGIVEN {
                true => self.handle_failure(failure, members, now),
                false => self.failures.early.push(failure),
            }
        }
        self.look_for_stalls(&report.delays, None, members, now);
        let is_due = match self.epoch {
            EpochState::Over => false,
            _ => self.is_renewing() || self.has_a_verdict(members),
        };
        is_due.then(|| self.end_epoch(members, &(0..1)))
    }

    /// Takes the nodes' failures and delays. Call it after the scheduler has taken the same
    /// report's claims.
    pub fn handle_report(
        &mut self,
        report: HealthReport,
        scheduler: &mut Scheduler,
        members: &mut Members,
        now: Duration,
    ) {
        let crashes = match self.awaits_claims {
            true => Vec::new(),
            false => self.orphans.review(scheduler.pending(), &scheduler.second_attempts, members),
        };
        for failure in mem::take(&mut self.failures.early).into_iter().chain(report.failures) {
            self.handle_failure(failure, members, now);
        }
        crashes.into_iter().for_each(|crash| self.handle_finding(crash, members, now));
        self.failing.handle_recovered(&report.recovered, members);
        self.look_for_stalls(&report.delays, scheduler.task_time(), members, now);
        self.longest = report.delays.longest;
        self.is_checking_mount = report.delays.is_checking_mount;
        self.steps.erring = report.delays.erring;
        self.tend_tasks(scheduler, members, now);

        let failed = self.steps.avoided(self.milestone(), members).plus(&self.suspicion.avoided);
        members.set_avoided(failed.plus(&self.failing.doubted(members)));
        members.set_slow(self.judge.slow(members));
        self.orders.standing.slow = members.slow().clone();
        self.orders.standing.test_write = self.judge.test_write();
    }

    /// Ends the epoch if the judge has a verdict: between waves, or else once the hosts in question
    /// have held up the work under way for as long as it would take to do that again.
    pub fn consult_judge(&mut self, is_busy: bool, members: &Members, now: Duration) {
        let so_far = self.judge.held_up();
        let may_interrupt = match (&self.epoch, is_busy) {
            (EpochState::Ending { .. } | EpochState::Over, _) => false,
            (EpochState::Busy { since, held_up }, true) => 2 * (so_far - *held_up) > now - *since,
            (EpochState::Idle, true) => {
                self.epoch = EpochState::Busy { since: now, held_up: so_far };
                false
            }
            (_, false) => {
                self.epoch = EpochState::Idle;
                true
            }
        };
        if may_interrupt && self.has_a_verdict(members) {
            self.renew(now, Cause::Verdict);
        }
    }

    /// Gives the next orders, if there is news.
    pub fn poll_orders(&mut self) -> Option<HealthOrders> {
        let has_news = !self.orders.retries.is_empty() || self.orders.standing != self.standing;
        has_news.then(|| {
            self.standing = self.orders.standing.clone();
            HealthOrders {
                retries: mem::take(&mut self.orders.retries),
                standing: self.standing.clone(),
            }
        })
    }

    /// Gives the request for a new epoch, once it is due.
    pub fn poll_renewal(
        &mut self,
        scheduler: &Scheduler,
        members: &Members,
        now: Duration,
    ) -> Option<Renewal> {
        let EpochState::Ending { at, cause } = self.epoch else { return None };
        // Failed work has only a few tries. They must not be spent on a host that is about to resign.
        let awaits_check =
            self.is_checking_mount && matches!(cause, Cause::Failure | Cause::LastSave);
        let due = match cause {
            _ if awaits_check => at + OUTAGE,
            // An outage is likely to last as long again.
            Cause::Failure if !self.has_a_verdict(members) => {
                at + self.steps.outages_at(self.milestone()).lasted().min(SILENCE)
            }
            _ => at,
        };
        (now >= due).then(|| self.end_epoch(members, &scheduler.some_done()))
    }

    /// The crashes and stalls that the leader has found itself, for its host to remember.
    pub fn poll_findings(&mut self) -> Vec<Failure> {
        mem::take(&mut self.failures.found)
    }

    /// The same for the hosts that are next to lead.
    pub fn poll_copies(&mut self, members: &Members) -> Option<Command> {
        let deputies =
            || members.hosts().iter().skip(1).take(DEPUTIES).map(|host| Rank(host.ranks.start));
        let failures = self.failures.uncopied.drain(..);
        let copies: Vec<_> = failures.flat_map(|failure| deputies().zip(repeat(failure))).collect();
        (!copies.is_empty()).then_some(Command::Remember(copies))
    }

    /// A job that is stopping needs no new epoch, unless its last save has stalled or failed.
    pub fn withdraw_needless_renewal(&mut self) {
        if let EpochState::Ending { cause: Cause::Failure | Cause::Verdict, .. } = self.epoch {
            self.epoch = EpochState::Idle;
        }
    }

    /// The files that steps keep waiting for in vain.
    pub fn hung_files(&self, members: &Members) -> Vec<String> {
        self.steps.hung_files(self.milestone(), members)
    }

    /// Whether a save has failed in this epoch, and may succeed in the next.
    pub fn may_save_again(&self, members: &Members) -> bool {
        self.steps.has_failed_a_save(members)
            && self.steps.fatal(self.milestone(), members).is_none()
    }

    /// Ends the epoch, though the job is stopping.
    pub fn renew_to_save(&mut self, now: Duration) {
        self.withdraw_needless_renewal();
        self.renew(now + ROUND, Cause::LastSave);
    }

    /// Ends the epoch for work that has answered with a failure. The next deletes its files, and does it again.
    pub fn renew_for_failed_work(&mut self, now: Duration) {
        self.renew(now + ROUND, Cause::Failure);
        self.needs_an_epoch = true;
    }

    /// Whether the epoch is about to end, so that nothing is worth starting.
    pub fn is_renewing(&self) -> bool {
        matches!(self.epoch, EpochState::Ending { .. } | EpochState::Over)
    }

    /// Whether it is to end with its view, whoever leads the next.
    pub fn needs_an_epoch(&self) -> bool {
        self.needs_an_epoch
    }

    /// Whether a verdict on a host is pending, which a new wave should wait for.
    pub fn is_judging(&self, now: Duration) -> bool {
        self.failing.is_judging(now)
    }

    /// Whether some step has failed, and no wave has succeeded since. Only one of all nodes can show whose fault it was.
    pub fn awaits_a_wave(&self) -> bool {
        self.steps.has_open_step(self.milestone())
    }

    /// Whether work that has crashed nodes is about to run again, so that unsaved tasks are at
    /// risk.
    pub fn expects_crash(&self, now: Duration) -> bool {
        self.tasks.expects_crash(now)
            || self.steps.expects_crash(self.milestone())
            || self.suspicion.is_recurring
    }

    /// Whether so many failed tasks await a retry that no new tasks should be dealt.
    pub fn is_swamped(&self, members: &Members) -> bool {
        let limit = if self.keep_going { 1024 } else { 16 };
        self.tasks.unsettled() >= limit + 2 * members.threads()
    }

    /// Tasks that have failed for good.
    pub fn bad_tasks(&self) -> &RangeSet {
        self.tasks.bad()
    }

    /// The bad tasks, and those that are [stranded](breaks).
    pub fn tasks_that_cannot_run(&self) -> RangeSet {
        self.tasks.bad().plus(self.tasks.stranded())
    }

    /// The bad tasks that have found damage in their input.
    pub fn damaged_tasks(&self) -> RangeSet {
        self.tasks.damaged()
    }

    pub fn tasks_with_bad_input(&self) -> BadTasks {
        self.tasks.with_bad_input()
    }

    /// Why the job has to fail, if it does. `is_idle` says that all other work is done.
    pub fn fatal(&self, members: &Members, is_idle: bool) -> Option<String> {
        let bad_tasks = || match self.keep_going {
            true => is_idle.then(|| self.tasks.error_message(usize::MAX))?,
            false => self.tasks.error_message(1),
        };
        self.steps
            .fatal(self.milestone(), members)
            .or_else(|| self.suspicion.verdict.clone())
            .or_else(bad_tasks)
    }

    /// How the launch has to end, if there is a [fatal](Self::fatal) failure while it is at work.
    pub fn halt(&self, members: &Members) -> Option<Halt> {
        let cause = self.fatal(members, false)?;
        let is_reducers = self.steps.is_reducer_at_fault(self.milestone(), members);
        Some(if is_reducers { Halt::BadReducer(cause) } else { Halt::Failed(cause) })
    }

    /// Why the job has to fail without saving, if it does.
    pub fn fatal_commit(&self, members: &Members) -> Option<String> {
        self.steps.fatal_commit(self.milestone(), members)
    }

    pub fn longest_running(&self) -> Option<LongestRunning> {
        self.longest.as_ref().map(|Running { work, host_name, age, .. }| LongestRunning {
            work: work.to_string(),
            host: host_name.clone(),
            seconds: age.as_secs(),
        })
    }

    pub fn milestone(&self) -> Milestone {
        self.orders.standing.milestone
    }

    fn look_for_stalls(
        &mut self,
        delays: &Delays,
        task_time: Option<Duration>,
        members: &Members,
        now: Duration,
    ) {
        if self.host_status.is_storage_stalled {
            self.steps.handle_outage(now);
        }
        if !self.is_renewing() {
            for stall in self.steps.find_stalls(delays, self.milestone(), task_time, members, now) {
                let is_long = delays.most_silent.iter().any(|it| it.silence > ENDLESS);
                self.renew(now, if is_long { Cause::LongStall } else { Cause::Stall });
                self.handle_finding(stall, members, now);
            }
        }
    }

    fn handle_finding(&mut self, failure: Failure, members: &Members, now: Duration) {
        self.failures.found.push(failure.clone());
        self.failures.uncopied.push(failure.clone());
        self.handle_failure(failure, members, now);
    }

    fn handle_failure(&mut self, failure: Failure, members: &Members, now: Duration) {
        // A host that is back was only paused or cut off, so no task has taken it down.
        let is_back =
            failure.origin == Origin::LostHost && members.host(failure.node.host).is_some();
        if is_back || !self.failures.seen.insert(failure.id()) {
            return;
        }
        self.steps.handle_failure(&failure, now);
        if let (Some(task), Origin::LostHost) = (failure.attempt.work.task(), failure.origin) {
            self.orphans.handle_suspect(task, failure.node.host);
        }
        if failure.attempt.work.is_map() {
            // A task may stop its own node.
            if failure.cause != FailureCause::Pause {
                self.failing.handle_failure(&failure, now);
            }
            return self.tasks.handle_failure(failure, members, now);
        }
        if failure.attempt.work == Work::Commit
            && failure.is_crash()
            && failure.is_open(self.milestone())
        {
            self.failures.uncopied.push(failure.clone());
        }
        if failure.view_id == members.view_id() && !failure.is_crash() {
            // Wait a moment before ending the epoch. If other hosts fail too, this host is not the
            // cause.
            self.renew(now + ROUND, Cause::Failure);
        }
    }

    fn tend_tasks(&mut self, scheduler: &mut Scheduler, members: &Members, now: Duration) {
        let (done, failing) = (scheduler.done(), &mut self.failing);
        self.orphans.handle_done(done);
        self.tasks.settle(done, self.orphans.suspects(), failing, members, now);
        scheduler.withhold(&self.tasks.failed());
        scheduler.bad = self.tasks.bad().clone();
        self.orders.standing.recalled = scheduler.dealt_among(self.tasks.stranded());
        // A task may have had its last try. One more could end this epoch before that is acted on.
        // Nor are tries spent while storage does not answer.
        let retries = match self.awaits_histories || self.host_status.is_storage_stalled {
            true => Vec::new(),
            false => self.tasks.poll_retries(scheduler, &mut self.orphans, failing, members, now),
        };

        let is_explained = |task, host| self.tasks.has_failed_elsewhere(task, host);
        let findings =
            failing.review(scheduler.done(), scheduler.held(), is_explained, members, now);
        self.orders.retries.extend(retries.into_iter().chain(findings.trials));
        self.orders.standing.drained = findings.drained;
        self.orders.standing.watched = self.tasks.watched().clone();
        self.judge.convict(findings.faults);
    }

    /// A host that is alone has nobody to be compared with, or to leave the job to.
    fn has_a_verdict(&self, members: &Members) -> bool {
        let has_faults = || !self.steps.faults(self.milestone(), members).is_empty();
        members.hosts().len() > 1 && (self.judge.wants_an_epoch(members) || has_faults())
    }

    fn renew(&mut self, at: Duration, cause: Cause) {
        if !self.is_renewing() {
            self.epoch = EpochState::Ending { at, cause };
            self.needs_an_epoch = !matches!(cause, Cause::Failure | Cause::Verdict);
        }
    }

    fn end_epoch(&mut self, members: &Members, done: &Range<u64>) -> Renewal {
        let ended = mem::replace(&mut self.epoch, EpochState::Over);
        self.judge.convict(self.steps.faults(self.milestone(), members));
        let hopeless = match ended {
            EpochState::Ending { cause: Cause::LongStall, .. } => {
                self.steps.keeps_stalling(self.milestone(), members)
            }
            _ => None,
        };
        let without = self.judge.verdict(members, done);
        // A first stuck write excludes nobody, and is only to be made again.
        let is_verdict = matches!(ended, EpochState::Ending { cause: Cause::Verdict, .. });
        self.needs_an_epoch |= is_verdict && without.is_empty();
        Renewal { without, hopeless }
    }
}

/// The outages that failures at these `times` come to.
fn outages(times: impl Iterator<Item = Duration>) -> Outages {
    let mut outages = Outages::default();
    BTreeSet::from_iter(times).into_iter().for_each(|at| _ = outages.handle_failure(at));
    outages
}

/// Some failures, each with its time, without the kills from outside. A daemon may kill the same work for its memory
/// each time, though. So once kills have gone on for [`FORGIVEN`] with nothing saved, the later ones stay.
fn without_kills<'a>(
    failures: impl DoubleEndedIterator<Item = (&'a Failure, Duration)> + Clone,
) -> impl DoubleEndedIterator<Item = (&'a Failure, Duration)> + Clone {
    let kills = failures.clone().filter(|(it, _)| it.origin == Origin::Killed);
    let kills = kills.map(|(it, at)| (it.attempt.milestone, at));
    let latest = kills.clone().max_by_key(|&(_, at)| at).map(|(milestone, _)| milestone);
    let first = kills.filter(|&(milestone, _)| Some(milestone) == latest).map(|(_, at)| at).min();
    failures.filter(move |&(it, at)| {
        it.origin != Origin::Killed || first.is_some_and(|first| at > first + FORGIVEN)
    })
}
