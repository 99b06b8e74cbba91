//! The leader's side of the map: finding the tasks, and dealing them as fast as storage allows.

use std::{mem, ops::Range, time::Duration};

use logstep_api::Stage;
use logstep_collective::view::{HostId, Rank};
use logstep_store::ranges::RangeSet;

use super::{
    planner::Planner, scheduler::Scheduler, second_attempts::SecondAttempts, throttle::Throttle,
};
use crate::{
    judge::Fault,
    members::Members,
    message::record::Halt,
    message::{
        orders::Assignment,
        report::{Claims, Demand},
    },
    saved::{
        ledger::Ledger,
        listing::{Batch, BatchResult, Listing},
    },
    shape::FEWEST_GROUPS_FOR_TEAMS,
};

/// A group gets a home only if the job is so many times as large, for each node that can map at a time. Otherwise
/// the others would be idle for too much of it, while the last group is reduced.
const GROUPS_A_LANE: u64 = 2;

/// However few nodes storage can feed, more could reduce.
const FEWEST_LANES: u64 = FEWEST_GROUPS_FOR_TEAMS / GROUPS_A_LANE;

pub struct Map {
    pub planner: Planner,
    pub scheduler: Scheduler,
    pub throttle: Throttle,
    /// About how much each task reads, if the job has no sources to say so.
    task_bytes: u64,
    /// The largest [input](Self::input_bytes) that a group with a home may have, unless none may have one.
    pub most_at_home: Option<u64>,
}

/// What a group must be like to get a home.
struct Fit {
    most_tasks: u64,
    most_bytes: Option<u64>,
    task_bytes: u64,
    /// Those of one node, which it must keep busy.
    threads: u64,
}

impl Fit {
    fn admits(&self, group: u64, ledger: &Ledger, planner: &Planner) -> bool {
        let Some(most_bytes) = self.most_bytes else { return false };
        let tasks = ledger.shape().tasks_of(group..group.saturating_add(1));
        planner.tasks().within(&tasks.clone().into()).len() <= self.most_tasks
            && input_bytes(&tasks, self.task_bytes, ledger) <= most_bytes
            && !planner.sequences().starve(self.threads, &tasks)
    }
}

/// About how much the tasks of some whole groups read. It is never 0 if they have any.
fn input_bytes(tasks: &Range<u64>, task_bytes: u64, ledger: &Ledger) -> u64 {
    match ledger.shape().sources() {
        0 => (tasks.end - tasks.start).saturating_mul(task_bytes.max(1)),
        _ => ledger.listed_bytes(tasks).max(1),
    }
}

impl Map {
    pub fn new(
        ledger: &Ledger,
        members: &Members,
        second_attempts: SecondAttempts,
        throttle: Throttle,
        task_bytes: u64,
    ) -> Self {
        Self {
            planner: Planner::new(ledger, members),
            scheduler: Scheduler::new(ledger.saved_tasks(), members, second_attempts),
            throttle,
            task_bytes,
            most_at_home: None,
        }
    }

    /// Takes what is durable, and gives this launch's listings that are new in it.
    pub fn handle_ledger(&mut self, ledger: &Ledger, saved: &RangeSet) -> Vec<Listing> {
        let listed = self.planner.handle_ledger(ledger);
        self.scheduler.handle_saved(self.planner.tasks(), saved);
        self.scheduler.homes.spread(&ledger.shape().groups_fed_by(Stage::FIRST, saved));
        listed
    }

    /// Takes the part of some `claims` that tells single nodes apart.
    pub fn handle_holders(&mut self, claims: &mut Claims, ledger: &Ledger, members: &Members) {
        let holders = mem::take(&mut claims.holders);
        let fit = self.fit(ledger, members, FEWEST_LANES);
        let askers = fit.most_bytes.is_some() || !self.scheduler.homes.is_empty();
        let askers = claims.askers.by_rank(if askers { members.nodes() } else { 0 });
        self.scheduler
            .homes
            .handle_claims(askers, holders, |group| fit.admits(group, ledger, &self.planner));
    }

    /// Those of some `groups` that are small enough for a home.
    pub fn small_among(&self, groups: &RangeSet, ledger: &Ledger, members: &Members) -> RangeSet {
        let fit = self.fit(ledger, members, FEWEST_LANES);
        groups
            .iter()
            .filter(|&it| fit.admits(it, ledger, &self.planner))
            .map(|it| it..it + 1)
            .collect()
    }

