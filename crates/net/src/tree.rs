//! The links of one view's control tree.
//!
//! They are connections of their own, so that nothing on them queues behind a shuffle. Each is
//! served by a task of its own, so that a peer which is slow, silent or gone holds up no other.

use std::{collections::BTreeMap, future::pending, ops::Range, time::Duration};

use logstep_collective::{
    tree::Place,
    view::{Rank, View},
};
use logstep_io::task::{self, JoinSet};
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::{BrokenLink, Channel, Endpoint, Label, Link, LinkError, identity};

/// Far above the largest message, which has a few dozen bytes for each node of the job.
const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// One node's links to its parent and its children. Dropping it closes them.
pub struct Tree {
    place: Place,
    to_parent: Option<Outbox>,
    to_children: Vec<Outbox>,
    arrivals: UnboundedReceiver<Arrival>,
    _links: JoinSet<()>,
}

/// A message from a neighbour in the tree.
#[derive(Debug)]
pub enum Received<Up, Down> {
    /// From the child with this index.
    FromChild(usize, Up),
    /// From the parent.
    FromParent(Down),
}

type Outbox = UnboundedSender<Vec<u8>>;
type Arrival = (Rank, Result<Vec<u8>, LinkError>);

impl Tree {
    /// Starts to dial the parent and to wait for the children. That wait has no limit, since a
    /// child that cannot connect reports the failure itself.
    pub fn open(endpoint: &Endpoint, view: &View, me: Rank, patience: Duration) -> Self {
        let place = Place::of(me, view.node_count() as u32);
        let label =
            |from: Rank| Label { view_id: view.id(), channel: Channel::Tree, from: from.0.into() };
        let ((arrive, arrivals), mut links) = (unbounded_channel(), JoinSet::new());
        let to_parent = place.parent.and_then(|peer| {
            let ((id, address), endpoint, label) =
                (view.node_at(peer)?, endpoint.clone(), label(me));
            let dial =
                async move { endpoint.dial(address, Some(identity(id)), label, patience).await };
            Some(start_link(&mut links, peer, dial, arrive.clone()))
        });
        let await_child = |ranks: &Range<u32>| {
            let (peer, endpoint) = (Rank(ranks.start), endpoint.clone());
            let label = label(peer);
            let accept = async move { Ok(endpoint.accept(label).await) };
            start_link(&mut links, peer, accept, arrive.clone())
        };
        let to_children = place.children.iter().map(await_child).collect();
        Self { place, to_parent, to_children, arrivals, _links: links }
    }

    /// The ranks under each child, starting with the child's own.
    pub fn children(&self) -> &[Range<u32>] {
        &self.place.children
    }

    /// The nodes that this one sends to.
    pub fn peers(&self) -> impl Iterator<Item = Rank> {
        self.place.parent.into_iter().chain(self.children().iter().map(|ranks| Rank(ranks.start)))
    }

    /// Queues a message for the parent, if there is one, and gives its size.
    pub fn send_up(&self, message: &impl Serialize) -> usize {
        self.to_parent.as_ref().map_or(0, |outbox| queue(outbox, message))
    }

    /// Queues a message for the child with this index, and gives its size.
    pub fn send_down(&self, child: usize, message: &impl Serialize) -> usize {
        queue(&self.to_children[child], message)
    }

    /// Waits for the next message, or for a link to break. The other links go on working after
    /// that. It is cancel safe.
    pub async fn receive<Up: DeserializeOwned, Down: DeserializeOwned>(
        &mut self,
    ) -> Result<Received<Up, Down>, BrokenLink> {
        let Some((peer, bytes)) = self.arrivals.recv().await else { return pending().await };
        let child = self.children().iter().position(|ranks| ranks.start == peer.0);
        let decode = |bytes: Vec<u8>| {
            let message = match child {
                Some(child) => {
                    postcard::from_bytes(&bytes).map(|up| Received::FromChild(child, up))
                }
                None => postcard::from_bytes(&bytes).map(Received::FromParent),
            };
            message.map_err(|_| LinkError::Protocol("a malformed message on the control tree"))
        };
        bytes.and_then(decode).map_err(|error| BrokenLink { peer, error })
    }

    /// Waits for one message from each child, and gives them in the children's order.
    pub async fn gather<T: DeserializeOwned>(&mut self) -> Result<Vec<T>, BrokenLink> {
        let mut gathered = BTreeMap::new();
        while gathered.len() < self.to_children.len() {
            if let Received::<T, ()>::FromChild(child, message) = self.receive().await? {
                gathered.insert(child, message);
            }
        }
        Ok(gathered.into_values().collect())
    }

    /// Sends a message to the parent, and waits for its answer. The leader gets nothing.
    pub async fn ask_parent<T: DeserializeOwned>(
        &mut self,
        message: &impl Serialize,
    ) -> Result<Option<T>, BrokenLink> {
        self.send_up(message);
        while self.to_parent.is_some() {
            if let Received::<(), T>::FromParent(answer) = self.receive().await? {
                return Ok(Some(answer));
            }
        }
        Ok(None)
    }

    /// Gives every node the sum of all nodes' values. With `()` it is a barrier.
    pub async fn all_reduce<T: Serialize + DeserializeOwned>(
        &mut self,
        own: T,
        add: impl FnMut(T, T) -> T,
    ) -> Result<T, BrokenLink> {
        let below = self.gather().await?.into_iter().fold(own, add);
        let sum = self.ask_parent(&below).await?.unwrap_or(below);
        (0..self.to_children.len()).for_each(|child| _ = self.send_down(child, &sum));
        // Yield so that the messages go out now, and not after whatever the caller does next.
        task::yield_now().await;
        Ok(sum)
    }
}

fn queue(outbox: &Outbox, message: &impl Serialize) -> usize {
    let bytes = postcard::to_stdvec(message).expect("a message can always be encoded");
    let size = bytes.len();
    // A broken link takes no more, and has been reported.
    let _ = outbox.send(bytes);
    size
}

fn start_link(
    links: &mut JoinSet<()>,
    peer: Rank,
    open: impl Future<Output = Result<Link, LinkError>> + Send + 'static,
    arrive: UnboundedSender<Arrival>,
) -> Outbox {
    let (outbox, mut queued) = unbounded_channel::<Vec<u8>>();
    links.spawn(async move {
        let (mut sender, mut receiver) = match open.await {
            Ok(link) => link.split(MAX_MESSAGE_BYTES),
            Err(error) => return drop(arrive.send((peer, Err(error)))),
        };
        let sending = async {
            loop {
                let Some(bytes) = queued.recv().await else { return pending().await };
                if let Err(error) = sender.send(&bytes).await {
                    return error;
                }
            }
        };
        let receiving = async {
            loop {
                match receiver.recv().await {
                    Ok(bytes) => drop(arrive.send((peer, Ok(bytes)))),
                    Err(error) => return error,
                }
            }
        };
        let error = tokio::select! {
            error = sending => error,
            error = receiving => error,
        };
        drop(queued);
        let _ = arrive.send((peer, Err(error)));
        // Keep the socket open, since closing it would look like another failure to the peer.
        pending().await
    });
    outbox
}
