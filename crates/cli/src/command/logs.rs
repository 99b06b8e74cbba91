//! `logstep logs`

use std::{
    io::{self, ErrorKind, Write},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::Result;
use logstep_engine::{job::printable, logs};
use logstep_python::latest_step;

use super::status::state_folder;

/// Show what a job's commands and hosts wrote to stderr, and why attempts failed
///
/// Each host keeps its latest 4 to 8 MiB, with the last 16 KiB of each attempt.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  logstep logs counts.state --task 7")]
pub struct Args {
    /// The job's state folder, or its output if the state folder is OUT.state
    #[arg(value_name = "STATE_DIR")]
    state: PathBuf,

    /// Only the attempts at this map task, numbered as in $LOGSTEP_TASK
    #[arg(long, value_name = "N")]
    task: Option<u64>,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let mut out = io::BufWriter::new(io::stdout().lock());
        let entries = logs::read(&latest_step(&state_folder(&self.state)), self.task)?;
        match entries
            .iter()
            .try_for_each(|entry| write!(out, "{}", printable(entry)))
            .and_then(|()| out.flush())
        {
            Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(ExitCode::SUCCESS),
        }
    }
}
