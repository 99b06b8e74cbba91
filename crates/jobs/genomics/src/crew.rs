//! Counts a node's busy threads, so that a long lane, a deep region or a gVCF borrows only those that are idle.

use std::{
    sync::{
        Mutex, PoisonError,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// A place that is free may only be between two calls. Starting a helper for it would hold up all threads,
/// which frees more places. So none starts unless no call has for this long.
const LULL: Duration = Duration::from_millis(10);

/// The threads that are at some kind of work.
#[derive(Default)]
pub struct Crew {
    busy: AtomicUsize,
    last_call: Mutex<Option<Instant>>,
}

/// One thread's place in the crew, until dropped.
pub struct Place<'a>(&'a Crew);

impl Crew {
    /// A call's own thread always has a place.
    pub fn join(&self) -> Place<'_> {
        *self.last_call.lock().unwrap_or_else(PoisonError::into_inner) = Some(Instant::now());
        self.busy.fetch_add(1, Relaxed);
        Place(self)
    }

    /// A place for a helper, if fewer than `threads` are at work.
    pub fn recruit(&self, threads: usize) -> Option<Place<'_>> {
        let is_calm =
            || self.last_call.lock().is_ok_and(|it| it.is_none_or(|it| it.elapsed() > LULL));
        let grow = |busy| (busy < threads && is_calm()).then_some(busy + 1);
        let grown = self.busy.fetch_update(Relaxed, Relaxed, grow);
        grown.ok().map(|_| Place(self))
    }

    /// Whether a helper should make way for a task that has started since.
    pub fn is_crowded(&self, threads: usize) -> bool {
        self.busy.load(Relaxed) > threads
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.busy.fetch_sub(1, Relaxed);
    }
}
