//! Telling the time, and waiting for it.

use std::{
    pin::Pin,
    time::{Duration, Instant, SystemTime},
};

/// A machine's clocks.
pub trait Clock: Sync {
    /// The monotonic clock.
    fn now(&self) -> Instant;

    /// The date, which may differ from machine to machine.
    fn date(&self) -> SystemTime;

    /// The processor time that the calling thread has used. It is only reported, so a simulated
    /// machine need not keep it.
    fn thread_time(&self) -> Duration {
        Duration::ZERO
    }

    /// The same for all threads of the process. Without it, they seem to wait.
    fn process_time(&self) -> Duration {
        Duration::ZERO
    }

    /// A future that is ready from `deadline` on. It is made and polled on an event loop.
    fn timer(&self, deadline: Instant) -> Pin<Box<dyn Future<Output = ()> + Send + Sync>>;

    /// Blocks the calling thread.
    fn sleep(&self, time: Duration);
}
