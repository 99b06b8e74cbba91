//! `logstep split`

use std::process::ExitCode;

use anyhow::Result;
use logstep_cohort::split;

/// Cut large FASTQ files into task-sized ones, and write their sheet
///
/// The pieces keep what `logstep call` reads: names without their comments, bases and qualities.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  logstep split --samples lanes.csv --output tasks
  logstep split --sample NA12878 reads_R1.fq.gz reads_R2.fq.gz --output tasks")]
pub struct Args {
    #[command(flatten)]
    options: split::Options,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        println!("{}", split::run(&self.options)?);
        Ok(ExitCode::SUCCESS)
    }
}
