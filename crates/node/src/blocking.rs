//! Keeping calls that block off the event loop.

use logstep_io::{
    pulse::{self, Pulse},
    task,
};

/// Runs blocking work off the event loop. It starts at once, and goes on if the result is dropped.
pub fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    let thread = task::spawn_blocking(work);
    async { thread.await.expect("blocking work is never aborted") }
}

/// Starts blocking work that nobody awaits, and whose progress shows in this `pulse`.
pub fn start_blocking(pulse: Option<Pulse>, work: impl FnOnce() + Send + 'static) {
    drop(blocking(|| pulse::during(pulse, work)));
}
