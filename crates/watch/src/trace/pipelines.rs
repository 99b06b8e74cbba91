//! Judges the stages of a shell's pipelines, by how the shell lays its pipes.
//!
//! For `a | b`, bash forks twice. One child makes the pipe its output with `dup2`, and the other its input.
//! For `b <(a)` and `a >(b)`, the shell itself moves one end to a high descriptor. The pipe of `$(a)` is
//! read where it is, so it never gets a reader in this sense, and `a` is not a stage.
//!
//! The last stage of a pipeline may fail if the command deals with that, as its [`Mark`](crate::Mark) says.
//! Under `lastpipe` the shell runs that stage itself, unless it is a program. Its status is then read as the shell
//! takes its own input back.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    os::unix::{
        fs::{FileTypeExt, MetadataExt, OpenOptionsExt},
        process::ExitStatusExt,
    },
    path::Path,
    process::ExitStatus,
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{last_status::LastStatuses, tracee::Tracee};
use crate::{Fate, Fault};

/// Scripts use the descriptors below this one, and the shell takes the others for itself.
const FIRST_HIGH_DESCRIPTOR: i32 = 10;

/// These programs say "no" by exiting with 1, and have another status for errors.
#[rustfmt::skip]
const QUESTIONS: &[&str] = &[
    "grep", "egrep", "fgrep", "zgrep", "bzgrep", "xzgrep", "zstdgrep", "rg", "cmp", "diff",
];

/// A pipe's inode.
type PipeId = u64;

#[derive(Default)]
pub struct Pipelines {
    pipes: HashMap<PipeId, Pipe>,
    /// Each running process that must succeed if its pipe has a reader, with that pipe.
    stages: HashMap<i32, Vec<PipeId>>,
    /// Those that each process is within, the innermost last.
    last_stages: HashMap<i32, Vec<LastStage>>,
    /// Those that a shell has just finished by itself.
    finished: HashMap<i32, LastStage>,
    last_statuses: LastStatuses,
    /// The processes whose last child to end has said "no" to a question.
    told_no: HashSet<i32>,
    /// Those that the processes have inherited from logstep.
    outer: HashSet<PipeId>,
    failure: Option<Fault>,
}

struct LastStage {
    fate: Fate,
    /// If it has no mark, it is a stage only if another writes to this. It may be a here-document.
    input: Option<PipeId>,
    output: Option<PipeId>,
    /// It has been left by `return`.
    has_returned: bool,
}

impl LastStage {
    fn new(process: Tracee, fate: Fate, input: Option<PipeId>) -> Self {
        Self { fate, input, output: pipe_at(process, 1), has_returned: false }
    }
}

#[derive(Default)]
struct Pipe {
    /// Whether a process has been made its stage. Later ones only inherit it, or are redirected to it.
    has_stage: bool,
    has_reader: bool,
    /// The process that has taken the other end than its stage.
    partner: Option<i32>,
    /// The shell that has started its stage.
    shell: Option<i32>,
    /// That of the last stage whose input it is, unless that has a mark.
    unmarked_fate: Option<Fate>,
    /// How that stage has failed, if its partner turns out to be the shell itself.
    failure_within_shell: Option<Fault>,
    /// It is that of `>(...)`, so its reader is the stage.
    is_substituted: bool,
    /// A process has found that nobody reads it any more.
    is_broken: bool,
    /// How the process at one end has failed, until the other shows that it was a stage.
    failure: Option<Fault>,
}

impl Pipe {
    fn take_proved_failure(&mut self) -> Option<Fault> {
        let within_shell = self.failure_within_shell.take_if(|_| self.shell == self.partner);
        self.failure.take_if(|_| self.has_stage && self.has_reader).or(within_shell)
    }
}

impl Pipelines {
    /// For the first process, before it has laid any pipe of its own.
    pub fn ignore_pipes_of(&mut self, first: Tracee) {
        let files = fs::read_dir(first.entry("fd")).into_iter().flatten().flatten();
        self.outer.extend(files.filter_map(|file| pipe_or_fifo(&file.path())));
    }

