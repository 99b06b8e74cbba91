//! The nodes' answers to a step, an errand or a save, added up on their way to the leader.

use std::{cmp::Ordering, iter, path::PathBuf, time::SystemTime};

use derive_more::Display;
use logstep_collective::{router::Audit, view::HostId};
use logstep_store::{
    ranges::RangeSet,
    run::{Flaw, KeySet, Resolution, Sketch},
};
use serde::{Deserialize, Serialize};

use super::usage::GroupCounters;
use crate::{
    appended::Fragment,
    file_names::WriteId,
    saved::{
        files::{Content, SavedPart, SavedRuns},
        intake::{Findings, Intake},
    },
};

/// The answers of some nodes to one [`Step`](super::orders::Step).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answers {
    /// How many nodes they are.
    pub nodes: u32,
    /// What their answers add up to.
    pub sum: Answer,
}

/// What came of a step or an errand. Trouble on any node outweighs the results of the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// A wave's pairs are gathered.
    Surveyed(Survey),
    /// A weighted sample of the keys, which is to be kept at this resolution.
    Sampled(Sketch, Resolution),
    /// The pairs are with their reducers, or the fragments are in their files.
    Shuffled(Shuffled),
    /// The result of a wave is durable, but for any fragments.
    Reduced {
        /// The pairs for the next stage.
        saved_runs: SavedRuns,
        /// What was appended to files of the output along with those.
        fragments: Vec<Fragment>,
        /// Or, from the last stage, the parts of the output.
        parts: Vec<SavedPart>,
        /// Whether some keys were left, since the job is stopping.
        has_more: bool,
    },
    /// The nodes have held some readings against their files.
    Audited(Findings),
    /// These are in the output folder.
    Assembled(Vec<Content>),
    /// These files of a sealed folder are sound, and have these dates.
    Checked(Vec<(String, SystemTime)>),
    /// What has become of some parcels.
    Delivered(Vec<(u32, Arrival)>),
    /// The nodes have tried something whose outcome the leader need not know.
    Done,
    /// The nodes have looked for damage.
    Verified(Opinions),
    /// These files seem damaged.
    Damaged(Vec<Damage>),
    /// These groups are [bad](logstep_api::BadGroup), each for its reason.
    BadGroups(Vec<(u32, String)>),
    /// A node could not do it, for this reason.
    Failed(String),
    /// The nodes have answered different steps, which only a bug can cause.
    Mismatched,
}

/// What has become of a [`Parcel`](super::orders::Parcel).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Arrival {
    /// It is in place and durable, or one like it is. That one's list of checksums has this CRC.
    InPlace(u64),
    /// Something is in its way, as this message says.
    Refused(String),
    /// Its last check has found this damage.
    Damaged(String),
}

/// The pairs that some nodes bring to a wave.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    /// The unsaved tasks that they come from.
    pub tasks: UsedTasks,
    /// How many pieces of the wave's manifests they took. The leader checks that none was missed.
    pub pieces: u64,
    /// The groups that they belong to.
    pub groups: RangeSet,
    /// About a thousand of their keys, with weights.
    pub sketch: Sketch,
    /// How many bytes of the wave each of their threads has room for, on the node with the least.
    pub room: u64,
    /// The keys of the parts in the manifests that they were to read.
    pub reduced: KeySet,
}

/// What some nodes moved in a shuffle.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shuffled {
    /// What they sent.
    pub sent: Audit,
    /// What they received.
    pub received: Audit,
    /// The bytes that each received.
    pub loads: Vec<u64>,
}

/// What some hosts think of files that were reported as damaged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Opinions {
    /// Where they found the same.
    pub damaged: Vec<Damage>,
    /// The files that they found sound, each with the host that did.
    pub sound: Vec<(HostId, String)>,
}

