//! How a node divides its memory.

use logstep_store::run::MergeLimits;

/// The shares of one node's `--memory`, in bytes. They are fixed, so no part of the node waits for
/// another to free memory: whichever fills its share spills to storage. The remaining eighth is the
/// job's scratch space.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// Worker threads.
    pub threads: usize,
    /// Sorted pairs that wait for a wave or a save, and copies of saved ones.
    pub map_output: usize,
    /// Pairs that have arrived for this node's reducers.
    pub inbox: usize,
    /// The shuffle's buffers, on all links.
    pub router: usize,
    /// Each thread's unsorted pairs, or its part of the output.
    pub sorter: usize,
    /// Buffers for reading stored runs, over all threads.
    pub merge: usize,
    /// Sketches, and the indexes of stored runs.
    pub plans: usize,
    /// What the caps leave over. It holds what reducers append to files of the output.
    pub spare: usize,
    /// How many stored runs its merges may have open at once. Only the node itself knows.
    pub open_runs: usize,
}

/// Any one merge may open this many stored runs.
const LEAST_OPEN_RUNS: usize = 128;

impl Budget {
    /// Divides `memory_bytes`. The working buffers have caps, beyond which they would gain nothing.
    pub fn new(memory_bytes: u64, threads: u16) -> Self {
        let (sixteenth, threads) = (memory_bytes as usize / 16, usize::from(threads.max(1)));
        let shares = Self {
            threads,
            map_output: 5 * sixteenth,
            inbox: 4 * sixteenth,
            router: (2 * sixteenth).min(32 << 20),
            sorter: (sixteenth / threads).min(16 << 20),
            merge: sixteenth.min(threads.max(16) * (4 << 20)),
            plans: sixteenth.min(16 << 20),
            spare: 0,
            open_runs: 0,
        };
        let capped = shares.router + threads * shares.sorter + shares.merge + shares.plans;
        Self { spare: 5 * sixteenth - capped, ..shares }
    }

    /// How many bytes a wave should plan to send to this node. It is less than the inbox holds,
    /// since ranges come out uneven and an overflow is spilled to storage.
    pub fn wave_bytes(&self) -> usize {
        self.inbox / 10 * 7
    }

    /// For one of `merges` that run at once.
    pub fn merge_limits(&self, merges: usize) -> MergeLimits {
        let merges = merges.max(1);
        let files = (self.open_runs / merges).max(LEAST_OPEN_RUNS);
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
    }
}
