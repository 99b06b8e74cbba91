//! The leader's side of the map: dealing tasks, and choosing the attempt that counts.
//!
//! It tracks sets of tasks, and never which node has which. Each node of the tree tracks that for
//! its own branches: see [`crate::aggregator`]. Only whole groups may have [homes](super::homes).

use std::{mem, ops::Range, time::Duration};

use logstep_api::Stage;
use logstep_store::ranges::RangeSet;
use logstep_timing::{LONGEST_TICK, SHORTEST_TICK, TICK_COST};

use super::{
    homes::{Dealt, Homes, Need, Nodes, Stock},
    planner::Planner,
    second_attempts::SecondAttempts,
};
use crate::{
    ages::Ages,
    members::{Members, Renumbering},
    message::{
        orders::{Assignment, Pace, Supply},
        report::{Claims, Demand},
    },
    shape::Shape,
};

/// Deals the tasks of one epoch.
pub struct Scheduler {
    /// The tasks that are known so far. More appear as sources are listed.
    tasks: RangeSet,
    saved: RangeSet,
    /// Tasks that are accepted but not saved, so that their pairs exist only on the nodes that made
    /// them.
    held: RangeSet,
    /// The saved and the held.
    done: RangeSet,
    /// How long the held tasks have waited to be saved.
    ages: Ages,
    /// All tasks of the groups of which some have been run in this epoch.
    begun: RangeSet,
    /// To be dealt.
    pending: RangeSet,
    /// Failed or stranded tasks that no node has. They wait for [`Self::take_withheld`].
    withheld: RangeSet,
    /// Pending tasks that are not to be dealt yet, since a node may be about to claim them, or a team to save them.
    pub spoken_for: RangeSet,
    /// Tasks that have failed for good, so that their groups cannot be completed in this launch.
    pub bad: RangeSet,
    /// Tasks of which more than one attempt may be under way.
    contested: RangeSet,
    pub second_attempts: SecondAttempts,
    pub homes: Homes,
    /// Pending tasks that are due a second attempt, which any node may make.
    seconded: RangeSet,
    accepted: RangeSet,
    demand: Demand,
    /// Whether any task is under way that is not overdue.
    is_moving: bool,
    /// How many tasks the nodes want in reserve.
    reserve: u64,
    /// Moving sums of the tasks run and the seconds they took, which give the recent mean task
    /// time.
    timed: (f64, f64),
    nodes: u32,
    threads: u64,
}

impl Scheduler {
    pub fn new(saved: RangeSet, members: &Members, second_attempts: SecondAttempts) -> Self {
        Self {
            tasks: RangeSet::default(),
            begun: RangeSet::default(),
            pending: RangeSet::default(),
            done: saved.clone(),
            saved,
            held: RangeSet::default(),
            ages: Ages::default(),
            withheld: RangeSet::default(),
            spoken_for: RangeSet::default(),
            bad: RangeSet::default(),
            contested: RangeSet::default(),
            second_attempts,
            homes: Homes::default(),
            seconded: RangeSet::default(),
            accepted: RangeSet::default(),
            demand: Demand::default(),
            is_moving: false,
            reserve: 0,
            timed: (0.0, 0.0),
            nodes: members.nodes(),
            threads: members.threads(),
        }
    }

    /// Forgets what nodes have, since those of a revised view claim it all again. Call [`Self::handle_saved`] next.
    pub fn handle_revision(&mut self, members: &Members, ranks: &Renumbering) {
        let (spoken_for, mut homes) = (self.dealt().plus(&self.held), mem::take(&mut self.homes));
        homes.handle_revision(ranks);
        let fresh =
            Self::new(mem::take(&mut self.saved), members, mem::take(&mut self.second_attempts));
        *self = Self { spoken_for, homes, timed: self.timed, ..fresh };
    }

    /// Tasks with an attempt that counts.
    pub fn done(&self) -> &RangeSet {
        &self.done
    }

    /// A run of tasks that have succeeded.
    pub fn some_done(&self) -> Range<u64> {
        let done = self.done.within(&self.tasks);
        done.ranges().iter().max_by_key(|run| run.end - run.start).cloned().unwrap_or(0..1)
    }

    /// Tasks that are still to be dealt.
    pub fn pending(&self) -> &RangeSet {
        &self.pending
    }

