//! The second half of a tick: orders, split up on their way from the leader.
//!
//! Every set and list in them holds only what concerns the nodes that they are for.

use std::{
    collections::BTreeMap,
    ops::Range,
    time::{Duration, SystemTime},
};

use logstep_api::Stage;
use logstep_collective::view::Rank;
use logstep_store::{
    ranges::RangeSet,
    run::{KeyRange, KeySet, Resolution},
    sum::Sum,
};
use logstep_timing::LONGEST_TICK;
use serde::{Deserialize, Serialize};

use super::{
    answer::Damage,
    errand::ErrandOrders,
    health::{Failure, HealthOrders},
    splitters::Splitters,
    team::{Deal, TeamOrder},
};
use crate::{
    appended::Placement,
    saved::{
        files::{Body, Content},
        listing::{Batch, Listing},
        manifest::{Manifest, ManifestId, Scan},
    },
};

pub use crate::file_names::WriteId;

/// What a node sends to a child.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every one is of the larger kind")]
pub enum ToChild {
    /// Answers the child's last report.
    Orders(Orders),
    /// Only the commands of the orders with this sequence number. They go to a child whose report
    /// missed the sum that those orders answer.
    Commands(u64, Vec<Command>),
}

/// What some nodes are to do.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Orders {
    /// Counts the orders of an epoch, from 1.
    pub sequence: u64,
    /// About map tasks.
    pub assignment: Assignment,
    /// For every node, in this order.
    pub commands: Vec<Command>,
}

/// The answer to some nodes' claims.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Assignment {
    /// The finished tasks that count. The rest were done elsewhere first.
    pub accepted: RangeSet,
    /// Tasks for idle threads.
    pub now: RangeSet,
    /// Tasks to queue.
    pub ahead: RangeSet,
    /// Tasks that are not dealt, for the nodes to go on with should their next orders not come.
    pub reserve: RangeSet,
    /// Tasks that have been accepted from some node, so that any other attempt at them is to be
    /// cancelled.
    pub decided: RangeSet,
    /// Tasks that are for particular nodes, unlike those above. By the time it reaches its node, each is part of those.
    pub deals: Vec<(Rank, Deal)>,
    /// The ranks whose own team will soon free their memory. That becomes their [`Pace::relief_due`].
    pub relieved: RangeSet,
    /// The same for every node.
    pub pace: Pace,
}

/// How the map is going over the whole cluster.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    /// How long a busy node waits before it reports again.
    pub pause: Duration,
    /// How long a task has taken lately, once that is known.
    pub task_time: Option<Duration>,
    /// How many tasks are left.
    pub supply: Supply,
    /// Whether waves are under way that will free memory, so that a full node had better wait for
    /// them than spill.
    pub relief_due: bool,
    /// Whether threads are kept idle to spare storage.
    pub throttled: bool,
    /// Whether a node that is leaving may go, once it has nothing to save.
    pub may_leave: bool,
    /// Whether it would cost less to replace a silent leader than to wait for it.
    pub is_loss_cheap: bool,
}

/// How much of their unsaved work nodes are to write in one save.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slice {
    /// Each writes about this much of its oldest tasks' pairs.
    pub bytes: u64,
    /// Whether only those that are leaving write anything.
    pub is_for_leavers: bool,
    /// Tasks that may be left out, since a wave is reducing them.
    pub spared: RangeSet,
}

/// How many tasks are left to deal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Supply {
    /// The leader cannot tell yet, and has not looked at the claims. They are to be made again.
    Unknown,
    /// More than enough.
    #[default]
    Plenty,
    /// The last few.
    Short,
    /// Too few for the idle threads: queued tasks are to be given back.
    Recall,
    /// The job is stopping: running tasks are cancelled too.
    Closed,
}

/// Something for every node to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Announces what is now durable, so that nodes can free its memory.
    Settle {
        /// Tasks that are saved.
        saved: RangeSet,
        /// For each stage, the lowest units whose pairs will not be read again.
        consumed: Vec<RangeSet>,
    },
    /// List some sources, each batch on its node, and report on each when it is durable.
    List(Vec<(Rank, Batch)>),
    /// These listings are committed, so their tasks may be dealt. The ranks are those that may not know.
    Listed(RangeSet, Vec<Listing>),
    /// These manifests will not be read again.
    Release(Vec<ManifestId>),
    /// Let go of unsaved tasks whose pairs lie in these damaged files.
    Forget(Vec<String>),
    /// Write the pairs of accepted, unsaved tasks to storage, and answer.
    Save(WriteId, Slice),
    /// Answer that again, since the view has been revised.
    ResumeSave(WriteId),
    /// Take the next step of a team, and answer. A node's steps do not overlap.
    Teams(Vec<TeamOrder>),
    /// Start or stop some errands. They go on beside any step.
    Errands(ErrandOrders),
    /// Deal with failures and delays.
    Health(HealthOrders),
    /// Have the host keep failures that otherwise only the leader's would know of.
    Remember(Vec<(Rank, Failure)>),
}

/// A file of the output that is read back before the assembly.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlyReading {
    /// Its name in the output.
    pub name: String,
    /// The saved file.
    pub part: Content,
    /// Until when, by the leader's clock, a file server may yet move its date for the last write.
    pub settled: Duration,
}

