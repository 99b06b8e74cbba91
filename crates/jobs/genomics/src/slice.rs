//! How a large lane is cut into tasks, by the size of its first file alone.

use std::{num::NonZeroU64, ops::Range};

use serde::{Deserialize, Serialize};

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

    /// The first slice of a lane whose first file has `file_bytes`. Unless a `size` is given, there
    /// are about 256, of 4 to 64 MiB, and a file of up to 8 MiB is left whole.
    pub fn first(file_bytes: u64, size: Option<NonZeroU64>) -> Self {
        let bytes = match size {
            Some(size) => size.get(),
            None if file_bytes <= 8 << 20 => u64::MAX,
            None => (file_bytes / 256).clamp(4 << 20, 64 << 20),
        };
        Self { index: 0, count: file_bytes.div_ceil(bytes).max(1), bytes }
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
