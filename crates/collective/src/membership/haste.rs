//! Dropping silent hosts sooner, while one after another falls silent.
//!
//! No wave ends while a member is silent. So if silences come about as often as `--suspect-after`,
//! waiting each one out stops the job. Once two have lasted that long, the next are expected to as well.
//!
//! The leader may also ask for haste, while the job does nothing but wait for a silent host whose loss would cost little.
//!
//! A host that is dropped in haste may only have been busy. It keeps the haste up only if it stays
//! away for the whole time, so that wrong suspicions cannot feed on each other.

use std::{collections::BTreeSet, time::Duration};

use super::{config::Timing, message::Suspicion, roll::RollCall};
use crate::view::{HostId, View};

#[derive(Debug, Default)]
pub(super) struct Haste {
    /// The hosts that were dropped for silence, and when that will have lasted `suspect_after`.
    dropped: Vec<(HostId, Duration)>,
    /// When the last two silences had lasted so long, the latest first.
    long_silences: [Option<Duration>; 2],
    /// The longest silence that a neighbour has lately come back from, and when it did.
    harmless: (Duration, Duration),
}

impl Haste {
    /// Takes the view that follows the one `before`, whose roll call this is.
    pub fn handle_view(
        &mut self,
        (before, view): (&View, &View),
        roll: &RollCall,
        timing: &Timing,
        now: Duration,
    ) {
        let silent = roll.accusations().filter(|&(.., why)| why == Suspicion::Silent);
        let silent: BTreeSet<_> = silent.map(|(_, accused, _)| before.hosts[accused].id).collect();
        let mut dropped = silent.into_iter().filter(|&id| view.hosts.iter().all(|it| it.id != id));
        // Hosts that fall silent together, as a rack does, are one loss.
        let due = now + (timing.suspect_after - self.patience(roll, timing, now));
        self.dropped.extend(dropped.next().map(|id| (id, due)));
    }

    /// Forgets the dropped hosts that have come back in time, and counts those that have not.
    pub fn step(&mut self, roll: &RollCall, now: Duration) {
        self.dropped.retain(|&(id, _)| roll.able_applicants().all(|(_, says)| says.host.id != id));
        for _ in self.dropped.extract_if(.., |(_, due)| now >= *due) {
            self.long_silences = [Some(now), self.long_silences[0]];
        }
    }

    /// Takes a neighbour's silence that has just ended.
    pub fn handle_return(&mut self, silence: Duration, timing: &Timing, now: Duration) {
        if silence >= self.harmless_silence(timing, now) {
            self.harmless = (silence, now);
        }
    }

    /// The silence after which a neighbour is accused.
    pub fn patience(&self, roll: &RollCall, timing: &Timing, now: Duration) -> Duration {
        match self.long_silences[1] {
            _ if roll.is_hurried(now, 2 * timing.haste) => self.least_patience(timing, now),
            Some(earlier) if now < earlier + 2 * timing.brief => self.least_patience(timing, now),
            _ => timing.suspect_after,
        }
    }

    /// The same in haste, or if another host accuses it already. It is longer on a cluster that is so
    /// busy that heartbeats come late.
    pub fn least_patience(&self, timing: &Timing, now: Duration) -> Duration {
        timing.haste.max(2 * self.harmless_silence(timing, now)).min(timing.suspect_after)
    }

    fn harmless_silence(&self, timing: &Timing, now: Duration) -> Duration {
        let (silence, at) = self.harmless;
        if now < at + timing.brief { silence } else { Duration::ZERO }
    }
}
