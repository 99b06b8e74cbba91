//! `logstep python-step`, which the Python module runs for each call of `Job.run`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use logstep_engine::ClusterOptions;
use logstep_python::{Options, Step};
use rustix::process::{Signal, set_parent_process_death_signal};

/// Run one step of a Python script
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    #[arg(long)]
    output: PathBuf,
    #[command(flatten)]
    step: Options,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Args {
    pub fn run(mut self) -> Result<ExitCode> {
        // The workers die with their script, and a host without them could only fail its tasks.
        set_parent_process_death_signal(Some(Signal::KILL))?;
        self.cluster.per_task_options = &["--workers", "--inputs", "--series"];
        Ok(logstep_engine::run(Step::new(self.step), &self.output, &self.cluster))
    }
}
