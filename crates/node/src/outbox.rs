//! The sending side of a wave: a node's pairs are sampled, and then sent to their reducers.
//!
//! Those of the node's own range mostly stay where they are, and its reducers read them *in place*.

use std::{cmp::Reverse, mem, sync::Arc};

use anyhow::Context as _;
use logstep_api::{Stage, parallel};
use logstep_collective::view::Rank;
use logstep_io::thread;
use logstep_net::Block;
use logstep_protocol::{
    budget::Budget,
    message::{answer::add_sketches, orders::Scope, splitters::Splitters},
};
use logstep_store::{
    ranges::RangeSet,
    run::{
        BLOCK_BYTES, BlockPacker, Error, KeyRange, KeySet, Merge, Piece, Resolution, Run, Sketch,
    },
};
use tokio::sync::mpsc::Sender;

use super::{
    inbox::{Inbox, Tray},
    map_output::LocalRuns,
    monitor::Monitor,
    pair_memory::Claim,
    parking,
    runtime::JobRuntime,
    subranges::sum_sketches,
};

const NO_REDUCER: &str =
    "it was told of no reducer for one of its keys; run the same command again, and report this";

/// Fewer are not worth a thread to weigh them.
const PIECES_A_THREAD: usize = 64;

/// The pairs that one node brings to a wave.
pub struct Outbox {
    pieces: Vec<Piece>,
    scope: Scope,
}

/// What is left of an outbox that has been sent.
pub struct Sent {
    /// The pieces whose pairs of the node's own range are read in place.
    pub in_place: Vec<Piece>,
    /// About how large those pairs are. It is 0 only if there are none.
    pub bytes_in_place: u64,
    /// The pieces that it has [parked](parking).
    pub parked: Vec<Piece>,
}

/// Where a node's pairs go.
pub struct Routes<'a> {
    pub splitters: &'a Splitters,
    /// The keys that go nowhere, since they are reduced already.
    pub reduced: &'a KeySet,
    pub nodes: usize,
    pub me: Rank,
    /// The node to send to first.
    pub first: Rank,
    /// For the pairs that this node reduces itself.
    pub inbox: &'a Inbox,
    pub monitor: &'a Monitor,
    /// For all other pairs: one for each rail of the mesh.
    pub routers: Vec<Sender<Vec<Block>>>,
}

/// One thread's share of the sending.
struct Courier<'a> {
    routes: &'a Routes<'a>,
    /// Its blocks all take one rail, so that they keep their order.
    rail: usize,
    tray: Tray<'a>,
    /// Blocks go to the router a few at a time.
    batch: Vec<Block>,
    batch_bytes: usize,
}

impl Outbox {
    pub fn new(pieces: Vec<Piece>, stage: Stage, keys: KeyRange, runtime: &JobRuntime) -> Self {
        let units = pieces.iter().map(|piece| &piece.units).collect();
        let groups = runtime.plan.shape.groups_fed_by(stage, &units);
        Self { pieces, scope: Scope { stage, groups, keys, reduced: KeySet::default() } }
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
        let Scope { stage, groups, keys, reduced } = &self.scope;
        let in_scope = |key: &[u8]| {
            keys.contains(key)
                && !reduced.contains(key)
                && groups.contains(runtime.plan.shape.group_of_key(*stage, key))
        };
        let sketch_one = |it: &Piece| Ok(it.run.sketch(&runtime.folders.runs)?.filter(in_scope));
        let sketch = sum_sketches(&self.pieces, &sketch_one, resolution, runtime)?;
        Ok(add_sketches(&sketch, &Sketch::default(), resolution, fastrand::u64(..)))
    }

    /// How many bytes of a wave among so many `nodes` each of this node's threads has room for.
    pub fn room(&mut self, nodes: usize, runtime: &JobRuntime) -> u64 {
        let budget = runtime.node_state.budget;
        let free = runtime.node_state.map_output.room_beside(self.scope.stage, &self.units());
        let free = free.clamp(budget.kept_free(nodes == 1), budget.pairs);
        let bytes = budget.wave_bytes(free, self.share_in_place(nodes, runtime));
        // Cutting the last stage costs little, since no files have to be joined for it.
        let is_last = runtime.plan.shape.is_last(self.scope.stage);
        bytes.min(if is_last { budget.pairs as u64 } else { bytes }) / budget.threads as u64
    }

