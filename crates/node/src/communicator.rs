//! The nodes that take a wave's steps together.

use std::{sync::Arc, time::Duration};

use logstep_collective::{
    topology::Radix,
    view::{NodeId, Rank, View},
};
use logstep_net::{BrokenLink, Endpoint, Mesh};
use logstep_protocol::budget::Budget;

use super::uplink::Uplink;

/// One node's place among them, and its links for their shuffles.
pub struct Communicator {
    /// By rank.
    pub nodes: Arc<[NodeId]>,
    pub me: Rank,
    pub mesh: Mesh,
}

/// A link that has failed, and the node at its other end.
pub struct Break {
    pub peer: Option<NodeId>,
    pub link: BrokenLink,
}

impl Communicator {
    /// Sets up the links among the nodes of `view`. If memory is too small for the shuffle's
    /// buffers, it fails the job.
    pub fn open(
        uplink: &Uplink,
        radix: Radix,
        endpoint: &Endpoint,
        view: &View,
        patience: Duration,
    ) -> Option<Self> {
        let me = view.rank_of(uplink.id)?;
        let buffers =
            view.hosts.iter().map(|host| Budget::new(host.memory_bytes, host.threads).router);
        let mesh =
            Mesh::new(endpoint.clone(), view, me, radix, buffers.min().unwrap_or(0), patience);
        let mesh = mesh.map_err(|too_small| uplink.fail(&too_small.into())).ok()?;
        Some(Self { nodes: view.node_ids().collect(), me, mesh })
    }

    /// The same for the team of this `number`, whose own view is given.
    pub fn of_team(
        uplink: &Uplink,
        number: u64,
        endpoint: &Endpoint,
        team: &View,
        patience: Duration,
    ) -> Option<Self> {
        let all = Self::open(uplink, Radix::Auto, endpoint, team, patience)?;
        Some(Self { mesh: all.mesh.for_team(number), ..all })
    }

    /// The nodes that it has links to.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.mesh.topology().neighbours(self.me).into_iter().map(|rank| self.nodes[rank.index()])
    }

    pub async fn connect(&mut self) -> Result<(), Break> {
        self.mesh.connect().await.map_err(|link| self.blame(link))
    }

    /// Waits for a link to break between shuffles.
    pub async fn watch(&mut self) -> Break {
        let link = self.mesh.watch().await;
        self.blame(link)
    }

    pub fn blame(&self, link: BrokenLink) -> Break {
        Break { peer: self.nodes.get(link.peer.index()).copied(), link }
    }
}
