//! `logstep simulate`

use std::process::ExitCode;

use anyhow::Result;
use logstep_cohort::simulate;

/// Make up a reference, a cohort's reads, and the truth to score their calls against
#[derive(clap::Args)]
#[command(after_help = "Examples:
  logstep simulate --output cohort --patients 32 --genome-size 10M --skew 50
  logstep simulate --output panel --reference cohort/ref.fa --patients 1000 --targets 50k")]
pub struct Args {
    #[command(flatten)]
    options: simulate::Options,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        println!("{}", simulate::run(&self.options)?);
        Ok(ExitCode::SUCCESS)
    }
}
