//! Waiting longer after each failure.

use std::time::Duration;

/// A pause that grows by a constant factor with each failure in a row, up to a limit.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    /// The pause before anything has failed twice.
    pub first: Duration,
    /// By how much each further failure multiplies it.
    pub factor: u32,
    /// The longest pause.
    pub limit: Duration,
}

impl Backoff {
    /// The pause after a failure that follows `earlier` ones.
    pub fn after(self, earlier: u32) -> Duration {
        self.first.saturating_mul(self.factor.saturating_pow(earlier)).min(self.limit)
    }

    /// The pauses between the tries of a call that is given up once they reach the limit.
    pub fn pauses(self) -> impl Iterator<Item = Duration> {
        (0..).map(move |earlier| self.after(earlier)).take_while(move |&pause| pause < self.limit)
    }

    /// The pause for a loop that keeps no count, and has waited so long already. Such pauses grow by a
    /// quarter each.
    pub fn having_waited(self, waited: Duration) -> Duration {
        (waited / 4).clamp(self.first, self.limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_grows_to_its_limit_and_never_overflows() {
        let seconds = Duration::from_secs;
        let backoff = Backoff { first: seconds(1), factor: 4, limit: seconds(60) };
        assert_eq!(
            [0, 1, 2, 3, u32::MAX].map(|n| backoff.after(n)),
            [1, 4, 16, 60, 60].map(seconds)
        );
        assert!(backoff.pauses().eq([1, 4, 16].map(seconds)));
    }
}
