//! Sizing work by time: how many bytes to take, going by how long the last have taken.

use std::time::Duration;

/// The most telling of the recent saves or waves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Throughput {
    bytes: u64,
    took: Duration,
}

impl Throughput {
    /// Takes a piece of work that has ended.
    ///
    /// Fixed costs make small work seem slow. So work that was both smaller and quicker than the last
    /// counts only if it `was_limited` by [`Self::bytes_in`].
    pub fn add(&mut self, bytes: u64, took: Duration, was_limited: bool) {
        if bytes > 0 && (was_limited || bytes >= self.bytes || took >= self.took) {
            *self = Self { bytes, took };
        }
    }

    /// How many bytes should take this long, if any have been timed.
    pub fn bytes_in(self, time: Duration) -> Option<u64> {
        (self.bytes > 0).then(|| (self.bytes as f64 * time.div_duration_f64(self.took)) as u64)
    }
}
