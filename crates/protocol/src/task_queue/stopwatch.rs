//! How long a node's tasks take: for sizing its batches, and as evidence for the judge.

use std::{mem, time::Duration};

use logstep_store::ranges::RangeSet;
use logstep_timing::ROUND;

use crate::message::evidence::Timed;

#[derive(Default)]
pub struct Stopwatch {
    /// Moving sums of the tasks run and of the seconds they took.
    tasks: f64,
    seconds: f64,
    sample: Sample,
}

/// A measurement for the judge. Tasks that are dealt together are neighbours, and may all be large.
/// So each sample has only tasks that were dealt after the last was taken.
#[derive(Default)]
struct Sample {
    timed: Timed,
    since: Duration,
    dealt_before: RangeSet,
}

impl Stopwatch {
    pub fn handle_batch(&mut self, done: &RangeSet, took: Duration) {
        if !done.meets(&self.sample.dealt_before) {
            self.sample.timed.add(Timed { amount: done.len(), took });
        }
        let kept = 1.0 / (1.0 + took.as_secs_f64() / 2.0);
        self.tasks = self.tasks * kept + done.len() as f64;
        self.seconds = self.seconds * kept + took.as_secs_f64();
    }

    /// Whether there is a sample to take. There is at most one a round.
    pub fn has_sample(&self, now: Duration) -> bool {
        self.sample.timed.amount > 0 && now >= self.sample.since + ROUND
    }

    /// Takes the sample. The next will leave out the tasks that are `unfinished` now.
    pub fn take_sample(&mut self, unfinished: RangeSet, now: Duration) -> Timed {
        let next = Sample { timed: Timed::default(), since: now, dealt_before: unfinished };
        mem::replace(&mut self.sample, next).timed
    }

    /// The recent mean, once enough has been measured to trust it.
    pub fn task_time(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.seconds / self.tasks).ok().filter(|_| self.seconds >= 0.5)
    }

    /// How many tasks a thread gets through in `time`, and at least one. A few quick tasks say
    /// little about the next ones, so the estimate is at most 16 times the number of tasks
    /// measured.
    pub fn tasks_in(&self, time: Duration) -> u64 {
        ((time.as_secs_f64() * self.tasks / self.seconds).min(16.0 * self.tasks) as u64).max(1)
    }
}
