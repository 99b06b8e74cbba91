//! What a process moves to and from the files of some folders.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use logstep_io::{pulse, sync::Mutex, time::Instant};

/// Bytes to and from storage, and the reads that are under way.
#[derive(Default)]
pub struct Traffic {
    /// Bytes read.
    pub read: AtomicU64,
    /// Bytes written.
    pub written: AtomicU64,
    /// Whether a thread without a [`pulse`] has moved any.
    pub is_without_pulse: AtomicBool,
    /// When each began, and its file's name. They are numbered in that order.
    reads: Mutex<BTreeMap<u64, (Instant, String)>>,
    next_read: AtomicU64,
}

impl Traffic {
    /// The file of the oldest read that has yet to return, of those begun `within` this time.
    pub fn awaited_file(&self, within: Duration) -> Option<String> {
        let reads = self.reads.lock();
        reads.values().find(|(began, _)| began.elapsed() <= within).map(|(_, name)| name.clone())
    }

    /// Adds some `bytes` to one of its own counts.
    pub(super) fn add(&self, count: &AtomicU64, bytes: usize) {
        count.fetch_add(bytes as u64, Relaxed);
        if !pulse::beat() {
            self.is_without_pulse.store(true, Relaxed);
        }
    }

    /// Makes a `call` that opens or reads the file of this `name`.
    pub(super) fn reading<T>(&self, name: &str, call: impl FnOnce() -> T) -> T {
        let number = self.next_read.fetch_add(1, Relaxed);
        self.reads.lock().insert(number, (Instant::now(), name.to_owned()));
        let result = call();
        self.reads.lock().remove(&number);
        result
    }
}
