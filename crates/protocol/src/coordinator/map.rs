//! The leader's side of the map: finding the tasks, and dealing them as fast as storage allows.

use std::{mem, ops::Range, time::Duration};

use logstep_api::Stage;
use logstep_collective::view::{HostId, Rank};
use logstep_store::ranges::RangeSet;

use super::{
    homes::{Need, Nodes},
    planner::Planner,
    scheduler::Scheduler,
    second_attempts::SecondAttempts,
    throttle::Throttle,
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
    shape::Shape,
};

/// A home has enough nodes to get through so many groups of its size in the time of the map. Otherwise the others
/// would be idle for too much of that, while the last group is reduced.
const GROUPS_A_LANE: u64 = 2;

/// However few nodes storage can feed, more could reduce.
const FEWEST_LANES: u64 = 4;

pub struct Map {
    pub planner: Planner,
    pub scheduler: Scheduler,
    pub throttle: Throttle,
    /// About how much each task reads, if the job has no sources to say so.
    task_bytes: u64,
    /// There is none if no group may have a home.
    pub room_at_home: Option<Room>,
}

/// How much of a group's [input](Map::input_bytes) one node can take.
#[derive(Clone, Copy)]
pub struct Room {
    /// If it is the whole home.
    pub alone: u64,
    /// If it is one of several.
    pub in_company: u64,
}

/// What decides the size of a group's home.
struct Fit {
    /// Those of the whole job, as far as the listings so far tell.
    tasks: u64,
    /// How many nodes can map at a time.
    lanes: u64,
    room: Option<Room>,
    task_bytes: u64,
}

impl Fit {
    /// The fewest nodes that hold a group, and keep the cores or storage busy. There are none if that is most nodes.
    fn need_of(
        &self,
        group: u64,
        ledger: &Ledger,
        planner: &Planner,
        members: &Members,
    ) -> Option<Need> {
        let Room { alone, in_company } = self.room?;
        let numbers = ledger.shape().tasks_of(group..group.saturating_add(1));
        let tasks = planner.tasks().within(&numbers.clone().into()).len();
        let bytes = input_bytes(&numbers, self.task_bytes, ledger);
        let to_hold = if bytes <= alone { 1 } else { bytes.div_ceil(in_company.max(1)).max(2) };
        let to_keep_up =
            tasks.saturating_mul(GROUPS_A_LANE * self.lanes).div_ceil(self.tasks.max(1));
        let size = to_hold.max(to_keep_up);
        (size <= members.largest_team()
            && !planner.sequences().starve(members.threads_a_node(), &numbers))
        .then_some(Need { size, is_heavy: size > 1 && bytes / size > alone / 2 })
    }
}

/// Whether a job's groups could have homes among these `members`, if all were of one size.
pub fn has_room_for_teams(shape: &Shape, members: &Members) -> bool {
    let groups = shape.groups(Stage::FIRST).len();
    let places = groups.saturating_mul(members.largest_team());
    // A few groups get homes only if storage is the limit, which takes many nodes.
    let are_enough =
        groups >= FEWEST_LANES || members.largest_team() >= GROUPS_A_LANE * FEWEST_LANES;
    shape.may_have_teams() && are_enough && places >= GROUPS_A_LANE * FEWEST_LANES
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
            room_at_home: None,
        }
    }

    /// Takes what is durable, and gives this launch's listings that are new in it.
    pub fn handle_ledger(&mut self, ledger: &Ledger, saved: &RangeSet) -> Vec<Listing> {
        let listed = self.planner.handle_ledger(ledger);
        self.scheduler.handle_saved(self.planner.tasks(), saved);
        self.scheduler.homes.spread(&ledger.reduced(Stage::FIRST));
        listed
    }

    /// Takes the part of some `claims` that tells single nodes apart. The `nodes` come with whether they keep being lost.
    pub fn handle_holders(
        &mut self,
        claims: &mut Claims,
        ledger: &Ledger,
        nodes @ (members, _): (&Members, bool),
    ) {
        let holders = mem::take(&mut claims.holders);
        let fit = self.fit(ledger, FEWEST_LANES);
        let askers = fit.room.is_some() || !self.scheduler.homes.is_empty();
        let askers = claims.askers.by_rank(if askers { members.nodes() } else { 0 });
        let need_of = |group| fit.need_of(group, ledger, &self.planner, members);
        self.scheduler.homes.handle_claims((askers, holders), nodes, need_of);
    }

    /// The fewest nodes that each group needs, unless it is left to all.
    pub fn sizes(&self, ledger: &Ledger, members: &Members) -> impl Fn(u64) -> Option<u64> {
        let fit = self.fit(ledger, FEWEST_LANES);
        move |group| Some(fit.need_of(group, ledger, &self.planner, members)?.size)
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

    fn fit(&self, ledger: &Ledger, lanes: u64) -> Fit {
        let sources = u64::from(ledger.shape().sources());
        let listed = sources.saturating_sub(self.planner.sources_left()).max(1);
        let tasks = self.planner.tasks().len().saturating_mul(sources.max(1)) / listed;
        Fit { tasks, lanes, room: self.room_at_home, task_bytes: self.task_bytes }
    }

    pub fn handle_claims(&mut self, mut claims: Claims, may_deal: bool, now: Duration) {
        let asked = if may_deal { claims.demand } else { Demand::default() };
        claims.demand = self.throttle.allow(asked, claims.outstanding, claims.stuck);
        self.throttle.handle_supply(self.scheduler.pending().len(), claims.demand);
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

    pub fn poll_assignment(&mut self, ledger: &Ledger, nodes: &Nodes, closed: bool) -> Assignment {
        let (members, planner) = (nodes.members, &self.planner);
        let at_once = self.throttle.limit(members.threads());
        let fit = self.fit(ledger, self.lanes(members));
        let need_of = |group| fit.need_of(group, ledger, planner, members);
        let mut assignment = self.scheduler.poll_assignment(
            ledger.shape(),
            planner,
            (nodes, &need_of),
            at_once,
            closed,
        );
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
