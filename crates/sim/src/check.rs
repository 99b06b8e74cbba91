//! The five main promises, held against what can be seen from outside the engine.
//!
//! 1. The output equals a single-machine run's: [`Checker::inspect_output`].
//! 2. It is complete and final, or absent: [`Checker::stored`] and [`Checker::exited`].
//! 3. A phase counts as saved only once it is durable, and
//! 4. the job resumes from its last saved phase. Power cuts are aimed at announcements, and
//!    [`SavedWork`] holds every announcement against the attempts that ran and counted.
//! 5. A full memory ends in a spill or a refusal. Nodes get very little, and the first promise holds.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use logstep_api::TaskId;
use logstep_engine::{
    internals::checksums::{LIST, List},
    status::{State, Status},
};
use logstep_io::traits::Exit;
use logstep_store::sum::Sum;

use crate::{
    cluster::{OUTPUT, STATE},
    cost, deliveries, excuses,
    executor::Pid,
    fake::{
        event::{Call, Event},
        machines::{self, MachineId},
        processes,
        storage::server,
    },
    fault,
    job::{
        Spec, attempts,
        reference::{self, Output},
    },
    leaving,
    saved_work::SavedWork,
    trace,
    verdict::violation,
};

/// The exit status of a job that has saved its work and stopped.
const STOPPED: i32 = 75;

/// What has been seen so far.
#[derive(Default)]
pub struct Checker {
    pub saved_work: SavedWork,
    /// Whether the user has moved the output away.
    pub output_is_taken: bool,
    /// Whether a command has said that the output is committed.
    pub has_succeeded: bool,
    /// The latest epoch that has been announced.
    pub epoch: EpochSize,
    /// What failed commands have said last.
    pub complaints: Vec<String>,
    /// The process that reads the log for the checker, and so is no command of the user's.
    pub log_reader: Option<Pid>,
    /// How many of the log's records have been judged.
    pub records_judged: u64,
    /// The files of the output that the job is to replace.
    old_output: Option<BTreeMap<PathBuf, Vec<u8>>>,
    /// Where that has been renamed to. Its bytes may not tell it from the new output.
    trash: Option<PathBuf>,
    /// Whether a power cut would undo that rename.
    is_burial_unsynced: bool,
    /// Whether a stall has been reported, and excused.
    has_stalled: bool,
    tasks: u64,
    answer: Output,
    deliveries: deliveries::Expected,
    /// The output's files when it appeared.
    committed: Option<BTreeMap<PathBuf, Vec<u8>>>,
    /// The attempt whose pairs are in it, for each task that has any.
    counted: BTreeMap<u64, usize>,
    last_lines: BTreeMap<Pid, String>,
}

/// An epoch, as its leader's host has announced it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EpochSize {
    number: usize,
    /// That of its latest revision, if it has had any.
    view: usize,
    pub nodes: usize,
}

thread_local!(static CHECKER: RefCell<Checker> = RefCell::default());

/// Uses the run's checker.
pub fn checker<T>(use_it: impl FnOnce(&mut Checker) -> T) -> T {
    CHECKER.with_borrow_mut(use_it)
}

impl Checker {
    /// For a job that has not started.
    pub fn new(job: &Spec) -> Self {
        let answer = reference::answer(job);
        Self {
            tasks: job.tasks,
            deliveries: deliveries::Expected::of(job, &answer),
            answer,
            ..Self::default()
        }
    }

    /// See [`deliveries::Expected::move_away`].
    pub fn move_deliveries_away(&self) {
        self.deliveries.move_away();
    }

    /// For an edited job, which is to replace the output.
    pub fn begin_again(&mut self, job: &Spec) {
        let (old_output, records_judged) = (self.committed.take(), self.records_judged);
        *self = Self { old_output, records_judged, ..Self::new(job) };
    }

    /// Whether there is an old job, and no epoch of the edited one.
    pub fn has_yet_to_discard(&self) -> bool {
        self.old_output.is_some() && self.epoch == EpochSize::default()
    }

