//! Keeps the supervisor from reaping the commands that a job's own code has started.

use std::sync::Arc;

use logstep_io::sync::Mutex;

/// Counts the calls of the job's own code in the host, since those may start and await commands.
#[derive(Clone, Default)]
pub(super) struct ReapLock(pub Arc<Mutex<usize>>);

impl ReapLock {
    /// Meanwhile, no child is reaped but the nodes.
    pub fn hold<T>(&self, call: impl FnOnce() -> T) -> T {
        *self.0.lock() += 1;
        let result = call();
        *self.0.lock() -= 1;
        result
    }
}
