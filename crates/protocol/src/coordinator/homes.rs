//! Dealing by group: all tasks of a group that fits one node go to that node, its *home*.
//!
//! The node can then reduce the group as a [team](super::teams) by itself, and no pair crosses a link. Any other
//! group is *spread*: its tasks go to whoever asks, and it waits for a wave of all nodes. A home is only a
//! preference. The group is spread once any other node has a task of it, or would otherwise be idle.
//!
//! The throttle counts tasks. Those of open groups come first, so only as many groups are open as storage can feed.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
};

use logstep_api::Stage;
use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;

use crate::{
    members::Renumbering,
    message::{
        report::Demand,
        team::{Deal, Holders},
    },
    sequences::Sequences,
    shape::Shape,
};

/// If so many groups in a row are to be spread, the search for one that is not ends for this tick.
const LOOKAHEAD: usize = 64;

/// The homes of one epoch.
#[derive(Default)]
pub struct Homes {
    /// By group. Every unsaved task of it that counts is on that node.
    ranks: BTreeMap<u64, Rank>,
    /// The groups that can have none, since some task is elsewhere, or saved.
    spread: RangeSet,
    /// What each node has asked for in the last report.
    askers: BTreeMap<Rank, Demand>,
    /// Who has last been given a group. The turn goes down the ranks, so that the leader's comes last.
    last_given: Option<Rank>,
}

/// What there is to deal at one tick.
pub struct Stock<'a> {
    pub shape: &'a Shape,
    pub sequences: &'a Sequences,
    pub pending: &'a RangeSet,
    pub done: &'a RangeSet,
    /// Whether no more tasks will become known.
    pub is_all: bool,
    /// Whether a group that has not been begun may have a home.
    pub fits: &'a dyn Fn(u64) -> bool,
}

/// What has been dealt by group.
pub struct Dealt {
    pub deals: Vec<(Rank, Deal)>,
    /// The task numbers that no other node is to get.
    pub kept: RangeSet,
    /// What is left to deal to whoever asks.
    pub allowance: Demand,
}

/// One tick's dealing, so far.
struct Dealer<'a> {
    stock: &'a Stock<'a>,
    askers: BTreeMap<Rank, Demand>,
    allowance: Demand,
    deals: BTreeMap<Rank, Deal>,
    /// For each group with a home, how many tasks are left to deal, if any are.
    left: BTreeMap<u64, u64>,
    /// The homes of those groups.
    occupied: BTreeSet<Rank>,
}

impl Homes {
    pub fn is_empty(&self) -> bool {
        self.ranks.is_empty()
    }

    /// Those of some `groups` that have a home, by that.
    pub fn by_rank(&self, groups: &RangeSet) -> BTreeMap<Rank, RangeSet> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (&group, &rank) in groups.ranges().iter().flat_map(|it| self.ranks.range(it.clone())) {
            all.entry(rank).or_default().push(group..group + 1);
        }
        all.into_iter().map(|(rank, groups)| (rank, groups.into_iter().collect())).collect()
    }

    /// Keeps the homes that a revised view still has. Any other group may get a new one, unless claims spread it again.
    pub fn handle_revision(&mut self, ranks: &Renumbering) {
        let homes = self.ranks.iter().filter_map(|(&group, &rank)| Some((group, ranks.of(rank)?)));
        let last_given = self.last_given.and_then(|rank| ranks.of(rank));
        *self = Self { ranks: homes.collect(), last_given, ..Self::default() };
    }

    /// Leaves these groups to all nodes, for as long as the view lasts.
    pub fn spread(&mut self, groups: &RangeSet) {
        if !self.spread.covers(groups) {
            self.spread.add(groups);
            self.ranks.retain(|&group, _| !groups.contains(group));
        }
    }

    /// Takes who asks for tasks, and who has some. A group that one node has begun in an earlier epoch is at home
    /// there if it `fits`.
    pub fn handle_claims(
        &mut self,
        askers: BTreeMap<Rank, Demand>,
        holders: Holders,
        fits: impl Fn(u64) -> bool,
    ) {
        self.askers = askers;
        let mut elsewhere = Vec::new();
        for (group, rank) in holders.sole {
            match self.ranks.get(&group) {
                Some(&home) if home == rank => {}
                None if self.spread.contains(group) => {}
                None if fits(group) => _ = self.ranks.insert(group, rank),
                _ => elsewhere.push(group..group.saturating_add(1)),
            }
        }
        self.spread(&holders.spread.plus(&elsewhere.into_iter().collect()));
    }

    /// Deals up to an `allowance` of tasks: first of the groups that have homes, and then of new ones.
    pub fn deal(&mut self, stock: &Stock, allowance: Demand) -> Dealt {
        let (askers, (deals, left, occupied)) = (mem::take(&mut self.askers), Default::default());
        let mut dealer = Dealer { stock, askers, allowance, deals, left, occupied };
        self.ranks.iter().for_each(|(&group, &rank)| dealer.give(group, rank));

        // Spread groups take up memory until they are complete, so they go before any that is new.
        let of_spread = stock.shape.units_of(Stage::FIRST, &self.spread);
        let set_aside = dealer.set_aside(stock.pending.within(&of_spread).len());
        let unbegun = stock.pending.minus(&of_spread).minus(&self.tasks(stock.shape));
        let (mut set_aside, mut waiting) = (vec![set_aside], None);
        let (mut from, mut misfits) = (0, 0);
        while let Some(task) = unbegun.first_within(&(from..u64::MAX).into()) {
            let group = stock.shape.group_of(task);
            let tasks = tasks_of(group, stock.shape);
            // A garbled report may have given back tasks that the job does not have.
            if task >= tasks.end {
                break;
            }
            from = tasks.end;
            if !(stock.fits)(group) {
                set_aside.push(dealer.set_aside(unbegun.within(&tasks.into()).len()));
                misfits += 1;
                if misfits >= LOOKAHEAD && dealer.allowance.is_empty() {
                    break;
                }
            } else if let Some(rank) = dealer.next_home(self.last_given) {
                (self.last_given, misfits) = (Some(rank), 0);
                self.ranks.insert(group, rank);
                dealer.give(group, rank);
            } else {
                waiting = Some(unbegun.within(&(task..u64::MAX).into()));
                break;
            }
        }
        if stock.is_all && waiting.is_none() {
            self.spread(&dealer.groups_for_the_idle());
        }

        let deals = Vec::from_iter(dealer.deals);
        let add =
            |sum: Demand, it: Demand| Demand { now: sum.now + it.now, ahead: sum.ahead + it.ahead };
        let allowance = set_aside.into_iter().fold(dealer.allowance, add);
        Dealt { deals, kept: self.tasks(stock.shape).plus(&waiting.unwrap_or_default()), allowance }
    }

    /// The task numbers of the groups that have homes.
    pub fn tasks(&self, shape: &Shape) -> RangeSet {
        self.ranks.keys().map(|&group| tasks_of(group, shape)).collect()
    }
}

