//! The brief's five promises, held against what can be seen from outside the engine.
//!
//! 1. The output equals a single-machine run's: [`Checker::inspect_output`].
//! 2. It is complete and final, or absent: [`Checker::stored`] and [`Checker::exited`].
//! 3. A phase counts as saved only once it is durable, and
//! 4. the job resumes from its last saved phase. Power cuts are aimed at announcements, and
//!    [`Checker::conclude`] holds every announcement against the attempts that ran and counted.
//! 5. A full memory ends in a spill or a refusal. Nodes get very little, and the first promise holds.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    time::Duration,
};

use logstep_engine::{
    internals::checksums::{LIST, List},
    status::{State, Status},
};
use logstep_io::traits::Exit;
use logstep_protocol::{
    message::record::{Record, SavedPhase},
    saved::entry::Entry,
};
use logstep_store::sum::Sum;

use crate::{
    cluster::{OUTPUT, STATE},
    executor::{self, Pid},
    fake::{
        event::{Call, Event},
        machines::{self, MachineId},
        processes,
        storage::server,
    },
    job::{
        Spec, attempts,
        reference::{self, Output},
    },
    trace,
    verdict::violation,
};

/// The exit status of a job that has saved its work and stopped.
const STOPPED: i32 = 75;

/// What has been seen so far.
#[derive(Default)]
pub struct Checker {
    /// What faults have made allowable.
    pub excuses: Excuses,
    /// Whether a command has said that the output is committed.
    pub has_succeeded: bool,
    /// The machine whose only node is all of the latest epoch, if that is so.
    pub sole_node_on: Option<MachineId>,
    /// What failed commands have said last.
    pub complaints: Vec<String>,
    tasks: u64,
    answer: Output,
    /// The output's files when it appeared.
    committed: Option<BTreeMap<PathBuf, Vec<u8>>>,
    /// The attempt whose pairs are in it, for each task that has any.
    counted: BTreeMap<u64, usize>,
    /// When each phase was first announced, and the tasks that were saved with it.
    phases: BTreeMap<u64, (Duration, u64)>,
    last_lines: BTreeMap<Pid, String>,
    /// The files that faults have damaged.
    pub damaged: Vec<PathBuf>,
    /// Whether a sealed folder has been withdrawn.
    has_withdrawn: bool,
    /// The machines that have been excluded, and so try old tasks to see whether they are mended.
    excluded: BTreeSet<MachineId>,
}

/// What the engine may do that it otherwise must not.
#[derive(Clone, Copy, Debug, Default)]
pub struct Excuses {
    /// A command may fail, with a cause.
    pub may_fail: bool,
    /// A command may save and stop.
    pub may_stop: bool,
    /// Work has been held up, so the engine may take it for stalled.
    pub may_stall: bool,
    /// Storage has failed, so the leader may retry a commit until it takes that for stalled.
    pub commit_may_stall: bool,
    /// Files have been damaged, so saved work may have to be done again.
    pub may_lose_saved_work: bool,
    /// The user has moved the output away.
    pub output_is_taken: bool,
}

thread_local!(static CHECKER: RefCell<Checker> = RefCell::default());

/// Uses the run's checker.
pub fn checker<T>(use_it: impl FnOnce(&mut Checker) -> T) -> T {
    CHECKER.with_borrow_mut(use_it)
}

impl Checker {
    /// For a job that has not started.
    pub fn new(job: &Spec) -> Self {
        Self { tasks: job.tasks, answer: reference::answer(job), ..Self::default() }
    }

    /// Whether the output has appeared.
    pub fn is_committed(&self) -> bool {
        self.committed.is_some()
    }

    /// Takes in that a file is damaged. That excuses no saved work that was done again before.
    pub fn note_damage(&mut self, file: &Path) {
        self.check_saved_work();
        self.damaged.extend(server(|server| server.hard_links(file, STATE.as_ref())));
        self.excuses.may_lose_saved_work = true;
    }

    /// When the latest phase was announced.
    pub fn last_progress(&self) -> Duration {
        self.phases.last_key_value().map_or(Duration::ZERO, |(_, &(when, _))| when)
    }

    /// Holds what `logstep status` says of the finished job against what was announced.
    pub fn check_status(&self, status: &Status) {
        let announced = self.phases.last_key_value().map_or(0, |(&phase, _)| phase);
        if status.state != State::Complete || status.saved_phases < announced {
            violation(format!("after {announced} phases and the commit, the status is {status:?}"));
        }
    }

