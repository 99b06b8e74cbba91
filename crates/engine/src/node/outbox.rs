//! The sending side of a wave: a node's pairs are sampled, and then sent to their reducers.

use std::mem;

use anyhow::Context as _;
use logstep_api::{Stage, parallel};
use logstep_collective::view::Rank;
use logstep_io::thread;
use logstep_net::Block;
use logstep_protocol::message::{orders::Scope, report::add_sketches, splitters::Splitters};
use logstep_store::run::{
    BLOCK_BYTES, BlockPacker, Error, KeyRange, Merge, Piece, Resolution, Run, Sketch,
};
use tokio::sync::mpsc::Sender;

use super::{map_output::LocalRuns, parking, runtime::JobRuntime};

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
    pub fn new(pieces: Vec<Piece>, stage: Stage, keys: KeyRange, runtime: &JobRuntime) -> Self {
        let units = pieces.iter().map(|piece| &piece.units).collect();
        let groups = runtime.plan.shape.groups_fed_by(stage, &units);
        Self { pieces, scope: Scope { stage, groups, keys } }
    }

    /// Reads the indexes of stored runs, as many as there is room to keep. Returns every error.
    pub fn load_indexes(&mut self, runtime: &JobRuntime) -> Vec<Error> {
        let mut room = runtime.node_state.budget.plans as u64 / 8;
        let mut wanted = Vec::new();
        for piece in &mut self.pieces {
            if let Run::Stored { run, index, .. } = &mut piece.run
                && let Some(left) = room.checked_sub(run.index.bytes)
            {
                room = left;
                wanted.push((&*run, index));
            }
        }
        let loaded = parallel::map(&wanted, |(run, index)| run.index(index, &runtime.folders.runs));
        let keep = |((_, index), loaded): ((_, &mut _), Result<_, _>)| {
            loaded.map(|loaded| *index = Some(loaded)).err()
        };
        wanted.into_iter().zip(loaded).filter_map(keep).collect()
    }

    /// Drops the pairs outside the scope that the leader has chosen for the wave.
    pub fn narrow(&mut self, scope: Scope, runtime: &JobRuntime) {
        let mut local_runs = LocalRuns { pieces: mem::take(&mut self.pieces), large: Vec::new() };
        local_runs.keep(&runtime.plan.shape.units_of(scope.stage, &scope.groups));
        (self.pieces, self.scope) = (local_runs.pieces, scope);
    }

    pub fn scope(&self) -> &Scope {
        &self.scope
    }

    /// A sketch of its keys. See [`add_sketches`].
    pub fn sketch(
        &self,
        resolution: Option<Resolution>,
        runtime: &JobRuntime,
    ) -> Result<Sketch, Error> {
        let sketch = self.sketch_of(&self.pieces, resolution, runtime)?;
        Ok(add_sketches(&sketch, &Sketch::default(), resolution, fastrand::u64(..)))
    }

    /// Sends every pair to the node whose range it is in, and closes the channel.
    ///
    /// It starts with the next rank and wraps round, so that at any moment each node is sending to
    /// a different one.
    pub fn send(
        mut self,
        splitters: &Splitters,
        giants: &[Vec<u8>],
        me: Rank,
        router: Sender<Vec<Block>>,
        runtime: &JobRuntime,
    ) -> anyhow::Result<Vec<Piece>> {
        let (keys, limits) = (self.scope.keys, runtime.node_state.budget.merge_limits(1));
        runtime.bound_fan_in(&mut self.pieces, &keys, limits)?;
        let pivot = splitters.first_from(Rank(me.0 + 1)).unwrap_or_else(|| keys.from.clone());
        let halves = [
            KeyRange { from: pivot.clone(), to: keys.to },
            KeyRange { from: keys.from, to: Some(pivot) },
        ];

        let mut batcher = Batcher { router, blocks: Vec::new(), bytes: 0 };
        let (mut finder, mut parked, mut parked_keys) =
            (splitters.finder(), Vec::new(), Vec::new());
        for key in giants {
            // The node has no pairs of the key's group.
            let Some(reducer) = finder.reducer_of(key) else { continue };
            let (piece, ticket) = parking::park(&self.pieces, key, runtime)?;
            batcher.push(reducer, Some(ticket));
            parked.push(piece);
            parked_keys.push(key.clone());
        }
        let halves = halves.into_iter().flat_map(|half| parking::around(half, &parked_keys));
        for half in halves.filter(|half| half.contains(&half.from)) {
            batcher.route(
                Merge::open(&self.pieces, half, &runtime.folders.runs, limits)?,
                splitters,
            )?;
        }
        batcher.flush();
        Ok(parked)
    }

    /// Merges the pieces' sketches as a binary tree, so that no sample is copied more than a few
    /// times.
    fn sketch_of(
        &self,
        pieces: &[Piece],
        resolution: Option<Resolution>,
        runtime: &JobRuntime,
    ) -> Result<Sketch, Error> {
        let Scope { stage, groups, keys } = &self.scope;
        let in_scope = |key: &[u8]| {
            keys.contains(key) && groups.contains(runtime.plan.shape.group_of_key(*stage, key))
        };
        match pieces {
            [] => Ok(Sketch::default()),
            [piece] => Ok(piece.run.sketch(&runtime.folders.runs)?.filter(in_scope)),
            _ => {
                let (early, late) = pieces.split_at(pieces.len() / 2);
                let early = self.sketch_of(early, resolution, runtime)?;
                Ok(add_sketches(
                    &early,
                    &self.sketch_of(late, resolution, runtime)?,
                    resolution,
                    fastrand::u64(..),
                ))
            }
        }
    }
}

impl Batcher {
    fn route(&mut self, mut records: Merge, splitters: &Splitters) -> anyhow::Result<()> {
        let (mut finder, mut packer, mut to) =
            (splitters.finder(), BlockPacker::default(), Rank(0));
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
        // The router is gone only if the epoch has ended, so the error can be ignored.
        let _ = thread::block_on(self.router.send(mem::take(&mut self.blocks)));
    }
}
