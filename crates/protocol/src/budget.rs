//! How a node divides its memory.

use logstep_store::run::MergeLimits;

/// The shares of one node's `--memory`, in bytes. Nearly all of a large node's is one pool for
/// pairs. The remaining eighth is the job's scratch space.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// Worker threads.
    pub threads: usize,
    /// The pool: map output, copies of saved pairs, pairs that have arrived for this node's
    /// reducers, and what those make.
    pub pairs: usize,
    /// The part of the pool that is given up once the job has pairs larger than its scratch space.
    pub large_pairs: usize,
    /// The part of the pool that map output leaves free for what the next shuffle will bring.
    pub least_inbox: usize,
    /// The shuffle's buffers, on all links.
    pub router: usize,
    /// Each thread's unsorted pairs, or its part of the output.
    pub sorter: usize,
    /// Cursors, and buffers for reading stored runs, over all threads.
    pub merge: usize,
    /// Sketches, and the indexes of stored runs.
    pub plans: usize,
    /// How many stored runs its merges may have open at once. Only the node itself knows.
    pub open_runs: usize,
}

/// Up to this many stored runs, a merge may open twice its share of the descriptors.
const FEW_OPEN_RUNS: usize = 128;

/// The share of the free memory that a wave plans to fill. Ranges come out uneven, reducers need
/// room for what they make, and an overflow is spilled to storage.
const PLANNED_SHARE: f64 = 0.7;

/// A wave takes at most so many times the pool, even if it needs no room. Its reducers' work is lost
/// in a failure.
const MOST_POOLS_A_WAVE: f64 = 2.0;

/// A spill takes about this much, unless memory is far larger. Smaller ones would be too many to merge
/// in one pass, and a larger one would write what may yet fit.
const SPILL_BYTES: usize = 1 << 30;

impl Budget {
    /// Divides `memory_bytes`. The working buffers have caps, beyond which they would gain nothing.
    pub fn new(memory_bytes: u64, threads: u16) -> Self {
        let (sixteenth, threads) = (memory_bytes as usize / 16, usize::from(threads.max(1)));
        let router = (2 * sixteenth).min((sixteenth / 8).clamp(32 << 20, 256 << 20));
        let sorter = (sixteenth / threads).min(16 << 20);
        let merge = (threads.max(16) * (4 << 20)).clamp(sixteenth / 8, sixteenth);
        let plans = sixteenth.min(16 << 20);
        // Mappers and reducers sort side by side.
        let spare = (5 * sixteenth).saturating_sub(router + 2 * threads * sorter + merge + plans);
        Self {
            threads,
            pairs: 9 * sixteenth + spare,
            large_pairs: spare,
            least_inbox: 4 * sixteenth,
            router,
            sorter,
            merge,
            plans,
            open_runs: 0,
        }
    }

    /// Whether a node's reducers read a stored run where it lies, given their share of its bytes. Each
    /// thread seeks in it, so a small one is better read once, into the inbox.
    pub fn reads_in_place(&self, stored_bytes: u64) -> bool {
        stored_bytes >= self.threads as u64 * (4 << 20)
    }

    /// What map output leaves free between waves. A node that `is_alone` needs room only for what its
    /// reducers make, unless its spills would be small.
    pub fn kept_free(&self, is_alone: bool) -> usize {
        let needs_no_inbox = is_alone && self.reads_in_place(self.pairs as u64 / 4);
        if needs_no_inbox { self.least_inbox / 4 } else { self.least_inbox }
    }

    /// How much to spill at a time, of map output that may take up to `limit` bytes.
    pub fn spill_bytes(limit: usize) -> usize {
        SPILL_BYTES.clamp(limit / 16, limit)
    }

    /// A spill starts this far short of that `limit`, so that the mappers can go on meanwhile.
    pub fn spill_margin(limit: usize) -> usize {
        SPILL_BYTES.min(limit) / 5
    }

    /// How many bytes a wave should plan for this node's reducers, if so much of the pool is `free`,
    /// and they read a share of the bytes `in_place`.
    pub fn wave_bytes(&self, free: usize, in_place: f64) -> u64 {
        let fitting = free.max(1) as f64 * PLANNED_SHARE / (1.0 - in_place);
        fitting.min(self.pairs as f64 * MOST_POOLS_A_WAVE) as u64
    }

    /// The inverse: how much must be free for a wave of so many `bytes`.
    pub fn room_for(bytes: u64, in_place: f64) -> usize {
        (bytes as f64 * (1.0 - in_place) / PLANNED_SHARE) as usize
    }

    /// For one of `merges` that run at once.
    pub fn merge_limits(&self, merges: usize) -> MergeLimits {
        let merges = merges.max(1);
        let share = self.open_runs / merges;
        let files = share.max(share.saturating_mul(2).min(FEW_OPEN_RUNS));
        MergeLimits { bytes: self.merge / merges, files }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merge_reads_as_many_runs_as_memory_and_descriptors_allow() {
        let fan_in = |memory, open_runs, merges| {
            Budget { open_runs, ..Budget::new(memory, 4) }.merge_limits(merges).fan_in()
        };
        assert_eq!(fan_in(2 << 30, 65536, 1), 1024);
        assert_eq!(fan_in(64 << 20, 65536, 1), 64);
        assert_eq!(fan_in(2 << 30, 512, 2), 256);
        assert_eq!(fan_in(2 << 30, 128, 2), 128);
        assert_eq!(fan_in(2 << 30, 512, 64), 16);
    }
}
