//! What a link is for, and who is at its ends.

use logstep_collective::view::{NodeId, ViewId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// What a link is for. It is authenticated in the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label {
    /// View 0 is for links that outlive every view.
    pub view_id: ViewId,
    /// The protocol that the link will carry.
    pub channel: Channel,
    /// Who dials, in that protocol's terms: a rank or an identity.
    pub from: u64,
}

/// The protocols that share a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Channel {
    /// Heartbeats and views, between hosts.
    Membership,
    /// Chunks of shared files, between hosts.
    Allgather,
    /// Second opinions and trials, between hosts.
    Witness,
    /// Reports and orders, between nodes.
    Tree,
    /// Blocks and credits, between nodes.
    Shuffle,
    /// Cursors, between the tasks of a sequence and their broker.
    Handover,
    /// Blocks and credits, within the team of this number. Its links outlive views, and later teams have higher numbers.
    Team(u64),
}

/// The name by which a node's endpoint answers, so that whichever process takes over its port
/// is not mistaken for it.
pub fn identity(node: NodeId) -> u64 {
    xxh3_64(&node.host.0.to_le_bytes()) << u32::BITS | u64::from(node.serial)
}

/// Whether two identities are of the nodes of one host. Those of hosts are random.
pub(crate) fn are_of_one_host(a: u64, b: u64) -> bool {
    a >> u32::BITS == b >> u32::BITS
}
