//! Keeping the map from swamping the file system.
//!
//! Thousands of tasks that read at once get their bytes no sooner than a hundred would. They only
//! build a queue, behind which every save, commit and sign of life then waits. So the leader times
//! an empty request, as delay-based congestion control does, and deals fewer tasks while it is slow.

use std::time::Duration;

use crate::message::report::Demand;

/// A request that takes longer has stood in a queue that is longer than it need be.
pub const CONGESTED: Duration = Duration::from_millis(200);

/// What the first tasks may read, before anything is known.
const FIRST_BURST_BYTES: u64 = 64 << 20;

/// However slow storage is, it may be somebody else's doing.
const LEAST_TASKS: f64 = 12.0;

/// A cut shows only once the queue has drained, so there is no other for this long.
const CUT_EVERY: Duration = Duration::from_millis(500);

/// How many tasks may be out at once.
pub struct Throttle {
    window: f64,
    /// As of the last report.
    outstanding: u64,
    /// Whether the window has held anything back since it last grew.
    binding: bool,
    last_cut: Option<Duration>,
}

impl Throttle {
    /// For tasks that each read about `task_bytes`. If that is nothing, it starts wide open.
    pub fn new(task_bytes: u64) -> Self {
        let window = (FIRST_BURST_BYTES as f64 / task_bytes as f64).max(LEAST_TASKS);
        Self { window, outstanding: 0, binding: false, last_cut: None }
    }

    /// Takes the time that storage took over a request, or has taken so far.
    pub fn handle_delay(&mut self, delay: Duration, now: Duration) {
        let strain = delay.div_duration_f64(CONGESTED);
        let calm = self.last_cut.map_or(Duration::MAX, |cut| now.saturating_sub(cut));
        if strain > 1.0 && calm >= CUT_EVERY {
            let in_use = self.window.min(self.outstanding as f64);
            self.window = (in_use * strain.recip().clamp(0.6, 0.9)).max(LEAST_TASKS);
            self.last_cut = Some(now);
        } else if delay < Duration::from_micros(50) {
            // No network is this quick, so there is no server to protect.
            self.window = f64::INFINITY;
        } else if strain <= 1.0 && std::mem::take(&mut self.binding) {
            // A short queue drops requests rather than delay them, and then one quick answer proves
            // little. So the window grows boldly only after a long calm.
            let boldness = 0.004 * calm.as_secs_f64().powi(2);
            self.window *= 1.0 + boldness.min(if strain < 0.1 { 0.4 } else { 0.05 });
        }
    }

    /// As much of what the nodes ask for as fits beside the tasks that they have.
    pub fn allow(&mut self, asked: Demand, outstanding: u64) -> Demand {
        let room = (self.window as u64).saturating_sub(outstanding);
        let now = asked.now.min(room);
        let ahead = asked.ahead.min(room - now);
        self.binding |= now < asked.now || ahead < asked.ahead;
        self.outstanding = outstanding.saturating_add(now + ahead);
        Demand { now, ahead }
    }

    /// Whether threads would be kept waiting.
    pub fn is_below(&self, threads: u64) -> bool {
        self.window < threads as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 8,000 threads, whose tasks read a megabyte and then compute for a second, against a
    /// server that reads so many megabytes a second. Gives the tasks a second and the worst delay.
    fn settle(megabytes: f64) -> (f64, Duration) {
        let (mut throttle, step) = (Throttle::new(1 << 20), Duration::from_millis(100));
        let (mut reading, mut computing) = (0.0, std::collections::VecDeque::from([0.0; 10]));
        let (mut done, mut worst) = (0.0, Duration::ZERO);
        for tick in 0..1000 {
            let busy = (reading + computing.iter().sum::<f64>()) as u64;
            reading +=
                throttle.allow(Demand { now: 8000 - busy.min(8000), ahead: 0 }, busy).now as f64;
            let read = reading.min(megabytes / 10.0);
            reading -= read;
            computing.push_back(read);
            done += computing.pop_front().unwrap();
            let delay = Duration::from_secs_f64(0.001 + reading / megabytes);
            throttle.handle_delay(delay, step * tick);
            worst = worst.max(delay);
        }
        (done / 100.0, worst)
    }

    #[test]
    fn a_slow_server_is_kept_busy_with_a_short_queue() {
        let (rate, worst) = settle(100.0);
        assert!(rate > 90.0 && worst < Duration::from_secs(2), "{rate} {worst:?}");
    }

    #[test]
    fn a_fast_server_holds_no_thread_back() {
        assert!(settle(1e6).0 > 7000.0);
    }
}
