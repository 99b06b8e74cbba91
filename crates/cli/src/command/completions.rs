//! `logstep completions`

use std::{io::Write, process::ExitCode};

use anyhow::Result;
use clap::CommandFactory;
use clap_complete::Shell;

/// Print a script that lets a shell complete logstep's options
#[derive(clap::Args)]
#[command(after_help = "Example:\n  source <(logstep completions bash)")]
pub struct Args {
    /// The shell to write it for
    shell: Shell,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut crate::Cli::command(), "logstep", &mut script);
        std::io::stdout().write_all(&script)?;
        Ok(ExitCode::SUCCESS)
    }
}
