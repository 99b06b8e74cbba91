//! Starting this program again as a child, and cleaning up after it.
//!
//! The channel to a child is a socket pair, whose other end is the child's standard input. The
//! child moves it at once to a descriptor that the user's commands do not inherit.

use std::{
    collections::{HashMap, HashSet},
    env,
    ffi::CString,
    fs::File,
    io, iter,
    os::{
        fd::AsFd,
        unix::{ffi::OsStrExt, net::UnixStream, process::CommandExt},
    },
    path::Path,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use logstep_timing::OVERDUE;
use rustix::process::{Pid, Signal, WaitOptions, WaitStatus, getpid, kill_process, wait, waitpid};

use super::{cgroups, procfs, starter, stderr_relay::StderrRelay, working_folder};
use crate::traits::{Channel, Children, Exit, LineSink};

/// An environment variable with the inode number of a child's channel. Checking it against stdin
/// keeps a `logstep` that a user's command runs from taking itself for a node. The child's commands
/// inherit it, which also marks them as that child's.
const NODE_VARIABLE: &str = "LOGSTEP_NODE";

/// This process's descendants.
pub struct Family {
    /// The children that it has started, each with its [`NODE_VARIABLE`].
    marks: HashMap<Pid, String>,
    /// Children that are not ours, such as the `tee` of a shell's `2> >(tee log)`.
    inherited: HashSet<u32>,
    stderr: Option<StderrRelay>,
    /// [`cgroups::oom_kills`], as of when it last started a child.
    oom_kills: Option<u64>,
}

impl Family {
    pub fn adopt() -> io::Result<Self> {
        // The commands of a child that dies become our children, instead of running on unseen.
        rustix::process::set_child_subreaper(Some(getpid()))?;
        Ok(Self {
            marks: HashMap::new(),
            inherited: procfs::children(),
            stderr: None,
            oom_kills: None,
        })
    }

    /// Kills the orphans of the dead children with these marks, and no others. A living child may
    /// still be reading from an orphaned background process, and would take its death for the end
    /// of the output.
    fn kill_orphans(&self, marks: &HashSet<String>) {
        let living = self.marks.keys().map(|&pid| number(pid)).collect();
        for &orphan in procfs::children().difference(&living) {
            if procfs::variable(orphan, NODE_VARIABLE).is_some_and(|mark| marks.contains(&mark)) {
                procfs::kill_tree(orphan);
            }
        }
    }

    fn signal(&self, pid: u32, signal: Signal) {
        if let Some(pid) = Pid::from_raw(pid as i32).filter(|pid| self.marks.contains_key(pid)) {
            _ = kill_process(pid, signal);
        }
    }
}

impl Children for Family {
    fn start(&mut self) -> io::Result<(u32, Channel)> {
        let (ours, theirs) = UnixStream::pair()?;
        let mark = rustix::fs::fstat(&theirs)?.st_ino.to_string();
        let mut arguments = env::args_os();
        let stderr = self.stderr.as_ref().map(StderrRelay::pipe).transpose()?;
        // This is the same program even if its file has been replaced since.
        let mut command = Command::new("/proc/self/exe");
        command
            .arg0(arguments.next().unwrap_or_default())
            .args(arguments)
            .env(NODE_VARIABLE, &mark)
            .envs(working_folder::noted().map(|it| (working_folder::VARIABLE, it)));
        self.oom_kills = cgroups::oom_kills();
        let child = starter::spawn(command, [Some(theirs.into()), None, stderr.map(Into::into)])?;
        self.marks.insert(Pid::from_child(&child), mark);
        Ok((child.id(), channel(ours)))
    }

    fn overhear(&mut self, sink: LineSink) -> io::Result<()> {
        self.stderr = Some(StderrRelay::start(sink)?);
        Ok(())
    }

    fn kill(&mut self, pid: u32) {
        self.signal(pid, Signal::KILL);
    }

    fn wake(&mut self, pid: u32) {
        self.signal(pid, Signal::CONT);
    }

    fn reap(&mut self, strays: bool) -> Vec<(u32, Exit)> {
        let reaped: Vec<_> = if strays {
            iter::from_fn(|| wait(WaitOptions::NOHANG).ok()?).collect()
        } else {
            let reap = |&pid: &Pid| waitpid(Some(pid), WaitOptions::NOHANG).ok()?;
            self.marks.keys().filter_map(reap).collect()
        };
        let (mut exits, mut marks) = (Vec::new(), HashSet::new());
        for (pid, status) in reaped {
            if let Some(mark) = self.marks.remove(&pid) {
                exits.push((number(pid), exit(status, self.oom_kills)));
                marks.insert(mark);
            }
        }
        if !marks.is_empty() {
            self.kill_orphans(&marks);
        }
        exits
    }

    fn kill_all(&mut self) {
        self.marks.keys().for_each(|&pid| _ = kill_process(pid, Signal::KILL));
        // A process that hangs in a file call may take longer to die.
        let deadline = Instant::now() + OVERDUE;
        while Instant::now() < deadline {
            while let Ok(Some((dead, _))) = wait(WaitOptions::NOHANG) {
                self.marks.remove(&dead);
            }
            if self.marks.is_empty() && !procfs::kill_children_but(&self.inherited) {
                return self.stderr.take().map_or((), StderrRelay::finish);
            }
            thread::sleep(Duration::from_millis(1));
        }
        procfs::kill_children_but(&self.inherited);
    }
}

/// The child's end of its channel, if this process is such a child.
pub fn channel_to_parent() -> io::Result<Option<Channel>> {
    let Some(inode) = env::var_os(NODE_VARIABLE) else { return Ok(None) };
    let stdin = io::stdin();
    if !rustix::fs::fstat(&stdin).is_ok_and(|stat| *stat.st_ino.to_string() == inode) {
        return Ok(None);
    }
    let socket = UnixStream::from(stdin.as_fd().try_clone_to_owned()?);
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    take_the_parents_name();
    starter::prepare();
    Ok(Some(channel(socket)))
}

fn channel(socket: UnixStream) -> Channel {
    Box::new(move || {
        socket.set_nonblocking(true)?;
        let (reader, writer) = tokio::net::UnixStream::from_std(socket)?.into_split();
        Ok((Box::new(reader) as _, Box::new(writer) as _))
    })
}

/// Started as `/proc/self/exe`, the process would be listed as "exe".
fn take_the_parents_name() {
    let program = env::args_os().next().unwrap_or_default();
    if let Some(Ok(name)) = Path::new(&program).file_name().map(|n| CString::new(n.as_bytes())) {
        _ = rustix::thread::set_name(&name);
    }
}

fn exit(status: WaitStatus, earlier_oom_kills: Option<u64>) -> Exit {
    match status.terminating_signal().map(Exit::Signal) {
        Some(Exit::KILLED) if cgroups::oom_kills() > earlier_oom_kills => Exit::OutOfMemory,
        Some(signal) => signal,
        None if status.exit_status() == Some(Exit::STATUS_IF_KILLED_BY_ITS_OWN) => {
            Exit::KilledByItsOwn
        }
        None => Exit::Status(status.exit_status().unwrap_or_default()),
    }
}

fn number(pid: Pid) -> u32 {
    pid.as_raw_pid() as u32
}
