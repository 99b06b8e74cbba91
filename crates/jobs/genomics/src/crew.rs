//! Counts a node's busy threads, so that a long lane, a deep region or a gVCF borrows only those that are idle.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The threads that are at some kind of work.
#[derive(Default)]
pub struct Crew(AtomicUsize);

/// One thread's place in the crew, until dropped.
pub struct Place<'a>(&'a Crew);

impl Crew {
    /// A call's own thread always has a place.
    pub fn join(&self) -> Place<'_> {
        self.0.fetch_add(1, Relaxed);
        Place(self)
    }

    /// A place for a helper, if fewer than `threads` are at work.
    pub fn recruit(&self, threads: usize) -> Option<Place<'_>> {
        let grown = self.0.fetch_update(Relaxed, Relaxed, |now| (now < threads).then_some(now + 1));
        grown.ok().map(|_| Place(self))
    }

    /// Whether a helper should make way for a task that has started since.
    pub fn is_crowded(&self, threads: usize) -> bool {
        self.0.load(Relaxed) > threads
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}
