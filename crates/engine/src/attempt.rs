//! Retrying a call into the job within one process.

use anyhow::Result;
use logstep_api::{Context, Job, TaskId};
use logstep_io::thread;
use logstep_timing::RETRY;

use crate::panics;

/// How often a call is tried.
const ATTEMPTS: u32 = 4;

/// Makes attempts until one succeeds, the call is cancelled, or there have been enough.
pub fn retry<T>(cx: &Context, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let mut pauses = (0..ATTEMPTS - 1).map(|earlier| RETRY.after(earlier));
    loop {
        let error = match attempt() {
            Ok(done) => return Ok(done),
            Err(error) => error,
        };
        cx.take_counters();
        // Retrying cannot help with damaged data. The leader must have it made again.
        let damage =
            matches!(error.downcast_ref(), Some(logstep_store::run::Error::Damaged { .. }));
        match pauses.next() {
            _ if damage || cx.is_cancelled() => return Err(error),
            Some(pause) => thread::sleep(pause),
            None => return Err(error.context(format!("tried {ATTEMPTS} times"))),
        }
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