    /// Judges a record of the finished job's log. Damage to one file excuses the loss of no other.
    pub fn check_record(&self, record: Record) {
        let Record::Phase(SavedPhase { entry: Entry::Discarded(loss), .. }) = record else {
            return;
        };
        trace::count("repairs", 1);
        // A sealed folder holds the only names of the parts, so all go when it is withdrawn.
        let was_sealed = |file: &str| file.ends_with(".staging") || file.ends_with(".part");
        let is_sound = |file: &&String| {
            !self
                .damaged
                .iter()
                .any(|it| it.ends_with(file) || self.has_withdrawn && was_sealed(file))
        };
        if let Some(file) = loss.files.iter().find(is_sound) {
            violation(format!("{file} was given up, though no fault had damaged it"));
        }
    }

    /// Judges an event.
    pub fn observe(&mut self, event: Event<'_>) {
        match event {
            Event::Stored(_, call, path) => self.stored(call, path),
            Event::Printed(pid, line) => self.printed(pid, line),
            Event::Exited(pid, Exit::Status(status)) if processes::is_command(pid) => {
                self.exited(pid, status);
            }
            _ => {}
        }
    }

    /// Judges what a power cut has left. It may undo a rename that nobody has been told of.
    pub fn after_power_cut(&mut self) {
        let is_there = server(|server| server.exists(OUTPUT.as_ref()));
        if !is_there && !self.has_succeeded && !self.excuses.output_is_taken {
            self.committed = None;
        }
        self.check_output_is_unchanged();
    }

    /// Judges a run that has ended.
    pub fn conclude(&self) {
        self.check_output_is_unchanged();
        trace::count("attempts at tasks", attempts::all().len() as u64);
        trace::count("phases announced", self.phases.len() as u64);
        self.check_saved_work();
    }

    /// Holds each announcement against all that has happened since.
    fn check_saved_work(&self) {
        if self.excuses.may_lose_saved_work {
            return;
        }
        let (attempts, mut most_saved) = (attempts::all(), 0);
        for (phase, &(when, saved)) in &self.phases {
            if saved < most_saved {
                violation(format!(
                    "saved tasks fell from {most_saved} to {saved} in phase {phase}"
                ));
            }
            most_saved = saved;
            // A node that was left out may go on with its old tasks, but a new one is dealt afresh.
            let is_dealt_afresh =
                |pid| processes::started(pid) > when && !self.excluded.contains(&machines::of(pid));
            let by_new_nodes = attempts.iter().filter(|attempt| is_dealt_afresh(attempt.pid));
            let dealt = by_new_nodes.map(|it| it.task).collect::<BTreeSet<_>>().len() as u64;
            let is_later = |&&attempt: &&usize| attempts[attempt].ended > Some(when);
            let redone = self.counted.values().filter(is_later).count() as u64;
            if dealt.max(redone) > self.tasks - saved {
                violation(format!(
                    "phase {phase} saved {saved} of {} tasks at {when:.3?}, yet {dealt} were dealt \
                     to later nodes, and {redone} counted from later attempts",
                    self.tasks
                ));
            }
        }
    }

    fn stored(&mut self, call: Call, path: &Path) {
        if call == Call::Create {
            let kind = path.extension().and_then(|it| it.to_str());
            if let Some(kind @ ("spill" | "large")) = kind {
                trace::count(&format!("{kind} files"), 1);
            }
        }
        if call == Call::Rename && path.extension().is_some_and(|it| it == "withdrawn") {
            trace::count("seals withdrawn", 1);
            self.has_withdrawn = true;
        }
        if call == Call::Rename && path == OUTPUT {
            if self.committed.is_some() {
                violation("the output was committed twice");
            }
            self.inspect_output();
        } else if call.changes_anything() && path.starts_with(OUTPUT) {
            violation(format!("{call:?} of {}, which is in the output", path.display()));
        }
    }

