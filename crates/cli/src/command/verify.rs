//! `logstep verify`

use std::{
    io::{self, Write as _},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Result, ensure};
use logstep_engine::Verification;
use logstep_engine::job::print_line;

/// Check that an output, or a copy of one, is as it was committed
///
/// Reads every file, compares it with the output's checksums.tsv, and names each that is changed,
/// missing or extra. It needs no state folder.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  logstep verify calls")]
pub struct Args {
    /// The output folder
    #[arg(value_name = "OUT")]
    output: PathBuf,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let Verification { files, bytes, problems } = logstep_engine::verify(&self.output)?;
        problems.iter().for_each(|problem| print_line(&format!("logstep: {problem}")));
        let output = self.output.display();
        ensure!(problems.is_empty(), "{output} is not as it was committed");
        // The status is the verdict, even if this cannot be written.
        let _ =
            writeln!(io::stdout(), "{output} is as it was committed: {files} files, {bytes} bytes");
        Ok(ExitCode::SUCCESS)
    }
}
