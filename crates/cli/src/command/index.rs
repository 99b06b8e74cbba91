//! `logstep index`

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use logstep_genomics::index;

/// Write the index that `call` needs, beside the reference
///
/// It takes one core, and about 11 bytes of memory for each base (20 beyond 1 Gb). An index that
/// still fits is kept. Run it again after copying the folder, or each job will read the reference
/// to make sure that it is the same.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  logstep index cohort/ref.fa")]
pub struct Args {
    /// The reference genome, plain or gzipped
    #[arg(value_name = "REF.fa")]
    reference: PathBuf,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let manifest = index::build(&self.reference)?;
        eprintln!(
            "{} is indexed: {} bases, in an index of {:.1} MB",
            self.reference.display(),
            manifest.bases,
            manifest.file_bytes.iter().sum::<u64>() as f64 / 1e6
        );
        Ok(ExitCode::SUCCESS)
    }
}
