//! What srun or mpirun tells each of its tasks through the environment.

use std::{env, fs, iter};

use rustix::process::getsid;
use xxhash_rust::xxh3::xxh3_64;

/// This process, as one of a launcher's tasks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct LauncherRank {
    /// Its number among all tasks.
    pub rank: u32,
    /// All tasks.
    pub tasks: u32,
    /// Its number on this host.
    pub local_rank: u32,
    /// The tasks on this host.
    pub local_tasks: u32,
    /// The same for all tasks of one launch, and seldom for any other.
    pub job: u64,
    /// Under srun, Slurm's name for this host.
    pub slurm_host: Option<String>,
}

/// Whichever of these are set tell one launch from another.
const SLURM_JOB: [&str; 4] =
    ["SLURM_JOB_ID", "SLURM_RESTART_COUNT", "SLURM_STEP_ID", "SLURM_STEP_LAUNCHER_PORT"];
const MPI_JOB: [&str; 3] = ["SLURM_JOB_ID", "PMIX_NAMESPACE", "OMPI_MCA_ess_base_jobid"];

/// Each mpirun's names for a task's rank, the tasks, its local rank and the local tasks.
const MPI_RANKS: [[&str; 4]; 2] = [
    [
        "OMPI_COMM_WORLD_RANK",
        "OMPI_COMM_WORLD_SIZE",
        "OMPI_COMM_WORLD_LOCAL_RANK",
        "OMPI_COMM_WORLD_LOCAL_SIZE",
    ],
    // MPICH, MVAPICH and Intel MPI.
    ["PMI_RANK", "PMI_SIZE", "MPI_LOCALRANKID", "MPI_LOCALNRANKS"],
];

impl LauncherRank {
    /// This process, if a launcher started it.
    pub fn current() -> Option<Self> {
        let task = Self::from_variables(&|name| env::var(name).ok());
        // That shell is the step's task. The other tasks' shells have no terminal, and have exited.
        task.filter(|task| task.slurm_host.is_none() || !is_typed_under_srun())
    }

    /// Whether `job` tells this launch from the one before. MPICH names none.
    pub fn has_unique_job(&self) -> bool {
        let is_named = |name: &&str| *name != "SLURM_JOB_ID" && env::var_os(name).is_some();
        self.slurm_host.is_some() || MPI_JOB.iter().any(is_named)
    }

    /// The host's name, as the scheduler would want it in a hostlist.
    pub fn host_name(&self) -> String {
        self.slurm_host.clone().unwrap_or_else(super::machine_name)
    }

    /// Looks for mpirun's variables first, because inside an allocation its tasks inherit Slurm's
    /// too.
    fn from_variables(get: &dyn Fn(&str) -> Option<String>) -> Option<Self> {
        let number = |name: &str| get(name)?.parse::<u32>().ok();
        let job = |names: &[&str]| {
            let values: Vec<_> = names.iter().map(|name| get(name).unwrap_or_default()).collect();
            xxh3_64(values.join("\n").as_bytes())
        };
        let mpirun = |[rank, tasks, local_rank, local_tasks]: &[&str; 4]| {
            Some(Self {
                rank: number(rank)?,
                tasks: number(tasks)?,
                local_rank: number(local_rank)?,
                local_tasks: number(local_tasks)?,
                job: job(&MPI_JOB),
                slurm_host: None,
            })
        };
        // A batch script has a `SLURM_PROCID` too, so require the variables that only a job step
        // has.
        let srun = || {
            let counts = get("SLURM_STEP_TASKS_PER_NODE")?;
            Some(Self {
                rank: number("SLURM_PROCID")?,
                tasks: number("SLURM_STEP_NUM_TASKS")?,
                local_rank: number("SLURM_LOCALID")?,
                local_tasks: tasks_on_host(&counts, number("SLURM_NODEID")?)?,
                job: job(&SLURM_JOB),
                slurm_host: Some(get("SLURMD_NODENAME")?),
            })
        };
        let task = MPI_RANKS.iter().find_map(mpirun).or_else(srun);
        task.filter(|task| task.local_rank < task.local_tasks)
    }
}

/// Whether this is a command of the shell that `srun --pty bash` gives. The tasks of an `srun` that is
/// typed there have its variables too, but are in other sessions.
fn is_typed_under_srun() -> bool {
    let command_of_session = || {
        let leader = getsid(None).ok()?.as_raw_nonzero();
        fs::read_to_string(format!("/proc/{leader}/cmdline")).ok()
    };
    let is_interactive_shell = |command: String| {
        let mut words = command.split_terminator('\0');
        words.next().is_some_and(|program| program.ends_with("sh"))
            && words.all(|word| word.starts_with('-'))
    };
    env::var_os("SLURM_PTY_PORT").is_some()
        && command_of_session().is_some_and(is_interactive_shell)
}

/// Looks a host up in counts such as `2(x3),1`.
fn tasks_on_host(counts: &str, host: u32) -> Option<u32> {
    let mut runs = counts.split(',').flat_map(|run| {
        let (tasks, hosts) = run.trim_end_matches(')').split_once("(x").unwrap_or((run, "1"));
        iter::repeat_n(tasks, hosts.parse().unwrap_or(0))
    });
    runs.nth(host as usize)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: &str = "SLURM_JOB_ID=7 SLURM_PROCID=0 SLURM_LOCALID=0 SLURM_NODEID=0";
    const STEP: &str = "SLURM_JOB_ID=7 SLURM_PROCID=8 SLURM_LOCALID=2 SLURM_NODEID=3 \
        SLURM_STEP_NUM_TASKS=12 SLURM_STEP_TASKS_PER_NODE=2(x3),5,1 SLURMD_NODENAME=h4";

    fn task(variables: &str) -> Option<LauncherRank> {
        LauncherRank::from_variables(&|name| {
            let mut pairs = variables.split(' ').filter_map(|pair| pair.split_once('='));
            pairs.find(|&(key, _)| key == name).map(|(_, value)| value.to_owned())
        })
    }

    fn ranks(variables: &str) -> Option<[u32; 4]> {
        task(variables).map(|task| [task.rank, task.tasks, task.local_rank, task.local_tasks])
    }

    #[test]
    fn a_step_is_a_launch_and_a_batch_script_is_not() {
        assert_eq!(ranks(STEP), Some([8, 12, 2, 5]));
        assert_eq!(ranks(BATCH), None);
    }

    #[test]
    fn mpirun_overrules_the_step_that_its_daemon_runs_in() {
        let mpich = format!("{STEP} PMI_RANK=1 PMI_SIZE=4 MPI_LOCALRANKID=0 MPI_LOCALNRANKS=2");
        assert_eq!(ranks(&mpich), Some([1, 4, 0, 2]));
        assert_eq!(ranks(&format!("{STEP} PMI_RANK=8 PMI_SIZE=12")), ranks(STEP));
    }

    #[test]
    fn a_requeued_job_is_another_launch() {
        let requeued = task(&format!("{STEP} SLURM_RESTART_COUNT=1"));
        assert_ne!(requeued.unwrap().job, task(STEP).unwrap().job);
    }
}
