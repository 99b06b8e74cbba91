use std::collections::VecDeque;

use fastrand::Rng;
use proptest::{collection::vec, prelude::*};

use super::{wire::BlockHead, *};
use crate::topology::{
    Radix, Stage,
    tests::{any_hosts, any_radix},
};

/// Routers joined by links that keep order, and by nothing else.
struct Cluster {
    nodes: Vec<Node>,
    links: BTreeMap<(Rank, Rank), VecDeque<Vec<u8>>>,
    hints: Vec<u64>,
    peak_buffered_bytes: usize,
}

struct Node {
    router: Router,
    /// For each exchange.
    to_send: Vec<VecDeque<Block>>,
    received: Vec<Vec<Block>>,
    tallies: Vec<Tally>,
    /// One in so many of its chances to empty the sink is taken.
    sloth: u32,
}

impl Cluster {
    fn new(topology: Topology, hints: &[u64], mut blocks: impl FnMut() -> VecDeque<Block>) -> Self {
        let topology = Arc::new(topology);
        let nodes = (0..topology.node_count() as u32).map(|rank| Node {
            router: Router::new(Arc::clone(&topology), Rank(rank)),
            to_send: hints.iter().map(|_| blocks()).collect(),
            received: Vec::new(),
            tallies: Vec::new(),
            sloth: if rank % 5 == 0 { 8 } else { 1 },
        });
        let links = BTreeMap::new();
        Self { nodes: nodes.collect(), links, hints: hints.to_vec(), peak_buffered_bytes: 0 }
    }

    /// Runs every exchange, in an order of events drawn from `rng`, and checks what arrived.
    fn run(&mut self, rng: &mut Rng) {
        let sent: Vec<_> = self.nodes.iter().map(|node| node.to_send.clone()).collect();
        while self.nodes.iter().any(|node| node.tallies.len() < self.hints.len()) {
            let mut could_move = false;
            for rank in 0..self.nodes.len() as u32 {
                could_move |= self.step(Rank(rank), rng);
            }
            assert!(could_move, "deadlock");
        }
        for exchange in 0..self.hints.len() {
            let mut expected = vec![Vec::new(); self.nodes.len()];
            for (origin, sent) in (0..).map(Rank).zip(&sent) {
                for Block { peer, bytes } in sent[exchange].iter().cloned() {
                    expected[peer.index()].push(Block { peer: origin, bytes });
                }
            }
            for (node, expected) in self.nodes.iter_mut().zip(expected) {
                node.received[exchange].sort_by_key(|block| block.peer);
                assert!(node.received[exchange] == expected, "blocks were lost or out of order");
            }
            let tallies = || self.nodes.iter().map(|node| node.tallies[exchange]);
            let sent: Audit = tallies().map(|tally| tally.sent).sum();
            assert_eq!(sent, tallies().map(|tally| tally.received).sum());
        }
    }

    /// Does some of what one node could do, and says whether there was anything.
    fn step(&mut self, me: Rank, rng: &mut Rng) -> bool {
        let node = &mut self.nodes[me.index()];
        let (router, exchange) = (&mut node.router, node.tallies.len());
        let mut could_move = false;
        let mut chance = |possible: bool, one_in: u32| {
            could_move |= possible;
            possible && rng.u32(..one_in) == 0
        };

        if chance(node.received.len() == exchange && exchange < self.hints.len(), node.sloth) {
            router.begin(self.hints[exchange]).unwrap();
            node.received.push(Vec::new());
        }
        while chance(router.wants_blocks(), 2) {
            match node.to_send[exchange].pop_front() {
                Some(block) => router.handle_blocks(vec![block]),
                None => router.handle_source_end(),
            }
        }
        for (&(_, peer), frames) in self.links.range_mut((me, Rank(0))..=(me, Rank(u32::MAX))) {
            // A driver may read any link at any time, but progress must not depend on it.
            let needed = router.expects(peer);
            while !frames.is_empty() && (chance(needed, 2) || (me.0 % 2 == 1 && !needed)) {
                router.handle_frame(peer, &frames.pop_front().unwrap()).unwrap();
            }
        }
        if chance(router.has_blocks(), node.sloth) {
            node.received[exchange].extend(router.poll_blocks());
        }
        self.peak_buffered_bytes = self.peak_buffered_bytes.max(router.buffered_bytes());
        while let Some(Transmit { peer, frame }) = router.poll_transmit() {
            assert!(frame.len() <= MAX_FRAME_BYTES);
            self.links.entry((peer, me)).or_default().push_back(frame);
            could_move = true;
        }
        node.tallies.extend(router.poll_finished());
        could_move || node.tallies.len() > exchange
    }
}

