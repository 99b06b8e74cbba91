//! Running several things at once.

use std::{io, pin::Pin};

use crate::pulse::Pulse;

/// The whole life of a thread.
pub type Routine<'a> = Box<dyn FnOnce() + Send + 'a>;

/// A process's threads and event loops.
pub trait Threads: Sync {
    /// Starts a thread that nobody waits for. A panic on it aborts the process.
    fn spawn(&self, name: &str, routine: Routine<'static>) -> io::Result<()>;

    /// Runs each routine on a thread of its own, and returns when all have ended. The caller runs
    /// those for which the system has no thread. A panic means what it would on the calling thread.
    fn run_all(&self, routines: Vec<Routine<'_>>);

    /// Blocks the calling thread until a future is ready. It may use neither timers nor sockets.
    fn block_on(&self, future: Pin<&mut dyn Future<Output = ()>>);

    /// Sets whether a panic on the calling thread aborts the process, and says whether it did.
    fn abort_on_panic(&self, aborts: bool) -> bool;

    /// Lets `visit` see or change the calling thread's pulse. A new thread has none.
    fn with_pulse(&self, visit: &mut dyn FnMut(&mut Option<Pulse>));

    /// Lets the calling thread give way to the process's others. It is only advice.
    fn lower_priority(&self, niceness: i32);

    /// Makes the calling thread an event loop, until a future is ready.
    fn run_event_loop(&self, main: Pin<&mut dyn Future<Output = ()>>) -> io::Result<()>;

    /// Starts a task on the calling event loop.
    fn spawn_task(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>);

    /// Ready once the calling event loop has run its other tasks, and looked at its sockets.
    fn yield_now(&self) -> Pin<Box<dyn Future<Output = ()> + Send>>;

    /// Runs a routine for the calling event loop, on a thread that may be used again. A panic on
    /// it aborts the process.
    fn spawn_blocking(&self, routine: Routine<'static>);
}
