//! Keeping the map from swamping the file system.
//!
//! Thousands of tasks that read at once get their bytes no sooner than a hundred would. They only
//! build a queue at the file server, which then delays every save, commit and heartbeat. So the
//! leader times an empty request, as delay-based congestion control does, and deals fewer tasks
//! while that is slow.

use std::time::Duration;

use logstep_timing::{CONGESTED, LOCAL_REQUEST, LOOK_OFTEN, OVERDUE, ROUND};

use crate::message::report::Demand;

/// How much the first tasks may read between them, before storage has been probed.
const FIRST_BURST_BYTES: u64 = 64 << 20;

/// The smallest window. Storage may be slow because of other users, and the job must still make
/// progress.
const LEAST_TASKS: f64 = 12.0;

/// The same while hosts keep being lost. Twelve tasks can fill a slow server's queue, and then no wave
/// gets through its round trips between two losses.
const LEAST_TASKS_IN_A_HURRY: f64 = 3.0;

/// What a cut leaves of the window: at most, and at least.
const GENTLE_CUT: f64 = 0.9;
const DEEPEST_CUT: f64 = 0.6;

/// Limits how many tasks may be running or queued at once. That limit is the *window*.
pub struct Throttle {
    window: f64,
    /// The tasks that were running or queued after the last deal.
    outstanding: u64,
    /// Whether the window has held anything back since it last grew.
    binding: bool,
    last_cut: Option<Duration>,
    last_delay: Duration,
    /// Since when no probe has been answered in time.
    slow_since: Option<Duration>,
}

impl Throttle {
    /// For tasks that each read about `task_bytes`. If that is 0, the window starts out unlimited. Or else
    /// it goes on with the one that the epoch before has [left](Self::retire).
    pub fn new(task_bytes: u64, left: Option<f64>) -> Self {
        let window =
            left.unwrap_or((FIRST_BURST_BYTES as f64 / task_bytes as f64).max(LEAST_TASKS));
        let last_cut = left.map(|_| Duration::ZERO);
        let (outstanding, binding, last_delay, slow_since) = Default::default();
        Self { window, outstanding, binding, last_cut, last_delay, slow_since }
    }

    /// Ends the epoch, and gives the window if storage has been congested lately.
    pub fn retire(&self, now: Duration) -> Option<f64> {
        self.last_cut.is_some_and(|cut| now < cut + OVERDUE).then_some(self.window)
    }

    /// Takes the latency of a probe of storage, or how long an unanswered probe has waited so far.
    pub fn handle_delay(&mut self, delay: Duration, is_hurried: bool, now: Duration) {
        self.last_delay = delay;
        let strain = delay.div_duration_f64(CONGESTED);
        let calm = self.last_cut.map_or(Duration::MAX, |cut| now.saturating_sub(cut));
        let was_slow = self.slow_since.take();
        self.slow_since = (strain > 1.0).then(|| was_slow.unwrap_or(now.saturating_sub(delay)));
        // A lost packet makes one request late, and by how much says nothing of the queue.
        let cut = self.slow_since.and_then(|since| match now >= since + ROUND {
            true => Some(strain.recip().clamp(DEEPEST_CUT, GENTLE_CUT)),
            false => was_slow.is_none().then_some(GENTLE_CUT),
        });
        if let Some(cut) = cut.filter(|_| calm >= LOOK_OFTEN) {
            let in_use = self.window.min(self.outstanding as f64);
            let least = if is_hurried { LEAST_TASKS_IN_A_HURRY } else { LEAST_TASKS };
            self.window = (in_use * cut).max(least);
            self.last_cut = Some(now);
        } else if delay < LOCAL_REQUEST {
            // There is no server to protect.
            self.window = f64::INFINITY;
        } else if strain <= 1.0 && std::mem::take(&mut self.binding) {
            // A congested network with short queues drops requests instead of delaying them, so one
            // quick answer proves little. The window grows fast only when the last cut is long
            // past.
            let boldness = 0.004 * calm.as_secs_f64().powi(2);
            self.window *= 1.0 + boldness.min(if strain < 0.1 { 0.4 } else { 0.05 });
        }
    }

