//! The receiving side of a wave. It never waits for memory: when it is full, it spills.

use std::{collections::BTreeMap, mem, ops::Range, sync::Arc};

use bytes::Bytes;
use logstep_collective::view::Rank;
use logstep_io::{sync::Mutex, thread};
use logstep_net::{Block, MAX_BLOCK_BYTES};
use logstep_store::run::{Error, KeyRange, Piece, Reservation, Run, Slab};
use tokio::sync::mpsc::Receiver;

use super::{
    pair_memory::Purpose,
    parking,
    runtime::{Durability, JobRuntime},
};

/// What a block costs beyond its bytes: its handle, and its share of a cursor in each merge.
const BLOCK_OVERHEAD: usize = 384;

/// The least and the most that a [`Tray`] holds.
const TRAY_BYTES: Range<usize> = 512 << 10..16 << 20;
const _: () = assert!(TRAY_BYTES.start >= MAX_BLOCK_BYTES);

/// The blocks that a shuffle brings to this node: from the router, and straight from the threads
/// that merge those of the node's own pairs which are not read in place.
pub struct Inbox {
    runtime: Arc<JobRuntime>,
    /// It stays locked during a spill, so that nothing arrives while memory is full.
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    /// One sender's blocks form a run.
    by_origin: BTreeMap<Rank, Vec<Bytes>>,
    /// What those blocks cost.
    memory: Vec<Reservation>,
    spills: Vec<Piece>,
    parked: Vec<Piece>,
}

/// All that has come to an inbox.
pub struct Arrivals {
    /// Sorted pieces, in memory or spilled.
    pub pieces: Vec<Piece>,
    /// Those of [parked](parking) keys.
    pub parked: Vec<Piece>,
    /// What the pieces cost.
    pub memory: Vec<Reservation>,
}

/// Where one thread gathers blocks for the inbox. They are copied here, so that their buffers can
/// be used again while those are still in the processor's cache.
pub struct Tray<'a> {
    inbox: &'a Inbox,
    capacity: usize,
    /// Nothing until the first block.
    slab: Option<(Slab, Reservation)>,
    blocks: Vec<(Rank, Range<usize>)>,
}

impl Inbox {
    pub fn new(runtime: Arc<JobRuntime>) -> Self {
        Self { runtime, contents: Mutex::default() }
    }

    /// A tray for one of `threads` that fill the inbox side by side.
    pub fn tray(&self, threads: usize) -> Tray<'_> {
        let share = self.runtime.node_state.budget.least_inbox / 32 / threads;
        // A power of two fills whole huge pages.
        let capacity = share.next_power_of_two().clamp(TRAY_BYTES.start, TRAY_BYTES.end);
        Tray { inbox: self, capacity, slab: None, blocks: Vec::new() }
    }

    /// Takes the blocks of one of so many `rails` until the shuffle ends.
    ///
    /// On an error it drops the channel. The router then discards this node's blocks, so that other
    /// nodes are not held up.
    pub fn receive(&self, mut router: Receiver<Vec<Block>>, rails: usize) -> Result<(), Error> {
        let mut tray = self.tray(rails);
        for Block { peer, bytes } in
            std::iter::from_fn(|| thread::block_on(router.recv())).flatten()
        {
            match parking::redeem(&bytes) {
                Some(parked) => self.contents.lock().parked.push(parked),
                None => tray.push(peer, &bytes)?,
            }
        }
        tray.finish();
        Ok(())
    }

    pub fn take(&self) -> Arrivals {
        self.runtime.node_state.uplink.measure_memory();
        let Contents { by_origin, memory, spills, parked } = mem::take(&mut *self.contents.lock());
        Arrivals {
            pieces: spills.into_iter().chain(pieces_of(by_origin)).collect(),
            parked,
            memory,
        }
    }

    /// Charges a new tray's memory, after a spill if that is needed.
    fn make_room(&self, bytes: usize) -> Result<Reservation, Error> {
        let (node_state, mut contents) = (&self.runtime.node_state, self.contents.lock());
        if let Some(reservation) = node_state.map_output.reserve(bytes, Purpose::Wave) {
            return Ok(reservation);
        }
        if !contents.by_origin.is_empty() {
            node_state.uplink.measure_memory();
            let full: Vec<_> = pieces_of(mem::take(&mut contents.by_origin)).collect();
            contents.spills.push(self.runtime.spill(&full, &KeyRange::ALL, Durability::Passing)?);
            contents.memory.clear();
        }
        Ok(node_state.map_output.memory.overdraw(bytes, Purpose::Wave))
    }
}

impl Tray<'_> {
    pub fn push(&mut self, origin: Rank, block: &[u8]) -> Result<(), Error> {
        self.inbox.runtime.node_state.monitor.note_progress();
        let overhead = self.blocks.len() * BLOCK_OVERHEAD;
        let is_full =
            |(slab, _): &(Slab, _)| slab.filled() + overhead + block.len() > self.capacity;
        let was_filled = self.slab.as_ref().is_some_and(is_full);
        if was_filled {
            self.hand_in();
        }
        let (slab, _) = match &mut self.slab {
            Some(slab) => slab,
            none => {
                let memory = self.inbox.make_room(self.capacity)?;
                // The first slab may stay nearly empty, and should then take no huge page.
                let least = if was_filled { self.capacity } else { 0 };
                none.insert((Slab::new(least, self.capacity), memory))
            }
        };
        self.blocks.push((origin, slab.push(block)));
        Ok(())
    }

    /// Hands in the last blocks.
    pub fn finish(mut self) {
        self.hand_in();
    }

    fn hand_in(&mut self) {
        let Some((slab, mut memory)) = self.slab.take() else { return };
        memory.shrink_to(slab.filled() + self.blocks.len() * BLOCK_OVERHEAD);
        let (all, mut contents) = (slab.freeze(), self.inbox.contents.lock());
        contents.memory.push(memory);
        for (origin, span) in self.blocks.drain(..) {
            contents.by_origin.entry(origin).or_default().push(all.slice(span));
        }
    }
}

fn pieces_of(by_origin: BTreeMap<Rank, Vec<Bytes>>) -> impl Iterator<Item = Piece> {
    by_origin.into_values().map(Run::from_blocks).map(Piece::whole)
}
