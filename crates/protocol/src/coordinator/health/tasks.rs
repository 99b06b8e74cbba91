//! Map tasks that have failed: where to try them next, and when to give up.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use logstep_collective::view::{HostId, Rank};
use logstep_store::ranges::RangeSet;
use logstep_timing::{OUTAGE, RETRY, ROUND};

use super::{Orphans, breaks::Breaks, failing::FailingHosts, outages, without_kills};
use crate::message::record::BadTasks;
use crate::{
    coordinator::scheduler::Scheduler,
    members::{MemberHost, Members},
    message::health::{Cause, Failure, Mode, Origin, Retry, Work, other_causes},
};

/// A task has failed for good after this many errors or timeouts, unless they are of outages that may pass.
const ERRORS: usize = 4;

/// A task has failed for good after this many crashes. It is more than [`ERRORS`], since a crash
/// may have an outside cause.
const CRASHES: usize = 5;

/// The same if each took down a whole host, which it had done twice before it was suspected.
const LOST_HOSTS: usize = 4;

/// A task must fail on this many hosts, or on all, to fail for good.
const HOSTS: usize = 3;

/// A retry goes to the best of this many hosts, which take turns. Every thread may fail at once,
/// and the leader cannot weigh every host for each.
const CANDIDATES: usize = 64;

/// An error message gives the full error of this many bad tasks. For the rest it gives only their
/// number and input.
const SPELLED_OUT: usize = 20;

/// Beyond so many tasks that await a verdict, failures are kept only in brief.
const TOLD_IN_FULL: usize = 64;

/// The tasks that have failed in this launch, and are not done.
#[derive(Default)]
pub struct FailedTasks {
    /// The first kill of any task since work was last saved, and its time. Each task would otherwise wait its own half hour.
    first_kill: Option<(Failure, Duration)>,
    unsettled: BTreeMap<u64, Case>,
    /// Those that have failed for good, each with its name and its error.
    verdicts: BTreeMap<u64, (String, String)>,
    bad: RangeSet,
    /// Those of them that have found damage in their input.
    damaged: RangeSet,
    breaks: Breaks,
    /// Those whose errors all came within one [`OUTAGE`], and when the last of them was given up.
    hasty: (RangeSet, Duration),
    /// Tasks that have been among those, and have been given new attempts.
    reprieved: RangeSet,
    /// Tasks that were running when a node died.
    watched: RangeSet,
    done_count: Option<u64>,
    last_success: Option<Duration>,
    /// Spreads retries over hosts and nodes.
    turn: usize,
}

#[derive(Default)]
struct Case {
    failures: Vec<Failure>,
    /// The [time](Failure::time) of each.
    times: Vec<Duration>,
    first_failure: Duration,
    next_attempt: Duration,
    /// Whether it has failed since it was last judged.
    has_news: bool,
    /// Where it has been sent since it last failed. A node whose threads are hung gives it back.
    offered_to: BTreeSet<Rank>,
}

impl FailedTasks {
    pub fn handle_failure(&mut self, failure: Failure, members: &Members, now: Duration) {
        let Work::Map(tasks) = &failure.attempt.work else { return };
        if failure.cause != Cause::Error && !failure.attempt.is_trial {
            self.watched.add(tasks);
        }
        if failure.cause == Cause::Pause {
            return;
        }
        // The failure of a batch counts against none of its tasks, since any may be the cause. They
        // now run one at a time, and only those failures count.
        let Some(task) = failure.attempt.work.task().filter(|_| !failure.attempt.is_trial) else {
            return;
        };
        let at = failure.time(now);
        let replaces = |(first, then): &(Failure, Duration)| match first.attempt.milestone
            == failure.attempt.milestone
        {
            true => at < *then,
            false => at > *then,
        };
        if failure.origin == Origin::Killed && self.first_kill.as_ref().is_none_or(replaces) {
            self.first_kill = Some((failure.clone(), at));
        }
        if !self.bad.contains(task) {
            self.breaks.handle_failure(task, &failure);
            let is_one_of_many = self.unsettled.range(..task).nth(TOLD_IN_FULL).is_some();
            let failure = if is_one_of_many { failure.in_brief() } else { failure };
            let new_case = || Case { first_failure: now, ..Case::default() };
            let case = self.unsettled.entry(task).or_insert_with(new_case);
            let earlier = case.failures.len() as u32;
            let pause = match failure.cause {
                _ if failure.origin == Origin::Killed && earlier > 0 => ROUND,
                _ if failure.cause == Cause::Error || case.failures.len() > CRASHES => {
                    RETRY.after(earlier)
                }
                // It has crashed twice. Let the other work be saved first.
                Cause::Crash { .. } if case.crashes().next().is_some() => ROUND,
                _ => RETRY.first,
            };
            case.next_attempt = now + pause.saturating_sub(failure.age);
            // The task may have succeeded since an earlier view's error, and then been lost.
            case.has_news |= failure.cause != Cause::Error || failure.view_id == members.view_id();
            case.times.push(failure.time(now));
            case.failures.push(failure);
            case.offered_to.clear();
        }
    }

