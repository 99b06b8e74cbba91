//! Observes what a user's processes use, and how they end.
//!
//! A [`Watcher`] traces one tree of processes with `ptrace`. A seccomp filter lets all system calls
//! pass at full speed, but for the few that take a path, list a folder, send a signal or lay a pipe.
//! So it sees into any program, in any language, and changes nothing in that.
//!
//! A *fence* keeps the processes of a task from changing anything but its own folders. It answers two questions about an attempt: which version of each shared path it has
//! [used](Watcher::take_uses), and whether any of its processes has met a [`Fault`]. The engine holds
//! all attempts to one version of each path. See `journal/watching-jobs.md` for the reasons.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]
// The tracer is for x86-64 alone, and much of the rest serves only it.
#![cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]

mod fault;
mod fence;
mod folders;
mod interim;
mod mark;
mod paths;
#[cfg(target_arch = "x86_64")]
mod trace;
mod tree;

use std::{
    ffi::OsString,
    io::{self, Read, Write},
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::process::CommandExt,
    },
    path::{Path, PathBuf},
    process::{Command, ExitStatus, Stdio},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context as _, Result};
use logstep_api::{Change, Context, Use};

pub use crate::{
    fault::Fault,
    fence::Wording,
    folders::{Folders, is_database},
    interim::Interim,
    mark::{Background, Fate, Mark, Marker, Role},
    paths::observer::{Act, Observer, Touch, interrupt},
};
use crate::{fence::Fence, paths::Paths, tree::Tree};

/// A watched process that looks for this path is let go, so that another watcher can attach to it.
/// Until one has, each call of the process that the filter stops fails with `ENOSYS`.
pub const RELEASE: &str = "/.logstep/release";

/// A bash that looks for this path has its pipelines judged from then on, and so have its subshells.
pub const SHELL: &str = "/.logstep/shell";

/// Such a shell looks for a path that starts with this, to say that a command has failed and that nothing
/// tests its status. It goes on with `$? ${#PIPESTATUS[@]} ${BASH_COMMAND:0:2}`.
pub const STATUSES: &str = "/.logstep/statuses ";

/// It looks for this to say that `wait` has returned. It goes on with the status, the first argument and the last.
pub const AWAITED: &str = "/.logstep/awaited ";

/// To `access`, this path with the id of a thread or a process after it is there if that has changed something in the
/// folder for the attempt's files.
pub const HAS_WRITTEN: &str = "/.logstep/has-written ";

/// A shell reads the text for an `eval` by this name of its descriptor 47, and gets it with marks. The descriptor
/// holds a line of `#` and the last status, and then the text between two spaces, and a line end.
pub const EVALUATED: &str = "/dev/fd/././47";

/// How a job that runs the user's code is held to one version of what that code uses.
#[derive(clap::Args, Clone, Debug, Default)]
#[group(id = "watching")]
pub struct Options {
    // Gains a job that runs where ptrace is forbidden or is needed by the task itself, and programs that
    // look at very many paths run up to ten times as fast. Off, because an edited file or a killed
    // process can then go unnoticed. Turn it on if the job asks for it. See journal/watching-jobs.md.
    /// Do not watch the job's processes, where they cannot be traced. Only the inputs, the shared files
    /// and the commands themselves are then compared: this is your word that nothing else changes, and
    /// that tasks write only in their own folders
    #[arg(long)]
    pub unwatched: bool,

    /// A variable that may differ between hosts and launches. The others keep the values that the job
    /// began with
    #[arg(long, value_name = "NAME")]
    pub host_var: Vec<String>,

    /// A file or folder that tasks may change, and that may differ between hosts and launches. Nothing
    /// there is compared or promised: a task may run twice, or be killed half-way
    #[arg(long, value_name = "PATH")]
    pub host_path: Vec<PathBuf>,
}

/// Is asked before a process changes a shared path, which is given without links in its folders. The
/// process waits for the answer. An error with an `errno` is what its call then gets. Any other is a
/// [`Fault`] too.
pub type Gate = Box<dyn FnMut(&Path, Change) -> io::Result<()> + Send>;

