//! Pairs on their way through the production routers.

use std::mem;

use logstep_collective::{
    router::{Block, Transmit, Violation},
    view::Rank,
};
use logstep_protocol::message::{report::Answer, splitters::Splitters};
use logstep_store::ranges::RangeSet;

use super::{Actor, Plant, map_output, wires::Message};
use crate::{job::Pair, shelf::Trouble};

const PAIRS_A_BLOCK: usize = 4;

/// One node's exchange.
#[derive(Default)]
pub(super) struct Shuffle {
    /// Set once its pairs have been read.
    source: Option<Vec<Block>>,
    trouble: Option<Trouble>,
}

impl Actor<'_> {
    pub fn shuffle(&mut self, splitters: Splitters, bytes_per_pair: u64) {
        let (mount, member) = (self.mount(), self.member());
        let keys = member.wave.scope.as_ref().expect("a survey comes first").keys.clone();
        member.wave.ranges = splitters.ranges_of(member.me, &keys);
        let pieces = mem::take(&mut member.wave.outbox);
        let begun = member.router.begin(bytes_per_pair);
        self.pump(begun);

        let reading = self.slowly(async move { map_output::merge(&pieces, &keys, &mount).await });
        self.spawn_in_epoch(reading, move |node, pairs| {
            let Some(mut blocks) = blocks(pairs.as_deref().unwrap_or_default(), &splitters) else {
                return node.world.violate("a node was told of no reducer for a key".to_owned());
            };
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

fn blocks(sorted: &[Pair], splitters: &Splitters) -> Option<Vec<Block>> {
    let mut finder = splitters.finder();
    let reducer = |pair: &Pair| finder.reducer_of(&pair.key.to_be_bytes());
    let (reducers, mut rest) = (sorted.iter().map(reducer).collect::<Option<Vec<_>>>()?, sorted);
    let block = |peers: &[Rank]| {
        let pairs = rest.split_off(..peers.len())?;
        Some(Block { peer: peers[0], bytes: postcard::to_stdvec(pairs).ok()? })
    };
    reducers.chunk_by(Rank::eq).flat_map(|peers| peers.chunks(PAIRS_A_BLOCK)).map(block).collect()
}