    /// Claims memory for a wave among so many `nodes`, which gives this one's reducers about `bytes`.
    pub fn claim(&mut self, bytes: u64, nodes: usize, runtime: &JobRuntime) -> Arc<Claim> {
        let (map_output, stage, units) =
            (&runtime.node_state.map_output, self.scope.stage, self.units());
        let needed = Budget::room_for(bytes, self.share_in_place(nodes, runtime));
        let bytes = needed.min(map_output.room_beside(stage, &units));
        map_output.memory.claim(Claim { bytes, stage, units })
    }

    /// Sends every pair to the node whose range it is in, and closes the router's channel.
    ///
    /// It starts with `routes.first` and wraps round, so that at any moment each node is sending to
    /// different ones.
    pub fn send(
        mut self,
        giants: &[Vec<u8>],
        routes: Routes,
        runtime: &JobRuntime,
    ) -> anyhow::Result<Sent> {
        let (keys, limits) = (self.scope.keys.clone(), runtime.node_state.budget.merge_limits(1));
        runtime.bound_fan_in(&mut self.pieces, &keys, limits)?;
        let own = routes.splitters.range_of(routes.me, &keys).map(|(_, own)| own);
        let in_place = self.choose_in_place(routes.nodes, runtime);

        let (mut finder, mut parked) = (routes.splitters.finder(), Vec::new());
        for key in giants {
            // The node has no pairs of the key's group.
            let Some(peer) = finder.reducer_of(key) else { continue };
            let skipped = if peer == routes.me { in_place } else { 0 };
            let (piece, ticket) = parking::park(&self.pieces[skipped..], key, runtime)?;
            routes.send(0, vec![Block { peer, bytes: ticket }]);
            parked.push(piece);
        }
        if in_place < self.pieces.len() || own.as_ref() != Some(&keys) {
            self.send_slices(giants, (own.as_ref(), in_place), &routes, runtime)?;
        }
        drop(routes);

        self.pieces.truncate(in_place);
        let weigh =
            |piece: &Piece| own.as_ref().map_or(Ok(0), |it| bytes_within(it, piece, runtime));
        let threads = runtime.node_state.budget.threads.min(in_place / PIECES_A_THREAD);
        let weights = parallel::map_on(threads, &self.pieces, weigh);
        let weights = weights.into_iter().collect::<Result<Vec<_>, _>>()?;
        let needed = self.pieces.into_iter().zip(&weights).filter(|(_, bytes)| **bytes > 0);
        let in_place = needed.map(|(piece, _)| piece).collect();
        Ok(Sent { in_place, bytes_in_place: weights.iter().sum(), parked })
    }

    /// Sends all but the `giants`, and the pairs of its `own` range in the pieces that stay `in_place`.
    fn send_slices(
        &self,
        giants: &[Vec<u8>],
        (own, in_place): (Option<&KeyRange>, usize),
        routes: &Routes,
        runtime: &JobRuntime,
    ) -> anyhow::Result<()> {
        let slices = runtime.slices(&self.pieces, &self.scope.keys)?;
        let pivot = routes.splitters.first_from(routes.first).unwrap_or_default();
        let send_slice = |(index, slice): (usize, &KeyRange)| {
            let mut courier = Courier::new(routes, index, slices.count());
            let mut ranges = from_pivot(slice.clone(), &pivot);
            for giant in giants.iter().map(|key| KeyRange::only(key)) {
                ranges = ranges.iter().flat_map(|range| range.around(&giant)).collect();
            }
            for range in ranges.into_iter().filter(|range| range.contains(&range.from)) {
                let Some(own) = own.and_then(|own| range.within(own)) else {
                    courier.deliver(slices.merge(range)?)?;
                    continue;
                };
                for others in range.around(&own) {
                    courier.deliver(slices.merge(others)?)?;
                }
                courier.deliver(slices.merge_without(in_place, own)?)?;
            }
            courier.finish();
            anyhow::Ok(())
        };
        match slices.split(self.scope.keys.clone()).as_slice() {
            [only] => send_slice((0, only)),
            many => thread::each(many.iter().enumerate(), send_slice).into_iter().collect(),
        }
    }

