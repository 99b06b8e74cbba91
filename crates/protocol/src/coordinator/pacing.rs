//! How often waves start, and how much they take.
//!
//! Large waves are cheapest, since each wave writes a file on every host. But losing a host
//! destroys the wave under way and that host's unsaved tasks, and a wave that lasts longer than the
//! time between two losses would never end. So where hosts are lost often, waves are kept much
//! shorter than that time.

use std::{
    collections::{BTreeSet, VecDeque},
    net::SocketAddr,
    time::Duration,
};

use logstep_api::Stage;
use logstep_timing::SHORTEST_WAVE;

/// A node this full of unsaved pairs, in percent, calls for a wave.
const CROWDED: u8 = 40;

/// About this many waves should fit in the mean time between two losses of a host.
const WAVES_A_LOSS: u32 = 10;

/// Until a wave of a stage has been timed, a limited wave takes one in this many of the bytes that
/// are left.
const FIRST_SHARE: u64 = 8;

/// When the last few epochs that lost a host began, by a node's own clock, and which they lost.
#[derive(Clone, Debug, Default)]
pub struct Losses(VecDeque<(Duration, BTreeSet<SocketAddr>)>);

/// The number of intervals between recent losses, and how long before this epoch the first of those
/// losses was.
#[derive(Clone, Copy, Debug)]
pub struct RecentLosses(u32, Duration);

/// Decides when waves are due and how large they may be, for one epoch.
pub struct Pacing {
    save_every: Duration,
    losses: Option<RecentLosses>,
    /// When this epoch's last wave started.
    last_wave: Option<Duration>,
    /// The stage of the last wave, and the bytes that it reduced in a second.
    rate: Option<(Stage, f64)>,
}

/// The most that a wave is to take, though memory would hold more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    Bytes(u64),
    /// One in this many of the bytes that are left.
    OneIn(u64),
}

impl Losses {
    /// Notes that an epoch has begun without hosts that the epoch before had.
    pub fn add(&mut self, now: Duration, lost: BTreeSet<SocketAddr>) {
        self.0.push_back((now, lost));
        if self.0.len() > 4 {
            self.0.pop_front();
        }
    }

    /// Forgets the losses of hosts that are excluded now, since those will not recur.
    pub fn handle_exclusions(&mut self, excluded: &BTreeSet<SocketAddr>) {
        self.0.retain(|(_, lost)| !lost.is_subset(excluded));
    }

    /// How they look from an epoch that starts `now`, if there have been several.
    pub fn recent(&self, now: Duration) -> Option<RecentLosses> {
        let (first, _) = self.0.front().filter(|_| self.0.len() > 1)?;
        Some(RecentLosses(self.0.len() as u32 - 1, now.saturating_sub(*first)))
    }
}

impl Pacing {
    pub fn new(save_every: Duration, losses: Option<RecentLosses>) -> Self {
        Self { save_every, losses, last_wave: None, rate: None }
    }

    pub fn handle_wave_start(&mut self, now: Duration) {
        self.last_wave = Some(now);
    }

    pub fn has_just_started_a_wave(&self, now: Duration) -> bool {
        self.last_wave.is_some_and(|start| now - start < self.save_every / 2)
    }

    /// Takes what a wave has reduced.
    pub fn handle_wave_end(&mut self, stage: Stage, bytes: u64, now: Duration) {
        let took = now - self.last_wave.unwrap_or_default();
        self.rate = Some((stage, bytes as f64 / took.as_secs_f64().max(1e-3)));
    }

    /// Whether complete groups are to be reduced now. Waves come more often than saves, since map
    /// output that is reduced in time never has to be saved. The oldest unsaved task has `waited` so
    /// long, perhaps since an earlier epoch.
    pub fn is_wave_due(&self, waited: Option<Duration>, fullest: u8, now: Duration) -> bool {
        let since_the_last =
            self.last_wave.map_or(now.max(waited.unwrap_or_default()), |start| now - start);
        let period = (self.save_every / 4).min(self.wave_time(now).unwrap_or(Duration::MAX));
        fullest >= CROWDED || since_the_last >= period
    }

    pub fn limit(&self, stage: Stage, now: Duration) -> Option<Limit> {
        let time = self.wave_time(now)?;
        Some(match self.rate {
            // A small wave's rate is held down by its fixed costs. Doubling it lets successive
            // waves grow.
            Some((timed, rate)) if timed == stage => {
                Limit::Bytes((2.0 * rate * time.as_secs_f64()) as u64)
            }
            _ => Limit::OneIn(FIRST_SHARE),
        })
    }

    fn wave_time(&self, now: Duration) -> Option<Duration> {
        let RecentLosses(gaps, before) = self.losses?;
        Some(((before + now) / gaps / WAVES_A_LOSS).max(SHORTEST_WAVE))
    }
}

impl Limit {
    /// The bytes for the next wave, if `left` remain in the stage. It takes them all rather than
    /// leave a small remainder.
    pub fn of(self, left: u64) -> u64 {
        let bytes = match self {
            Self::Bytes(bytes) => bytes.max(left / 1024),
            Self::OneIn(parts) => left / parts,
        };
        if bytes >= left - left / 4 { u64::MAX } else { bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waves_are_short_only_while_hosts_are_lost_often() {
        let (seconds, stage) = (Duration::from_secs, Stage::FIRST.next());
        let host = SocketAddr::from(([10, 0, 0, 1], 1));
        let (mut pacing, mut losses) = (Pacing::new(seconds(60), None), Losses::default());
        for (at, limit) in [(100, None), (130, Some(Limit::OneIn(8)))] {
            losses.add(seconds(at), [host].into());
            pacing = Pacing::new(seconds(60), losses.recent(seconds(at)));
            assert_eq!(pacing.limit(stage, Duration::ZERO), limit);
            assert_eq!(pacing.is_wave_due(Some(seconds(3)), 0, Duration::ZERO), limit.is_some());
        }
        pacing.handle_wave_end(stage, 1000, seconds(2));
        assert_eq!(pacing.limit(stage, Duration::ZERO), Some(Limit::Bytes(3000)));
        pacing.handle_wave_start(seconds(3600 - 14));
        assert!(!pacing.is_wave_due(None, 0, seconds(3600)));
        losses.handle_exclusions(&[host].into());
        assert!(losses.recent(seconds(130)).is_none());
    }
}
