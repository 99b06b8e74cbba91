//! Hosts on which reducers fail, or on which work stalls.
//!
//! Such a failure ends the epoch, and the next does the work again elsewhere. If it then succeeds,
//! the host was at fault.

use std::collections::{BTreeMap, BTreeSet};

use logstep_collective::view::{Epoch, HostId, NodeId, Trial};
use logstep_store::ranges::RangeSet;
use logstep_timing::{FORGIVEN, OVERDUE};

use super::Fault;
use crate::{
    members::Members,
    message::health::{Cause, Failure, Milestone, Origin, Work, epochs_of},
};

/// Another host gets to lead once the same commit has crashed so many leaders on one.
const LEADER_CRASHES: usize = 3;

/// A host is excluded once its errors of storage have ended so many epochs, though it passes its own check.
const STORAGE_ERRORS: usize = 4;

/// This launch's failures, other than those of map tasks.
#[derive(Default)]
pub struct Setbacks {
    failures: Vec<Failure>,
    /// The hosts that they were on, in each epoch.
    hosts: BTreeMap<Epoch, BTreeSet<HostId>>,
    /// Nodes that ran a map task when they crashed. That task may have been the cause.
    crashed_mapping: BTreeSet<NodeId>,
    /// The keys at which the stages that are reduced in part go on.
    pub next_keys: Vec<Vec<u8>>,
    /// Ranks on whose hosts calls to storage have failed lately.
    pub erring: RangeSet,
}

impl Setbacks {
    pub fn handle_failure(&mut self, failure: &Failure) {
        if !failure.attempt.work.is_map() {
            self.failures.push(failure.clone());
            self.hosts.entry(failure.epoch).or_default().insert(failure.node.host);
        } else if failure.is_crash() {
            self.crashed_mapping.insert(failure.node);
        }
    }

    /// The hosts that have been shown to be at fault.
    pub fn faults(&self, milestone: Milestone, members: &Members) -> Vec<(HostId, Fault)> {
        let mut by_host = BTreeMap::<HostId, Vec<&Failure>>::new();
        for failure in self.failures.iter().filter(|it| self.counts_against_host(it, members)) {
            by_host.entry(failure.node.host).or_default().push(failure);
        }
        let fault = |(host, failures): (HostId, Vec<&Failure>)| {
            let (commits, others): (Vec<_>, Vec<_>) =
                failures.into_iter().partition(|it| it.attempt.work == Work::Commit);
            let fault = succeeded_elsewhere(&others, milestone)
                .or_else(|| keeps_stalling(&others))
                .or_else(|| self.cannot_commit(host, commits, milestone));
            Some((members.host(host)?.id, fault?))
        };
        by_host.into_iter().filter_map(fault).chain(self.keep_erring(members)).collect()
    }

    /// The hosts whose calls to storage fail again and again, while those of most never do.
    fn keep_erring(&self, members: &Members) -> Vec<(HostId, Fault)> {
        let mut by_host = BTreeMap::<HostId, Vec<&Failure>>::new();
        for failure in self.failures.iter().filter(|it| it.is_of_storage() && it.age < FORGIVEN) {
            by_host.entry(failure.node.host).or_default().push(failure);
        }
        by_host.retain(|&host, _| members.host(host).is_some());
        let others = || members.hosts_of(&self.erring).filter(|it| !by_host.contains_key(&it.id));
        if by_host.is_empty() || !members.are_few(by_host.len() + others().count()) {
            return Vec::new();
        }
        let fault = |(host, failures): (HostId, Vec<&Failure>)| {
            let last = failures
                .last()
                .filter(|_| epochs_of(failures.iter().copied()) >= STORAGE_ERRORS)?;
            let reason = format!(
                "its storage keeps failing, unlike that of other hosts: {}",
                last.summary()
            );
            Some((host, Fault { reason, trial: Trial::Write { within: None } }))
        };
        by_host.into_iter().filter_map(fault).collect()
    }

    /// A failure does not count if most hosts failed in the same epoch. Nor does one error of storage:
    /// only the host itself can tell a bad mount from a full disk.
    fn counts_against_host(&self, failure: &Failure, members: &Members) -> bool {
        // A host that has left and rejoined has new nodes, and may have been mended meanwhile.
        let is_present = || members.rank_of(failure.node).is_some();
        let is_telling = match (&failure.attempt.work, failure.cause) {
            _ if failure.origin == Origin::Crowd => false,
            (Work::Shuffle, _) => false,
            (work, Cause::Error) => work.is_call() && is_present(),
            (Work::Commit, Cause::Crash { .. }) => true,
            (work, Cause::Crash { .. }) => {
                !self.crashed_mapping.contains(&failure.node) && !self.is_still_ahead(work)
            }
            (_, Cause::Stall) => is_present(),
            (_, Cause::Timeout) => true,
            (_, Cause::Pause) => false,
        };
        let company = self.hosts.get(&failure.epoch).map_or(0, BTreeSet::len);
        is_telling && failure.age < FORGIVEN && 2 * company <= members.hosts().len()
    }

    /// A commit can move to another host only if the leader's is excluded. That is worth one try,
    /// once the same commit has failed there again and again.
    fn cannot_commit(
        &self,
        host: HostId,
        mut own: Vec<&Failure>,
        milestone: Milestone,
    ) -> Option<Fault> {
        let has_moved = self.failures.iter().any(|it| {
            it.attempt.work == Work::Commit && it.is_open(milestone) && it.node.host != host
        });
        own.retain(|it| it.is_open(milestone) && !has_moved);
        let crash =
            own.iter().filter(|it| it.is_crash()).nth(LEADER_CRASHES - 1).map(|crash| Fault {
                reason: format!("work fails there: {}: {}", crash.attempt, crash.summary()),
                trial: Trial::Write { within: None },
            });
        crash.or_else(|| keeps_stalling(&own))
    }

    /// Whether some of a reducer's keys have yet to be reduced. The wave after a crash may be smaller,
    /// and succeed only because it ends before the key that caused the crash.
    fn is_still_ahead(&self, work: &Work) -> bool {
        let Work::Reduce(keys) = work else { return false };
        self.next_keys.iter().any(|next| keys.to.as_ref().is_none_or(|end| next < end))
    }
}

/// One error is enough, since a reducer is tried several times before it reports one. A crash may
/// have an outside cause, so it takes two.
fn succeeded_elsewhere(failures: &[&Failure], milestone: Milestone) -> Option<Fault> {
    let made_good = || failures.iter().copied().filter(|it| !it.is_open(milestone));
    let is_proof = |it: &&Failure| {
        let wave = it.attempt.milestone.waves;
        let alike = made_good().filter(|other| other.attempt.milestone.waves == wave);
        it.cause == Cause::Error || it.is_crash() && epochs_of(alike) > 1
    };
    let error = made_good().find(is_proof)?.summary();
    let reason = format!("work fails there, and succeeds on other hosts: {error}");
    Some(Fault { reason, trial: Trial::Write { within: None } })
}

fn keeps_stalling(failures: &[&Failure]) -> Option<Fault> {
    let is_hang = |it: &&Failure| matches!(it.cause, Cause::Stall | Cause::Timeout);
    let hangs = || failures.iter().copied().filter(is_hang);
    let last = hangs().next_back().filter(|_| epochs_of(hangs()) > 1)?;
    let reason = format!("work keeps stalling there: {}: {}", last.attempt, last.message);
    Some(Fault { reason, trial: Trial::Write { within: Some(OVERDUE) } })
}