    /// Stops tracking tasks that are done, and marks as bad those that have failed too often.
    /// The `orphans` are tracked as if they had failed.
    pub fn settle(
        &mut self,
        done: &RangeSet,
        orphans: &RangeSet,
        failing: &FailingHosts,
        members: &Members,
        now: Duration,
    ) {
        if self.done_count.replace(done.len()).is_some_and(|before| before < done.len()) {
            self.last_success = Some(now);
            self.reprieve(now);
        }
        orphans
            .minus(&self.bad)
            .iter()
            .for_each(|task| _ = self.unsettled.entry(task).or_default());
        self.unsettled.retain(|&task, _| !done.contains(task));
        self.verdicts.retain(|&task, _| !done.contains(task));
        self.bad = self.bad.minus(done);
        self.watched = self.watched.minus(done);
        self.breaks.settle(done);

        // If tasks used to succeed and now all fail, the cause may be an outage, whatever their errors say.
        let all_fail =
            self.unsettled().saturating_add(self.stranded().len()) >= members.threads().max(8);
        let is_outage = |case: &Case| {
            // A new leader has seen no success yet, but the hosts remember theirs.
            all_fail
                && !case.has_found_damage()
                && match self.last_success {
                    Some(success) => success < case.first_failure + ROUND,
                    None => case.failures.iter().any(|it| it.has_worked),
                }
        };
        let is_hopeless = |_: &u64, case: &mut Case| {
            std::mem::take(&mut case.has_news)
                && case.is_exhausted(is_outage(case), self.first_kill.as_ref())
                && case.is_at_fault(failing, members)
        };
        for (task, case) in self.unsettled.extract_if(.., is_hopeless) {
            self.bad.add(&task.into());
            if case.has_found_damage() {
                self.damaged.add(&task.into());
            } else if case.may_be_one_outage(now) && !self.reprieved.contains(task) {
                self.hasty.0.add(&task.into());
                self.hasty.1 = now;
            }
            self.verdicts.extend(case.verdict().map(|verdict| (task, verdict)));
            // Only the lowest are spelled out, and this one may have pushed another from among them.
            let is_late = self.verdicts.range(..task).nth(SPELLED_OUT - 1).is_some();
            let unspelled = match is_late {
                true => self.verdicts.get_mut(&task),
                false => self.verdicts.values_mut().nth(SPELLED_OUT),
            };
            unspelled.into_iter().for_each(|(_, error)| *error = String::new());
        }
    }

    /// A job that keeps going may long outlast the cause of a task's errors. So the task starts afresh, once.
    fn reprieve(&mut self, now: Duration) {
        let (tasks, given_up) = &mut self.hasty;
        if !tasks.is_empty() && now > *given_up + OUTAGE {
            let tasks = std::mem::take(tasks);
            self.bad.remove(&tasks);
            self.verdicts.retain(|&task, _| !tasks.contains(task));
            self.unsettled.extend(tasks.iter().map(|task| (task, Case::default())));
            self.reprieved.add(&tasks);
        }
    }