    /// Tasks that some node is running or has queued.
    pub fn dealt(&self) -> RangeSet {
        self.dealt_among(&self.tasks)
    }

    /// The same, among some of the known tasks.
    pub fn dealt_among(&self, tasks: &RangeSet) -> RangeSet {
        tasks.minus(&self.done).minus(&self.pending).minus(&self.withheld)
    }

    pub fn held(&self) -> &RangeSet {
        &self.held
    }

    /// How long the oldest of some unsaved tasks has waited, in this epoch and earlier ones.
    pub fn longest_wait(&self, among: &RangeSet, now: Duration) -> Option<Duration> {
        self.ages.longest_wait(among, now)
    }

    pub fn handle_claims(&mut self, claims: Claims, now: Duration) {
        self.let_go(&claims.lost);
        self.done.remove(&claims.lost.minus(&self.saved));
        self.accepted = claims.finished.minus(&self.done);
        self.held.add(&self.accepted);
        self.done.add(&self.accepted);
        self.ages.add(&self.accepted, claims.waited, now);

        self.contested.add(&claims.inherited);
        self.pending.remove(&claims.inherited);
        self.withheld.remove(&claims.inherited);
        self.pending.add(&claims.returned.plus(&claims.lost));
        (self.demand, self.reserve) = (claims.demand, claims.reserve);
        self.is_moving = claims.outstanding > claims.stuck;
        self.second_attempts.advance(now, &self.done);
        // A task that was just given back may be one that its node keeps giving back, for want of room
        // beside a hung one. It must not keep that from its second attempt.
        if self.pending.minus(&claims.returned).len() < self.demand.now {
            let due = self.second_attempts.take_due(&claims.overdue.minus(&self.done));
            self.contested.add(&due);
            self.pending.add(&due);
            self.seconded.add(&due);
        }
        self.pending = self.pending.minus(&self.done);
        self.homes.handle_returned(&claims.returned);

        let (tasks, seconds) = (claims.timed.0 as f64, claims.timed.1.as_secs_f64());
        let kept = 1.0 / (1.0 + tasks / (8 * self.threads) as f64);
        self.timed = (self.timed.0 * kept + tasks, self.timed.1 * kept + seconds);
    }

    /// Takes all tasks that are known now, and those that are saved. After damage, fewer may be
    /// saved than before, and the rest are dealt again.
    pub fn handle_saved(&mut self, tasks: &RangeSet, saved: &RangeSet) {
        let (new, once_saved) = (tasks.minus(&self.tasks), self.saved.within(tasks));
        self.pending = self.pending.plus(&new).plus(&once_saved).minus(saved);
        (self.tasks, self.saved) = (tasks.clone(), saved.clone());
        self.let_go(saved);
        self.done = saved.plus(&self.held);
    }

    /// Keeps just these tasks from being dealt, once no node has them.
    pub fn withhold(&mut self, tasks: &RangeSet) {
        self.pending.add(&self.withheld.minus(tasks).minus(&self.done));
        self.withheld = self.withheld.plus(&self.pending.within(tasks)).within(tasks);
        self.pending.remove(tasks);
    }

    /// Hands over a task for the caller to deal, unless a node has it already.
    pub fn take_withheld(&mut self, task: u64) -> bool {
        let is_withheld = self.withheld.contains(task);
        self.withheld.remove(&task.into());
        is_withheld
    }

