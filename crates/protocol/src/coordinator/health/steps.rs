//! Waves, saves and commits that fail or stall.
//!
//! Such a failure ends the epoch, and the next epoch does the work again without the nodes that
//! failed. If the work then succeeds, those nodes were at fault. If it fails again, the work is.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use logstep_collective::view::{Exclusion, HostId, NodeId};
use logstep_store::ranges::RangeSet;

use crate::{
    coordinator::Members,
    message::health::{Attempt, Cause, Delays, Failure, Milestone, Running, Work},
};

/// How long the epoch goes on after a failure, to see who else fails.
pub const GATHERING: Duration = Duration::from_secs(1);

/// The job fails once the same work has ended in an error or a timeout in this many epochs.
const ERRORS: usize = 3;

/// The job fails once a reducer of the same key has been running in this many crashes.
const CRASHES: usize = 5;

/// Work must make no progress for at least this long to count as stalled.
const LEAST_PATIENCE: Duration = Duration::from_secs(20);

/// Work that stalls again elsewhere is probably just long, so each stall multiplies the time
/// allowed by this.
const PATIENCE_GROWTH: u32 = 10;

/// How long a stall or a timeout counts against its host.
const STRIKE_LIFE: Duration = Duration::from_secs(1800);

/// How often hosts that hold the others up are told to run a health check.
const EXAMINE_EVERY: Duration = Duration::from_secs(1);

/// This launch's failures, other than those of map tasks.
#[derive(Default)]
pub struct FailedSteps {
    failures: Vec<Failure>,
    /// Nodes that ran a map task when they crashed. That task may have been the cause.
    crashed_mapping: Vec<NodeId>,
    next_examination: Duration,
}

impl FailedSteps {
    pub fn handle_failure(&mut self, failure: Failure) {
        self.failures.push(failure);
    }

    pub fn handle_map_failure(&mut self, failure: &Failure) {
        if failure.is_crash() && !self.crashed_mapping.contains(&failure.node) {
            self.crashed_mapping.push(failure.node);
        }
    }

    /// The work that has made no progress for too long, if any.
    pub fn find_stalls(
        &self,
        delays: &Delays,
        milestone: Milestone,
        task_time: Option<Duration>,
        members: &Members,
    ) -> Vec<Failure> {
        let usual = LEAST_PATIENCE
            .max(task_time.unwrap_or_default().saturating_mul(10))
            .max(delays.harmless_silence.saturating_mul(3));
        let are_few = || stragglers(&delays.ranks, members).is_some();
        let patience = |running: &Running| {
            let earlier: Vec<_> =
                self.open(milestone).filter(|it| it.cause == Cause::Stall).collect();
            // If the same host stalls again while the others are done, suspect the host and not the
            // work, and do not allow it more time.
            let is_relapse =
                are_few() && earlier.iter().any(|it| it.node.host == running.node.host);
            let stalls = (epochs(earlier) as u32).saturating_sub(is_relapse.into());
            // If many nodes make no progress, the work may just be long or the file server slow, so
            // allow twice the time.
            let crowd = if are_few() || members.nodes() == 1 { 1 } else { 2 };
            usual.saturating_mul(crowd).saturating_mul(PATIENCE_GROWTH.saturating_pow(stalls))
        };
        let has_stalled = |it: &&Running| it.silence > usual && it.silence > patience(it);
        // A node may wait long for its turn in a shuffle, which stalls only if nothing moves at all.
        let held_up = delays.most_silent.iter().filter(|it| it.work != Work::Send);
        let Some(first) = held_up.clone().chain(&delays.shuffle).find(has_stalled) else {
            return Vec::new();
        };
        let stall = |(running, place): (&Running, u64)| Failure {
            attempt: Attempt {
                // Count down from the top, so as not to collide with the serials that nodes give
                // out.
                serial: u64::MAX - (u64::from(members.epoch().0) << 8 | place),
                work: running.work.clone(),
                input: None,
                is_trial: false,
                milestone,
            },
            node: running.node,
            host_name: running.host_name.clone(),
            epoch: members.epoch(),
            cause: Cause::Stall,
            message: format!("it made no progress for {} s", running.silence.as_secs()),
            has_worked: true,
            has_recovered: false,
            age: Duration::ZERO,
        };
        match first.work {
            Work::Shuffle => vec![stall((first, 0))],
            _ => held_up.filter(|it| it.silence >= first.silence / 2).zip(0..).map(stall).collect(),
        }
    }

