//! What faults allow the engine to do that it otherwise must not.
//!
//! A fault grants an excuse for the machines that it struck, for as long as it lasted and a little
//! longer. The checkers ask here only when they are about to find a violation, so the seeds that
//! needed each excuse can be counted. [`saved_work`](crate::saved_work) does the same for files.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use logstep_timing::UNSEEN;

use crate::{
    check::announcement,
    cluster::INPUTS,
    executor::{self, Pid},
    fake::{
        event::Event,
        machines::{self, MachineId},
    },
    site::Term,
    trace,
};

/// How long after a fault its effects may still show. The log is retried for ten seconds, and a wave
/// is tried in three epochs.
const AFTERMATH: Duration = Duration::from_secs(60);

/// How long before its exit a command may have made its last call for the output's name.
const LAST_CALL: Duration = Duration::from_secs(5);

/// Starts the name of the count that says that a seed has needed an excuse.
pub const NEEDED: &str = "excuse: ";

/// What is allowed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Excuse {
    /// A command fails, with one of these phrases in its cause.
    Failure(Vec<String>),
    /// The same, but only on the machine that the fault has struck.
    OwnFailure(String),
    /// A host answers that the inputs are missing.
    BlindLook,
    /// A command saves and stops.
    Stop,
    /// Work is taken for stalled.
    Stall,
    /// A commit is taken for stalled.
    StalledCommit,
    /// A shuffle is taken for stalled, wherever it last moved.
    StalledShuffle,
    /// A host is excluded.
    Exclusion,
    /// A host is excluded because its reducers have failed, with this phrase in the cause.
    ExclusionForReducers(&'static str),
    /// A command exits while its machine's cache still hides the output.
    StaleName,
}

/// The machines that an excuse is for.
#[derive(Clone, Debug)]
pub enum Whom {
    Everyone,
    Only(Vec<MachineId>),
}

struct Grant {
    excuse: Excuse,
    whom: Whom,
    until: End,
}

#[derive(Clone, Copy)]
enum End {
    At(Duration),
    With(Term),
    /// When a stall is first put down to it.
    Noticed,
    /// When the next epoch has run a reducer, and saved a phase after that.
    Redone(Redo),
}

/// How far it has come with a wave that a fault has spoilt.
#[derive(Clone, Copy)]
enum Redo {
    Spoilt,
    Due,
    Begun,
}

thread_local! {
    static GRANTS: RefCell<Vec<Grant>> = RefCell::default();
    /// The causes that have been excused since all processes were last gone.
    static CAUSES: RefCell<BTreeSet<String>> = RefCell::default();
    /// When a machine has begun to plan the job, since then.
    static PLANS: RefCell<Vec<(Duration, MachineId)>> = RefCell::default();
    /// For how long each command was last paused, and when it woke.
    static SLEEPS: RefCell<BTreeMap<Pid, (Duration, Duration)>> = RefCell::default();
}

impl Excuse {
    /// A failure with one of these phrases in its cause.
    pub fn failure(phrases: &[&str]) -> Self {
        Self::Failure(phrases.iter().map(|&it| it.to_owned()).collect())
    }

    /// Allows it from now on.
    pub fn grant(self, whom: Whom, term: Term) {
        let now = executor::now();
        let until = if let Term::For(time) = term { End::At(now + time) } else { End::With(term) };
        GRANTS.with_borrow_mut(|grants| grants.push(Grant { excuse: self, whom, until }));
    }
}

impl Grant {
    fn is_for(&self, machine: MachineId) -> bool {
        match &self.whom {
            Whom::Everyone => true,
            Whom::Only(machines) => machines.contains(&machine),
        }
    }

    /// Whether it has been in force at any moment of the last `time`.
    fn held_within(&self, time: Duration) -> bool {
        match self.until {
            End::At(end) => executor::now() <= end + time,
            End::With(_) | End::Noticed | End::Redone(_) => true,
        }
    }
}

/// Allows one stall on a machine on which a call will never return.
pub fn grant_one_stall(machine: MachineId) {
    let grant =
        Grant { excuse: Excuse::Stall, whom: Whom::Only(vec![machine]), until: End::Noticed };
    GRANTS.with_borrow_mut(|grants| grants.push(grant));
}

