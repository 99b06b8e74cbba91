//! Runs a user's command as a filter.
//!
//! One thread polls all three of its pipes, so neither side can wait for the other for ever, and a
//! cancellation is seen even while the command is silent.

use std::{
    env,
    fmt::Display,
    io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write},
    path::Path,
    process::Command,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, bail, ensure};
use logstep_api::{Context, CpuWatch, TaskId};
use logstep_io::process::{has_had_stop_signal, spawn};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::{Errno, ioctl_fionbio},
    pipe::fcntl_setpipe_size,
};

use crate::{
    Sink, buffer_bytes,
    memory::Sampler,
    reaper,
    scripts::conventions::Conventions,
    stages::{self, FailedStage},
    warden::Ward,
    watchers::{Request, Watched},
};

/// Four times the default. More would use up an ordinary user's allowance on a host with many cores.
const PIPE_BYTES: usize = 256 << 10;
const STDERR_SHOWN_BYTES: usize = 2 << 10;

/// So much of it goes into the log.
const STDERR_KEPT_BYTES: usize = 16 << 10;
/// How late a cancellation or an exit may be noticed.
const LONGEST_WAIT: Duration = Duration::from_millis(50);

/// A scheduler signals one process after another, so a command may get its signal before the node does.
/// The node waits for its own for a twentieth of the command's time, within these limits.
const LEAST_SIGNAL_LAG: Duration = Duration::from_millis(10);
const MOST_SIGNAL_LAG: Duration = Duration::from_millis(200);
/// How long a node that is stopping may take to cancel its calls.
const STOPPING: Duration = Duration::from_secs(10);

/// Has bash wait for an empty line before its input. Starting it may hang on storage for minutes, and
/// another host may have done the task by then. The long limit overrides `$TMOUT`, which may be read-only.
const GATE: &str = "builtin read -r -t 9999999 _ || builtin exit 1; ";

/// A command that is yet to start.
pub struct Shell<'a> {
    option: &'static str,
    script: &'a Watched,
    conventions: &'a Conventions,
    task: Option<TaskId>,
    input: Option<&'a Path>,
    cx: &'a Context,
}

impl<'a> Shell<'a> {
    /// The script that was given to `option`.
    pub fn new(
        option: &'static str,
        script: &'a Watched,
        conventions: &'a Conventions,
        cx: &'a Context,
    ) -> Self {
        Self { option, script, conventions, task: None, input: None, cx }
    }

    pub fn task(self, task: TaskId) -> Self {
        Self { task: Some(task), ..self }
    }

    /// Names the file that its input is. It may read that instead.
    pub fn input(self, input: Option<&'a Path>) -> Self {
        Self { input, ..self }
    }

    /// Feeds the command what `source` yields, and gives its output to `sink`. It succeeds when it
    /// has exited with 0, no stage of a pipeline has failed, and its output has ended, whether or not
    /// it has read its input, unless the node has had a signal to stop. The source goes on to its end in
    /// any case.
    pub fn filter(self, source: impl FnOnce(Sink) -> Result<()>, sink: Sink) -> Result<()> {
        let option = self.option;
        let mut running =
            self.spawn(sink).with_context(|| format!("cannot start `bash` for {option}"))?;
        running.feed(b"\n")?;
        source(&mut |bytes| running.feed(bytes))?;
        running.finish()
    }

