//! How often waves start, and how much a wave or a save takes.
//!
//! Large ones are cheapest, since each writes a file on every host. But losing a host destroys the
//! one under way, and one that lasts longer than the time between two losses would never end. So where
//! hosts are lost often, both are kept much shorter than that time.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::SocketAddr,
    time::Duration,
};

use logstep_api::Stage;
use logstep_timing::{EPOCH_COST, ROUND};

use crate::throughput::Throughput;

/// A node this full of unsaved pairs, in percent, calls for a wave.
const CROWDED: u8 = 40;

/// About this many waves should fit in the mean time between two losses of a host.
const WAVES_A_LOSS: u32 = 5;

/// Until a wave of a stage has been timed, a limited wave takes one in this many of the bytes that
/// are left.
const FIRST_SHARE: u64 = 8;

/// No wave is planned to take less than this many times its planning. That stands for its fixed costs,
/// which grow with the cluster and would otherwise have waves shrink without end.
const PLANNINGS_A_WAVE: u32 = 4;

/// When the last few epochs that lost a host began, by a node's own clock, and which they lost.
#[derive(Clone, Debug, Default)]
pub struct Losses(VecDeque<(Duration, BTreeSet<SocketAddr>)>);

/// The number of intervals between recent losses, and how long before this epoch the first of those
/// losses was.
#[derive(Clone, Copy, Debug)]
pub struct RecentLosses(u32, Duration);

/// How this node's waves have gone, in this epoch and earlier ones.
#[derive(Debug, Default)]
pub struct WaveTimes {
    by_stage: BTreeMap<Stage, Throughput>,
    /// Of the last that ended.
    planning: Duration,
}

/// Decides when waves are due, and how large they and saves may be, for one epoch.
pub struct Pacing {
    save_every: Duration,
    losses: Option<RecentLosses>,
    /// When this epoch's last wave started.
    last_wave: Option<Duration>,
    times: WaveTimes,
}

/// The most that a wave is to take, though memory would hold more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    Bytes(u64),
    /// One in this many of the bytes that are left.
    OneIn(u64),
}

/// What a wave has taken on.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub stage: Stage,
    pub bytes: u64,
    /// Whether it would have taken more but for its [`Limit`].
    pub is_limited: bool,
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
    pub fn new(save_every: Duration, losses: Option<RecentLosses>, times: WaveTimes) -> Self {
        Self { save_every, losses, last_wave: None, times }
    }

    /// Ends the epoch, and with it any wave that is `under_way`.
    pub fn retire(mut self, under_way: Option<Load>, now: Duration) -> WaveTimes {
        let lasted = now.saturating_sub(self.last_wave.unwrap_or_default());
        let is_telling = lasted > self.wave_time(now).unwrap_or(EPOCH_COST);
        if let Some(Load { stage, bytes, .. }) = under_way.filter(|_| is_telling) {
            // On average, a wave that is cut off is half done.
            self.times.by_stage.entry(stage).or_default().add(bytes / 2, lasted, true);
        }
        self.times
    }

    pub fn handle_wave_start(&mut self, now: Duration) {
        self.last_wave = Some(now);
    }

    pub fn has_just_started_a_wave(&self, now: Duration) -> bool {
        self.last_wave.is_some_and(|start| now - start < self.save_every / 2)
    }

    /// Takes a wave that has ended, and how long its planning took.
    pub fn handle_wave_end(&mut self, load: Load, planning: Duration, now: Duration) {
        let took = now - self.last_wave.unwrap_or_default();
        self.times.by_stage.entry(load.stage).or_default().add(load.bytes, took, load.is_limited);
        self.times.planning = planning;
    }

    /// Whether complete groups are to be reduced now. Waves come more often than saves, since map
    /// output that is reduced in time never has to be saved. The oldest unsaved task has `waited` so
    /// long, perhaps since an earlier epoch.
    pub fn is_wave_due(&self, waited: Option<Duration>, fullest: u8, now: Duration) -> bool {
        let since_the_last =
            self.last_wave.map_or(now.max(waited.unwrap_or_default()), |start| now - start);
        fullest >= CROWDED || since_the_last >= self.period(now)
    }

    /// How long a save should take. One that `is_hurried` is for hosts that may be killed at any moment.
    pub fn slice_time(&self, is_hurried: bool, now: Duration) -> Duration {
        if is_hurried { EPOCH_COST } else { self.period(now).max(EPOCH_COST) }
    }

    pub fn limit(&self, stage: Stage, now: Duration) -> Option<Limit> {
        let time = self.wave_time(now)?.max(PLANNINGS_A_WAVE * self.times.planning);
        let bytes = self.times.by_stage.get(&stage).and_then(|it| it.bytes_in(time));
        Some(bytes.map_or(Limit::OneIn(FIRST_SHARE), Limit::Bytes))
    }

    fn period(&self, now: Duration) -> Duration {
        (self.save_every / 4).min(self.wave_time(now).unwrap_or(Duration::MAX))
    }

    fn wave_time(&self, now: Duration) -> Option<Duration> {
        let RecentLosses(gaps, before) = self.losses?;
        Some(((before + now) / gaps / WAVES_A_LOSS).max(ROUND))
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

    /// Whether it is worth cutting a group of so many `bytes` that could be reduced whole. Its tasks
    /// then have to be saved, and its files joined from several waves' sections.
    pub fn cuts_a_group_of(self, bytes: u64) -> bool {
        matches!(self, Self::Bytes(limit) if bytes / 3 > limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STAGE: Stage = Stage::FIRST;

    fn seconds(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    /// That of an epoch which follows a loss, half a minute after the one before.
    fn after_two_losses(times: WaveTimes) -> Pacing {
        Pacing::new(seconds(60), Some(RecentLosses(1, seconds(30))), times)
    }

    #[test]
    fn waves_and_saves_are_short_only_while_hosts_are_lost_often() {
        let host = SocketAddr::from(([10, 0, 0, 1], 1));
        let mut losses = Losses::default();
        for (at, limit, slice) in [(100, None, 15), (130, Some(Limit::OneIn(8)), 6)] {
            losses.add(seconds(at), [host].into());
            let pacing = Pacing::new(seconds(60), losses.recent(seconds(at)), WaveTimes::default());
            assert_eq!(pacing.limit(STAGE, Duration::ZERO), limit);
            assert_eq!(pacing.is_wave_due(Some(seconds(6)), 0, Duration::ZERO), limit.is_some());
            assert_eq!(pacing.slice_time(false, Duration::ZERO), seconds(slice));
        }
        let mut pacing = after_two_losses(WaveTimes::default());
        pacing.handle_wave_start(seconds(3600 - 14));
        assert!(!pacing.is_wave_due(None, 0, seconds(3600)));
        losses.handle_exclusions(&[host].into());
        assert!(losses.recent(seconds(130)).is_none());
    }

    #[test]
    fn the_next_epoch_sizes_its_waves_by_those_that_ended_or_were_cut_off() {
        let load = Load { stage: STAGE, bytes: 1000, is_limited: false };
        let mut pacing = after_two_losses(WaveTimes::default());
        pacing.handle_wave_end(load, Duration::ZERO, seconds(2));
        let pacing = after_two_losses(pacing.retire(None, seconds(2)));
        assert_eq!(pacing.limit(STAGE, Duration::ZERO), Some(Limit::Bytes(3000)));
        let pacing = after_two_losses(pacing.retire(Some(load), seconds(24)));
        assert_eq!(pacing.limit(STAGE, Duration::ZERO), Some(Limit::Bytes(125)));
    }
}