/// The answers of some nodes to a save.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SaveAnswers {
    /// The save.
    pub id: WriteId,
    /// How many nodes they are.
    pub nodes: u32,
    /// Whether any of them has left tasks for a later save.
    pub has_more: bool,
    /// The tasks that they saved and their pairs, or why one of the nodes could not.
    pub saved: Result<(UsedTasks, SavedRuns), String>,
}

/// The unsaved tasks whose pairs some nodes used.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UsedTasks {
    /// The tasks.
    pub set: RangeSet,
    /// The sum of each node's count. It exceeds the size of the set if a task was used twice.
    count: u64,
    /// What they have read. Its own set is left empty, since it would double the size of a message.
    intake: Intake,
    /// Those that have been saved meanwhile, and their receipts with them.
    saved: RangeSet,
    /// What the job has counted in them.
    pub counted: GroupCounters,
}

/// One host's report that a file is damaged.
#[derive(Clone, Debug, Serialize, Deserialize, Display)]
#[display("{} is damaged: {flaw}", folder.join(file).display())]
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

impl Answers {
    /// One node's.
    pub fn one(answer: Answer) -> Self {
        Self { nodes: 1, sum: answer }
    }

    /// Takes the sum, once `all` has that of so many `nodes`. The others may wait in vain for one that has failed.
    pub fn take_if_over(all: &mut Option<Self>, nodes: u32) -> Option<Answer> {
        Some(all.take_if(|it| it.nodes >= nodes || matches!(it.sum, Answer::Failed(_)))?.sum)
    }

    /// Adds up several. Fine sketches are large, so they are added in one pass.
    pub fn sum(all: Vec<Self>, seed: u64) -> Option<Self> {
        let sketches = all.iter().map(|answers| match &answers.sum {
            Answer::Sampled(sketch, _) => Some(sketch),
            _ => None,
        });
        if let (Some(sketches), [Self { sum: Answer::Sampled(_, resolution), .. }, _, ..]) =
            (sketches.collect::<Option<Vec<_>>>(), &all[..])
        {
            let nodes = all.iter().fold(0, |sum: u32, it| sum.saturating_add(it.nodes));
            let sketch = Sketch::sum(&sketches, *resolution, seed);
            return Some(Self { nodes, sum: Answer::Sampled(sketch, *resolution) });
        }
        let mut sum = None;
        iter::zip(all, 0..).for_each(|(more, at)| Self::add(&mut sum, Some(more), seed << 8 | at));
        sum
    }

    /// Adds `more` to `all`. `seed` decides which samples a sketch keeps.
    pub fn add(all: &mut Option<Self>, more: Option<Self>, seed: u64) {
        *all = match (all.take(), more) {
            (Some(a), Some(b)) => {
                Some(Self { nodes: a.nodes.saturating_add(b.nodes), sum: a.sum.plus(b.sum, seed) })
            }
            (a, b) => a.or(b),
        };
    }
}

impl Answer {
    /// The sum of two. `seed` decides which samples a sketch keeps.
    #[must_use]
    pub fn plus(self, other: Self, seed: u64) -> Self {
        use Answer::*;
        match (self, other) {
            (Failed(why), _) | (_, Failed(why)) => Failed(why),
            (Damaged(a), Damaged(b)) => Damaged(joined(a, b)),
            (Damaged(files), _) | (_, Damaged(files)) => Damaged(files),
            (BadGroups(a), BadGroups(b)) => BadGroups(joined(a, b)),
            (BadGroups(groups), _) | (_, BadGroups(groups)) => BadGroups(groups),
            (Surveyed(a), Surveyed(b)) => Surveyed(Survey {
                tasks: a.tasks.plus(&b.tasks),
                pieces: a.pieces.saturating_add(b.pieces),
                groups: a.groups.plus(&b.groups),
                sketch: add_sketches(&a.sketch, &b.sketch, None, seed),
                room: a.room.min(b.room),
                reduced: a.reduced.plus(b.reduced),
            }),
            (Sampled(a, resolution), Sampled(b, _)) => {
                Sampled(a.plus(&b, resolution, seed), resolution)
            }
            (Shuffled(mut a), Shuffled(b)) => {
                a.sent += b.sent;
                a.received += b.received;
                a.loads.extend(b.loads);
                Shuffled(a)
            }
            (
                Reduced { mut saved_runs, fragments, parts, has_more },
                Reduced { saved_runs: runs, fragments: others, parts: more, has_more: theirs },
            ) => {
                saved_runs.append(runs);
                Reduced {
                    saved_runs,
                    fragments: joined(fragments, others),
                    parts: joined(parts, more),
                    has_more: has_more || theirs,
                }
            }
            (Assembled(a), Assembled(b)) => Assembled(joined(a, b)),
            (Checked(a), Checked(b)) => Checked(joined(a, b)),
            (Audited(a), Audited(b)) => Audited(a.plus(b)),
            (Delivered(a), Delivered(b)) => Delivered(joined(a, b)),
            (Done, Done) => Done,
            (Verified(a), Verified(b)) => Verified(Opinions {
                damaged: joined(a.damaged, b.damaged),
                sound: joined(a.sound, b.sound),
            }),
            _ => Mismatched,
        }
    }
}