    /// About how much the tasks of some groups read.
    pub fn input_bytes(&self, groups: &RangeSet, ledger: &Ledger) -> u64 {
        let tasks = ledger.shape().units_of(Stage::FIRST, groups);
        let each = tasks.ranges().iter().map(|it| input_bytes(it, self.task_bytes, ledger));
        each.fold(0, u64::saturating_add)
    }

    /// How many nodes storage can keep busy, or a few if that is fewer.
    pub fn lanes(&self, members: &Members) -> u64 {
        (self.throttle.limit(members.threads()) / members.threads_a_node().max(1)).max(FEWEST_LANES)
    }

    /// What a group must be like to get a home, if so many nodes can map at a time.
    fn fit(&self, ledger: &Ledger, members: &Members, lanes: u64) -> Fit {
        let sources = u64::from(ledger.shape().sources());
        let listed = sources.saturating_sub(self.planner.sources_left()).max(1);
        let tasks = self.planner.tasks().len().saturating_mul(sources.max(1)) / listed;
        Fit {
            most_tasks: tasks / (GROUPS_A_LANE * lanes),
            most_bytes: self.most_at_home,
            task_bytes: self.task_bytes,
            threads: members.threads_a_node(),
        }
    }

    pub fn handle_claims(&mut self, mut claims: Claims, may_deal: bool, now: Duration) {
        let asked = if may_deal { claims.demand } else { Demand::default() };
        claims.demand = self.throttle.allow(asked, claims.outstanding, claims.stuck);
        self.scheduler.handle_claims(claims, now);
    }

    /// See [`Planner::handle_results`].
    pub fn handle_listings(
        &mut self,
        results: Vec<BatchResult>,
        members: &Members,
        now: Duration,
    ) -> Result<Vec<(HostId, Fault)>, Halt> {
        self.planner.handle_results(results, members, now).map_err(Halt::Failed)
    }

    /// Gives batches for nodes to list, and listings to commit if it `may_commit`.
    pub fn poll_listing(
        &mut self,
        ledger: &Ledger,
        members: &Members,
        may_commit: bool,
        now: Duration,
    ) -> (Vec<(Rank, Batch)>, Option<Vec<Listing>>) {
        let batches = self.planner.poll_batches(ledger, members, now);
        (batches, may_commit.then(|| self.planner.poll_commit(now)).flatten())
    }

    pub fn poll_assignment(
        &mut self,
        ledger: &Ledger,
        members: &Members,
        closed: bool,
    ) -> Assignment {
        let at_once = self.throttle.limit(members.threads());
        let fit = self.fit(ledger, members, self.lanes(members));
        let fits = |group| fit.admits(group, ledger, &self.planner);
        let mut assignment =
            self.scheduler.poll_assignment(ledger.shape(), &self.planner, &fits, at_once, closed);
        assignment.pace.throttled = self.throttle.is_below(members.threads());
        assignment
    }

    /// About how long it will take until the tasks that are known have been dealt.
    pub fn time_left(&self, members: &Members) -> Duration {
        let rounds = self.scheduler.pending().len() / self.throttle.limit(members.threads()).max(1);
        let task_time = self.scheduler.task_time().unwrap_or_default();
        task_time.saturating_mul(rounds.try_into().unwrap_or(u32::MAX))
    }

    /// Whether every source is listed.
    pub fn is_listed(&self) -> bool {
        self.planner.sources_left() == 0
    }

    /// Whether every task has been dealt.
    pub fn is_nearly_done(&self) -> bool {
        self.is_listed() && self.scheduler.pending().is_empty()
    }

    /// The task numbers that are not done, including those of sources that are still to be listed.
    pub fn unfinished(&self) -> RangeSet {
        self.planner.unfinished(self.scheduler.done())
    }

    /// Whether every task is done, or is `bad`, or cannot be listed.
    pub fn is_over(&self, bad: &RangeSet) -> bool {
        self.scheduler.pending().is_empty()
            && self.planner.unlistable().is_some_and(|it| it.plus(bad).covers(&self.unfinished()))
    }

    /// In a few words.
    pub fn describe(&self, members: &Members) -> String {
        if let Some(failure) = self.planner.failure() {
            let cause = failure.lines().next().unwrap_or_default();
            return format!("mapping, without some inputs ({cause})");
        }
        match self.planner.sources_left() {
            0 if self.throttle.is_below(members.threads()) => {
                "mapping, as fast as storage reads".into()
            }
            0 => "mapping".into(),
            left => format!("mapping, with {left} sources still to list"),
        }
    }
}
