//! How much input the calls of one thread get, if the reducer reads far ahead of its work.
//!
//! `sort | slow` takes hours of work in a moment, and none of that can be taken back or saved. Nothing tells it from
//! `sort | quick` beforehand. So a call gets all there is, until one [overruns](Overrun) and is given up. The next
//! gets one key, which shows what a start costs, and later ones as much as fits at the last one's pace.

use std::time::Duration;

/// A call should take so many times as long as one with a single key.
const STARTS_A_CALL: u32 = 3;

/// The input of a call that has overrun is shared among at least so many, since its slow keys may come last.
const LEAST_SHARES: u64 = 8;

/// The error of a call that is to be made again with a smaller [`Ration`]. It is held against nothing.
#[derive(Debug, thiserror::Error)]
#[error("the reducer has taken more keys than it can finish in time")]
pub struct Overrun;

/// What one thread's calls have shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ration {
    /// None is all there is.
    bytes: Option<u64>,
    /// That of the quickest call since an overrun.
    start: Option<Duration>,
    /// That of the slowest later call with a single key. No ration can make a call like that one shorter.
    slowest_single: Duration,
    /// The input of the last call that has overrun, and how much of it is still to be reduced.
    overrun_bytes: u64,
    suspect_bytes: u64,
    /// The time that has been given up, less half of what has been of use since.
    debt: Duration,
    is_indivisible: bool,
}

impl Ration {
    /// The next call takes no further key once it has so many bytes.
    pub fn bytes(&self) -> Option<u64> {
        self.bytes
    }

    /// For how long it may work on what it has read, given the time of a `stint`. That grows with each overrun, so
    /// one slow key costs at most about twice its own time.
    pub fn patience(&self, stint: Duration) -> Duration {
        if self.is_indivisible { Duration::MAX } else { 2 * self.aim(stint) + self.debt }
    }

    /// For a call that has read so many `bytes`, and is given up after the time that it `took`.
    pub fn handle_overrun(&mut self, bytes: u64, took: Duration) {
        (self.bytes, self.overrun_bytes, self.suspect_bytes) = (Some(1), bytes, bytes);
        self.debt += took;
    }

    /// For one that has succeeded.
    pub fn handle_success(&mut self, bytes: u64, took: Duration, stint: Duration) {
        let Some(ration) = self.bytes else { return };
        // That alone may have made the first call overrun.
        let is_slow_to_start = self.start.is_none() && took > stint / 2;
        if self.start.is_some() && ration == 1 {
            self.slowest_single = self.slowest_single.max(took);
        }
        self.start = Some(self.start.map_or(took, |it| it.min(took)));
        self.debt = self.debt.saturating_sub(took / 2);
        self.suspect_bytes = self.suspect_bytes.saturating_sub(bytes);
        let most =
            if self.suspect_bytes > 0 { self.overrun_bytes / LEAST_SHARES } else { u64::MAX };
        let share = self.aim(stint).div_duration_f64(took);
        // A call ends with a whole key, so a share of what it has had might be as many keys again, for ever.
        let fitting = share * if share < 1.0 { bytes.min(ration) } else { bytes } as f64;
        self.bytes = (!is_slow_to_start).then_some((fitting as u64).min(most).max(1));
    }

    /// For a rationed one that has failed, as `grep` does on a few keys without a match. The next gets all the rest.
    pub fn handle_failure(&mut self) {
        (self.bytes, self.is_indivisible) = (None, true);
    }

    fn aim(&self, stint: Duration) -> Duration {
        (stint / 2).max(STARTS_A_CALL * self.start.unwrap_or_default().max(self.slowest_single))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STINT: Duration = Duration::from_secs(20);

    /// Reduces keys of one byte that take these seconds. Gives the time in all, and the longest call's.
    fn reduce(start: f64, keys: &[f64]) -> (f64, f64) {
        reduce_with(|| start, keys)
    }

    /// The same, where each call may have another `start`.
    fn reduce_with(mut start: impl FnMut() -> f64, mut keys: &[f64]) -> (f64, f64) {
        let (mut ration, mut all, mut longest) = (Ration::default(), 0.0, 0f64);
        while !keys.is_empty() {
            let count = ration.bytes().unwrap_or(u64::MAX).min(keys.len() as u64);
            let (some, rest) = keys.split_at(count as usize);
            let mut took = Duration::from_secs_f64(start() + some.iter().sum::<f64>());
            if count > 1 && took > ration.patience(STINT) {
                took = ration.patience(STINT);
                ration.handle_overrun(count, took);
            } else {
                ration.handle_success(count, took, STINT);
                keys = rest;
            }
            (all, longest) = (all + took.as_secs_f64(), longest.max(took.as_secs_f64()));
        }
        (all, longest)
    }

    #[test]
    fn even_keys_cost_one_stint() {
        let (all, longest) = reduce(0.01, &[0.1; 36_000]);
        assert!(all < 3630.0 && longest <= 20.0, "{all} {longest}");
    }

    #[test]
    fn keys_that_turn_slow_are_found() {
        let (all, longest) = reduce(0.01, &[vec![0.0; 90_000], vec![1.0; 10_000]].concat());
        assert!(all < 10_500.0 && longest <= 160.0, "{all} {longest}");
    }

    #[test]
    fn a_slow_start_is_paid_twice() {
        let (all, _) = reduce(100.0, &vec![0.0; 100_000]);
        assert!(all <= 220.0, "{all}");
    }

    #[test]
    fn a_start_that_varies_is_not_taken_for_slow_keys() {
        for seed in 0..100 {
            let mut dice = fastrand::Rng::with_seed(seed);
            let start = || 1.0 + 200.0 * f64::from(dice.u8(..4));
            let (all, _) = reduce_with(start, &vec![0.0; 10_000]);
            assert!(all < 30.0 * 600.0, "{seed} {all}");
        }
    }

    #[test]
    fn nor_is_one_that_was_quick_once_and_then_stays_a_little_too_long() {
        let mut ration = Ration::default();
        ration.handle_overrun(1000, STINT);
        ration.handle_success(100, Duration::from_secs(1), STINT);
        let (mut keys, mut calls) = (100_000u64, 0);
        while keys > 0 {
            let count = ration.bytes().unwrap().div_ceil(100);
            ration.handle_success(100 * count, Duration::from_secs(12), STINT);
            (keys, calls) = (keys.saturating_sub(count), calls + 1);
        }
        assert!(calls < 60, "{calls}");
    }

    #[test]
    fn one_slow_key_costs_at_most_twice_its_time() {
        for place in [0, 1, 500, 999] {
            let mut keys = [0.001; 1000];
            keys[place] = 1000.0;
            let (all, _) = reduce(0.01, &keys);
            assert!(all < 3010.0, "{place} {all}");
        }
    }
}