    fn units(&self) -> RangeSet {
        self.pieces.iter().map(|piece| &piece.units).collect()
    }

    /// Puts first the pieces that are to be read in place, and says how many they are: the largest,
    /// as many as every thread can merge at once.
    fn choose_in_place(&mut self, nodes: usize, runtime: &JobRuntime) -> usize {
        let budget = runtime.node_state.budget;
        let limits = budget.merge_limits(budget.threads);
        let (mut in_memory, mut stored) = (0..limits.runs_in_memory(), 0..limits.fan_in() / 2);
        self.pieces.sort_by_key(|piece| Reverse(piece.run.bytes()));
        let stays = |piece: &Piece| match &piece.run {
            Run::Memory(_) => in_memory.next().is_some(),
            run => budget.reads_in_place(run.bytes() / nodes as u64) && stored.next().is_some(),
        };
        let (staying, moving): (Vec<_>, _) = self.pieces.drain(..).partition(stays);
        let count = staying.len();
        self.pieces.extend(staying.into_iter().chain(moving));
        count
    }

    /// The share of its reducers' pairs that they will read in place, if all `nodes` are like this one.
    fn share_in_place(&mut self, nodes: usize, runtime: &JobRuntime) -> f64 {
        let bytes = |pieces: &[Piece]| pieces.iter().map(|it| it.run.bytes() as f64).sum::<f64>();
        let in_place = self.choose_in_place(nodes, runtime);
        bytes(&self.pieces[..in_place]) / bytes(&self.pieces).max(1.0) / nodes as f64
    }
}

/// About how many bytes of a piece lie within `keys`. It is 0 only if it has no pair there.
fn bytes_within(keys: &KeyRange, piece: &Piece, runtime: &JobRuntime) -> Result<u64, Error> {
    let (folder, limits) = (&runtime.folders.runs, runtime.node_state.budget.merge_limits(1));
    if !Merge::open(std::slice::from_ref(piece), keys.clone(), folder, limits)?.advance()? {
        return Ok(0);
    }
    let share = piece.run.sketch(folder)?.share_within(keys);
    Ok(((piece.run.bytes() as f64 * share) as u64).max(1))
}

impl Routes<'_> {
    fn send(&self, rail: usize, blocks: Vec<Block>) {
        // The router is gone only if the epoch has ended, so the error can be ignored.
        let _ = self.monitor.wait_for_router(self.routers[rail].send(blocks));
    }
}

impl<'a> Courier<'a> {
    fn new(routes: &'a Routes<'a>, index: usize, couriers: usize) -> Self {
        let rail = index % routes.routers.len();
        Self { routes, rail, tray: routes.inbox.tray(couriers), batch: Vec::new(), batch_bytes: 0 }
    }

    fn deliver(&mut self, mut records: Merge) -> anyhow::Result<()> {
        let (mut finder, mut to) = (self.routes.splitters.finder(), Rank(0));
        let mut packer = BlockPacker::new(BLOCK_BYTES);
        while let Some(record) = records.next_record()? {
            if self.routes.reduced.contains(record.key) {
                self.routes.monitor.note_progress();
                continue;
            }
            let reducer = finder.reducer_of(record.key).context(NO_REDUCER)?;
            if reducer != to || packer.is_too_full_for(&record) {
                self.ship(&mut packer, mem::replace(&mut to, reducer))?;
                if self.routes.routers[self.rail].is_closed() {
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
            self.routes.send(self.rail, mem::take(&mut self.batch));
        }
        Ok(())
    }

    fn finish(self) {
        self.routes.send(self.rail, self.batch);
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
