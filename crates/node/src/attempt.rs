//! Retrying a call into the job within one process.

use std::{collections::BTreeSet, mem};

use anyhow::{Error, Result};
use logstep_api::{Context, Job, TaskId};
use logstep_io::thread;
use logstep_state::{errors::is_storage_error, panics};
use logstep_store::run;
use logstep_timing::RETRY;

/// How often a call is tried.
const ATTEMPTS: u32 = 4;

/// Makes attempts until one succeeds, the call is cancelled, or there have been enough.
pub fn retry<T>(cx: &Context, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let mut pauses = (0..ATTEMPTS - 1).map(|earlier| RETRY.after(earlier));
    let mut earlier = Vec::new();
    loop {
        let error = match attempt() {
            Ok(done) => return Ok(done),
            Err(error) => error,
        };
        cx.take_counters();
        // Retrying cannot help with damaged data. The leader must have it made again.
        let damage = matches!(error.downcast_ref(), Some(run::Error::Damaged { .. }));
        match pauses.next() {
            _ if damage || cx.is_cancelled() => return Err(error),
            Some(pause) => thread::sleep(pause),
            None => return Err(sum_up(error, earlier).context(format!("tried {ATTEMPTS} times"))),
        }
        earlier.push(error);
    }
}

/// One error that names each cause once. It is one of storage if any is, since the job's own errors
/// have then been too few to tell from chance.
fn sum_up(last: Error, mut others: Vec<Error>) -> Error {
    let main = match others.iter().rposition(is_storage_error) {
        Some(at) if !is_storage_error(&last) => mem::replace(&mut others[at], last),
        _ => last,
    };
    let cause = |error: &Error| format!("{error:#}").rsplit(": ").next().map(str::to_owned);
    let mut named = BTreeSet::from([cause(&main)]);
    others.retain(|error| named.insert(cause(error)));
    others.iter().fold(main, |all, other| all.context(format!("{other:#}; and in another attempt")))
}

/// Names a task that failed, with its input.
pub fn task_failed(job: &dyn Job, task: TaskId, cx: &Context) -> String {
    let input = input_of(job, task, cx).map(|input| format!(" ({input})")).unwrap_or_default();
    format!("task {task}{input} failed")
}

/// What the job says that a task reads.
pub fn input_of(job: &dyn Job, task: TaskId, cx: &Context) -> Option<String> {
    panics::catch("describe", || Ok(job.describe(task, cx))).ok().flatten()
}
