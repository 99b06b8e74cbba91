//! Which pending tasks may be assigned, when some belong to sequences, in which each task waits for a
//! cursor from the one before.
//!
//! One sequence keeps only a limited number of threads busy, so threads are spread over several
//! sequences. A task that sat in a node's queue would hold up all tasks after it, so tasks of
//! sequences go only to threads that are free.

use std::ops::Range;

use logstep_store::ranges::RangeSet;

/// Limits on how many tasks of one sequence may be under way. The lowest that leaves no thread idle
/// is used.
const WIDTHS: [usize; 6] = [8, 16, 32, 64, 128, 256];

/// The sequences of a job, in ascending order.
#[derive(Clone, Copy)]
pub struct Sequences<'a>(pub &'a [Range<u64>]);

impl Sequences<'_> {
    /// The pending tasks among which to choose for `threads` free threads.
    pub fn startable(self, pending: &RangeSet, done: &RangeSet, threads: u64) -> RangeSet {
        let unfinished = self.tasks().minus(done);
        let mut startable = RangeSet::default();
        for width in WIDTHS {
            if startable.len() < threads {
                startable = pending.minus(&self.beyond(width, &unfinished));
            }
        }
        startable
    }

    /// The pending tasks that may wait in a node's queue. Tasks after a pending sequence may not,
    /// or groups would no longer be completed in order.
    pub fn queueable(self, pending: &RangeSet) -> RangeSet {
        let end = pending.within(&self.tasks()).first().unwrap_or(u64::MAX);
        pending.within(&(0..end).into())
    }

    /// The tasks of all sequences.
    pub fn tasks(self) -> RangeSet {
        self.0.iter().cloned().collect()
    }

    /// All tasks of each sequence after its first `width` unfinished ones.
    fn beyond(self, width: usize, unfinished: &RangeSet) -> RangeSet {
        let of_one = |&Range { start, end }: &Range<u64>| {
            let first = unfinished.ranges().partition_point(|range| range.end <= start);
            let ranges = unfinished.ranges()[first..].iter().take_while(|range| range.start < end);
            let mut tasks = ranges.flat_map(|range| range.start.max(start)..range.end.min(end));
            tasks.nth(width).unwrap_or(end)..end
        };
        self.0.iter().map(of_one).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(ranges: &[(u64, u64)]) -> RangeSet {
        ranges.iter().map(|&(start, end)| start..end).collect()
    }

    #[test]
    fn threads_are_spread_over_sequences_before_one_gets_many() {
        let sequences = Sequences(&[0..1000, 1000..2000]);
        let (pending, done) = (set(&[(8, 2002)]), set(&[(1, 3)]));
        let startable = |threads| sequences.startable(&pending, &done, threads);
        assert_eq!(startable(12), set(&[(8, 10), (1000, 1008), (2000, 2002)]));
        assert_eq!(startable(13), set(&[(8, 18), (1000, 1016), (2000, 2002)]));
        assert_eq!(startable(9999), set(&[(8, 258), (1000, 1256), (2000, 2002)]));
    }

    #[test]
    fn no_task_of_a_sequence_is_queued() {
        let sequences = Sequences(&[5..10, 10..15]);
        assert_eq!(sequences.queueable(&set(&[(0, 20)])), set(&[(0, 5)]));
        assert_eq!(sequences.queueable(&set(&[(15, 20)])), set(&[(15, 20)]));
    }
}
