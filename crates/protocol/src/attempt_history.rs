//! What a host remembers of its nodes' attempts. No I/O.
//!
//! A node cannot report its own crash, and a new leader knows nothing of earlier views. The host
//! outlives both. So a node tells its host before each call into the job and each commit, and the host keeps every
//! failure.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use logstep_collective::view::{NodeId, ViewId};
use logstep_timing::FORGIVEN;

use crate::message::health::{Attempt, Cause, Failure, Origin, Work};

/// The most failures that are kept.
const CAPACITY: usize = 4096;

/// One host's running calls and past failures.
#[derive(Default)]
pub struct AttemptHistory {
    /// By the serial numbers of the node and of the attempt.
    running: BTreeMap<(u32, u64), Attempt>,
    /// Oldest first, each with its time.
    failures: VecDeque<(Failure, Duration)>,
    has_worked: bool,
    /// Whether the latest map attempt to end has failed.
    is_failing: bool,
}

/// How a node has gone.
#[derive(Clone, Copy)]
pub enum Exit<'a> {
    /// Its host had no more use for it.
    Retired,
    /// It fell silent, most likely for a cause outside it.
    Paused,
    /// It crashed, in this way.
    Crashed(&'a str),
    /// The same, but another process did that, and none that the job was seen to start.
    Killed(&'a str),
}

impl AttemptHistory {
    /// The node with this serial starts a call.
    pub fn handle_start(&mut self, node: u32, attempt: Attempt) {
        self.running.insert((node, attempt.serial), attempt);
    }

    /// A call has ended. Says whether that is the first success after a failure, or a trial that
    /// has been passed. The leader that ordered the trial may have missed the first.
    pub fn handle_end(&mut self, node: u32, serial: u64, has_mapped: bool) -> bool {
        let is_trial = self.running.remove(&(node, serial)).is_some_and(|it| it.is_trial);
        self.has_worked |= has_mapped;
        let has_recovered = has_mapped && std::mem::take(&mut self.is_failing);
        if has_recovered {
            let unforgiven =
                self.failures.iter_mut().rev().filter(|(it, _)| it.attempt.work.is_map());
            unforgiven
                .take_while(|(it, _)| !it.has_recovered)
                .for_each(|(it, _)| it.has_recovered = true);
        }
        has_recovered || has_mapped && is_trial
    }

    /// Whether the node with this serial runs a task that is under suspicion.
    pub fn runs_a_watched_task(&self, node: u32) -> bool {
        self.running.range((node, 0)..=(node, u64::MAX)).any(|(_, attempt)| attempt.is_watched)
    }

    /// Keeps a failure for later leaders.
    pub fn handle_failure(&mut self, failure: Failure, now: Duration) {
        self.is_failing |= failure.attempt.work.is_map() && failure.cause != Cause::Pause;
        self.keep(failure, now);
    }

    /// The same for one that the leader has passed on, in case its own host is lost.
    pub fn handle_copy(&mut self, failure: Failure, now: Duration) {
        if self.failures.iter().all(|(known, _)| known.id() != failure.id()) {
            self.keep(failure, now);
        }
    }

    fn keep(&mut self, failure: Failure, now: Duration) {
        if self.failures.len() >= CAPACITY {
            // The first kill since work was saved tells for how long they have gone on.
            let (oldest, _) = &self.failures[0];
            let stays = oldest.origin == Origin::Killed
                && oldest.attempt.milestone == failure.attempt.milestone;
            self.failures.remove(stays.into());
        }
        self.failures.push_back((failure, now));
    }

    /// A node is gone. If it crashed, gives a failure for each call that it was running. If it was
    /// paused, gives one for each batch of tasks.
    pub fn handle_exit(
        &mut self,
        node: NodeId,
        exit: Exit,
        (view_id, host_name): (ViewId, &str),
        now: Duration,
    ) -> Vec<Failure> {
        let calls = (node.serial, 0)..=(node.serial, u64::MAX);
        let mut calls: Vec<_> = self.running.extract_if(calls, |_, _| true).collect();
        // Slow commits of earlier views may not have ended yet, but the node has crashed only once.
        let last_commit =
            calls.iter().rfind(|(_, it)| it.work == Work::Commit).map(|(key, _)| *key);
        calls.retain(|(key, attempt)| attempt.work != Work::Commit || Some(*key) == last_commit);
        let alone = calls.iter().filter(|(_, attempt)| !attempt.work.is_step()).count() <= 1;
        let (cause, how) = match exit {
            Exit::Retired => return Vec::new(),
            Exit::Paused => (Cause::Pause, "fell silent"),
            Exit::Crashed(how) | Exit::Killed(how) => (Cause::Crash { alone }, how),
        };
        calls.retain(|(_, attempt)| cause != Cause::Pause || attempt.work.is_map());
        // A reducer may be given up for crashes that a task beside it has caused.
        let task = calls.iter().find(|(_, attempt)| attempt.work.is_map());
        let beside = task.map(|(_, task)| format!(" while it also ran {task}")).unwrap_or_default();
        let crash = |(_, attempt): (_, Attempt)| Failure {
            message: format!("its node {how}{}", if attempt.work.is_map() { "" } else { &beside }),
            origin: match exit {
                Exit::Killed(_) => Origin::Killed,
                _ => Origin::Unknown,
            },
            attempt,
            node,
            host_name: host_name.to_owned(),
            view_id,
            cause,
            has_worked: self.has_worked,
            has_recovered: false,
            was_solitary: false,
            age: Duration::ZERO,
        };
        let crashes: Vec<_> = calls.into_iter().map(crash).collect();
        crashes.iter().for_each(|crash| self.handle_failure(crash.clone(), now));
        crashes
    }

    /// This host is the only member. If its failed reducers succeed now, that was on no other host.
    pub fn handle_solitude(&mut self) {
        for (failure, _) in &mut self.failures {
            if matches!(failure.attempt.work, Work::Reduce(_)) && failure.cause != Cause::Stall {
                failure.was_solitary = true;
            }
        }
    }

    /// The failures to repeat to a new leader.
    pub fn replay(&mut self, now: Duration) -> Vec<Failure> {
        self.failures.retain(|(it, then)| {
            let may_lapse =
                it.cause == Cause::Pause || it.has_recovered && it.cause == Cause::Error;
            !(may_lapse && now > *then + FORGIVEN)
        });
        self.failures
            .iter()
            .map(|(it, then)| Failure { age: it.age + (now - *then), ..it.clone() })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use logstep_collective::view::HostId;

    use super::*;

    #[test]
    fn a_crash_counts_against_only_the_latest_of_its_nodes_commits() {
        let mut history = AttemptHistory::default();
        for (serial, work) in (0..).zip([Work::Commit, Work::Commit, Work::Map(7.into())]) {
            history.handle_start(0, Attempt::new(serial, work, <_>::default()));
        }
        let node = NodeId { host: HostId(0), serial: 0 };
        let crashes =
            history.handle_exit(node, Exit::Crashed("crashed"), (ViewId(3), ""), Duration::ZERO);
        assert_eq!(Vec::from_iter(crashes.iter().map(|it| it.attempt.serial)), [1, 2]);
    }

    #[test]
    fn the_first_of_very_many_kills_is_remembered() {
        let (mut history, last) = (AttemptHistory::default(), 2 * CAPACITY as u32);
        let at = |serial: u32| Duration::from_millis(serial.into());
        for serial in 0..=last {
            history.handle_start(serial, Attempt::new(0, Work::Commit, <_>::default()));
            let node = NodeId { host: HostId(0), serial };
            history.handle_exit(node, Exit::Killed("was killed"), (ViewId(3), ""), at(serial));
        }
        assert_eq!(history.replay(at(last))[0].age, at(last));
    }

    #[test]
    fn a_trial_that_is_passed_is_news_though_the_host_had_recovered_before() {
        for is_trial in [false, true] {
            let (mut history, work, milestone) =
                (AttemptHistory::default(), Work::Map(7.into()), <_>::default());
            history.handle_start(
                0,
                Attempt { is_trial, is_watched: true, ..Attempt::new(1, work, milestone) },
            );
            assert_eq!(history.handle_end(0, 1, true), is_trial);
        }
    }
}
