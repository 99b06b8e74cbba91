//! The cores and the memory that a host may use, and each node's share of them.

use std::{env, fs, num::NonZero, thread};

use anyhow::{Result, ensure};
use logstep_api::size::format_size;
use logstep_io::process::MemoryGroups;

use super::{task::LauncherRank, ulimits::Ulimits};
use crate::options::{ClusterOptions, LEAST_BUDGET_BYTES};

const MIB: u64 = 1 << 20;

/// What a node may hold beyond its budget: code, stacks and the aligner's scratch space.
pub const PROGRAM_BYTES: u64 = 48 * MIB;

/// What a worker thread needs of the budget to be of any use.
const THREAD_BYTES: u64 = 8 * MIB;

/// The stacks and buffers of this many threads fit in [`PROGRAM_BYTES`], whatever the budget.
const ALLOWED_THREADS: u16 = 128;

/// By default, one part in so many of the memory stays free: for the kernel's sockets and unwritten
/// pages alone, or for users' commands too.
const FOR_KERNEL: u64 = 10;
const FOR_COMMANDS: u64 = 5;

/// What a host has.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    /// Its cores.
    pub cores: usize,
    /// Its memory.
    pub memory: MemoryLimit,
}

/// The tightest limit on a host's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MemoryLimit {
    bytes: u64,
    /// Who sets it, for refusals.
    source: &'static str,
}

impl Resources {
    /// What this process and its children may use.
    pub fn of_this_machine() -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        // Some Slurm clusters do not confine a job to its cores, so use the allocated count too.
        // Under mpirun that variable may describe mpirun's daemon, so ignore it there.
        let under_mpirun = LauncherRank::current().is_some_and(|task| task.slurm_host.is_none());
        let allocated = slurm_number("SLURM_CPUS_ON_NODE").filter(|_| !under_mpirun);
        let cores = allocated.map_or(cores, |allocated| cores.min(allocated as usize));
        Self { cores, memory: MemoryLimit::of_this_machine() }
    }

    /// The budget and the worker threads of each of `nodes`: as the options say, or else as many as
    /// fit.
    pub fn node_size(
        &self,
        options: &ClusterOptions,
        nodes: u32,
        shared_bytes: u64,
    ) -> Result<(u64, u16)> {
        let limits = Ulimits::current();
        let max_budget = limits.max_budget(shared_bytes, options.threads);
        let budget = match options.memory {
            Some(budget) => budget,
            None => {
                let kept_free = if options.is_self_contained { FOR_KERNEL } else { FOR_COMMANDS };
                self.memory.budget(nodes, shared_bytes, kept_free)?.min(max_budget)
            }
        };
        let fitting = self.threads(nodes, budget.min(max_budget)).min(limits.max_threads(nodes));
        let threads = options.threads.unwrap_or(fitting);
        let needed = u64::from(threads) * THREAD_BYTES;
        ensure!(
            threads <= ALLOWED_THREADS || needed <= budget,
            "a node of {threads} threads needs at least --memory {}, and has {}: use fewer threads",
            format_size(needed),
            format_size(budget)
        );
        limits.check(nodes, threads, budget, shared_bytes)?;
        Ok((budget, threads))
    }

    /// The default number of threads of the serial run.
    pub fn serial_threads(&self) -> u16 {
        let limits = Ulimits::current();
        self.threads(1, limits.max_budget(0, None)).min(limits.max_threads(1))
    }

    /// The default number of worker threads for each of `nodes`.
    fn threads(&self, nodes: u32, budget_bytes: u64) -> u16 {
        let threads = (self.cores as u64 / u64::from(nodes)).min(budget_bytes / THREAD_BYTES);
        threads.clamp(1, u16::MAX.into()) as u16
    }
}

impl MemoryLimit {
    /// The least of the free memory, the cgroup's limit and the Slurm allocation.
    pub fn of_this_machine() -> Self {
        let limits = [
            (available_bytes(), "the host's free memory"),
            (MemoryGroups::of_this_process().limit(), "the cgroup's memory limit"),
            (allocated_bytes(), "the Slurm allocation's memory"),
        ];
        let limits =
            limits.map(|(bytes, source)| Self { bytes: bytes.unwrap_or(u64::MAX), source });
        limits.into_iter().fold(limits[0], Self::min)
    }

