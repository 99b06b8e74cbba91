//! How often waves start, and how much a wave or a save takes.
//!
//! Large ones are cheapest, since each writes a file on every host that has a share. But losing a host destroys the
//! one under way, and one that lasts longer than the time between two losses would never end. So where
//! hosts are lost often, both are kept much shorter than that time.
//!
//! Before the last stage, what reducers have done is saved only as their wave ends, so `--save-every` limits those
//! waves too. One that outlasts it is given up for smaller ones.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use logstep_api::Stage;
use logstep_store::ranges::RangeSet;
use logstep_timing::{EPOCH_COST, FALTERING, FOR_EVER, HICCUP, ROUND, STALL};

use crate::{losses::Gaps, saved::ledger::Ledger};

/// A node this full of unsaved pairs, in percent, calls for a wave.
pub const CROWDED: u8 = 40;

/// About this many waves should fit in the mean time between two losses of a host.
const WAVES_A_LOSS: u32 = 4;

/// The same for slices of a save, whose fixed costs are smaller.
const SLICES_A_LOSS: u32 = 10;

/// A group whose map outlasts so many gaps between losses will hardly be reduced within one. It will be cut
/// into waves, which needs its pairs saved. Saving them at once spares the tasks that would be lost meanwhile.
const GAPS_A_GROUP: u32 = 2;

/// Until a slice has been timed, each node writes one in this many of the bytes that it can hold.
const FIRST_SLICE: u64 = 200;

/// But no more than this.
const FIRST_SLICE_BYTES: u64 = 4 << 20;

/// Until a wave of a stage has been timed, a limited wave takes one in this many of the bytes that
/// are left.
const FIRST_SHARE: u64 = 8;

/// So many more waves of the team of all may be lost than end, before it is halved.
const LOST_BY_CHANCE: u32 = 2;

/// A new leader's guess is halved each time that so many more epochs have saved nothing.
const EPOCHS_A_GUESS: u32 = 4;

/// A wave is planned to take at least this many times its planning. That stands for its fixed costs,
/// which grow with the cluster and would otherwise have waves shrink without end.
const PLANNINGS_A_WAVE: u32 = 4;

/// About this many waves should fit in `--save-every`, since each may take longer than was planned.
const WAVES_A_SAVE: u32 = 4;

/// A call of the last reducer, its wait on the node, and its wait at the leader each get a share of `--save-every`,
/// or of the time between two losses.
const STINTS_A_SAVE: u32 = 3;

/// A quick reducer gets through at least so many bytes in a second of one thread.
const QUICK_RATE: f64 = (8 << 20) as f64;

/// How long finished work may stay unsaved.
#[derive(Clone, Copy, Debug)]
pub struct SaveLimits {
    /// For complete groups, which a wave saves by reducing them.
    pub groups: Duration,
    /// For all other tasks, whose pairs have to be written. Failures shorten it.
    pub tasks: Duration,
    /// How long before this epoch all nodes were lost, if they ever were.
    pub since_crash: Option<Duration>,
    /// See [`Job::is_chain_quick`](logstep_api::Job::is_chain_quick).
    pub is_chain_quick: bool,
}

/// How the waves and saves that this node has led have gone, in this epoch and earlier ones.
#[derive(Debug, Default)]
pub struct Timings {
    waves: BTreeMap<Stage, Timing>,
    /// What a wave of each stage may take however small it is, for a reducer's start or its slowest key.
    fixed: BTreeMap<Stage, Duration>,
    /// The stages of which a wave has been given up as too long.
    slow: BTreeSet<Stage>,
    /// Of the last wave that ended.
    planning: Duration,
    /// By the bytes of the node that wrote most.
    slices: Timing,
    /// Of teams, through all their stages: the bytes of their first for each thread, and the seconds that they took.
    teams: Ratio,
    /// The bytes of some groups' pairs in the first stage, and those of their input.
    pairs: Ratio,
}

/// The most telling of the recent pieces of some kind of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Timing {
    bytes: u64,
    took: Duration,
}

/// Two sums, in which each earlier term counts for less.
#[derive(Clone, Copy, Debug, Default)]
struct Ratio(f64, f64);