    /// Chooses a node for each task whose next attempt is due.
    pub fn poll_retries(
        &mut self,
        scheduler: &mut Scheduler,
        orphans: &mut Orphans,
        failing: &FailingHosts,
        members: &Members,
        now: Duration,
    ) -> Vec<(Rank, Retry)> {
        let (hosts, mut retries, mut risky) = (members.hosts(), Vec::new(), RangeSet::default());
        for (&task, case) in &mut self.unsettled {
            let is_due = now >= case.next_attempt && !self.breaks.stranded().contains(task);
            if !is_due || !scheduler.take_withheld(task) {
                continue;
            }
            self.turn += 1;
            let in_turn = hosts.iter().cycle().skip(self.turn % hosts.len()).take(hosts.len());
            if case.offered_to.len() >= members.nodes() as usize {
                case.offered_to.clear();
            }
            let failed = case.failures.iter().filter_map(|failure| members.rank_of(failure.node));
            let failed: BTreeSet<_> = failed.collect();
            let untried = in_turn.filter_map(|host| {
                let ranks = host.ranks.clone().map(Rank);
                let first = self.turn / hosts.len() % ranks.len();
                let in_turn = ranks.clone().cycle().skip(first).take(ranks.len());
                let mut untried = in_turn.filter(|rank| !case.offered_to.contains(rank));
                // Every task may hang on one node, and a retry that hangs is given far longer.
                let fresh = untried.clone().find(|rank| !failed.contains(rank));
                Some((host, fresh.or_else(|| untried.next())?))
            });
            // Only the leader remembers where an orphan was sent, so it is the last to try one.
            let risks_leader = |id| id == hosts[0].id && orphans.suspects().contains(task);
            let flaws = |&MemberHost { id, address, .. }| {
                // An attempt that never returns counts twice, since it costs far more time.
                let stalls = case.failures.iter().filter(|it| it.cause == Cause::Stall);
                let stalls = stalls.filter(|it| it.node.host == id).count();
                let failures = case.failures_on(id) + stalls + orphans.losses_at(task, address);
                (failures, risks_leader(id), case.has_gone_wrong_on(id), failing.is_doubted(id))
            };
            let Some((host, rank)) = untried.take(CANDIDATES).min_by_key(|(host, _)| flaws(host))
            else {
                continue;
            };
            case.offered_to.insert(rank);
            orphans.handle_retry(task, host);
            let mode = if case.is_dangerous() { Mode::Alone } else { Mode::Shared };
            let hangs = case.hangs().try_into().unwrap_or(u8::MAX);
            retries.push((rank, Retry { task, mode, hangs }));
            if orphans.suspects().contains(task) || case.crashes().next().is_some() {
                risky.add(&task.into());
            }
        }
        scheduler.second_attempts.hold_back(&risky);
        retries
    }

    /// Whether a task that may well crash its node is about to run.
    pub fn expects_crash(&self, now: Duration) -> bool {
        self.unsettled.values().any(|case| now < case.next_attempt && case.is_dangerous())
    }

    /// Whether the task is likelier to be at fault than the host.
    pub fn has_failed_elsewhere(&self, task: u64, host: HostId) -> bool {
        let elsewhere = |case: &Case| case.failures_on(host) < case.failures.len();
        self.bad.contains(task)
            || self.stranded().contains(task)
            || self.unsettled.get(&task).is_some_and(elsewhere)
    }

    /// The tasks that are not to be dealt in the ordinary way.
    pub fn failed(&self) -> RangeSet {
        let unsettled = self.unsettled.keys().map(|&task| task..task.saturating_add(1));
        self.bad.plus(self.stranded()).plus(&unsettled.collect())
    }

    /// How many have failed, and are to be tried again.
    pub fn unsettled(&self) -> u64 {
        let failed = self.unsettled.iter().filter(|(_, case)| !case.failures.is_empty());
        failed.filter(|&(&task, _)| !self.stranded().contains(task)).count() as u64
    }

    /// See [`Breaks`].
    pub fn stranded(&self) -> &RangeSet {
        self.breaks.stranded()
    }

    pub fn bad(&self) -> &RangeSet {
        &self.bad
    }

    pub fn damaged(&self) -> RangeSet {
        self.damaged.within(&self.bad)
    }

    /// The bad ones, and any others of which an attempt has found damage.
    pub fn with_bad_input(&self) -> BadTasks {
        BadTasks { all: self.bad.plus(&self.damaged), damaged: self.damaged.clone() }
    }

    pub fn watched(&self) -> &RangeSet {
        &self.watched
    }

    /// An error message that names up to `most` tasks that have failed for good, if there are any.
    pub fn error_message(&self, most: usize) -> Option<String> {
        let line = |(at, (name, error)): (usize, &(String, String))| match at {
            ..SPELLED_OUT if !error.is_empty() => format!("{name} failed: {error}"),
            _ => format!("{name} failed"),
        };
        match &self.verdicts.values().take(most).enumerate().map(line).collect::<Vec<_>>()[..] {
            [] => None,
            [only] => Some(only.clone()),
            all => Some(format!("{} tasks have failed:\n{}", all.len(), all.join("\n"))),
        }
    }
}

