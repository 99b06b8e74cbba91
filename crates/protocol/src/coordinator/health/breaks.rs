//! Sequences that are broken, such as the slices of a truncated gzip file.
//!
//! No task after the break can get its cursor. Each would wait in line for it, catch up by itself, and meet
//! the same error, while its thread did nothing else. So they are *stranded*: none runs unless the task at the
//! break succeeds after all, and the verdict on that one covers them.

use std::collections::BTreeMap;

use logstep_store::ranges::RangeSet;

use crate::message::health::{Cause, Failure, Origin};

/// The errors of tasks that others follow, for as long as those tasks are not done.
#[derive(Default)]
pub struct Breaks {
    errors: BTreeMap<u64, Error>,
    stranded: RangeSet,
}

struct Error {
    sequence_end: u64,
    is_damage: bool,
}

impl Breaks {
    pub fn handle_failure(&mut self, task: u64, failure: &Failure) {
        let Failure { attempt, cause, origin, .. } = failure;
        if attempt.successors > 0 && *cause == Cause::Error && *origin != Origin::Idle {
            let sequence_end = task.saturating_add(attempt.successors).saturating_add(1);
            self.errors.insert(task, Error { sequence_end, is_damage: *origin == Origin::Damage });
        }
    }

    /// Works out which tasks are stranded now.
    pub fn settle(&mut self, done: &RangeSet) {
        self.errors.retain(|&task, _| !done.contains(task));
        let breaks = self.errors.iter().filter(|&(&task, error)| self.is_break(task, error));
        let after: RangeSet =
            breaks.map(|(task, error)| task.saturating_add(1)..error.sequence_end).collect();
        self.stranded = after.minus(done);
    }

    pub fn stranded(&self) -> &RangeSet {
        &self.stranded
    }

    /// After damage, the whole sequence has to be done again anyway. Any other error may be one task's
    /// own, unless the task before has failed too.
    fn is_break(&self, task: u64, error: &Error) -> bool {
        let before = task.checked_sub(1).and_then(|before| self.errors.get(&before));
        error.is_damage || before.is_some_and(|it| it.sequence_end == error.sequence_end)
    }
}
