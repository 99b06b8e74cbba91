//! Hosts on which map tasks fail.
//!
//! Several failures in a row prove nothing: the tasks may be bad, or the file server may have been
//! down. So once such a task has succeeded on another host, the suspect host runs it again, as a
//! *trial*. The host is excluded only if it fails that too.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::discriminant,
    time::Duration,
};

use logstep_collective::view::{HostId, Rank, Trial};
use logstep_store::ranges::RangeSet;

use logstep_timing::{HANGING, OVERDUE};

use crate::{
    judge::Fault,
    members::Members,
    message::health::{Cause, Failure, Mode, Origin, Retry},
};

/// After this many failures in a row, a host gets no new tasks.
const LONG_STREAK: usize = 3;

/// No streak has to be longer than this. One of I/O errors always has to be as long: they come in
/// bursts, so the rate of failures so far says nothing about them.
const LONGEST_STREAK: usize = 32;

/// Only so many of a streak's latest failures are kept. Some may turn out to be their tasks' fault.
const KEPT_FAILURES: usize = 8 * LONGEST_STREAK;

/// A streak outlasts the recovery of other hosts only so often before its I/O errors are its own.
/// Among thousands of hosts, some other is always recovering.
const PARDONS: usize = 3;

/// The accepted chance of excluding a healthy host for one streak, in a job whose tasks fail at
/// random.
const FALSE_POSITIVES: f64 = 1e-4;

/// The hosts whose latest attempts have all failed.
#[derive(Default)]
pub struct FailingHosts {
    streaks: BTreeMap<HostId, Streak>,
    /// Failures on hosts that have since recovered. They show how often tasks fail by chance.
    chance_failures: usize,
}

#[derive(Default)]
struct Streak {
    /// One for each error or timeout, and one for each crash however many tasks it took down.
    failures: Vec<Failure>,
    last_failure: Duration,
    first_trial: Option<Duration>,
    /// Trials that have been ordered, and have not failed yet.
    trials_due: usize,
    /// How often its I/O errors have been put down to the file server.
    pardons: usize,
    is_long: bool,
}

/// What to do about those hosts.
#[derive(Default)]
pub struct Findings {
    pub drained: RangeSet,
    pub trials: Vec<(Rank, Retry)>,
    pub faults: Vec<(HostId, Fault)>,
}

impl FailingHosts {
    pub fn handle_failure(&mut self, failure: &Failure, now: Duration) {
        if failure.has_recovered {
            self.chance_failures += usize::from(!failure.is_crash());
            return;
        }
        let streak = self.streaks.entry(failure.node.host).or_default();
        streak.last_failure = now;
        streak.trials_due = streak.trials_due.saturating_sub(failure.attempt.is_trial.into());
        // Where a task cannot be tried again, its real failure there has to do.
        let real = streak.failures.iter().rfind(|it| it.attempt.work == failure.attempt.work);
        let failure = &match (failure.origin, real) {
            (Origin::Untried, Some(real)) => {
                Failure { attempt: failure.attempt.clone(), ..real.clone() }
            }
            (Origin::Untried, None) => return,
            _ => failure.clone(),
        };
        let same_crash = |known: &Failure| known.is_crash() && known.node == failure.node;
        match streak.failures.iter_mut().find(|known| failure.is_crash() && same_crash(known)) {
            Some(known) if failure.attempt.is_trial => *known = failure.clone(),
            Some(_) => {}
            None => streak.failures.push(failure.clone().in_brief()),
        }
        if streak.failures.len() > KEPT_FAILURES {
            streak.failures.remove(0);
        }
    }

    /// Takes ranks on whose hosts a task has succeeded.
    pub fn handle_recovered(&mut self, ranks: &RangeSet, members: &Members) {
        let mut has_io_passed = false;
        for host in members.hosts_of(ranks) {
            let streak = self.streaks.remove(&host.id).unwrap_or_default();
            self.chance_failures += streak.failures.iter().filter(|it| !it.is_crash()).count();
            has_io_passed |= streak.failures.iter().any(|it| it.origin == Origin::Io);
        }
        // I/O errors that pass on one host are the file server's, and so may those of the others be.
        for streak in self.streaks.values_mut().filter(|it| has_io_passed && it.pardons < PARDONS) {
            let pardoned = streak.failures.extract_if(.., |it| it.origin == Origin::Io).count();
            streak.pardons += usize::from(pardoned > 0);
        }
    }