    /// Whether the output has appeared.
    pub fn is_committed(&self) -> bool {
        self.committed.is_some()
    }

    /// Holds what `logstep status` says of the finished job against what was announced.
    pub fn check_status(&self, status: &Status) {
        let (announced, _) = self.saved_work.latest();
        if status.state != State::Complete || status.saved_phases < announced {
            violation(format!("after {announced} phases and the commit, the status is {status:?}"));
        }
    }

    /// Judges an event.
    pub fn observe(&mut self, event: Event<'_>) {
        match event {
            Event::Stored(_, call, path) => self.stored(call, path),
            Event::Printed(pid, line) => self.printed(pid, line),
            Event::Exited(pid, exit)
                if processes::is_command(pid) && Some(pid) != self.log_reader =>
            {
                self.saved_work.note_return(machines::of(pid));
                if let Exit::Status(status) = exit {
                    self.exited(pid, status);
                }
            }
            _ => {}
        }
    }

    /// Judges what a power cut has left. It may undo a rename that nobody has been told of.
    pub fn after_power_cut(&mut self) {
        let is_there = server(|server| server.exists(OUTPUT.as_ref())) && !self.shows_old_output();
        if !is_there && !self.has_succeeded && !self.output_is_taken {
            self.committed = None;
        }
        self.check_output_is_unchanged();
    }

    /// Judges a run that has ended.
    pub fn conclude(&self) {
        self.check_output_is_unchanged();
        trace::count("attempts at tasks", attempts::all().len() as u64);
        let counted = Vec::from_iter(self.counted.values().copied());
        self.saved_work.conclude(self.tasks, &counted);
        leaving::conclude(&counted);
    }

