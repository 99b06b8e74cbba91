//! Telling a fault of storage that passes from one that lasts.

use std::{ops::Range, time::Duration};

use crate::OUTAGE;

/// Work that fails in so many separate outages, and never succeeds between them, is not just unlucky.
const MOST_OUTAGES: u32 = 6;

/// When storage has failed some work that has not succeeded since.
///
/// Attempts that fail at once follow each other quickly, so their number says nothing. The work is given up
/// only once they have gone on failing for longer than an [`OUTAGE`].
#[derive(Clone, Debug, Default)]
pub struct Outages {
    count: u32,
    /// From the first failure of the latest to its last.
    latest: Range<Duration>,
}

impl Outages {
    /// Takes the time of the next failure, by any one clock.
    pub fn handle_failure(&mut self, at: Duration) {
        if self.count == 0 || at > self.latest.end + OUTAGE {
            (self.count, self.latest) = (self.count + 1, at..at);
        }
        self.latest.end = at.max(self.latest.end);
    }

    /// The time of the last failure, if there has been one.
    pub fn last_failure(&self) -> Option<Duration> {
        (self.count > 0).then_some(self.latest.end)
    }

    /// Whether the work is worth another attempt.
    pub fn may_pass(&self) -> bool {
        self.latest.end < self.latest.start + OUTAGE && self.count < MOST_OUTAGES
    }
}

/// From the times of failures, in any order.
impl FromIterator<Duration> for Outages {
    fn from_iter<T: IntoIterator<Item = Duration>>(times: T) -> Self {
        let (mut times, mut outages) = (Vec::from_iter(times), Self::default());
        times.sort_unstable();
        times.into_iter().for_each(|at| outages.handle_failure(at));
        outages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn may_pass(seconds: impl Iterator<Item = u64>) -> bool {
        Outages::from_iter(seconds.map(Duration::from_secs)).may_pass()
    }

    #[test]
    fn any_number_of_failures_in_a_few_short_outages_may_pass() {
        assert!(may_pass((0..25).chain(100..125).chain(200..225)));
    }

    #[test]
    fn work_that_always_fails_is_given_up_whether_it_is_short_or_long() {
        assert!(!may_pass(0..35));
        assert!(!may_pass((0..3600).step_by(600)));
    }
}