/// Blocks of very uneven sizes, half of them for rank 0.
fn skewed_blocks(rng: &mut Rng, nodes: u32, count: usize, largest: usize) -> VecDeque<Block> {
    let count = rng.usize(..=count);
    let block = |_| {
        let most = (largest >> rng.u32(..12)).max(1);
        let mut bytes = vec![0; rng.usize(1..=most)];
        rng.fill(&mut bytes);
        Block { peer: Rank(if rng.bool() { 0 } else { rng.u32(..nodes) }), bytes }
    };
    (0..count).map(block).collect()
}

fn least_buffer_bytes(hosts: &[u32], radix: &Radix) -> usize {
    Topology::new(hosts, radix, 0).err().map_or(0, |refusal| refusal.need_bytes)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn the_smallest_buffers_deliver_everything_and_are_never_overrun(
        hosts in any_hosts(9, 5),
        radix in any_radix(),
        seed: u64,
    ) {
        const LARGEST: usize = 5000;
        let (mut rng, nodes) = (Rng::with_seed(seed), hosts.iter().sum());
        let buffer_bytes = least_buffer_bytes(&hosts, &radix);
        let topology = Topology::new(&hosts, &radix, buffer_bytes).unwrap();
        let blocks = || skewed_blocks(&mut rng, nodes, 60, LARGEST);
        let mut cluster = Cluster::new(topology, &[1000, 1000], blocks);
        cluster.run(&mut rng);
        prop_assert!(cluster.peak_buffered_bytes <= buffer_bytes + LARGEST + 100);
    }

    #[test]
    fn every_block_arrives_once_and_in_order_as_routes_change(
        hosts in any_hosts(12, 6),
        radix in any_radix(),
        seed: u64,
    ) {
        let (mut rng, nodes) = (Rng::with_seed(seed), hosts.iter().sum());
        let topology = Topology::new(&hosts, &radix, 4 << 20).unwrap();
        let blocks = || skewed_blocks(&mut rng, nodes, 12, MAX_BLOCK_BYTES);
        Cluster::new(topology, &[1 << 20, 0, 4096, 1 << 20], blocks).run(&mut rng);
    }
}

proptest! {
    #[test]
    fn hostile_frames_cause_no_panic(frames in vec((0..10u32, hostile_frame()), 1..40)) {
        let topology = Topology::new(&[3, 2, 3], &"3x2".parse().unwrap(), 1 << 15).unwrap();
        let mut router = Router::new(Arc::new(topology), Rank(3));
        router.begin(0).unwrap();
        router.handle_blocks(vec![Block { peer: Rank(0), bytes: vec![1; 5000] }]);
        router.handle_source_end();
        for (peer, frame) in frames {
            let _ = router.handle_frame(Rank(peer), &frame);
            while router.poll_transmit().is_some() || !router.poll_blocks().is_empty() {}
        }
    }
}

