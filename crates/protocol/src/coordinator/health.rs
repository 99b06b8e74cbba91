//! What the leader does about failures and delays.
//!
//! One failure is never enough to blame anything. The work is done again elsewhere, and the outcome
//! shows whether the work or the host was at fault. [`tasks`] retries map tasks, with the help of
//! [`orphans`], and [`steps`] has waves, saves and commits done again in a new epoch. What that
//! shows about hosts is for the [`Judge`] alone. This module decides when to act on its verdict.

mod orphans;
mod steps;
mod tasks;
#[cfg(test)]
mod tests;

use std::{collections::HashSet, iter::repeat, mem, ops::Range, time::Duration};

use logstep_collective::view::{Exclusion, HostId, NodeId, Rank};
use logstep_store::ranges::RangeSet;
use logstep_timing::{FORGIVEN, OVERDUE, ROUND, SECOND_OPINION, STALL, UNTIMED_STRAGGLING};
pub use orphans::Orphans;
use steps::FailedSteps;
use tasks::FailedTasks;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{HostStatus, Memory, lost_reducers::Suspicion, scheduler::Scheduler};
use crate::{
    judge::{Fault, Holdup, Judge, Speeds},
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

/// The leader's view of what is going wrong, for one epoch.
pub struct Health {
    keep_going: bool,
    /// Of the leader's host.
    pub host_status: HostStatus,
    /// It lapses once a wave has come to the end of its groups.
    pub suspicion: Suspicion,
    judge: Judge,
    tasks: FailedTasks,
    orphans: Orphans,
    steps: FailedSteps,
    failures: Failures,
    longest: Option<Running>,
    /// Whether some host is finding out if an error of storage is its own.
    is_checking_mount: bool,
    /// Whether the epoch is young, and some nodes have yet to say what has failed on their hosts.
    awaits_histories: bool,
    /// Since when no thread has been free, with nothing else under way that tasks may wait for.
    jammed_since: Duration,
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
    /// The last save of a job that is stopping has failed.
    LastSave,
    Verdict,
}

/// A request for a new epoch.
pub struct Renewal {
    /// The hosts to exclude from it.
    pub without: Vec<Exclusion>,
}

impl Health {
    pub fn new(speeds: Speeds, orphans: Orphans, members: &Members) -> Self {
        Self {
            keep_going: false,
            host_status: HostStatus::default(),
            suspicion: Suspicion::default(),
            judge: Judge::new(speeds, members),
            tasks: FailedTasks::default(),
            orphans,
            steps: FailedSteps::default(),
            failures: Failures::default(),
            longest: None,
            is_checking_mount: false,
            awaits_histories: false,
            jammed_since: Duration::ZERO,
            orders: HealthOrders::default(),
            standing: StandingOrders::default(),
            epoch: EpochState::Idle,
        }
    }

    /// Takes that the coordinator takes over, with a clock of its own.
    pub fn handle_start(&mut self, keep_going: bool) {
        self.keep_going = keep_going;
        self.steps.forget_outage();
    }

    pub fn retire(self, memory: &mut Memory) {
        (memory.speeds, memory.orphans) = (self.judge.into_speeds(), self.orphans);
    }

    /// Updates the milestone, by which failures from before the latest saved work are told from
    /// those since.
    pub fn handle_saved(&mut self, ledger: &Ledger) {
        let waves = ledger.shape().stages().fold(0, |hash, stage| {
            let key = ledger.open(stage).map_or(&[][..], |(_, key)| key);
            xxh3_64_with_seed(key, hash ^ ledger.reduced(stage).len())
        });
        self.orders.standing.milestone = Milestone { waves, saves: ledger.saved_tasks().len() };
        let next_key = |stage| Some(ledger.open(stage)?.1.to_vec());
        self.judge.handle_next_keys(ledger.shape().stages().filter_map(next_key).collect());
    }

    /// Passes on what the nodes have measured, and what the job waits for.
    pub fn handle_evidence(
        &mut self,
        evidence: Evidence,
        holdup: &Holdup,
        members: &Members,
        now: Duration,
    ) {
        self.awaits_histories = now < OVERDUE && !holdup.silent.is_empty();
        let HostStatus { is_storage_stalled, has_storage_errors, .. } = self.host_status;
        if is_storage_stalled || has_storage_errors {
            self.judge.handle_outage();
        }
        if !is_storage_stalled {
            self.judge.handle_evidence(evidence, holdup, members, now);
        }
    }

    pub fn handle_storage_delay(&mut self, delay: Duration) {
        self.judge.handle_storage_delay(delay);
    }

    pub fn handle_shuffle_end(&mut self, took: Duration) {
        self.judge.handle_shuffle_end(took);
    }

    pub fn handle_fault(&mut self, host: HostId, fault: Fault) {
        self.judge.handle_fault(host, fault);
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
            _ => self.is_renewing() || self.judge.wants_an_epoch(members, self.milestone()),
        };
        is_due.then(|| self.end_epoch(members, || 0..1))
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
        let crashes = self.orphans.review(scheduler.pending(), &scheduler.second_attempts, members);
        // A task that has just failed beside its hung attempt need not wait as long again as that has hung.
        let hung = report.delays.longest.as_ref().filter(|it| it.silence > UNTIMED_STRAGGLING);
        let hung =
            hung.and_then(|it| it.work.task()).filter(|&it| !self.orphans.suspects().contains(it));
        for failure in mem::take(&mut self.failures.early).into_iter().chain(report.failures) {
            if let Some(task) =
                hung.filter(|_| failure.attempt.work.task() == hung && failure.age < OVERDUE)
            {
                scheduler.second_attempts.start_over(&task.into());
            }
            self.handle_failure(failure, members, now);
        }
        crashes.into_iter().for_each(|crash| self.handle_finding(crash, members, now));
        self.judge.failing.handle_recovered(&report.recovered, members);
        self.look_for_stalls(&report.delays, scheduler.task_time(), members, now);
        self.longest = report.delays.longest.clone();
        self.is_checking_mount = report.delays.is_checking_mount;
        self.judge.handle_erring(report.delays.erring.clone());
        self.tend_tasks(scheduler, members, now);
        self.look_for_a_hung_task(scheduler, members, now);
        let is_telling = !self.steps.has_had_outage(UNTIMED_STRAGGLING, now);
        let delays = if is_telling { &report.delays } else { &Delays::default() };
        self.tasks.handle_delays(delays, scheduler.task_time(), members, now);
        // Further attempts at a hung task are ever longer apart, so they must not go to its own host.
        if scheduler.has_room_for_all() && now - self.jammed_since < STALL.first {
            self.orders.standing.drained.add(&self.tasks.hanging_ranks(members));
        }

        let failed = self.steps.avoided(self.milestone(), members).plus(&self.suspicion.avoided);
        members.set_avoided(failed.plus(&self.judge.failing.doubted(members)));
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
        if may_interrupt && self.judge.wants_an_epoch(members, self.milestone()) {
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
        let due = if awaits_check { at + SECOND_OPINION } else { at };
        (now >= due).then(|| self.end_epoch(members, || scheduler.some_done()))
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

    /// Whether the epoch is about to end, so that nothing is worth starting.
    pub fn is_renewing(&self) -> bool {
        matches!(self.epoch, EpochState::Ending { .. } | EpochState::Over)
    }

    /// Whether a verdict on a host is pending, which a new wave should wait for.
    pub fn is_judging(&self, now: Duration) -> bool {
        self.judge.failing.is_judging(now)
    }

    /// Whether work that has crashed nodes is about to run again, so that unsaved tasks are at
    /// risk.
    pub fn expects_crash(&self, now: Duration) -> bool {
        self.tasks.expects_crash(now)
            || self.steps.expects_crash(self.milestone())
            || self.suspicion.is_recurring
    }

    /// Whether the held tasks should be saved before their time.
    pub fn wants_a_save(&self, now: Duration) -> bool {
        self.expects_crash(now) || self.judge.wants_a_save()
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

    /// Those of them that have found damage in their input.
    pub fn damaged_tasks(&self) -> RangeSet {
        self.tasks.damaged()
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
                self.renew(now, Cause::Stall);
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
        if !self.failures.seen.insert(failure.id()) {
            return;
        }
        // A task that was given up may only have been long, and one that was paused may be at fault.
        let is_telling = !matches!(failure.cause, FailureCause::Stall | FailureCause::Pause);
        if is_telling || !failure.attempt.work.is_map() {
            self.judge.handle_failure(&failure, now);
        }
        if let (Some(task), Origin::LostHost) = (failure.attempt.work.task(), failure.origin) {
            self.orphans.handle_suspect(task);
        }
        if failure.attempt.work.is_map() {
            return self.tasks.handle_failure(failure, members, now);
        }
        if failure.attempt.work == Work::Commit
            && failure.is_crash()
            && failure.is_open(self.milestone())
        {
            self.failures.uncopied.push(failure.clone());
        }
        if failure.epoch == members.epoch() && !failure.is_crash() {
            // Wait a moment before ending the epoch. If other hosts fail too, this host is not the
            // cause.
            self.renew(now + ROUND, Cause::Failure);
        }
        self.steps.handle_failure(failure);
    }

    fn tend_tasks(&mut self, scheduler: &mut Scheduler, members: &Members, now: Duration) {
        let (done, failing) = (scheduler.done(), &mut self.judge.failing);
        self.orphans.handle_done(done);
        self.tasks.settle(done, self.orphans.suspects(), failing, members, now);
        scheduler.withhold(&self.tasks.failed());
        // A task may have had its last try. One more could end this epoch before that is acted on.
        let retries = match self.awaits_histories {
            true => Vec::new(),
            false => self.tasks.poll_retries(scheduler, &mut self.orphans, failing, members, now),
        };

        let is_explained = |task, host| self.tasks.has_failed_elsewhere(task, host);
        let findings =
            failing.review(scheduler.done(), scheduler.held(), is_explained, members, now);
        self.orders.retries.extend(retries.into_iter().chain(findings.trials));
        self.orders.standing.drained = findings.drained;
        self.orders.standing.watched = self.tasks.watched().clone();
        findings.faults.into_iter().for_each(|(host, fault)| self.judge.handle_fault(host, fault));
    }

    fn look_for_a_hung_task(
        &mut self,
        scheduler: &mut Scheduler,
        members: &Members,
        now: Duration,
    ) {
        let is_idle = matches!(self.epoch, EpochState::Idle);
        if scheduler.has_room() || !is_idle || self.host_status.is_storage_stalled {
            self.jammed_since = now;
        }
        // The node's finished tasks would be lost with it.
        let is_worthwhile = scheduler.has_overdue() && scheduler.held().is_empty();
        let jammed_for = is_worthwhile.then(|| now - self.jammed_since);
        if let Some(longest) = &self.longest
            && self.orders.standing.stuck.is_none()
            && !self.host_status.is_storage_stalled
            && self.tasks.has_stalled(longest, scheduler.task_time(), jammed_for, now)
        {
            let hung = Running { silence: longest.age, ..longest.clone() };
            let mut stall = steps::stall_of(&hung, u8::MAX, self.milestone(), members);
            if longest.silence >= UNTIMED_STRAGGLING {
                stall.origin = Origin::Idle;
            }
            if let Work::Map(tasks) = &hung.work {
                scheduler.second_attempts.start_over(&tasks.minus(self.orphans.suspects()));
            }
            self.orders.standing.stuck = members.rank_of(hung.node);
            self.handle_finding(stall, members, now);
        }
    }

    fn renew(&mut self, at: Duration, cause: Cause) {
        if !self.is_renewing() {
            self.epoch = EpochState::Ending { at, cause };
        }
    }

    fn end_epoch(&mut self, members: &Members, sample: impl Fn() -> Range<u64>) -> Renewal {
        self.epoch = EpochState::Over;
        Renewal { without: self.judge.verdict(members, self.milestone(), sample) }
    }
}
