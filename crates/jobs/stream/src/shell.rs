//! Runs a user's command as a filter.
//!
//! One thread polls all three of its pipes, so neither side can wait for the other for ever, and a
//! cancellation is seen even while the command is silent.

mod alone;
mod lingering;
mod reducing;

use std::{
    ffi::{OsStr, OsString},
    fmt::Display,
    io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, bail, ensure};
use logstep_api::{Context, CpuWatch, TaskId, Use};
use logstep_io::process::{has_had_stop_signal, spawn};
use logstep_watch::{Fault, Folders, Interim, Rules, Watcher, Wording};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::{Errno, ioctl_fionbio},
    pipe::fcntl_setpipe_size,
};

use self::{lingering::Lingering, reducing::Intake};
use crate::{
    Sink,
    bash::Bash,
    buffer_bytes,
    inherited::{StandIn, Withheld},
    marks::marked,
    memory::Sampler,
    warden::Ward,
};

/// Four times the default. More would use up an ordinary user's allowance on a host with many cores.
const PIPE_BYTES: usize = 256 << 10;
const STDERR_SHOWN_BYTES: usize = 2 << 10;

/// So much of it goes into the log.
const STDERR_KEPT_BYTES: usize = 16 << 10;
/// How late a cancellation or an exit may be noticed.
const LONGEST_WAIT: Duration = Duration::from_millis(50);
const SHORTEST_WAIT: Duration = Duration::from_micros(50);

/// A scheduler signals one process after another, so a command may get its signal before the node does.
/// The node waits for its own for a twentieth of the command's time, within these limits.
const LEAST_SIGNAL_LAG: Duration = Duration::from_millis(10);
const MOST_SIGNAL_LAG: Duration = Duration::from_millis(200);
/// How long a node that is stopping may take to cancel its calls.
const STOPPING: Duration = Duration::from_secs(10);

const GREP_HINT: &str = "\ngrep exits with 1 when it finds nothing. To allow that, write \
    `{ grep PATTERN || test $? = 1; }`, or `{ grep PATTERN || true; }` to allow its errors too.";
const PIPEFAIL_HINT: &str = "\nUnder pipefail, bash fails a pipeline whose last stage has had enough, as \
    `head` has. Leave that option out: logstep checks every stage by itself.";
const EVAL_HINT: &str = "\nIn an `eval` within quoted code, logstep cannot see an `if` or a `||` \
    after a pipeline. Deal with the failure within the stage, as in `a | { b || c; }`.";
const AND_HINT: &str = "\n`&&` excuses only the \"no\" of grep, cmp or diff. If another program's status is an \
    answer too, write `if a | b; then c; fi`.";
const TRACER_HINT: &str = "\nA program has tried to trace another, as gdb, strace and LeakSanitizer do, \
    and logstep is tracing both. Give --unwatched to allow that.";

/// A command has failed by itself.
#[derive(Debug, derive_more::Display)]
#[display("{message}")]
pub struct Failed {
    message: String,
    /// The exit status that shows it, if one does.
    pub code: Option<i32>,
}

impl std::error::Error for Failed {}

/// A command that is yet to start.
#[derive(Clone, Copy)]
pub struct Shell<'a> {
    option: &'static str,
    script: &'a str,
    bash: &'a Bash,
    task: Option<TaskId>,
    input: Option<&'a Path>,
    key: Option<&'a OsStr>,
    variables: &'a [(&'a str, OsString)],
    provided: &'a [PathBuf],
    cx: &'a Context,
}

impl<'a> Shell<'a> {
    /// The script that was given to `option`.
    pub fn new(option: &'static str, script: &'a str, bash: &'a Bash, cx: &'a Context) -> Self {
        Self {
            option,
            script,
            bash,
            task: None,
            input: None,
            key: None,
            variables: &[],
            provided: &[],
            cx,
        }
    }

