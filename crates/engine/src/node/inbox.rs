//! The receiving side of a wave. It never waits for memory: when it is full, it spills.

use std::{collections::BTreeMap, mem, ops::Range};

use logstep_collective::view::Rank;
use logstep_io::thread;
use logstep_net::{Block, MAX_BLOCK_BYTES};
use logstep_store::run::{Error, KeyRange, Piece, Run, Slab};
use tokio::sync::mpsc::Receiver;

use super::{
    parking,
    runtime::{Durability, JobRuntime},
};

/// What a block costs beyond its bytes: its handle, and its share of a cursor in each merge.
const BLOCK_OVERHEAD: usize = 384;

/// Takes blocks until the shuffle ends, and gives them as sorted pieces.
///
/// On an error it drops the channel. The router then discards this node's blocks, so that other
/// nodes are not held up.
pub fn receive(
    mut router: Receiver<Vec<Block>>,
    runtime: &JobRuntime,
) -> Result<Vec<Piece>, Error> {
    let limit = runtime.node_state.budget.inbox;
    let (mut pieces, mut arrivals) = (Vec::new(), Arrivals::new(limit));
    for block in std::iter::from_fn(|| thread::block_on(router.recv())).flatten() {
        runtime.node_state.monitor.note_progress();
        match parking::redeem(&block.bytes) {
            Some(parked) => pieces.push(parked),
            None => arrivals.push(&block),
        }
        if arrivals.bytes >= limit {
            runtime.node_state.measure_memory();
            let full = mem::replace(&mut arrivals, Arrivals::new(limit)).into_pieces();
            pieces.push(runtime.spill(&full, &KeyRange::ALL, Durability::Passing)?);
        }
    }
    runtime.node_state.measure_memory();
    pieces.extend(arrivals.into_pieces());
    Ok(pieces)
}

/// Blocks in memory. They are copied here, so that the router can reuse its buffers while those are
/// still in the processor's cache.
struct Arrivals {
    slab: Slab,
    /// Each sender's blocks arrive in key order, so they already form a run.
    by_origin: BTreeMap<Rank, Vec<Range<usize>>>,
    bytes: usize,
}

impl Arrivals {
    /// There is room for one block past the limit.
    fn new(limit: usize) -> Self {
        Self { slab: Slab::at_most(limit + MAX_BLOCK_BYTES), by_origin: BTreeMap::new(), bytes: 0 }
    }

    fn push(&mut self, Block { peer, bytes }: &Block) {
        self.by_origin.entry(*peer).or_default().push(self.slab.push(bytes));
        self.bytes += bytes.len() + BLOCK_OVERHEAD;
    }

    fn into_pieces(self) -> Vec<Piece> {
        let all = self.slab.freeze();
        let blocks = |spans: Vec<_>| spans.into_iter().map(|span| all.slice(span)).collect();
        self.by_origin.into_values().map(blocks).map(Run::from_blocks).map(Piece::whole).collect()
    }
}