/// Decides when waves are due, and how large they and saves may be, for one epoch.
pub struct Pacing {
    save_every: SaveLimits,
    gaps: Option<Gaps>,
    /// When the view began that they are of.
    view_start: Duration,
    /// How many more waves of the team of all have lately lost a member than have ended.
    lost_waves: u32,
    /// When a team last ended its stages. That is the epoch's start, if any has in the last few.
    pub last_team_end: Option<Duration>,
    /// When this epoch's last wave of the first stage started.
    last_wave: Option<Duration>,
    /// The same for any stage.
    wave_start: Duration,
    /// Whether it has left work for the next.
    is_behind: bool,
    /// When the slice that is under way began, and what each node may write in it.
    slice: Option<(Duration, u64)>,
    times: Timings,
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
    /// How many threads share it.
    pub threads: u64,
}

impl From<Duration> for SaveLimits {
    fn from(limit: Duration) -> Self {
        Self { groups: limit, tasks: limit, since_crash: None, is_chain_quick: true }
    }
}

impl Pacing {
    pub fn new(save_every: SaveLimits, gaps: Option<Gaps>, times: Timings) -> Self {
        Self {
            save_every,
            gaps,
            view_start: Duration::ZERO,
            lost_waves: 0,
            last_team_end: None,
            last_wave: None,
            wave_start: Duration::ZERO,
            is_behind: false,
            slice: None,
            times,
        }
    }

    /// Ends the epoch, and with it any slice.
    pub fn retire(mut self, now: Duration) -> Timings {
        if let Some((start, bytes)) = self.slice.filter(|it| now - it.0 > self.slice_time(now)) {
            self.times.slices.add_unfinished(bytes, now - start);
        }
        self.times
    }

    /// Takes the `gaps` of a revised view.
    pub fn handle_revision(&mut self, gaps: Option<Gaps>, now: Duration) {
        (self.gaps, self.view_start) = (gaps, now);
    }

    /// Takes a wave of the team of all that will never end.
    pub fn handle_wave_cut_off(&mut self, Load { stage, bytes, .. }: Load, now: Duration) {
        let lasted = now.saturating_sub(self.wave_start);
        if lasted > self.wave_time(now).unwrap_or(EPOCH_COST) {
            self.times.waves.entry(stage).or_default().add_unfinished(bytes, lasted);
        }
    }

    /// Takes that it has lost a member, of so many `nodes` in all.
    pub fn handle_lost_member(&mut self, nodes: u32) {
        self.lost_waves = (self.lost_waves + 1).min(LOST_BY_CHANCE + nodes.max(1).ilog2());
    }

    /// By what to divide the team of all. Most losses then spare it, though one key may outlast the time between two.
    pub fn team_divisor(&self) -> u32 {
        1 << self.lost_waves.saturating_sub(LOST_BY_CHANCE)
    }

    pub fn handle_wave_start(&mut self, stage: Stage, now: Duration) {
        self.wave_start = now;
        if stage == Stage::FIRST {
            self.last_wave = Some(now);
        }
    }

    pub fn has_just_started_a_wave(&self, now: Duration) -> bool {
        self.last_wave.is_some_and(|start| start >= self.a_while_ago(now))
    }

    /// A wave that has started since then should soon end, and spare its tasks a save.
    pub fn a_while_ago(&self, now: Duration) -> Duration {
        now.saturating_sub(self.save_every.tasks / 2)
    }

    /// Takes a wave that has ended, and how long its planning took.
    pub fn handle_wave_end(&mut self, load: Load, planning: Duration, now: Duration) {
        let took = now - self.wave_start;
        self.lost_waves = self.lost_waves.saturating_sub(1);
        let timing = self.times.waves.entry(load.stage).or_default();
        let was_cut_in_vain =
            load.is_limited && load.bytes < timing.bytes / 4 * 3 && took > timing.took / 8 * 7;
        timing.add(load.bytes, took, load.is_limited);
        let fixed = self.times.fixed.entry(load.stage).or_insert(took);
        *fixed = if was_cut_in_vain { took } else { took.min(*fixed) };
        (self.times.planning, self.is_behind) = (planning, load.is_limited);
    }

    /// Takes how many bytes of `pairs` the whole of some groups have had, and of `input`.
    pub fn handle_groups(&mut self, pairs: u64, input: u64) {
        self.times.pairs.add(pairs as f64, input as f64);
    }

