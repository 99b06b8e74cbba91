//! `logstep python-folder`, by which a Python script treats its folders as the engine does its own.

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Result, ensure};
use logstep_engine::{
    access::{Links, last_umask, take_over_access},
    job::print_line,
    ownership,
};
use logstep_io::fs::{self, FileKind};
use logstep_python::{Options, Step};

/// Act on a folder of a Python script's
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a private folder, or refuse one that is not the user's own
    Claim { folder: PathBuf, output: PathBuf },
    /// Give a folder, and all in it, the access that is due in the place of another
    CopyAccess { from: PathBuf, to: PathBuf },
    /// Delete the work of a step that is finished
    ClearUp { state: PathBuf },
    /// Delete the plain files that stdin names, one a line, and the folders that this empties
    Remove { folder: PathBuf },
    /// Print the umask that the hosts of a step have shared, in decimal
    Umask { state: PathBuf },
    /// Fail unless a copy of a step's result is as its list says
    VerifyCopy { copy: PathBuf, step: PathBuf },
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        match self.action {
            Action::Claim { folder, output } => {
                ownership::check_are_apart(&folder, &output)?;
                ownership::claim(&folder)?;
            }
            Action::CopyAccess { from, to } => take_over_access(&from, &to, Links::ArePrivate)?,
            Action::ClearUp { state } => {
                let any_step = Step::new(Options::default(), state.clone());
                ownership::check(&state)?;
                logstep_engine::remove_work_if_published(&any_step, &state)?;
            }
            Action::Umask { state } => println!("{}", last_umask(&state)?.unwrap_or(0)),
            Action::VerifyCopy { copy, step } => {
                let problems = logstep_engine::verify_copy(&copy, &step)?.problems;
                ensure!(problems.is_empty(), "{}", problems.join("\n"));
            }
            Action::Remove { folder } => {
                let names = io::read_to_string(io::stdin())?;
                for name in names.split_terminator('\n') {
                    match fs::remove_below(&folder, name, FileKind::File) {
                        Err(error) if error.kind() != ErrorKind::NotFound => {
                            let path = folder.join(name);
                            print_line(&format!(
                                "logstep: warning: {} is kept: {error}",
                                path.display()
                            ));
                        }
                        _ => {}
                    }
                }
                let folders = names.split('\n').flat_map(|it| Path::new(it).ancestors().skip(1));
                for below in BTreeSet::from_iter(folders.flat_map(Path::to_str)).iter().rev() {
                    // One that holds anything else stays.
                    _ = (!below.is_empty())
                        .then(|| fs::remove_below(&folder, below, FileKind::Folder));
                }
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
