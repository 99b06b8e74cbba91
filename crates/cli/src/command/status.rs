//! `logstep status`

use std::{
    io::{self, IsTerminal, Write},
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
    time::Duration,
};

use anyhow::Result;
use logstep_engine::status::{self, Rate, State, Status};
use logstep_python::{latest_step, published_output};

const WATCH_PERIOD: Duration = Duration::from_secs(1);

/// Moves a terminal's cursor to its top, and clears it.
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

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

    /// Keep showing it, with the rate and the time left, until the job is no longer running
    #[arg(long)]
    watch: bool,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let (mut out, mut rate) = (io::stdout(), Rate::default());
        let separator = if out.is_terminal() { CLEAR_SCREEN } else { "\n" };
        loop {
            let status = read(&self.state)?;
            let (done, total) = (status.done_tasks, status.total_tasks);
            match (self.json, self.watch) {
                (true, _) => writeln!(out, "{}", serde_json::to_string(&status)?)?,
                (false, false) => write!(out, "{status}")?,
                (false, true) => {
                    let progress = format!("{done} of {total} tasks{}", rate.describe(done, total));
                    writeln!(out, "{separator}{status}{:<12} {progress}", "progress")?;
                }
            }
            if !self.watch || status.state != State::Running {
                return Ok(ExitCode::SUCCESS);
            }
            thread::sleep(WATCH_PERIOD);
        }
    }
}

/// A Python script stands where its latest step does, but is complete only once it has an output.
fn read(state: &Path) -> Result<Status> {
    let step = latest_step(state);
    let mut status = status::read(&step)?;
    if step != state && status.state == State::Complete {
        status.output = published_output(state);
        if status.output.is_none() {
            status.state = State::Stopped;
            status.waiting_for = Some("the script to start its next step, or to end".to_owned());
        }
    }
    Ok(status)
}
