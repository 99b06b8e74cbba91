//! Telling a sick host from bad luck.
//!
//! Tasks are uneven and networks are bursty, so sound hosts get bad marks too. How often they do
//! shows in the streaks of bad marks that a good one has ended. A host is sick once its streak is
//! too long to have come by that chance.

use std::{collections::BTreeMap, time::Duration};

use super::gauges::{Mark, Symptom};

/// No shorter streak shows a host to be sick, however rare bad marks are.
const SHORTEST: u32 = 3;

/// The accepted chance that any sound host has been found sick so far.
const FALSE_VERDICTS: f64 = 0.01;

/// The accepted chance that a sound host is doubted at a given moment. That costs little.
const FALSE_DOUBTS: f64 = 0.05;

/// One gauge's marks of all hosts `H`.
#[derive(Debug)]
pub struct Streaks<H> {
    open: BTreeMap<H, Streak>,
    good: u64,
    /// The bad marks of streaks that have ended.
    unlucky: u64,
}

/// A host's bad marks since its last good one.
#[derive(Debug)]
pub struct Streak {
    pub length: u32,
    pub latest: Symptom,
    pub latest_at: Duration,
}

/// What a streak shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    Doubted,
    Sick,
}

impl<H: Copy + Ord> Streaks<H> {
    pub fn handle_mark(&mut self, host: H, mark: Mark, now: Duration) {
        let earlier = self.open.get(&host).map_or(0, |streak| streak.length);
        match mark {
            Mark::Good => {
                self.open.remove(&host);
                (self.good, self.unlucky) = (self.good + 1, self.unlucky + u64::from(earlier));
            }
            Mark::Unclear => {}
            Mark::Bad(latest) => {
                self.open.insert(host, Streak { length: earlier + 1, latest, latest_at: now });
            }
        }
    }

    /// Ends the streaks that have had no bad mark since `time`.
    pub fn end_older_than(&mut self, time: Duration) {
        for (_, streak) in self.open.extract_if(.., |_, streak| streak.latest_at < time) {
            (self.good, self.unlucky) = (self.good + 1, self.unlucky + u64::from(streak.length));
        }
    }

    /// Drops the streaks of some hosts, which then say nothing about chance either.
    pub fn retain(&mut self, keep: impl Fn(&H) -> bool) {
        self.open.retain(|host, _| keep(host));
    }

    /// The hosts whose streaks are unlikely to be chance, among `hosts` in all.
    pub fn findings(&self, hosts: usize) -> impl Iterator<Item = (H, Finding, &Streak)> {
        // Before there are marks to go by, take it that every host has had a good one.
        let marks = (self.good + self.unlucky).max(hosts as u64) as f64 + 2.0;
        let chance = (self.unlucky as f64 + 1.0) / marks;
        // A cause that afflicts most hosts is not theirs.
        let is_everywhere = 2 * self.open.len() > hosts;
        self.open.iter().filter(move |_| !is_everywhere).filter_map(move |(&host, streak)| {
            let likelihood = chance.powf(streak.length.into());
            let finding = if streak.length >= SHORTEST && likelihood * marks < FALSE_VERDICTS {
                Finding::Sick
            } else {
                (likelihood < FALSE_DOUBTS).then_some(Finding::Doubted)?
            };
            Some((host, finding, streak))
        })
    }
}

impl<H> Default for Streaks<H> {
    fn default() -> Self {
        Self { open: BTreeMap::new(), good: 0, unlucky: 0 }
    }
}
