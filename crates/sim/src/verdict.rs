//! How a run ends. Its last lines are read by [`batch`](crate::batch).

use std::{
    fmt::Display,
    io::{self, Write},
    panic, process, thread,
};

use crate::{executor, trace};

/// Starts the line that says what went wrong.
pub const VIOLATION: &str = "violation: ";

/// Starts a line with a number and the thing that it counts.
pub const COUNT: &str = "count: ";

/// Makes a panic in the engine or the simulator a violation. One in the job's code is left to unwind.
pub fn watch_for_panics() {
    panic::set_hook(Box::new(|panic| {
        if executor::role().is_none_or(|role| role.aborts_on_panic) {
            violation(panic.to_string().replace('\n', " "));
        }
    }));
}

/// Ends the run, since a promise has been broken.
pub fn violation(what: impl Display) -> ! {
    // A panic of `println!` itself, on a closed pipe, ends up here too.
    _ = writeln!(io::stdout(), "{VIOLATION}{what}");
    conclude(1)
}

/// Ends the run, which has kept every promise.
pub fn pass() -> ! {
    trace::count("simulated seconds", executor::now().as_secs());
    trace::counts().iter().for_each(|(what, times)| println!("{COUNT}{times} {what}"));
    conclude(0)
}

/// Nothing is dropped: simulated processes have no more use for their destructors than killed ones.
fn conclude(status: i32) -> ! {
    _ = writeln!(io::stdout(), "fingerprint: {:016x}", trace::fingerprint());
    // Exiting drops the caller's thread-local values, so it is left to a thread that has none.
    _ = thread::spawn(move || process::exit(status)).join();
    unreachable!("the process has exited")
}
