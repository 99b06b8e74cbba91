//! The processes that a launcher starts on one host. The first becomes the host. The others lend it
//! their cores, wait, and exit with its status. So they must all have been given the same command.
//!
//! They meet at an abstract socket, which needs no disk and leaves nothing behind. Any user can take
//! any such name, so it ends in a random number, and the others look it up.

use std::{
    env, fs,
    io::{Read, Write},
    os::{
        linux::net::SocketAddrExt,
        unix::{
            ffi::OsStrExt,
            net::{SocketAddr, UnixListener, UnixStream},
        },
    },
    path::Path,
    process::ExitCode,
};

use anyhow::{Context, Result, bail};
use logstep_timing::RENDEZVOUS;
use nix::sys::signal::{SigSet, Signal};
use rustix::{
    net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType, sockopt::socket_peercred},
    process::{Pid, getppid, getuid},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use super::{task::LauncherRank, wait_for};

/// Options that may follow from a task's own cores and memory. The first task's count.
const FREE_OPTIONS: [&str; 5] = ["--nodes", "--threads", "--memory", "--port", "--interface"];

/// The host's other tasks, as the first one sees them.
pub(super) struct LocalRanks(Vec<UnixStream>);

/// A digest of what a task was told to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Command([u8; 16]);

impl Command {
    /// Of the `folders` that it writes, its working folder, and its arguments but for the values of
    /// the `own_options`.
    pub fn of_this_process(folders: &[&Path], own_options: &[&str]) -> Self {
        let mut digest = Xxh3::new();
        let mut add = |word: &[u8]| [word, b"\0"].iter().for_each(|bytes| digest.update(bytes));
        folders.iter().for_each(|folder| add(folder.as_os_str().as_bytes()));
        // No relative path leads anywhere from a folder that has been removed.
        add(env::current_dir().unwrap_or_default().as_os_str().as_bytes());
        let mut arguments = env::args_os();
        while let Some(argument) = arguments.next() {
            let mut options = FREE_OPTIONS.iter().chain(own_options);
            let after = |option: &&str| argument.as_bytes().strip_prefix(option.as_bytes());
            match options.find_map(after) {
                Some([]) => drop(arguments.next()),
                Some([b'=', ..]) => {}
                _ => add(argument.as_bytes()),
            }
        }
        Self(digest.digest128().to_le_bytes())
    }
}

impl LocalRanks {
    /// Waits for the others to connect, and adds their cores to this thread's affinity, which all
    /// that it starts inherits.
    pub fn gather(task: &LauncherRank, command: Command) -> Result<Self> {
        // mpirun binds even a lone task to one core. Borrow the cores of mpirun's own process,
        // which has the whole allocation.
        let mut lenders: Vec<_> =
            getppid().filter(|_| task.slurm_host.is_none()).into_iter().collect();
        let (mut local_ranks, mut are_alike) = (Self(Vec::new()), true);
        for (mut stream, pid) in accept_others(task)? {
            let mut theirs = Command([0; 16]);
            // One that has been killed claims no success.
            are_alike &= stream.read_exact(&mut theirs.0).is_err() || theirs == command;
            lenders.push(pid);
            local_ranks.0.push(stream);
        }
        if !are_alike {
            local_ranks.dismiss(ExitCode::FAILURE);
            bail!(
                "the {} tasks on {} were given different commands or working folders, but all the \
                 tasks of a launch make up one job. For each to run a job of its own, add `--hosts \
                 127.0.0.1` and a --port of its own",
                task.local_tasks,
                task.host_name()
            );
        }
        let mut cores = sched_getaffinity(None)?;
        for lent in lenders.into_iter().filter_map(|pid| sched_getaffinity(Some(pid)).ok()) {
            (0..CpuSet::MAX_CPU).filter(|&core| lent.is_set(core)).for_each(|core| cores.set(core));
        }
        sched_setaffinity(None, &cores).context("cannot use the cores of this host's tasks")?;
        Ok(local_ranks)
    }

    /// Lets the others exit.
    pub fn dismiss(self, status: ExitCode) {
        let status = (0..=u8::MAX).find(|&code| ExitCode::from(code) == status).unwrap_or(1);
        for mut task in self.0 {
            // One that has been killed needs no telling.
            _ = task.write_all(&[status]);
        }
    }
}

/// What every task but a host's first does: wait for the first, and return its exit status.
pub(super) fn stand_by(task: &LauncherRank, command: Command) -> Result<ExitCode> {
    let mut first = wait_for("this host's first task", RENDEZVOUS, || find_first(task))?;
    // Block stop signals. A launcher signals every task, and may end the job as soon as one exits,
    // before the first has had time to save. Until now it had nothing to save, and might never come.
    let stops =
        [Signal::SIGINT, Signal::SIGTERM, Signal::SIGUSR1, Signal::SIGUSR2, Signal::SIGXCPU];
    SigSet::from_iter(stops).thread_block()?;
    _ = first.write_all(&command.0);
    // If the first task closes the socket without a status, it was killed.
    let mut status = [128 + Signal::SIGKILL as u8];
    _ = first.read_exact(&mut status);
    Ok(status[0].into())
}

fn accept_others(task: &LauncherRank) -> Result<Vec<(UnixStream, Pid)>> {
    let (mut others, count) = (Vec::new(), task.local_tasks as usize - 1);
    if count > 0 {
        let name = format!("{}{:016x}", name_prefix(task), fastrand::u64(..));
        let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)
            .context("cannot listen for this host's other tasks")?;
        listener.set_nonblocking(true)?;
        wait_for("this host's other tasks", RENDEZVOUS, || {
            let ours = listener.incoming().map_while(Result::ok).filter_map(of_this_user);
            others.extend(ours.take(count - others.len()));
            Ok((others.len() == count).then_some(()))
        })?;
    }
    Ok(others)
}

fn find_first(task: &LauncherRank) -> Result<Option<UnixStream>> {
    let sockets = fs::read("/proc/self/net/unix").context("cannot list this host's sockets")?;
    let (sockets, prefix) = (String::from_utf8_lossy(&sockets), name_prefix(task));
    let names = sockets.lines().filter_map(|line| Some(line.split_once(" @")?.1));
    let connect = |name: &str| {
        // A stranger's socket could keep a caller that blocks waiting for ever.
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let socket = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None).ok()?;
        net::connect(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes()).ok()?).ok()?;
        of_this_user(socket.into())
    };
    let Some((first, _)) = names.filter(|name| name.starts_with(&prefix)).find_map(connect) else {
        return Ok(None);
    };
    first.set_nonblocking(false)?;
    Ok(Some(first))
}

fn name_prefix(task: &LauncherRank) -> String {
    let launch = xxh3_64_with_seed(task.slurm_host.as_deref().unwrap_or("").as_bytes(), task.job);
    format!("logstep/{}/{launch:016x}/", getuid().as_raw())
}

/// The stream and its peer's process, unless that is another user's.
fn of_this_user(stream: UnixStream) -> Option<(UnixStream, Pid)> {
    let peer = socket_peercred(&stream).ok().filter(|peer| peer.uid == getuid())?;
    Some((stream, peer.pid))
}