/// Allows for a reducer's failure, with this `cause`, to be held against its host. The engine does that
/// only once the reducer has succeeded elsewhere, which may be much later.
pub fn grant_until_redone(machine: MachineId, cause: &'static str) {
    let (whom, until) = (Whom::Only(vec![machine]), End::Redone(Redo::Spoilt));
    GRANTS.with_borrow_mut(|all| {
        all.push(Grant { excuse: Excuse::ExclusionForReducers(cause), whom, until })
    });
}

/// Follows the work that is done again after such a failure.
pub fn observe(event: Event<'_>) {
    GRANTS.with_borrow_mut(|grants| {
        for Grant { until, .. } in grants {
            let End::Redone(redo) = *until else { continue };
            *until = match (redo, event) {
                (Redo::Spoilt, Event::Printed(_, line)) if line.starts_with("logstep: epoch ") => {
                    End::Redone(Redo::Due)
                }
                (Redo::Due, Event::ReduceStarted(_)) => End::Redone(Redo::Begun),
                (Redo::Begun, Event::Printed(_, line)) if announcement(line).is_some() => {
                    End::At(executor::now())
                }
                _ => continue,
            };
        }
    });
}

/// Takes in that a command wakes. For it, no time has passed since it was paused.
pub fn note_waking(command: Pid, slept: Duration) {
    SLEEPS.with_borrow_mut(|sleeps| sleeps.insert(command, (slept, executor::now())));
}

/// Takes in that the current machine begins to plan the job.
pub fn note_plan() {
    PLANS.with_borrow_mut(|plans| plans.push((executor::now(), machines::current())));
}

/// Whether these `hosts` still lacked the inputs when a planner had waited its time, and were more than
/// the others that were asked then.
fn were_most_blind(hosts: &[MachineId], slept: Duration) -> bool {
    let plans = PLANS.with_borrow(Vec::clone);
    let last = plans.iter().rfind(|(_, machine)| hosts.contains(machine));
    let (Some(&(first, _)), Some(&(last, _))) = (plans.first(), last) else { return false };
    let is_blind = |machine| {
        any(|it| {
            it.excuse == Excuse::BlindLook
                && it.is_for(machine)
                && it.held_within(LAST_CALL + slept)
                && it.held_within(executor::now() - (first + UNSEEN.pauses().sum()))
        })
    };
    let last_pause = UNSEEN.pauses().last().unwrap_or_default();
    let asked = plans.iter().filter(|&&(at, _)| last < at + last_pause).map(|&(_, it)| it);
    last >= first + UNSEEN.pauses().sum()
        && hosts.len() > 1
        && hosts.iter().all(|&it| is_blind(it))
        && hosts.len() > BTreeSet::from_iter(asked.filter(|&it| !is_blind(it))).len()
}

/// Ends the excuses of the faults that have this term.
pub fn lapse(term: Term) {
    GRANTS.with_borrow_mut(|grants| {
        let ended =
            grants.iter_mut().filter(|it| matches!(it.until, End::With(own) if own == term));
        ended.for_each(|grant| grant.until = End::At(executor::now()));
    });
}

/// Forgets the faults that have ended, since no process is left that could know of them.
pub fn forget_the_past() {
    let goes_on = |it: &Grant| {
        it.held_within(Duration::ZERO) && !matches!(it.until, End::Noticed | End::Redone(_))
    };
    GRANTS.with_borrow_mut(|grants| grants.retain(goes_on));
    CAUSES.take();
    PLANS.take();
}

/// Notes that the seed needs an excuse if `is_needed`, and gives that back.
pub fn needed(name: &str, is_needed: bool) -> bool {
    trace::count(&format!("{NEEDED}{name}"), is_needed.into());
    is_needed
}

