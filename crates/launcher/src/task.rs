//! What a launcher tells each of its tasks through the environment.

use std::{env, iter};

use rustix::process::getsid;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    allocated_hosts,
    ancestors::{self, Environment},
};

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
    /// Which of the two counts is only an estimate.
    pub estimate: Option<Estimate>,
    /// The same for all tasks of one launch, and seldom for any other.
    pub job: u64,
    /// Under srun, Slurm's name for this host.
    pub slurm_host: Option<String>,
    /// The variable that has given `rank`.
    pub rank_variable: &'static str,
}

/// A count that the launcher does not give.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Estimate {
    /// Under Flux. Every host is taken to have the mean, rounded up.
    LocalTasks,
    /// Under PALS with PMIx. Every host of the allocation is taken to have as many as this one.
    Tasks,
}

/// Whichever of these are set tell one launch from another. srun's port is not among them, since it
/// differs between the components of a heterogeneous step.
const SLURM_JOB: [&str; 3] = ["SLURM_JOB_ID", "SLURM_RESTART_COUNT", "SLURM_STEP_ID"];
const OTHER_JOB: [&str; 5] =
    ["SLURM_JOB_ID", "PMIX_NAMESPACE", "OMPI_MCA_ess_base_jobid", "FLUX_JOB_ID", "PALS_APID"];