    /// Takes a team that has been through its stages, with the `load` of the first if it had only one node. A larger
    /// one would make its threads seem slow, since a later stage may keep only one of them busy.
    pub fn handle_team_end(&mut self, load: Option<Load>, took: Duration) {
        if let Some(Load { bytes, threads, .. }) = load {
            self.times.teams.add(bytes as f64 / threads as f64, took.as_secs_f64());
        }
        self.is_behind = false;
    }

    /// Takes one that a loss has cut off. On average, that is half done.
    pub fn handle_team_cut_off(&mut self, load: Load, lasted: Duration, now: Duration) {
        if lasted > self.team_time(now).unwrap_or(EPOCH_COST) {
            self.handle_team_end(Some(load), 2 * lasted);
        }
    }

    /// The limit for a team of so many `threads`, if hosts keep being lost.
    pub fn team_limit(&self, threads: u64, now: Duration) -> Option<Limit> {
        let thread_seconds = self.team_time(now)?.as_secs_f64() * threads as f64;
        let timed =
            self.times.teams.value().map(|rate| Limit::Bytes((rate * thread_seconds) as u64));
        Some(timed.unwrap_or(Limit::OneIn(FIRST_SHARE)))
    }

    /// The limit that `--save-every` sets to the wave of such a team. Its reducers are quick.
    pub fn team_limit_for_saving(&self, threads: u64) -> Limit {
        let time = self.time_between_saves(Stage::FIRST);
        Limit::Bytes((QUICK_RATE * time.as_secs_f64() * threads as f64) as u64)
    }

    /// The most input that a group may have, if a node of so many `threads` is to reduce it whole, and has so
    /// much `memory` for it. Until that has been measured, its pairs are taken to be as large.
    pub fn most_for_one_node(&self, threads: u64, memory: u64, now: Duration) -> u64 {
        let limits = [self.team_limit(threads, now), Some(self.team_limit_for_saving(threads))];
        let pairs =
            limits.into_iter().flatten().map(Limit::largest_whole_group).fold(memory, u64::min);
        (pairs as f64 / self.times.pairs.value().unwrap_or(1.0)) as u64
    }

    /// How often teams start. They hold up no other node, so it is sooner than the team of all. A loss then finds
    /// fewer at work, and their files reach storage evenly.
    pub fn team_period(&self, now: Duration) -> Duration {
        self.calm_or_team_period(now).min(FALTERING)
    }

    /// How long a team's result may wait for those of others, to share their manifest.
    pub fn linger(&self, now: Duration) -> Duration {
        (self.calm_or_team_period(now) / 4).min(ROUND)
    }

    /// Whether teams are lost so often that they start sooner than they otherwise would.
    pub fn are_teams_short_lived(&self, now: Duration) -> bool {
        self.calm_or_team_period(now) < self.save_every.groups / 4
    }

    /// Whether the losses of hosts come often, and most of them would spare a team.
    pub fn are_teams_safer(&self, now: Duration) -> bool {
        self.are_losses_frequent(now) && self.gaps.is_some_and(|it| it.a_team > 1)
    }

    /// See [`Job::is_chain_quick`](logstep_api::Job::is_chain_quick).
    pub fn is_chain_quick(&self) -> bool {
        self.save_every.is_chain_quick
    }

    /// Whether the losses of hosts have waves come more often than they otherwise would.
    pub fn are_losses_frequent(&self, now: Duration) -> bool {
        self.wave_time(now).is_some_and(|time| time < self.save_every.groups / 4)
    }

    /// Whether complete groups are to be reduced now. Waves come more often than saves, since map
    /// output that is reduced in time never has to be saved. The oldest unsaved task has `waited` so
    /// long, perhaps since an earlier epoch.
    pub fn is_wave_due(&self, waited: Option<Duration>, fullest: u8, now: Duration) -> bool {
        let since_the_last =
            self.last_wave.map_or(now.max(waited.unwrap_or_default()), |start| now - start);
        self.is_behind || fullest >= CROWDED || since_the_last >= self.period(now)
    }

