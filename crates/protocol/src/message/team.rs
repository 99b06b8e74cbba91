//! What reports and orders say of *teams*: sets of nodes that take some groups through their waves by themselves.

use std::collections::{BTreeMap, btree_map::Entry};

use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;
use serde::{Deserialize, Serialize};

use super::{orders::Step, report::Demand};

/// Numbers the teams of an epoch. A node is in one at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TeamId(pub u32);

/// A step of one team's wave. The ranks in it are places in the team, and not in the view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TeamStep {
    /// The team.
    pub team: TeamId,
    /// Counts its steps, from 1. After a revision of the view, the latest is ordered once more.
    pub serial: u32,
    /// How many answers to it the leader has had.
    pub answered: u32,
    /// The step.
    pub step: Step,
}

/// The ranks that ask for tasks, by what they ask for. Idle nodes all ask alike, so thousands take a few bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Askers(BTreeMap<Demand, RangeSet>);

/// Who has tasks of which groups.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holders {
    /// The groups of which only one of these nodes has any.
    pub sole: BTreeMap<u64, Rank>,
    /// The groups of which several have some, or that a node has no room for.
    pub spread: RangeSet,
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

impl Askers {
    /// One node's.
    pub fn one(rank: Rank, demand: Demand) -> Self {
        Self(BTreeMap::from_iter((!demand.is_empty()).then(|| (demand, u64::from(rank.0).into()))))
    }

    /// Takes in other nodes.
    pub fn add(&mut self, other: Self) {
        other
            .0
            .into_iter()
            .for_each(|(demand, ranks)| self.0.entry(demand).or_default().add(&ranks));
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
        Self {
            sole: groups.iter().map(|group| (group, rank)).collect(),
            spread: RangeSet::default(),
        }
    }

    /// Takes in other nodes.
    pub fn add(&mut self, other: Self) {
        let mut shared = Vec::new();
        for (group, rank) in other.sole {
            match self.sole.entry(group) {
                Entry::Vacant(entry) => _ = entry.insert(rank),
                Entry::Occupied(entry) if *entry.get() == rank => {}
                Entry::Occupied(_) => shared.push(group..group.saturating_add(1)),
            }
        }
        self.spread.add(&other.spread.plus(&shared.into_iter().collect()));
        self.sole.retain(|&group, _| !self.spread.contains(group));
    }
}