impl SaveAnswers {
    /// Adds `more` to `all`. Answers to an earlier save came too late, and are dropped.
    pub fn add(all: &mut Option<Self>, more: Option<Self>) {
        *all = match (all.take(), more) {
            (Some(a), Some(b)) => Some(match a.id.cmp(&b.id) {
                Ordering::Less => b,
                Ordering::Equal => a.plus(b),
                Ordering::Greater => a,
            }),
            (a, b) => a.or(b),
        };
    }

    fn plus(self, other: Self) -> Self {
        let saved = self.saved.and_then(|(tasks, mut runs)| {
            let (more_tasks, more_runs) = other.saved?;
            runs.append(more_runs);
            Ok((tasks.plus(&more_tasks), runs))
        });
        let (nodes, has_more) =
            (self.nodes.saturating_add(other.nodes), self.has_more || other.has_more);
        Self { id: self.id, nodes, has_more, saved }
    }
}

impl UsedTasks {
    /// One node's.
    pub fn new(set: RangeSet, intake: Intake, counted: GroupCounters) -> Self {
        let (saved, intake) =
            (set.minus(&intake.tasks), Intake { tasks: RangeSet::default(), ..intake });
        Self { count: set.len(), set, intake, saved, counted }
    }

    /// What they have read.
    pub fn intake(&self) -> Intake {
        Intake { tasks: self.set.minus(&self.saved), ..self.intake.clone() }
    }

    /// Whether the nodes used each of these tasks once, and no other.
    pub fn are_exactly(&self, tasks: &RangeSet) -> bool {
        self.set == *tasks && self.count == tasks.len()
    }

    fn plus(mut self, other: &Self) -> Self {
        self.counted.add(&other.counted);
        Self {
            counted: self.counted,
            set: self.set.plus(&other.set),
            count: self.count.saturating_add(other.count),
            intake: self.intake.plus(&other.intake),
            saved: self.saved.plus(&other.saved),
        }
    }
}

impl From<RangeSet> for UsedTasks {
    /// One node's, if they have no receipts.
    fn from(set: RangeSet) -> Self {
        Self::new(set.clone(), Intake { tasks: set, ..Intake::default() }, <_>::default())
    }
}

/// The sum of two sketches: at `resolution`, or else just fine enough to see where a wave may end.
pub fn add_sketches(a: &Sketch, b: &Sketch, resolution: Option<Resolution>, seed: u64) -> Sketch {
    let rough =
        || Resolution { stride: a.weight().saturating_add(b.weight()) >> 10, max_bytes: 64 << 10 };
    a.plus(b, resolution.unwrap_or_else(rough), seed)
}

fn joined<T>(mut first: Vec<T>, second: Vec<T>) -> Vec<T> {
    first.extend(second);
    first
}
