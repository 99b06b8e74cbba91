//! What a node knows of the files that it writes.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
};

use logstep_collective::view::{Epoch, NodeId};
use logstep_host::messages::ToHost;
use logstep_protocol::file_names::{Own, own_name};
use logstep_store::{anchor::Anchor, run::Traffic};

use super::{saved_pieces::OwnPieces, uplink::Uplink};

/// A node's hold on shared storage. It outlives epochs.
pub struct NodeFiles {
    /// The state folder. It tells the host of any wrong mount that this node meets.
    pub anchor: Anchor,
    pub own_pieces: OwnPieces,
    pub traffic: Arc<Traffic>,
    node: NodeId,
    epoch: AtomicU32,
    made: AtomicU64,
}

impl NodeFiles {
    pub fn new(state: &Path, uplink: Arc<Uplink>) -> Self {
        let node = uplink.id;
        let anchor = Anchor::with_alarm(state, move |wrong| {
            uplink.tell_host(ToHost::WrongMount(wrong.0.clone()));
        });
        let (own_pieces, traffic, epoch, made) = Default::default();
        Self { anchor, own_pieces, traffic, node, epoch, made }
    }

    pub fn handle_epoch(&self, epoch: Epoch) {
        self.epoch.store(epoch.0, Relaxed);
    }

    /// The latest that the node has entered.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.epoch.load(Relaxed))
    }

    /// A name for a new file of this node's own.
    pub fn new_name(&self, kind: Own) -> String {
        own_name(self.epoch(), self.node, self.made.fetch_add(1, Relaxed), kind)
    }
}
