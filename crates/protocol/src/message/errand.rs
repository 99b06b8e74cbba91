//! What reports and orders say of *errands*: pieces of work that any one node can do from shared storage.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};

use logstep_api::Stage;
use logstep_collective::view::Rank;
use logstep_store::{
    ranges::RangeSet,
    run::{KeyRange, KeySet, Resolution},
    sum::Sum,
};
use serde::{Deserialize, Serialize};

use super::{
    answer::Answer,
    orders::{AssemblyOp, EarlyReading, Parcel, Twins, WriteId},
};
use crate::saved::{
    files::SavedPart,
    intake::Reading,
    manifest::{Manifest, Scan},
};

/// A piece of work for all threads of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Errand {
    /// Sketch some of the last stage's pairs.
    Survey {
        /// The keys that are left.
        keys: KeyRange,
        /// Which pieces of [the manifests](ErrandOrders::manifests).
        scans: Vec<Scan>,
        /// Manifests of parts, whose keys are reduced already.
        parts_ahead: Vec<Manifest>,
        /// How finely.
        resolution: Resolution,
    },
    /// Reduce a range of the last stage's keys, and make its parts durable.
    Reduce(RangeErrand),
    /// Read these files back before the assembly. Only their bookmarks tell how far that has come.
    ReadBack(Vec<EarlyReading>),
    /// Hold readings against their files, before an output is made.
    Audit(Vec<Reading>),
    /// Have the output share the files of folders that were delivered before their groups were last reduced.
    Share(Vec<Twins>),
    /// Help to fill the folder that will become the output.
    Assemble {
        /// Names the folder.
        write_id: WriteId,
        /// Whether it is to hold only the files of some groups, for their parcels.
        is_for_delivery: bool,
        /// The work.
        ops: Vec<AssemblyOp>,
    },
    /// Pack the files that have been assembled into a folder for each group, and publish those.
    Deliver {
        /// Names the folder in which they were assembled.
        write_id: WriteId,
        /// How many outboxes the leader has closed before the one to publish them from.
        outbox: u32,
        /// The groups.
        parcels: Vec<Parcel>,
    },
    /// Delete the names under which files of a sealed folder were saved.
    Unlink(Vec<PathBuf>),
    /// Find those of a sealed folder's files that are still as they were read back.
    Check {
        /// Names the folder.
        write_id: WriteId,
        /// The date that a file has if it was read back as it was linked.
        trusted: SystemTime,
        /// Each with its sum.
        files: Vec<(String, Sum)>,
    },
    /// Delete folders of work, now that the output is in place.
    Publish(Vec<PathBuf>),
}

/// See [`Errand::Reduce`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeErrand {
    /// The last stage.
    pub stage: Stage,
    /// The range.
    pub keys: KeyRange,
    /// Those of its keys that are left out, since they are reduced already.
    pub reduced: KeySet,
    /// About how many ranges come before it.
    pub place: u32,
    /// Where its pairs are.
    pub pairs: Pairs,
    /// Names the shuffle that may have brought those, and the packs.
    pub write_id: WriteId,
    /// How long a call of the reducer may go on.
    pub stint: Duration,
}

/// Where a node finds the pairs of a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pairs {
    /// A shuffle has brought them to it. If it has let go of those, they are also stored.
    Held,
    /// In the runs that [the manifests](ErrandOrders::manifests) list.
    Stored,
    /// The stage has none, and the reducer is called without any.
    None,
}

/// One attempt at an errand.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dealt {
    /// No other attempt under the same leader has this number.
    pub ticket: u64,
    /// When it was dealt, by the leader's clock.
    pub at: Duration,
    /// What to do.
    pub errand: Errand,
}

/// What the leader has to say of errands.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ErrandOrders {
    /// New attempts, each with its node.
    pub dealt: Vec<(Rank, Dealt)>,
    /// The tickets of attempts that are no longer wanted. Any error that they meet may come of that.
    pub recalled: RangeSet,
    /// Those of the last stage's pairs, if any of the new attempts is of that stage.
    pub manifests: Vec<Manifest>,
}

/// What some nodes have to say of theirs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ErrandReport {
    /// The tickets of all attempts that they have yet to answer. The leader needs no other news of a lost one.
    pub at_work: RangeSet,
    /// Those of them that have made no progress for a while.
    pub stuck: RangeSet,
    /// The answers since their last report, each with its ticket.
    pub answers: Vec<(u64, Answer)>,
    /// The parts that attempts have made durable meanwhile, and that their answers will have again.
    pub parts: Vec<(u64, Vec<SavedPart>)>,
}

impl ErrandReport {
    /// The part that describes a state.
    #[must_use]
    pub fn levels(&self) -> Self {
        Self { at_work: self.at_work.clone(), stuck: self.stuck.clone(), ..Self::default() }
    }

    /// Takes in the report of other nodes.
    pub fn add(&mut self, other: Self) {
        self.at_work.add(&other.at_work);
        self.stuck.add(&other.stuck);
        self.answers.extend(other.answers);
        self.parts.extend(other.parts);
    }
}