/// Whether a command may fail with this cause. A fault of one machine has to be on the command's
/// own, or on the one that the cause names.
pub fn allow_failure(command: Pid, cause: &str) -> bool {
    let machine = machines::of(command);
    let sleep = SLEEPS.with_borrow(|sleeps| sleeps.get(&command).copied());
    let (slept, _) =
        sleep.filter(|&(_, woke)| executor::now() < woke + AFTERMATH).unwrap_or_default();
    let explains = |grant: &Grant| {
        matches!(&grant.excuse, Excuse::Failure(phrases) if phrases.iter().any(|it| cause.contains(it)))
            && named_in(cause).chain([machine]).any(|it| grant.is_for(it))
            && grant.held_within(AFTERMATH + slept)
    };
    let is_own = |grant: &Grant| {
        matches!(&grant.excuse, Excuse::OwnFailure(phrase) if cause.contains(phrase))
            && grant.is_for(machine)
            && grant.held_within(AFTERMATH + slept)
    };
    if needed("a command failed for its own mount", any(is_own)) {
        return true;
    }
    // The guide says that what most hosts find counts, and that none of them is blamed.
    let is_blind =
        cause.contains(INPUTS) && were_most_blind(&Vec::from_iter(named_in(cause)), slept);
    if needed("most hosts lacked the inputs", is_blind) {
        return true;
    }
    // A host that has slept passes on the failure of the launch that it belonged to.
    let is_allowed = any(explains) || CAUSES.with_borrow(|causes| causes.contains(cause));
    CAUSES.with_borrow_mut(|causes| causes.extend(is_allowed.then(|| cause.to_owned())));
    needed("a command failed, and named a fault", is_allowed)
}

/// Whether a command may save and stop.
pub fn allow_stop() -> bool {
    needed("a command stopped on request", any(|grant| grant.excuse == Excuse::Stop))
}

/// Whether a command may exit before its machine sees the output. It asks storage once, and waits only
/// so long for the answer.
pub fn allow_stale_name(machine: MachineId) -> bool {
    let explains = |it: &Grant| {
        it.excuse == Excuse::StaleName && it.is_for(machine) && it.held_within(LAST_CALL)
    };
    needed("a cache hid the output, since storage was out of reach at the exit", any(explains))
}

/// Whether a machine may be excluded now, for the reason in this line.
pub fn allow_exclusion(machine: MachineId, line: &str) -> bool {
    let has = |fits: &dyn Fn(&Excuse) -> bool| {
        any(|it| fits(&it.excuse) && it.is_for(machine) && it.held_within(AFTERMATH))
    };
    let is_named = |it: &Excuse| {
        matches!(it, Excuse::ExclusionForReducers(cause) if line.contains(cause))
            && line.contains("work fails there")
    };
    needed("a host that a fault had struck was excluded", has(&|it| *it == Excuse::Exclusion))
        || needed(
            "a host whose reducers had failed was excluded once they were redone",
            has(&is_named),
        )
}

/// Whether a line such as `a save on 10.0.0.2 is done again, since it made no progress for 20 s`
/// is explained by something that held that host up in that time.
pub fn allow_stall(line: &str) -> bool {
    let seconds = line.rsplit_once(" for ").and_then(|(_, it)| it.split(' ').next()?.parse().ok());
    // The time is rounded down, and was measured a few ticks before it was printed.
    let silence = Duration::from_secs(seconds.unwrap_or(0) + 3);
    let explains = |grant: &Grant| {
        let is_for_this_work = match grant.excuse {
            Excuse::Stall => true,
            Excuse::StalledCommit => line.contains("a commit on "),
            Excuse::StalledShuffle => line.contains("a shuffle on "),
            _ => false,
        };
        let is_there = named_in(line).any(|it| grant.is_for(it));
        is_for_this_work && is_there && grant.held_within(silence)
    };
    let is_allowed = any(explains);
    GRANTS.with_borrow_mut(|grants| {
        let noticed =
            grants.iter_mut().filter(|it| matches!(it.until, End::Noticed) && explains(it));
        noticed.for_each(|grant| grant.until = End::At(executor::now()));
    });
    needed("work stalled where a fault held it up", is_allowed)
}

fn any(explains: impl Fn(&Grant) -> bool) -> bool {
    GRANTS.with_borrow(|grants| grants.iter().any(explains))
}

/// The machines whose addresses are in a message.
fn named_in(message: &str) -> impl Iterator<Item = MachineId> {
    let words = message.split(|it: char| !it.is_ascii_digit() && it != '.');
    words.filter_map(|word| machines::at(word.parse().ok()?))
}
