//! Where this command stands among the job's hosts, and what it may use of its machine.
//!
//! The hosts are those of `--hosts`, or else those of srun or mpirun, or else this one alone.

mod address;
mod crew;
pub mod hostlist;
mod rendezvous;
pub mod resources;
mod roster;
mod task;

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};

use self::{crew::Crew, resources::Resources, task::Task};
use crate::options::ClusterOptions;

/// This host's part in a launch.
#[derive(Clone, Debug)]
pub struct Placement {
    /// Where each host listens. A host that is alone may have port 0, which leaves the choice to
    /// the kernel.
    pub roster: Vec<SocketAddr>,
    /// This host's place in the roster.
    pub index: usize,
    /// This host's name, as the user or the scheduler knows it.
    pub host_name: String,
    /// Node processes to start.
    pub nodes: u32,
    /// Worker threads of each node.
    pub threads: u16,
    /// The memory budget of each node.
    pub memory_bytes: u64,
    resources: Resources,
}

/// Runs `host` in one process on each host, however many a launcher has started there. All of them
/// return its status. Call this before starting any thread.
pub fn once_a_host(options: &ClusterOptions, host: impl FnOnce() -> ExitCode) -> Result<ExitCode> {
    match launched(options) {
        None => Ok(host()),
        Some(task) if task.local_rank > 0 => crew::stand_by(&task),
        Some(task) => {
            let crew = Crew::muster(&task)?;
            let status = host();
            crew.dismiss(status);
            Ok(status)
        }
    }
}

/// Finds the other hosts, and divides this one among its nodes.
///
/// The budget does not yet allow for shared files: see [`Placement::leave_room`].
pub fn place(options: &ClusterOptions, state: &Path) -> Result<Placement> {
    let task = launched(options);
    let seat = match (&options.hosts, &task) {
        (Some(hosts), _) => roster::from_list(hosts, options.host_index, options.port)?,
        (None, Some(task)) => Seat::launched(task, options, state)?,
        (None, None) => Seat::alone(options.port),
    };
    let mut placement = Placement {
        resources: Resources::of_this_machine().divided(seat.hosts_on_this_machine()),
        roster: seat.roster,
        index: seat.index,
        host_name: seat.host_name,
        nodes: options.nodes.or(task.map(|task| task.local_tasks)).unwrap_or(1),
        threads: 0,
        memory_bytes: 0,
    };
    placement.leave_room(0, options)?;
    Ok(placement)
}

impl Placement {
    /// Where this host listens.
    pub fn address(&self) -> SocketAddr {
        self.roster[self.index]
    }

    /// Divides the host anew, so that its nodes fit beside this many bytes of shared files.
    pub fn leave_room(&mut self, shared_bytes: u64, options: &ClusterOptions) -> Result<()> {
        self.resources.memory.check_shared(shared_bytes)?;
        self.memory_bytes = match options.memory {
            Some(bytes) => bytes,
            None => self.resources.memory.budget(self.nodes, shared_bytes)?,
        };
        let threads = || self.resources.threads(self.nodes, self.memory_bytes);
        self.threads = options.threads.unwrap_or_else(threads);
        Ok(())
    }
}

/// One host among all.
#[derive(Debug)]
struct Seat {
    roster: Vec<SocketAddr>,
    index: usize,
    host_name: String,
}

impl Seat {
    fn alone(port: Option<u16>) -> Self {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port.unwrap_or(0)));
        Self { roster: vec![address], index: 0, host_name: machine_name() }
    }

    fn launched(task: &Task, options: &ClusterOptions, state: &Path) -> Result<Self> {
        // Even with no use for it, so that a wrong --interface shows on the smallest trial.
        let address = address::choose(options, task.job)?;
        let mut seat = Self::alone(options.port);
        if task.tasks > task.local_tasks {
            (seat.roster, seat.index) = rendezvous::meet(state, task, address)?;
            address::tell_twins_apart(&mut seat.roster);
        }
        Ok(Self { host_name: task.slurm_host.clone().unwrap_or(seat.host_name), ..seat })
    }

    fn hosts_on_this_machine(&self) -> usize {
        let mine = self.roster[self.index].ip();
        self.roster.iter().filter(|host| host.ip() == mine || host.ip().is_loopback()).count()
    }
}

/// A list of hosts overrules any launcher.
fn launched(options: &ClusterOptions) -> Option<Task> {
    Task::current().filter(|_| options.hosts.is_none())
}

/// Looks ever less often. A launcher starts all of its tasks or none, so the wait can be long.
fn wait_for<T>(what: &str, mut look: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    const LIMIT: Duration = Duration::from_secs(300);
    let began = Instant::now();
    loop {
        if let Some(found) = look()? {
            return Ok(found);
        }
        let waited = began.elapsed();
        ensure!(waited < LIMIT, "waited {} in vain for {what}", humantime::format_duration(LIMIT));
        thread::sleep((waited / 2).clamp(Duration::from_millis(10), Duration::from_secs(3)));
    }
}

fn machine_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
