//! What a panic means, which depends on whose code was running.
//!
//! In a call into the job, it is an error like any other, and fails that attempt. In the engine it
//! is a broken invariant, and aborts the process so that the others go on without it. Left alone it
//! would end only its thread, and the job would wait for that thread for ever.
//!
//! A program built with `panic = "abort"` cannot catch a panic. Its node crashes, and the attempt
//! fails that way.

use std::panic::{self, AssertUnwindSafe};

use anyhow::{Result, anyhow};
use logstep_io::thread;

/// Calls the job's method `name`, and turns a panic into an error.
pub fn catch<T>(name: &str, call: impl FnOnce() -> Result<T>) -> Result<T> {
    // If this fails, so does the call, should it use a relative path.
    let _ = logstep_io::process::regain_working_folder();
    let was_in_engine = thread::abort_on_panic(false);
    let outcome = panic::catch_unwind(AssertUnwindSafe(call));
    thread::abort_on_panic(was_in_engine);
    outcome.unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let message = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Err(anyhow!("the job's `{name}` panicked: {message}"))
    })
}
