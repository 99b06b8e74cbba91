//! The first half of a tick: reports, added up on their way to the leader.

use std::{cmp::Ordering, fmt, path::PathBuf, time::Duration};

use logstep_collective::{
    router::Audit,
    view::{HostId, Rank},
};
use logstep_store::{
    ranges::RangeSet,
    run::{Flaw, Resolution, Sketch},
};
use serde::{Deserialize, Serialize};

use super::{health::HealthReport, usage::Usage};
use crate::{
    file_names::WriteId,
    saved::{
        files::{Content, SavedPart, SavedRuns},
        listing::BatchResult,
    },
};

/// What some nodes have to say since their last report.
///
/// A sum of reports need not cover every node, since a late report is left for a later sum. Fields
/// that tell of an event reach the leader exactly once. Fields that describe a state are repeated
/// on behalf of a late node: see [`Report::levels`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// About map tasks.
    pub claims: Claims,
    /// The sequence number of the last orders that all have obeyed, apart from the silent.
    pub seen: u64,
    /// The ranks that have not been heard from for some time.
    pub silent: RangeSet,
    /// From nodes that have finished a save.
    pub save: Answer,
    /// The save that `save` answers. Answers to an earlier save came too late, and are dropped.
    pub save_id: WriteId,
    /// Nodes that are still at work on a save.
    pub saving: u32,
    /// From nodes that have finished the current step of a wave or of the output.
    pub step: Answer,
    /// Batches of sources that they have listed.
    pub listed: Vec<BatchResult>,
    /// How full of unsaved pairs the fullest node is, in percent.
    pub fullest: u8,
    /// Nodes whose host is still loading the shared files.
    pub loading: u32,
    /// Whether the user wants the job to stop.
    pub stop: bool,
    /// Why the job cannot go on.
    pub failure: Option<String>,
    /// What has failed, and what takes long.
    pub health: HealthReport,
    /// Resources used, for the job's final report.
    pub usage: Usage,
}

/// What some nodes have done with their map tasks, and what they want.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Claims {
    /// Finished tasks, whose pairs count only if the leader accepts them.
    pub finished: RangeSet,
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
    /// The tasks that they ask for.
    pub demand: Demand,
    /// How many tasks would keep them busy until a silent leader has been replaced.
    pub reserve: u64,
    /// Tasks run to their end, and the time that they took.
    pub timed: (u64, Duration),
    /// Nodes that take far longer over a task than the others do.
    pub slow: Vec<Rank>,
}

/// A number of tasks asked for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Demand {
    /// For threads that have nothing to do.
    pub now: u64,
    /// To keep the others busy until a later tick.
    pub ahead: u64,
}

/// The combined results of a step or a save on some nodes. Each kind of command fills only a few of
/// the fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// How many nodes' results are combined here.
    pub nodes: u32,
    /// The unsaved tasks whose pairs they used.
    pub tasks: RangeSet,
    /// The sum of each node's count of those tasks. It exceeds the size of `tasks` if a task was
    /// used twice.
    pub task_count: u64,
    /// How many pieces of a survey's manifests they took. The leader checks that none was missed.
    pub piece_count: u64,
    /// The groups that they have pairs of. Only the answer to a survey has any.
    pub groups: RangeSet,
    /// A weighted sample of their keys.
    pub sketch: Sketch,
    /// The resolution to keep the sketch at. Without one it keeps to about a thousand samples.
    pub resolution: Option<Resolution>,
    /// What they sent in a shuffle.
    pub sent: Audit,
    /// What they received.
    pub received: Audit,
    /// The bytes that each received.
    pub loads: Vec<u64>,
    /// The pairs that they made durable.
    pub saved_runs: SavedRuns,
    /// The parts that they made durable.
    pub parts: Vec<SavedPart>,
    /// What they put in the output folder.
    pub assembled: Vec<Content>,
    /// Whether any has left some of its share in publishing to the leader.
    pub has_left_work: bool,
    /// Files that they found damaged. If there are any, the other fields are not to be used.
    pub damaged: Vec<Damage>,
    /// Files that they were asked to verify and found sound, each with the host that did.
    pub sound: Vec<(HostId, String)>,
    /// Why one of them could not do it.
    pub failure: Option<String>,
}

/// One host's report that a file is damaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Damage {
    /// The file, as records name it.
    pub file: String,
    /// The folder that this name is relative to.
    pub folder: PathBuf,
    /// What is wrong with it.
    pub flaw: Flaw,
    /// The host that says so.
    pub seen_by: HostId,
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} is damaged: {}", self.folder.join(&self.file).display(), self.flaw)
    }
}

