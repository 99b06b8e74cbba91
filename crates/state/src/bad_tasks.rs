//! Which tasks have failed on their input, so that the user may repair it.
//!
//! A launch that such tasks end says so in the log. One that goes on past them may be stopped or killed
//! instead, so each leader also keeps a note of them in the scratch folder.

use std::collections::HashSet;

use anyhow::{Context, Result};
use logstep_collective::view::Epoch;
use logstep_io::fs;
use logstep_protocol::{
    message::record::{BadTasks, Halt, Record},
    stored,
};
use logstep_store::{
    anchor::Anchor,
    storage::{ensure_dir, patiently, replace_within},
};

use crate::{
    commit_log::CommitLog,
    files::{self, SCRATCH},
};

const ENDING: &str = ".bad-tasks";

/// Writes the note of an `epoch` of this `launch`, in the place of its last.
pub fn note(state: &Anchor, (launch, epoch): (u64, Epoch), bad: &BadTasks) -> Result<()> {
    let folder = state.home().join(SCRATCH);
    let (path, bytes) =
        (folder.join(format!("{launch:016x}-{epoch}{ENDING}")), stored::encode(bad)?);
    Ok(patiently(|| {
        ensure_dir(&folder)?;
        replace_within(state, &path, bytes.clone(), |_| Ok(()))?;
        state.sync_dir(&folder)
    })?)
}

/// Those that a launch after the log's first `records` has to heed.
///
/// A launch does again all that has read a damaged file, so damage counts only until a later launch has
/// saved a phase. A task's input may be repaired for as long as the task is not saved.
pub fn read(commit_log: &CommitLog, records: u64) -> Result<BadTasks> {
    let (mut bad, mut recent_launches) = (BadTasks::default(), HashSet::new());
    for record in commit_log.backwards(records) {
        match record? {
            Record::Halt(Halt::BadTasks { tasks, .. }) => {
                bad.all.add(&tasks.all);
                bad.damaged.add(&tasks.damaged);
            }
            Record::Epoch(opening) => _ = recent_launches.insert(opening.launch.id),
            Record::Phase(phase) => {
                recent_launches.insert(phase.launch);
                break;
            }
            _ => {}
        }
    }
    let notes = notes(commit_log.anchor())?;
    let Some(ledger) =
        (!notes.is_empty()).then(|| commit_log.ledger(records)).transpose()?.flatten()
    else {
        return Ok(bad);
    };
    let saved = ledger.settled_tasks();
    for (launch, BadTasks { all, damaged }) in notes {
        bad.all.add(&all.minus(&saved));
        if recent_launches.contains(&launch) {
            bad.damaged.add(&damaged.minus(&saved));
        }
    }
    Ok(bad)
}

/// Each with its launch. Without one that is damaged, a repair takes `--overwrite`.
fn notes(state: &Anchor) -> Result<Vec<(u64, BadTasks)>> {
    let (folder, mut notes) = (state.home().join(SCRATCH), Vec::new());
    // A whole draft counts too, since a leader may end while slow storage is syncing one.
    let paths = files::list(&folder, |name| name.contains(ENDING));
    for path in paths.with_context(|| fs::unreadable(&folder))? {
        let bytes =
            fs::if_present(patiently(|| fs::read(&path))).with_context(|| fs::unreadable(&path))?;
        let launch = || u64::from_str_radix(path.file_name()?.to_str()?.get(..16)?, 16).ok();
        notes.extend(launch().zip(bytes.and_then(|it| stored::decode(&it).ok())));
    }
    Ok(notes)
}
