//! `logstep demo`

use std::process::ExitCode;

use anyhow::Result;
use logstep_cohort::demo;

/// Simulate a small cohort, call its variants on local nodes, and score them
#[derive(clap::Args)]
#[command(after_help = "Example:\n  logstep demo --nodes 8")]
pub struct Args {
    #[command(flatten)]
    options: demo::Options,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        demo::run(&self.options).map(|()| ExitCode::SUCCESS)
    }
}
