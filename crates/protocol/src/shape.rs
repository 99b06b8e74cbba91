//! How a job's stages, groups and units fit together.
//!
//! A *unit* is one producer of a stage's pairs: a map task for the first stage, and a group of the
//! stage before for each later one. A stage's *groups* are sets of units whose keys are reduced
//! apart from those of other groups. The last stage has one group, since its keys must come out in
//! order. So has every stage after the first, unless the plan's groups have names.

use std::{num::NonZeroUsize, ops::Range};

use anyhow::{Result, ensure};
use logstep_api::{Plan, Source, Stage};
use logstep_store::{
    ranges::{RangeSet, split_while},
    run::KeyRange,
};
use serde::{Deserialize, Serialize};

use crate::sequences::Sequences;

/// The size of the summary of a plan's own sequences.
const SEQUENCE_RANGES: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// With fewer groups, each would need most nodes to keep those busy.
const FEWEST_GROUPS_FOR_TEAMS: u64 = 4;

/// The numbering of a job's work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    tasks: u64,
    /// The first task of each group of the first stage.
    group_starts: Vec<u64>,
    sequences: Sequences,
    stages: u8,
    /// How many sources the nodes list. Most task numbers are then set aside, and never used.
    sources: u32,
    /// If the plan's groups have names, the number of stages that reduce each by itself. Otherwise 0.
    #[serde(default)]
    own_stages: u8,
}

/// What goes before a job's key where there are several groups, so that each group's keys lie
/// together.
pub type GroupPrefix = [u8; 4];

impl Shape {
    /// Checks a job's plan.
    pub fn of(plan: &Plan) -> Result<Self> {
        let Plan { tasks, ref groups, stages, .. } = *plan;
        ensure!(stages > 0, "the job's plan has no stage");
        ensure!(
            groups.is_sorted()
                && groups.first().is_none_or(|&first| first == 0)
                && groups.last().is_none_or(|&last| last <= tasks)
                && groups.len() < u32::MAX as usize,
            "the groups of the job's plan do not ascend from task 0 to at most {tasks}"
        );
        let borders = plan.sequences.iter().flat_map(|(run, _)| [run.start, run.end]);
        ensure!(
            borders.chain([tasks]).is_sorted(),
            "the sequences of the job's plan overlap, or do not ascend to at most task {tasks}"
        );
        let sequences = Sequences::summary(&plan.sequences, SEQUENCE_RANGES);
        let group_starts = if stages == 1 || groups.is_empty() { vec![0] } else { groups.clone() };
        let sources = plan.sources.len().try_into()?;
        let own_stages = if plan.group_names.is_empty() { 0 } else { stages - 1 };
        Ok(Self { tasks, group_starts, sequences, stages, sources, own_stages })
    }

    /// Whether a shape that was read from storage is one that a plan could have.
    pub fn is_well_formed(&self) -> bool {
        let Self { tasks, group_starts: groups, sequences, stages, sources, own_stages } =
            self.clone();
        let planned = Self::of(&Plan { groups, stages, ..Plan::new(tasks) });
        planned.is_ok_and(|it| Self { sequences, sources, own_stages, ..it } == *self)
            && own_stages < stages
            && (sources == 0 || reserved_for(sources).start == tasks)
    }

    /// Every stage, in order.
    pub fn stages(&self) -> impl DoubleEndedIterator<Item = Stage> + use<> {
        (0..self.stages).map(Stage)
    }

    /// Whether a stage's reducers write the output.
    pub fn is_last(&self, stage: Stage) -> bool {
        stage.next().0 >= self.stages
    }

    /// Whether the plan's groups have names.
    pub fn has_named_groups(&self) -> bool {
        self.own_stages > 0
    }

    /// The same numbering, for a job that goes on from work of an `earlier` shape. Keys that are saved
    /// without a [`GroupPrefix`] cannot be given one, so their stage stays a single group.
    #[must_use]
    pub fn following(self, earlier: &Self) -> Self {
        let is_alike =
            self.has_named_groups() && earlier.has_named_groups() && self.stages == earlier.stages;
        Self { own_stages: if is_alike { earlier.own_stages } else { self.own_stages }, ..self }
    }

    /// Whether a stage's pairs stay on storage once they are reduced, so that it can be reduced again.
    pub fn keeps_pairs_of(&self, stage: Stage) -> bool {
        self.is_last(stage) || stage == Stage::FIRST.next() && self.has_named_groups()
    }

