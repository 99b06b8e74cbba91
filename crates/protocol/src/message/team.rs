//! What reports and orders say of *teams*: sets of nodes that take some groups through their waves by themselves.

use std::{collections::BTreeMap, ops::Range};

use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;
use serde::{Deserialize, Serialize};

use super::{answer::Answers, orders::Step, report::Demand};

/// Numbers the teams of an epoch. A node is in one at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TeamId(pub u32);

/// Whether a team has the cluster to itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Company {
    /// No other team is at work, and it mostly has all nodes. Its result has a manifest of its own.
    Alone,
    /// Other teams work beside it, and their results share a manifest.
    AmongOthers,
}

/// What the members of one team are to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TeamOrder {
    /// The team.
    pub team: TeamId,
    /// The ranks of its members in the view. Their *places* in the team count from 0, in the same order.
    pub ranks: RangeSet,
    /// Whether others work beside it.
    pub company: Company,
    /// Its next step. Without one it is disbanded.
    pub step: Option<TeamStep>,
}

/// A step of a team's wave. The ranks in it are places in the team.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TeamStep {
    /// Counts the team's steps, from 1. After a revision of the view, the latest is ordered once more.
    pub serial: u32,
    /// The step.
    pub step: Step,
}

/// What some nodes have to say of their teams.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TeamReport {
    /// Their answers, by the team and the serial number of its step.
    pub answers: BTreeMap<(TeamId, u32), Answers>,
    /// The teams in which a link has broken.
    pub broken: Vec<TeamId>,
}

/// The ranks that ask for tasks, by what they ask for. Idle nodes all ask alike, so thousands take a few bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Askers(BTreeMap<Demand, RangeSet>);

/// Who has tasks of which groups.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holders {
    /// Their ranks, by group.
    pub all: BTreeMap<u64, RangeSet>,
    /// The same for those that have had to spill some of the group's pairs.
    pub full: BTreeMap<u64, RangeSet>,
}

/// Tasks for one node, from the groups that are at home on it. See [`Assignment`](super::orders::Assignment).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deal {
    /// For its idle threads.
    pub now: RangeSet,
    /// To queue.
    pub ahead: RangeSet,
    /// To go on with should its next orders not come.
    pub reserve: RangeSet,
}

impl TeamOrder {
    /// The places in the team of those members that have some `ranks`.
    pub fn places_of(&self, ranks: &Range<u32>) -> Range<u32> {
        let place = |rank: u32| self.ranks.within(&(0..rank.into()).into()).len() as u32;
        place(ranks.start)..place(ranks.end)
    }
}

impl TeamReport {
    /// Takes in other nodes. `seed` decides which samples a sketch keeps.
    pub fn add(&mut self, other: Self, seed: u64) {
        for (step, more) in other.answers {
            let mut sum = self.answers.remove(&step);
            Answers::add(&mut sum, Some(more), seed);
            self.answers.extend(sum.map(|it| (step, it)));
        }
        self.broken.extend(other.broken);
    }
}

impl Askers {
    /// One node's.
    pub fn one(rank: Rank, demand: Demand) -> Self {
        Self(BTreeMap::from_iter((!demand.is_empty()).then(|| (demand, u64::from(rank.0).into()))))
    }

    /// Takes in other nodes.
    pub fn add(&mut self, other: Self) {
        unite(&mut self.0, other.0);
    }

    /// What each of so many `nodes` asks for, if anything.
    pub fn by_rank(&self, nodes: u32) -> BTreeMap<Rank, Demand> {
        let (all, mut demands) = (RangeSet::from(0..nodes.into()), Vec::new());
        for (&demand, ranks) in &self.0 {
            demands.extend(ranks.within(&all).iter().map(|rank| (Rank(rank as u32), demand)));
        }
        demands.into_iter().collect()
    }
}

impl Holders {
    /// One node's, which has tasks of these `groups`.
    pub fn one(rank: Rank, groups: &RangeSet) -> Self {
        let all = groups.iter().map(|group| (group, u64::from(rank.0).into())).collect();
        Self { all, full: BTreeMap::new() }
    }

    /// Takes in other nodes.
    pub fn add(&mut self, other: Self) {
        unite(&mut self.all, other.all);
        unite(&mut self.full, other.full);
    }
}

fn unite<K: Ord>(sets: &mut BTreeMap<K, RangeSet>, others: BTreeMap<K, RangeSet>) {
    others.into_iter().for_each(|(key, ranks)| sets.entry(key).or_default().add(&ranks));
}