/// What a [`Watcher`] looks for.
pub struct Rules {
    /// Which paths it reports.
    pub folders: Folders,
    /// Who is told of changes. Behind a fence, those are the ones in host paths.
    pub gate: Option<Gate>,
    /// Set if the processes may change nothing but their attempt's own folders.
    pub fence: Option<Wording>,
}

/// Watches a process and all that it starts, on a thread of its own.
///
/// They all die with the process that watches them, which must never wait for "any child". Dropping
/// this leaves them running.
pub struct Watcher {
    pid: u32,
    tree: Arc<Tree>,
}

impl Rules {
    /// For processes that may change anything.
    pub fn new(folders: Folders) -> Self {
        Self { folders, gate: None, fence: None }
    }

    /// For processes that work for calls of a job. See [`Watcher::begin_attempt`].
    pub fn fenced(folders: Folders, wording: Wording) -> Self {
        Self { fence: Some(wording), ..Self::new(folders) }
    }
}

impl Watcher {
    /// Starts to watch a process that has one thread, and does nothing of note until it is told to.
    ///
    /// It must descend from this process, or have named it with `PR_SET_PTRACER`. If it is a child, the
    /// watcher reaps it.
    pub fn attach(pid: u32, mut rules: Rules) -> Result<Self> {
        let fence = rules.fence.map(|it| Fence::new(rules.folders.clone(), it, rules.gate.take()));
        let tree = Arc::new(Tree::new(Paths::new(rules), fence));
        let (theirs, (report, outcome)) = (Arc::clone(&tree), mpsc::channel());
        thread::Builder::new()
            .name("watcher".into())
            .spawn(move || trace::run(pid.cast_signed(), &theirs, &report))
            .context("cannot start a thread")?;
        outcome.recv().context("the watcher has died")??;
        Ok(Self { pid, tree })
    }

    /// Starts a command under watch, with these as its standard input, output and error. It inherits any
    /// that is `None`. If the program cannot be run, the process says so and exits with 127.
    ///
    /// This forks, which is slow in a large process.
    #[allow(unsafe_code)]
    pub fn spawn(
        mut command: Command,
        streams: [Option<OwnedFd>; 3],
        rules: Rules,
    ) -> Result<Self> {
        let [stdin, stdout, stderr] = streams.map(|it| it.map_or_else(Stdio::inherit, Stdio::from));
        command.stdin(stdin).stdout(stdout).stderr(stderr);
        let ((mut pids, mut their_pid), (mut their_leave, mut leave)) = (io::pipe()?, io::pipe()?);
        // The library would wait for a child whose exec has failed, and so take its stops from the watcher.
        let mut fork = Command::new(command.get_program());
        let inherited = leave.as_raw_fd();
        let run_once_watched = move || {
            // Otherwise it would wait for ever, should this process die.
            // SAFETY: the fork never uses or drops its copy.
            unsafe { libc::close(inherited) };
            let mut is_watched = [0];
            their_pid.write_all(&std::process::id().to_le_bytes())?;
            their_leave.read_exact(&mut is_watched)?;
            if is_watched == [1] {
                let error = command.exec();
                let message = format!("cannot run {}: {error}\n", command.get_program().display());
                _ = rustix::io::write(rustix::stdio::stderr(), message.as_bytes());
                // SAFETY: it runs none of the parent's handlers.
                unsafe { libc::_exit(127) }
            }
            Err(io::ErrorKind::PermissionDenied.into())
        };
        // SAFETY: it takes no lock but the allocator's, which the C library makes safe across a fork, and
        // that for reading the environment, which the fork was made under.
        unsafe { fork.pre_exec(run_once_watched) };
        thread::scope(|scope| {
            let attaching = scope.spawn(move || {
                let mut pid = [0; 4];
                pids.read_exact(&mut pid).ok()?;
                let watcher = Self::attach(u32::from_le_bytes(pid), rules);
                leave.write_all(&[watcher.is_ok().into()]).ok()?;
                Some(watcher)
            });
            let started = fork.spawn();
            drop(fork);
            let watcher = attaching.join().ok().flatten().transpose()?;
            started.context("cannot start a process")?;
            watcher.context("a process has died as it started")
        })
    }

