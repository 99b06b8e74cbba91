//! One node's part in a streaming all-to-all exchange.
//!
//! Each link carries a stream of blocks for each stage, cut into frames. (A stage here is a round
//! of the route, and has nothing to do with a job's stages.) A block that is too large for one
//! frame keeps each link to itself until its last byte has passed, as in a wormhole switch. So
//! relays never reassemble blocks, and a receiver has at most one unfinished block for each link.
//!
//! A sender needs credit from the receiver for every byte, so whatever arrives has room. There is
//! no deadlock, since a stage waits only for later ones, and the last only for the sink. A stage
//! ends when all earlier ones have drained, and marks its last frame.
//!
//! To drive a [`Router`], call [`begin`](Router::begin), then `handle_*` as things happen and
//! `poll_*` after each, until [`poll_finished`](Router::poll_finished) yields.

mod audit;
#[cfg(test)]
mod census;
mod exchange;
mod inlet;
mod outlet;
mod sink;
mod switch;
#[cfg(test)]
mod tests;
mod transit;
mod wire;

use std::{collections::BTreeMap, sync::Arc};

pub use self::audit::{Audit, Tally};
use self::{exchange::Exchange, wire::FrameHead};
use crate::{
    topology::{MAX_WINDOW_BYTES, Topology},
    view::Rank,
};

/// The largest block.
pub const MAX_BLOCK_BYTES: usize = 192 << 10;
/// The largest frame.
pub const MAX_FRAME_BYTES: usize = FrameHead::BYTES + MAX_WINDOW_BYTES / 2;

/// From 1 to [`MAX_BLOCK_BYTES`] opaque bytes. Those between two nodes keep their order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    /// The destination on the way in, and the origin on the way out.
    pub peer: Rank,
    /// Never looked into.
    pub bytes: Vec<u8>,
}

/// A frame to send. Those for one peer must arrive in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// One of the topology's neighbours of this node.
    pub peer: Rank,
    /// For the peer's [`Router::handle_frame`].
    pub frame: Vec<u8>,
}

/// A peer broke the protocol. The router cannot be used any further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("node {peer} sent {what}")]
pub struct Violation {
    /// Who sent it.
    pub peer: Rank,
    /// What it was.
    pub what: &'static str,
}

/// Sends, relays and receives one node's blocks, one exchange after another.
#[derive(Debug)]
pub struct Router {
    topology: Arc<Topology>,
    me: Rank,
    /// The number of the next exchange to begin. A neighbour may have begun it, but none can be
    /// further ahead, since an exchange cannot end without this node.
    upcoming: u32,
    current: Option<Exchange>,
    early: BTreeMap<Rank, Early>,
}

impl Router {
    /// A router for the node `me`, between exchanges.
    pub fn new(topology: Arc<Topology>, me: Rank) -> Self {
        Self { topology, me, upcoming: 0, current: None, early: BTreeMap::new() }
    }

    /// Begins the next exchange. The hint picks the routes, so every node must give the same one.
    ///
    /// # Panics
    /// If the last exchange has not finished.
    pub fn begin(&mut self, bytes_per_pair_hint: u64) -> Result<(), Violation> {
        assert!(self.current.is_none(), "an exchange was abandoned halfway");
        let exchange = Exchange::new(&self.topology, self.me, self.upcoming, bytes_per_pair_hint);
        self.current = Some(exchange);
        self.upcoming = self.upcoming.wrapping_add(1);
        for (peer, early) in std::mem::take(&mut self.early) {
            early.frames.iter().try_for_each(|frame| self.handle_frame(peer, frame))?;
        }
        Ok(())
    }

    /// Whether all blocks given so far are on their way, and the source has not ended.
    pub fn wants_blocks(&self) -> bool {
        self.current.as_ref().is_some_and(Exchange::wants_blocks)
    }

    /// Takes blocks to send. The buffers' bound holds if this waits for [`Self::wants_blocks`].
    ///
    /// # Panics
    /// If a block is empty, too large or for no node, or the source has ended.
    pub fn handle_blocks(&mut self, blocks: Vec<Block>) {
        self.current.as_mut().expect("no exchange has begun").handle_blocks(blocks);
    }

    /// Takes note that this node has no more blocks for the exchange.
    pub fn handle_source_end(&mut self) {
        self.current.as_mut().expect("no exchange has begun").handle_source_end();
    }

    /// Whether the exchange may still need a frame from `peer`. If not, its link can go unread.
    pub fn expects(&self, peer: Rank) -> bool {
        self.current.as_ref().is_some_and(|exchange| exchange.expects(peer))
    }

    /// Takes a frame from a neighbour, at any time.
    pub fn handle_frame(&mut self, peer: Rank, frame: &[u8]) -> Result<(), Violation> {
        self.dispatch(peer, frame).map_err(|what| Violation { peer, what })
    }

    /// The next frame to send.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.current.as_mut()?.poll_transmit()
    }

    /// Whether it is time for [`Self::poll_blocks`]: many have arrived, or the last.
    pub fn has_blocks(&self) -> bool {
        self.current.as_ref().is_some_and(Exchange::has_blocks)
    }

    /// Takes the blocks that have arrived. Delaying this call slows their senders, but does no
    /// other harm.
    pub fn poll_blocks(&mut self) -> Vec<Block> {
        self.current.as_mut().map(Exchange::poll_blocks).unwrap_or_default()
    }

    /// Ends the exchange, if every frame and block of it has been polled.
    pub fn poll_finished(&mut self) -> Option<Tally> {
        self.current.take_if(|exchange| exchange.is_finished()).map(|exchange| exchange.tally())
    }

    /// The bytes that wait in its buffers, apart from blocks not yet sent.
    pub fn buffered_bytes(&self) -> usize {
        let early: usize = self.early.values().map(|early| early.bytes).sum();
        early + self.current.as_ref().map_or(0, Exchange::buffered_bytes)
    }

    fn dispatch(&mut self, peer: Rank, frame: &[u8]) -> Result<(), Fault> {
        let (head, data) = FrameHead::decode(frame).ok_or("an unreadable frame")?;
        match (self.upcoming.wrapping_sub(head.exchange), &mut self.current) {
            (0, _) => self.early.entry(peer).or_default().keep(frame),
            (1, Some(exchange)) => exchange.handle_frame(peer, head, data),
            // A late credit from an earlier exchange, sent before the peer got this node's last
            // frame. It is harmless.
            _ if data.is_empty() && !head.last => Ok(()),
            _ => Err("a frame of another exchange"),
        }
    }
}

/// What was wrong with a frame.
type Fault = &'static str;

/// A neighbour's frames for an exchange that has not begun here.
#[derive(Debug, Default)]
struct Early {
    frames: Vec<Vec<u8>>,
    bytes: usize,
}

impl Early {
    fn keep(&mut self, frame: &[u8]) -> Result<(), Fault> {
        self.bytes += frame.len();
        // Allow the neighbour's credit, and as much again for frame headers.
        if self.bytes > 2 * MAX_WINDOW_BYTES {
            return Err("more than its credit");
        }
        self.frames.push(frame.to_vec());
        Ok(())
    }
}
