//! The leader's side of the map: finding the tasks, and dealing them as fast as storage allows.

use std::time::Duration;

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
};

pub struct Map {
    pub planner: Planner,
    pub scheduler: Scheduler,
    pub throttle: Throttle,
}

impl Map {
    pub fn new(
        ledger: &Ledger,
        members: &Members,
        second_attempts: SecondAttempts,
        throttle: Throttle,
    ) -> Self {
        Self {
            planner: Planner::new(ledger, members),
            scheduler: Scheduler::new(ledger.saved_tasks(), members, second_attempts),
            throttle,
        }
    }

    /// Takes what is durable, and gives this launch's listings that are new in it.
    pub fn handle_ledger(&mut self, ledger: &Ledger, saved: &RangeSet) -> Vec<Listing> {
        let listed = self.planner.handle_ledger(ledger);
        self.scheduler.handle_saved(self.planner.tasks(), saved);
        listed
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
        let (sequences, at_once) =
            (self.planner.sequences(), self.throttle.limit(members.threads()));
        let mut assignment =
            self.scheduler.poll_assignment(ledger.shape(), sequences, at_once, closed);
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
