//! Locks and channels for threads, as in [`std::sync`].
//!
//! They are the standard library's, except that a simulated thread which has to wait lets the
//! others run. Locks are not poisoned: a panic outside a job's own code ends the process.

pub mod mpsc;
mod mutex;
mod waiters;

pub use mutex::{Condvar, Mutex, MutexGuard};