    /// For the shell or a fork of it that is about to call `dup2`. A last stage has this `fate`,
    /// unless a mark gives it another.
    pub fn handle_duplicate(&mut self, shell: Tracee, from: i32, to: i32, fate: Fate) {
        let Some(id) = pipe_at(shell, from).filter(|id| !self.outer.contains(id)) else { return };
        let pipe = self.pipes.entry(id).or_default();
        let is_stage = if is_write_end(&shell.entry(&format!("fd/{from}"))) {
            if to >= FIRST_HIGH_DESCRIPTOR && !pipe.has_stage && !pipe.is_substituted {
                (pipe.is_substituted, pipe.partner) = (true, Some(shell.0));
            }
            to == 1 && !pipe.is_substituted
        } else {
            if !pipe.has_reader && !pipe.is_substituted {
                (pipe.partner, pipe.unmarked_fate) = (Some(shell.0), (to == 0).then_some(fate));
                if to == 0 && self.last_stages.get(&shell.0).is_none_or(Vec::is_empty) {
                    self.last_stages.insert(shell.0, vec![LastStage::new(shell, fate, Some(id))]);
                }
            }
            pipe.has_reader = true;
            to == 0 && pipe.is_substituted
        };
        if is_stage && !pipe.has_stage {
            (pipe.has_stage, pipe.shell) = (true, Some(shell.process_and_parent().1));
            self.stages.entry(shell.0).or_default().push(id);
            self.last_stages.remove(&shell.0);
        }
        self.failure = self.failure.take().or(pipe.take_proved_failure());
    }

    /// For a marked one. That may be in another bash, to which a function has been exported.
    pub fn handle_early_stage(&mut self, stage: Tracee) {
        self.handle_duplicate(stage, 1, 1, Fate::Dropped);
        let output = pipe_at(stage, 1).and_then(|id| self.pipes.get_mut(&id));
        output.into_iter().for_each(|pipe| pipe.has_reader = true);
    }

    pub fn handle_last_stage(&mut self, stage: Tracee, fate: Fate) {
        let input = pipe_at(stage, 0);
        if let Some(pipe) = input.and_then(|id| self.pipes.get_mut(&id)) {
            pipe.unmarked_fate = None;
            let presumed = pipe.partner.and_then(|it| self.last_stages.get_mut(&it));
            presumed.into_iter().for_each(|all| all.retain(|it| it.input != input));
        }
        self.told_no.remove(&stage.0);
        self.last_stages.entry(stage.0).or_default().push(LastStage::new(stage, fate, None));
    }

    pub fn handle_return(&mut self, shell: Tracee) {
        let stage = self
            .last_stages
            .get_mut(&shell.0)
            .and_then(|all| all.iter_mut().rfind(|it| !it.has_returned));
        stage.into_iter().for_each(|it| it.has_returned = true);
    }

    /// For a shell that has run a marked last stage by itself. It has yet to note the status.
    pub fn handle_end_of_own_stage(&mut self, shell: Tracee) {
        let stage = self.last_stages.get_mut(&shell.0).and_then(Vec::pop);
        let stage = stage.filter(|it| !it.has_returned && it.fate != Fate::Tested);
        self.finished.extend(stage.map(|it| (shell.0, it)));
    }

    /// For a process that is about to close its input, or to take another `from` a descriptor. So does a shell
    /// after a last stage that it has run by itself.
    pub fn handle_new_input(&mut self, shell: Tracee, from: Option<i32>) {
        if let Some(stage) = self.finished.remove(&shell.0) {
            self.failure = self.failure.take().or(self.failure_of_own_stage(shell, &stage));
        } else if from >= Some(FIRST_HIGH_DESCRIPTOR)
            && let Some(id) = pipe_at(shell, 0)
            && let Some(&Pipe { unmarked_fate: Some(fate), partner, .. }) = self.pipes.get(&id)
            && partner == Some(shell.0)
        {
            let failure = self.failure_of_own_stage(shell, &LastStage::new(shell, fate, Some(id)));
            let pipe = self.pipes.entry(id).or_default();
            pipe.failure_within_shell = failure;
            self.failure = self.failure.take().or(pipe.take_proved_failure());
        }
    }

    fn failure_of_own_stage(&mut self, shell: Tracee, stage: &LastStage) -> Option<Fault> {
        let Some(code) = self.last_statuses.of(shell) else {
            let why = "this bash has no symbols, which hides how a stage ends unless you leave out `lastpipe`";
            return shell.program().map(|_| Fault::Unwatchable(why.into()));
        };
        let status = ExitStatus::from_raw(code.min(255) << 8);
        let says_no = code == 1 && self.told_no.contains(&shell.0);
        (code != 0 && !self.excuses(stage, status, says_no))
            .then(|| Fault::Stage { stage: "the last stage".into(), status })
    }

    /// Whether a last stage may end with a `status` of failure.
    fn excuses(&self, stage: &LastStage, status: ExitStatus, says_no: bool) -> bool {
        let is_dealt_with = match stage.fate {
            Fate::Dropped => false,
            Fate::Asked => says_no,
            Fate::Tested => true,
        };
        // Whether SIGPIPE is a fault is decided as for any process.
        is_dealt_with
            || status.signal() == Some(libc::SIGPIPE)
            || stage.output.is_some_and(|it| self.is_broken(it))
    }