    /// The part of one among several hosts on one machine.
    pub(super) fn divided(self, hosts: usize) -> Self {
        Self { bytes: self.bytes / hosts as u64, ..self }
    }

    /// Refuses shared files that would leave no room for a single node.
    pub fn check_shared(self, shared_bytes: u64) -> Result<()> {
        ensure!(
            shared_bytes.saturating_add(LEAST_BUDGET_BYTES) <= self.bytes,
            "the shared files are too big: each host must hold all {} of them in memory, and at \
             least {} for a node, but {} is {}",
            format_size(shared_bytes),
            format_size(LEAST_BUDGET_BYTES),
            self.source,
            format_size(self.bytes)
        );
        Ok(())
    }

    /// The default budget for each of `nodes`, with one part in so many `kept_free`.
    fn budget(self, nodes: u32, shared_bytes: u64, kept_free: u64) -> Result<u64> {
        let part = self.bytes.saturating_sub(shared_bytes) / kept_free;
        let share = part * (kept_free - 1) / u64::from(nodes);
        // Only an aligner uses nearly all of `PROGRAM_BYTES`, so set less aside when shares are
        // small.
        let crowded = (share - share / 8).min(32 * MIB);
        let budget = share.saturating_sub(PROGRAM_BYTES).max(crowded) / MIB * MIB;
        ensure!(
            budget >= LEAST_BUDGET_BYTES,
            "each of {nodes} nodes needs at least {}, but {} is {}, which leaves each {} beside {} \
             of shared files: start fewer nodes, or set --memory",
            format_size(LEAST_BUDGET_BYTES),
            self.source,
            format_size(self.bytes),
            format_size(budget),
            format_size(shared_bytes)
        );
        Ok(budget)
    }
}

fn available_bytes() -> Option<u64> {
    let meminfo = fs::read_to_string("/proc/meminfo").ok()?;
    let line = meminfo.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

fn allocated_bytes() -> Option<u64> {
    let by_cores =
        || slurm_number("SLURM_MEM_PER_CPU")?.checked_mul(slurm_number("SLURM_CPUS_ON_NODE")?);
    slurm_number("SLURM_MEM_PER_NODE").or_else(by_cores)?.checked_mul(MIB)
}

/// To Slurm, 0 stands for all that the host has.
fn slurm_number(variable: &str) -> Option<u64> {
    env::var(variable).ok()?.parse().ok().filter(|&number| number > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(mib: u64) -> MemoryLimit {
        MemoryLimit { bytes: mib * MIB, source: "the limit" }
    }

    #[test]
    fn nodes_and_shared_files_fit_the_host_together() {
        let budget = host(3_700).budget(8, 2_000 * MIB, FOR_COMMANDS).unwrap();
        assert_eq!(budget, 122 * MIB);
        assert!(8 * (budget + PROGRAM_BYTES) + 2_000 * MIB < 3_700 * MIB);
    }

    #[test]
    fn thousands_of_nodes_fit_one_large_machine() {
        assert_eq!(host(125_000).budget(1_024, 0, FOR_COMMANDS).unwrap(), 49 * MIB);
        assert_eq!(host(125_000).budget(2_048, 0, FOR_COMMANDS).unwrap(), 32 * MIB);
    }

    #[test]
    fn a_refusal_names_the_need_and_the_limit() {
        let crowded = host(1_024).budget(100, 0, FOR_COMMANDS).unwrap_err().to_string();
        assert!(crowded.contains("at least 16 MiB") && crowded.contains("is 1 GiB"), "{crowded}");
        let big = host(1_024).check_shared(2_048 * MIB).unwrap_err().to_string();
        assert!(big.contains("all 2 GiB") && big.contains("is 1 GiB"), "{big}");
    }

    #[test]
    fn threads_are_bounded_by_cores_and_by_the_budget() {
        let resources = Resources { cores: 32, memory: host(0) };
        assert_eq!(resources.threads(4, 1_024 * MIB), 8);
        assert_eq!(resources.threads(1, 32 * MIB), 4);
        assert_eq!(resources.threads(64, 1_024 * MIB), 1);
    }
}
