//! Keeps the commands that a node runs at once within its threads.

use std::{
    ffi::OsString,
    sync::{Condvar, Mutex, PoisonError},
    time::Duration,
};

use anyhow::Result;
use logstep_api::Context;

/// How late a cancellation may be noticed.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

/// Libraries would otherwise start a thread for each of the host's cores. `nproc` goes by the first too.
const THREAD_COUNTS: [&str; 5] = [
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "RAYON_NUM_THREADS",
];

/// Those that hold a command's libraries to the `count` that it [takes](Cores::take).
pub fn variables(count: usize, cx: &Context) -> [(&'static str, OsString); THREAD_COUNTS.len()] {
    THREAD_COUNTS.map(|name| (name, count.min(cx.threads()).to_string().into()))
}

#[derive(Default)]
pub struct Cores {
    taken: Mutex<usize>,
    freed: Condvar,
}

/// Some of them, until this is dropped.
pub struct Taken<'a>(&'a Cores, usize);

impl Cores {
    /// Waits for so many, or for all if the node has fewer.
    pub fn take(&self, count: usize, cx: &Context) -> Result<Taken<'_>> {
        let count = count.min(cx.threads());
        let mut taken = self.taken.lock().unwrap_or_else(PoisonError::into_inner);
        while *taken + count > cx.threads() {
            cx.check_wanted()?;
            // The command that it waits for has a limit of its own.
            cx.restart_timeout();
            let waited = self.freed.wait_timeout(taken, LONGEST_WAIT);
            taken = waited.unwrap_or_else(PoisonError::into_inner).0;
        }
        *taken += count;
        Ok(Taken(self, count))
    }
}

impl Drop for Taken<'_> {
    fn drop(&mut self) {
        let Self(Cores { taken, freed }, count) = self;
        *taken.lock().unwrap_or_else(PoisonError::into_inner) -= *count;
        freed.notify_all();
    }
}
