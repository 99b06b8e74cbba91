//! Pairs on their way through the production routers.

use std::{mem, rc::Rc};

use logstep_collective::{
    router::{Block, Transmit, Violation},
    view::Rank,
};
use logstep_engine::protocol::report::Answer;
use logstep_store::{
    ranges::RangeSet,
    run::{KeyList, KeyRange},
};

use super::{Actor, Plant, holdings, wires::Message};
use crate::{job::Pair, shelf::Trouble};

const PAIRS_A_BLOCK: usize = 4;

/// One node's exchange.
#[derive(Default)]
pub(super) struct Shuffle {
    /// Set once its pairs have been read.
    source: Option<Vec<Block>>,
    trouble: Option<Trouble>,
}

/// A wave's ranges, decoded once for all nodes.
#[derive(Default)]
pub(super) struct Cuts {
    encoded: KeyList,
    starts: Vec<(Vec<u8>, Rank)>,
}

impl Actor<'_> {
    pub fn shuffle(&mut self, encoded: KeyList, bytes_per_pair: u64) {
        let (mount, member) = (self.mount(), self.member());
        if member.wires.cuts.borrow().encoded != encoded {
            member.wires.cuts.replace(Rc::new(Cuts::new(encoded)));
        }
        let cuts = member.wires.cuts.borrow().clone();
        let keys = member.wave.scope.as_ref().expect("a survey comes first").keys.clone();
        member.wave.ranges = cuts.ranges_of(member.me, &keys);
        let pieces = mem::take(&mut member.wave.outbox);
        let begun = member.router.begin(bytes_per_pair);
        self.pump(begun);

        let reading = self.slowly(async move { holdings::merge(&pieces, &keys, &mount).await });
        self.spawn_in_epoch(reading, move |node, pairs| {
            let mut blocks = cuts.blocks(pairs.as_deref().unwrap_or_default());
            if node.strikes(Plant::DroppedBlock) {
                blocks.pop();
            }
            node.member().wave.shuffle = Shuffle { source: Some(blocks), trouble: pairs.err() };
            node.pump(Ok(()));
        });
    }

    pub fn handle_frame(&mut self, from: Rank, frame: &[u8]) {
        let handled = self.member().router.handle_frame(from, frame);
        self.pump(handled);
    }

    /// Does all that the router can after an input.
    fn pump(&mut self, input: Result<(), Violation>) {
        if let Err(violation) = input {
            self.member().is_broken = true;
            return self.world.violate(format!("a router refused a frame: {violation}"));
        }
        let node = self.node();
        let (router, wave) = (&mut node.member.router, &mut node.member.wave);
        node.traffic.router_bytes = node.traffic.router_bytes.max(router.buffered_bytes());
        let mut frames = Vec::new();
        loop {
            let before = (frames.len(), wave.inbox.len());
            while router.wants_blocks()
                && let Some(source) = &mut wave.shuffle.source
            {
                match source.pop() {
                    Some(block) => router.handle_blocks(vec![block]),
                    None => router.handle_source_end(),
                }
            }
            for Block { bytes, .. } in router.poll_blocks() {
                wave.inbox.extend(postcard::from_bytes::<Vec<Pair>>(&bytes).unwrap_or_default());
            }
            frames.extend(std::iter::from_fn(|| router.poll_transmit()));
            if before == (frames.len(), wave.inbox.len()) {
                break;
            }
        }
        if let Some(tally) = router.poll_finished() {
            let (sent, received, loads) = (tally.sent, tally.received, vec![tally.received.bytes]);
            let answer = Answer { sent, received, loads, ..Answer::using(RangeSet::default()) };
            let trouble = mem::take(&mut wave.shuffle).trouble;
            self.answer(trouble.map_or(Ok(answer), Err));
        }
        for Transmit { peer, frame } in frames {
            self.send(peer, Message::Frame(frame));
        }
    }
}

impl Cuts {
    fn new(encoded: KeyList) -> Self {
        let mut reader = encoded.reader();
        let next = || reader.advance().map(|rank| (reader.key().to_vec(), Rank(rank as u32)));
        Self { starts: std::iter::from_fn(next).collect(), encoded }
    }

    fn ranges_of(&self, me: Rank, keys: &KeyRange) -> Vec<(u32, KeyRange)> {
        let first = self.starts.partition_point(|(_, rank)| *rank < me);
        let range = |place: usize| {
            let to = self.starts.get(place + 1).map(|(key, _)| key.clone()).or(keys.to.clone());
            (place as u32, KeyRange { from: self.starts[place].0.clone(), to })
        };
        (first..self.starts.partition_point(|(_, rank)| *rank <= me)).map(range).collect()
    }

    fn blocks(&self, sorted: &[Pair]) -> Vec<Block> {
        let reducer = |pair: &Pair| {
            let after = self.starts.partition_point(|(key, _)| **key <= pair.key.to_be_bytes()[..]);
            self.starts[after - 1].1
        };
        let block = |pairs: &[Pair]| Block {
            peer: reducer(&pairs[0]),
            bytes: postcard::to_stdvec(pairs).expect("it is plain data"),
        };
        let by_reducer = sorted.chunk_by(|a, b| reducer(a) == reducer(b));
        by_reducer.flat_map(|pairs| pairs.chunks(PAIRS_A_BLOCK)).map(block).collect()
    }
}
