//! Measures the recent rate of some event.

use std::{collections::VecDeque, time::Duration};

/// The times of the last `N` events.
#[derive(Debug, Default)]
pub(super) struct Pace<const N: usize>(VecDeque<Duration>);

impl<const N: usize> Pace<N> {
    pub fn record(&mut self, now: Duration) {
        self.0.push_front(now);
        self.0.truncate(N);
    }

    /// How many events a `span` would see at the rate of those recorded, on a clock that began at 0.
    pub fn expected_in(&self, span: Duration, now: Duration) -> usize {
        let since = self.0.get(N - 1).copied().unwrap_or_default();
        (span.as_micros() * self.0.len() as u128 / (1 + (now - since).as_micros())) as usize
    }

    /// How many events the last `span` has seen, up to `N`.
    pub fn within(&self, span: Duration, now: Duration) -> usize {
        self.0.partition_point(|&time| time + span >= now)
    }
}
