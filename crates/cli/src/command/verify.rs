//! `logstep verify`

use std::{
    collections::HashSet,
    io::{self, Write as _},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Result, bail, ensure};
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
        let samples =
            HashSet::from_iter(parallel::map(&delivered, |it| sample_in(it)).into_iter().flatten());
        let check =
            |folder: &PathBuf| check_name(folder, &samples).and_then(|()| verify(folder)).err();
        let failures = parallel::map_on(FOLDERS_AT_ONCE, &delivered, check).into_iter().flatten();
        let failed = failures.inspect(|error| print_line(&format!("logstep: {error:#}"))).count();
        let (all, destination) = (delivered.len(), self.output.display());
        ensure!(
            failed == 0,
            "{failed} of the {all} folders in {destination} are not as they were committed"
        );
        Ok(ExitCode::SUCCESS)
    }
}

/// Refuses a delivered `folder` that has the name of another of the `samples` than its own.
fn check_name(folder: &Path, samples: &HashSet<String>) -> Result<()> {
    let name = folder.file_name().unwrap_or_default().to_string_lossy();
    match sample_in(folder) {
        Some(own) if own != name && samples.contains(&*name) => {
            bail!("{} holds sample {own}", folder.display())
        }
        _ => Ok(()),
    }
}

/// The only sample of a `folder`. If its table cannot be read, [`verify`] says so.
fn sample_in(folder: &Path) -> Option<String> {
    let path = folder.join("qc.tsv");
    path.metadata().ok().filter(|it| it.is_file() && it.len() < 1 << 16)?;
    match Vec::from_iter(std::fs::read_to_string(path).ok()?.lines())[..] {
        [_, row] => row.split('\t').next().map(str::to_owned),
        _ => None,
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
