//! `logstep python-step`, which the Python module runs for each call of `Job.run`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Result, ensure};
use logstep_engine::{ClusterOptions, job::print_line};
use logstep_io::fs;
use logstep_python::{DIGEST, Options, Step};
use rustix::process::{Signal, set_parent_process_death_signal};

/// Run one step of a Python script
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    #[arg(long)]
    output: PathBuf,
    /// The Python digest of the program that the script began with
    #[arg(long, default_value = DIGEST)]
    program: String,
    /// The launcher's other tasks stand by
    #[arg(long)]
    alone: bool,
    #[command(flatten)]
    step: Options,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Args {
    pub fn run(mut self) -> Result<ExitCode> {
        ensure!(
            self.program == DIGEST,
            "the program has been replaced by another build while the script ran. Its steps are \
             saved: put the earlier build back, and run the script again"
        );
        // The workers die with their script, and a host without them could only fail its tasks.
        set_parent_process_death_signal(Some(Signal::KILL))?;
        self.cluster.per_task_options =
            &["--workers", "--written", "--named-inputs", "--series", "--account"];
        self.cluster.ignores_launcher = self.alone;
        let step = Step::new(self.step, self.output.with_added_extension("state"));
        let status = logstep_engine::run(step, &self.output, &self.cluster);
        // It lies in the state folder, which the owner may open to show the job's status.
        let close = || match fs::if_present(fs::access(&self.output))?.flatten() {
            Some(present) => fs::set_access(&self.output, &present.closed()),
            None => Ok(()),
        };
        if let Err(error) = close() {
            print_line(&format!(
                "logstep: warning: cannot make {} private: {error}",
                self.output.display()
            ));
        }
        logstep_python::script::report_end(status);
        Ok(status)
    }
}