    pub fn task(self, task: TaskId) -> Self {
        Self { task: Some(task), ..self }
    }

    /// Names the file that its input is. It may read that instead.
    pub fn input(self, input: Option<&'a Path>) -> Self {
        Self { input, ..self }
    }

    /// Names the key whose values its input is.
    pub fn key(self, key: &'a OsStr) -> Self {
        Self { key: Some(key), ..self }
    }

    /// Gives it more `variables`, and some paths that the job has `provided`, which are not compared.
    pub fn with(self, variables: &'a [(&'a str, OsString)], provided: &'a [PathBuf]) -> Self {
        Self { variables, provided, ..self }
    }

    /// Feeds the command what `source` yields, and gives its output to `sink`. It succeeds when it has
    /// exited with 0 and its last process has ended, whether or not it has read its input, unless the watcher
    /// has found a fault or the engine a second version of a path. The source goes on to its end in any
    /// case.
    pub fn filter(self, source: impl FnOnce(Sink) -> Result<()>, sink: Sink) -> Result<()> {
        let mut running = self.start(sink)?;
        source(&mut |bytes| running.feed(bytes))?;
        running.finish()
    }

    fn start(self, sink: Sink<'a>) -> Result<Running<'a>> {
        let option = self.option;
        let mut running =
            self.spawn(sink).with_context(|| format!("cannot start `bash` for {option}"))?;
        if let Some(watcher) = running.child.watcher() {
            watcher.begin_attempt(running.shell.cx)?;
            watcher.mark_sourced_files_with(marked, running.shell.bash.start_up.clone());
        }
        running.feed(b"\n")?;
        Ok(running)
    }

    fn spawn(self, sink: Sink<'a>) -> Result<Running<'a>> {
        let (their_stdin, stdin) = io::pipe()?;
        let (stdout, their_stdout) = io::pipe()?;
        let (stderr, their_stderr) = io::pipe()?;
        ioctl_fionbio(&stdin, true)?;
        ioctl_fionbio(&stdout, true)?;
        ioctl_fionbio(&stderr, true)?;
        // A refusal only costs speed.
        let _ = fcntl_setpipe_size(&stdin, PIPE_BYTES);
        let _ = fcntl_setpipe_size(&stdout, PIPE_BYTES);

        let stand_ins = self.bash.withheld.iter().map(Withheld::stand_in);
        let stand_ins = stand_ins.collect::<io::Result<Vec<_>>>()?;
        let mut command = self.bash.command(self.script, &stand_ins);
        let own @ [_, (_, temp)] = &logstep_watch::variables(self.cx, self.bash.folders.is_some())?;
        command.envs(own.clone()).envs(self.bash.aliases_of_tmpdir().map(|name| (name, temp)));
        command.envs(self.task.map(|task| ("LOGSTEP_TASK", task.to_string())));
        command.envs(self.input.map(|path| ("LOGSTEP_INPUT", path)));
        command.envs(self.key.map(|key| ("LOGSTEP_KEY", key)));
        command.envs(self.variables.iter().cloned());
        // The engine has its own record of the input.
        let folders = self.bash.folders.clone().map(|folders| folders.skipping(self.input));
        let provide = |folders: Folders, path: &PathBuf| folders.with_system(path);
        let folders = folders.map(|folders| self.provided.iter().fold(folders, provide));
        let rules = folders.map(|it| Rules::fenced(it, Wording::default()));
        let streams = [their_stdin.into(), their_stdout.into(), their_stderr.into()];
        let child = self.cx.await_storage(|| spawn(command, streams.map(Some)))?;
        Ok(Running {
            pid: child.id(),
            memory: Sampler::new(child.id()),
            cpu: CpuWatch::new(child.id()),
            child: Ward::new(child, rules, self.cx)?,
            stand_ins,
            lingering: None,
            interim: Interim::default(),
            started: Instant::now(),
            exited: false,
            has_succeeded: false,
            stdin: Some(stdin),
            stdout: Some(stdout),
            stderr: Some(stderr),
            stderr_end: Vec::new(),
            buffer: vec![0; buffer_bytes(self.cx).min(PIPE_BYTES)],
            exit_wait: SHORTEST_WAIT,
            last_write: Instant::now(),
            intake: Intake::new(),
            uses: None,
            shell: self,
            sink,
        })
    }
}

/// A started command. Each pipe is dropped when it ends. Dropping the whole kills what is left of it.
struct Running<'a> {
    shell: Shell<'a>,
    sink: Sink<'a>,
    child: Arc<Ward>,
    /// The shell's.
    pid: u32,
    stand_ins: Vec<StandIn<'a>>,
    memory: Sampler,
    cpu: CpuWatch,
    /// Once the shell has exited, unless it was the last process.
    lingering: Option<Lingering>,
    interim: Interim,
    started: Instant,
    exited: bool,
    has_succeeded: bool,
    stdin: Option<PipeWriter>,
    stdout: Option<PipeReader>,
    stderr: Option<PipeReader>,
    stderr_end: Vec<u8>,
    buffer: Vec<u8>,
    /// How long to wait next for an exit that should follow the end of the output.
    exit_wait: Duration,
    last_write: Instant,
    intake: Intake,
    /// What it has used, if that is wanted.
    uses: Option<Vec<Use>>,
}

