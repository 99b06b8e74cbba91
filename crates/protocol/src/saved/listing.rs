//! Listing a job's sources on the nodes: what the leader asks for, and what it gets.

use std::{net::SocketAddr, num::NonZeroUsize, ops::Range};

use logstep_api::Source;
use logstep_collective::view::Epoch;
use logstep_store::{ranges::RangeSet, run::Extent};
use serde::{Deserialize, Serialize};

use crate::{sequences::Sequences, shape::reserved_for};

/// The size of the summary of one source's sequences.
pub const SEQUENCE_RANGES: NonZeroUsize = NonZeroUsize::new(32).unwrap();

/// Points at the items of one source, and sums them up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// The source's place in the plan.
    pub source: u32,
    /// Changes if the plan's description of the source does.
    pub source_digest: u64,
    /// The host that made it, unless another has found the same.
    pub lone_lister: Option<SocketAddr>,
    /// The launch that listed it. A later one lists it again, to see what has changed.
    pub launch: u64,
    /// The batch that began the file which holds the items. A node adds its later batches to it.
    pub batch: BatchId,
    /// Where their directory lies in that file.
    pub directory: Extent,
    /// What the items come to.
    pub totals: Totals,
    /// The items that are sequences.
    pub sequences: Sequences,
}

/// What the items of one source come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// The number of their tasks.
    pub tasks: u64,
    /// The size of their files.
    pub bytes: u64,
    /// Changes if any item does.
    pub digest: u64,
}

/// Names one attempt at listing some sources, and the file that it may begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchId {
    /// The epoch that asked for it.
    pub epoch: Epoch,
    /// Counts the batches of that epoch.
    pub serial: u32,
}

/// Some sources for one node to list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// Its name.
    pub id: BatchId,
    /// The sources, each with what its last listing expects of it, if it has one.
    pub sources: Vec<(u32, Option<Expected>)>,
    /// Whether their listings have been made already, so that only the totals are wanted.
    pub is_review: bool,
}

/// What a new listing has to agree with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Expected {
    /// The last listing, by which any saved work was done.
    pub listing: Listing,
    /// The task numbers that must mean what they meant there.
    pub tasks: RangeSet,
}

/// What came of a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchResult {
    /// The batch.
    pub id: BatchId,
    /// A durable listing for each source, or a message for the user.
    pub listings: Result<Vec<Listing>, Unlisted>,
}

/// Why a node could not list a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unlisted {
    /// For the user.
    pub message: String,
    /// Whether storage was full, or gave an error that may pass.
    pub may_be_an_outage: bool,
}

impl Listing {
    /// The numbers of its tasks.
    pub fn task_range(&self) -> Range<u64> {
        let reserved = reserved_for(self.source);
        reserved.start..reserved.start + self.totals.tasks.min(Source::MAX_TASKS)
    }
}

impl Totals {
    /// Whether two hosts have found the same.
    pub fn is_like(&self, other: &Self) -> bool {
        (self.tasks, self.bytes, self.digest) == (other.tasks, other.bytes, other.digest)
    }
}

impl BatchId {
    /// The name of its file.
    pub fn file(self) -> String {
        format!("{}-{}.listing", self.epoch, self.serial)
    }
}