    /// Whether a wave is due sooner than that, since the map has less time left than has passed since the last.
    /// Storage has little to do during a wave that follows the map, so little should be left for it.
    pub fn is_tapering(&self, map_left: Duration, now: Duration) -> bool {
        let is_long_job = now >= self.period(now);
        is_long_job && self.last_wave.is_some_and(|start| now - start >= map_left.max(FALTERING))
    }

    /// Whether a save is due, if the oldest unsaved task has `waited` so long. Where few `hosts` are lost
    /// often, most would be lost before `--save-every` is over, so it is due after half their mean life.
    /// After a crash of all, the time since then stands for that life.
    pub fn is_save_due(&self, waited: Option<Duration>, hosts: usize, now: Duration) -> bool {
        waited >= Some(self.longest_unsaved(self.share_of_a_gap(1, now), Some(hosts), now))
    }

    /// The same for tasks that a team will reduce. Their pairs are several times as large as its result. So as long
    /// as some team has ended within a host's life, they are left to run again if their host is lost.
    pub fn is_save_due_at_home(
        &self,
        waited: Option<Duration>,
        hosts: usize,
        now: Duration,
    ) -> bool {
        let life = self.mean_gap(now).map(|gap| gap.saturating_mul(hosts as u32));
        let teams_get_on = self.last_team_end.is_some_and(|end| Some(now - end) < life);
        let hosts = (!teams_get_on).then_some(hosts);
        waited >= Some(self.longest_unsaved(self.share_of_a_teams_life(1, now), hosts, now))
    }

    /// For tasks whose wave must fit in this `gap` between losses.
    fn longest_unsaved(
        &self,
        gap: Option<Duration>,
        hosts: Option<usize>,
        now: Duration,
    ) -> Duration {
        let half_life = self
            .share_of_a_gap(2, now)
            .zip(hosts)
            .map(|(it, hosts)| it.saturating_mul(hosts as u32));
        let SaveLimits { groups, tasks, since_crash, .. } = self.save_every;
        let after_a_crash = since_crash.map(|before| groups.max(before.saturating_add(now) / 2));
        let to_be_cut = gap.map(|gap| groups.max(GAPS_A_GROUP * gap));
        [half_life, after_a_crash, to_be_cut].into_iter().flatten().fold(tasks, Duration::min)
    }

    /// Gives how much each node is to write in a slice that starts now, among nodes that can each hold
    /// `pair_bytes`. One that `is_hurried` is for hosts that may be killed at any moment.
    pub fn start_slice(&mut self, is_hurried: bool, pair_bytes: u64, now: Duration) -> u64 {
        let time = if is_hurried { EPOCH_COST } else { self.slice_time(now) };
        let first = FIRST_SLICE_BYTES.min(pair_bytes / FIRST_SLICE);
        let bytes = self.times.slices.bytes_in(time).unwrap_or(first);
        self.slice = Some((now, bytes));
        bytes
    }

    /// Takes the most that any node has written in it, and whether some node has more.
    pub fn handle_slice_end(&mut self, bytes: u64, has_more: bool, now: Duration) {
        if let Some((start, _)) = self.slice.take() {
            self.times.slices.add(bytes, now - start, has_more);
        }
    }

    /// The limit of the next wave, if hosts keep being lost. A new leader goes by the `ledger`. That does not tell what waves
    /// have been cut off, so it takes the less, the more `futile_epochs` have saved nothing.
    pub fn limit(
        &self,
        stage: Stage,
        ledger: &Ledger,
        futile_epochs: u32,
        now: Duration,
    ) -> Option<Limit> {
        let (planning, lives) = (self.times.planning, self.team_divisor());
        let half_a_gap = self.share_of_a_gap(2, now)?.saturating_mul(lives).min(FOR_EVER);
        // However slow the planning, the rest must be short enough to end before the next loss.
        let worthwhile = (PLANNINGS_A_WAVE * planning).min(planning + half_a_gap);
        let time = self.wave_time(now)?.saturating_mul(lives).max(worthwhile);
        // A wave may take as long as its slowest key, however small it is. If that fits, to cut it would only idle threads.
        let fits = |took: &Duration| *took < half_a_gap * 3 / 2;
        let or_longer = |took: Option<Duration>| time.max(took.filter(fits).unwrap_or_default());
        let fixed = self.times.fixed.get(&stage).map(|&fixed| fixed + fixed / 8);
        let own = self.times.waves.get(&stage).and_then(|it| it.bytes_in(or_longer(fixed)));
        let caution = caution(futile_epochs);
        let logged = || {
            let last = Timing::logged(stage, ledger)?;
            Some(last.bytes_in(or_longer(Some(last.took)))? / caution)
        };
        Some(own.or_else(logged).map_or(Limit::OneIn(FIRST_SHARE * caution), Limit::Bytes))
    }

