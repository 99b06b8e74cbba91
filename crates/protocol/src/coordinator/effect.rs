//! What the coordinator asks of shared storage, and what it hears back.

use crate::{
    ledger::Ledger,
    message::{
        orders::{AssemblyOp, PublishOp, WriteId},
        progress::Progress,
        record::Halt,
        report::Damage,
        saved::{Change, Content},
    },
};

/// Something to do on shared storage.
#[derive(Debug)]
pub enum Effect {
    /// Append a phase to the log, then delete the files that it supersedes.
    Commit {
        /// The phase.
        change: Change,
        /// Where the job stands before it.
        progress: Progress,
    },
    /// Make the folder that will become the output, and divide the work of filling it.
    PrepareOutput {
        /// Names the folder.
        write_id: WriteId,
    },
    /// Append the record that decides the output, and put it in place. This ends the job, unless
    /// the last check finds damage.
    Seal {
        /// What the nodes put in the folder.
        files: Vec<Content>,
        /// Where the job stands.
        progress: Progress,
    },
    /// Go on publishing the output, now that the nodes are through with their share.
    Publish {
        /// Whether they did all of it, and found nothing amiss.
        is_done: bool,
    },
    /// Append the record that ends the launch.
    Halt(Halt),
}

/// What came of an [`Effect`] after which the epoch goes on.
#[derive(Debug)]
pub enum Outcome {
    /// The phase is durable, and this is all that is saved with it.
    Committed(Box<Ledger>),
    /// The output cannot be prepared, since a manifest of its parts seems damaged.
    Damaged(Vec<Damage>),
    /// The folder is ready for these operations.
    Staged(Vec<AssemblyOp>),
    /// The output is sealed, and the nodes are to help publish it.
    Delegated(Vec<PublishOp>),
    /// The sealed folder of this name was damaged in this way, and is not to be the output.
    Withdrawn(String, String),
}