    /// `at_once` is how many tasks can run at a time, given the threads and what storage allows. A group gets
    /// a home if it has a need that one can meet.
    pub fn poll_assignment(
        &mut self,
        shape: &Shape,
        planner: &Planner,
        (nodes, need_of): (&Nodes, &dyn Fn(u64) -> Option<Need>),
        at_once: u64,
        closed: bool,
    ) -> Assignment {
        let sequences = planner.sequences();
        let task_time = self.task_time();
        let pause = self.pause();
        let supply = match self.pending.len() {
            _ if closed => Supply::Closed,
            left if left < self.demand.now => Supply::Recall,
            left if left < 4 * self.threads => Supply::Short,
            _ => Supply::Plenty,
        };
        let demand = if closed { Demand::default() } else { self.demand };
        let groups = shape.groups_fed_by(Stage::FIRST, &self.accepted.plus(&self.contested));
        self.begun.add(&shape.units_of(Stage::FIRST, &groups));
        let postponed = self.postponed(shape).plus(&self.pending.within(&self.spoken_for));
        self.pending.remove(&postponed);

        self.seconded = self.seconded.within(&self.pending);
        let stock = Stock {
            shape,
            sequences,
            pending: &self.pending,
            done: &self.done,
            for_anyone: &self.seconded,
            known: &self.tasks,
            withheld: &self.withheld.plus(&postponed),
            is_all: planner.unlistable().is_some(),
            is_moving: self.is_moving,
            need_of,
            nodes,
        };
        let Dealt { deals, kept, allowance: demand } = self.homes.deal(&stock, demand);
        self.pending.remove(&deals.iter().flat_map(|(_, it)| [&it.now, &it.ahead]).collect());
        let for_homes = self.pending.within(&kept);
        self.pending.remove(&for_homes);

        let now = sequences.choose(&self.pending, &self.begun, &self.done, demand.now);
        self.pending.remove(&now);
        // If tasks are long, keep the last ones out of the queues, so that they go to whichever
        // threads come free first. That costs each a tick's delay.
        let kept = if task_time.is_some_and(|time| time < 2 * pause) { 0 } else { self.threads };
        let ahead = demand.ahead.min(self.pending.len().saturating_sub(kept));
        let ahead = lowest(&sequences.queueable(&self.pending), ahead, &self.begun);
        self.pending.remove(&ahead);
        let first_attempts = now.plus(&ahead).minus(&self.seconded);
        self.homes.spread(&shape.groups_fed_by(Stage::FIRST, &first_attempts));
        // Keep the next deal's tasks out of the reserve. A leader that was held up for a moment
        // deals once more before it hears what nodes took from their reserves.
        let next_deal = (2 * at_once).max(now.len().saturating_add(ahead.len()));
        // Keep out the first half of what is pending too. A branch of the tree may be silent for
        // long, and meanwhile the others would be dealt the very tasks that it runs.
        let soon_dealt = next_deal.max(self.pending.len() / 2);
        let reserve = self.reserve.min(self.pending.len().saturating_sub(soon_dealt));
        let reserve = self.last_pending(if closed { 0 } else { reserve });
        // Tasks of sequences are never in the reserve, since a node that is out of touch could not
        // get their cursors.
        let reserve = reserve.minus(sequences.tasks());
        self.pending.add(&postponed.plus(&for_homes));

        let decided = self.contested.within(&self.done);
        self.contested.remove(&decided);
        let pace = Pace { pause, task_time, supply, ..Pace::default() };
        let (accepted, relieved) = (mem::take(&mut self.accepted), RangeSet::default());
        Assignment { accepted, now, ahead, reserve, decided, deals, relieved, pace }
    }

    /// The pending tasks of groups that have a bad one, for as long as any other group has tasks to deal.
    fn postponed(&self, shape: &Shape) -> RangeSet {
        let groups = shape.groups_fed_by(Stage::FIRST, &self.bad);
        let tasks = self.pending.within(&shape.units_of(Stage::FIRST, &groups));
        if tasks == self.pending { RangeSet::default() } else { tasks }
    }

    /// The `count` pending tasks that will be dealt last. A node that is out of touch can run them
    /// without repeating what the others are dealt meanwhile.
    fn last_pending(&self, count: u64) -> RangeSet {
        let mut last = self.pending.clone();
        last.take(last.len().saturating_sub(count));
        last
    }

    pub fn task_time(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.timed.1 / self.timed.0).ok()
    }

    /// The pause between ticks: much shorter than a task, but much longer than the processor time
    /// that a tick costs.
    fn pause(&self) -> Duration {
        let cost = TICK_COST * self.nodes;
        let wanted = self.task_time().unwrap_or_default() / 64;
        wanted.max(cost).clamp(SHORTEST_TICK, LONGEST_TICK)
    }

    fn let_go(&mut self, tasks: &RangeSet) {
        self.held.remove(tasks);
        self.ages.prune(|tasks| tasks.meets(&self.held));
    }
}

/// The lowest `count` tasks `among` these. Tasks of groups that are `begun` go first, since the
/// pairs of such a group take up memory until it is complete.
fn lowest(among: &RangeSet, count: u64, begun: &RangeSet) -> RangeSet {
    let first = among.within(begun).take(count);
    among.minus(&first).take(count - first.len()).plus(&first)
}
