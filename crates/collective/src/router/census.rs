//! Counts the messages of an exchange among thousands of nodes, by kind.
//!
//! Equal hosts all do the same, each a few ranks further round. So one host's routers are run, and
//! a frame that leaves for another host comes back as the one that would arrive from the other side.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use super::{
    Block, Router, Transmit,
    wire::{BlockHead, FrameHead},
};
use crate::{
    topology::{Radix, Stage, Topology},
    view::Rank,
};

/// What a node of 32 MiB gives its router.
const BUFFER_BYTES: usize = 4 << 20;
const BATCH_BYTES: usize = 128 << 10;

/// The counts of one host.
#[derive(Debug, Default)]
struct Census {
    within_host: Messages,
    between_hosts: Messages,
    /// How often a node was woken and had something to do.
    wakes: u64,
    /// How often the host waited for the network, with nothing else to do.
    waits: u64,
}

#[derive(Debug, Default)]
struct Messages {
    data: u64,
    credit: u64,
}

struct Host {
    routers: Vec<Router>,
    /// For each node, the frames that it has yet to read.
    arrived: Vec<VecDeque<(Rank, Vec<u8>)>>,
    /// Frames on the network, with their receivers and senders.
    travelling: Vec<(Rank, Rank, Vec<u8>)>,
    /// For each stream that leaves the host, the bytes that its last block lacks.
    lacking: BTreeMap<(Rank, Rank, Stage), usize>,
    nodes: u32,
    census: Census,
}

fn count(hosts: usize, per_host: u32, bytes_per_pair: usize) -> Census {
    let topology = Topology::new(&vec![per_host; hosts], &Radix::Auto, BUFFER_BYTES).unwrap();
    let (nodes, topology) = (topology.node_count() as u32, Arc::new(topology));
    let ranks = || (0..per_host).map(Rank);
    let mut host = Host {
        routers: ranks().map(|me| Router::new(Arc::clone(&topology), me)).collect(),
        arrived: ranks().map(|_| VecDeque::new()).collect(),
        travelling: Vec::new(),
        lacking: BTreeMap::new(),
        nodes,
        census: Census::default(),
    };
    host.routers.iter_mut().for_each(|router| router.begin(bytes_per_pair as u64).unwrap());
    let blocks_of = |me: Rank| {
        let first = topology.first_destination(me).0;
        let peers = (first..nodes).chain(0..first).map(Rank);
        peers.map(move |peer| Block { peer, bytes: vec![0; bytes_per_pair] })
    };
    let mut sources: Vec<_> = ranks().map(blocks_of).collect();
    let (mut finished, mut received) = (0, 0);
    let mut order: Vec<_> = ranks().collect();
    let mut random = fastrand::Rng::with_seed(1);
    while finished < per_host {
        let wakes = host.census.wakes;
        random.shuffle(&mut order);
        for &me in &order {
            let batch = BATCH_BYTES.div_ceil(size_of::<Block>() + bytes_per_pair);
            host.run(me, || sources[me.index()].by_ref().take(batch).collect());
            if let Some(tally) = host.routers[me.index()].poll_finished() {
                (finished, received) = (finished + 1, received + tally.received.blocks);
            }
        }
        if host.census.wakes == wakes && finished < per_host {
            assert!(!host.travelling.is_empty(), "deadlock");
            host.census.waits += 1;
            for (to, from, frame) in host.travelling.drain(..) {
                host.arrived[to.index()].push_back((from, frame));
            }
        }
    }
    assert_eq!(received, u64::from(nodes * per_host));
    host.census
}

impl Host {
    /// Runs a node until it would sleep, in the order that `Mesh::exchange` prefers.
    fn run(&mut self, me: Rank, mut source: impl FnMut() -> Vec<Block>) {
        for turn in 0.. {
            while let Some(transmit) = self.routers[me.index()].poll_transmit() {
                self.send(me, transmit);
            }
            let router = &mut self.routers[me.index()];
            if router.has_blocks() {
                router.poll_blocks();
            } else if let Some((peer, frame)) = self.arrived[me.index()].pop_front() {
                router.handle_frame(peer, &frame).unwrap();
            } else if router.wants_blocks() {
                match source() {
                    blocks if blocks.is_empty() => router.handle_source_end(),
                    blocks => router.handle_blocks(blocks),
                }
            } else {
                self.census.wakes += u64::from(turn > 0);
                return;
            }
        }
    }

    fn send(&mut self, me: Rank, Transmit { peer, mut frame }: Transmit) {
        let (head, data) = FrameHead::decode(&frame).unwrap();
        let shift = peer.0 - peer.0 % self.routers.len() as u32;
        let Census { within_host, between_hosts, .. } = &mut self.census;
        let messages = if shift == 0 { within_host } else { between_hosts };
        *if head.last || !data.is_empty() { &mut messages.data } else { &mut messages.credit } += 1;
        if shift == 0 {
            return self.arrived[peer.index()].push_back((me, frame));
        }
        let back = |rank: Rank| Rank((rank.0 + self.nodes - shift) % self.nodes);
        let lacking = self.lacking.entry((me, peer, head.stage)).or_default();
        let mut at = FrameHead::BYTES + *lacking;
        while let Some((block, _)) = frame.get(at..).and_then(BlockHead::decode) {
            let (origin, destination) = (back(block.origin), back(block.destination));
            let shifted = BlockHead { origin, destination, ..block };
            frame[at..][..BlockHead::BYTES].copy_from_slice(&shifted.encode());
            at += BlockHead::BYTES + block.bytes;
        }
        *lacking = at - frame.len();
        self.travelling.push((back(peer), back(me), frame));
    }
}

/// With frames of half a window, each filled only on credit, it was 851 messages and 98 wakes.
#[test]
fn eight_thousand_small_nodes_send_few_messages() {
    let Census { within_host, between_hosts, wakes, .. } = count(125, 64, 256);
    let messages =
        within_host.data + within_host.credit + between_hosts.data + between_hosts.credit;
    assert!(messages / 64 < 420 && wakes / 64 < 50, "{messages} messages and {wakes} wakes a host");
}

/// Prints the figures of journal/small-frames.md, for each node but for the waits.
#[test]
#[ignore = "it only prints"]
fn messages_by_kind() {
    for (hosts, per_host) in [(125, 64), (999, 8), (7999, 1)] {
        for bytes in [16, 256, 2 << 10, 16 << 10] {
            let Census { within_host, between_hosts, wakes, waits } = count(hosts, per_host, bytes);
            let [a, b, c, d, wakes] = [
                within_host.data,
                within_host.credit,
                between_hosts.data,
                between_hosts.credit,
                wakes,
            ]
            .map(|count| count / u64::from(per_host));
            let topology =
                Topology::new(&vec![per_host; hosts], &Radix::Auto, BUFFER_BYTES).unwrap();
            let plan = topology.plan_for(bytes as u64);
            println!(
                "{hosts} x {per_host}, {bytes} B by {plan}, {} peers: data {a} and credit {b} within the host, \
                 {c} and {d} between hosts, {wakes} wakes, {waits} waits",
                plan.max_peers()
            );
        }
    }
}
