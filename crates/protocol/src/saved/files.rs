//! What a phase leaves on shared storage.

use std::{ops::Range, time::Duration};

use logstep_api::Stage;
use logstep_collective::view::NodeId;
use logstep_store::{
    ranges::RangeSet,
    run::{Extent, KeyRange, StoredRun},
    sum::Sum,
};
use serde::{Deserialize, Serialize};

use crate::{
    file_names::WriteId,
    message::usage::GroupCounters,
    run_set::{HasUnits, RunSet},
    saved::{intake::Intake, listing::Listing},
};

/// How many of the nodes' loads are kept for the job's report.
const LOADS: usize = 129;

/// What one phase is to do to the saved work. The log records it as an [`Entry`].
///
/// [`Entry`]: crate::saved::entry::Entry
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    /// The pairs of these tasks are on storage.
    Mapped {
        /// The command that saved them.
        write_id: WriteId,
        /// The tasks, including any that emitted nothing.
        tasks: RangeSet,
        /// Their pairs.
        saved_runs: SavedRuns,
        /// The tasks of nodes that did not answer in time.
        left_out: RangeSet,
        /// What the tasks have read.
        intake: Intake,
        /// What the job has counted in them.
        counted: GroupCounters,
    },
    /// These sources are listed.
    Listed(Vec<Listing>),
    /// A range of keys is reduced.
    Reduced(Box<Reduced>),
    /// Some ranges of the last stage are reduced, though their wave has not ended.
    Parts {
        /// Names the manifest.
        write_id: WriteId,
        /// There is at least one.
        parts: Vec<SavedPart>,
    },
    /// These files are damaged, and what was in them is to be made again.
    Discarded(Vec<String>),
    /// What waves have made of a group that is reduced in part is given up, so that other groups can have theirs.
    Abandoned {
        /// Any but the last.
        stage: Stage,
        /// The group.
        group: u64,
    },
    /// The folders of these groups are in place, and durable. Each comes with the CRC of its list of checksums.
    Delivered(Vec<(u32, u64)>),
}

/// The result of one wave, or of several teams' waves in one stage.
#[derive(Clone, Debug, PartialEq)]
pub struct Reduced {
    /// The command that reduced it.
    pub write_id: WriteId,
    /// See [`Manifest::team_writes`](crate::saved::manifest::Manifest::team_writes).
    pub team_writes: RangeSet,
    /// The stage whose keys were reduced.
    pub stage: Stage,
    /// Their groups.
    pub groups: RangeSet,
    /// The key at which the next wave goes on, if this one covered only part of a single group.
    pub until: Option<Vec<u8>>,
    /// The pairs for the next stage.
    pub saved_runs: SavedRuns,
    /// The files of the output that were written along with those.
    pub appended: Vec<AppendedFile>,
    /// Or, from the last stage, the parts of the output.
    pub parts: Vec<SavedPart>,
    /// What the unsaved tasks among those of its groups have read.
    pub intake: Intake,
    /// What the job has counted in the tasks that were unsaved as the wave started.
    pub counted: GroupCounters,
    /// How it went.
    pub measures: WaveMeasures,
}

/// Pairs on storage.
pub type SavedRuns = RunSet<SavedPiece, String>;

/// A stored run, and which of its records count.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedPiece {
    /// The run.
    pub run: StoredRun,
    /// The units that count.
    pub units: RangeSet,
    /// The node that wrote it, which may still have the records in memory.
    pub writer: NodeId,
}

/// What some calls of the last reducer wrote on one node. Their keys are consecutive.
///
/// It holds only sums and references, so its size depends on neither the bytes nor the notes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedPart {
    /// All keys that those calls have reduced. A part of 0.2.0 or before does not say, and precedes any that does.
    #[serde(default)]
    pub keys: Option<KeyRange>,
    /// Its bytes, in order.
    pub bodies: Vec<Body>,
    /// The reducers' [notes](logstep_api::Part::note) merged into one, unless that is empty.
    pub note: Option<InPack>,
    /// Their named outputs, each with its path within the output folder.
    pub named: Vec<(String, Content)>,
}

