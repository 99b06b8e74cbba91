//! Tells the job now and then what a long attempt has found.

use std::time::{Duration, Instant};

use logstep_api::Context;

use crate::Watcher;

/// Well before a task could get a second attempt. Each later wait is twice as long.
const FIRST_AFTER: Duration = Duration::from_secs(5);

/// For one attempt.
pub struct Interim {
    started: Instant,
    next_after: Duration,
}

impl Default for Interim {
    fn default() -> Self {
        Self { started: Instant::now(), next_after: FIRST_AFTER }
    }
}

impl Interim {
    /// Calls [`Context::note_first_looks`], if that is due. An error of storage is no fault of the attempt, and
    /// the next call makes up for it.
    pub fn poll(&mut self, watcher: Option<&Watcher>, cx: &Context) {
        let due = watcher.filter(|_| self.started.elapsed() > self.next_after);
        let Some(uses) = due.and_then(|it| it.tree.first_looks()) else { return };
        self.next_after *= 2;
        _ = cx.note_first_looks(uses);
    }
}