/// A launcher's names for a task's rank, the tasks, its local rank and the local tasks.
type Names = [&'static str; 4];
const OPEN_MPI: Names = [
    "OMPI_COMM_WORLD_RANK",
    "OMPI_COMM_WORLD_SIZE",
    "OMPI_COMM_WORLD_LOCAL_RANK",
    "OMPI_COMM_WORLD_LOCAL_SIZE",
];
/// MPICH, MVAPICH and Intel MPI.
const HYDRA: Names = ["PMI_RANK", "PMI_SIZE", "MPI_LOCALRANKID", "MPI_LOCALNRANKS"];
const PALS: Names = ["PALS_RANKID", "PMI_SIZE", "PALS_LOCAL_RANKID", "PALS_LOCAL_SIZE"];

impl LauncherRank {
    /// This process, if a launcher started it.
    pub fn current() -> Option<Self> {
        let task = Self::from_variables(&|name| env::var(name).ok())?;
        // That shell is the step's task. The other tasks' shells have no terminal, and have exited.
        let is_typed = task.slurm_host.is_some() && is_typed_under_srun();
        (!is_typed && !task.is_inherited_by_batch_job()).then_some(task)
    }

    /// Whether `job` tells this launch from the one before. MPICH names none.
    pub fn has_unique_job(&self) -> bool {
        let is_named = |name: &&str| *name != "SLURM_JOB_ID" && env::var_os(name).is_some();
        self.slurm_host.is_some() || OTHER_JOB.iter().any(is_named)
    }

    pub fn is_of_open_mpi(&self) -> bool {
        self.rank_variable == OPEN_MPI[0]
    }

    /// The host's name, as the scheduler would want it in a hostlist.
    pub fn host_name(&self) -> String {
        self.slurm_host.clone().unwrap_or_else(super::machine_name)
    }

    /// Looks for mpirun's and Flux's variables first, because inside an allocation their tasks
    /// inherit Slurm's too. On a Cray, srun also sets some of PALS's.
    fn from_variables(get: &dyn Fn(&str) -> Option<String>) -> Option<Self> {
        let number = |name: &str| get(name)?.parse::<u32>().ok();
        let job = |names: &[&str]| {
            let values: Vec<_> = names.iter().map(|name| get(name).unwrap_or_default()).collect();
            xxh3_64(values.join("\n").as_bytes())
        };
        let counted = |rank_variable, tasks, local_rank, local_tasks| {
            Some(Self {
                rank: number(rank_variable)?,
                tasks,
                local_rank: number(local_rank)?,
                local_tasks,
                estimate: None,
                job: job(&OTHER_JOB),
                slurm_host: None,
                rank_variable,
            })
        };
        let named = |[rank, tasks, local_rank, local_tasks]: Names| {
            counted(rank, number(tasks)?, local_rank, number(local_tasks)?)
        };
        let flux = || {
            let hosts = number("FLUX_JOB_NNODES").filter(|&hosts| hosts > 0)?;
            let each = number("FLUX_JOB_SIZE")?.div_ceil(hosts);
            let task =
                counted("FLUX_TASK_RANK", each.checked_mul(hosts)?, "FLUX_TASK_LOCAL_ID", each)?;
            Some(Self { estimate: (hosts > 1 && each > 1).then_some(Estimate::LocalTasks), ..task })
        };
        // A batch script has a `SLURM_PROCID` too, so require the variables that only a job step
        // has.
        let srun = || {
            let local = tasks_on_host(&get("SLURM_STEP_TASKS_PER_NODE")?, number("SLURM_NODEID")?)?;
            let task =
                counted("SLURM_PROCID", number("SLURM_STEP_NUM_TASKS")?, "SLURM_LOCALID", local)?;
            Some(Self { job: job(&SLURM_JOB), slurm_host: Some(get("SLURMD_NODENAME")?), ..task })
        };
        let pals_with_pmix = || {
            let [rank, _, local_rank, local_tasks] = PALS;
            let (each, hosts) = (number(local_tasks)?, allocated_hosts());
            let tasks = hosts.map_or(u32::MAX, |hosts| each.saturating_mul(hosts as u32));
            Some(Self {
                estimate: Some(Estimate::Tasks),
                ..counted(rank, tasks, local_rank, each)?
            })
        };
        let task = named(OPEN_MPI).or_else(|| named(HYDRA)).or_else(flux).or_else(srun);
        let task = task.or_else(|| named(PALS)).or_else(pals_with_pmix);
        task.filter(|it| {
            it.local_rank < it.local_tasks || it.estimate == Some(Estimate::LocalTasks)
        })
    }

    /// Whether this only describes the task that has called sbatch, which passes its variables on.
    fn is_inherited_by_batch_job(&self) -> bool {
        let of_batch_script = || {
            let script = ancestors::parse_pid(&env::var("SLURM_TASK_PID").ok()?)?;
            ancestors::command_line(ancestors::parent(script)?)
                .filter(|it| it.contains(".batch]"))?;
            let variables = Environment::of(script)?;
            Self::from_variables(&|name| variables.get(name))
        };
        // Where Slurm's daemon is hidden, its list of this host's tasks may still tell.
        let is_only_task = env::var("SLURM_GTIDS").is_ok_and(|tasks| tasks == "0");
        is_only_task && self.slurm_host.is_some() && self.local_tasks > 1
            || of_batch_script().as_ref() == Some(self)
    }
}

/// Whether some launcher that [`LauncherRank`] does not know has started this process, as its second task.
pub(super) fn is_second_of_unknown_launcher() -> bool {
    ["PMI_RANK", "PMIX_RANK"].iter().any(|name| env::var(name).is_ok_and(|rank| rank == "1"))
}

/// Whether this is a command of the shell that `srun --pty bash` gives. The tasks of an `srun` that is
/// typed there have its variables too, but are in other sessions.
fn is_typed_under_srun() -> bool {
    let command_of_session = || ancestors::command_line(getsid(None).ok()?);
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
    fn flux_counts_each_host_alike_however_its_tasks_are_spread() {
        let flux = "FLUX_JOB_SIZE=7 FLUX_JOB_NNODES=2 FLUX_TASK_RANK=5 FLUX_TASK_LOCAL_ID=5";
        assert_eq!(ranks(&format!("{STEP} {flux}")), Some([5, 8, 5, 4]));
    }

    #[test]
    fn a_requeued_job_is_another_launch() {
        let requeued = task(&format!("{STEP} SLURM_RESTART_COUNT=1"));
        assert_ne!(requeued.unwrap().job, task(STEP).unwrap().job);
    }
}
