//! `logstep score`

use std::process::ExitCode;

use anyhow::Result;
use logstep_cohort::score;

/// Score a cohort VCF against the true genotypes
#[derive(clap::Args)]
#[command(after_help = "Example:\n  logstep score calls/cohort.vcf.gz --truth cohort/truth.vcf.gz")]
pub struct Args {
    #[command(flatten)]
    options: score::Options,

    // Gains a form that programs can read, and no measured time. Off, because people read the
    // table. Turn it on in scripts. No journal entry is about it.
    /// Print one line of JSON in place of the table
    #[arg(long)]
    json: bool,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let score = score::run(&self.options)?;
        println!("{}", if self.json { serde_json::to_string(&score)? } else { score.to_string() });
        Ok(ExitCode::SUCCESS)
    }
}
