//! Judges the stages of a shell's pipelines, by how the shell lays its pipes.
//!
//! For `a | b`, bash forks twice. One child makes the pipe its output with `dup2`, and the other its input.
//! For `b <(a)` and `a >(b)`, the shell itself moves one end to a high descriptor. The pipe of `$(a)` is
//! read where it is, so it never gets a reader in this sense, and `a` is not a stage.
//!
//! The last stage of a pipeline may fail if the command deals with that, as its [`Mark`](crate::Mark) says.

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

use super::tracee::Tracee;
use crate::{Fate, Fault, tree::RunningStage};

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
    last_stages: HashMap<i32, LastStage>,
    /// The processes whose last child to end has said "no" to a question.
    told_no: HashSet<i32>,
    /// The stages that have been started with no output at all.
    silent: HashSet<i32>,
    /// Those that the processes have inherited from logstep.
    outer: HashSet<PipeId>,
    failure: Option<Fault>,
}

struct LastStage {
    fate: Fate,
    /// If it has no mark, it is a stage only if another writes to this. It may be a here-document.
    input: Option<PipeId>,
    output: Option<PipeId>,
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
    /// Its partner has taken it as the input of a last stage, whose status is not known to be seen or tested.
    feeds_unseen_stage: bool,
    is_marked: bool,
    /// It is that of `>(...)`, so its reader is the stage.
    is_substituted: bool,
    /// A process has found that nobody reads it any more.
    is_broken: bool,
    /// How the process at one end has failed, until the other shows that it was a stage.
    failure: Option<Fault>,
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
                (pipe.partner, pipe.feeds_unseen_stage) = (Some(shell.0), to == 0);
                let last = LastStage { fate, input: Some(id), output: pipe_at(shell, 1) };
                self.last_stages.extend(
                    (to == 0 && !self.last_stages.contains_key(&shell.0))
                        .then_some((shell.0, last)),
                );
            }
            pipe.has_reader = true;
            to == 0 && pipe.is_substituted
        };
        if is_stage && !pipe.has_stage {
            (pipe.has_stage, pipe.shell) = (true, Some(shell.process_and_parent().1));
            self.stages.entry(shell.0).or_default().push(id);
            self.last_stages.remove(&shell.0);
        }
        if pipe.has_stage && pipe.has_reader {
            self.failure = self.failure.take().or(pipe.failure.take());
        }
    }

    /// For a marked one. That may be in another bash, to which a function has been exported.
    pub fn handle_early_stage(&mut self, stage: Tracee) {
        self.handle_duplicate(stage, 1, 1, Fate::Dropped);
        let output = pipe_at(stage, 1).and_then(|id| self.pipes.get_mut(&id));
        output.into_iter().for_each(|pipe| pipe.has_reader = true);
    }

    pub fn handle_last_stage(&mut self, stage: Tracee, fate: Fate) {
        let input = pipe_at(stage, 0).and_then(|id| self.pipes.get_mut(&id));
        if let Some(pipe) = input {
            // A second mark is that of a stage whose status a subshell repeats.
            pipe.feeds_unseen_stage &=
                pipe.partner == Some(stage.0) && fate != Fate::Tested && !pipe.is_marked;
            pipe.is_marked = true;
        }
        self.last_stages
            .insert(stage.0, LastStage { fate, input: None, output: pipe_at(stage, 1) });
    }

    /// For a subshell that ends as the last stage of its `parent` has.
    pub fn handle_status(&mut self, subshell: Tracee, parent: Option<i32>, fate: Fate) {
        if parent.is_some_and(|it| self.told_no.contains(&it)) {
            self.told_no.insert(subshell.0);
        }
        self.handle_last_stage(subshell, fate);
    }

    /// For a process that runs a new program.
    pub fn handle_exec(&mut self, process: Tracee) {
        if fs::read_link(process.entry("fd/1")).is_err() {
            self.silent.insert(process.0);
        }
    }

    /// For a thread that is about to get SIGPIPE for a descriptor. Says whether that is one of the task's own
    /// pipes, whose reader has left.
    pub fn handle_broken_pipe(&mut self, tracee: Tracee, descriptor: i32) -> bool {
        let file = tracee.entry(&format!("fd/{descriptor}"));
        let broken =
            pipe_or_fifo(&file).filter(|id| !self.outer.contains(id) && has_no_reader(&file));
        broken.inspect(|&id| self.pipes.entry(id).or_default().is_broken = true).is_some()
    }

    /// For a process that has ended. It `is_meant` to if the task has killed it.
    pub fn handle_end(
        &mut self,
        (process, parent): (i32, Option<i32>),
        program: &str,
        status: ExitStatus,
        is_meant: bool,
    ) {
        let (pipes, last) = (self.stages.remove(&process), self.last_stages.remove(&process));
        self.silent.remove(&process);
        let passes_it_on = self.told_no.remove(&process) && program == "bash";
        let says_no = status.code() == Some(1) && (passes_it_on || QUESTIONS.contains(&program));
        match parent {
            Some(parent) if says_no => drop(self.told_no.insert(parent)),
            _ => self.told_no.retain(|&it| Some(it) != parent),
        }
        if status.success() || is_meant {
            return;
        }
        let stage =
            if program == "bash" { "a stage".into() } else { format!("the stage `{program}`") };
        let fault = Fault::Stage { stage, status };
        let is_broken =
            |id| self.pipes.get(&id).is_some_and(|it| it.is_broken && !it.is_substituted);
        let mut failed =
            Vec::from_iter(pipes.into_iter().flatten().filter(|&id| !is_broken(id)).map(Some));
        let within = || parent.filter(|&it| self.runs_unseen_stage(Tracee(it)));
        let last = last.or_else(|| {
            Some(LastStage {
                fate: Fate::Asked,
                input: None,
                output: pipe_at(Tracee(within()?), 1),
            })
        });
        if let Some(LastStage { fate, input, output }) = last {
            let is_dealt_with = match fate {
                Fate::Dropped => false,
                Fate::Asked => says_no,
                Fate::Tested => true,
            };
            // Whether SIGPIPE is a fault is decided as for any process.
            let has_lost_reader =
                status.signal() == Some(libc::SIGPIPE) || output.is_some_and(is_broken);
            failed.extend((!is_dealt_with && !has_lost_reader).then_some(input));
        }
        for id in failed {
            let in_doubt = id
                .and_then(|id| self.pipes.get_mut(&id))
                .filter(|it| !(it.has_stage && it.has_reader));
            in_doubt
                .map_or(&mut self.failure, |pipe| &mut pipe.failure)
                .get_or_insert(fault.clone());
        }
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

    /// Whether a shell does so by itself, as under `lastpipe`. Nothing will show that stage's status, so each of
    /// its programs must succeed.
    fn runs_unseen_stage(&self, shell: Tracee) -> bool {
        let input = pipe_at(shell, 0).and_then(|id| self.pipes.get(&id));
        input.is_some_and(|it| it.feeds_unseen_stage && it.shell == Some(shell.0))
    }

    pub fn take_failure(&mut self) -> Option<Fault> {
        self.failure.take()
    }

    pub fn running_stages(&self) -> Vec<RunningStage> {
        let early = self.stages.iter().flat_map(|(&process, ids)| {
            let pipes = ids.iter().filter_map(|id| self.pipes.get(id)).filter(|it| it.has_reader);
            pipes.map(move |pipe| RunningStage { process, partner: pipe.partner })
        });
        let last = self.last_stages.keys().map(|&process| RunningStage { process, partner: None });
        early.chain(last).filter(|it| !self.silent.contains(&it.process)).collect()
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
