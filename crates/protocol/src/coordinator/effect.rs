//! What the coordinator asks of shared storage, and what it hears back.

use std::{path::PathBuf, time::SystemTime};

use logstep_api::Counters;
use logstep_collective::view::NodeId;
use logstep_store::{ranges::RangeSet, sum::Sum};

use crate::{
    message::{
        answer::Damage,
        orders::{AssemblyOp, Parcel, Twins, WriteId},
        record::Halt,
    },
    saved::{
        files::{Change, Content},
        intake::{Findings, Reading},
        ledger::Ledger,
        progress::Progress,
    },
};

/// Something to do on shared storage.
#[derive(Debug)]
pub enum Effect {
    /// Append one record to the log, then delete the files that it supersedes.
    Commit {
        /// All that is ready, in order.
        changes: Vec<Change>,
        /// What the job has counted in the tasks that they are the first to save.
        counters: Counters,
        /// The job's progress before them.
        progress: Progress,
        /// What is to be deleted too, once the record is durable.
        litter: Litter,
    },
    /// Make the folder that will become the output, and divide the work of filling it.
    PrepareOutput {
        /// Names the folder.
        write_id: WriteId,
    },
    /// The same for the files of some groups, which are to be delivered.
    PrepareDelivery {
        /// Names the folder.
        write_id: WriteId,
        /// The groups.
        groups: RangeSet,
        /// Numbers the outbox that their parcels are to leave from. Any earlier one is to be closed first.
        outbox: u32,
    },
    /// Take what the nodes have found in a round of [`OutputOutcome::Auditing`], and plan the next.
    Audited(Findings),
    /// Keep what the nodes have done in a round of [`OutputOutcome::Joining`], and plan the next.
    Joined(Vec<Content>),
    /// Append the seal, and publish the output. This ends the job, unless the final check of the
    /// files finds damage.
    Seal {
        /// Where the job stands.
        progress: Progress,
    },
    /// Go on publishing after [`OutputOutcome::Unlinking`].
    Unlinked,
    /// The same after [`OutputOutcome::Checking`], in which the nodes have found these files sound.
    Checked(Vec<(String, SystemTime)>),
    /// Delete what the nodes have left of the work behind the output.
    Conclude,
    /// Append the record that ends the launch.
    Halt(Halt),
}

/// Files that no later record will name, or their writers.
#[derive(Debug, Default)]
pub struct Litter {
    /// What the members of teams that were cut off have written.
    pub files: Vec<String>,
    /// Nodes that have been lost.
    pub nodes: Vec<NodeId>,
    /// The ids of the packs of saves and waves that have been given up.
    pub packs: Vec<WriteId>,
}

/// What came of an [`Effect`] after which the epoch goes on.
#[derive(Debug)]
pub enum Outcome {
    /// The changes are durable, and this is the ledger with them applied.
    Committed(Box<Ledger>),
    /// The same for a discard that has found no saved work in its files. These manifests, which may name
    /// them, seem damaged too.
    Unlocated(Box<Ledger>, Vec<Damage>),
    /// The output has come a step further.
    Output(OutputOutcome),
}

/// What came of a step towards the output.
#[derive(Debug)]
pub enum OutputOutcome {
    /// The output cannot be prepared, since a manifest of its parts seems damaged.
    Damaged(Vec<Damage>),
    /// Storage has failed the making of the folder, which is to be begun again.
    Abandoned,
    /// The nodes are first to hold these readings against their files.
    Auditing(Vec<Reading>),
    /// The nodes are first to put delivered files in the place of saved ones. That counts as a round of joining.
    Sharing(Vec<Twins>),
    /// The nodes are to join a few files in the folder, or to read them back.
    Joining(Vec<AssemblyOp>),
    /// The folder lacks only these operations.
    Staged(Vec<AssemblyOp>),
    /// All files of a delivery are assembled, and the nodes are to publish them.
    Packed(Vec<Parcel>),
    /// The inputs of a delivery have failed their audit, for which the launch is to end like this.
    Objection(Halt),
    /// The folder is sealed, and the nodes are to delete these other names of its files.
    Unlinking(Vec<PathBuf>),
    /// They are then to look at these files, which need no reading if they have this date.
    Checking(SystemTime, Vec<(String, Sum)>),
    /// The output is in place, and the nodes are to delete these folders of work.
    Delegated(Vec<PathBuf>),
    /// The sealed folder was found damaged, and will not become the output. Holds its name and the
    /// problem.
    Withdrawn(String, String),
}
