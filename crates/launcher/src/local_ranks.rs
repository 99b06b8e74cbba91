//! The processes that a launcher starts on one host. The first becomes the host. The others lend it
//! their cores, wait, and exit with its status.

use std::{
    io::{Read, Write},
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixListener, UnixStream},
    },
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{SigSet, Signal};
use rustix::{
    net::sockopt::socket_peercred,
    process::{Pid, getppid, getuid},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

use super::{task::LauncherRank, wait_for};

/// The host's other tasks, as the first one sees them.
pub(super) struct LocalRanks(Vec<UnixStream>);

impl LocalRanks {
    /// Waits for the others to connect, and adds their cores to this thread's affinity, which all
    /// that it starts inherits.
    pub fn gather(task: &LauncherRank) -> Result<Self> {
        let mut local_ranks = Vec::new();
        // mpirun binds even a lone task to one core. Borrow the cores of mpirun's own process,
        // which has the whole allocation.
        let mut lenders: Vec<_> =
            getppid().filter(|_| task.slurm_host.is_none()).into_iter().collect();
        if task.local_tasks > 1 {
            let listener = UnixListener::bind_addr(&meeting_place(task)?)
                .context("cannot listen for this host's other tasks")?;
            listener.set_nonblocking(true)?;
            wait_for("this host's other tasks", || {
                for stream in listener.incoming().map_while(Result::ok) {
                    if let Ok(pid) = peer_pid(&stream) {
                        lenders.push(pid);
                        local_ranks.push(stream);
                    }
                }
                Ok((local_ranks.len() + 1 >= task.local_tasks as usize).then_some(()))
            })?;
        }
        let mut cores = sched_getaffinity(None)?;
        for lent in lenders.into_iter().filter_map(|pid| sched_getaffinity(Some(pid)).ok()) {
            (0..CpuSet::MAX_CPU).filter(|&core| lent.is_set(core)).for_each(|core| cores.set(core));
        }
        sched_setaffinity(None, &cores).context("cannot use the cores of this host's tasks")?;
        Ok(Self(local_ranks))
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
pub(super) fn stand_by(task: &LauncherRank) -> Result<ExitCode> {
    // Block stop signals. A launcher signals every task, and may end the job as soon as one exits,
    // before the first has had time to save.
    let stops = [Signal::SIGINT, Signal::SIGTERM, Signal::SIGUSR1, Signal::SIGUSR2];
    SigSet::from_iter(stops).thread_block()?;
    let place = meeting_place(task)?;
    let mut first =
        wait_for("this host's first task", || Ok(UnixStream::connect_addr(&place).ok()))?;
    peer_pid(&first)?;
    // If the first task closes the socket without a status, it was killed.
    let mut status = [128 + Signal::SIGKILL as u8];
    _ = first.read_exact(&mut status);
    Ok(status[0].into())
}

/// The socket where a host's tasks meet. It is abstract, so it needs no disk and leaves nothing
/// behind.
fn meeting_place(task: &LauncherRank) -> Result<SocketAddr> {
    let host = task.slurm_host.as_deref().unwrap_or_default();
    let name = format!("logstep/{}/{:016x}/{host}", getuid().as_raw(), task.job);
    Ok(SocketAddr::from_abstract_name(name)?)
}

/// The process id of the peer. It must be the same user's, since any user can reach an abstract
/// socket.
fn peer_pid(stream: &UnixStream) -> Result<Pid> {
    let peer = socket_peercred(stream)?;
    ensure!(peer.uid == getuid(), "another user has taken the socket where this host's tasks meet");
    Ok(peer.pid)
}
