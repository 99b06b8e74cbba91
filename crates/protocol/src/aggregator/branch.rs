//! What a node knows of one branch of the tree, from the traffic that passes it.

use std::{collections::BTreeMap, mem, ops::Range, time::Duration};

use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;

use crate::message::{
    answer::Answer,
    errand::ErrandOrders,
    health::HealthOrders,
    orders::{Assignment, Command, Scope, Step},
    report::{Claims, Demand, Report},
    team::{Deal, TeamId, TeamOrder, TeamStep},
};

/// A child with its whole subtree, or the node itself.
#[derive(Debug)]
pub struct Branch {
    pub ranks: Range<u32>,
    pub turn: Turn,
    /// The part of its last report that describes a state, which is repeated while the next is
    /// late.
    levels: Report,
    /// The tasks that it has been dealt or has claimed, less those that it was told are saved. They
    /// include every task that it queues, runs or holds.
    tasks: RangeSet,
    /// The groups that it has pairs of, in the wave of each team that has been surveyed in this view.
    groups: BTreeMap<TeamId, RangeSet>,
}

/// Where a branch is in its round of report and answer.
#[derive(Debug)]
pub enum Turn {
    /// It has yet to report in this view.
    Unheard,
    /// It has been answered, and its next report is worth a short wait.
    Expected,
    /// Its report has missed a sum. This is when it first did.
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

    /// What the branch contributes to the sum that is being made: its report, or a stand-in if that
    /// is late. Once it is `patience` late, its ranks are reported as silent.
    pub fn take_report(&mut self, now: Duration, patience: Duration) -> Report {
        self.turn = match mem::replace(&mut self.turn, Turn::Silent) {
            Turn::Reported(report) => return self.note(*report),
            Turn::Unheard if now < patience => {
                (self.levels.unheard, self.levels.seen) = (self.rank_set(), u64::MAX);
                Turn::Unheard
            }
            Turn::Expected => Turn::Late(now),
            Turn::Late(since) if now < since + patience => Turn::Late(since),
            Turn::Unheard | Turn::Late(_) | Turn::Silent | Turn::Summed { .. } => {
                let silent = self.rank_set();
                let claims = Claims { reserve: self.reserve(), ..Claims::default() };
                return Report { claims, seen: u64::MAX, silent, ..Report::default() };
            }
        };
        self.levels.clone()
    }

    /// What it asked for in the last sum, less its share of these `deals`.
    pub fn demand_beyond(&self, deals: &[(Rank, Deal)]) -> Demand {
        let Turn::Summed { demand, .. } = self.turn else { return Demand::default() };
        let own = deals.iter().filter(|(rank, _)| self.ranks.contains(&rank.0));
        own.fold(demand, |left, (_, deal)| left.less(deal.now.len(), deal.ahead.len()))
    }

    /// Adds to its `share` of an assignment what is addressed to its ranks.
    pub fn with_its_own(
        &self,
        mut share: Assignment,
        deals: &[(Rank, Deal)],
        relieved: &RangeSet,
    ) -> Assignment {
        let (deals, relieved) = (addressed(&self.ranks, deals), relieved.within(&self.rank_set()));
        if self.ranks.len() > 1 {
            return Assignment { deals, relieved, ..share };
        }
        for (_, Deal { now, ahead, reserve }) in deals {
            share.now.add(&now);
            share.ahead.add(&ahead);
            share.reserve.add(&reserve);
        }
        share.pace.relief_due |= !relieved.is_empty();
        share
    }

    fn rank_set(&self) -> RangeSet {
        (self.ranks.start.into()..self.ranks.end.into()).into()
    }

    /// The reserve that it last asked for, which it may be using while it is late.
    pub fn reserve(&self) -> u64 {
        self.levels.claims.reserve
    }

    /// Completes the branch's assignment, if its report was in the last sum. The tasks that it
    /// finished are removed from `accepted`, so that a later branch's attempt at them is not
    /// accepted too.
    pub fn answer(
        &mut self,
        share: Assignment,
        accepted: &mut RangeSet,
        decided: &RangeSet,
    ) -> Option<Assignment> {
        let Turn::Summed { finished, .. } = &self.turn else { return None };
        let addressed = share.deals.iter().flat_map(|(_, deal)| [&deal.now, &deal.ahead]);
        let dealt: RangeSet = addressed.chain([&share.now, &share.ahead]).collect();
        let own = finished.within(accepted);
        accepted.remove(&own);
        self.tasks.add(&own.plus(&dealt).minus(&self.tasks));
        let outstanding = &mut self.levels.claims.outstanding;
        *outstanding = outstanding.saturating_add(dealt.len());
        self.turn = Turn::Expected;
        Some(Assignment { accepted: own, decided: decided.within(&self.tasks), ..share })
    }

