//! What the host's threads and tasks tell its event loop.

use anyhow::Error;
use logstep_collective::membership::{LinkEvent, Message, Reply, Seat};
use logstep_io::process::Channel;
use logstep_protocol::{
    health_check::reading::Finding,
    message::local::{Ending, ToHost},
};
use tokio::sync::mpsc::UnboundedSender;

use super::epoch_log::LoggedEpoch;

pub(super) type Events = UnboundedSender<Event>;

pub(super) enum Event {
    Peer(Message<LoggedEpoch, Ending>),
    Link(LinkId, LinkEvent),
    Reply(Reply<LoggedEpoch, Ending>),
    /// From the node with this serial.
    Node(u32, NodeEvent),
    /// A health check has ended.
    Checked(Finding),
    /// This host cannot go on. The others may.
    Fatal(Error),
}

pub(super) enum NodeEvent {
    Started { pid: u32, channel: Channel },
    Said(ToHost),
    Closed,
    Exited(String),
}

/// Identifies one connection to a host, so that a late event of an old link is not taken for the
/// new link's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LinkId(pub Seat, pub u64);
