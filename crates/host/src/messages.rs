//! What a host's command and its node processes tell each other, over a pair of pipes.

use std::{ops::Range, path::PathBuf, sync::Arc, time::Duration};

use logstep_collective::{
    membership,
    view::{Epoch, Exclusion, NodeId, ViewId},
};
use logstep_inputs::shared::Loaded;
use logstep_net::Secret;
use logstep_protocol::{
    coordinator::HostStatus,
    message::{
        health::{Attempt, Failure},
        record::{EpochRecord, Halt},
    },
    saved::progress::Progress,
};
use serde::{Deserialize, Serialize};

/// The first message to a node: what its command line cannot tell it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeConfig {
    /// Its name.
    pub id: NodeId,
    /// Where to listen. Port 0 leaves the choice to the kernel.
    pub address: std::net::SocketAddr,
    /// The machine's name, for error messages.
    pub host_name: String,
    /// Whether the roster names other hosts too.
    pub has_company: bool,
    /// The job's secret.
    pub secret: Secret,
    /// The mount and the inode at which the host has found the state folder.
    pub state_place: Option<(u64, u64)>,
    /// Worker threads.
    pub threads: u16,
    /// Its memory budget.
    pub memory_bytes: u64,
}

/// From a host to one of its nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToNode {
    /// An epoch with this node in it has opened, or its view has been revised. A node that is left out of one is killed instead,
    /// so none ever comes back with old state.
    Epoch {
        /// The record.
        opening: Arc<EpochRecord>,
        /// Its number in the log.
        position: u64,
    },
    /// The launch's shared files are in this host's memory.
    Loaded(Loaded),
    /// The host's record of failures, which this node is to pass to the leader in its next report.
    History {
        /// The view.
        view_id: ViewId,
        /// Failures on this host that the leader may not know of.
        failures: Vec<Failure>,
        /// Whether a task has succeeded here since the last of them.
        has_recovered: bool,
    },
    /// Run some of these tasks and drop their pairs, as the trial of a host that has been excluded.
    /// Answer with [`ToHost::Tried`].
    Trial {
        /// The tasks.
        tasks: Range<u64>,
        /// Whether their time matters. Then every thread runs them, as it would in the job.
        is_timed: bool,
    },
    /// The host's latest status. Only its first node is told.
    Status(HostStatus),
    /// The user wants the job to save and stop.
    Stop,
    /// The host is to leave the job. Take no more tasks, and answer with [`ToHost::MayLeave`].
    Leave,
    /// Answers [`ToHost::Ask`].
    Answer {
        /// The id of the request that this answers.
        request_id: RequestId,
        /// The offset that was reserved, or the mount that was written to, or else the `errno` of a
        /// failure.
        answer: Result<u64, i32>,
    },
}

/// From a node to its host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToHost {
    /// The node accepts links on this port.
    Listening(u16),
    /// The node's event loop is running.
    Alive,
    /// The node has had SIGTERM, which counts for its whole host.
    Terminated,
    /// All that the node has finished is saved, and other hosts stay to go on with the job.
    MayLeave,
    /// A link failed, so this view cannot go on.
    LinkBroken {
        /// The view.
        view_id: ViewId,
        /// The node at the other end.
        peer: NodeId,
        /// Whether the link fell silent, as in a cut, rather than closed, as in a crash.
        timed_out: bool,
    },
    /// A call into the job is about to start. Should the node die, the host will know what it ran.
    CallStarted(Attempt),
    /// That call is over.
    CallEnded {
        /// The serial number of its attempt.
        serial: u64,
        /// Whether a map task was finished.
        has_mapped: bool,
    },
    /// How long each task of a trial took, unless one failed.
    Tried(Option<Duration>),
    /// The leader could not even record that the launch has failed. Its host's mount may be to blame.
    CannotRecord(Halt),
    /// Storage has failed the leader, and might not fail the next epoch's.
    CannotCommit {
        /// The error.
        cause: String,
        /// Whether it is of an outage that has not lasted long yet, so that the leader tries again.
        may_pass: bool,
    },
    /// Storage is full, by this error of the leader's.
    LacksRoom(String),
    /// A commit has long made no progress, and might not hang on another host.
    CommitIsSilent,
    /// The node has met something else in the place of the shared storage, at this path.
    WrongMount(PathBuf),
    /// The node cannot begin to work, as when it cannot read its host's copy of the plan. None of the
    /// job's code has run yet, so that is not the job's fault.
    CannotWork(String),
    /// An attempt has failed. The host keeps the failure for later leaders.
    Failed(Failure),
    /// A failure elsewhere, to be repeated to later leaders.
    Remember(Failure),
    /// A call that is no longer wanted does not heed its cancellation, so the node must be replaced.
    Stuck,
    /// The leader says of which epoch, if any, the next view may be a revision.
    MayRevise(Option<Epoch>),
    /// The leader asks for a new view, in which to do failed work again.
    Renew {
        /// The epoch that it leads.
        epoch: Epoch,
        /// The hosts that are unfit for the next.
        without: Vec<Exclusion>,
    },
    /// Lines for the host's log.
    Log {
        /// The map task that they are about, if any.
        task: Option<u64>,
        /// The lines.
        text: String,
    },
    /// The leader found a record in the log that it did not write.
    Fenced,
    /// Asks for help with a file that all nodes of this host write.
    Ask {
        /// Comes back with the answer.
        request_id: RequestId,
        /// The file.
        path: PathBuf,
        /// What to do.
        request: WriteRequest,
    },
    /// From the leader, a few times a second and after each commit.
    Progress {
        /// Where the job stands.
        progress: Progress,
        /// The number of records in the log.
        log_len: u64,
        /// Whether the output waits for a host to check the inputs.
        is_output_held: bool,
    },
    /// From the leader, or from a node that it has not answered: the job does nothing but wait for silent hosts, whose loss would cost little.
    Hurry,
    /// The launch is over, and every host is to exit. Normally the leader says so, after it has
    /// written the record.
    Ended(Ending),
}

/// Tells one node's questions apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// What a host does to a file for its nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WriteRequest {
    /// Set aside room for so many bytes, and say where.
    Reserve(u64),
    /// Write into such room, and answer once it is durable.
    Write(Vec<Segment>),
}

/// Bytes for a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    /// Where they go.
    pub offset: u64,
    /// What they are.
    pub bytes: Vec<u8>,
}

/// How a launch ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// The output is in place.
    Complete,
    /// A benchmark is done, with this line for host 0 to print.
    Measured(String),
    /// The job is unfinished.
    Halted(Halt),
}

impl membership::Ending for Ending {
    fn spares_outsiders(&self) -> bool {
        *self == Self::Halted(Halt::Deserted)
    }

    fn is_failure(&self) -> bool {
        matches!(self, Self::Halted(Halt::Failed(_) | Halt::BadReducer(_) | Halt::BadTasks { .. }))
    }
}

#[cfg(test)]
mod tests {
    use logstep_collective::view::HostId;

    use super::*;

    #[test]
    fn a_node_config_does_not_show_the_secret() {
        let node_config = NodeConfig {
            has_company: true,
            id: NodeId { host: HostId(1), serial: 0 },
            address: ([127, 0, 0, 1], 0).into(),
            host_name: String::new(),
            secret: Secret::new([213; 32]),
            state_place: None,
            threads: 1,
            memory_bytes: 0,
        };
        assert!(!format!("{node_config:?}").contains("213"));
    }
}
