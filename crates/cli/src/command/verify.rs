//! `logstep verify`

use std::{
    io::{self, Write as _},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Result, ensure};
use logstep_engine::Verification;
use logstep_engine::job::{parallel, print_line};

const FOLDERS_AT_ONCE: usize = 4;

/// Check that an output, or a copy of one, is as it was committed
///
/// Reads every file, compares it with the output's checksums.tsv, and names each that is changed,
/// missing or extra. It needs no state folder.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  logstep verify calls")]
pub struct Args {
    /// The output folder, a folder that --deliver has made, or the one that holds those
    #[arg(value_name = "OUT")]
    output: PathBuf,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let delivered = logstep_engine::outputs_in(&self.output)?;
        if delivered.is_empty() {
            return verify(&self.output).map(|()| ExitCode::SUCCESS);
        }
        let failures = parallel::map_on(FOLDERS_AT_ONCE, &delivered, |it| verify(it).err())
            .into_iter()
            .flatten();
        let failed = failures.inspect(|error| print_line(&format!("logstep: {error:#}"))).count();
        let (all, destination) = (delivered.len(), self.output.display());
        ensure!(
            failed == 0,
            "{failed} of the {all} folders in {destination} are not as they were committed"
        );
        Ok(ExitCode::SUCCESS)
    }
}

fn verify(output: &Path) -> Result<()> {
    let Verification { files, bytes, problems } = logstep_engine::verify(output)?;
    problems.iter().for_each(|problem| print_line(&format!("logstep: {problem}")));
    let output = output.display();
    ensure!(problems.is_empty(), "{output} is not as it was committed");
    // The status is the verdict, even if this cannot be written.
    let _ = writeln!(io::stdout(), "{output} is as it was committed: {files} files, {bytes} bytes");
    Ok(())
}
