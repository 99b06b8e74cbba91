//! The sending side of a wave: a node's pairs, weighed and then sent to their reducers.

use std::mem;

use anyhow::Context as _;
use logstep_collective::view::Rank;
use logstep_net::Block;
use logstep_store::run::{
    BLOCK_BYTES, BlockPacker, Error, KeyRange, Merge, Piece, Resolution, Run, Sketch,
};
use tokio::sync::mpsc::Sender;

use super::{parcel::Parcel, parking, workshop::Workshop};
use crate::{
    job::Stage,
    parallel,
    protocol::{cuts::Cuts, orders::Scope, report::add_sketches},
};

const NO_REDUCER: &str =
    "it was told of no reducer for one of its keys; run the same command again, and report this";

/// The pairs that one node brings to a wave.
pub struct Outbox {
    pieces: Vec<Piece>,
    scope: Scope,
}

/// Blocks on their way to the router, a few at a time.
struct Batcher {
    router: Sender<Vec<Block>>,
    blocks: Vec<Block>,
    bytes: usize,
}

impl Outbox {
    pub fn new(pieces: Vec<Piece>, stage: Stage, keys: KeyRange, workshop: &Workshop) -> Self {
        let units = pieces.iter().map(|piece| &piece.units).collect();
        let groups = workshop.plan.shape.groups_fed_by(stage, &units);
        Self { pieces, scope: Scope { stage, groups, keys } }
    }

    /// Reads as many indexes as there is room to keep, and gives all the damage that it meets.
    pub fn load_indexes(&mut self, workshop: &Workshop) -> Vec<Error> {
        let mut room = workshop.site.budget.plans as u64 / 8;
        let mut wanted = Vec::new();
        for piece in &mut self.pieces {
            if let Run::Stored { run, index, .. } = &mut piece.run
                && let Some(left) = room.checked_sub(run.index.bytes)
            {
                room = left;
                wanted.push((&*run, index));
            }
        }
        let loaded =
            parallel::map(&wanted, |(run, index)| run.index(index, &workshop.folders.runs));
        let keep = |((_, index), loaded): ((_, &mut _), Result<_, _>)| {
            loaded.map(|loaded| *index = Some(loaded)).err()
        };
        wanted.into_iter().zip(loaded).filter_map(keep).collect()
    }

    /// Keeps to what the wave has turned out to cover.
    pub fn narrow(&mut self, scope: Scope, workshop: &Workshop) {
        let mut parcel = Parcel { pieces: mem::take(&mut self.pieces), large: Vec::new() };
        parcel.keep(&workshop.plan.shape.units_of(scope.stage, &scope.groups));
        (self.pieces, self.scope) = (parcel.pieces, scope);
    }

    pub fn scope(&self) -> &Scope {
        &self.scope
    }

    /// A sketch of its keys. See [`add_sketches`].
    pub fn sketch(
        &self,
        resolution: Option<Resolution>,
        workshop: &Workshop,
    ) -> Result<Sketch, Error> {
        let sketch = self.sketch_of(&self.pieces, resolution, workshop)?;
        Ok(add_sketches(&sketch, &Sketch::default(), resolution, fastrand::u64(..)))
    }

    /// Sends every pair to the node whose range it is in, and closes the channel.
    ///
    /// It starts with the next rank and wraps round, so that at any moment each node is sending to
    /// a different one.
    pub fn send(
        mut self,
        cuts: &Cuts,
        giants: &[Vec<u8>],
        me: Rank,
        router: Sender<Vec<Block>>,
        workshop: &Workshop,
    ) -> anyhow::Result<Vec<Piece>> {
        let (keys, limits) = (self.scope.keys, workshop.site.budget.merge_limits(1));
        workshop.bound_fan_in(&mut self.pieces, &keys, limits)?;
        let pivot = cuts.first_from(Rank(me.0 + 1)).unwrap_or_else(|| keys.from.clone());
        let halves = [
            KeyRange { from: pivot.clone(), to: keys.to },
            KeyRange { from: keys.from, to: Some(pivot) },
        ];

        let mut batcher = Batcher { router, blocks: Vec::new(), bytes: 0 };
        let (mut finder, mut parked, mut parked_keys) = (cuts.finder(), Vec::new(), Vec::new());
        for key in giants {
            // The node has no pairs of the key's group.
            let Some(reducer) = finder.reducer_of(key) else { continue };
            let (piece, ticket) = parking::park(&self.pieces, key, workshop)?;
            batcher.push(reducer, Some(ticket));
            parked.push(piece);
            parked_keys.push(key.clone());
        }
        let halves = halves.into_iter().flat_map(|half| parking::around(half, &parked_keys));
        for half in halves.filter(|half| half.contains(&half.from)) {
            batcher
                .route(Merge::open(&self.pieces, half, &workshop.folders.runs, limits)?, cuts)?;
        }
        batcher.flush();
        Ok(parked)
    }

    /// Adds up in pairs, so that no sample is copied more than a few times.
    fn sketch_of(
        &self,
        pieces: &[Piece],
        resolution: Option<Resolution>,
        workshop: &Workshop,
    ) -> Result<Sketch, Error> {
        let Scope { stage, groups, keys } = &self.scope;
        let in_scope = |key: &[u8]| {
            keys.contains(key) && groups.contains(workshop.plan.shape.group_of_key(*stage, key))
        };
        match pieces {
            [] => Ok(Sketch::default()),
            [piece] => Ok(piece.run.sketch(&workshop.folders.runs)?.filter(in_scope)),
            _ => {
                let (early, late) = pieces.split_at(pieces.len() / 2);
                let early = self.sketch_of(early, resolution, workshop)?;
                Ok(add_sketches(
                    &early,
                    &self.sketch_of(late, resolution, workshop)?,
                    resolution,
                    fastrand::u64(..),
                ))
            }
        }
    }
}

impl Batcher {
    fn route(&mut self, mut records: Merge, cuts: &Cuts) -> anyhow::Result<()> {
        let (mut finder, mut packer, mut to) = (cuts.finder(), BlockPacker::default(), Rank(0));
        while let Some((key, record)) = records.next_encoded()?
            && !self.router.is_closed()
        {
            let reducer = finder.reducer_of(key).context(NO_REDUCER)?;
            if reducer != to {
                self.push(mem::replace(&mut to, reducer), packer.flush());
            }
            self.push(to, packer.push(record));
        }
        self.push(to, packer.flush());
        Ok(())
    }

    #[inline]
    fn push(&mut self, peer: Rank, block: Option<Vec<u8>>) {
        if let Some(bytes) = block {
            self.bytes += bytes.len() + size_of::<Block>();
            self.blocks.push(Block { peer, bytes });
            if self.bytes >= 3 * BLOCK_BYTES {
                self.flush();
            }
        }
    }

    fn flush(&mut self) {
        self.bytes = 0;
        // The router is gone only if the epoch is.
        let _ = self.router.blocking_send(mem::take(&mut self.blocks));
    }
}