    fn spawn(self, sink: Sink<'a>) -> io::Result<Running<'a>> {
        let (their_stdin, stdin) = io::pipe()?;
        let (stdout, their_stdout) = io::pipe()?;
        let (stderr, their_stderr) = io::pipe()?;
        ioctl_fionbio(&stdin, true)?;
        ioctl_fionbio(&stdout, true)?;
        ioctl_fionbio(&stderr, true)?;
        // A refusal only costs speed.
        let _ = fcntl_setpipe_size(&stdin, PIPE_BYTES);
        let _ = fcntl_setpipe_size(&stdout, PIPE_BYTES);

        let mut command = bash(&[GATE, &stages::PROLOGUE, &self.script.rewritten].concat());
        command.env("LOGSTEP_SHARED", self.cx.shared_dir());
        for (name, value) in &self.conventions.0 {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
        reaper::load_into(&mut command)?;
        match self.task {
            Some(task) => command.env("LOGSTEP_TASK", task.to_string()),
            None => command.env_remove("LOGSTEP_TASK"),
        };
        match self.input {
            Some(path) => command.env("LOGSTEP_INPUT", path),
            None => command.env_remove("LOGSTEP_INPUT"),
        };
        let streams = [their_stdin.into(), their_stdout.into(), their_stderr.into()];
        let child = self.cx.await_storage(|| spawn(command, streams.map(Some)))?;
        Ok(Running {
            memory: Sampler::new(child.id()),
            cpu: CpuWatch::new(child.id()),
            child: Ward::new(child, self.cx)?,
            started: Instant::now(),
            exited: false,
            stdin: Some(stdin),
            stdout: Some(stdout),
            stderr: Some(stderr),
            stderr_end: Vec::new(),
            failed_stage: None,
            functions: Vec::new(),
            buffer: vec![0; buffer_bytes(self.cx).min(PIPE_BYTES)],
            exit_wait: Duration::from_micros(50),
            shell: self,
            sink,
        })
    }
}

/// Runs a text with a copy of its stderr as descriptor 197, on which `stages.bash` reports.
fn bash(text: &str) -> Command {
    let mut command = Command::new("bash");
    // Under `ssh host logstep ...`, bash would read `~/.bashrc` in place of `$BASH_ENV`.
    command.args(["--norc", "-c"]);
    match env::var_os("BASH_ENV") {
        None => command.arg(format!("exec 197>&2; {text}")),
        // That file runs before any text, and may redirect stderr. So a shell without it makes the copy.
        Some(file) => command
            .env_remove("BASH_ENV")
            .args([r#"BASH_ENV=$2 exec bash --norc -c "$1" 197>&2"#, "bash", text])
            .arg(file),
    };
    command
}

/// A started command. Each pipe is dropped when it ends. Dropping the whole kills the command.
struct Running<'a> {
    shell: Shell<'a>,
    sink: Sink<'a>,
    child: Arc<Ward>,
    memory: Sampler,
    cpu: CpuWatch,
    started: Instant,
    exited: bool,
    stdin: Option<PipeWriter>,
    stdout: Option<PipeReader>,
    stderr: Option<PipeReader>,
    stderr_end: Vec<u8>,
    failed_stage: Option<FailedStage>,
    /// See [`Request::answer`].
    functions: Vec<String>,
    buffer: Vec<u8>,
    /// How long to wait next for an exit that should follow the end of the output.
    exit_wait: Duration,
}

impl Running<'_> {
    fn feed(&mut self, mut bytes: &[u8]) -> Result<()> {
        // Storage may have held these bytes up for so long that another attempt has begun.
        ensure!(!self.shell.cx.is_cancelled(), "cancelled");
        while let Some(stdin) = &mut self.stdin
            && !bytes.is_empty()
        {
            match stdin.write(bytes) {
                Ok(written) => bytes = &bytes[written..],
                Err(error) if try_again(&error) && !self.is_done() => self.turn()?,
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
        // At the end of its input, a command may write a file that another attempt has made by now.
        ensure!(!self.shell.cx.is_cancelled(), "cancelled");
        let was_running = self.stdin.take().is_some();
        while !self.is_done() {
            self.turn()?;
        }
        self.drain_stderr()?;
        self.check_stages()?;
        if was_running { self.check_not_cut_short() } else { Ok(()) }
    }

    /// A scheduler signals every process. A command may catch that, and exit with 0 before it has done its
    /// work. It may also replace its shell, or set traps there, so only the node is a sure witness.
    fn check_not_cut_short(&self) -> Result<()> {
        thread::sleep((self.started.elapsed() / 20).clamp(LEAST_SIGNAL_LAG, MOST_SIGNAL_LAG));
        if !has_had_stop_signal() {
            return Ok(());
        }
        // A call that fails only once it is cancelled is not held against its task or its host.
        let deadline = Instant::now() + STOPPING;
        while !self.shell.cx.is_cancelled() && Instant::now() < deadline {
            thread::sleep(LONGEST_WAIT);
        }
        bail!("a signal to stop may have cut the {} command short", self.shell.option)
    }

    fn is_done(&self) -> bool {
        self.exited && self.stdout.is_none()
    }

    /// Waits a short while for something to happen, and deals with it.
    fn turn(&mut self) -> Result<()> {
        self.wait().context("cannot wait for a command")?;
        ensure!(!self.shell.cx.is_cancelled(), "cancelled");
        (self.sink)(read(&mut self.stdout, &mut self.buffer)?)?;
        self.read_stderr()?;
        self.check_stages()?;
        self.cpu.poll(self.shell.cx);
        if let Some(bytes) = self.memory.poll().filter(|_| !self.exited) {
            self.shell.cx.note_command_memory(bytes);
        }
        if !self.exited
            && let Some(status) = self.child.try_wait()?
        {
            self.exited = true;
            // It may be the warden that has killed it.
            ensure!(!self.shell.cx.is_cancelled(), "cancelled");
            if !status.success() {
                // Don't wait for the pipes to end: a child of the command may hold them open.
                self.drain_stderr()?;
                self.check_stages()?;
                return self.fail(&status, status.code());
            }
        }
        Ok(())
    }

    fn wait(&mut self) -> io::Result<()> {
        let mut limit = LONGEST_WAIT;
        if self.stdout.is_none() {
            limit = self.exit_wait;
            self.exit_wait = LONGEST_WAIT.min(limit * 2);
        }
        let outputs = [&self.stdout, &self.stderr].into_iter().flatten();
        let mut pipes: Vec<_> = outputs.map(|pipe| PollFd::new(pipe, PollFlags::IN)).collect();
        pipes.extend(self.stdin.iter().map(|pipe| PollFd::new(pipe, PollFlags::OUT)));
        match poll(&mut pipes, Some(&Timespec::try_from(limit).map_err(io::Error::other)?)) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns how many bytes came.
    fn read_stderr(&mut self) -> Result<usize> {
        let bytes = read(&mut self.stderr, &mut self.buffer)?;
        self.stderr_end.extend_from_slice(bytes);
        while let Some(stage) = FailedStage::extract(&mut self.stderr_end) {
            self.failed_stage.get_or_insert(stage);
        }
        while let Some(stderr) = &self.stderr
            && let Some(request) = Request::extract(&mut self.stderr_end)
        {
            let Shell { option, script, .. } = self.shell;
            let failed = || format!("the {option} command `{}` failed", script.given);
            request.answer(script, stderr, &mut self.functions).with_context(failed)?;
        }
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

    fn check_stages(&self) -> Result<()> {
        let failed = self.failed_stage.as_ref();
        failed.map_or(Ok(()), |stage| self.fail(stage, Some(stage.status)))
    }

    fn fail(&self, how: &dyn Display, status: Option<i32>) -> Result<()> {
        let (option, script) = (self.shell.option, &self.shell.script.given);
        let failed = format!("the {option} command `{script}` failed ({how})");
        let shown = &self.stderr_end[self.stderr_end.len().saturating_sub(STDERR_SHOWN_BYTES)..];
        let stderr = String::from_utf8_lossy(shown);
        let hint = stages::hint(script, status, &stderr);
        match stderr.trim_end() {
            "" => bail!("{failed}, with nothing on its stderr{hint}"),
            stderr => bail!("{failed}. The end of its stderr:\n{stderr}{hint}"),
        }
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        if !self.stderr_end.is_empty() {
            self.shell.cx.log(self.shell.task, &String::from_utf8_lossy(&self.stderr_end));
        }
        self.child.end();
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
