//! The processes that a launcher starts on one host. The first becomes the host. The others lend it
//! their cores, wait, and exit with its status. So they must all have been given the same command.
//!
//! A task that has not come within `--start-wait` is not waited for, and if that is the first, the
//! next takes its place. One that comes later still gets the status.
//!
//! They meet at an abstract socket, which needs no disk and leaves nothing behind. Any user can take
//! any such name, so it ends in a random number, and the others look it up.

use std::{
    env, fs,
    io::{ErrorKind, Read, Write},
    os::{
        linux::net::SocketAddrExt,
        unix::{
            ffi::OsStrExt,
            net::{SocketAddr, UnixListener, UnixStream},
        },
    },
    path::Path,
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use logstep_timing::{POLL, RENDEZVOUS};
use nix::sys::signal::{SigSet, Signal};
use rustix::{
    net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType, sockopt::socket_peercred},
    process::{Pid, getpid, getuid},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::{
    ancestors,
    options::ClusterOptions,
    task::{Estimate, LauncherRank},
    wait_for, warn,
};

/// Options that may follow from a task's own cores and memory. The first task's count.
const FREE_OPTIONS: [&str; 5] = ["--nodes", "--threads", "--memory", "--port", "--interface"];

/// The host's other tasks, as the one that works sees them.
pub(super) struct LocalRanks {
    listener: Option<UnixListener>,
    others: Vec<Other>,
    command: Command,
}

struct Other {
    stream: UnixStream,
    process: Pid,
    has_same_command: bool,
}

/// What has become of a task.
pub(super) enum Role {
    /// It is to run the host.
    Host(LocalRanks),
    /// Another has, and ended with this status.
    Dismissed(ExitCode),
}

/// A digest of what a task was told to do.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Command([u8; 16]);

impl Command {
    /// Of the `folders` that it writes, its working folder, and its arguments but for the values of
    /// the `own_options`.
    fn of_this_process(folders: &[&Path], own_options: &[&str]) -> Self {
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

/// Meets the host's other tasks. `folders` are those that the job writes, its output first.
pub(super) fn meet(
    task: &LauncherRank,
    options: &ClusterOptions,
    folders: &[&Path],
) -> Result<Role> {
    let command = Command::of_this_process(folders, options.per_task_options);
    // One of a host's scripts may be a step behind the others, and must not meet their next.
    let step = folders.first().filter(|_| options.series.is_some());
    // Where launches have no names, two on one host differ only in the process that has started them.
    let launcher = (!task.has_unique_job()).then(|| launcher_of(task, options));
    let launch = format!(
        "{} {launcher:?} {:?} {:?}",
        task.job,
        task.slurm_host,
        step.map(|it| it.file_name())
    );
    let prefix = format!("logstep/{}/{:016x}/", getuid().as_raw(), xxh3_64(launch.as_bytes()));
    // A command that the host itself runs has its variables too, and must not wait for it.
    let own_prefix = format!("{prefix}{}/", task.local_rank);
    let is_another_tasks =
        |name: &&str| name.starts_with(&prefix) && !name.starts_with(&own_prefix);
    let is_alone = task.local_tasks == 1;
    // Each task gives the one before it the time to take over.
    let turn = match task.local_rank {
        0 => Duration::ZERO,
        rank => options.start_wait + 2 * POLL.limit * rank,
    };
    // Only the first script knows the hosts of a series. But any can find that a step is complete.
    let is_known_complete =
        |output: &&Path| !options.overwrite && matches!(output.try_exists(), Ok(true));
    let may_take_over = || task.local_rank == 0 || step.is_none_or(is_known_complete);
    loop {
        let began = Instant::now();
        let look = || match if is_alone { None } else { find_host(is_another_tasks)? } {
            Some(host) => Ok(Some(Some(host))),
            None => Ok((began.elapsed() >= turn && may_take_over()).then_some(None)),
        };
        let Some(host) = wait_for("this host's first task", turn + RENDEZVOUS, look)? else {
            let listener = (!is_alone).then(|| listen(&own_prefix)).transpose()?;
            let local_ranks = LocalRanks { listener, others: Vec::new(), command };
            return local_ranks.gather(task, options).map(Role::Host);
        };
        if let Some(status) = stand_by(host, command)? {
            return Ok(Role::Dismissed(status));
        }
    }
}

impl LocalRanks {
    /// Waits for the others to connect, and takes their cores.
    fn gather(mut self, task: &LauncherRank, options: &ClusterOptions) -> Result<Self> {
        let expected = task.local_tasks.saturating_sub(task.local_rank + 1) as usize;
        let is_sure = task.estimate != Some(Estimate::LocalTasks);
        let patience = if is_sure { options.start_wait.max(2 * POLL.limit) } else { POLL.limit };
        let began = Instant::now();
        wait_for("this host's other tasks", Duration::MAX, || {
            self.accept();
            Ok((self.others.len() >= expected || began.elapsed() >= patience).then_some(()))
        })?;
        let (come, host) = (self.others.len() + 1, task.host_name());
        if !self.others.iter().all(|other| other.has_same_command) {
            self.dismiss(ExitCode::FAILURE);
            bail!(
                "the {come} tasks on {host} were given different commands or working folders, but all \
                 the tasks of a launch make up one job. For each to run a job of its own, add `--hosts \
                 127.0.0.1` and a --port of its own"
            );
        }
        if is_sure && come < task.local_tasks as usize {
            warn(format_args!("{host} starts with {come} of its {} tasks", task.local_tasks));
        }
        self.borrow_cores(task, options).context("cannot use the cores of this host's tasks")?;
        Ok(self)
    }

    /// Lets the others exit, the late ones too.
    pub fn dismiss(mut self, status: ExitCode) {
        self.accept();
        // Or a task's next command could find it.
        self.listener = None;
        for Other { mut stream, has_same_command, .. } in self.others {
            if !has_same_command && status != ExitCode::FAILURE {
                warn("a task that came late had another command, which is not run");
            }
            // One that has been killed needs no telling.
            _ = stream.write_all(&[if has_same_command { number_of(status) } else { 1 }]);
        }
    }

    fn accept(&mut self) {
        let callers = self.listener.iter().flat_map(|it| it.incoming().map_while(Result::ok));
        for (mut stream, process) in callers.filter_map(of_this_user) {
            let mut theirs = Command([0; 16]);
            // One that has been killed claims no success.
            let has_same_command =
                stream.read_exact(&mut theirs.0).is_err() || theirs == self.command;
            self.others.push(Other { stream, process, has_same_command });
        }
    }

    /// Adds the others' cores to this thread's affinity, which all that it starts inherits.
    fn borrow_cores(&self, task: &LauncherRank, options: &ClusterOptions) -> Result<()> {
        let mut lenders = Vec::from_iter(self.others.iter().map(|other| other.process));
        // mpirun binds even a lone task to one core. Its own process has the whole allocation.
        let launcher = task.slurm_host.is_none().then(|| launcher_of(task, options));
        lenders.extend(launcher.flatten());
        let mut cores = sched_getaffinity(None)?;
        for lent in lenders.into_iter().filter_map(|pid| sched_getaffinity(Some(pid)).ok()) {
            (0..CpuSet::MAX_CPU).filter(|&core| lent.is_set(core)).for_each(|core| cores.set(core));
        }
        if launcher == Some(None) && task.rank == 0 && cores.count() < permitted_cores()? {
            warn(format_args!(
                "{} is bound to {} of its cores, and a container hides the launcher that has the \
                 rest: give that `--bind-to none`",
                task.host_name(),
                cores.count()
            ));
        }
        Ok(sched_setaffinity(None, &cores)?)
    }
}

/// The number that a process with this status exits with.
pub(super) fn number_of(status: ExitCode) -> u8 {
    (0..=u8::MAX).find(|&code| ExitCode::from(code) == status).unwrap_or(1)
}

/// Whether the `mpirun` that the user has typed runs on this host. It reaches the others by a login.
pub(super) fn is_beside_mpirun(task: &LauncherRank, options: &ClusterOptions) -> bool {
    let is_named = |process, names: &[&str]| {
        ancestors::program(process).is_some_and(|it| names.iter().any(|name| it.starts_with(name)))
    };
    let starter = launcher_of(task, options).and_then(|it| match is_named(it, &["hydra_"]) {
        // MPICH has a proxy on every host.
        true => ancestors::parent(it),
        false => Some(it),
    });
    starter.is_some_and(|it| is_named(it, &["mpirun", "mpiexec", "orterun", "prterun"]))
}

/// The launcher's own process on this host, unless a container hides it.
fn launcher_of(task: &LauncherRank, options: &ClusterOptions) -> Option<Pid> {
    ancestors::launcher_of(script(options).unwrap_or_else(getpid), task.rank_variable)
}

/// The script whose series this job is of. It is the launcher's task, but no ancestor of this process.
fn script(options: &ClusterOptions) -> Option<Pid> {
    let descriptor = options.series.as_ref()?.strip_prefix("/proc").ok()?;
    ancestors::parse_pid(descriptor.iter().next()?.to_str()?)
}

/// Those of the cgroup. It leaves this thread bound to them all.
fn permitted_cores() -> Result<u32> {
    let mut all = CpuSet::new();
    (0..CpuSet::MAX_CPU).for_each(|core| all.set(core));
    sched_setaffinity(None, &all)?;
    Ok(sched_getaffinity(None)?.count())
}

/// Waits for the task that runs the host, and gives its exit status, unless it has ended without
/// noticing this one.
fn stand_by(mut host: UnixStream, command: Command) -> Result<Option<ExitCode>> {
    // Block stop signals. A launcher signals every task, and may end the job as soon as one exits,
    // before the host has had time to save. Until now it had nothing to save, and might never come.
    let stops =
        [Signal::SIGINT, Signal::SIGTERM, Signal::SIGUSR1, Signal::SIGUSR2, Signal::SIGXCPU];
    let stops = SigSet::from_iter(stops);
    stops.thread_block()?;
    let mut status = [0];
    match host.write_all(&command.0).and_then(|()| host.read_exact(&mut status)) {
        Ok(()) => Ok(Some(status[0].into())),
        // It has read the command and given no status, so it was killed.
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            Ok(Some((128 + Signal::SIGKILL as u8).into()))
        }
        Err(_) => Ok(stops.thread_unblock().map(|()| None)?),
    }
}

fn listen(prefix: &str) -> Result<UnixListener> {
    let name = format!("{prefix}{:016x}", fastrand::u64(..));
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)
        .context("cannot listen for this host's other tasks")?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

fn find_host(is_wanted: impl Fn(&&str) -> bool) -> Result<Option<UnixStream>> {
    let sockets = fs::read("/proc/self/net/unix").context("cannot list this host's sockets")?;
    let sockets = String::from_utf8_lossy(&sockets);
    let names = sockets.lines().filter_map(|line| Some(line.split_once(" @")?.1));
    let connect = |name: &str| {
        // A stranger's socket could keep a caller that blocks waiting for ever.
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let socket = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None).ok()?;
        net::connect(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes()).ok()?).ok()?;
        of_this_user(socket.into())
    };
    let Some((host, _)) = names.filter(is_wanted).find_map(connect) else {
        return Ok(None);
    };
    host.set_nonblocking(false)?;
    Ok(Some(host))
}

/// The stream and its peer's process, unless that is another user's.
fn of_this_user(stream: UnixStream) -> Option<(UnixStream, Pid)> {
    let peer = socket_peercred(&stream).ok().filter(|peer| peer.uid == getuid())?;
    Some((stream, peer.pid))
}
