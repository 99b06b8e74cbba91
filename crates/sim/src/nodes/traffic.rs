//! What a node sends and holds for the sake of control, in bytes as they are encoded.

use std::collections::BTreeSet;

use logstep_api::Stage;
use logstep_collective::view::Rank;
use logstep_protocol::message::orders::{Command, Orders, Step};
use serde::Serialize;

use super::wires::Message;

/// What one node has sent and held. The member list is no part of it.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    /// Whether it has led an epoch.
    pub has_led: bool,
    /// The most nodes that it sent to in one epoch.
    pub most_peers: usize,
    /// The most links that it had for shuffles, used or not.
    pub most_links: usize,
    /// The ticks that it took part in.
    pub ticks: u64,
    /// The reports and orders that it sent.
    pub control_messages: u64,
    /// The size of those that it sent or got, cuts and all.
    pub control_bytes: u64,
    /// The most that it had at once of reports or orders and of sets of tasks, but not of cuts.
    pub control_memory: usize,
    /// The largest cuts that it got, in the first stage and in later ones.
    pub splitters: [usize; 2],
    /// Frames of shuffles.
    pub frames: u64,
    /// The most that its router held.
    pub router_bytes: usize,
    pub(super) peers: BTreeSet<Rank>,
}

impl Traffic {
    pub(super) fn count_sent(&mut self, to: Rank, message: &Message) {
        self.peers.insert(to);
        self.most_peers = self.most_peers.max(self.peers.len());
        match message {
            Message::Frame(_) => self.frames += 1,
            _ => self.control_messages += 1,
        }
        self.count_bytes(message);
    }

    pub(super) fn count_bytes(&mut self, message: &Message) {
        self.control_bytes += match message {
            Message::Report(report) => size(report),
            Message::Orders(orders) => size(orders),
            Message::Frame(_) => 0,
        } as u64;
    }

    pub(super) fn count_held(&mut self, bytes: usize) {
        self.control_memory = self.control_memory.max(bytes);
    }

    /// Counts orders that come during a wave of `stage`, on top of the bytes that it `keeps`.
    pub(super) fn count_orders(&mut self, orders: &Orders, stage: Stage, keeps: usize) {
        let splitters = |command: &Command| match command {
            Command::Step(Step::Shuffle { splitters, .. }) => size(splitters),
            _ => 0,
        };
        let splitters: usize = orders.commands.iter().map(splitters).sum();
        let largest = &mut self.splitters[usize::from(stage != Stage::FIRST)];
        *largest = splitters.max(*largest);
        self.count_held(keeps + size(orders) - splitters);
    }
}

pub(crate) fn size(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("it is plain data")
}