    fn inspect_output(&mut self) {
        let files = server(|server| server.read_all(OUTPUT.as_ref()));
        let (mut output, marks) = reference::read(OUTPUT.as_ref(), &files);
        let sums = files.iter().map(|(path, bytes)| {
            let name = path.strip_prefix(OUTPUT).unwrap_or(path).to_string_lossy().into_owned();
            (name, Sum::of(bytes))
        });
        let list = List(sums.filter(|(name, _)| name != LIST).collect()).encode();
        if output.remove(LIST).is_none_or(|text| text.as_bytes() != list) {
            violation("wrong answer: the list of checksums does not match the output");
        }
        let mut names = self.answer.keys().chain(output.keys());
        if let Some(name) = names.find(|&name| output.get(name) != self.answer.get(name)) {
            let size = |files: &Output| files.get(name).map(String::len);
            violation(format!(
                "wrong answer in {name}: it has {:?} bytes, and the right one {:?}",
                size(&output),
                size(&self.answer)
            ));
        }
        let attempts = attempts::all();
        self.counted.clear();
        for (task, attempt) in marks {
            let is_whole =
                attempts.get(attempt).is_some_and(|it| it.task == task && it.ended.is_some());
            if *self.counted.entry(task).or_insert(attempt) != attempt || !is_whole {
                violation(format!(
                    "wrong answer: not just one whole attempt at task {task} counts"
                ));
            }
        }
        self.committed = Some(files);
    }

    fn check_output_is_unchanged(&self) {
        let files = server(|server| server.read_all(OUTPUT.as_ref()));
        let expected = self.committed.as_ref().filter(|_| !self.excuses.output_is_taken);
        if files != expected.cloned().unwrap_or_default() {
            violation("the output has changed since it was committed");
        }
    }

    fn printed(&mut self, pid: Pid, line: &str) {
        if line.contains("remove the state folder") && !self.excuses.may_lose_saved_work {
            violation(format!("the user is told to throw sound work away: {line}"));
        }
        // The engine gets past a stall by itself, which would hide a hang of its own making.
        if line.contains("made no progress") {
            trace::count("stalls", 1);
            let is_excused = self.excuses.commit_may_stall && line.contains(": a commit on ");
            if !self.excuses.may_stall && !is_excused {
                violation(format!("hang: nothing was held up, and yet {line}"));
            }
        }
        if let Some(epoch) = line.strip_prefix("logstep: epoch ") {
            trace::count("epochs", 1);
            self.sole_node_on = epoch.contains(": 1 node on").then(|| machines::of(pid));
        }
        if line.contains("this host is excluded") {
            trace::count("hosts excluded", 1);
            self.excluded.insert(machines::of(pid));
        }
        if let Some((phase, saved)) = announcement(line) {
            let first = self.phases.entry(phase).or_insert((executor::now(), saved));
            if first.1 != saved {
                violation(format!("phase {phase} saved {} tasks, and later {saved}", first.1));
            }
        }
        self.last_lines.insert(pid, line.to_owned());
    }

    fn exited(&mut self, pid: Pid, status: i32) {
        let (machine, cause) = (machines::of(pid), self.last_lines.remove(&pid));
        match (status, cause) {
            (0, _) if self.committed.is_none() => {
                violation(format!("machine {machine} exited with status 0, and there is no output"))
            }
            (0, _) => {
                self.has_succeeded = true;
                self.check_output_is_unchanged();
            }
            (STOPPED, _) if self.excuses.may_stop => trace::count("commands that stopped", 1),
            (1, Some(cause)) if self.excuses.may_fail || is_true_anyway(&cause) => {
                trace::count("commands that failed with a cause", 1);
                self.complaints.push(cause);
            }
            (_, cause) => violation(format!(
                "machine {machine} exited with status {status}, which no fault explains: {}",
                cause.unwrap_or_default()
            )),
        }
    }
}

/// Whether a failure's cause holds though its fault has passed: a task has gone wrong too often.
fn is_true_anyway(cause: &str) -> bool {
    attempts::unlucky_tasks().iter().any(|task| cause.contains(&format!("task {task} failed")))
}

/// The phase and the saved tasks of a line such as `saved phase 3: 10 of 20 tasks`.
pub fn announcement(line: &str) -> Option<(u64, u64)> {
    let news = line.strip_prefix("logstep: ")?;
    let rest = news.strip_prefix("saved phase ").or(news.strip_prefix("going on from phase "))?;
    let (phase, tasks) = rest.split_once(": ")?;
    Some((phase.parse().ok()?, tasks.split_once(' ')?.0.parse().ok()?))
}
