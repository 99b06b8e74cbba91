//! How long one call of the last reducer goes on.
//!
//! What a call has done can be saved only once it has returned. So a call that has had its share of
//! `--save-every` finds that its pairs end after the current key, and another call takes the rest.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use logstep_io::{sync::Mutex, time::Instant};
use logstep_timing::ROUND;

/// A program that has yet to be timed gets one in so many of a range's bytes.
const FIRST_SHARE: u64 = 1024;

/// Two calls whose times differ by less than one part in so many are taken to differ by that much.
const FINEST_TIMING: u32 = 64;

/// The limits of one call of [`Job::reduce`](crate::Job::reduce). Only a job that passes its pairs on to another
/// process, far ahead of that one's work, needs to know of them.
pub struct Stint {
    takes_no_more_keys: AtomicBool,
    state: Mutex<State>,
}

#[derive(Clone)]
struct State {
    time: Duration,
    began: Instant,
    /// How long its program took to start.
    start: Duration,
    is_over: bool,
    is_job_stopping: bool,
    /// How many bytes a program may be given, and how many it has been.
    portion: u64,
    fed: u64,
    /// Of the calls before it in this range. That one's time may be all fixed costs.
    quickest: Option<Duration>,
    rest_from: Option<Vec<u8>>,
}

impl Stint {
    /// A call ends only between keys that differ within so many bytes, since the leader is told where.
    pub const KEY_BYTES: usize = 1024;

    /// Starts the first call for a range of about so many `bytes`. Each should take no longer than `time`.
    pub fn first(time: Duration, bytes: u64) -> Self {
        Self::new(time, bytes / FIRST_SHARE, None)
    }

    /// Starts the call that follows this one, which `took` so long.
    #[must_use]
    pub fn next(&self, took: Duration) -> Self {
        let State { time, fed, quickest, .. } = self.state.lock().clone();
        let fixed = quickest.map_or(took, |it| it.min(took));
        // A program that has read all its input cannot be ended, so this leaves some slack.
        let allowed = (time / 4 * 3).max(2 * fixed);
        let mut factor = allowed.div_duration_f64(took);
        if quickest.is_some() {
            let for_the_bytes = (took - fixed).max(fixed / FINEST_TIMING);
            factor = factor.max((allowed - fixed).div_duration_f64(for_the_bytes));
        }
        Self::new(time, (fed as f64 * factor) as u64, Some(fixed))
    }

    /// Starts another attempt at the same call.
    #[must_use]
    pub fn again(&self) -> Self {
        let State { time, portion, quickest, .. } = *self.state.lock();
        Self::new(time, portion, quickest)
    }

    fn new(time: Duration, portion: u64, quickest: Option<Duration>) -> Self {
        let (began, (start, is_over, fed, rest_from)) = (Instant::now(), Default::default());
        let state = State {
            time,
            began,
            start,
            is_over,
            is_job_stopping: false,
            portion,
            fed,
            quickest,
            rest_from,
        };
        Self { takes_no_more_keys: AtomicBool::new(false), state: Mutex::new(state) }
    }

    /// Ends it if its time is up, or if the job `is_stopping`. A program gets as long to work as it took to start.
    pub fn handle_tick(&self, is_stopping: bool) {
        let state = &mut *self.state.lock();
        state.is_job_stopping = is_stopping;
        let worked = state.began.elapsed().saturating_sub(state.start);
        if is_stopping || worked >= state.time.max(state.start) {
            state.is_over = true;
            self.take_no_more_keys();
        }
    }

    /// Whether the call should return soon, even if that takes [`end_after`](Self::end_after).
    pub fn is_over(&self) -> bool {
        self.state.lock().is_over
    }

    /// Whether the leader has said so. If the call fails now, that is held against nobody.
    pub fn is_job_stopping(&self) -> bool {
        self.state.lock().is_job_stopping
    }

    /// Has the call's pairs end with those of the current key.
    pub fn take_no_more_keys(&self) {
        self.takes_no_more_keys.store(true, Relaxed);
    }

    /// Whether they do.
    #[inline]
    pub fn takes_no_more_keys(&self) -> bool {
        self.takes_no_more_keys.load(Relaxed)
    }

    /// Starts the clock anew, since a program that has been given one pair has only now read it. Returns how
    /// many bytes that may have in all.
    ///
    /// It may read far ahead of its work, so the portions grow from a small one. One that is slow to start
    /// is spared those further starts.
    pub fn handle_first_read(&self) -> u64 {
        let state = &mut *self.state.lock();
        (state.start, state.is_over) = (state.began.elapsed(), false);
        self.takes_no_more_keys.store(false, Relaxed);
        if state.start > ROUND { u64::MAX } else { state.portion }
    }

    /// Takes the bytes that the program was given.
    pub fn handle_fed(&self, bytes: u64) {
        self.state.lock().fed = bytes;
    }

    /// Says that the call reduces no key beyond this one, though it may have taken their pairs.
    ///
    /// # Panics
    /// Unless the key is shorter than [`Self::KEY_BYTES`].
    pub fn end_after(&self, key: &[u8]) {
        assert!(key.len() < Self::KEY_BYTES, "a call was ended after a long key");
        self.end_before([key, &[0]].concat());
    }

    /// Says that it reduces none from this one on.
    pub fn end_before(&self, key: Vec<u8>) {
        let rest_from = &mut self.state.lock().rest_from;
        *rest_from = rest_from.take().into_iter().chain([key]).min();
    }

    /// The key at which the next call goes on, if this one has ended early.
    pub fn rest_from(&self) -> Option<Vec<u8>> {
        self.state.lock().rest_from.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of each call of a program that reads at once, and has so many of `fixed` costs.
    fn calls(fixed: f64, for_all_bytes: f64) -> Vec<f64> {
        let all = 1 << 30;
        let (mut stint, mut left) = (Stint::first(Duration::from_secs(20), all), all);
        let mut times = Vec::new();
        while left > 0 {
            let bytes = stint.state.lock().portion.min(left);
            let took = fixed + for_all_bytes * bytes as f64 / all as f64;
            stint.handle_fed(bytes);
            (stint, left) = (stint.next(Duration::from_secs_f64(took)), left - bytes);
            times.push(took);
        }
        times
    }

    #[test]
    fn a_program_that_reads_ahead_gets_few_calls_and_short_ones() {
        assert_eq!(calls(0.005, 1.0).len(), 2);
        assert!(calls(100.0, 0.0).len() <= 4);
        for for_all_bytes in [100.0, 1000.0, 10_000.0] {
            let times = calls(1.0, for_all_bytes);
            assert!(times.iter().all(|&took| took < 60.0), "{times:?}");
        }
    }
}