/// Nearly sound frames, which get further than noise does.
fn hostile_frame() -> impl Strategy<Value = Vec<u8>> {
    let block = (0..9u32, 0..9u32, 0..40usize, prop_oneof![4 => Just(0), 1 => 0..20usize]);
    let block = block.prop_map(|(origin, destination, bytes, lacking)| {
        let head = BlockHead { origin: Rank(origin), destination: Rank(destination), bytes };
        [&head.encode()[..], &vec![0; bytes.saturating_sub(lacking)]].concat()
    });
    let credit = prop_oneof![4 => Just(0), 1 => 0..2000u32, 1 => any::<u32>()];
    let head = (prop_oneof![9 => Just(0), 1 => 0..3u32], 0..4u8, any::<bool>(), credit);
    let framed =
        (head, vec(block, 0..3)).prop_map(|((exchange, stage, last, credit_bytes), data)| {
            let head = FrameHead { exchange, plan: 0, stage: Stage(stage), last, credit_bytes };
            [&head.encode()[..], &data.concat()].concat()
        });
    prop_oneof![9 => framed, 1 => vec(any::<u8>(), 0..40)]
}

#[test]
fn a_refused_frame_does_not_let_the_next_one_through_unchecked() {
    let topology = Topology::new(&[3, 2, 3], &"3x2".parse().unwrap(), 1 << 15).unwrap();
    let mut router = Router::new(Arc::new(topology), Rank(3));
    router.begin(0).unwrap();
    let frame = FrameHead { exchange: 0, plan: 0, stage: Stage(1), last: false, credit_bytes: 0 };
    let block = |bytes| BlockHead { origin: Rank(0), destination: Rank(3), bytes }.encode();
    let (frame, empty) = (frame.encode(), block(0));
    let half_sound = [&frame[..], &block(22), &[0; 22], &empty].concat();
    for frame in [half_sound, [&frame[..], &empty].concat()] {
        let violation = router.handle_frame(Rank(0), &frame).unwrap_err();
        assert_eq!(violation.what, "a block that does not belong on its link");
    }
}

#[test]
fn a_small_exchange_is_one_message_a_link() {
    let topology = Topology::new(&[4; 25], &"4x5x5".parse().unwrap(), 4 << 20).unwrap();
    let blocks = || (0..100).map(|rank| Block { peer: Rank(rank), bytes: vec![7; 16] }).collect();
    let mut cluster = Cluster::new(topology, &[16; 3], blocks);
    cluster.run(&mut Rng::with_seed(1));
    for tally in cluster.nodes.iter().flat_map(|node| &node.tallies) {
        assert_eq!((tally.messages, tally.peers), (11, 11));
    }
}

#[test]
fn the_audit_tells_where_a_block_went() {
    let audit = |origin, destination| Audit::of(Rank(origin), Rank(destination), b"same");
    assert_ne!(audit(1, 2), audit(2, 1));
    assert_ne!(audit(1, 2) + audit(3, 4), audit(1, 4) + audit(3, 2));
    assert_ne!((audit(1, 2) + audit(1, 2)).checksum, 0);
}

/// The most messages that a node sends, and the most peers that it has, if each has a few bytes for all others.
fn cost_of_a_small_exchange(hosts: usize) -> [u64; 2] {
    let topology = Topology::new(&vec![8; hosts], &"auto".parse().unwrap(), 64 << 20).unwrap();
    let block = |rank| Block { peer: Rank(rank), bytes: vec![7; 16] };
    let mut cluster = Cluster::new(topology, &[16], || (0..8 * hosts as u32).map(block).collect());
    cluster.run(&mut Rng::with_seed(1));
    let tallies = cluster.nodes.iter().map(|node| node.tallies[0]);
    tallies.fold([0; 2], |[messages, peers], it| {
        [messages.max(it.messages), peers.max(it.peers.into())]
    })
}

#[test]
fn eight_times_the_nodes_need_at_most_three_times_the_peers_and_messages() {
    let [small, large] = [8, 64].map(cost_of_a_small_exchange);
    assert!(large[0] <= 3 * small[0] && large[1] <= 3 * small[1], "{small:?}, then {large:?}");
}
