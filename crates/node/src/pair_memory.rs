//! The one pool from which a node's map output and its waves take their memory.
//!
//! Nobody waits for it: whoever is refused spills. A wave may take all that is free. Map output leaves
//! free what the wave under way has claimed, or what the next will need at least.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use logstep_api::Stage;
use logstep_host::allocator;
use logstep_io::sync::Mutex;
use logstep_protocol::budget::Budget;
use logstep_store::{
    ranges::RangeSet,
    run::{Pool, Reservation},
};

/// The allocator may keep this much free memory, or a sixteenth of the pool if that is more.
const KEPT_BY_ALLOCATOR: usize = 32 << 20;

/// However small its run, a batch of tasks may leave about so much of that.
const BATCH_BYTES: usize = 128 << 10;

pub struct PairMemory {
    budget: Budget,
    /// The runs that were sorted on this node.
    runs: Pool,
    /// What only lasts for a wave: the inbox, read buffers, and fragments of files.
    wave: Pool,
    claim: Mutex<Weak<Claim>>,
    is_alone: AtomicBool,
    has_large_pairs: AtomicBool,
    /// The bytes reserved since the allocator last gave back its free memory.
    untrimmed: AtomicUsize,
}

/// What memory is wanted for.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// A run of a map task's pairs.
    Mapped,
    /// A run of a reducer's pairs.
    Chained,
    /// Anything else of a wave.
    Wave,
}

/// What the wave under way needs, for as long as this lives.
pub struct Claim {
    /// The memory that it expects to take.
    pub bytes: usize,
    pub stage: Stage,
    /// It reads these units' runs, so neither spilling nor dropping those would free anything.
    pub units: RangeSet,
}

impl PairMemory {
    pub fn new(budget: Budget) -> Self {
        let [runs, wave] = [budget.pairs; 2].map(Pool::new);
        let (claim, is_alone, has_large_pairs, untrimmed) = Default::default();
        Self { budget, runs, wave, claim, is_alone, has_large_pairs, untrimmed }
    }

    /// Takes the number of nodes in a new epoch.
    pub fn handle_epoch(&self, nodes: usize) {
        self.is_alone.store(nodes == 1, Relaxed);
    }

    /// Leaves room for pairs that are larger than the job's scratch space, from now on.
    pub fn handle_large_pair(&self) {
        self.has_large_pairs.store(true, Relaxed);
    }

    /// Keeps map output from taking what a wave needs.
    pub fn claim(&self, claim: Claim) -> Arc<Claim> {
        let claim = Arc::new(claim);
        *self.claim.lock() = Arc::downgrade(&claim);
        claim
    }

    /// The units of a stage whose runs a wave is reading.
    pub fn in_use(&self, stage: Stage) -> RangeSet {
        let claim = self.claim.lock().upgrade().filter(|claim| claim.stage == stage);
        claim.map(|claim| claim.units.clone()).unwrap_or_default()
    }

    /// Charges `bytes`, if there is room.
    pub fn reserve(&self, bytes: usize, purpose: Purpose) -> Option<Reservation> {
        let left = match purpose {
            Purpose::Mapped => self.left_for_waves(),
            Purpose::Chained => self.wave.used(),
            Purpose::Wave => self.runs.used(),
        };
        let reservation = self.pool(purpose).reserve(bytes, left + self.given_up())?;
        // What small runs have freed stays with the allocator, where large ones cannot use it.
        let churn = if let Purpose::Mapped = purpose { bytes.max(BATCH_BYTES) } else { bytes };
        if self.untrimmed.fetch_add(churn, Relaxed) > KEPT_BY_ALLOCATOR.max(self.budget.pairs / 16)
        {
            self.untrimmed.store(0, Relaxed);
            allocator::trim();
        }
        Some(reservation)
    }

    /// Charges `bytes`, room or not.
    pub fn overdraw(&self, bytes: usize, purpose: Purpose) -> Reservation {
        self.pool(purpose).charge(bytes)
    }

    /// What a wave could take now.
    pub fn free(&self) -> usize {
        self.size().saturating_sub(self.runs.used() + self.wave.used())
    }

    /// What map output could take now.
    pub fn free_for_map(&self) -> usize {
        self.limit_of_map().saturating_sub(self.runs.used())
    }

    /// What map output has beyond its limit, which may have shrunk.
    pub fn excess(&self) -> usize {
        self.runs.used().saturating_sub(self.limit_of_map())
    }

    /// What map output may take in all.
    pub fn limit_of_map(&self) -> usize {
        self.size().saturating_sub(self.left_for_waves())
    }

    fn left_for_waves(&self) -> usize {
        let claimed = self.claim.lock().upgrade().map_or(0, |claim| claim.bytes);
        self.budget
            .kept_free(self.is_alone.load(Relaxed) && self.given_up() == 0)
            .max(claimed)
            .max(self.wave.used())
    }

    fn size(&self) -> usize {
        self.budget.pairs - self.given_up()
    }

    fn given_up(&self) -> usize {
        if self.has_large_pairs.load(Relaxed) { self.budget.large_pairs } else { 0 }
    }

    fn pool(&self, purpose: Purpose) -> &Pool {
        if matches!(purpose, Purpose::Wave) { &self.wave } else { &self.runs }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: usize = 1 << 30;

    fn fill(memory: &PairMemory, purpose: Purpose) -> Vec<Reservation> {
        std::iter::from_fn(|| memory.reserve(GIB, purpose)).collect()
    }

    #[test]
    fn a_genome_and_what_is_made_of_it_fit_the_default_of_a_64_gib_host() {
        let (host, index, pairs, made) = (67_000_000_000, 8_600_000_000, 37_000_000_000, 4 * GIB);
        for threads in [16, 32, 64] {
            let memory = PairMemory::new(Budget::new((host - index) / 10 * 9, threads));
            memory.handle_epoch(1);
            let _mapped = memory.reserve(pairs, Purpose::Mapped).unwrap();
            assert!(memory.free_for_map() > Budget::spill_margin(memory.limit_of_map()));
            assert!(memory.reserve(made, Purpose::Wave).is_some());
        }
    }

    #[test]
    fn map_output_takes_all_that_waves_do_not_need() {
        let memory = PairMemory::new(Budget::new(64 << 30, 32));
        assert_eq!(fill(&memory, Purpose::Mapped).len(), 38);
        memory.handle_epoch(1);
        assert_eq!(fill(&memory, Purpose::Mapped).len(), 50);
        let _claim = memory.claim(Claim { bytes: 30 * GIB, stage: Stage::FIRST, units: 0.into() });
        let mapped = fill(&memory, Purpose::Mapped);
        assert_eq!([mapped.len(), fill(&memory, Purpose::Wave).len()], [24, 30]);
        drop(mapped);
        assert_eq!(fill(&memory, Purpose::Wave).len(), 54);
        memory.handle_large_pair();
        assert_eq!(fill(&memory, Purpose::Wave).len(), 36);
    }
}
