//! One node's part in the tree: it adds up reports on their way to the leader, and splits orders on
//! their way down.
//!
//! A node sends one report, and sends the next only once orders have answered it. Its parent waits
//! only briefly for a report, and a late one goes into a later sum. So a silent node holds up only
//! the nodes below it. Commands are passed down even to a child whose report is late, so every node
//! gets all of them, in the order in which the leader gave them.
//!
//! A branch hears only of the tasks and groups that it may have, so its orders grow with its own
//! size and not with the cluster's.

mod branch;
mod failures;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, iter, mem, ops::Range, time::Duration};

use branch::{Branch, Turn};
use logstep_collective::{tree::FAN_OUT, view::Rank};
use logstep_store::ranges::RangeSet;
use logstep_timing::{EPOCH_COST, HICCUP, LATE_REPORT};
use xxhash_rust::xxh3::xxh3_64;

use crate::message::{
    answer::Answers,
    orders::{Assignment, Orders, ToChild},
    report::Report,
};

/// One node's part of the tree, for one view. Times are counted from the view's start.
#[derive(Debug)]
pub struct Aggregator {
    /// The node itself, and then each child.
    branches: Vec<Branch>,
    /// How many levels of the tree lie below this node. Each level waits longer than the one under
    /// it, so that a silent node does not make all its ancestors late.
    height: u32,
    /// How long a branch may be late before it counts as silent.
    patience: Duration,
    /// How long each level waits for the first reports.
    first_wait: Duration,
    /// When the next sum is due. `None` while the last sum has not been answered.
    due: Option<Duration>,
    pause: Duration,
}

impl Aggregator {
    /// For the node `me`. `children` holds the ranks of each child's subtree.
    pub fn new(me: Rank, children: &[Range<u32>], suspect_after: Duration) -> Self {
        let ranks = iter::once(me.0..me.0 + 1).chain(children.iter().cloned());
        let below: usize = children.iter().map(Range::len).sum();
        let patience = (suspect_after / 8).clamp(HICCUP, EPOCH_COST);
        Self {
            branches: ranks.map(Branch::new).collect(),
            height: below.checked_ilog(FAN_OUT as usize).map_or(0, |levels| levels + 1),
            patience,
            first_wait: patience,
            due: Some(Duration::ZERO),
            pause: Duration::ZERO,
        }
    }

    /// The same for a view that revises another. Teams are at work, and must not wait for other nodes' first reports.
    /// The leader itself holds back the tasks that those may have.
    #[must_use]
    pub fn without_a_first_wait(self) -> Self {
        Self { first_wait: LATE_REPORT, ..self }
    }

    /// Takes the report of the child with this index.
    pub fn handle_report(&mut self, child: usize, report: Report) {
        self.branches[child + 1].turn = Turn::Reported(Box::new(report));
    }

    /// When to make the next sum, unless the last has yet to be answered.
    ///
    /// Normally that is after the pause between ticks. If the node `is_ready`, which means that
    /// nothing more can happen on it before its next orders, the pause is skipped, and the sum is
    /// due as soon as every child has reported.
    pub fn poll_deadline(&self, is_ready: bool) -> Option<Duration> {
        let due = self.due?;
        let wait_for = |branch: &Branch| match branch.turn {
            // Wait longer for an epoch's first report. It names the tasks that the branch already
            // has, which the leader would otherwise deal again.
            Turn::Unheard => due.max(self.first_wait * self.height),
            Turn::Expected => due + self.pause.max(LATE_REPORT) * self.height,
            Turn::Reported(_) => Duration::ZERO,
            Turn::Late(_) | Turn::Silent | Turn::Summed { .. } => due,
        };
        let own = if is_ready { Duration::ZERO } else { due };
        Some(self.branches[1..].iter().map(wait_for).fold(own, Duration::max))
    }

    /// Adds up the node's own report and those of its children that have come.
    pub fn combine(&mut self, own: Report, now: Duration) -> Report {
        self.due = None;
        self.branches[0].turn = Turn::Reported(Box::new(own));
        let (patience, mut answers) = (self.patience, BTreeMap::<_, Vec<_>>::new());
        let mut reports = self.branches.iter_mut().map(|branch| {
            let mut report = branch.take_report(now, patience);
            for (step, more) in mem::take(&mut report.teams.answers) {
                answers.entry(step).or_default().push(more);
            }
            (report, u64::from(branch.ranks.start))
        });
        let (mut sum, seed) = reports.next().expect("the node itself is a branch");
        reports.for_each(|(report, seed)| sum.add(report, seed));
        let add_up = |(step, all)| Some((step, Answers::sum(all, seed)?));
        sum.teams.answers = answers.into_iter().filter_map(add_up).collect();
        failures::thin_out(&mut sum.health.failures);
        sum.health.limit_text();
        sum
    }

    /// Splits a message from the parent into the node's own share, followed by each child's, if
    /// there is anything for them. A task that several branches finished is accepted only from the
    /// first.
    pub fn split(&mut self, message: ToChild, now: Duration) -> Vec<Option<ToChild>> {
        let (sequence, assignments, commands) = match message {
            ToChild::Orders(Orders { sequence, assignment, commands }) => {
                self.pause = assignment.pace.bounded().pause;
                self.due = Some(now + self.pause);
                (sequence, self.split_assignment(assignment), commands)
            }
            ToChild::Commands(sequence, commands) => {
                (sequence, vec![None; self.branches.len()], commands)
            }
        };
        let message_for = |(branch, assignment): (&mut Branch, _)| {
            let commands: Vec<_> = commands.iter().map(|command| branch.pass(command)).collect();
            match assignment {
                Some(assignment) => {
                    Some(ToChild::Orders(Orders { sequence, assignment, commands }))
                }
                None => (!commands.is_empty()).then_some(ToChild::Commands(sequence, commands)),
            }
        };
        self.branches.iter_mut().zip(assignments).map(message_for).collect()
    }

    fn split_assignment(&mut self, whole: Assignment) -> Vec<Option<Assignment>> {
        let Assignment { mut accepted, now, ahead, reserve, decided, deals, relieved, pace } =
            whole;
        let unmet = |branch: &Branch| branch.demand_beyond(&deals);
        let now = share_out(now, &self.branches, |branch| unmet(branch).now);
        let ahead = share_out(ahead, &self.branches, |branch| unmet(branch).ahead);
        let reserve = share_out(reserve, &self.branches, Branch::reserve);
        let answer = |(branch, ((now, ahead), reserve)): (&mut Branch, _)| {
            let share = Assignment { now, ahead, reserve, pace, ..Assignment::default() };
            branch.answer(branch.with_its_own(share, &deals, &relieved), &mut accepted, &decided)
        };
        let shares = iter::zip(iter::zip(now, ahead), reserve);
        self.branches.iter_mut().zip(shares).map(answer).collect()
    }
}

/// Consecutive tasks for each branch, in proportion to what it asked for.
fn share_out(
    mut tasks: RangeSet,
    branches: &[Branch],
    asked: impl Fn(&Branch) -> u64,
) -> Vec<RangeSet> {
    // The limit keeps the products below from overflowing, whatever a peer sent.
    let asked = || branches.iter().map(|branch| u128::from(asked(branch).min(1 << 48)));
    let (supply, total) = (u128::from(tasks.len()), asked().sum::<u128>().max(1));
    // When tasks are scarce, rounding decides who gets one, and it must not favour the same hosts.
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