    /// The id of the first process.
    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Says that the processes are a job's script, which runs again in each launch and has no table in
    /// the engine. Its uses then leave out all that is the host's own.
    pub fn take_for_script(&self) {
        self.tree.paths().is_script = true;
    }

    /// Has a shell run what `mark` makes of each file that it [sources](Role::Source), and of `$BASH_ENV`.
    pub fn mark_sourced_files_with(&self, mark: Marker, start_up: Option<OsString>) {
        _ = self.tree.mark_sourced.set((mark, start_up));
    }

    /// From now on, every call on a shared path is put to an observer, even during a pause.
    pub fn observe(&self, observer: Observer) {
        _ = self.tree.observer.set(observer);
    }

    /// From now on, a function is given the status of the first process before its parent is, which may then kill all
    /// that it has left.
    pub fn at_exit(&self, call: impl Fn(i32) + Send + Sync + 'static) {
        _ = self.tree.at_exit.set(Box::new(call));
    }

    /// What the processes have open, without links.
    pub fn held_files(&self) -> Result<std::collections::HashSet<PathBuf>> {
        let threads = Vec::from_iter(self.tree.state().threads.iter().copied());
        paths::files_held_by(&threads)
    }

    /// From now on, it takes no notice of these threads' paths, nor of those of what they start. While there
    /// are any, it notices only what the others read.
    pub fn pause(&self, threads: &[u32]) {
        self.tree.paths().refreshed.clear();
        *self.tree.paused() = threads.to_owned();
    }

    /// From now on, it takes no notice of these files, or of these folders and all below them.
    pub fn ignore(&self, paths: &[PathBuf]) {
        paths.iter().for_each(|path| self.tree.paths().ignore(path));
    }

    /// From now on, these are host paths, of which it only tells an observer what is [changed](Act::Unshared).
    pub fn add_host_paths(&self, paths: &[PathBuf]) {
        self.tree.paths().add_host_paths(paths);
    }

    /// From now on, this folder [is shared](Folders::sharing).
    pub fn share(&self, folder: &Path) {
        self.tree.paths().share(folder);
    }

    /// Says that fenced processes now work for an attempt of this call, and may write in its folders.
    pub fn begin_attempt(&self, cx: &Context) -> Result<()> {
        self.tree.state().writers.clear();
        self.tree.fence().map_or(Ok(()), |mut fence| fence.begin_attempt(cx))
    }

    /// What may explain why an attempt has failed by itself, in a sentence or two.
    pub fn hint(&self) -> Option<String> {
        let hint = self.tree.fence.as_ref()?.try_lock().ok()?.hint();
        hint.filter(|_| !matches!(self.fault(), Some(Fault::Fenced { .. })))
    }

    /// All the processes but the first, each with its name.
    pub fn other_processes(&self) -> Vec<(u32, String)> {
        self.tree.processes().into_iter().filter(|it| it.0 != self.pid).collect()
    }

    /// Whether all the processes have ended.
    pub fn has_ended(&self) -> bool {
        self.tree.state().threads.is_empty()
    }

    /// Says that an attempt has ended, and does not count unless it has been [taken](Self::take).
    pub fn end_attempt(&self) {
        self.tree.end_attempt();
    }

    /// Says that the attempt's work is done. Whatever its processes have failed to make up for is now a [`Fault`].
    pub fn conclude(&self) {
        let first = self.tree.state().doubts.pop_first();
        first.into_iter().for_each(|(_, fault)| self.tree.note_fault(fault));
    }

