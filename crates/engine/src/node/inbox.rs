//! The receiving side of a wave. It never waits for memory: when it is full, it spills.

use std::{collections::BTreeMap, mem};

use bytes::Bytes;
use logstep_collective::view::Rank;
use logstep_net::Block;
use logstep_store::run::{Error, KeyRange, Piece, Run};
use tokio::sync::mpsc::Receiver;

use super::workshop::{Durability, Workshop};

/// What a block costs beyond its bytes: its handle, and its share of a cursor in each merge.
const BLOCK_OVERHEAD: usize = 384;

/// Takes blocks until the shuffle ends, and gives them as sorted pieces.
///
/// If it fails it drops the channel, and the router goes on without it, so that nobody stalls.
pub fn receive(mut router: Receiver<Vec<Block>>, workshop: &Workshop) -> Result<Vec<Piece>, Error> {
    let (mut pieces, mut bytes) = (Vec::new(), 0);
    // What one node sends is in order, so it is a run as it stands.
    let mut by_origin: BTreeMap<Rank, Vec<Bytes>> = BTreeMap::new();
    let as_pieces =
        |runs: BTreeMap<_, _>| runs.into_values().map(Run::from_blocks).map(Piece::whole);
    while let Some(blocks) = router.blocking_recv() {
        for Block { peer, bytes: block } in blocks {
            bytes += block.capacity() + BLOCK_OVERHEAD;
            by_origin.entry(peer).or_default().push(block.into());
        }
        if bytes >= workshop.site.budget.inbox {
            workshop.site.measure_memory();
            let full: Vec<_> = as_pieces(mem::take(&mut by_origin)).collect();
            pieces.push(workshop.spill(&full, &KeyRange::ALL, Durability::Passing)?);
            bytes = 0;
        }
    }
    workshop.site.measure_memory();
    pieces.extend(as_pieces(by_origin));
    Ok(pieces)
}