    /// `is_explained` says whether a task has also failed on another host than the one given.
    pub fn review(
        &mut self,
        done: &RangeSet,
        unsaved: &RangeSet,
        is_explained: impl Fn(u64, HostId) -> bool,
        members: &Members,
        now: Duration,
    ) -> Findings {
        let mut findings = Findings::default();
        let conclusive = self.conclusive_streak(done.len());
        for (&id, streak) in &mut self.streaks {
            let Some(host) = members.host(id).filter(|_| members.hosts().len() > 1) else {
                continue;
            };
            let is_own = |it: &&Failure| {
                it.origin != Origin::FullDisk
                    && !task_of(it).is_some_and(|task| is_explained(task, id))
            };
            let own: Vec<_> = streak.failures.iter().filter(is_own).collect();
            streak.is_long = own.len() >= LONG_STREAK;
            // How many more failures it takes to exclude the host. Crashes and timeouts are costly,
            // so fewer of them are needed.
            let lacking = |last: &Failure| match last.cause {
                Cause::Error if last.origin == Origin::Io => {
                    LONGEST_STREAK.saturating_sub(own.len())
                }
                Cause::Error => conclusive.saturating_sub(own.len()),
                _ => LONG_STREAK.saturating_sub(own.len()),
            };
            // One task alone may have gone bad since it succeeded, as when its input is deleted. So
            // another must have failed there in the same way.
            let is_corroborated = |failure: &Failure| {
                own.iter()
                    .any(|it| it.attempt.work != failure.attempt.work && are_alike(it, failure))
            };
            let is_proof =
                |it: &&&Failure| it.attempt.is_trial && lacking(it) == 0 && is_corroborated(it);
            if let Some(trial) = own.iter().rfind(is_proof) {
                let (attempt, error) = (&trial.attempt, trial.summary());
                let reason =
                    format!("tasks fail there, and succeed on other hosts: {attempt}: {error}");
                let task = task_of(trial).unwrap_or_default();
                let trial = Trial::Tasks { tasks: task..task.saturating_add(1), within: None };
                findings.faults.push((id, Fault { reason, trial }));
            }

            // A saved task must never be dealt again, so a trial has to use a task that has
            // succeeded elsewhere and is not yet saved.
            let has_just_succeeded =
                |it: &&&Failure| task_of(it).is_some_and(|it| unsaved.contains(it));
            let never_worked = own.iter().any(|it| !it.is_crash() && !it.has_worked);
            if (streak.is_long || never_worked)
                && streak.trials_due == 0
                && let Some(failure) = own.iter().rfind(has_just_succeeded)
                && is_corroborated(failure)
                && let Some(task) = task_of(failure)
            {
                streak.trials_due = lacking(failure).max(1);
                streak.first_trial.get_or_insert(now);
                let trial = (Rank(host.ranks.start), Retry { task, mode: Mode::Trial, hangs: 0 });
                findings.trials.extend(std::iter::repeat_n(trial, streak.trials_due));
            }

            // Deal the host no new tasks while a trial is under way or may yet be. Otherwise it
            // must get new tasks, since nothing else can show whether it has recovered.
            let is_pending = |it: &&Failure| task_of(it).is_some_and(|task| !done.contains(task));
            let awaits_proof = streak.trials_due > 0 || own.iter().any(is_pending);
            if streak.is_long && awaits_proof && now < streak.last_failure + HANGING {
                findings.drained.add(&host.rank_set());
            }
        }
        findings
    }

    /// Whether several different tasks have failed there, with no success since.
    pub fn fails_everything(&self, host: HostId) -> bool {
        let failures = self.streaks.get(&host).into_iter().flat_map(|it| &it.failures);
        failures.map(task_of).collect::<BTreeSet<_>>().len() >= LONG_STREAK
    }

    pub fn is_doubted(&self, host: HostId) -> bool {
        self.streaks.contains_key(&host)
    }

    /// The ranks that are not to be trusted with a part in a wave.
    pub fn doubted(&self, members: &Members) -> RangeSet {
        let doubted = self.streaks.iter().filter(|(_, it)| it.is_long || it.trials_due > 0);
        let hosts: Vec<_> =
            doubted.filter_map(|(&id, _)| Some(members.host(id)?.rank_set())).collect();
        hosts.iter().collect()
    }

    pub fn is_judging(&self, now: Duration) -> bool {
        let is_prompt = |it: &Streak| it.first_trial.is_some_and(|first| now < first + OVERDUE);
        self.streaks.values().any(|streak| streak.trials_due > 0 && is_prompt(streak))
    }

    /// How many errors in a row are too many to be chance, at the failure rate seen so far.
    fn conclusive_streak(&self, successes: u64) -> usize {
        let failures = self.chance_failures as f64;
        let rate = (failures + 0.25) / (failures + successes as f64 + 1.0);
        ((FALSE_POSITIVES.ln() / rate.ln()).ceil() as usize).clamp(LONG_STREAK + 1, LONGEST_STREAK)
    }
}

fn are_alike(one: &Failure, other: &Failure) -> bool {
    discriminant(&one.cause) == discriminant(&other.cause) && one.origin == other.origin
}

fn task_of(failure: &Failure) -> Option<u64> {
    failure.attempt.work.task()
}
