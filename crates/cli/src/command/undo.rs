//! `logstep undo`

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use logstep_engine::{internals::CommitLog, job::print_line};
use logstep_genomics::{Campaign, Options};

use super::status::state_folder;

/// Take back an --overwrite that has not finished, with the saved work that it discarded
///
/// That run's own work is given up. If it is still going, it ends as it next tries to save.
/// Delivered folders that it has replaced come back. Then run the earlier command again.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  logstep undo calls.state")]
pub struct Args {
    /// The job's state folder, or its output if the state folder is OUT.state
    #[arg(value_name = "STATE_DIR")]
    state: PathBuf,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let any_campaign = Campaign::new(PathBuf::new(), PathBuf::new(), Options::default());
        let state = state_folder(&self.state);
        let step = logstep_python::latest_step(&state);
        let is_finished = || CommitLog::open(&step, "reader").last_seal().map(|it| it.is_some());
        let has_kept = step != state && logstep_python::has_kept_earlier(&step)?;
        let undo = || logstep_engine::undo_keeping(&step, Some(&any_campaign));
        let saved = match has_kept {
            false => Some(undo()?),
            true if is_finished()? => None,
            // The earlier command may never have come to this step.
            true => undo().ok(),
        };
        if step != state {
            logstep_python::note_undo(&state)?;
        }
        let news = saved.map_or("the earlier steps are kept".into(), |it| {
            format!("{it} tasks are saved again")
        });
        print_line(&format!("logstep: {news}: run the earlier command"));
        Ok(ExitCode::SUCCESS)
    }
}
