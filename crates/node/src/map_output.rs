//! The pairs that a node keeps: its unsaved map output, and copies of what it has saved.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use logstep_api::{Counters, Stage};
use logstep_host::allocator;
use logstep_io::{
    sync::{Condvar, Mutex, MutexGuard},
    thread,
    time::Instant,
};
use logstep_protocol::{
    budget::Budget, message::usage::GroupCounters, run_set::RunSet, saved::files::SavedPiece,
    shape::Shape,
};
use logstep_store::{
    ranges::RangeSet,
    run::{Error, OwnedFile, Piece, Reservation, Run, StoredRun},
};
use logstep_timing::{LOCK_HANDOVER, STUCK_WRITE};

use super::{
    blocking::blocking,
    pair_memory::{PairMemory, Purpose},
    task_counters::TaskCounters,
};

/// Pairs of one stage, in memory or in this node's own spills.
pub type LocalRuns = RunSet<Piece, Arc<OwnedFile>>;

/// How long others wait for a spill to make room. Its write may never return.
const SPILL_WAIT: Duration = STUCK_WRITE.first;

/// After a wave of this size, the buffers of its calls go back to the kernel too. Otherwise the job's end
/// would wait for that.
const TRIM_BYTES: usize = 128 << 20;

/// Such a wave's runs are freed with a pause after so many bytes. Unmapping takes the lock of the address space,
/// and one who takes it again at once keeps the next wave from starting its threads.
const PAUSE_BYTES: usize = 1 << 20;

/// A node's sorted pairs. No lock is ever held across a call to storage.
pub struct MapOutputStore {
    pub memory: PairMemory,
    unsaved: Mutex<Unsaved>,
    /// Oldest first.
    copies: Mutex<Vec<Copy>>,
    spill: Mutex<Spill>,
    spill_wanted: Condvar,
    spill_ended: Condvar,
}

/// There is one spill at a time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Spill {
    #[default]
    Idle,
    /// The pool is nearly full, and the spill thread has been told.
    Wanted,
    Running {
        since: Instant,
    },
}

#[derive(Default)]
struct Unsaved {
    local_runs: LocalRuns,
    counters: TaskCounters,
}

/// The records of a saved run, still in memory.
struct Copy {
    stage: Stage,
    run: StoredRun,
    pieces: Vec<Piece>,
}

impl MapOutputStore {
    pub fn new(budget: Budget) -> Self {
        let (unsaved, copies, spill, spill_wanted, spill_ended) = Default::default();
        Self { memory: PairMemory::new(budget), unsaved, copies, spill, spill_wanted, spill_ended }
    }

    /// Takes the output of some tasks, and what the job counted in each.
    pub fn add(&self, tasks: &RangeSet, mut local_runs: LocalRuns, counters: Vec<(u64, Counters)>) {
        local_runs.keep(tasks);
        let mut unsaved = self.unsaved.lock();
        unsaved.local_runs.append(local_runs);
        unsaved.counters.add(tasks, counters);
    }

    /// The pairs of some unsaved tasks.
    pub fn select(&self, tasks: &RangeSet) -> LocalRuns {
        let mut local_runs = self.unsaved.lock().local_runs.clone();
        local_runs.keep(tasks);
        local_runs
    }

    /// What the job counted in some unsaved tasks.
    pub fn counted_in(&self, tasks: &RangeSet, shape: &Shape) -> GroupCounters {
        self.unsaved.lock().counters.sums(tasks, shape)
    }

    /// Drops the pairs of some tasks.
    pub fn release(&self, tasks: &RangeSet) {
        if !tasks.is_empty() {
            let mut unsaved = self.unsaved.lock();
            free(unsaved.local_runs.pieces.extract_if(.., |piece| tasks.covers(&piece.units)));
            unsaved.local_runs.remove(tasks);
            unsaved.counters.remove(tasks);
        }
    }

    /// The unsaved tasks whose pairs depend on any of these files.
    pub fn tasks_in(&self, files: &[String]) -> RangeSet {
        self.unsaved.lock().local_runs.units_in(|name| files.iter().any(|file| file == name))
    }

