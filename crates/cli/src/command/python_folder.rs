//! `logstep python-folder`, by which a Python script treats its folders as the engine does its own.

use std::{
    io::{self, ErrorKind},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, Result};
use logstep_engine::{job::print_line, ownership};
use logstep_io::fs::{self, FileKind};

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
    /// Give a folder the mode, group and ACL of another
    CopyAccess { from: PathBuf, to: PathBuf },
    /// Delete the plain files that stdin names, one a line
    Remove { folder: PathBuf },
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        match self.action {
            Action::Claim { folder, output } => {
                ownership::check_are_apart(&folder, &output)?;
                ownership::claim(&folder)?;
            }
            Action::CopyAccess { from, to } => fs::copy_access(&from, to)
                .with_context(|| format!("cannot copy the permissions of {}", from.display()))?,
            Action::Remove { folder } => {
                for name in io::read_to_string(io::stdin())?.lines() {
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
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