/// A step of a wave, or of a repair.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Gather the pairs of a new wave, and sketch their keys roughly.
    Survey {
        /// Their stage.
        stage: Stage,
        /// The keys that it may cover.
        keys: KeyRange,
        /// Its tasks whose pairs are in nodes' hands only.
        unsaved: RangeSet,
        /// Its pairs on storage. Each node sends the pieces that it wrote itself.
        manifests: Vec<Manifest>,
        /// Which node looks through which part of the manifests, for pieces whose writers take no
        /// part in the wave.
        scans: Vec<(Rank, Scan)>,
        /// Which node reads which manifest of parts, for keys that are reduced already.
        parts_ahead: Vec<(Rank, Manifest)>,
    },
    /// Sketch finely the keys that the wave does cover.
    Sample(Scope, Resolution),
    /// Send each pair to its reducer.
    Shuffle {
        /// Who reduces which keys.
        splitters: Splitters,
        /// About how many bytes each node sends to each other node. Here a pair is a pair of nodes.
        bytes_per_pair: u64,
        /// Keys too heavy for any inbox, ascending. Senders leave their values on storage.
        giants: Vec<Vec<u8>>,
        /// If no step follows, nodes hold what has come for the [errands](super::errand::Pairs::Held) of this id.
        held_for: Option<WriteId>,
    },
    /// Reduce what arrived, and make the next stage's pairs durable.
    Reduce {
        /// Names the files.
        write_id: WriteId,
        /// Whether no other wave has keys of its groups.
        has_whole_groups: bool,
    },
    /// Write what the reducers have appended to files, and make it durable.
    Write {
        /// Where each node's fragments go.
        placements: Vec<(Rank, Placement)>,
        /// As in a shuffle.
        bytes_per_pair: u64,
    },
    /// Look for damage that has been reported.
    Verify {
        /// Each with the node that is to look.
        reported: Vec<(Rank, Damage)>,
        /// Whether the output is being made of those files, so that the pairs behind them are gone.
        is_costly: bool,
    },
}

/// Some keys of a stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The stage.
    pub stage: Stage,
    /// The groups that the keys belong to.
    pub groups: RangeSet,
    /// The range that the keys lie in.
    pub keys: KeyRange,
    /// Keys that are left out, since they are reduced already.
    pub reduced: KeySet,
}

/// What goes into one group's [own output](logstep_api::Delivery).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Parcel {
    /// The group.
    pub slot: u32,
    /// Its name.
    pub name: String,
    /// Its files, by the names that they have in the job's output.
    pub files: BTreeMap<String, Sum>,
    /// Their notes.
    pub notes: Vec<Vec<u8>>,
    /// If a folder has left for this group before, and no record says so: the label on its stub.
    pub departed: Option<u64>,
}

/// Some of one group's saved files. Its delivered folder may have a twin of each, with the same bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Twins {
    /// The group's name.
    pub group: String,
    /// Each with its name in the job's output.
    pub files: Vec<(String, Content)>,
}

/// One node's share in assembling the output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AssemblyOp {
    /// Check a part's file, and give it a second name in the output.
    Link {
        /// The part.
        part: Content,
        /// Its name there.
        name: String,
        /// The modification time to give the file before checking it, so that any later write can
        /// be detected.
        date: SystemTime,
    },
    /// Write a stretch of a joined file. Stretches meet at round offsets, so no two hosts write to
    /// one page. Each byte is checked before it is written, so two attempts write the same.
    Copy {
        /// The file's name in the output.
        name: String,
        /// Numbers the folder in which the file's writers sign in, unless this is the only one.
        register: Option<u64>,
        /// Where the stretch starts.
        offset: u64,
        /// What goes there: parts, each with the bytes wanted from it.
        sources: Vec<(Body, Range<u64>)>,
        /// Whether to report a damaged part. If not, that only gives the joined file a wrong sum.
        is_thorough: bool,
    },
    /// Note the sums of the blocks in a stretch of a part, for copies to check them by. It gives the part.
    Vet {
        /// The part.
        part: Content,
        /// The stretch.
        range: Range<u64>,
    },
    /// Read back a stretch of a joined file. Its sum is that of no bytes, if that fails.
    Read {
        /// The file's name in the output.
        name: String,
        /// Stands for one reading of the whole file, which may take many epochs.
        reading: SystemTime,
        /// The stretch.
        range: Range<u64>,
    },
}

impl Twins {
    /// Their size.
    pub fn bytes(&self) -> u64 {
        self.files.iter().fold(0, |sum, (_, it)| sum.saturating_add(it.sum.bytes))
    }
}

impl AssemblyOp {
    /// How much it reads.
    pub fn bytes(&self) -> u64 {
        let length = |range: &Range<u64>| range.end.saturating_sub(range.start);
        match self {
            Self::Link { part, .. } => part.sum.bytes,
            Self::Copy { sources, .. } => sources.iter().map(|(_, range)| length(range)).sum(),
            Self::Vet { range, .. } | Self::Read { range, .. } => length(range),
        }
    }

    /// Whether it goes on from the bookmark of an [`EarlyReading`].
    pub fn reads_back(&self) -> bool {
        matches!(self, Self::Link { .. } | Self::Read { .. })
    }
}

impl Pace {
    /// Caps the times, so that no value from a peer can overflow a calculation.
    #[must_use]
    pub fn bounded(self) -> Self {
        let task_time = self.task_time.map(|time| time.min(Duration::from_secs(u32::MAX.into())));
        Self { pause: self.pause.min(LONGEST_TICK), task_time, ..self }
    }
}
