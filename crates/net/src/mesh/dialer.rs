//! Opens one link to each neighbour, of which we dial half and answer the rest.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use logstep_collective::view::{NodeId, Rank, ViewId};
use logstep_io::task::JoinSet;

use super::Setup;
use crate::{BrokenLink, Channel, Endpoint, Label, Link, identity};

/// More at once would only lengthen the queues of switches and listeners.
const CONCURRENT_DIALS: usize = 16;

#[derive(Debug)]
pub(super) struct Dialer {
    endpoint: Endpoint,
    view_id: ViewId,
    channel: Channel,
    /// What it dials as: its rank, and above that the number of its rail.
    label: u64,
    patience: Duration,
    /// The peers still to dial, taken from the end.
    to_dial: Vec<(Rank, (NodeId, SocketAddr))>,
    dialling: JoinSet<Result<(Rank, Link), BrokenLink>>,
    to_answer: BTreeSet<u64>,
}

impl Dialer {
    pub fn new(
        &Setup { ref endpoint, ref view, me, ref topology, patience, team, .. }: &Setup,
        rail: u32,
    ) -> Self {
        let label_of = |rank: Rank| u64::from(rail) << 32 | u64::from(rank.0);
        let we_dial = |peer: &Rank| (me < *peer) == (me.0 + peer.0).is_multiple_of(2);
        let (mut to_dial, to_answer): (Vec<_>, Vec<_>) =
            topology.neighbours(me).into_iter().partition(we_dial);
        // Each node dials the ranks after its own first, so that they do not all dial the same one.
        to_dial.sort_unstable_by_key(|peer| me.0.wrapping_sub(peer.0));
        let find = |peer| (peer, view.node_at(peer).expect("the topology was made from the view"));
        let to_dial = to_dial.into_iter().map(find).collect();
        let (view_id, channel) =
            team.map_or((view.id(), Channel::Shuffle), |team| (ViewId(0), Channel::Team(team)));
        let to_answer = to_answer.into_iter().map(label_of).collect();
        Self {
            endpoint: endpoint.clone(),
            view_id,
            channel,
            label: label_of(me),
            patience,
            to_dial,
            dialling: JoinSet::new(),
            to_answer,
        }
    }

    /// The next link to open, until all are. It is cancel safe.
    pub async fn next(&mut self) -> Result<Option<(Rank, Link)>, BrokenLink> {
        while self.dialling.len() < CONCURRENT_DIALS
            && let Some((peer, (id, address))) = self.to_dial.pop()
        {
            self.dial(peer, id, address);
        }
        let awaited = |label: &Label| {
            (label.view_id, label.channel) == (self.view_id, self.channel)
                && self.to_answer.contains(&label.from)
        };
        tokio::select! {
            Some(Ok(dialled)) = self.dialling.join_next() => dialled.map(Some),
            (label, link) = self.endpoint.accept_if(awaited), if !self.to_answer.is_empty() => {
                self.to_answer.remove(&label.from);
                let peer = Rank(label.from as u32);
                // The endpoint has answered on the first rail's event loop.
                let link = if label.from >> 32 == 0 { Ok(link) } else { link.stream.move_here().map(|stream| Link { stream, ..link }) };
                Ok(Some((peer, link.map_err(|error| BrokenLink { peer, error: error.into() })?)))
            }
            else => Ok(None),
        }
    }

    fn dial(&mut self, peer: Rank, id: NodeId, address: SocketAddr) {
        let label = Label { view_id: self.view_id, channel: self.channel, from: self.label };
        let (endpoint, patience) = (self.endpoint.clone(), self.patience);
        self.dialling.spawn(async move {
            let dialled = endpoint.dial(address, Some(identity(id)), label, patience).await;
            dialled.map(|link| (peer, link)).map_err(|error| BrokenLink { peer, error })
        });
    }
}
