//! The first half of a tick: reports, added up on their way to the leader.

use std::time::Duration;

use logstep_store::ranges::RangeSet;
use serde::{Deserialize, Serialize};

use super::{
    answer::SaveAnswers,
    errand::ErrandReport,
    evidence::Evidence,
    health::HealthReport,
    record::Halt,
    team::{Askers, Holders, TeamReport},
    usage::Usage,
};
use crate::saved::listing::BatchResult;

/// What some nodes have to say since their last report.
///
/// A sum of reports need not cover every node, since a late report is left for a later sum. Fields
/// that tell of an event reach the leader exactly once. Fields that describe a state are repeated
/// on behalf of a late node: see [`Report::levels`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// About map tasks.
    pub claims: Claims,
    /// The sequence number of the last orders that all have obeyed, apart from the silent and the unheard.
    pub seen: u64,
    /// The ranks that have not been heard from for some time.
    pub silent: RangeSet,
    /// Other ranks, which have yet to make their first report in a revised view.
    pub unheard: RangeSet,
    /// From nodes that have finished a save.
    pub save: Option<SaveAnswers>,
    /// Nodes that are still at work on a save.
    pub saving: u32,
    /// About teams.
    pub teams: TeamReport,
    /// About errands.
    pub errands: ErrandReport,
    /// Batches of sources that they have listed.
    pub listed: Vec<BatchResult>,
    /// How full of unsaved pairs the fullest node is, in percent.
    pub fullest: u8,
    /// Whether the user wants the job to stop.
    pub stop: bool,
    /// Those whose hosts have been told to leave.
    pub leavers: Leavers,
    /// Why the job cannot go on.
    pub failure: Option<String>,
    /// What has failed, and what takes long.
    pub health: HealthReport,
    /// How fast their work goes.
    pub evidence: Evidence,
    /// Resources used, for the job's final report.
    pub usage: Usage,
}

/// What some nodes have done with their map tasks, and what they want.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Claims {
    /// Finished tasks, whose pairs count only if the leader accepts them.
    pub finished: RangeSet,
    /// Those of them that several nodes have finished.
    pub doubled: RangeSet,
    /// How long ago the oldest of them was finished, which may be several epochs.
    pub waited: Duration,
    /// Tasks that they have though this leader did not deal them: from an earlier epoch, or from
    /// their reserves.
    pub inherited: RangeSet,
    /// Tasks that were dealt, and are given back.
    pub returned: RangeSet,
    /// Accepted tasks whose pairs were in a damaged spill.
    pub lost: RangeSet,
    /// Tasks that have been running for much longer than most.
    pub overdue: RangeSet,
    /// How many tasks they have, running or queued.
    pub outstanding: u64,
    /// How many of those are overdue, or are queued behind ones that are.
    pub stuck: u64,
    /// The tasks that they ask for.
    pub demand: Demand,
    /// The same for each node, if the job [may have teams](crate::shape::Shape::may_have_teams).
    pub askers: Askers,
    /// In that case, whose the finished and the inherited tasks are.
    pub holders: Holders,
    /// How many tasks would keep them busy until a silent leader has been replaced.
    pub reserve: u64,
    /// Tasks run to their end, and the time that they took.
    pub timed: (u64, Duration),
}

/// Nodes that are to leave the job once their work is saved.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Leavers {
    /// How many they are.
    pub nodes: u32,
    /// Whether any of them holds unsaved tasks.
    pub hold_tasks: bool,
    /// Whether the leader is among them.
    pub include_leader: bool,
}

/// A number of tasks asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Demand {
    /// For threads that have nothing to do.
    pub now: u64,
    /// To keep the others busy until a later tick.
    pub ahead: u64,
}

impl Report {
    /// The fields that describe a state rather than an event. They are repeated in each sum while
    /// the next report is late.
    #[must_use]
    pub fn levels(&self) -> Self {
        let Self { seen, saving, leavers, fullest, .. } = *self;
        let Claims { outstanding, stuck, reserve, .. } = self.claims;
        let claims = Claims { outstanding, stuck, reserve, ..Claims::default() };
        let (silent, unheard) = (self.silent.clone(), self.unheard.clone());
        let health = HealthReport { delays: self.health.delays.clone(), ..HealthReport::default() };
        let (evidence, errands) = (self.evidence.levels(), self.errands.levels());
        let levels = Self { claims, health, evidence, errands, ..Self::default() };
        Self { seen, silent, unheard, saving, leavers, fullest, ..levels }
    }

    /// How the launch is to end, if the user has stopped it or all of its `nodes` are leaving.
    pub fn requested_halt(&self, nodes: u32) -> Option<Halt> {
        let deserted = (self.leavers.nodes >= nodes).then_some(Halt::Deserted);
        self.stop.then_some(Halt::Stopped).or(deserted)
    }

    /// Whether one of the job's `nodes` is known not to be leaving. Only then may others go, so that
    /// the last of them is there to record that the job has stopped.
    pub fn has_one_that_stays(&self, nodes: u32) -> bool {
        self.unheard.is_empty()
            && u64::from(self.leavers.nodes).saturating_add(self.silent.len()) < nodes.into()
    }

    /// Takes in the report of other nodes.
    pub fn add(&mut self, other: Self, seed: u64) {
        self.claims.add(other.claims);
        self.seen = self.seen.min(other.seen);
        self.silent.add(&other.silent);
        self.unheard.add(&other.unheard);
        self.saving = self.saving.saturating_add(other.saving);
        SaveAnswers::add(&mut self.save, other.save);
        self.teams.add(other.teams, seed);
        self.errands.add(other.errands);
        self.listed.extend(other.listed);
        self.fullest = self.fullest.max(other.fullest);
        self.stop |= other.stop;
        self.leavers.nodes = self.leavers.nodes.saturating_add(other.leavers.nodes);
        self.leavers.hold_tasks |= other.leavers.hold_tasks;
        self.leavers.include_leader |= other.leavers.include_leader;
        self.failure = self.failure.take().or(other.failure);
        self.health.add(other.health);
        self.evidence.add(other.evidence);
        self.usage.add(other.usage);
    }
}

impl Demand {
    /// Whether it is for no task.
    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    /// What is left of it once so many tasks are dealt, for `now` and `ahead`.
    #[must_use]
    pub fn less(self, now: u64, ahead: u64) -> Self {
        Self { now: self.now.saturating_sub(now), ahead: self.ahead.saturating_sub(ahead) }
    }

    fn add(&mut self, other: Self) {
        self.now = self.now.saturating_add(other.now);
        self.ahead = self.ahead.saturating_add(other.ahead);
    }
}

impl Claims {
    fn add(&mut self, other: Self) {
        self.doubled.add(&other.finished.within(&self.finished).plus(&other.doubled));
        self.finished.add(&other.finished);
        self.waited = self.waited.max(other.waited);
        self.inherited.add(&other.inherited);
        self.returned.add(&other.returned);
        self.lost.add(&other.lost);
        self.overdue.add(&other.overdue);
        self.outstanding = self.outstanding.saturating_add(other.outstanding);
        self.stuck = self.stuck.saturating_add(other.stuck);
        self.demand.add(other.demand);
        self.askers.add(other.askers);
        self.holders.add(other.holders);
        self.reserve = self.reserve.saturating_add(other.reserve);
        self.timed.0 = self.timed.0.saturating_add(other.timed.0);
        self.timed.1 = self.timed.1.saturating_add(other.timed.1);
    }
}
