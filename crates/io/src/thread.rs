//! Threads, as in [`std::thread`]. They may block, which an event loop must not.

use std::{io, pin::pin, time::Duration};

use crate::{machine, pulse::passed_on, traits::Routine};

/// Starts a thread, or says why it cannot. The name is for debuggers and `top`. Nobody can wait for
/// the thread, except through a channel.
pub fn spawn<T>(name: &str, work: impl FnOnce() -> T + Send + 'static) -> io::Result<()> {
    machine::current().threads.spawn(name, Box::new(passed_on(|| drop(work()))))
}

/// Calls `work` on each item in a thread of its own, and gives the results in order. The caller
/// does the items for which the system has no thread.
pub fn each<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let items: Vec<_> = items.into_iter().collect();
    let mut results: Vec<Option<R>> = items.iter().map(|_| None).collect();
    let work = &work;
    let routines = items.into_iter().zip(&mut results).map(|(item, result)| {
        Box::new(passed_on(move || *result = Some(work(item)))) as Routine<'_>
    });
    machine::current().threads.run_all(routines.collect());
    results.into_iter().map(|result| result.expect("every routine has run")).collect()
}

/// The same for two kinds of work. Without threads, the `first` is done first.
pub fn join<A: Send, B: Send>(
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    let (mut a, mut b) = (None, None);
    let both: Vec<Routine<'_>> =
        vec![Box::new(passed_on(|| a = Some(first()))), Box::new(passed_on(|| b = Some(second())))];
    machine::current().threads.run_all(both);
    a.zip(b).expect("every routine has run")
}

/// Blocks the calling thread for some time.
pub fn sleep(time: Duration) {
    machine::current().clock.sleep(time);
}

/// Blocks the calling thread until a future is ready, such as a message from an event loop. The
/// future may use neither timers nor sockets.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let mut output = None;
    machine::current().threads.block_on(pin!(async { output = Some(future.await) }));
    output.expect("the future has ended")
}

/// Sets whether a panic on the calling thread aborts the process, and says whether it did. It does
/// on every thread that this crate starts, since others may be waiting for that thread.
pub fn abort_on_panic(aborts: bool) -> bool {
    machine::current().threads.abort_on_panic(aborts)
}

/// Lets the calling thread give way to the process's others. It is only advice.
pub fn lower_priority(niceness: i32) {
    machine::current().threads.lower_priority(niceness);
}