impl Case {
    fn has_found_damage(&self) -> bool {
        self.failures.iter().any(|it| it.origin == Origin::Damage)
    }

    fn hangs(&self) -> usize {
        self.failures.iter().filter(|it| it.origin == Origin::Idle).count()
    }

    fn is_exhausted(
        &self,
        do_all_tasks_fail: bool,
        first_kill: Option<&(Failure, Duration)>,
    ) -> bool {
        let own = self.failures.iter().zip(self.times.iter().copied());
        let failures = without_kills(own.chain(first_kill.map(|(kill, at)| (kill, *at))));
        let is_outage = do_all_tasks_fail || self.failures.iter().any(Failure::may_be_an_outage);
        let may_pass = is_outage && outages(failures.clone().map(|(_, at)| at)).may_pass();
        let crashes = failures.clone().filter(|(it, _)| it.is_crash()).count();
        // An attempt that seemed to hang may only have been long.
        let errors = failures.filter(|(it, _)| !it.is_crash() && it.origin != Origin::Idle).count();
        let has_crashed_alone = self.crashes().any(|it| it.cause == Cause::Crash { alone: true });
        let lost_hosts = self.crashes().filter(|it| it.origin == Origin::LostHost).count();
        errors >= ERRORS && !may_pass
            || has_crashed_alone && (crashes >= CRASHES || lost_hosts >= LOST_HOSTS)
    }

    fn may_be_one_outage(&self, now: Duration) -> bool {
        let is_recent_error = |it: &Failure| it.cause == Cause::Error && it.age < OUTAGE;
        // The attempt that shows an outage to last comes up to one pause after its end.
        now < self.first_failure + OUTAGE + RETRY.limit && self.failures.iter().all(is_recent_error)
    }

    /// Whether the hosts that it failed on cannot be the cause. If everything fails on those, and
    /// others are too busy to try it, then it waits for the others, however long that takes.
    fn is_at_fault(&self, failing: &FailingHosts, members: &Members) -> bool {
        let fails_everything = |it: &Failure| failing.fails_everything(it.node.host);
        self.host_names().len() >= members.hosts().len().min(HOSTS)
            && (!self.failures.iter().all(fails_everything)
                || members.hosts().iter().all(|host| failing.is_doubted(host.id)))
    }

    /// The task's name and its error message.
    fn verdict(&self) -> Option<(String, String)> {
        // One of the hosts may be sick, and fail for a reason of its own.
        let hosts_saying = |message: &str| {
            let alike = self.failures.iter().filter(|it| it.message == message);
            alike.map(|it| it.node.host).collect::<BTreeSet<_>>().len()
        };
        let merit = |it: &&Failure| (!it.message.is_empty(), hosts_saying(&it.message), it.view_id);
        let last = self.failures.iter().max_by_key(merit)?;
        let named = self.failures.iter().find(|it| it.attempt.input.is_some()).unwrap_or(last);
        let (times, hosts) = (self.failures.len(), self.host_names().join(", "));
        let others = other_causes(last, &self.failures);
        Some((
            named.attempt.to_string(),
            format!("tried {times} times, on {hosts}: {}{others}", last.message),
        ))
    }

    fn is_dangerous(&self) -> bool {
        self.crashes().count() >= 2
    }

    fn crashes(&self) -> impl Iterator<Item = &Failure> {
        self.failures.iter().filter(|failure| failure.is_crash())
    }

    fn failures_on(&self, host: HostId) -> usize {
        self.failures.iter().filter(|failure| failure.node.host == host).count()
    }

    /// Whether it has done more than seem to hang there. If not, it may finish in a longer attempt.
    fn has_gone_wrong_on(&self, host: HostId) -> bool {
        self.failures.iter().any(|it| it.node.host == host && it.origin != Origin::Idle)
    }

    fn host_names(&self) -> Vec<&str> {
        let hosts = self.failures.iter().map(|it| (it.node.host, it.host_name.as_str()));
        let mut names: Vec<_> = hosts.collect::<BTreeMap<_, _>>().into_values().collect();
        names.sort_unstable();
        names
    }
}