    /// The ranks whose hosts are to examine themselves now.
    pub fn poll_stragglers(
        &mut self,
        delays: &Delays,
        members: &Members,
        now: Duration,
    ) -> RangeSet {
        if now < self.next_examination || delays.ranks.is_empty() {
            return RangeSet::default();
        }
        self.next_examination = now + EXAMINE_EVERY;
        // One slow save stands out even while every host is busy with a long reducer.
        let few =
            stragglers(&delays.ranks, members).or_else(|| stragglers(&delays.saving, members));
        few.filter(|_| members.hosts().len() > 1).unwrap_or_default()
    }

    /// The ranks to leave out when failed work is done again. These are all ranks of the hosts on
    /// which it failed, or only the failed nodes if that would be more than half of the hosts.
    pub fn avoided(&self, milestone: Milestone, members: &Members) -> RangeSet {
        let is_movable = |it: &&Failure| !matches!(it.attempt.work, Work::Save | Work::Shuffle);
        let open: Vec<_> = self.open(milestone).filter(is_movable).collect();
        // A single crash usually has an outside cause, such as a kill, so avoid nobody for it.
        if epochs(open.iter().copied()) < 2 && open.iter().all(|it| it.is_crash()) {
            return RangeSet::default();
        }
        let hosts = hosts_of(open.iter().copied());
        let sets: Vec<RangeSet> = if 2 * hosts.len() <= members.hosts().len() {
            hosts.into_iter().filter_map(|id| Some(members.host(id)?.rank_set())).collect()
        } else {
            open.iter()
                .filter_map(|it| Some(u64::from(members.rank_of(it.node)?.0).into()))
                .collect()
        };
        sets.iter().collect()
    }

    /// Whether the next wave may well crash a node.
    pub fn expects_crash(&self, milestone: Milestone) -> bool {
        epochs(self.open(milestone).filter(|it| it.is_crash())) >= 2
    }

    /// The hosts that have been shown to be at fault.
    pub fn unfit(&self, milestone: Milestone, members: &Members) -> Vec<Exclusion> {
        let mut by_host = BTreeMap::<HostId, Vec<&Failure>>::new();
        for failure in self.failures.iter().filter(|it| self.is_charge(it, members)) {
            by_host.entry(failure.node.host).or_default().push(failure);
        }
        let judge = |(id, failures): (HostId, Vec<&Failure>)| {
            let address = members.host(id)?.address;
            let made_good = || failures.iter().copied().filter(|it| !is_open(it, milestone));
            let is_refuted = |it: &&Failure| {
                let company = made_good()
                    .filter(|other| other.attempt.milestone.waves == it.attempt.milestone.waves);
                it.cause == Cause::Error || it.is_crash() && epochs(company) > 1
            };
            if let Some(failure) = made_good().find(is_refuted) {
                let reason =
                    format!("work fails there, and succeeds on other hosts: {}", failure.summary());
                return Some(Exclusion { address, reason, is_slow: false });
            }
            let hangs = || {
                failures
                    .iter()
                    .copied()
                    .filter(|it| matches!(it.cause, Cause::Stall | Cause::Timeout))
            };
            let last = hangs()
                .next_back()
                .filter(|_| epochs(hangs()) > 1 && members.may_exclude_slow())?;
            let reason = format!("work keeps stalling there: {}: {}", last.attempt, last.message);
            Some(Exclusion { address, reason, is_slow: true })
        };
        by_host.into_iter().filter_map(judge).collect()
    }

