//! The kernel's threads, and a tokio runtime for each event loop.

use std::{
    cell::{Cell, RefCell},
    io, panic,
    pin::Pin,
    sync::{Arc, Mutex, Once},
    task::{Context, Wake, Waker},
    thread::{self, Thread},
};

use super::Linux;
use crate::{
    pulse::Pulse,
    traits::{Processes, Routine, Threads},
};

thread_local! {
    /// False on threads that a job has started for itself.
    static PANIC_ABORTS: Cell<bool> = const { Cell::new(false) };
    static PULSE: RefCell<Option<Pulse>> = const { RefCell::new(None) };
}

impl Threads for Linux {
    fn spawn(&self, name: &str, routine: Routine<'static>) -> io::Result<()> {
        let started = thread::Builder::new().name(name.to_owned()).spawn(|| {
            begin_thread(true);
            routine();
        });
        started.map(drop).map_err(|error| {
            let advice = format!("cannot start a thread ({error}): check `ulimit -u`");
            io::Error::new(error.kind(), advice)
        })
    }

    fn run_all(&self, routines: Vec<Routine<'_>>) {
        // A thread that cannot be started drops its closure, so the routines are kept out here.
        let routines: Vec<_> = routines.into_iter().map(Some).map(Mutex::new).collect();
        let aborts = PANIC_ABORTS.get();
        let run = |routine: &Mutex<Option<Routine<'_>>>| {
            begin_thread(aborts);
            routine.lock().ok().and_then(|mut it| it.take()).into_iter().for_each(|it| it());
        };
        thread::scope(|scope| {
            let start = |routine| thread::Builder::new().spawn_scoped(scope, move || run(routine));
            let threads: Vec<_> = routines.iter().map(start).collect();
            for (thread, routine) in threads.into_iter().zip(&routines) {
                match thread {
                    Ok(thread) => thread.join().unwrap_or_else(|it| panic::resume_unwind(it)),
                    Err(_) => run(routine),
                }
            }
        });
    }

    fn block_on(&self, mut future: Pin<&mut dyn Future<Output = ()>>) {
        thread_local!(static WAKER: Waker = Arc::new(Unpark(thread::current())).into());
        WAKER.with(|waker| {
            while future.as_mut().poll(&mut Context::from_waker(waker)).is_pending() {
                thread::park();
            }
        });
    }

    fn abort_on_panic(&self, aborts: bool) -> bool {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let print = panic::take_hook();
            panic::set_hook(Box::new(move |info| {
                print(info);
                if PANIC_ABORTS.get() {
                    std::process::abort();
                }
            }));
        });
        PANIC_ABORTS.replace(aborts)
    }

    fn with_pulse(&self, visit: &mut dyn FnMut(&mut Option<Pulse>)) {
        // A thread that is ending may still close files.
        _ = PULSE.try_with(|pulse| visit(&mut pulse.borrow_mut()));
    }

    fn lower_priority(&self, niceness: i32) {
        // On Linux this changes the calling thread alone.
        _ = rustix::process::nice(niceness);
    }

    fn run_event_loop(&self, main: Pin<&mut dyn Future<Output = ()>>) -> io::Result<()> {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.on_thread_start(|| begin_thread(true));
        seed_from_kernel();
        runtime.enable_all().build()?.block_on(main);
        Ok(())
    }

    fn spawn_task(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        tokio::spawn(task);
    }

    fn yield_now(&self) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        Box::pin(tokio::task::yield_now())
    }

    fn spawn_blocking(&self, routine: Routine<'static>) {
        tokio::task::spawn_blocking(routine);
    }
}

fn begin_thread(panic_aborts: bool) {
    Linux.abort_on_panic(panic_aborts);
    seed_from_kernel();
}

/// Names of files are drawn from each thread's `fastrand`. That seeds itself from the clock, so hosts
/// that start in step could draw the same names.
fn seed_from_kernel() {
    let mut seed = [0; 8];
    if Linux.fill_random(&mut seed).is_ok() {
        fastrand::seed(u64::from_ne_bytes(seed));
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn event_loops_whose_threads_were_seeded_alike_draw_different_names() {
        let first_draw = || {
            fastrand::seed(1);
            let mut drawn = 0;
            Linux.run_event_loop(std::pin::pin!(async { drawn = fastrand::u64(..) })).unwrap();
            drawn
        };
        assert_ne!(first_draw(), first_draw());
    }
}
