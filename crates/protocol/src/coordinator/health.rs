//! Telling a bad task from a bad host, and a stall from long work.
//!
//! One failure is never enough to blame anything. The work is done again elsewhere, and the outcome
//! shows whether the work or the host was at fault. [`tasks`] retries map tasks, [`suspects`]
//! judges the hosts on which they fail, and [`steps`] does both for waves, saves and commits.

mod steps;
mod suspects;
mod tasks;
#[cfg(test)]
mod tests;

use std::{collections::HashSet, mem, time::Duration};

use logstep_collective::view::{Exclusion, NodeId};
use logstep_store::ranges::RangeSet;
use steps::FailedSteps;
use suspects::Suspects;
use tasks::FailedTasks;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Members, scheduler::Scheduler};
use crate::{
    message::health::{Failure, HealthOrders, HealthReport, Milestone, Running, StandingOrders},
    saved::{ledger::Ledger, progress::LongestRunning},
};

/// The leader's view of what is going wrong, for one epoch.
#[derive(Default)]
pub struct Health {
    pub keep_going: bool,
    seen: HashSet<(NodeId, u64)>,
    tasks: FailedTasks,
    suspects: Suspects,
    steps: FailedSteps,
    longest: Option<Running>,
    milestone: Milestone,
    /// For the next orders.
    orders: HealthOrders,
    /// The standing orders that were last sent.
    standing: StandingOrders,
    /// When to ask for a new epoch, if one is needed.
    renewal: Option<Duration>,
    has_asked: bool,
    exclusions: Vec<Exclusion>,
    stalls: Vec<Failure>,
}

/// A request for a new epoch.
pub struct Renewal {
    /// The hosts to exclude from it.
    pub without: Vec<Exclusion>,
    /// The stalls that are ending the current epoch. The leader's host keeps them with its own
    /// failures, for later leaders.
    pub stalls: Vec<Failure>,
}

impl Health {
    /// Takes what is durable now.
    pub fn handle_saved(&mut self, ledger: &Ledger) {
        let waves = ledger.shape().stages().fold(0, |hash, stage| {
            let key = ledger.open(stage).map_or(&[][..], |(_, key)| key);
            xxh3_64_with_seed(key, hash ^ ledger.reduced(stage).len())
        });
        self.milestone = Milestone { waves, saves: ledger.saved_tasks().len() };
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
        for failure in report.failures {
            if !self.seen.insert(failure.id()) {
                continue;
            }
            if failure.attempt.work.is_map() {
                self.suspects.handle_failure(&failure, now);
                self.steps.handle_map_failure(&failure);
                self.tasks.handle_failure(failure, now);
                continue;
            }
            if failure.epoch == members.epoch() && !failure.is_crash() {
                // Wait a moment before ending the epoch. If other hosts fail too, this host is not
                // the cause.
                self.renew(now + steps::GATHERING);
            }
            self.steps.handle_failure(failure);
        }
        self.suspects.handle_recovered(&report.recovered, members);
        self.longest = report.delays.longest.clone();

        if self.renewal.is_none() {
            self.stalls = self.steps.find_stalls(
                &report.delays,
                self.milestone,
                scheduler.task_time(),
                members,
            );
            if !self.stalls.is_empty() {
                self.stalls.iter().for_each(|stall| self.steps.handle_failure(stall.clone()));
                self.renew(now);
            }
        }
        self.orders.examine.add(&self.steps.poll_stragglers(&report.delays, members, now));
        self.tend_tasks(scheduler, members, now);
        let mut avoided = self.steps.avoided(self.milestone, members);
        avoided.add(&self.suspects.doubted(members));
        members.set_avoided(avoided);
        self.exclude(self.steps.unfit(self.milestone, members), now);
    }

    /// Asks for a new epoch without these hosts.
    pub fn exclude(&mut self, hosts: Vec<Exclusion>, now: Duration) {
        if !hosts.is_empty() && self.exclusions.is_empty() && !self.has_asked {
            self.exclusions = hosts;
            self.renewal = Some(now);
        }
    }

    /// Gives the next orders, if there is news.
    pub fn poll_orders(&mut self) -> Option<HealthOrders> {
        self.orders.standing.milestone = self.milestone;
        let standing = self.orders.standing.clone();
        let no_news = HealthOrders { standing: self.standing.clone(), ..HealthOrders::default() };
        self.standing = standing.clone();
        let next = HealthOrders { standing, ..HealthOrders::default() };
        Some(mem::replace(&mut self.orders, next)).filter(|orders| *orders != no_news)
    }

    /// Gives the request for a new epoch, once it is due.
    pub fn poll_renewal(&mut self, now: Duration) -> Option<Renewal> {
        (self.renewal.is_some_and(|due| now >= due) && !mem::replace(&mut self.has_asked, true))
            .then(|| Renewal {
                without: mem::take(&mut self.exclusions),
                stalls: mem::take(&mut self.stalls),
            })
    }

    /// Cancels the request for a new epoch, so that stalls are looked for again.
    pub fn withdraw_renewal(&mut self) {
        (self.renewal, self.has_asked) = (None, false);
    }

    /// Whether the epoch is about to end, so that nothing is worth starting.
    pub fn is_renewing(&self) -> bool {
        self.renewal.is_some()
    }

    /// Whether a verdict on a host is pending, which a new wave should wait for.
    pub fn is_judging(&self, now: Duration) -> bool {
        self.suspects.is_judging(now)
    }

    /// Whether work that has crashed nodes is about to run again, so that unsaved tasks are at
    /// risk.
    pub fn expects_crash(&self, now: Duration) -> bool {
        self.tasks.expects_crash(now) || self.steps.expects_crash(self.milestone)
    }

    /// Whether so many failed tasks await a retry that no new tasks should be dealt.
    pub fn is_swamped(&self, threads: u64) -> bool {
        let limit = if self.keep_going { 1024 } else { 16 };
        self.tasks.unsettled() >= limit + 2 * threads
    }

    /// Tasks that have failed for good.
    pub fn bad_tasks(&self) -> &RangeSet {
        self.tasks.bad()
    }

    /// Why the job has to fail, if it does. `is_idle` says that all other work is done.
    pub fn fatal(&self, members: &Members, is_idle: bool) -> Option<String> {
        let bad_tasks = || match self.keep_going {
            true => is_idle.then(|| self.tasks.error_message(usize::MAX))?,
            false => self.tasks.error_message(1),
        };
        self.steps.fatal(self.milestone, members).or_else(bad_tasks)
    }

    pub fn longest_running(&self) -> Option<LongestRunning> {
        self.longest.as_ref().map(|Running { work, host_name, age, .. }| LongestRunning {
            work: work.to_string(),
            host: host_name.clone(),
            seconds: age.as_secs(),
        })
    }

    fn tend_tasks(&mut self, scheduler: &mut Scheduler, members: &Members, now: Duration) {
        let done = scheduler.done();
        self.tasks.settle(&done, &self.suspects, members, now);
        scheduler.withhold(&self.tasks.failed());
        let is_doubted = |host| self.suspects.is_doubted(host);
        self.orders.retries.extend(self.tasks.poll_retries(scheduler, members, is_doubted, now));

        let is_explained = |task, host| self.tasks.has_failed_elsewhere(task, host);
        let findings = self.suspects.review(&done, scheduler.held(), is_explained, members, now);
        self.orders.retries.extend(findings.trials);
        self.orders.standing.drained = findings.drained;
        self.orders.standing.watched = self.tasks.watched().clone();
        self.exclude(findings.unfit, now);
    }

    fn renew(&mut self, due: Duration) {
        self.renewal.get_or_insert(due);
    }
}