/// What a turn waits for, besides the command's output.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaited {
    /// In the pipe of its input.
    Room,
    /// Of what is in that pipe. No event tells of it.
    Reading,
    Exit,
}

impl Running<'_> {
    fn feed(&mut self, mut bytes: &[u8]) -> Result<()> {
        // Storage may have held these bytes up for so long that another attempt has begun.
        ensure!(!self.shell.cx.is_cancelled(), "cancelled");
        while let Some(stdin) = &mut self.stdin
            && !bytes.is_empty()
        {
            match stdin.write(bytes) {
                Ok(written) => {
                    (bytes, self.last_write) = (&bytes[written..], Instant::now());
                    self.intake.fed += written as u64;
                }
                Err(error) if try_again(&error) && !self.is_done() => {
                    self.turn(Awaited::Room)?;
                    self.end_if_due()?;
                }
                // It wants no more. Learn now, not after the rest of the input, whether it failed.
                Err(error) if try_again(&error) || error.kind() == ErrorKind::BrokenPipe => {
                    self.finish()?;
                }
                Err(error) => return Err(error).context("cannot write to a command"),
            }
        }
        // The command has ended well, and is not to time out while the rest of its input is read.
        if self.stdin.is_none() {
            self.shell.cx.restart_timeout();
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<()> {
        self.finish_with(|_| Ok(()))
    }

    /// The same, with a `check` after each turn.
    fn finish_with(&mut self, mut check: impl FnMut(&mut Self) -> Result<()>) -> Result<()> {
        // At the end of its input, a command may write a file that another attempt has made by now.
        ensure!(!self.shell.cx.is_cancelled(), "cancelled");
        let was_running = self.stdin.take().is_some();
        while !self.is_done() {
            self.turn(Awaited::Exit)?;
            check(self)?;
        }
        self.drain_stderr()?;
        if !was_running {
            return Ok(());
        }
        self.child.watcher().inspect(|it| it.conclude());
        self.check_for_fault()?;
        self.check_not_cut_short(self.child.watcher().is_none_or(Watcher::may_miss_signals))?;
        let option = self.shell.option;
        self.check_uses()
            .with_context(|| format!("the work of the {option} command does not count"))?;
        self.has_succeeded = true;
        Ok(())
    }

    fn check_uses(&mut self) -> Result<()> {
        let Shell { bash, cx, .. } = self.shell;
        cx.await_storage(|| bash.shared.iter().try_for_each(|name| cx.check_shared_file(name)))?;
        let Some(watcher) = self.child.watcher() else { return Ok(()) };
        let uses = cx.await_storage(|| watcher.take())?;
        self.uses.iter_mut().for_each(|kept| kept.clone_from(&uses));
        cx.note_uses(uses)
    }

    /// A scheduler signals every process. A command may catch that, and exit with 0 before it has done its
    /// work. If the command `may_be_signalled`, the node's own signal gets the time to come.
    fn check_not_cut_short(&self, may_be_signalled: bool) -> Result<()> {
        if may_be_signalled {
            thread::sleep((self.started.elapsed() / 20).clamp(LEAST_SIGNAL_LAG, MOST_SIGNAL_LAG));
        }
        if !has_had_stop_signal() {
            return Ok(());
        }
        // A call that fails only once it is cancelled is not held against its task or its host.
        let deadline = Instant::now() + STOPPING;
        let cx = self.shell.cx;
        let is_excused = || cx.is_cancelled() || cx.stint().is_some_and(|it| it.is_job_stopping());
        while !is_excused() && Instant::now() < deadline {
            thread::sleep(LONGEST_WAIT);
        }
        bail!("a signal to stop may have cut the {} command short", self.shell.option)
    }

    fn is_done(&self) -> bool {
        // Without a watcher, only a copy of its stderr shows the processes that it has left.
        let has_ended = || self.child.watcher().map_or(self.stderr.is_none(), Watcher::has_ended);
        self.exited && self.stdout.is_none() && has_ended()
    }

    /// Waits a short while for something to happen, and deals with it.
    fn turn(&mut self, awaited: Awaited) -> Result<()> {
        self.wait(awaited).context("cannot wait for a command")?;
        ensure!(!self.shell.cx.is_cancelled(), "cancelled");
        let output = read(&mut self.stdout, &mut self.buffer)?;
        let has_written = !output.is_empty();
        self.intake.has_written |= has_written;
        (self.sink)(output)?;
        self.read_stderr()?;
        self.check_for_fault()?;
        self.note_reading()?;
        match self.exited {
            true => self.check_lingering(has_written)?,
            false => self.cpu.poll(self.shell.cx),
        }
        self.interim.poll(self.child.watcher(), self.shell.cx);
        if let Some(bytes) = self.memory.poll().filter(|_| !self.exited) {
            self.shell.cx.note_command_memory(bytes);
        }
        // A stage in the background may come to light after its shell has exited.
        let status = self.child.try_wait()?;
        self.exited = status.is_some();
        if let Some(status) = status.filter(|status| !status.success()) {
            // It may be the warden that has killed it.
            ensure!(!self.shell.cx.is_cancelled(), "cancelled");
            self.check_for_fault()?;
            return self.fail(&status, status.code());
        }
        self.check_for_overrun()
    }

    fn wait(&mut self, awaited: Awaited) -> io::Result<()> {
        let mut limit = LONGEST_WAIT;
        if awaited == Awaited::Reading {
            limit = (self.last_write.elapsed() / 4).clamp(SHORTEST_WAIT, LONGEST_WAIT);
        } else if self.stdout.is_none() {
            limit = self.exit_wait;
            self.exit_wait = LONGEST_WAIT.min(limit * 2);
        }
        if let Some(watcher) = self
            .child
            .watcher()
            .filter(|_| self.stdin.is_none() && self.stdout.is_none() && self.stderr.is_none())
        {
            if self.exited {
                watcher.await_end(LONGEST_WAIT)
            } else {
                _ = watcher.wait(LONGEST_WAIT)
            }
            return Ok(());
        }
        let outputs = [&self.stdout, &self.stderr].into_iter().flatten();
        let mut pipes: Vec<_> = outputs.map(|pipe| PollFd::new(pipe, PollFlags::IN)).collect();
        let stdin = self.stdin.iter().filter(|_| awaited == Awaited::Room);
        pipes.extend(stdin.map(|pipe| PollFd::new(pipe, PollFlags::OUT)));
        match poll(&mut pipes, Some(&Timespec::try_from(limit).map_err(io::Error::other)?)) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns how many bytes came.
    fn read_stderr(&mut self) -> Result<usize> {
        let bytes = read(&mut self.stderr, &mut self.buffer)?;
        self.stderr_end.extend_from_slice(bytes);
        self.stderr_end.drain(..self.stderr_end.len().saturating_sub(STDERR_KEPT_BYTES));
        Ok(bytes.len())
    }

    fn drain_stderr(&mut self) -> Result<()> {
        // All that the command wrote is in the pipe by now, but a child of its may never stop.
        let mut left = PIPE_BYTES;
        while let bytes @ 1.. = self.read_stderr()?
            && bytes < left
        {
            left -= bytes;
        }
        Ok(())
    }

    fn check_for_fault(&mut self) -> Result<()> {
        if let Some(refusal) = self.stand_ins.iter().find_map(|it| it.refusal().transpose()) {
            return self.fail(&refusal?, None);
        }
        let Some(fault) = self.child.watcher().and_then(Watcher::fault) else { return Ok(()) };
        if let Fault::Signalled { .. } = fault {
            self.check_not_cut_short(true)?;
        }
        let code = if let Fault::Stage { status, .. } = fault { status.code() } else { None };
        let failed = self.fail(&fault, code);
        failed.map_err(|error| fault.attribute(error))
    }

    fn fail(&mut self, how: &dyn Display, code: Option<i32>) -> Result<()> {
        // Don't wait for the pipes to end: a child of the command may hold them open.
        self.drain_stderr()?;
        let Shell { option, script, .. } = self.shell;
        let failed = format!("the {option} command `{script}` failed ({how})");
        let shown = &self.stderr_end[self.stderr_end.len().saturating_sub(STDERR_SHOWN_BYTES)..];
        let is_of_stage =
            matches!(self.child.watcher().and_then(Watcher::fault), Some(Fault::Stage { .. }));
        let hint = match code {
            _ if self.child.watcher().is_some_and(Watcher::has_met_tracer) => TRACER_HINT,
            Some(1) if script.contains("grep") => GREP_HINT,
            Some(141) if script.contains("pipefail") => PIPEFAIL_HINT,
            _ if is_of_stage && script.contains("eval") => EVAL_HINT,
            Some(1) if is_of_stage && script.contains("&&") => AND_HINT,
            _ => "",
        };
        let of_fence = self.child.watcher().and_then(Watcher::hint).map(|it| format!("\n{it}"));
        let hint = of_fence.as_deref().unwrap_or(hint);
        let message = match String::from_utf8_lossy(shown).trim_end() {
            "" => format!("{failed}, with nothing on its stderr{hint}"),
            stderr => format!("{failed}. The end of its stderr:\n{stderr}{hint}"),
        };
        Err(Failed { message, code }.into())
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        if !self.stderr_end.is_empty() {
            self.shell.cx.log(self.shell.task, &String::from_utf8_lossy(&self.stderr_end));
        }
        if !self.has_succeeded {
            self.end_lingering();
            self.child.end();
        }
        self.child.watcher().inspect(|it| it.end_attempt());
    }
}

/// What has come through a pipe, which is dropped at its end.
fn read<'b>(pipe: &mut Option<PipeReader>, buffer: &'b mut [u8]) -> Result<&'b [u8]> {
    match pipe.as_mut().map(|pipe| pipe.read(buffer)) {
        None | Some(Ok(0)) => *pipe = None,
        Some(Ok(bytes)) => return Ok(&buffer[..bytes]),
        Some(Err(error)) if try_again(&error) => {}
        Some(Err(error)) => return Err(error).context("cannot read from a command"),
    }
    Ok(&[])
}

fn try_again(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}