    /// Limits the nodes' demand to what fits in the window, beside their `outstanding` tasks.
    /// Those that are `stuck` may never end, so they take no room for as long as storage answers.
    pub fn allow(&mut self, asked: Demand, outstanding: u64, stuck: u64) -> Demand {
        let stuck = if self.last_delay < OVERDUE { stuck } else { 0 };
        let outstanding = outstanding.saturating_sub(stuck);
        let room = (self.window as u64).saturating_sub(outstanding);
        let now = asked.now.min(room);
        let ahead = asked.ahead.min(room - now);
        self.binding |= now < asked.now || ahead < asked.ahead;
        self.outstanding = outstanding.saturating_add(now + ahead);
        Demand { now, ahead }
    }

    /// Takes how many tasks there are for the demand that it has just `allowed`. A window that they do not fill has not been
    /// tried, and must not grow: a server that is quick while sources are being listed may still be swamped by their tasks.
    pub fn handle_supply(&mut self, tasks: u64, allowed: Demand) {
        self.binding &= tasks > allowed.now + allowed.ahead;
    }

    /// How many of these threads the window can keep busy.
    pub fn limit(&self, threads: u64) -> u64 {
        threads.min(self.window as u64)
    }

    /// Whether the window is too small to keep this many threads busy.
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
        let (mut throttle, step) = (Throttle::new(1 << 20, None), Duration::from_millis(100));
        let (mut reading, mut computing) = (0.0, std::collections::VecDeque::from([0.0; 10]));
        let (mut done, mut worst) = (0.0, Duration::ZERO);
        for tick in 0..1000 {
            let busy = (reading + computing.iter().sum::<f64>()) as u64;
            reading +=
                throttle.allow(Demand { now: 8000 - busy.min(8000), ahead: 0 }, busy, 0).now as f64;
            let read = reading.min(megabytes / 10.0);
            reading -= read;
            computing.push_back(read);
            done += computing.pop_front().unwrap();
            let delay = Duration::from_secs_f64(0.001 + reading / megabytes);
            throttle.handle_delay(delay, false, step * tick);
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
    fn a_late_answer_costs_a_tenth_of_the_window_and_a_lasting_delay_far_more() {
        let window_after = |delays: &[u32]| {
            let mut throttle = Throttle::new(0, Some(1000.0));
            throttle.allow(Demand { now: 1000, ahead: 0 }, 0, 0);
            for (tick, &delay) in (10..).zip(delays) {
                throttle.handle_delay(delay * CONGESTED / 2, false, tick * CONGESTED);
            }
            throttle.limit(1000)
        };
        assert_eq!(window_after(&[3, 5, 7, 8]), 900);
        assert!(window_after(&[5; 10]) < 400);
    }

    #[test]
    fn the_window_grows_only_while_there_are_tasks_to_fill_it() {
        let window_after = |tasks| {
            let mut throttle = Throttle::new(1 << 20, None);
            for tick in 0..10 {
                let allowed = throttle.allow(Demand { now: 8000, ahead: 0 }, 0, 0);
                throttle.handle_supply(tasks, allowed);
                throttle.handle_delay(CONGESTED / 20, false, tick * CONGESTED);
            }
            throttle.limit(8000)
        };
        assert_eq!(window_after(20), 64);
        assert!(window_after(10_000) > 1000);
    }

    #[test]
    fn hung_tasks_do_not_fill_the_window_unless_storage_hangs_too() {
        for (delay, allowed) in [(2 * CONGESTED, 12), (2 * OVERDUE, 0)] {
            let mut throttle = Throttle::new(1 << 30, None);
            throttle.handle_delay(delay, false, Duration::ZERO);
            assert_eq!(throttle.allow(Demand { now: 32, ahead: 0 }, 12, 12).now, allowed);
        }
    }

    #[test]
    fn a_congested_server_gets_no_new_burst_after_each_lost_host() {
        let (mut throttle, all) = (Throttle::new(1 << 20, None), Demand { now: 32, ahead: 0 });
        for cut in 1..=8 {
            throttle.allow(all, 0, 0);
            throttle.handle_delay(2 * CONGESTED, true, cut * LOOK_OFTEN);
        }
        for (calm, allowed) in [(Duration::ZERO, 3), (OVERDUE, 32)] {
            let left = throttle.retire(8 * LOOK_OFTEN + calm);
            assert_eq!(Throttle::new(1 << 20, left).allow(all, 0, 0).now, allowed);
        }
    }

    #[test]
    fn a_fast_server_holds_no_thread_back() {
        assert!(settle(1e6).0 > 7000.0);
    }
}
