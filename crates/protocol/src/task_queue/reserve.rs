//! The tasks that a node may run when its orders stop coming.
//!
//! Every assignment names some tasks that the leader will deal last. If the leader or a node on the
//! way to it falls silent, the node works through those, and says so in its next report.

use std::time::Duration;

use logstep_store::ranges::RangeSet;
use logstep_timing::{EPOCH_COST, ROUND};

pub struct Reserve {
    pub tasks: RangeSet,
    /// How many threads may work on it.
    threads: u64,
    /// How long it should last.
    time: Duration,
    is_out_of_touch: bool,
}

impl Reserve {
    /// It is to last until a leader that has been silent for `suspect_after` is replaced.
    pub fn new(threads: u64, suspect_after: Duration) -> Self {
        let time = suspect_after + suspect_after / 4 + EPOCH_COST + ROUND;
        Self { tasks: RangeSet::default(), threads, time, is_out_of_touch: false }
    }

    /// Takes the reserve of an assignment, which also shows that the node is in touch.
    pub fn handle_assignment(&mut self, tasks: RangeSet, threads: u64) {
        *self = Self { tasks, threads, is_out_of_touch: false, ..*self };
    }

    pub fn handle_silence(&mut self) {
        self.is_out_of_touch = true;
    }

    /// Whether a node with so many tasks `outstanding` may take more from it.
    pub fn is_open(&self, outstanding: u64) -> bool {
        self.is_out_of_touch && !self.tasks.is_empty() && outstanding < self.threads
    }

    /// How many tasks to ask for. Only the threads that may use them count: where storage is the
    /// limit those are few, and what there is would not last if it were spread over all.
    pub fn wanted(&self, task_time: Duration) -> u64 {
        self.threads.saturating_mul(self.time.div_duration_f64(task_time).ceil() as u64)
    }
}
