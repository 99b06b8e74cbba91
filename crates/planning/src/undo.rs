//! Taking back an `--overwrite` whose output is not in place yet.
//!
//! Such a launch deletes none of the work that it discards. One more record makes the log read as it did
//! before that launch, and ends the launch if it is still running.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use logstep_protocol::message::record::{Halt, Record};
use logstep_state::{commit_log::CommitLog, ownership};
use logstep_store::anchor::Anchor;

/// Takes back the last `--overwrite` in a state folder, and gives how many tasks are saved then.
pub fn undo(state: &Path) -> Result<u64> {
    ownership::check(state)?;
    let writer = format!("undo-{:016x}", fastrand::u64(..));
    let commit_log = CommitLog::anchored(&Anchor::new(state), &writer);
    let mut end = commit_log.count()?;
    let records = last_superseded(&commit_log, end)?.with_context(|| {
        format!("no --overwrite has discarded unfinished work in {}", state.display())
    })?;
    // A running launch may take the next position first.
    while !commit_log.append(end, &Record::Halt(Halt::Undone { records }))? {
        end += 1;
        ensure!(
            last_superseded(&commit_log, end)? == Some(records),
            "another command has just changed {}: look at it again",
            state.display()
        );
    }
    super::deliveries::bring_back(state).context(
        "the saved work is back, but not every delivered folder. The earlier command will try again",
    )?;
    Ok(commit_log.last_progress()?.saved_tasks)
}

fn last_superseded(commit_log: &CommitLog, records: u64) -> Result<Option<u64>> {
    for (later, record) in commit_log.backwards(records).enumerate() {
        match record? {
            Record::Epoch(opening) => return Ok(opening.launch.superseded.last().copied()),
            Record::Sealed(_) if later == 0 => bail!(
                "the job in {} is finished, so what it has replaced is gone",
                commit_log.anchor().home().display()
            ),
            _ => {}
        }
    }
    Ok(None)
}
