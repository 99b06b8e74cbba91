//! What a node knows of one branch of the tree, from the traffic that passes it.

use std::{mem, ops::Range, time::Duration};

use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;

use crate::message::{
    health::HealthOrders,
    orders::{Assignment, Command, Scope, Step},
    report::{Claims, Demand, Report},
};

/// A child with all below it, or the node itself.
#[derive(Debug)]
pub struct Branch {
    pub ranks: Range<u32>,
    pub turn: Turn,
    /// Stands in for its report while that is late.
    levels: Report,
    /// All that it has been dealt or has claimed, and has not heard to be saved. So every task that
    /// it queues, runs or holds is among them.
    tasks: RangeSet,
    /// The groups of the current wave that it has pairs of.
    groups: RangeSet,
}

/// Where a branch is in its round of report and answer.
#[derive(Debug)]
pub enum Turn {
    /// It has yet to report in this epoch.
    Unheard,
    /// It has been answered, and its next report is worth a short wait.
    Expected,
    /// A sum has gone without its report, first at this time.
    Late(Duration),
    /// It has been late for so long that it may be paused or cut off.
    Silent,
    /// Its report will be part of the next sum.
    Reported(Box<Report>),
    /// Its report is part of a sum that has yet to be answered.
    Summed { finished: RangeSet, demand: Demand },
}

impl Branch {
    pub fn new(ranks: Range<u32>) -> Self {
        let (levels, tasks, groups) = Default::default();
        Self { ranks, turn: Turn::Unheard, levels, tasks, groups }
    }

    /// Its part of a sum that is made now. It counts as silent once it is `patience` late.
    pub fn take_report(&mut self, now: Duration, patience: Duration) -> Report {
        self.turn = match mem::replace(&mut self.turn, Turn::Silent) {
            Turn::Reported(report) => return self.note(*report),
            Turn::Expected => Turn::Late(now),
            Turn::Late(since) if now < since + patience => Turn::Late(since),
            Turn::Unheard | Turn::Late(_) | Turn::Silent | Turn::Summed { .. } => {
                let silent = (self.ranks.start.into()..self.ranks.end.into()).into();
                let claims = Claims { reserve: self.reserve(), ..Claims::default() };
                return Report { claims, seen: u64::MAX, silent, ..Report::default() };
            }
        };
        self.levels.clone()
    }

    /// What it asked for in the last sum.
    pub fn demand(&self) -> Demand {
        if let Turn::Summed { demand, .. } = self.turn { demand } else { Demand::default() }
    }

    /// The reserve that it last asked for, which it may be using while it is late.
    pub fn reserve(&self) -> u64 {
        self.levels.claims.reserve
    }

    /// Completes its answer, if it was part of the last sum. It takes from `accepted` the tasks
    /// that it finished, so that no later branch has them accepted too.
    pub fn answer(
        &mut self,
        share: Assignment,
        accepted: &mut RangeSet,
        decided: &RangeSet,
    ) -> Option<Assignment> {
        let Turn::Summed { finished, .. } = &self.turn else { return None };
        let (own, dealt) = (finished.within(accepted), share.now.plus(&share.ahead));
        accepted.remove(&own);
        self.tasks.add(&own.plus(&dealt).minus(&self.tasks));
        let outstanding = &mut self.levels.claims.outstanding;
        *outstanding = outstanding.saturating_add(dealt.len());
        self.turn = Turn::Expected;
        Some(Assignment { accepted: own, decided: decided.within(&self.tasks), ..share })
    }

    fn note(&mut self, report: Report) -> Report {
        let Report { claims, step, .. } = &report;
        self.turn = Turn::Summed { finished: claims.finished.clone(), demand: claims.demand };
        self.levels = report.levels();
        self.tasks.add(&claims.inherited);
        self.groups.add(&step.groups);
        report
    }

    /// Its part of a command.
    pub fn pass(&mut self, command: &Command) -> Command {
        match command {
            Command::Settle { saved, consumed } => {
                let saved = self.tasks.within(saved);
                self.tasks.remove(&saved);
                Command::Settle { saved, consumed: consumed.clone() }
            }
            Command::Health(orders) => {
                let retries = self.addressed(&orders.retries);
                retries.iter().for_each(|(_, retry)| self.tasks.add(&retry.task.into()));
                Command::Health(HealthOrders { retries, ..orders.clone() })
            }
            Command::Step(step) => Command::Step(self.pass_step(step)),
            Command::Count(tasks) => Command::Count(self.tasks.within(tasks)),
            Command::Release(_) | Command::Forget(_) | Command::Save(_) => command.clone(),
        }
    }

    fn pass_step(&mut self, step: &Step) -> Step {
        match step {
            Step::Survey { stage, keys, unsaved, manifests, scans } => {
                self.groups = RangeSet::default();
                Step::Survey {
                    stage: *stage,
                    keys: keys.clone(),
                    unsaved: self.tasks.within(unsaved),
                    manifests: manifests.clone(),
                    scans: self.addressed(scans),
                }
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
