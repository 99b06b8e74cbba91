//! The one rule for errors of storage that may pass.

use std::{ops::Range, time::Duration};

use crate::OUTAGE;

/// Work that meets so many, and never succeeds between them, is not just unlucky. It may reach a bad
/// block each time.
const MOST_OUTAGES: u32 = 6;

/// The outages that have struck some work since it last got on.
///
/// Attempts that storage fails follow each other quickly, so their number says nothing: together they are one
/// outage. The work is given up once an outage lasts longer than an [`OUTAGE`], or they keep coming.
#[derive(Clone, Debug, Default)]
pub struct Outages {
    count: u32,
    /// From the first failure to the last, in the latest outage of storage.
    latest: Option<Range<Duration>>,
}

impl Outages {
    /// Takes the time of the next failure of storage, by any one clock. Says whether it begins an outage.
    pub fn handle_failure(&mut self, at: Duration) -> bool {
        let going_on = self.latest.take().filter(|latest| at <= latest.end + OUTAGE);
        let is_new = going_on.is_none();
        self.count += u32::from(is_new);
        self.latest = Some(going_on.map_or(at..at, |latest| latest.start..at.max(latest.end)));
        is_new
    }

    /// For how long storage has failed it, in the latest outage.
    pub fn lasted(&self) -> Duration {
        self.latest.as_ref().map_or(Duration::ZERO, |it| it.end - it.start)
    }

    /// Whether the work is worth another attempt.
    pub fn may_pass(&self) -> bool {
        self.count < MOST_OUTAGES && self.lasted() < OUTAGE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn may_pass(seconds: impl Iterator<Item = u64>) -> bool {
        let mut outages = Outages::default();
        seconds.for_each(|at| _ = outages.handle_failure(Duration::from_secs(at)));
        outages.may_pass()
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