    fn is_broken(&self, id: PipeId) -> bool {
        self.pipes.get(&id).is_some_and(|it| it.is_broken && !it.is_substituted)
    }

    /// For a thread that is about to get SIGPIPE for a descriptor. Says whether that is one of the task's own
    /// pipes, whose reader has left.
    pub fn handle_broken_pipe(&mut self, tracee: Tracee, descriptor: i32) -> bool {
        let file = tracee.entry(&format!("fd/{descriptor}"));
        let broken =
            pipe_or_fifo(&file).filter(|id| !self.outer.contains(id) && has_no_reader(&file));
        broken.inspect(|&id| self.pipes.entry(id).or_default().is_broken = true).is_some()
    }

    /// For a process that has ended. It `is_meant` to if the task has killed it. Gives whether it has said "no" to a question.
    pub fn handle_end(
        &mut self,
        (process, parent): (i32, Option<i32>),
        program: &str,
        status: ExitStatus,
        is_meant: bool,
    ) -> bool {
        let (pipes, last) = (self.stages.remove(&process), self.last_stages.remove(&process));
        let passes_it_on = self.told_no.remove(&process) && program == "bash";
        let says_no = status.code() == Some(1) && (passes_it_on || QUESTIONS.contains(&program));
        let feeds_another = |id| self.pipes.get(id).is_some_and(|it| it.has_reader);
        match parent {
            // It may end after the stage whose status counts.
            _ if pipes.iter().flatten().any(feeds_another) => {}
            Some(parent) if says_no => drop(self.told_no.insert(parent)),
            _ => self.told_no.retain(|&it| Some(it) != parent),
        }
        if status.success() || is_meant {
            return says_no;
        }
        let stage =
            if program == "bash" { "a stage".into() } else { format!("the stage `{program}`") };
        let fault = Fault::Stage { stage, status };
        let early = pipes.into_iter().flatten().filter(|&id| !self.is_broken(id)).map(Some);
        let last = last.iter().flatten().filter(|it| !self.excuses(it, status, says_no));
        let failed = Vec::from_iter(early.chain(last.map(|it| it.input)));
        for id in failed {
            let in_doubt = id
                .and_then(|id| self.pipes.get_mut(&id))
                .filter(|it| !(it.has_stage && it.has_reader));
            in_doubt
                .map_or(&mut self.failure, |pipe| &mut pipe.failure)
                .get_or_insert(fault.clone());
        }
        says_no
    }

    /// For a shell that tells of a command that has failed untested, in the `words` of [`STATUSES`](crate::STATUSES).
    /// That shows a last stage that has no mark, or no process of its own.
    pub fn judge_last_stage(&mut self, shell: Tracee, words: &str) {
        let words = Vec::from_iter(words.splitn(3, ' '));
        let [status, stages, start] = words[..] else { return };
        let (Ok(last @ 1..=255), Ok(2..)) = (status.parse::<i32>(), stages.parse::<u32>()) else {
            return;
        };
        // These two leave the statuses of an earlier pipeline.
        if ["((", "[["].contains(&start) {
            return;
        }
        let output = pipe_at(shell, 1).and_then(|id| self.pipes.get(&id));
        if !output.is_some_and(|pipe| pipe.is_broken) {
            let status = ExitStatus::from_raw(last << 8);
            self.failure.get_or_insert(Fault::Stage { stage: "the last stage".into(), status });
        }
    }

    pub fn take_failure(&mut self) -> Option<Fault> {
        self.failure.take()
    }
}

fn pipe_at(tracee: Tracee, descriptor: i32) -> Option<PipeId> {
    let link = fs::read_link(tracee.entry(&format!("fd/{descriptor}"))).ok()?;
    link.to_str()?.strip_prefix("pipe:[")?.strip_suffix(']')?.parse().ok()
}

fn pipe_or_fifo(link: &Path) -> Option<PipeId> {
    fs::metadata(link).ok().filter(|it| it.file_type().is_fifo()).map(|it| it.ino())
}

/// The mode of a descriptor's link in `/proc` says how it is open.
fn is_write_end(link: &Path) -> bool {
    fs::symlink_metadata(link).is_ok_and(|it| it.mode() & libc::S_IRUSR == 0)
}

fn has_no_reader(link: &Path) -> bool {
    match File::options().write(true).custom_flags(libc::O_NONBLOCK).open(link) {
        Ok(pipe) => {
            let mut polled = [PollFd::new(&pipe, PollFlags::OUT)];
            _ = poll(&mut polled, Some(&Timespec::default()));
            polled[0].revents().contains(PollFlags::ERR)
        }
        // That is how a named pipe says it.
        Err(error) => error.raw_os_error() == Some(libc::ENXIO),
    }
}
