//! The options that say where and how a job runs. None of them changes its answer.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use clap::{Args, Command, FromArgMatches, value_parser};
use logstep_api::{
    Trust,
    size::{format_size, parse_size},
};
use logstep_collective::topology::Radix;
use logstep_io::{fs, process::print_line};

/// See [`ClusterOptions::account`].
const CALLS_FAILED: u8 = 3;

/// The smallest budget in which a node's buffers fit.
pub const LEAST_BUDGET_BYTES: u64 = 16 << 20;

/// Where and how a job runs. A job may be resumed with any other values.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Cluster options", about = None, long_about = None)]
pub struct ClusterOptions {
    /// Node processes to start on this host [default: 1, or the launcher's tasks on this host]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=16_384))]
    pub nodes: Option<u32>,

    /// Every host, as a Slurm hostlist or comma-separated addresses
    ///
    /// Run the same command on each host, in any order. An entry may end in `:PORT`. Under srun or
    /// mpirun no list is needed. With no list and no launcher, the job stays on this machine.
    #[arg(long, value_name = "LIST")]
    pub hosts: Option<String>,

    /// This host's place in --hosts, from 0 [default: the entry with this machine's name]
    #[arg(long, value_name = "I", requires = "hosts")]
    pub host_index: Option<usize>,

    /// The first port to listen on [default: 7450 with --hosts, otherwise chosen for you]
    #[arg(long, value_name = "P", value_parser = value_parser!(u16).range(1..))]
    pub port: Option<u16>,

    /// The network interface to use under a launcher [default: the fastest on which the hosts reach each other]
    #[arg(long, value_name = "NAME", conflicts_with = "hosts")]
    pub interface: Option<String>,

    // Gains an answer that owes nothing to the network or to recovery; no gain in time was
    // measured. Off, because it has no checkpoints and no memory budget. Turn it on to check a
    // small job's answer. See journal/fault-tests.md.
    /// The reference run: one process, with no network, phases or recovery
    #[arg(long)]
    pub serial: bool,

    /// The folder for checkpoints, spills and the report, on shared storage [default: OUT.state]
    #[arg(long, value_name = "DIR")]
    pub state: Option<PathBuf>,

    /// What one node may hold, such as 512MiB [default: its share of the host's memory]
    ///
    /// All buffers are included. Shared files, your own commands and 48 MiB for the program itself
    /// are apart. What does not fit spills to the state folder.
    #[arg(long, value_name = "SIZE", value_parser = parse_budget)]
    pub memory: Option<u64>,

    /// Worker threads a node [default: the host's cores, shared among its nodes]
    #[arg(long, value_name = "T", value_parser = value_parser!(u16).range(1..=4096))]
    pub threads: Option<u16>,

    /// The shuffle's rounds: auto, one radix for all, a list such as 8x32x32, gateways, or direct
    #[arg(long, value_name = "RADIX", default_value = "auto")]
    pub radix: Radix,

    /// How much finished work may stay unsaved, or auto
    ///
    /// With auto, `call` saves finished samples at once. It saves the aligned reads of unfinished ones
    /// when failures make that pay, and after 30 minutes at most. Other jobs save every 60s.
    #[arg(long, value_name = "DURATION", default_value = "auto", value_parser = parse_save_every)]
    pub save_every: SaveEvery,

    /// The silence after which the others go on without a node
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_silence)]
    pub suspect_after: Duration,

    // Gains an end to a task that spins for ever; that was not measured. Off, because no one limit
    // suits all jobs, and too low a one fails sound work. Set it if you know how long a task can
    // take. See journal/bugs/control/new-control-every-thread-hangs.md.
    /// An attempt at a map or a reduce that takes longer has failed [default: none]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub task_timeout: Option<Duration>,

    // Gains the names of all bad inputs in one run, in place of a run for each; that was not
    // measured. Off, because the job then holds the cluster long after it is sure to fail. Turn it
    // on for a first run over inputs that nobody has checked. See
    // journal/bugs/memory/control-12-keep-going-memory.md.
    /// When a task has failed for good, do and save all other work, then name every such task
    #[arg(long)]
    pub keep_going: bool,

    // Gains the saved work that an edit has not touched; that was not measured. Off, because it
    // discards work and replaces an output, which a mistyped command must not. Turn it on after a
    // deliberate change, and under a workflow manager. See journal/overwrite.md.
    /// If the job has changed or its output was removed, do again what no longer holds
    ///
    /// With nothing changed, this only resumes. But a finished job of your own commands runs again,
    /// since logstep cannot see all that they depend on. An old output stays until the new one is complete.
    /// If it has reads or evidence that the new one lacks, it is kept as OUT.replaced-*.
    #[arg(long)]
    pub overwrite: bool,

    // Gains the reading of all that saved work has read, after a chmod -R or a copy: hours for a
    // petabyte. Off, because an edit whose date was put back then goes unseen. Turn it on where chores
    // touch very large inputs that nobody edits. See journal/receipts.md.
    /// Count a file as unchanged if its size and date are as before
    ///
    /// By default a file that may have changed, as after a chmod or a copy, is read again, and its
    /// checksum decides.
    #[arg(long)]
    pub trust_dates: bool,

    /// Take this file's present version for the one that saved work has used; may be repeated
    ///
    /// It covers no later change, unless it is given again. In `call`, a folder whose reads are gone
    /// vouches that its samples have only been renamed.
    #[arg(long, value_name = "PATH")]
    pub assume_unchanged: Vec<PathBuf>,

    /// How long to wait for every host before starting; a later one joins the running job
    ///
    /// Under srun or mpirun it counts from the latest host that has come.
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    pub start_wait: Duration,

    // Gains the wait for a lost host in each later step: an empty step took 0.05 to 0.06 s, against
    // 2.1 to 2.3. Off, because a single job has no later step. The Python module sets it, and users
    // need not. See journal/launchers.md.
    /// A file of this host's own, empty at first, in which a script's jobs pass on the list of hosts
    #[arg(long, value_name = "FILE", hide = true)]
    pub series: Option<PathBuf>,

    // Gains a script the whole message of a failure, and its kind. Off, because people read stderr. The
    // Python module sets it. See journal/python-outcomes.md.
    /// A file that gets the message of a failure. The status is then 3 if the job's own calls have failed
    #[arg(long, value_name = "FILE", hide = true)]
    pub account: Option<PathBuf>,

    /// The job's own options whose values differ between the tasks that a launcher starts.
    #[arg(skip)]
    pub per_task_options: &'static [&'static str],

    /// Whether the job starts no processes, so that the default `--memory` need leave no room for them.
    #[arg(skip)]
    pub is_self_contained: bool,

    /// Whether this process works without the others that a launcher has started with it.
    #[arg(skip)]
    pub ignores_launcher: bool,

    // Gains a forecast of storage's traffic, which was between 20% under and 8% over in the runs
    // recorded. Off, because no work is done. Turn it on before you ask for a large allocation. See
    // journal/dry-run.md.
    /// Check the inputs and the file system, print the plan, and run nothing
    #[arg(long)]
    pub dry_run: bool,

    // Gains a shorter log, and no measured time. Off, because the lines say what is saved. Turn it
    // on where a script reads stderr. No journal entry is about it.
    /// Print errors only
    #[arg(long, short)]
    pub quiet: bool,
}