/// What one wave has [appended](logstep_api::Context::append_output) to a file of the output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AppendedFile {
    /// The group whose reducers made it.
    pub group: u64,
    /// Its path within the output folder.
    pub name: String,
    /// Where it is saved.
    pub content: Content,
    /// See [`Context::note_output`](logstep_api::Context::note_output).
    #[serde(default)]
    pub note: Vec<u8>,
}

/// Where the bytes of a part lie.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// In a file of their own, which can be linked into the output.
    File(Content),
    /// In a pack, among the bytes of other parts.
    Packed {
        /// The list of their extents, which are in the same pack.
        table: InPack,
        /// How many there are.
        bytes: u64,
    },
    /// As [`Packed`](Self::Packed), but only some of them.
    Stretch {
        /// The list of the whole part's extents.
        table: InPack,
        /// Which of its bytes.
        range: Range<u64>,
    },
}

/// One extent of a pack.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InPack {
    /// The pack's name.
    pub pack: String,
    /// The extent.
    pub extent: Extent,
}

/// A file, or a stretch of one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Content {
    /// The file's name.
    pub file: String,
    /// Where the stretch starts.
    pub offset: u64,
    /// Its size and checksum.
    pub sum: Sum,
}

/// How a wave went, for the report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WaveMeasures {
    /// Weighing keys and cutting ranges.
    pub planning: Duration,
    /// Moving the pairs.
    pub shuffling: Duration,
    /// Reducing them and writing the result.
    pub reducing: Duration,
    /// The bytes of all pairs.
    pub bytes: u64,
    /// The nodes that there were.
    pub nodes: u32,
    /// The bytes that nodes received, ascending: every node's, or an even choice with both ends.
    pub loads: Vec<u64>,
    /// How many teams' waves these are, or 0 for a wave of all nodes. The times are those of the slowest.
    #[serde(default)]
    pub teams: u32,
}

impl Reduced {
    /// Makes one result of those that some teams have in a stage, so that they need only one manifest.
    pub fn of_teams(mut results: Vec<Self>) -> Option<Self> {
        // A team may have surveyed groups that it then left to another.
        results.iter_mut().for_each(|it| it.counted.keep(&it.groups));
        let groups = results.iter().map(|it| &it.groups).collect();
        let tasks = results.iter().map(|it| &it.intake.tasks).collect();
        let writes = results.iter().map(|it| u64::from(it.write_id.0));
        let team_writes = writes.map(|it| it..it + 1).collect();
        let teams = results.len() as u32;
        let mut all = results.into_iter().reduce(Self::followed_by)?;
        let loads = std::mem::take(&mut all.measures.loads);
        all.measures.set_loads(loads);
        (all.groups, all.intake.tasks, all.team_writes) = (groups, tasks, team_writes);
        all.measures.teams = teams;
        Some(all)
    }

    /// Joins the lists and the sums, but no sets.
    fn followed_by(mut self, other: Self) -> Self {
        self.saved_runs.append(other.saved_runs);
        self.appended.extend(other.appended);
        self.intake.readings.extend(other.intake.readings);
        self.intake.files.extend(other.intake.files);
        self.counted.add(&other.counted);
        let (own, theirs) = (&mut self.measures, other.measures);
        own.planning = own.planning.max(theirs.planning);
        own.shuffling = own.shuffling.max(theirs.shuffling);
        own.reducing = own.reducing.max(theirs.reducing);
        own.nodes = own.nodes.saturating_add(theirs.nodes);
        own.loads.extend(theirs.loads);
        self
    }
}

impl WaveMeasures {
    /// Takes the bytes that each node has received.
    pub fn set_loads(&mut self, mut loads: Vec<u64>) {
        loads.sort_unstable();
        self.bytes = loads.iter().fold(0, |sum, &load| sum.saturating_add(load));
        let kept = loads.len().min(LOADS);
        self.loads =
            (0..kept).map(|at| loads[at * (loads.len() - 1) / (kept - 1).max(1)]).collect();
    }
}

