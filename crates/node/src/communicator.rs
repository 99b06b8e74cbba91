//! The nodes that take a wave's steps together.

use std::sync::Arc;

use logstep_collective::{
    topology::Radix,
    view::{NodeId, Rank, View},
};
use logstep_net::{BrokenLink, Mesh};
use logstep_protocol::{budget::Budget, message::team::Company};

use super::epoch::Site;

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
    /// Works out the links among the nodes of `view`, which the first shuffle opens. If memory is too small for its
    /// buffers, it fails the job.
    pub fn new(site: &Site, view: &View, company: Company) -> Option<Self> {
        let (Site { node_state, endpoint, .. }, patience) = (site, site.patience());
        let (uplink, options) = (&node_state.uplink, &node_state.spec.options);
        let radix = if company == Company::Alone { options.radix.clone() } else { Radix::Auto };
        let me = view.rank_of(uplink.id)?;
        let buffers =
            view.hosts.iter().map(|host| Budget::new(host.memory_bytes, host.threads).router);
        let mesh =
            Mesh::new(endpoint.clone(), view, me, radix, buffers.min().unwrap_or(0), patience);
        let mesh = mesh.map_err(|too_small| uplink.fail(&too_small.into())).ok()?;
        Some(Self { nodes: view.node_ids().collect(), me, mesh })
    }

    /// The same links, for the team of this `number`.
    pub fn for_team(self, number: u64) -> Self {
        Self { mesh: self.mesh.for_team(number), ..self }
    }

    /// The nodes that it has links to.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.mesh.topology().neighbours(self.me).into_iter().map(|rank| self.nodes[rank.index()])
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