    /// Those of some unsaved `tasks` whose pairs it has had no room for.
    pub fn spilled_among(&self, tasks: &RangeSet) -> RangeSet {
        let unsaved = self.unsaved.lock();
        let spills = unsaved.local_runs.pieces.iter().filter(|piece| !piece.run.in_memory());
        spills.map(|piece| &piece.units).collect::<RangeSet>().within(tasks)
    }

    /// How much of the room for map output is unsaved pairs, in percent.
    pub fn fullness(&self) -> u8 {
        let bytes = self.unsaved.lock().local_runs.memory_bytes();
        (bytes * 100 / self.memory.limit_of_map().max(1) as u64).min(100) as u8
    }

    /// Remembers that these pieces hold the records of a saved one.
    pub fn keep_copy(&self, stage: Stage, saved: &SavedPiece, pieces: Vec<Piece>) {
        self.copies.lock().push(Copy { stage, run: saved.run.clone(), pieces });
    }

    /// The records of a saved piece, from memory if they are still there.
    pub fn recall(&self, saved: SavedPiece) -> Vec<Piece> {
        match self.copies.lock().iter().find(|copy| copy.run == saved.run) {
            Some(copy) => {
                let mut local_runs = LocalRuns { pieces: copy.pieces.clone(), large: Vec::new() };
                local_runs.keep(&saved.units);
                local_runs.pieces
            }
            None => vec![Piece { run: Run::saved(saved.run), units: saved.units }],
        }
    }

    /// Drops copies of pairs that will not be read again, given for each stage.
    pub fn release_copies(&self, consumed: &[RangeSet]) {
        let is_consumed = |copy: &Copy| {
            let units = consumed.get(usize::from(copy.stage.0));
            units.is_some_and(|units| copy.pieces.iter().all(|piece| units.covers(&piece.units)))
        };
        free(
            self.copies
                .lock()
                .extract_if(.., |copy| is_consumed(copy))
                .flat_map(|copy| copy.pieces),
        );
    }

    /// Reserves room, and drops copies if that is needed.
    pub fn reserve(&self, bytes: usize, purpose: Purpose) -> Option<Reservation> {
        loop {
            if let Some(reservation) = self.memory.reserve(bytes, purpose) {
                return Some(reservation);
            }
            self.take_oldest_copy()?;
        }
    }

    /// The memory that a wave over these units can have: what is free, and what other copies take.
    pub fn room_beside(&self, stage: Stage, units: &RangeSet) -> usize {
        let copies = self.copies.lock();
        let needless = copies.iter().flat_map(|copy| {
            copy.pieces.iter().filter(|piece| copy.stage != stage || !piece.units.meets(units))
        });
        self.memory.free() + needless.map(|piece| piece.run.bytes() as usize).sum::<usize>()
    }

    /// The pieces to spill next: the oldest of these tasks', unless a wave is reading them.
    pub fn victims(&self, tasks: &RangeSet) -> Vec<Piece> {
        let mut pieces = self.select(&tasks.minus(&self.memory.in_use(Stage::FIRST))).take_memory();
        let (mut taken, wanted) = (0, (self.spill_bytes() + self.memory.excess()) as u64);
        pieces.retain(|piece| {
            let is_wanted = taken < wanted;
            taken += piece.run.bytes();
            is_wanted
        });
        pieces
    }

    /// Reserves room for a new run, by dropping copies and then by spilling accepted tasks. Returns
    /// `None` if the rest of the pool is taken by work in progress, or if a spill is stuck.
    pub fn make_room(
        &self,
        bytes: usize,
        purpose: Purpose,
        spill: impl FnOnce() -> Result<(), Error>,
    ) -> Result<Option<Reservation>, Error> {
        if let Some(reservation) = self.reserve(bytes, purpose) {
            self.want_spill_if_nearly_full();
            return Ok(Some(reservation));
        }
        let mut state = self.spill.lock();
        while let Spill::Running { since } = *state {
            let Some(left) = SPILL_WAIT.checked_sub(since.elapsed()).filter(|it| !it.is_zero())
            else {
                return Ok(None);
            };
            state = self.spill_ended.wait_timeout(state, left);
        }
        self.run_spill(state, || match self.reserve(bytes, purpose) {
            None => spill().map(|()| self.memory.reserve(bytes, purpose)),
            room => Ok(room),
        })
    }

