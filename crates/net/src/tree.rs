//! The links of one epoch's control tree.
//!
//! They are connections of their own, so that nothing on them queues behind a shuffle.

use std::{ops::Range, time::Duration};

use futures_util::future::try_join_all;
use logstep_collective::{
    tree::Place,
    view::{Rank, View},
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{BrokenLink, Channel, Endpoint, Label, Link, LinkError, Receiver, Sender, identity};

/// Far above the largest message, which has a few dozen bytes for each node of the job.
const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// One node's links to its parent and its children.
pub struct Tree {
    parent: Option<Edge>,
    children: Vec<Edge>,
    stretches: Vec<Range<u32>>,
}

struct Edge {
    peer: Rank,
    sender: Sender,
    receiver: Receiver,
}

impl Tree {
    /// Dials the parent, and waits for the children. A child that cannot get through says so
    /// itself, so that wait has no limit.
    pub async fn open(
        endpoint: &Endpoint,
        view: &View,
        me: Rank,
        patience: Duration,
    ) -> Result<Self, BrokenLink> {
        let place = Place::of(me, view.node_count() as u32);
        let label =
            |from: Rank| Label { epoch: view.epoch, channel: Channel::Tree, from: from.0.into() };
        let mut parent = None;
        if let Some(peer) = place.parent
            && let Some((id, address)) = view.node_at(peer)
        {
            let link = endpoint.dial(address, Some(identity(id)), label(me), patience).await;
            parent = Some(Edge::new(peer, link.map_err(|error| BrokenLink { peer, error })?));
        }
        let mut children = Vec::new();
        for peer in place.children.iter().map(|stretch| Rank(stretch.start)) {
            children.push(Edge::new(peer, endpoint.accept(label(peer)).await));
        }
        Ok(Self { parent, children, stretches: place.children })
    }

    /// The ranks under each child, starting with the child's own.
    pub fn children(&self) -> &[Range<u32>] {
        &self.stretches
    }

    /// The nodes that this one sends to.
    pub fn peers(&self) -> impl Iterator<Item = Rank> {
        self.parent.iter().chain(&self.children).map(|edge| edge.peer)
    }

    /// Takes one message from each child. All are read at once, since a sender that is kept
    /// waiting takes the link for cut.
    pub async fn gather<T: DeserializeOwned>(&mut self) -> Result<Vec<T>, BrokenLink> {
        try_join_all(self.children.iter_mut().map(Edge::receive)).await
    }

    /// Sends a message to the parent, and gives its answer. The leader gets nothing.
    pub async fn ask_parent<T: DeserializeOwned>(
        &mut self,
        message: &impl Serialize,
    ) -> Result<Option<T>, BrokenLink> {
        let Some(parent) = &mut self.parent else { return Ok(None) };
        parent.send(message).await?;
        parent.receive().await.map(Some)
    }

    /// Sends each child its message.
    pub async fn scatter<T: Serialize>(
        &mut self,
        messages: impl IntoIterator<Item = T>,
    ) -> Result<(), BrokenLink> {
        let send = async |(child, message): (&mut Edge, T)| child.send(&message).await;
        try_join_all(self.children.iter_mut().zip(messages).map(send)).await.map(drop)
    }

    /// Gives every node the sum of all nodes' values. With `()` it is a barrier.
    pub async fn all_reduce<T: Serialize + DeserializeOwned>(
        &mut self,
        own: T,
        add: impl FnMut(T, T) -> T,
    ) -> Result<T, BrokenLink> {
        let below = self.gather().await?.into_iter().fold(own, add);
        let sum = self.ask_parent(&below).await?.unwrap_or(below);
        self.scatter(std::iter::repeat(&sum)).await?;
        Ok(sum)
    }
}

impl Edge {
    fn new(peer: Rank, link: Link) -> Self {
        let (sender, receiver) = link.split(MAX_MESSAGE_BYTES);
        Self { peer, sender, receiver }
    }

    async fn send(&mut self, message: &impl Serialize) -> Result<(), BrokenLink> {
        let bytes = postcard::to_stdvec(message).expect("a message can always be encoded");
        self.sender.send(&bytes).await.map_err(|error| BrokenLink { peer: self.peer, error })
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, BrokenLink> {
        let malformed = |_| LinkError::Protocol("a malformed message on the control tree");
        let bytes = self.receiver.recv().await;
        let message = bytes.and_then(|bytes| postcard::from_bytes(&bytes).map_err(malformed));
        message.map_err(|error| BrokenLink { peer: self.peer, error })
    }
}
