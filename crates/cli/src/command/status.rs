//! `logstep status`

use std::{
    io::{self, IsTerminal, Write},
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
    time::Duration,
};

use anyhow::Result;
use logstep_engine::{
    job::printable,
    status::{self, Rate, State, Status},
};
use logstep_python::{latest_step, published_output};

const WATCH_PERIOD: Duration = Duration::from_secs(1);

/// Moves a terminal's cursor to its top, and clears it.
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

/// Show where a job stands, from any machine that sees its state folder
#[derive(clap::Args)]
#[command(after_help = "Example:\n  logstep status calls.state")]
pub struct Args {
    /// The job's state folder, or its output if the state folder is OUT.state
    #[arg(value_name = "STATE_DIR")]
    state: PathBuf,

    // Gains a form that programs can read, and no measured time. Off, because people read the
    // table. Turn it on in scripts. No journal entry is about it.
    /// Print one line of JSON in place of the table
    #[arg(long)]
    json: bool,

    // Gains the rate and the time left, which take more than one look; nothing was measured. Off,
    // because the command then lasts as long as the job. Turn it on at a terminal. No journal entry
    // is about it.
    /// Keep showing it, with the rate and the time left, until the job is no longer running
    #[arg(long)]
    watch: bool,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let (mut out, mut rate) = (io::stdout(), Rate::default());
        let separator = if out.is_terminal() { CLEAR_SCREEN } else { "\n" };
        loop {
            let status = read(&state_folder(&self.state))?;
            let (done, total) = (status.done_tasks, status.total_tasks);
            match (self.json, self.watch) {
                (true, _) => writeln!(out, "{}", serde_json::to_string(&status)?)?,
                (false, false) => write!(out, "{}", printable(&status))?,
                (false, true) => {
                    let progress = format!("{done} of {total} tasks{}", rate.describe(done, total));
                    let table = printable(&status);
                    writeln!(out, "{separator}{table}{:<12} {progress}", "progress")?;
                }
            }
            if !self.watch || status.state != State::Running {
                return Ok(ExitCode::SUCCESS);
            }
            thread::sleep(WATCH_PERIOD);
        }
    }
}

/// The state folder that a path names, by itself or by its job's output. That need not exist yet.
pub fn state_folder(path: &Path) -> PathBuf {
    let beside = path.components().as_path().with_added_extension("state");
    // One that cannot be looked at is chosen, so that its error is shown.
    let may_be_dir = |path: &Path| logstep_io::fs::try_is_dir(path).unwrap_or(true);
    let is_state = matches!(logstep_io::fs::try_is_dir(path.join("log")), Ok(true))
        || latest_step(path) != path;
    if may_be_dir(&beside) && !is_state { beside } else { path.to_owned() }
}

/// A Python script stands where its latest step does, but is complete only once it has an output.
fn read(state: &Path) -> Result<Status> {
    let step = latest_step(state);
    let mut status = status::read(&step)?;
    // The script's output is what counts. A step misses its own once the project has been moved, and its
    // log may end with an overwrite that the user has given up.
    let published = published_output(state);
    let is_over = matches!(status.state, State::Failed | State::Stopped) && published.is_some();
    if step != state && (status.state == State::Complete || is_over) {
        (status.state, status.error, status.output) = (State::Complete, None, published);
        match status.output.as_deref().map(logstep_engine::check_sizes) {
            Some(Ok(())) => {}
            Some(Err(error)) => {
                (status.state, status.output) = (State::Failed, None);
                status.error = Some(format!("its output is not whole: {error:#}"));
            }
            None => {
                status.state = State::Stopped;
                status.waiting_for =
                    Some("the script to start its next step, or to end".to_owned());
            }
        }
    }
    // A job that has no room may be unable to record that.
    if status.state != State::Complete && is_full(state) {
        status.waiting_for = Some(status::ROOM.to_owned());
    }
    Ok(status)
}

/// Whether the file system of a `folder` has no room for one more small file.
fn is_full(folder: &Path) -> bool {
    const LEAST_BYTES: u64 = 1 << 16;
    // Some have no figures at all.
    rustix::fs::statvfs(folder)
        .is_ok_and(|it| it.f_blocks > 0 && it.f_bavail.saturating_mul(it.f_frsize) < LEAST_BYTES)
}
