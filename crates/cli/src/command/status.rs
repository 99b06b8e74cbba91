//! `logstep status`

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use logstep_engine::status;

/// Show where a job stands, from any machine that sees its state folder
#[derive(clap::Args)]
#[command(after_help = "Example:\n  logstep status calls.state")]
pub struct Args {
    /// The job's state folder: OUT.state, unless --state named another
    #[arg(value_name = "STATE_DIR")]
    state: PathBuf,

    /// Print one line of JSON in place of the table
    #[arg(long)]
    json: bool,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let status = status::read(&self.state)?;
        match self.json {
            true => println!("{}", serde_json::to_string(&status)?),
            false => print!("{status}"),
        }
        Ok(ExitCode::SUCCESS)
    }
}
