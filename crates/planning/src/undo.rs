//! Taking back an `--overwrite` whose output is not in place yet.
//!
//! Such a launch deletes none of the work that it discards. One more record makes the log read as it did
//! before that launch, and ends the launch if it is still running.

mod refused;
mod seal;

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use logstep_protocol::message::record::{Halt, Launch, Record};
use logstep_state::{commit_log::CommitLog, ownership};
use logstep_store::anchor::Anchor;

pub use self::refused::note_failure;
use self::seal::Resealing;

/// Takes back the last `--overwrite` in a state folder, and gives how many tasks are saved then.
pub fn undo(state: &Path) -> Result<u64> {
    ownership::check(state)?;
    let writer = format!("undo-{:016x}", fastrand::u64(..));
    let commit_log = CommitLog::anchored(&Anchor::new(state), &writer);
    if Resealing::find(&commit_log)?.is_none() {
        take_back(&commit_log, state)?;
    }
    super::deliveries::bring_back(state).context(
        "the saved work is back, but not every delivered folder. The earlier command will try again",
    )?;
    Resealing::find(&commit_log)?.map_or(Ok(()), |it| it.complete(&commit_log))?;
    Ok(commit_log.last_progress()?.saved_tasks)
}

fn take_back(commit_log: &CommitLog, state: &Path) -> Result<()> {
    let mut end = commit_log.count()?;
    let launch = last_launch(commit_log, end)?.unwrap_or_default();
    let &records = launch
        .superseded
        .last()
        .with_context(|| format!("no --overwrite has discarded work in {}", state.display()))?;
    refused::check_none_since(state, &launch)?;
    // A running launch may take the next position first.
    while !commit_log.append(end, &Record::Halt(Halt::Undone { records }))? {
        end += 1;
        let latest = last_launch(commit_log, end)?;
        ensure!(latest.is_some_and(|it| it.superseded == launch.superseded), overtaken(state));
    }
    Ok(())
}

fn overtaken(state: &Path) -> String {
    format!("another command has just changed {}: look at it again", state.display())
}

/// Fails if it has finished the job.
fn last_launch(commit_log: &CommitLog, records: u64) -> Result<Option<Launch>> {
    for (later, record) in commit_log.backwards(records).enumerate() {
        match record? {
            Record::Epoch(opening) => return Ok(Some(opening.launch)),
            Record::Sealed(_) if later == 0 => bail!(
                "the job in {} is finished, so what it has replaced is gone",
                commit_log.anchor().home().display()
            ),
            _ => {}
        }
    }
    Ok(None)
}
