//! What the host's threads and tasks tell its event loop.

use std::time::Duration;

use anyhow::Error;
use logstep_collective::membership::{LinkEvent, LogStatus, Message, Reply, Seat};
use logstep_io::process::{Channel, Exit};
use logstep_protocol::probation::TrialId;
use tokio::sync::mpsc::UnboundedSender;

use super::{
    conduct::Trouble,
    epoch_log::LoggedEpoch,
    late_looks::Answer,
    messages::{Ending, ToHost},
    witness::Diagnosis,
};

pub(super) type Events = UnboundedSender<Event>;

pub(super) enum Event {
    Peer(Message<LoggedEpoch, Ending>),
    Link(LinkId, LinkEvent),
    Reply(Reply<LoggedEpoch, Ending>),
    /// From the node with this serial.
    Node(u32, NodeEvent),
    /// How this host's mount compares with the others'.
    MountChecked(Diagnosis),
    Trouble(Trouble),
    /// How long a trial took, unless it failed.
    Tried(TrialId, Option<Duration>),
    /// The host in this seat has another state folder at the same path.
    Namesake(Seat),
    /// The first look at the log, by a host that has started without one.
    FirstLook(LogStatus<LoggedEpoch, Ending>),
    /// What has come of asking a host to look for inputs that the job may have missed.
    Looked(Box<Answer>),
    /// This host cannot go on. The others may.
    Fatal(Error),
}

#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
pub(super) enum NodeEvent {
    Started { pid: u32, channel: Channel },
    Said(ToHost),
    Closed,
    Exited(Exit),
}

/// Identifies one connection to a host, so that a late event of an old link is not taken for the
/// new link's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LinkId(pub Seat, pub u64);