    /// Whether a stage's reducers may append to files of the output. Those are recorded with the pairs
    /// that they emit, and so last only as long.
    pub fn may_append(&self, stage: Stage) -> bool {
        !self.is_last(stage) && self.keeps_pairs_of(stage.next())
    }

    /// Whether a stage has the groups of the first.
    pub fn has_groups(&self, stage: Stage) -> bool {
        stage == Stage::FIRST || stage.0 < self.own_stages
    }

    /// Whether it has groups that teams may each take by themselves: samples, or many of any kind.
    pub fn may_have_teams(&self) -> bool {
        self.has_named_groups() || self.group_starts.len() as u64 >= FEWEST_GROUPS_FOR_TEAMS
    }

    /// The number of sources that the nodes list.
    pub fn sources(&self) -> u32 {
        self.sources
    }

    /// Every number that a map task can have.
    pub fn tasks(&self) -> RangeSet {
        (0..self.tasks).into()
    }

    /// See [`Plan::sequences`].
    pub fn sequences(&self) -> &Sequences {
        &self.sequences
    }

    /// Every group of a stage.
    pub fn groups(&self, stage: Stage) -> RangeSet {
        (0..if self.has_groups(stage) { self.group_starts.len() as u64 } else { 1 }).into()
    }

    /// The units that feed some groups of a stage.
    pub fn units_of(&self, stage: Stage, groups: &RangeSet) -> RangeSet {
        match stage.previous() {
            None => groups.ranges().iter().map(|groups| self.tasks_of(groups.clone())).collect(),
            Some(_) if groups.is_empty() || self.has_groups(stage) => groups.clone(),
            Some(previous) => self.groups(previous),
        }
    }

    /// The groups of a stage all of whose units are among these.
    pub fn groups_within(&self, stage: Stage, units: &RangeSet) -> RangeSet {
        let all = self.groups(stage);
        let missing = self.units_of(stage, &all).minus(units);
        all.minus(&self.groups_fed_by(stage, &missing))
    }

    /// The groups of a stage that any of these units feed, with any empty groups between.
    pub fn groups_fed_by(&self, stage: Stage, units: &RangeSet) -> RangeSet {
        if !self.has_groups(stage) {
            return (0..u64::from(!units.is_empty())).into();
        }
        if stage != Stage::FIRST {
            return units.clone();
        }
        let mut rest = units.ranges();
        let next = || {
            let units = rest.split_off_first()?;
            let groups = self.group_of(units.start)..self.group_of(units.end - 1) + 1;
            // A group may have thousands of ranges, which add nothing.
            let end = self.tasks_of(groups.clone()).end;
            split_while(&mut rest, |units| units.end <= end);
            Some(groups)
        };
        std::iter::from_fn(next).collect()
    }

    /// The group of a map task.
    pub fn group_of(&self, task: u64) -> u64 {
        self.group_starts.partition_point(|&start| start <= task).saturating_sub(1) as u64
    }

    /// The tasks of some groups of the first stage.
    pub fn tasks_of(&self, groups: Range<u64>) -> Range<u64> {
        let start = |group| self.group_starts.get(group as usize).copied().unwrap_or(self.tasks);
        start(groups.start)..start(groups.end)
    }

    /// Whether a stage's keys start with a [`GroupPrefix`].
    pub fn has_prefix(&self, stage: Stage) -> bool {
        // A lone group that has a name may be joined by others.
        self.has_groups(stage) && (self.group_starts.len() > 1 || self.has_named_groups())
    }

    /// The group that a key of a stage belongs to.
    pub fn group_of_key(&self, stage: Stage, key: &[u8]) -> u64 {
        let prefix = key.first_chunk().filter(|_| self.has_prefix(stage));
        prefix.map_or(0, |prefix| u32::from_be_bytes(*prefix).into())
    }

    /// The narrowest range that holds all keys of some groups.
    pub fn keys_of(&self, stage: Stage, groups: &RangeSet) -> KeyRange {
        match (groups.first(), groups.last()) {
            (Some(first), Some(last)) if self.has_prefix(stage) => {
                KeyRange { from: prefix(first).into(), to: Some(prefix(last + 1).into()) }
            }
            _ => KeyRange::ALL,
        }
    }
}

/// The prefix of a group's keys.
pub fn prefix(group: u64) -> GroupPrefix {
    (group as u32).to_be_bytes()
}

/// The task numbers that are set aside for a source.
pub fn reserved_for(source: u32) -> Range<u64> {
    let first = u64::from(source) * Source::MAX_TASKS;
    first..first + Source::MAX_TASKS
}