/// The value of `--save-every`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SaveEvery {
    /// When it pays.
    Auto,
    /// Whatever it costs.
    Fixed(Duration),
}

impl SaveEvery {
    /// How long a complete group may stay unsaved, and how long any other task. Only a job with named
    /// groups can tell the two apart.
    pub fn limits(self, has_named_groups: bool) -> [Duration; 2] {
        match self {
            Self::Fixed(duration) => [duration; 2],
            Self::Auto if has_named_groups => [1, 30].map(Duration::from_mins),
            Self::Auto => [Duration::from_mins(1); 2],
        }
    }
}

impl ClusterOptions {
    /// What a host may hold as it plans: as much as a lone node on it could, if that is known.
    pub fn memory_for_planning(&self) -> Option<u64> {
        let default = || crate::resources::Resources::of_this_machine().node_size(self, 1, 0).ok();
        self.memory.or_else(|| default().map(|(bytes, _)| bytes))
    }

    /// Tells whoever has started this host why the job has failed, and gives the exit status.
    pub fn report_failure(&self, cause: &str, is_of_calls: bool) -> ExitCode {
        print_line(&format!("logstep: {cause}"));
        let is_told = self.account.as_ref().is_some_and(|file| fs::write(file, cause).is_ok());
        if is_told && is_of_calls { ExitCode::from(CALLS_FAILED) } else { ExitCode::FAILURE }
    }

    /// What the user has vouched for.
    pub fn trust(&self) -> Trust {
        Trust { dates: self.trust_dates, assumed: self.assume_unchanged.clone() }
    }
}

impl Default for ClusterOptions {
    /// What an empty command line gives.
    fn default() -> Self {
        let matches = Self::augment_args(Command::new("")).get_matches_from([""]);
        Self::from_arg_matches(&matches).expect("every option has a default")
    }
}

fn parse_budget(text: &str) -> Result<u64, String> {
    match parse_size(text)? {
        bytes @ LEAST_BUDGET_BYTES.. => Ok(bytes),
        bytes => Err(format!(
            "a node needs at least {} for its buffers, and this is {}",
            format_size(LEAST_BUDGET_BYTES),
            format_size(bytes)
        )),
    }
}

fn parse_duration(text: &str) -> Result<Duration, String> {
    /// Keeps every deadline within the clock's range.
    const LONGEST: Duration = Duration::from_secs(365 * 24 * 60 * 60);
    humantime::parse_duration(text)
        .map(|duration| duration.min(LONGEST))
        .map_err(|_| format!("`{text}` is not a duration such as 500ms, 10s or 5m"))
}

fn parse_save_every(text: &str) -> Result<SaveEvery, String> {
    if text == "auto" { Ok(SaveEvery::Auto) } else { parse_duration(text).map(SaveEvery::Fixed) }
}

fn parse_silence(text: &str) -> Result<Duration, String> {
    match parse_duration(text)? {
        silence if silence >= Duration::from_millis(100) => Ok(silence),
        _ => Err("healthy nodes would be dropped: allow at least 100ms".to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(line: &str) -> Result<ClusterOptions, clap::Error> {
        let command = ClusterOptions::augment_args(Command::new("").no_binary_name(true));
        ClusterOptions::from_arg_matches(&command.try_get_matches_from(line.split(' '))?)
    }

    #[test]
    fn a_budget_too_small_is_refused_with_the_need() {
        assert_eq!(parse("--memory 32MiB").unwrap().memory, Some(32 << 20));
        let refusal = parse("--memory 1MiB").unwrap_err().to_string();
        assert!(refusal.contains("at least 16 MiB") && refusal.contains("is 1 MiB"), "{refusal}");
    }

    #[test]
    fn values_that_cannot_work_are_refused() {
        for bad in ["--nodes 0", "--threads 0", "--suspect-after 0s", "--host-index 1"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
        assert_eq!(ClusterOptions::default().suspect_after, Duration::from_secs(10));
    }
}
