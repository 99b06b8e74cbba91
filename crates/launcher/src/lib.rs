//! Finds this host's place among the job's hosts, and how much of its machine it may use.
//!
//! The hosts are those of `--hosts`, or else those of the launcher (srun, mpirun, Flux or PALS), or
//! else this one alone. In this crate a *task* is a process that the launcher starts, as in Slurm,
//! and not a map task.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod allocation;
mod ancestors;
pub mod hostlist;
mod interfaces;
mod local_ranks;
mod network;
pub mod options;
mod rendezvous;
pub mod resources;
mod roster;
mod series;
mod task;
pub mod ulimits;
pub mod variables;

use std::{
    collections::HashSet,
    env,
    fmt::Display,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use logstep_collective::view::View;
use logstep_io::process::{machine_name, print_line};
use logstep_timing::{POLL, RENDEZVOUS};
use serde::{Deserialize, Serialize};

pub use self::{allocation::allocated_hosts, interfaces::Interface};
use self::{
    local_ranks::Role,
    resources::Resources,
    task::{Estimate, LauncherRank},
};
use crate::options::ClusterOptions;

/// This host's part in a launch.
#[derive(Clone, Debug)]
pub struct Placement {
    /// Where each host listens. A host that is alone may have port 0, which leaves the choice to
    /// the kernel.
    pub roster: Vec<SocketAddr>,
    /// Each host's name, as the user or the scheduler knows it.
    pub names: Vec<String>,
    /// This host's place in the roster.
    pub index: usize,
    /// Whether a launcher's other hosts have started without this one. Its roster has only those that
    /// came as late, and it joins the job as a second start of the same command would.
    pub is_left_out: bool,
    /// Node processes to start.
    pub nodes: u32,
    /// Worker threads of each node.
    pub threads: u16,
    /// The memory budget of each node.
    pub memory_bytes: u64,
    /// The state folder of the job that these hosts ran last, in a series of jobs.
    pub previous_state: Option<PathBuf>,
}

/// Runs `host` in one process on each host, however many a launcher has started there. All of them
/// return its status, so they are refused unless they have the same arguments and write the same
/// `folders`. Call this before starting any thread.
pub fn once_a_host(
    options: &ClusterOptions,
    folders: &[&Path],
    host: impl FnOnce() -> ExitCode,
) -> Result<ExitCode> {
    let role = launched(options).map(|task| local_ranks::meet(&task, options, folders));
    let local_ranks = match role.transpose()? {
        Some(Role::Dismissed(status)) => return Ok(status),
        Some(Role::Host(local_ranks)) => Some(local_ranks),
        None => None,
    };
    let status = host();
    variables::withdraw();
    note_exit(status);
    local_ranks.into_iter().for_each(|others| others.dismiss(status));
    Ok(status)
}

/// A launcher reports only the worst status of its tasks. A batch script that needs them all names a
/// folder in this variable.
pub const EXITS: &str = "LOGSTEP_EXITS";

/// Leaves an empty file in that folder, which is named after this host's status.
fn note_exit(status: ExitCode) {
    if let Some(folder) = env::var_os(EXITS).filter(|it| !it.is_empty()) {
        _ = fs::File::create(Path::new(&folder).join(local_ranks::number_of(status).to_string()));
    }
}

/// A number that no other host of the launch has, unless this host is alone. It touches no storage.
pub fn host_number(options: &ClusterOptions) -> Option<u64> {
    match (&options.hosts, launched(options)) {
        (Some(hosts), _) => {
            let entry = roster::from_list(hosts, options.host_index, options.port).ok()?;
            (entry.roster.len() > 1).then_some(entry.index as u64)
        }
        (None, task) => task.filter(|it| it.tasks > it.local_tasks).map(|it| it.rank.into()),
    }
}

/// Whether this host is known to have the umask and the variables of the user's shell, where others may have a login's.
pub fn is_users_own_host(options: &ClusterOptions) -> bool {
    launched(options).is_some_and(|task| local_ranks::is_beside_mpirun(&task, options))
}

/// How many of the processes that were given the command are on this host, and how many there are.
pub struct Share {
    /// On this host.
    pub own: u64,
    /// On all hosts.
    pub all: u64,
}

/// This host's. It touches no storage.
pub fn share(options: &ClusterOptions) -> Share {
    let listed = |hosts| roster::from_list(hosts, options.host_index, options.port).ok();
    match (options.hosts.as_ref().and_then(|hosts| listed(hosts)), launched(options)) {
        (Some(entry), _) => Share { own: 1, all: entry.roster.len() as u64 },
        (None, Some(task)) => Share { own: task.local_tasks.into(), all: task.tasks.into() },
        (None, None) => Share { own: 1, all: 1 },
    }
}

/// Whether this process is the first of all that run the command: host 0, or the launcher's task 0.
pub fn is_first(options: &ClusterOptions) -> Result<bool> {
    Ok(match &options.hosts {
        Some(hosts) => roster::from_list(hosts, options.host_index, options.port)?.index == 0,
        None => launched(options).is_none_or(|task| task.rank == 0),
    })
}

/// Whether the hosts that were started with this one may have finished a job without it. `missing` is
/// the hostlist of those that the job knew of and lacked.
pub fn was_absent(options: &ClusterOptions, state: &Path, missing: &str) -> Result<bool> {
    let missing: HashSet<_> = match missing {
        "" => HashSet::new(),
        list => hostlist::expand(list)?.into_iter().collect(),
    };
    // Some host has finished the job. So if all seem to be missing, they only share a name.
    let is_missing = |name: &String, all: &[String]| {
        missing.contains(name) && !all.iter().all(|name| missing.contains(name))
    };
    let Some(hosts) = &options.hosts else {
        let Some(task) = launched(options) else { return Ok(false) };
        let Some(met) = rendezvous::last_met(state, &task)? else { return Ok(false) };
        let (ranks, names): (Vec<_>, Vec<_>) = met.into_iter().unzip();
        return Ok(!ranks.contains(&task.rank) || is_missing(&task.host_name(), &names));
    };
    let HostEntry { names, index, .. } =
        roster::from_list(hosts, options.host_index, options.port)?;
    Ok(is_missing(&names[index], &names))
}

/// What all processes that were started with this one have in common, and its number among them.
/// Launches with one `--hosts` cannot be told apart.
pub fn launch_and_rank(options: &ClusterOptions) -> Result<Option<(u64, usize)>> {
    let Some(hosts) = &options.hosts else {
        return Ok(launched(options).map(|task| (task.job, task.rank as usize)));
    };
    let HostEntry { names, index, .. } =
        roster::from_list(hosts, options.host_index, options.port)?;
    Ok((names.len() > 1).then(|| (xxhash_rust::xxh3::xxh3_64(names.join(",").as_bytes()), index)))
}

/// A number that only the processes which were started with this one have, if their launcher gives one.
pub fn unique_launch(options: &ClusterOptions) -> Option<u64> {
    launched(options).filter(LauncherRank::has_unique_job).map(|task| task.job)
}

/// This host's name as the user knows it. It touches no storage.
pub fn host_name(options: &ClusterOptions) -> String {
    let listed = |hosts| roster::from_list(hosts, options.host_index, options.port).ok();
    let entry = options.hosts.as_ref().and_then(|hosts| listed(hosts));
    let unlisted = || launched(options).map_or_else(machine_name, |task| task.host_name());
    entry.map_or_else(unlisted, |mut entry| entry.names.swap_remove(entry.index))
}

/// Finds the other hosts, and divides what the shared files leave of this one among its nodes.
///
/// `is_under_way` says whether other hosts are running the job, or have finished it.
pub fn place(
    options: &ClusterOptions,
    state: &Path,
    shared_bytes: u64,
    is_under_way: &mut dyn FnMut() -> bool,
) -> Result<Placement> {
    let task = launched(options);
    let counted = task.as_ref().filter(|it| it.estimate != Some(Estimate::LocalTasks));
    let nodes = options.nodes.or(counted.map(|task| task.local_tasks)).unwrap_or(1);
    let mut find_seat = || match (&options.hosts, &task) {
        (Some(hosts), _) => roster::from_list(hosts, options.host_index, options.port)
            .inspect(HostEntry::warn_of_faster_interface),
        (None, Some(task)) => rendezvous::meet(state, task, nodes, options, is_under_way),
        (None, None) => {
            match task::is_second_of_unknown_launcher() {
                true => warn("this launcher is unknown, so only one host will work: give --hosts"),
                false => allocation::warn_of_idle_hosts(1),
            }
            Ok(HostEntry::alone(machine_name(), options.port))
        }
    };
    let (seat, previous_state) = match &options.series {
        Some(file) => series::next(file, state, find_seat)?,
        None => (find_seat()?, None),
    };
    // Alone and early, it would take the job for itself.
    if seat.is_left_out && previous_state.is_some() {
        let look = || Ok(is_under_way().then_some(()));
        wait_for("the other hosts to start the next job", RENDEZVOUS, look)?;
    }
    let resources = Resources::of_this_machine();
    if task.is_some_and(|it| it.rank == 0) && options.threads.is_none() && previous_state.is_none()
    {
        allocation::warn_of_idle_cores(resources.cores);
    }
    resources.memory.check_shared(shared_bytes)?;
    let memory = resources.memory.divided(seat.hosts_on_this_machine());
    let (memory_bytes, threads) =
        Resources { memory, ..resources }.node_size(options, nodes, shared_bytes)?;
    let HostEntry { roster, names, index, is_left_out } = seat;
    Ok(Placement {
        roster,
        names,
        index,
        is_left_out,
        nodes,
        threads,
        memory_bytes,
        previous_state,
    })
}

impl Placement {
    /// Where this host listens.
    pub fn address(&self) -> SocketAddr {
        self.roster[self.index]
    }

    /// This host's name.
    pub fn host_name(&self) -> &str {
        &self.names[self.index]
    }

    /// The name of the host that listens at an address.
    pub fn name_of(&self, address: SocketAddr) -> String {
        let index = self.roster.iter().position(|&known| known == address);
        index.map_or_else(|| address.ip().to_string(), |index| self.names[index].clone())
    }

    /// The place in the roster of each host of a Slurm hostlist, unless it is not one.
    pub fn places_named(&self, list: &str) -> impl Iterator<Item = usize> {
        let named: HashSet<_> = hostlist::expand(list).into_iter().flatten().collect();
        (0..self.names.len()).filter(move |&place| named.contains(&self.names[place]))
    }

    /// The other hosts that a view lacks, as a Slurm hostlist.
    pub fn missing_from(&self, view: &View) -> String {
        let members = view.hosts.iter().map(|host| host.address);
        let present: HashSet<_> = members.chain([self.address()]).collect();
        let missing = self.roster.iter().zip(&self.names).filter(|(at, _)| !present.contains(at));
        hostlist::compress(missing.map(|(_, name)| name.as_str()))
    }
}

/// The roster, and this host's place in it.
#[derive(Debug, Serialize, Deserialize)]
struct HostEntry {
    roster: Vec<SocketAddr>,
    names: Vec<String>,
    index: usize,
    is_left_out: bool,
}

impl HostEntry {
    fn alone(name: String, port: Option<u16>) -> Self {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port.unwrap_or(0)));
        Self { roster: vec![address], names: vec![name], index: 0, is_left_out: false }
    }

    /// The addresses of `--hosts` are the user's choice, but names mostly lead to the slowest network.
    fn warn_of_faster_interface(&self) {
        if self.index == 0
            && self.roster.len() > 1
            && !self.roster[0].ip().is_loopback()
            && let Ok(all) = Interface::usable(None)
            && let Some(used) = all.iter().find(|it| it.ip == self.roster[0].ip())
            && all[0].is_faster_than(used)
        {
            let (used, fastest) = (used.describe(), all[0].describe());
            warn(format_args!(
                "--hosts leads over {used}: list the addresses on {fastest} instead"
            ));
        }
    }

    fn hosts_on_this_machine(&self) -> usize {
        let mine = self.roster[self.index].ip();
        self.roster.iter().filter(|host| host.ip() == mine || host.ip().is_loopback()).count()
    }
}

/// This process's rank under a launcher. `--hosts` overrides any launcher.
fn launched(options: &ClusterOptions) -> Option<LauncherRank> {
    LauncherRank::current().filter(|_| options.hosts.is_none() && !options.ignores_launcher)
}

fn warn(text: impl Display) {
    print_line(&format!("logstep: warning: {text}"));
}

/// Polls `look` at growing intervals.
fn wait_for<T>(
    what: &str,
    limit: Duration,
    mut look: impl FnMut() -> Result<Option<T>>,
) -> Result<T> {
    let began = Instant::now();
    loop {
        if let Some(found) = look()? {
            return Ok(found);
        }
        let waited = began.elapsed();
        ensure!(waited < limit, "waited {} in vain for {what}", humantime::format_duration(limit));
        thread::sleep(POLL.having_waited(waited));
    }
}
