//! The sending side of a wave: a node's pairs are sampled, and then sent to their reducers.

use std::mem;

use anyhow::Context as _;
use logstep_api::{Stage, parallel};
use logstep_collective::view::Rank;
use logstep_io::thread;
use logstep_net::Block;
use logstep_protocol::message::{answer::add_sketches, orders::Scope, splitters::Splitters};
use logstep_store::run::{
    BLOCK_BYTES, BlockPacker, Error, KeyRange, Merge, Piece, Resolution, Run, Sketch,
};
use tokio::sync::mpsc::Sender;

use super::{
    inbox::{Inbox, Tray},
    map_output::LocalRuns,
    monitor::Monitor,
    parking,
    runtime::JobRuntime,
};

const NO_REDUCER: &str =
    "it was told of no reducer for one of its keys; run the same command again, and report this";

/// The pairs that one node brings to a wave.
pub struct Outbox {
    pieces: Vec<Piece>,
    scope: Scope,
}

/// Where a node's pairs go.
pub struct Routes<'a> {
    pub splitters: &'a Splitters,
    pub me: Rank,
    /// The node to send to first.
    pub first: Rank,
    /// For the pairs that this node reduces itself.
    pub inbox: &'a Inbox,
    /// For all others.
    pub monitor: &'a Monitor,
    pub router: Sender<Vec<Block>>,
}

/// One thread's share of the sending.
struct Courier<'a> {
    routes: &'a Routes<'a>,
    tray: Tray<'a>,
    /// Blocks go to the router a few at a time.
    batch: Vec<Block>,
    batch_bytes: usize,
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

    /// Sends every pair to the node whose range it is in, and closes the router's channel. Gives
    /// the pieces that it has parked.
    ///
    /// It starts with `routes.first` and wraps round, so that at any moment each node is sending to
    /// different ones.
    pub fn send(
        mut self,
        giants: &[Vec<u8>],
        routes: Routes,
        runtime: &JobRuntime,
    ) -> anyhow::Result<Vec<Piece>> {
        let (keys, limits) = (self.scope.keys, runtime.node_state.budget.merge_limits(1));
        runtime.bound_fan_in(&mut self.pieces, &keys, limits)?;

        let (mut finder, mut parked, mut parked_keys) =
            (routes.splitters.finder(), Vec::new(), Vec::new());
        for key in giants {
            // The node has no pairs of the key's group.
            let Some(peer) = finder.reducer_of(key) else { continue };
            let (piece, ticket) = parking::park(&self.pieces, key, runtime)?;
            routes.send(vec![Block { peer, bytes: ticket }]);
            parked.push(piece);
            parked_keys.push(key.clone());
        }

        let slices = runtime.slices(&self.pieces, &keys)?;
        let pivot = routes.splitters.first_from(routes.first).unwrap_or_default();
        let send_slice = |slice: &KeyRange| {
            let mut courier = Courier::new(&routes, slices.count());
            let halves = from_pivot(slice.clone(), &pivot).into_iter();
            let ranges = halves.flat_map(|half| parking::around(half, &parked_keys));
            for range in ranges.filter(|range| range.contains(&range.from)) {
                courier.deliver(slices.merge(range)?)?;
            }
            courier.finish();
            anyhow::Ok(())
        };
        match slices.split(keys).as_slice() {
            [only] => send_slice(only)?,
            many => thread::each(many, send_slice).into_iter().collect::<anyhow::Result<()>>()?,
        }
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

impl Routes<'_> {
    fn send(&self, blocks: Vec<Block>) {
        // The router is gone only if the epoch has ended, so the error can be ignored.
        let _ = self.monitor.wait_for_router(self.router.send(blocks));
    }
}

impl<'a> Courier<'a> {
    fn new(routes: &'a Routes<'a>, couriers: usize) -> Self {
        Self { routes, tray: routes.inbox.tray(couriers), batch: Vec::new(), batch_bytes: 0 }
    }

    fn deliver(&mut self, mut records: Merge) -> anyhow::Result<()> {
        let (mut finder, mut to) = (self.routes.splitters.finder(), Rank(0));
        let mut packer = BlockPacker::new(BLOCK_BYTES);
        while let Some(record) = records.next_record()? {
            let reducer = finder.reducer_of(record.key).context(NO_REDUCER)?;
            if reducer != to || packer.is_too_full_for(&record) {
                self.ship(&mut packer, mem::replace(&mut to, reducer))?;
                if self.routes.router.is_closed() {
                    return Ok(());
                }
            }
            packer.push(&record);
        }
        Ok(self.ship(&mut packer, to)?)
    }

    /// Sends the packer's block, if it has begun one, and clears it.
    fn ship(&mut self, packer: &mut BlockPacker, peer: Rank) -> Result<(), Error> {
        match packer.block() {
            [] => {}
            block if peer == self.routes.me => self.tray.push(peer, block)?,
            block => {
                self.batch_bytes += block.len() + size_of::<Block>();
                self.batch.push(Block { peer, bytes: block.to_vec() });
            }
        }
        packer.clear();
        if self.batch_bytes >= 3 * BLOCK_BYTES {
            self.batch_bytes = 0;
            self.routes.send(mem::take(&mut self.batch));
        }
        Ok(())
    }

    fn finish(self) {
        self.routes.send(self.batch);
        self.tray.finish();
    }
}

/// A range's keys from `pivot` on, and then those before it.
fn from_pivot(range: KeyRange, pivot: &[u8]) -> Vec<KeyRange> {
    if !range.contains(pivot) {
        return vec![range];
    }
    let early = KeyRange { from: range.from, to: Some(pivot.to_vec()) };
    vec![KeyRange { from: pivot.to_vec(), to: range.to }, early]
}