impl Report {
    /// The fields that describe a state rather than an event. They are repeated in each sum while
    /// the next report is late.
    #[must_use]
    pub fn levels(&self) -> Self {
        let Self { seen, saving, fullest, loading, .. } = *self;
        let Claims { outstanding, reserve, .. } = self.claims;
        let slow = self.claims.slow.clone();
        let claims = Claims { outstanding, reserve, slow, ..Claims::default() };
        let silent = self.silent.clone();
        let health = HealthReport { delays: self.health.delays.clone(), ..HealthReport::default() };
        Self { claims, health, seen, silent, saving, fullest, loading, ..Self::default() }
    }

    /// Takes in the report of other nodes.
    pub fn add(&mut self, other: Self, seed: u64) {
        self.claims.add(other.claims);
        self.seen = self.seen.min(other.seen);
        self.silent.add(&other.silent);
        match other.save_id.cmp(&self.save_id) {
            Ordering::Less => {}
            Ordering::Equal => self.save.add(other.save, seed),
            Ordering::Greater => (self.save, self.save_id) = (other.save, other.save_id),
        }
        self.saving = self.saving.saturating_add(other.saving);
        self.step.add(other.step, seed);
        self.listed.extend(other.listed);
        self.fullest = self.fullest.max(other.fullest);
        self.loading = self.loading.saturating_add(other.loading);
        self.stop |= other.stop;
        self.failure = self.failure.take().or(other.failure);
        self.health.add(other.health);
        self.usage.add(other.usage);
    }
}

impl Demand {
    fn add(&mut self, other: Self) {
        self.now = self.now.saturating_add(other.now);
        self.ahead = self.ahead.saturating_add(other.ahead);
    }
}

impl Claims {
    fn add(&mut self, other: Self) {
        self.finished.add(&other.finished);
        self.waited = self.waited.max(other.waited);
        self.inherited.add(&other.inherited);
        self.returned.add(&other.returned);
        self.lost.add(&other.lost);
        self.overdue.add(&other.overdue);
        self.outstanding = self.outstanding.saturating_add(other.outstanding);
        self.demand.add(other.demand);
        self.reserve = self.reserve.saturating_add(other.reserve);
        self.timed.0 = self.timed.0.saturating_add(other.timed.0);
        self.timed.1 = self.timed.1.saturating_add(other.timed.1);
        self.slow.extend(other.slow);
    }
}

impl Answer {
    /// One node's answer, for a command in which it used the unsaved pairs of these tasks.
    pub fn using(tasks: RangeSet) -> Self {
        Self { nodes: 1, task_count: tasks.len(), tasks, ..Self::default() }
    }

    /// Whether the nodes used each of these tasks once, and no other.
    pub fn used_exactly(&self, tasks: &RangeSet) -> bool {
        self.tasks == *tasks && self.task_count == tasks.len()
    }

    /// Takes in the answer of other nodes.
    pub fn add(&mut self, other: Self, seed: u64) {
        if other.nodes == 0 {
            return;
        }
        self.nodes = self.nodes.saturating_add(other.nodes);
        self.tasks.add(&other.tasks);
        self.task_count = self.task_count.saturating_add(other.task_count);
        self.piece_count = self.piece_count.saturating_add(other.piece_count);
        self.groups.add(&other.groups);
        self.resolution = self.resolution.or(other.resolution);
        self.sketch = add_sketches(&self.sketch, &other.sketch, self.resolution, seed);
        self.sent += other.sent;
        self.received += other.received;
        self.loads.extend(other.loads);
        self.saved_runs.append(other.saved_runs);
        self.parts.extend(other.parts);
        self.assembled.extend(other.assembled);
        self.has_left_work |= other.has_left_work;
        self.damaged.extend(other.damaged);
        self.sound.extend(other.sound);
        self.failure = self.failure.take().or(other.failure);
    }
}

/// The sum of two sketches: at `resolution`, or else just fine enough to see where a wave may end.
pub fn add_sketches(a: &Sketch, b: &Sketch, resolution: Option<Resolution>, seed: u64) -> Sketch {
    let rough =
        || Resolution { stride: a.weight().saturating_add(b.weight()) >> 10, max_bytes: 64 << 10 };
    a.plus(b, resolution.unwrap_or_else(rough), seed)
}