    /// Waits until the pool is nearly full, and then calls `spill` with the least that is worth a file.
    pub fn spill_early<T>(&self, spill: impl FnOnce(u64) -> T) -> T {
        let mut state = self.spill.lock();
        while *state != Spill::Wanted {
            state = self.spill_wanted.wait(state);
        }
        self.run_spill(state, || spill(self.spill_bytes() as u64 / 2))
    }

    fn spill_bytes(&self) -> usize {
        Budget::spill_bytes(self.memory.limit_of_map())
    }

    fn run_spill<T>(&self, mut state: MutexGuard<Spill>, spill: impl FnOnce() -> T) -> T {
        *state = Spill::Running { since: Instant::now() };
        drop(state);
        let outcome = spill();
        *self.spill.lock() = Spill::Idle;
        self.spill_ended.notify_all();
        outcome
    }

    /// Has a spill start while the mappers fill the rest. Copies can be dropped at once, so there is
    /// no hurry while any are left.
    fn want_spill_if_nearly_full(&self) {
        if self.memory.free_for_map() < Budget::spill_margin(self.memory.limit_of_map())
            && self.copies.lock().is_empty()
        {
            let mut state = self.spill.lock();
            if *state == Spill::Idle {
                *state = Spill::Wanted;
                self.spill_wanted.notify_one();
            }
        }
    }

    fn take_oldest_copy(&self) -> Option<Copy> {
        let is_unused = |copy: &Copy| {
            let in_use = self.memory.in_use(copy.stage);
            !copy.pieces.iter().all(|piece| piece.units.meets(&in_use))
        };
        let mut copies = self.copies.lock();
        let oldest = copies.iter().position(is_unused)?;
        Some(copies.remove(oldest))
    }

    /// Puts a spill in the place of its pieces. Some of their tasks may have been released since.
    pub fn replace(&self, victims: &[Piece], mut spill: Piece) {
        let mut unsaved = self.unsaved.lock();
        let mut moved = Vec::new();
        for piece in &mut unsaved.local_runs.pieces {
            if let Some(victim) =
                victims.iter().find(|victim| victim.run.shares_memory_with(&piece.run))
            {
                moved.push(piece.units.within(&victim.units));
                piece.units.remove(&victim.units);
            }
        }
        spill.units = moved.iter().collect();
        unsaved.local_runs.pieces.push(spill);
        unsaved.local_runs.pieces.retain(|piece| !piece.units.is_empty());
    }
}

/// Gives the pieces' memory back to the pool at once, and to the kernel on another thread. That takes a
/// tenth of a second a gigabyte, for which the event loop must not stop.
fn free(pieces: impl Iterator<Item = Piece>) {
    let runs: Vec<_> = pieces.filter_map(|piece| piece.run.into_blocks()).collect();
    if !runs.is_empty() {
        drop(blocking(|| give_back(runs)));
    }
}

fn give_back(runs: Vec<Vec<Bytes>>) {
    if runs.iter().flatten().map(Bytes::len).sum::<usize>() <= TRIM_BYTES {
        return;
    }
    let mut since_pause = 0;
    for blocks in runs {
        since_pause += blocks.into_iter().map(|block| block.len()).sum::<usize>();
        if since_pause >= PAUSE_BYTES {
            thread::sleep(LOCK_HANDOVER);
            since_pause = 0;
        }
    }
    allocator::trim();
}

#[cfg(test)]
mod tests {
    use logstep_api::Plan;

    use super::*;

    #[test]
    fn the_groups_of_one_batch_are_counted_apart() {
        let shape = Shape::of(&Plan { groups: vec![0, 2], stages: 2, ..Plan::new(4) }).unwrap();
        let bases = |amount| Counters::from([("bases".to_owned(), amount)]);
        let store = MapOutputStore::new(Budget::new(64 << 20, 1));
        let counted = vec![(0, bases(15)), (1, bases(5)), (2, bases(1))];
        store.add(&(0..3).into(), LocalRuns::default(), counted);
        let counted_in = |tasks: RangeSet| {
            store.counted_in(&tasks, &shape).total(&(0..2).into(), &GroupCounters::default())
        };
        assert_eq!(counted_in((0..2).into()), bases(20));
        store.release(&(0..2).into());
        assert_eq!(counted_in((0..4).into()), bases(1));
    }
}