impl Dealer<'_> {
    /// Deals what is allowed of a group's pending tasks to its home, as far as that asks for them.
    fn give(&mut self, group: u64, home: Rank) {
        let Stock { shape, sequences, pending, done, .. } = self.stock;
        let mut tasks = pending.within(&tasks_of(group, shape).into());
        if tasks.is_empty() {
            return;
        }
        let deal = self.deals.entry(home).or_default();
        if let Some(asked) = self.askers.get_mut(&home) {
            let now = sequences.choose(
                &tasks,
                &RangeSet::default(),
                done,
                asked.now.min(self.allowance.now),
            );
            tasks.remove(&now);
            let ahead = sequences.queueable(&tasks).take(asked.ahead.min(self.allowance.ahead));
            tasks.remove(&ahead);
            for left in [asked, &mut self.allowance] {
                *left = left.less(now.len(), ahead.len());
            }
            deal.now.add(&now);
            deal.ahead.add(&ahead);
        }
        // A node that is out of touch could not get the cursors of a sequence.
        deal.reserve.add(&tasks.minus(sequences.tasks()));
        if !tasks.is_empty() {
            self.left.insert(group, tasks.len());
            self.occupied.insert(home);
        }
    }

    /// Keeps the allowance for so many `tasks` of spread groups.
    fn set_aside(&mut self, tasks: u64) -> Demand {
        let now = tasks.min(self.allowance.now);
        let ahead = (tasks - now).min(self.allowance.ahead);
        self.allowance = self.allowance.less(now, ahead);
        Demand { now, ahead }
    }

    /// The node that is to begin a new group, if one can. It is the `last` that did, or the next below. Idle
    /// threads come before queues.
    fn next_home(&self, last: Option<Rank>) -> Option<Rank> {
        let wanted = |it: &Demand| if self.allowance.now > 0 { it.now } else { it.ahead };
        let is_free =
            |(rank, asked): &(&Rank, &Demand)| wanted(asked) > 0 && !self.occupied.contains(rank);
        // Within a tick, a node takes groups until it has enough. A later tick begins with the next node.
        let top = last.map_or(u32::MAX, |it| it.0 + u32::from(self.deals.contains_key(&it)));
        let askers =
            self.askers.range(..Rank(top)).rev().chain(self.askers.range(Rank(top)..).rev());
        let mut askers = askers.take_while(|_| !self.allowance.is_empty());
        askers.find(is_free).map(|(&rank, _)| rank)
    }

    /// The groups that are to lose their homes, since threads are idle and no other task is left for them.
    fn groups_for_the_idle(&self) -> RangeSet {
        let mut largest = Vec::from_iter(self.left.iter().filter(|_| self.allowance.now > 0));
        largest.sort_by_key(|&(_, tasks)| Reverse(tasks));
        let mut idle = self.allowance.now;
        let needed = largest.into_iter().take_while(|&(_, &tasks)| {
            let before = idle;
            idle = idle.saturating_sub(tasks);
            before > 0
        });
        needed.map(|(&group, _)| group..group + 1).collect()
    }
}

fn tasks_of(group: u64, shape: &Shape) -> Range<u64> {
    shape.tasks_of(group..group + 1)
}