impl Change {
    /// Whether it is what teams have made of their own groups.
    pub fn is_of_teams(&self) -> bool {
        matches!(self, Self::Reduced(wave) if !wave.team_writes.is_empty())
    }

    /// Whether it takes away saved work.
    pub fn gives_work_up(&self) -> bool {
        matches!(self, Self::Discarded(_) | Self::Abandoned { .. })
    }

    /// What the tasks have read whose work it is the first to save.
    pub fn intake(&self) -> Intake {
        match self {
            Self::Mapped { intake, .. } => intake.clone(),
            Self::Reduced(wave) => wave.intake.clone(),
            Self::Parts { .. }
            | Self::Listed(_)
            | Self::Discarded(_)
            | Self::Abandoned { .. }
            | Self::Delivered(_) => Intake::default(),
        }
    }

    /// Each file that it saves, perhaps more than once.
    pub fn files(&self) -> impl Iterator<Item = &String> {
        let (runs, appended, parts): (_, &[_], &[_]) = match self {
            Self::Mapped { saved_runs, .. } => (Some(saved_runs), &[], &[]),
            Self::Reduced(wave) => (Some(&wave.saved_runs), &wave.appended, &wave.parts),
            Self::Parts { parts, .. } => (None, &[], parts),
            Self::Listed(_) | Self::Discarded(_) | Self::Abandoned { .. } | Self::Delivered(_) => {
                (None, &[], &[])
            }
        };
        let runs = runs.into_iter().flat_map(SavedRuns::files).map(|(file, _)| file);
        let appended = appended.iter().map(|it| &it.content.file);
        runs.chain(appended).chain(parts.iter().flat_map(SavedPart::files))
    }
}

impl SavedRuns {
    /// Each file, perhaps more than once, with units that depend on it.
    pub fn files(&self) -> impl Iterator<Item = (&String, &RangeSet)> {
        let runs = self.pieces.iter().map(|piece| (&piece.run.file, &piece.units));
        runs.chain(self.large.iter().map(|(file, units)| (file, units)))
    }
}

impl HasUnits for SavedPiece {
    fn units_mut(&mut self) -> &mut RangeSet {
        &mut self.units
    }
}

impl SavedPart {
    /// What puts it in order among the others.
    pub fn first_key(&self) -> Option<&[u8]> {
        self.keys.as_ref().map(|keys| &*keys.from)
    }

    /// Its size, without the named outputs.
    pub fn bytes(&self) -> u64 {
        self.bodies.iter().fold(0, |sum, body| sum.saturating_add(body.bytes()))
    }

    /// Each file that it lies in, perhaps more than once.
    pub fn files(&self) -> impl Iterator<Item = &String> {
        let named = self.named.iter().map(|(_, content)| &content.file);
        self.bodies.iter().map(Body::file).chain(self.note.iter().map(|it| &it.pack)).chain(named)
    }
}

impl Body {
    /// Its size.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::File(content) => content.sum.bytes,
            Self::Packed { bytes, .. } => *bytes,
            Self::Stretch { range, .. } => range.end - range.start,
        }
    }

    /// The file that it lies in.
    pub fn file(&self) -> &String {
        match self {
            Self::File(content) => &content.file,
            Self::Packed { table, .. } | Self::Stretch { table, .. } => &table.pack,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_that_two_teams_have_surveyed_is_counted_once() {
        let result = |surveyed: Range<u64>, groups: Range<u64>| {
            let mut counted = GroupCounters::default();
            surveyed.for_each(|group| counted.count(group, &[("bases".into(), 10)].into()));
            Reduced {
                write_id: WriteId(1),
                team_writes: <_>::default(),
                stage: Stage::FIRST,
                groups: groups.into(),
                until: None,
                saved_runs: <_>::default(),
                appended: Vec::new(),
                parts: Vec::new(),
                intake: <_>::default(),
                counted,
                measures: <_>::default(),
            }
        };
        let both = Reduced::of_teams(vec![result(0..3, 0..1), result(1..3, 1..3)]).unwrap();
        assert_eq!(both.counted.total(&both.groups, &<_>::default())["bases"], 30);
    }
}
