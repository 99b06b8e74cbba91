//! Fitting a host into the limits of `ulimit -v`, `-d` and `-u`, which login nodes often have.
//!
//! A process that hits one of these limits cannot recover, so its needs are estimated generously
//! beforehand. Options that the user left at their defaults shrink to fit, and anything else that
//! does not fit is refused.

use std::{fs, os::unix::fs::MetadataExt};

use anyhow::{Result, ensure};
use logstep_api::size::format_size;
use rustix::process::{Resource, getrlimit, getuid};

use crate::options::LEAST_BUDGET_BYTES;

const MIB: u64 = 1 << 20;

/// The address space of the program, its libraries, and the stacks of its own threads.
const BASE_BYTES: u64 = 128 * MIB;

/// The stacks and scratch space of a worker thread and of the reducer beside it.
const THREAD_BYTES: u64 = 16 * MIB;

/// The threads of a host's command, including those that plan and load the shared files.
const HOST_THREADS: u64 = 32;

/// The threads of a node that neither map nor reduce, and the one in its host that waits for it.
const NODE_THREADS: u64 = 11;

/// A worker, a reducer beside it, the shell and short pipeline that each of them may run, and the
/// thread that waits for each shell.
const WORKER_THREADS: u64 = 12;

/// The limits that this process passes on to its nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ulimits {
    /// The address space of each process, and the flag of `ulimit` that sets it.
    address_space: Option<(u64, char)>,
    /// How many threads the user may have on this machine, and has already.
    threads: Option<(u64, u64)>,
}

impl Ulimits {
    /// Those in force.
    pub fn current() -> Self {
        // The kernel does not hold root to this one.
        let threads = getrlimit(Resource::Nproc).current.filter(|_| !getuid().is_root());
        Self { address_space: address_space(), threads: threads.map(|max| (max, user_threads())) }
    }

    /// The largest budget that a node can have beside the shared files and `threads` workers. If
    /// those are not known yet, it leaves room for as many as such a budget can use.
    pub fn max_budget(&self, shared_bytes: u64, threads: Option<u16>) -> u64 {
        let Some((limit, _)) = self.address_space else { return u64::MAX };
        let workers = u64::from(threads.unwrap_or(0)) * THREAD_BYTES;
        let room = (limit - limit / 8).saturating_sub(BASE_BYTES + shared_bytes + workers);
        let budget = room / if threads.is_some() { 2 } else { 4 };
        (budget / MIB * MIB).max(LEAST_BUDGET_BYTES)
    }

    /// The most workers that each of `nodes` can have.
    pub fn max_threads(&self, nodes: u32) -> u16 {
        let Some((limit, in_use)) = self.threads else { return u16::MAX };
        let each = limit.saturating_sub(in_use + HOST_THREADS) / u64::from(nodes);
        (each.saturating_sub(NODE_THREADS) / WORKER_THREADS).clamp(1, u16::MAX.into()) as u16
    }

    /// Refuses nodes that do not fit.
    pub fn check(&self, nodes: u32, threads: u16, budget: u64, shared_bytes: u64) -> Result<()> {
        if let Some((limit, flag)) = self.address_space {
            // A growing buffer is mapped twice for a moment, and the allocator reserves an eighth.
            let used = 2 * budget + BASE_BYTES + shared_bytes + u64::from(threads) * THREAD_BYTES;
            let needed = used + used / 7;
            ensure!(
                needed <= limit,
                "a node with --memory {}, --threads {threads} and {} of shared files needs {} of \
                 address space, but `ulimit -{flag}` allows {}: raise it from {} to {}, or lower \
                 those options",
                format_size(budget),
                format_size(shared_bytes),
                format_size(needed),
                format_size(limit),
                limit >> 10,
                needed.div_ceil(1 << 10),
            );
        }
        if let Some((limit, in_use)) = self.threads {
            let each = NODE_THREADS + u64::from(threads) * WORKER_THREADS;
            let needed = HOST_THREADS + u64::from(nodes) * each;
            ensure!(
                in_use + needed <= limit,
                "with --nodes {nodes} and --threads {threads} this host needs up to {needed} \
                 processes and threads, but `ulimit -u` allows {limit}, of which {in_use} are in \
                 use: raise it to {}, or lower those options",
                in_use + needed
            );
        }
        Ok(())
    }
}

/// The tighter limit on what a process may map, and the flag of `ulimit` that sets it.
pub fn address_space() -> Option<(u64, char)> {
    let limit = |(resource, flag)| Some((getrlimit(resource).current?, flag));
    [(Resource::As, 'v'), (Resource::Data, 'd')].into_iter().filter_map(limit).min()
}

/// The threads of all this user's processes.
fn user_threads() -> u64 {
    let threads = |entry: fs::DirEntry| {
        entry.file_name().to_str()?.parse::<u32>().ok()?;
        let tasks = fs::metadata(entry.path().join("task")).ok()?;
        // The folder has a link for each thread, and the usual two.
        (tasks.uid() == getuid().as_raw()).then(|| tasks.nlink().saturating_sub(2))
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(threads).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_worker_has_room_for_two_calls_of_four_processes_and_their_waiting_threads() {
        let limits = Ulimits { address_space: None, threads: Some((4096, 0)) };
        assert!(u64::from(limits.max_threads(1)) * 2 * (1 + 4 + 1) <= 4096);
    }

    #[test]
    fn what_is_fitted_to_a_limit_passes_the_check() {
        for (limit, shared) in [(250, 0), (500, 100), (4_000, 0), (4_000, 2_000), (100_000, 7_000)]
        {
            let limits =
                Ulimits { address_space: Some((limit * MIB, 'v')), threads: Some((200, 20)) };
            let budget = limits.max_budget(shared * MIB, None);
            let threads = limits.max_threads(2).min((budget / (8 * MIB)) as u16);
            limits.check(2, threads, budget, shared * MIB).unwrap();
            let budget = limits.max_budget(shared * MIB, Some(3));
            limits.check(2, 3, budget, shared * MIB).unwrap();
        }
    }
}
