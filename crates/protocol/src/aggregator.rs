//! Where branches of the tree meet: reports are added up, and orders are split.
//!
//! A aggregator knows which tasks and groups each branch may have, from the traffic that passes it.
//! So a branch hears only of those, and its orders grow with its own size, not with the cluster's.

#[cfg(test)]
mod tests;

use std::{iter, mem, ops::Range};

use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::message::{
    orders::{Assignment, Command, Orders, Scope, Step},
    report::{Demand, Report},
};

/// What one node remembers of its branches, for one epoch.
#[derive(Debug)]
pub struct Aggregator {
    /// The node itself, and then each child with all below it. A leaf needs none.
    branches: Vec<Branch>,
}

#[derive(Debug, Default)]
struct Branch {
    ranks: Range<u32>,
    /// From its last report.
    finished: RangeSet,
    /// From its last report.
    demand: Demand,
    /// All that it has been dealt or has claimed, and has not heard to be saved. So every task that
    /// it queues, runs or holds is among them.
    tasks: RangeSet,
    /// The groups of the current wave that it has pairs of.
    groups: RangeSet,
}

impl Aggregator {
    /// For the node `me`, whose children head these ranks.
    pub fn new(me: Rank, children: &[Range<u32>]) -> Self {
        let own = (!children.is_empty()).then_some(me.0..me.0 + 1);
        let ranks = own.into_iter().chain(children.iter().cloned());
        Self { branches: ranks.map(|ranks| Branch { ranks, ..Branch::default() }).collect() }
    }

    /// Adds up the node's own report and one from each child.
    pub fn combine(
        &mut self,
        mut own: Report,
        children: impl IntoIterator<Item = Report>,
    ) -> Report {
        if let [first, others @ ..] = &mut self.branches[..] {
            first.note(&own);
            for (branch, report) in iter::zip(others, children) {
                branch.note(&report);
                own.add(report, branch.ranks.start.into());
            }
        }
        own
    }

    /// Splits the answer to the last sum into the node's own orders and those of each child. A task
    /// that several finished is accepted from the first alone.
    pub fn split(&mut self, orders: Orders) -> Vec<Orders> {
        if self.branches.is_empty() {
            return vec![orders];
        }
        let Assignment { mut accepted, now, ahead, decided, pace } = orders.assignment;
        let now = share_out(now, &self.branches, |demand| demand.now);
        let ahead = share_out(ahead, &self.branches, |demand| demand.ahead);
        let orders_for = |(branch, (now, ahead)): (&mut Branch, (RangeSet, _))| {
            let own = branch.finished.within(&accepted);
            accepted.remove(&own);
            branch.tasks.add(&now.plus(&ahead));
            let decided = decided.within(&branch.tasks);
            Orders {
                assignment: Assignment { accepted: own, now, ahead, decided, pace },
                commands: orders.commands.iter().map(|command| branch.pass(command)).collect(),
            }
        };
        self.branches.iter_mut().zip(iter::zip(now, ahead)).map(orders_for).collect()
    }

    /// All that it holds that can grow.
    pub fn sets(&self) -> impl Iterator<Item = &RangeSet> {
        self.branches.iter().flat_map(|branch| [&branch.finished, &branch.tasks, &branch.groups])
    }
}

impl Branch {
    fn note(&mut self, Report { claims, step, .. }: &Report) {
        (self.finished, self.demand) = (claims.finished.clone(), claims.demand);
        self.tasks.add(&claims.finished.plus(&claims.inherited).minus(&self.tasks));
        self.groups.add(&step.groups);
    }

    /// Its part of a command.
    fn pass(&mut self, command: &Command) -> Command {
        match command {
            Command::Settle { saved, consumed } => {
                let saved = self.tasks.within(saved);
                self.tasks.remove(&saved);
                Command::Settle { saved, consumed: consumed.clone() }
            }
            Command::Step(step) => Command::Step(self.pass_step(step)),
            Command::Forget(_) | Command::Save(_) | Command::Count(_) => command.clone(),
        }
    }

    fn pass_step(&mut self, step: &Step) -> Step {
        match step {
            Step::Survey { stage, keys, unsaved, saved } => {
                self.groups = RangeSet::default();
                let (unsaved, saved) = (self.tasks.within(unsaved), self.addressed(saved));
                Step::Survey { stage: *stage, keys: keys.clone(), unsaved, saved }
            }
            Step::Sample(Scope { stage, groups, keys }, resolution) => {
                self.groups = self.groups.within(groups);
                let (groups, keys) = (self.groups.clone(), keys.clone());
                Step::Sample(Scope { stage: *stage, groups, keys }, *resolution)
            }
            Step::Shuffle { splitters, bytes_per_pair, giants } => Step::Shuffle {
                splitters: splitters.needed_by(&self.ranks, &self.groups),
                bytes_per_pair: *bytes_per_pair,
                giants: giants.clone(),
            },
            Step::Reduce { .. } => step.clone(),
            Step::Verify(damage) => Step::Verify(self.addressed(damage)),
            Step::Assemble { write_id, assembly } => {
                Step::Assemble { write_id: *write_id, assembly: self.addressed(assembly) }
            }
        }
    }

    fn addressed<T: Clone>(&self, items: &[(Rank, T)]) -> Vec<(Rank, T)> {
        items.iter().filter(|(rank, _)| self.ranks.contains(&rank.0)).cloned().collect()
    }
}

/// Consecutive tasks for each branch, in proportion to what it asked for.
fn share_out(mut tasks: RangeSet, branches: &[Branch], asked: fn(Demand) -> u64) -> Vec<RangeSet> {
    // The limit keeps the products below from overflowing, whatever a peer sent.
    let asked = || branches.iter().map(|branch| u128::from(asked(branch.demand).min(1 << 48)));
    let (supply, total) = (u128::from(tasks.len()), asked().sum::<u128>().max(1));
    // When tasks are scarce, rounding decides who gets one, and it must not write request the same hosts.
    let luck =
        u128::from(xxh3_64(&(tasks.first().unwrap_or(0) ^ total as u64).to_le_bytes())) % total;
    let (mut so_far, mut given) = (0, 0);
    let share = |asked| {
        so_far += asked;
        let due = (supply * so_far + luck) / total;
        tasks.take((due - mem::replace(&mut given, due)) as u64)
    };
    asked().map(share).collect()
}
