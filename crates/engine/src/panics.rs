//! What a panic means, which depends on whose code was running.
//!
//! In a call into the job, it is an error like any other, and fails that attempt. In the engine it
//! is a broken invariant, and aborts the process so that the others go on without it. Left alone it
//! would end only its thread, and the job would wait for that thread for ever.
//!
//! A program built with `panic = "abort"` cannot catch a panic. Its node crashes, and the attempt
//! fails that way.

use std::{
    cell::Cell,
    io,
    panic::{self, AssertUnwindSafe},
    sync::Once,
    thread,
};

use anyhow::{Result, anyhow};

thread_local! {
    /// False during a call into the job, and on threads that the job has started.
    static IN_ENGINE: Cell<bool> = const { Cell::new(false) };
}

/// Makes the calling thread the engine's, so that a panic on it aborts the process.
pub fn enter_engine() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            print(info);
            if IN_ENGINE.get() {
                std::process::abort();
            }
        }));
    });
    IN_ENGINE.set(true);
}

/// Whether the engine's own code is running on this thread.
pub fn is_in_engine() -> bool {
    IN_ENGINE.get()
}

/// Starts a thread of the engine. Nobody joins it.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let thread = thread::Builder::new().name(name.to_owned()).spawn(|| {
        enter_engine();
        work();
    });
    thread.map(drop).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot start a thread ({error}): check `ulimit -u`"))
    })
}

/// Calls the job's method `name`, and turns a panic into an error.
pub fn catch<T>(name: &str, call: impl FnOnce() -> Result<T>) -> Result<T> {
    let was_in_engine = IN_ENGINE.replace(false);
    let outcome = panic::catch_unwind(AssertUnwindSafe(call));
    IN_ENGINE.set(was_in_engine);
    outcome.unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let message = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Err(anyhow!("the job's `{name}` panicked: {message}"))
    })
}