    /// The error with which the job must fail, if some work has failed too often.
    pub fn fatal(&self, milestone: Milestone, members: &Members) -> Option<String> {
        let of_cause = |cause| self.open(milestone).filter(move |it| it.cause == cause);
        let is_everywhere = hosts_of(of_cause(Cause::Error)).len() >= members.hosts().len();
        let errors = || of_cause(Cause::Error).chain(of_cause(Cause::Timeout));
        if is_everywhere || epochs(errors()) >= ERRORS {
            let last = errors().max_by_key(|it| it.epoch)?;
            return Some(match last.cause {
                Cause::Error => last.message.clone(),
                _ => error_message(last, epochs(errors())),
            });
        }
        let crashes = || self.open(milestone).filter(|it| it.is_crash());
        crashes().find_map(|crash| {
            let Work::Reduce(keys) = &crash.attempt.work else { return None };
            let shares_key = |other: &&Failure| {
                matches!(&other.attempt.work, Work::Reduce(others) if others.contains(&keys.from) || others.from == keys.from)
            };
            let times = epochs(crashes().filter(shares_key));
            (times >= CRASHES).then(|| error_message(crash, times))
        })
    }

    /// Whether a failure counts against its host. It does not if most hosts failed in the same
    /// epoch. Nor do most storage errors: only the host's own health check can tell a bad mount
    /// from a full disk.
    fn is_charge(&self, failure: &Failure, members: &Members) -> bool {
        let is_telling = match (&failure.attempt.work, failure.cause) {
            (Work::Shuffle, _) => false,
            (work, Cause::Error) => work.is_call(),
            (_, Cause::Crash { .. }) => !self.crashed_mapping.contains(&failure.node),
            // Stalls are kept by the leader's host, so they outlast the stalled host's exclusion.
            // Once that host has rejoined it has new nodes, and its old stalls no longer count.
            (_, Cause::Stall) => members.rank_of(failure.node).is_some(),
            _ => true,
        };
        let company = self.failures.iter().filter(|other| other.epoch == failure.epoch);
        is_telling
            && failure.age < STRIKE_LIFE
            && 2 * hosts_of(company).len() <= members.hosts().len()
    }

    /// The failures whose work has not succeeded since.
    fn open(&self, milestone: Milestone) -> impl Iterator<Item = &Failure> + Clone {
        self.failures.iter().filter(move |failure| is_open(failure, milestone))
    }
}

/// These ranks, which hold the others up, if they are few.
fn stragglers(ranks: &RangeSet, members: &Members) -> Option<RangeSet> {
    let are_few = match members.hosts().len() {
        1 => 2 * ranks.len() <= u64::from(members.nodes()),
        hosts => members.hosts_of(ranks).count() <= (hosts / 4).max(1),
    };
    (are_few && !ranks.is_empty()).then(|| ranks.clone())
}

fn is_open(failure: &Failure, now: Milestone) -> bool {
    let then = failure.attempt.milestone;
    match failure.attempt.work {
        Work::Save => then.saves == now.saves,
        Work::Commit => then == now,
        _ => then.waves == now.waves,
    }
}

fn error_message(last: &Failure, times: usize) -> String {
    let Failure { attempt, host_name, message, .. } = last;
    format!("{attempt} failed: tried {times} times, as on {host_name}: {message}")
}

fn epochs<'a>(failures: impl IntoIterator<Item = &'a Failure>) -> usize {
    failures.into_iter().map(|failure| failure.epoch).collect::<BTreeSet<_>>().len()
}

fn hosts_of<'a>(failures: impl Iterator<Item = &'a Failure>) -> BTreeSet<HostId> {
    failures.map(|failure| failure.node.host).collect()
}
