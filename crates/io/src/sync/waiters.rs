//! How simulated threads wait for each other.

use std::{
    future::poll_fn,
    mem,
    sync::{Mutex, PoisonError},
    task::{Poll, Waker},
    time::Duration,
};

use crate::{machine, thread, time};

/// The simulated threads that wait for one thing to change. On a real machine it stays empty.
///
/// Simulated threads take turns, so nothing can change between a look and the wait that follows.
#[derive(Debug, Default)]
pub struct Waiters(Mutex<Vec<Waker>>);

impl Waiters {
    pub const fn new() -> Self {
        Self(Mutex::new(Vec::new()))
    }

    /// Looks now, and again after each change, until it finds something.
    pub fn wait_for<T>(&self, look: impl FnMut() -> Option<T>) -> T {
        thread::block_on(self.watch(look))
    }

    /// The same, for a limited time. A simulated thread may use timers.
    pub fn wait_at_most<T>(&self, limit: Duration, look: impl FnMut() -> Option<T>) -> Option<T> {
        thread::block_on(time::timeout(limit, self.watch(look))).ok()
    }

    #[inline]
    pub fn wake_all(&self) {
        if machine::is_simulated() {
            let wakers = mem::take(&mut *self.0.lock().unwrap_or_else(PoisonError::into_inner));
            wakers.into_iter().for_each(Waker::wake);
        }
    }

    fn watch<T>(&self, mut look: impl FnMut() -> Option<T>) -> impl Future<Output = T> {
        poll_fn(move |cx| {
            look().map(Poll::Ready).unwrap_or_else(|| {
                self.0.lock().unwrap_or_else(PoisonError::into_inner).push(cx.waker().clone());
                Poll::Pending
            })
        })
    }
}