    /// The limit that `--save-every` sets to the next wave, among so many `threads`. A new leader goes by the `ledger`.
    pub fn limit_for_saving(&self, stage: Stage, threads: u64, ledger: &Ledger) -> Option<Limit> {
        let time = self.time_between_saves(stage);
        let last = self.times.waves.get(&stage).copied().or(Timing::logged(stage, ledger));
        // A small wave would make a quick reducer seem slow.
        let is_telling = |it: &Timing| it.took > time / 2 || self.times.slow.contains(&stage);
        let timed = last.filter(is_telling).and_then(|it| it.bytes_in(time));
        let if_quick = (QUICK_RATE * time.as_secs_f64() * threads as f64) as u64;
        (!ledger.shape().is_last(stage)).then_some(Limit::Bytes(timed.unwrap_or(if_quick)))
    }

    /// Says whether a wave whose reducers have `lasted` so long is to make way for smaller ones.
    pub fn give_up_if_late(&mut self, Load { stage, bytes, .. }: Load, lasted: Duration) -> bool {
        let is_late = !self.save_every.is_chain_quick
            && lasted > STALL.first.max(WAVES_A_SAVE * self.time_between_saves(stage));
        if is_late {
            self.times.waves.entry(stage).or_default().add_unfinished(bytes, lasted);
            self.times.slow.insert(stage);
        }
        is_late
    }

    /// How long a call of the last reducer may go on.
    pub fn stint(&self, now: Duration) -> Duration {
        let between_losses = self.share_of_a_gap(STINTS_A_SAVE, now).unwrap_or(FOR_EVER);
        (self.save_every.tasks / STINTS_A_SAVE).max(ROUND).min(between_losses)
    }

    fn time_between_saves(&self, stage: Stage) -> Duration {
        let fixed = self.times.fixed.get(&stage).copied().unwrap_or_default();
        let worthwhile = (PLANNINGS_A_WAVE * self.times.planning).max(2 * fixed);
        (self.save_every.tasks / WAVES_A_SAVE).max(worthwhile).clamp(ROUND, FOR_EVER)
    }

    fn period(&self, now: Duration) -> Duration {
        (self.save_every.groups / 4).min(self.wave_time(now).unwrap_or(Duration::MAX))
    }

    fn wave_time(&self, now: Duration) -> Option<Duration> {
        self.share_of_a_gap(WAVES_A_LOSS, now)
    }

    /// A team goes through several stages, each with its wave.
    fn team_time(&self, now: Duration) -> Option<Duration> {
        self.share_of_a_teams_life(WAVES_A_LOSS / 2, now)
    }

    fn calm_or_team_period(&self, now: Duration) -> Duration {
        (self.save_every.groups / 4)
            .min(self.share_of_a_teams_life(WAVES_A_LOSS, now).unwrap_or(Duration::MAX))
    }

    fn slice_time(&self, now: Duration) -> Duration {
        let in_calm = (self.save_every.groups / 4).max(EPOCH_COST);
        self.share_of_a_gap(SLICES_A_LOSS, now).map_or(in_calm, |time| time.max(ROUND).min(in_calm))
    }

    /// Whether hosts are lost so often that a wave has only a few seconds.
    pub fn is_hurried(&self, now: Duration) -> bool {
        self.wave_time(now).is_some_and(|time| time < 4 * EPOCH_COST)
    }

    /// One of so many `parts` of the mean time between losses.
    fn share_of_a_gap(&self, parts: u32, now: Duration) -> Option<Duration> {
        Some((self.mean_gap(now)? / parts).clamp(HICCUP, FOR_EVER))
    }

