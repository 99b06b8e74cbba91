//! How long a node may go on starting tasks without word from its leader.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant},
};

/// A time after which the others may have gone on without this node, and saved its tasks.
pub struct Lease {
    origin: Instant,
    end_ms: AtomicU64,
}

impl Lease {
    /// One that has run out. Times are counted from `origin`.
    pub fn new(origin: Instant) -> Self {
        Self { origin, end_ms: AtomicU64::new(0) }
    }

    /// Moves its end. Whoever sees the new end also sees what was cancelled before.
    pub fn set_end(&self, end: Duration) {
        self.end_ms.store(end.as_millis() as u64, Ordering::Release);
    }

    /// Whether a task may start now.
    pub fn holds(&self) -> bool {
        self.origin.elapsed() < Duration::from_millis(self.end_ms.load(Ordering::Acquire))
    }
}