    fn stored(&mut self, call: Call, path: &Path) {
        self.deliveries.observe(call, path);
        self.saved_work.durability.observe(call, path);
        if call == Call::Create {
            let kind = path.extension().and_then(|it| it.to_str());
            match kind {
                Some(kind @ ("spill" | "large" | "section")) => {
                    trace::count(&format!("{kind} files"), 1)
                }
                Some("part") => self.saved_work.note_part(path),
                _ => {}
            }
        }
        if call == Call::Sync && path.extension().is_some_and(|it| it == "manifest" || it == "pack")
        {
            for (path, bytes) in server(|server| server.read_all(path)) {
                self.saved_work.note_sync(&path, bytes);
            }
        }
        let is_joined = path.extension().is_some_and(|it| it == "joined" || it == "begun");
        if call == Call::Link && (is_joined || path.ancestors().any(fault::is_staging)) {
            self.saved_work.note_link(server(|server| server.hard_links(path, STATE.as_ref())));
        }
        if matches!(call, Call::Create | Call::Rename) && fault::is_staging(path) {
            self.saved_work.note_staging(path);
        }
        if call == Call::Rename && path.extension().is_some_and(|it| it == "withdrawn") {
            trace::count("seals withdrawn", 1);
            self.saved_work.note_withdrawal(path.with_extension("staging"));
        }
        if call == Call::Rename && path.extension().is_some_and(|it| it == "replaced") {
            (self.trash, self.is_burial_unsynced) = (Some(path.to_owned()), true);
        }
        self.is_burial_unsynced &= call != Call::Sync || Some(path) != Path::new(OUTPUT).parent();
        if call == Call::Create && self.is_burial_unsynced && path.parent() == self.trash.as_deref()
        {
            violation("the old output was changed while a power cut could still put it back");
        }
        let is_in_trash =
            path.ancestors().any(|it| it.extension().is_some_and(|it| it == "replaced"));
        if call == Call::Remove && is_in_trash && self.committed.is_none() {
            violation(format!("{} was deleted before the new output was there", path.display()));
        }
        if call == Call::Rename && path == OUTPUT {
            trace::count("outputs replaced", self.old_output.is_some().into());
            if self.committed.is_some() {
                violation("the output was committed twice");
            }
            self.inspect_output();
            cost::note_output();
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

    fn shows_old_output(&self) -> bool {
        let is_buried = |trash: &PathBuf| server(|server| server.exists(trash));
        !self.trash.as_ref().is_some_and(is_buried)
            && self.old_output == Some(server(|server| server.read_all(OUTPUT.as_ref())))
    }

    fn check_output_is_unchanged(&self) {
        if self.has_succeeded {
            crate::fault::straggler::put_back();
            self.deliveries.check_all_are_there();
        }
        if self.committed.is_none() && self.shows_old_output() {
            return;
        }
        let files = server(|server| server.read_all(OUTPUT.as_ref()));
        let expected = self.committed.as_ref().filter(|_| !self.output_is_taken);
        if files != expected.cloned().unwrap_or_default() {
            violation("the output has changed since it was committed");
        }
    }

    fn check_output_shows_on(&self, machine: MachineId) {
        let is_hidden = server(|server| server.is_cached_as_absent(machine, OUTPUT.as_ref()));
        if is_hidden && !self.output_is_taken && !excuses::allow_stale_name(machine) {
            violation(format!(
                "machine {machine} exited with status 0, and does not see the output"
            ));
        }
    }

    fn printed(&mut self, pid: Pid, line: &str) {
        if line.contains("remove the state folder") {
            violation(format!("the user is told to throw sound work away: {line}"));
        }
        if line.contains("--overwrite discards") && !line.contains("--seed was") {
            violation(format!("nothing has changed, and yet: {line}"));
        }
        // The engine gets past a stall by itself, which would hide a hang of its own making.
        // The reason for an exclusion may repeat a stall that has been judged here already.
        if line.contains("made no progress") {
            let is_repeated = line.contains(" is excluded") && self.has_stalled;
            trace::count("stalls", (!is_repeated).into());
            self.has_stalled = true;
            if !is_repeated && !excuses::allow_stall(line) {
                violation(format!("hang: nothing was held up there, and yet {line}"));
            }
        }
        if let Some(epoch) = line.strip_prefix("logstep: epoch ") {
            let (name, size) = epoch.split_once(": ").unwrap_or_default();
            let (number, view) = name.split_once(", view ").unwrap_or((name, ""));
            trace::count(if view.is_empty() { "epochs" } else { "revisions" }, 1);
            let [number, view, nodes] = [number, view, size]
                .map(|it| it.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or_default());
            // A host that wakes may announce an epoch that is long over.
            self.epoch = self.epoch.max(EpochSize { number, view, nodes });
        }
        if line.contains("this host is excluded") {
            trace::count("hosts excluded", 1);
            self.saved_work.note_exclusion(machines::of(pid));
        }
        if line.contains("went on without this host") {
            self.saved_work.note_left_out(machines::of(pid));
        }
        if line.contains("and will rejoin") {
            self.saved_work.note_return(machines::of(pid));
        }
        if let Some((phase, saved)) = announcement(line) {
            self.saved_work.note_announcement(phase, saved);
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
                self.check_output_shows_on(machine);
            }
            (STOPPED, _) if leaving::is_leaver(pid) || excuses::allow_stop() => {
                trace::count("commands that stopped", 1)
            }
            (1, Some(cause))
                if excuses::allow_failure(pid, &cause) || names_an_unlucky_task(&cause) =>
            {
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

/// Whether a failure's cause holds though its faults have passed: a task has gone wrong too often.
fn names_an_unlucky_task(cause: &str) -> bool {
    let is_named = |task: &TaskId| cause.contains(&format!("task {task} failed"));
    let is_unlucky = attempts::unlucky_tasks().iter().any(is_named);
    excuses::needed("a task that went wrong four times was given up", is_unlucky)
}

/// The phase and the saved tasks of a line such as `saved phase 3: 10 of 20 tasks`.
pub fn announcement(line: &str) -> Option<(u64, u64)> {
    let news = line.strip_prefix("logstep: ")?;
    let rest = news.strip_prefix("saved phase ").or(news.strip_prefix("going on from phase "))?;
    let (phase, tasks) = rest.split_once(": ")?;
    Some((phase.parse().ok()?, tasks.split_once(' ')?.0.parse().ok()?))
}