    /// The same of the mean time between those that would end a given team.
    fn share_of_a_teams_life(&self, parts: u32, now: Duration) -> Option<Duration> {
        Some(
            (self.mean_gap(now)?.saturating_mul(self.gaps?.a_team) / parts).clamp(HICCUP, FOR_EVER),
        )
    }

    fn mean_gap(&self, now: Duration) -> Option<Duration> {
        let Gaps { count, since, .. } = self.gaps?;
        Some(since.saturating_add(now.saturating_sub(self.view_start)) / count)
    }
}

/// By what to divide a guess of a wave's size, after so many epochs that have saved nothing.
pub fn caution(futile_epochs: u32) -> u64 {
    1 << (futile_epochs / EPOCHS_A_GUESS).min(32)
}

impl Timing {
    fn logged(stage: Stage, ledger: &Ledger) -> Option<Self> {
        ledger.last_wave(stage).map(|(bytes, took)| Self { bytes, took })
    }

    /// Fixed costs make small work seem slow. So work that was both smaller and quicker than the last
    /// counts only if it `was_limited` by [`Self::bytes_in`].
    fn add(&mut self, bytes: u64, took: Duration, was_limited: bool) {
        if bytes > 0 && (was_limited || bytes >= self.bytes || took >= self.took) {
            *self = Self { bytes, took };
        }
    }

    /// On average, work that is cut off is half done.
    fn add_unfinished(&mut self, bytes: u64, lasted: Duration) {
        self.add(bytes / 2, lasted, true);
    }

    /// How many bytes should take about this long, if any have been timed. Work that ended in time is
    /// at least doubled, since it may have been mostly fixed costs.
    fn bytes_in(self, time: Duration) -> Option<u64> {
        let ratio = time.div_duration_f64(self.took);
        let factor = if ratio > 1.0 { ratio.max(2.0) } else { ratio };
        (self.bytes > 0).then_some((self.bytes as f64 * factor) as u64)
    }
}

impl Ratio {
    fn add(&mut self, above: f64, below: f64) {
        const KEPT: f64 = 0.9;
        *self = Self(self.0 * KEPT + above, self.1 * KEPT + below);
    }

    fn value(self) -> Option<f64> {
        (self.0 > 0.0 && self.1 > 0.0).then(|| self.0 / self.1)
    }
}

impl Limit {
    /// The bytes for the next wave, if `left` remain in the stage. It takes them all rather than
    /// leave a small remainder.
    pub fn of(self, left: u64) -> u64 {
        let bytes = match self {
            Self::Bytes(bytes) => bytes,
            Self::OneIn(parts) => left / parts,
        };
        if bytes >= left - left / 4 { u64::MAX } else { bytes }
    }

    /// The first of some complete `groups`, as many as are well over this limit by their saved pairs. To survey
    /// all that are left might take longer than the time between two losses.
    pub fn groups_to_survey(self, stage: Stage, groups: RangeSet, ledger: &Ledger) -> RangeSet {
        let units = |groups: &RangeSet| ledger.shape().units_of(stage, groups);
        let bytes_only_in = |groups: &RangeSet, others: &RangeSet| {
            let (own, others) = (units(groups), units(others));
            let manifests = ledger.manifests(stage).iter();
            let manifests = manifests.filter(|it| it.units.meets(&own) && !it.units.meets(&others));
            manifests.map(|it| it.bytes).fold(0, u64::saturating_add)
        };
        let wanted = self.of(bytes_only_in(&groups, &RangeSet::default())).saturating_mul(2);
        let (mut first, mut rest) = (RangeSet::default(), groups);
        while !rest.is_empty() && bytes_only_in(&first, &rest) <= wanted {
            first.add(&rest.take(first.len().max(2)));
        }
        first
    }

    /// Whether it is worth cutting a group of so many `bytes` that could be reduced whole. Its tasks
    /// then have to be saved, and its files joined from several waves' sections.
    pub fn cuts_a_group_of(self, bytes: u64) -> bool {
        match self {
            Self::Bytes(_) => bytes > self.largest_whole_group(),
            Self::OneIn(shares) => shares > FIRST_SHARE,
        }
    }

    fn largest_whole_group(self) -> u64 {
        match self {
            Self::Bytes(limit) => limit.saturating_mul(3).saturating_add(2),
            Self::OneIn(_) => u64::MAX,
        }
    }
}
