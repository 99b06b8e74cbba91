//! What hosts tell each other.

use std::{net::SocketAddr, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{bits::Bits, change::Change};
use crate::view::{Exclusion, Host, HostId, ViewId};

/// From one host to another. It names its sender, so the receiver keeps no state for a link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message<O, E> {
    pub(super) header: Header,
    pub(super) body: Body<O, E>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Header {
    /// The fingerprint of the sender's roster.
    pub roster: u64,
    /// See [`Config::job`](super::Config::job).
    pub job: u64,
    pub address: SocketAddr,
    pub id: HostId,
    /// The latest that the sender knows.
    pub view_id: ViewId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body<O, E> {
    /// A sign of life.
    Beat,
    /// Asks for a beat, and for gossip to be sent for a while.
    Ping,
    /// A durable record that the receiver seems to lack.
    Opened(O),
    /// The same for a receiver that has the view before.
    Changed(Arc<Change<O>>),
    Gossip(Arc<Gossip>),
    Ended {
        view_id: ViewId,
        ending: E,
    },
    /// The launch that was to follow the sender's view will not start.
    Refused(E),
    /// The sender ends with a failure that no other host has confirmed.
    GaveUp(E),
}

/// The state of a roll call, with the notices that this link has not carried yet. They travel
/// together so that whoever learns that a host has answered also has that host's notice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Gossip {
    pub call: u32,
    pub members: Bits,
    /// By seat, and so only for hosts with the sender's roster.
    pub applicants: Bits,
    pub renew: bool,
    pub stop: bool,
    pub hurries: u32,
    pub notices: Vec<Arc<Notice>>,
}

/// One host's statement, with a version. It stands until a later version replaces it, or the view
/// ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Notice {
    /// The author's place in the view, unless it is an applicant.
    pub member: Option<usize>,
    pub version: u32,
    /// The last call that an applicant has answered while members did. They may have other rosters.
    pub call: Option<u32>,
    pub says: Statement,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Statement {
    /// Its entry for the next view.
    pub host: Host,
    /// For a member, whether its entry is final. For an applicant, whether it is fit to join a
    /// running job.
    pub ready: bool,
    /// Whether storage has stopped answering it.
    pub stalled: bool,
    /// Whether its calls to storage have failed lately, as opposed to hung.
    pub has_errors: bool,
    /// Whether a member has yet to finish planning a launch that another has made. It can propose nothing until then.
    pub is_overtaken: bool,
    /// Members that it cannot work with, by their places in the view.
    pub accused: Vec<(usize, Suspicion)>,
    /// With how many hosts its nodes' links have lately timed out. An accusation does not say which
    /// end is at fault, and this decides between them.
    pub timeouts: usize,
    /// Hosts that have been found unfit. Unlike an accusation, this needs no second opinion.
    pub excludes: Vec<Exclusion>,
    /// Whether an applicant leaves the launch of the job to another, or a member the lead.
    pub yields_launch: bool,
    /// Whether an applicant had been paused when it was last dropped. Its link was then not to blame.
    pub was_paused: bool,
    /// Whether an applicant has been called by a host that speaks another version, and so cannot apply.
    pub knows_another_version: bool,
}

/// From the weakest evidence to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Suspicion {
    /// Links between our nodes break view after view, though no node is lost.
    Flaky,
    /// A link between our nodes timed out, and then it did not answer a ping.
    Unreachable,
    /// Its heartbeats have stopped.
    Silent,
    /// Nothing listens at its address, or someone else does.
    Gone,
}
