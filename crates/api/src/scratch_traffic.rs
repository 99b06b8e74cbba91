//! Counting the bytes of a job's own temporary files, for the report.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static READ: AtomicU64 = AtomicU64::new(0);
static WRITTEN: AtomicU64 = AtomicU64::new(0);

/// What this process reads and writes in [`Context::scratch_dir`](crate::Context::scratch_dir), which lies on shared
/// storage. The engine does not see that by itself.
pub struct ScratchTraffic;

impl ScratchTraffic {
    /// Adds to the report's count of bytes read.
    pub fn count_read(bytes: usize) {
        READ.fetch_add(bytes as u64, Relaxed);
    }

    /// Adds to its count of bytes written.
    pub fn count_written(bytes: usize) {
        WRITTEN.fetch_add(bytes as u64, Relaxed);
    }

    /// For the engine: the bytes read and written since it last asked.
    pub fn take() -> [u64; 2] {
        [&READ, &WRITTEN].map(|it| it.swap(0, Relaxed))
    }
}
