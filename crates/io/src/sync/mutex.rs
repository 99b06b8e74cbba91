//! A lock, and waiting for a change under it.

use std::{
    mem,
    ops::{Deref, DerefMut},
    sync::{self, PoisonError, TryLockError},
    time::Duration,
};

use super::waiters::Waiters;
use crate::{machine, time::Instant};

/// As [`std::sync::Mutex`].
#[derive(Debug, Default)]
pub struct Mutex<T> {
    inner: sync::Mutex<T>,
    waiters: Waiters,
}

/// A held lock.
#[derive(Debug)]
pub struct MutexGuard<'a, T> {
    inner: sync::MutexGuard<'a, T>,
    release: Release<'a, T>,
}

/// As [`std::sync::Condvar`]. A wait may end for no reason.
#[derive(Debug, Default)]
pub struct Condvar {
    inner: sync::Condvar,
    waiters: Waiters,
}

/// Wakes a lock's waiters when it is dropped.
#[derive(Debug)]
struct Release<'a, T>(&'a Mutex<T>);

impl<T> Mutex<T> {
    /// An open lock.
    pub const fn new(value: T) -> Self {
        Self { inner: sync::Mutex::new(value), waiters: Waiters::new() }
    }

    /// Waits for the lock.
    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        if machine::is_simulated() {
            return self.try_lock().unwrap_or_else(|| self.waiters.wait_for(|| self.try_lock()));
        }
        let inner = self.inner.lock().unwrap_or_else(PoisonError::into_inner);
        MutexGuard { inner, release: Release(self) }
    }

    /// Takes the lock, unless it is held.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        let inner = match self.inner.try_lock() {
            Ok(inner) => inner,
            Err(TryLockError::Poisoned(poisoned)) => poisoned.into_inner(),
            Err(TryLockError::WouldBlock) => return None,
        };
        Some(MutexGuard { inner, release: Release(self) })
    }

    /// The value, which nobody else can reach any more.
    pub fn into_inner(self) -> T {
        self.inner.into_inner().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Condvar {
    /// One that nobody waits on.
    pub const fn new() -> Self {
        Self { inner: sync::Condvar::new(), waiters: Waiters::new() }
    }

    /// Lets go of the lock until it is notified.
    pub fn wait<'a, T>(&self, guard: MutexGuard<'a, T>) -> MutexGuard<'a, T> {
        if machine::is_simulated() {
            let mutex = guard.unlock();
            self.waiters.wait_for(second_look());
            return mutex.lock();
        }
        let MutexGuard { inner, release } = guard;
        MutexGuard {
            inner: self.inner.wait(inner).unwrap_or_else(PoisonError::into_inner),
            release,
        }
    }

    /// The same, for a limited time.
    pub fn wait_timeout<'a, T>(
        &self,
        guard: MutexGuard<'a, T>,
        limit: Duration,
    ) -> MutexGuard<'a, T> {
        if machine::is_simulated() {
            let mutex = guard.unlock();
            self.waiters.wait_at_most(limit, second_look());
            return mutex.lock();
        }
        let MutexGuard { inner, release } = guard;
        let waited = self.inner.wait_timeout(inner, limit).unwrap_or_else(PoisonError::into_inner);
        MutexGuard { inner: waited.0, release }
    }

    /// Waits for as long as a condition holds, but no longer than `limit`.
    pub fn wait_timeout_while<'a, T>(
        &self,
        mut guard: MutexGuard<'a, T>,
        limit: Duration,
        mut holds: impl FnMut(&mut T) -> bool,
    ) -> MutexGuard<'a, T> {
        let began = Instant::now();
        while holds(&mut guard) && began.elapsed() < limit {
            guard = self.wait_timeout(guard, limit.saturating_sub(began.elapsed()));
        }
        guard
    }

    /// Wakes at least one waiter.
    pub fn notify_one(&self) {
        if machine::is_simulated() { self.waiters.wake_all() } else { self.inner.notify_one() }
    }

    /// Wakes every waiter.
    pub fn notify_all(&self) {
        if machine::is_simulated() { self.waiters.wake_all() } else { self.inner.notify_all() }
    }
}

impl<'a, T> MutexGuard<'a, T> {
    fn unlock(self) -> &'a Mutex<T> {
        self.release.0
    }
}

impl<T> Deref for MutexGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.inner
    }
}

impl<T> DerefMut for MutexGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.inner
    }
}

impl<T> Drop for Release<'_, T> {
    #[inline]
    fn drop(&mut self) {
        self.0.waiters.wake_all();
    }
}

/// A condition that is false only the first time, so that waiting for it waits for one wake-up.
fn second_look() -> impl FnMut() -> Option<()> {
    let mut has_looked = false;
    move || mem::replace(&mut has_looked, true).then_some(())
}