    fn note(&mut self, report: Report) -> Report {
        let Report { claims, teams, .. } = &report;
        for ((team, _), answers) in &teams.answers {
            if let (Answer::Surveyed(survey), Some(own)) = (&answers.sum, self.groups.get_mut(team))
            {
                own.add(&survey.groups);
            }
        }
        self.turn = Turn::Summed { finished: claims.finished.clone(), demand: claims.demand };
        self.levels = report.levels();
        self.tasks.add(&claims.inherited);
        report
    }

    /// Its part of a command.
    pub fn pass(&mut self, command: &Command) -> Command {
        match command {
            Command::Settle { saved, consumed } => {
                let own = self.tasks.within(saved);
                self.tasks.remove(saved);
                Command::Settle { saved: own, consumed: consumed.clone() }
            }
            Command::Teams(orders) => {
                let own = self.rank_set();
                let orders = orders.iter().filter(|it| it.ranks.meets(&own));
                Command::Teams(orders.map(|it| self.pass_order(it)).collect())
            }
            Command::Health(orders) => {
                let retries = addressed(&self.ranks, &orders.retries);
                retries.iter().for_each(|(_, retry)| self.tasks.add(&retry.task.into()));
                Command::Health(HealthOrders { retries, ..orders.clone() })
            }
            Command::Remember(failures) => Command::Remember(addressed(&self.ranks, failures)),
            Command::Errands(ErrandOrders { dealt, recalled, manifests }) => {
                let dealt = addressed(&self.ranks, dealt);
                let manifests = if dealt.is_empty() { Vec::new() } else { manifests.clone() };
                Command::Errands(ErrandOrders { dealt, recalled: recalled.clone(), manifests })
            }
            Command::List(batches) => Command::List(addressed(&self.ranks, batches)),
            Command::Listed(ranks, listings) => {
                let ranks = ranks.within(&self.rank_set());
                let listings = if ranks.is_empty() { Vec::new() } else { listings.clone() };
                Command::Listed(ranks, listings)
            }
            Command::Release(_)
            | Command::Forget(_)
            | Command::Save(..)
            | Command::ResumeSave(_) => command.clone(),
        }
    }

    fn pass_order(&mut self, order: &TeamOrder) -> TeamOrder {
        let (team, places) = (order.team, order.places_of(&self.ranks));
        let step = order.step.as_ref().map(|TeamStep { serial, step }| TeamStep {
            serial: *serial,
            step: self.pass_step(team, &places, step),
        });
        if step.is_none() {
            self.groups.remove(&team);
        }
        TeamOrder { ranks: order.ranks.clone(), step, ..*order }
    }

    /// The part of a step that concerns those members of a `team` that have these `places`.
    fn pass_step(&mut self, team: TeamId, places: &Range<u32>, step: &Step) -> Step {
        match (step, self.groups.get_mut(&team)) {
            (Step::Survey { stage, keys, unsaved, manifests, scans, parts_ahead }, _) => {
                self.groups.insert(team, RangeSet::default());
                Step::Survey {
                    stage: *stage,
                    keys: keys.clone(),
                    unsaved: self.tasks.within(unsaved),
                    manifests: manifests.clone(),
                    scans: addressed(places, scans),
                    parts_ahead: addressed(places, parts_ahead),
                }
            }
            (Step::Sample(scope, resolution), Some(groups)) => {
                *groups = groups.within(&scope.groups);
                Step::Sample(Scope { groups: groups.clone(), ..scope.clone() }, *resolution)
            }
            (Step::Shuffle { splitters, bytes_per_pair, giants, held_for }, Some(groups)) => {
                Step::Shuffle {
                    splitters: splitters.needed_by(places, groups),
                    bytes_per_pair: *bytes_per_pair,
                    giants: giants.clone(),
                    held_for: *held_for,
                }
            }
            (Step::Sample(..) | Step::Shuffle { .. } | Step::Reduce { .. }, _) => step.clone(),
            (Step::Write { placements, bytes_per_pair }, _) => Step::Write {
                placements: addressed(places, placements),
                bytes_per_pair: *bytes_per_pair,
            },
            (&Step::Verify { ref reported, is_costly }, _) => {
                Step::Verify { reported: addressed(places, reported), is_costly }
            }
        }
    }
}

fn addressed<T: Clone>(ranks: &Range<u32>, items: &[(Rank, T)]) -> Vec<(Rank, T)> {
    items.iter().filter(|(rank, _)| ranks.contains(&rank.0)).cloned().collect()
}
