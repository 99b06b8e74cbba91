//! What losses may cost a job, beside the same seed's run without them.
//!
//! - It ends within [`MOST_TIME`] times the calm run's time.
//! - Storage receives at most [`MOST_BYTES`] times what the calm run sends it.

use std::{cell::Cell, time::Duration};

use crate::{
    batch, check::checker, executor, fake::storage::server, trace, trace::note, verdict::violation,
};

/// This only tells a stall from progress. The targets for speed are those of `bench/many-hosts`.
const MOST_TIME: u32 = 3;

const MOST_BYTES: u64 = 2;

const MILLISECONDS: &str = "milliseconds until the output";
const BYTES: &str = "bytes stored until the output";

/// What a job has taken until its output appeared.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    time: Duration,
    stored_bytes: u64,
}

thread_local!(static CALM: Cell<Option<Cost>> = const { Cell::new(None) });

impl Cost {
    /// Runs a seed without faults, in a process of its own.
    pub fn of_calm_run(seed: u64) -> Self {
        let printed = batch::replay(seed, ["--calm".to_owned()])
            .unwrap_or_else(|error| violation(format!("in the calm run, {error:#}")));
        let count = |name| batch::counts_in(&printed).find(|it| it.0 == name).map_or(0, |it| it.1);
        Self { time: Duration::from_millis(count(MILLISECONDS)), stored_bytes: count(BYTES) }
    }
}

/// Holds this run against the `calm` one from now on.
pub fn bound_by(calm: Cost) {
    note!(Events, "the calm run: {calm:.1?}");
    CALM.set(Some(calm));
    executor::after(calm.time * MOST_TIME, move || {
        if !checker(|checker| checker.is_committed()) {
            violation(format!(
                "stall: the job has not ended in {MOST_TIME} times the calm run's {:.0?}, and has \
                 sent storage {:.1} times as much",
                calm.time,
                server(|server| server.received_bytes) as f64 / calm.stored_bytes as f64
            ));
        }
    });
}

/// Takes in that the output has appeared.
pub fn note_output() {
    let (time, bytes) = (executor::now().as_millis() as u64, server(|it| it.received_bytes));
    trace::count(MILLISECONDS, time);
    trace::count(BYTES, bytes);
    let Some(calm) = CALM.get() else { return };
    trace::count(&format!("{MILLISECONDS}, when calm"), calm.time.as_millis() as u64);
    trace::count(&format!("{BYTES}, when calm"), calm.stored_bytes);
    if bytes > MOST_BYTES * calm.stored_bytes {
        violation(format!(
            "waste: storage has received {bytes} bytes, and {} in the calm run",
            calm.stored_bytes
        ));
    }
}