    /// What an attempt has used, unless it does not count. It may wait for storage.
    pub fn take(&self) -> Result<Vec<Use>> {
        self.conclude();
        self.fault().map_or(Ok(()), Err)?;
        let uses = self.take_uses()?;
        self.tree.handle_success().map(|()| uses)
    }

    /// The versions of all shared paths that have been used since this was last asked, and of the files
    /// that are still open. A path that has changed meanwhile comes twice.
    pub fn take_uses(&self) -> Result<Vec<Use>> {
        self.tree.take_uses()
    }

    /// The first thing that has happened for which the processes' work does not count.
    pub fn fault(&self) -> Option<Fault> {
        self.tree.state().fault.clone()
    }

    /// Kills the processes if they can be run again on parts of their input, with nothing done twice or by halves, and
    /// says whether it has.
    pub fn kill_if_repeatable(&self) -> bool {
        self.tree.state().kill_if_repeatable()
    }

    /// Whether a process takes its signals in a way that the watcher cannot see, as by `sigwait`.
    pub fn may_miss_signals(&self) -> bool {
        self.tree.state().may_miss_signals
    }

    /// Whether a process has tried to trace another, as gdb and strace do, which fails under watch.
    pub fn has_met_tracer(&self) -> bool {
        self.tree.state().has_met_tracer
    }

    /// How the first process has ended, once it has.
    pub fn status(&self) -> Option<ExitStatus> {
        self.wait(Duration::ZERO)
    }

    /// Waits for the [status](Self::status), up to a limit.
    pub fn wait(&self, limit: Duration) -> Option<ExitStatus> {
        self.tree.wait_until(limit, |state| state.status.is_some()).status
    }

    /// Kills all the processes. They need no more time than the system call that each is in.
    pub fn kill(&self) {
        self.tree.state().kill();
    }

    /// Kills all but the first.
    pub fn kill_descendants(&self) {
        self.tree.kill_all_but(self.pid);
    }

    /// Waits until all the processes have ended, up to a limit.
    pub fn await_end(&self, limit: Duration) {
        drop(self.tree.wait_until(limit, |state| state.threads.is_empty()));
    }
}

/// The variables that name the folders of a call's attempt.
pub fn variables(cx: &Context, is_watched: bool) -> Result<[(&'static str, PathBuf); 2]> {
    Ok([("LOGSTEP_OUT", out_dir(cx, is_watched)?), ("TMPDIR", cx.temp_dir()?)])
}

/// The first of those. If the attempt `is_watched`, the fence makes it once it is used.
pub fn out_dir(cx: &Context, is_watched: bool) -> Result<PathBuf> {
    if is_watched { Ok(cx.folders()?.name_of_out().to_owned()) } else { cx.out_dir() }
}

/// Whether two processes are known to have one memory, as a parent has with its child from `vfork` to `exec`.
#[allow(unsafe_code)]
pub fn share_memory(one: u32, other: u32) -> bool {
    const KCMP_VM: libc::c_int = 1;
    // SAFETY: it takes and gives only numbers.
    unsafe { libc::syscall(libc::SYS_kcmp, one, other, KCMP_VM, 0usize, 0usize) == 0 }
}

/// Fails if processes cannot be watched on this host.
pub fn check() -> Result<()> {
    // A trial's process may be killed like any other, whereas a ban refuses every one.
    try_watching().or_else(|_| try_watching())
}

fn try_watching() -> Result<()> {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", ":"]).env_clear();
    let rules = Rules::new(Folders::new(&[])?);
    let watcher = Watcher::spawn(command, [None, None, None], rules)?;
    watcher.await_end(Duration::MAX);
    watcher.fault().map_or(Ok(()), |fault| Err(fault.into()))
}

#[cfg(not(target_arch = "x86_64"))]
mod trace {
    use super::*;

    pub fn run(_: i32, _: &Tree, report: &mpsc::Sender<Result<(), Fault>>) {
        _ = report.send(Err(Fault::Unwatchable("this is not an x86-64 processor".into())));
    }
}
