//! How a large lane is cut into tasks, by the sizes of its own files alone.

use std::{num::NonZeroU64, ops::Range};

use serde::{Deserialize, Serialize};

/// A lane whose files add up to no more than this is one task, of some seconds. Facilities cut genomes
/// into lanes of about 100 MB so that each is a task, and slices of those would only wait for each other.
const WHOLE_LANE_BYTES: u64 = 200 << 20;

/// The text of a pair of such slices fits in a thread's scratch space, if it has 1.4 GiB of `--memory`.
/// What does not fit is inflated twice.
const USUAL_BYTES: u64 = 12 << 20;

/// One task's part of a lane: the records that start within a range of the first file's bytes, and
/// their mates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// Its place in the lane, from 0.
    pub index: u64,
    /// The number of slices in the lane.
    pub count: u64,
    /// The size of each.
    pub bytes: u64,
}

impl Slice {
    /// A lane that is a single task.
    pub const WHOLE: Self = Self { index: 0, count: 1, bytes: u64::MAX };

    /// How many a lane has whose files have these sizes. Unless a `size` is given, a lane is either left
    /// whole or cut into slices of 4 to 64 MiB of its first file.
    pub fn count(sizes: &[u64], size: Option<NonZeroU64>) -> u64 {
        let file_bytes = sizes.first().copied().unwrap_or_default();
        let lane_bytes = sizes.iter().fold(0, |sum: u64, &bytes| sum.saturating_add(bytes));
        let bytes = match size {
            Some(size) => size.get(),
            None if lane_bytes <= WHOLE_LANE_BYTES => u64::MAX,
            // Only a large cluster gets such files, and it deals tasks too seldom for short ones.
            None if file_bytes / 4096 > USUAL_BYTES => (file_bytes / 4096).min(64 << 20),
            None => (file_bytes / 256).clamp(4 << 20, USUAL_BYTES),
        };
        file_bytes.div_ceil(bytes).max(1)
    }

    /// One of `count` equal slices of a file.
    pub fn new(index: u64, count: u64, file_bytes: u64) -> Self {
        let bytes = if count > 1 { file_bytes.div_ceil(count) } else { u64::MAX };
        Self { index, count, bytes }
    }

    /// Whether it runs to the end of the lane.
    pub fn is_last(self) -> bool {
        self.index + 1 >= self.count
    }

    /// Its bytes of the first file. The last slice's range may run past the file's end.
    pub fn range(self) -> Range<u64> {
        self.index.saturating_mul(self.bytes)..(self.index + 1).saturating_mul(self.bytes)
    }
}

/// How many tasks pair the strays of a BAM or CRAM file of so many slices.
pub fn stray_tasks(slices: u64) -> u64 {
    if slices == 1 { 0 } else { slices.div_ceil(8).min(64) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_of_about_100_mb_are_one_task_and_larger_ones_many() {
        const MB: u64 = 1_000_000;
        let tasks = |sizes: &[u64]| Slice::count(sizes, None);
        for sizes in [&[][..], &[50 * MB, 55 * MB], &[100 * MB], &[100 * MB, 100 * MB]] {
            assert_eq!(tasks(sizes), 1, "{sizes:?}");
        }
        assert_eq!(tasks(&[150 * MB, 150 * MB]), 36);
        assert_eq!(tasks(&[22_000 * MB, 22_000 * MB]), 1749);
        assert_eq!(tasks(&[500_000 * MB, 500_000 * MB]), 7451);
    }
}
