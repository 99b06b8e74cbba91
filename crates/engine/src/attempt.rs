//! Retrying a call into the job within one process.

use std::{collections::BTreeSet, mem};

use std::io::{
    self,
    ErrorKind::{QuotaExceeded, StorageFull},
};

use anyhow::{Error, Result};
use logstep_api::{Context, Job, TaskId};
use logstep_io::thread;
use logstep_protocol::message::health::Origin;
use logstep_store::{run, storage::is_io_error};
use logstep_timing::RETRY;

use crate::panics;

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

/// Whether it was the engine's own reading or writing that failed, however the job passed that on.
pub fn is_storage_error(error: &Error) -> bool {
    error.chain().any(|cause| {
        let wrapped = cause.downcast_ref::<std::io::Error>().and_then(std::io::Error::get_ref);
        cause.is::<run::Error>() || wrapped.is_some_and(|inner| inner.is::<run::Error>())
    })
}

/// Tells apart the errors that may strike any host. A full disk that only the job writes to may be
/// the host's own.
pub fn origin_of(error: &Error) -> Origin {
    let system_error = error.chain().find_map(|cause| {
        let io_error = cause.downcast_ref::<io::Error>();
        match cause.downcast_ref().or_else(|| io_error?.get_ref()?.downcast_ref()) {
            Some(run::Error::Io { cause, .. }) => Some(cause),
            _ => io_error,
        }
    });
    let is_full = |it: &io::Error| matches!(it.kind(), StorageFull | QuotaExceeded);
    match system_error {
        Some(it) if is_full(it) && is_storage_error(error) => Origin::FullDisk,
        Some(it) if is_io_error(it) => Origin::Io,
        _ => Origin::Unknown,
    }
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
