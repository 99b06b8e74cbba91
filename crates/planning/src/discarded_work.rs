//! Keeping the files of saved groups that a launch gives up. They may be all that is left of some inputs.

use std::path::Path;

use anyhow::Result;
use logstep_api::Job;
use logstep_collective::view::Epoch;
use logstep_output::{
    discarded,
    replaced::{FORGOTTEN, Tag},
};
use logstep_protocol::{message::record::Record, saved::ledger::Ledger};
use logstep_state::{
    JobSpec,
    commit_log::{CommitLog, first_epoch},
    files::Folders,
    milestones, plans,
};
use logstep_store::ranges::RangeSet;

/// [Keeps](discarded) the files of the groups that lose these `tasks` of the first `records`.
pub fn keep_discarded(
    spec: &JobSpec,
    folders: &Folders,
    records: u64,
    tasks: &RangeSet,
) -> Result<()> {
    let log = CommitLog::open(&spec.state, "planner");
    let Some((saved, last)) = log.ledger(records)?.zip(first_epoch(log.backwards(records))?) else {
        return Ok(());
    };
    let kept = Tag { log: last.launch.log, epoch: last.view.epoch }.beside(&spec.output);
    discarded::keep_files(&*spec.job, folders, &upgraded(saved, &spec.state)?, tasks, &kept)
        .map(drop)
}

/// Keeps the files that the launch after so many `records` would delete, though it has not discarded them: those of a
/// job whose state folder is gone or set back, and those that an `--overwrite` of release 0.2.0 has set aside.
pub fn keep_inherited(spec: &JobSpec, folders: &Folders, records: u64) -> Result<()> {
    let log = CommitLog::open(&spec.state, "planner");
    keep_forgotten(&*spec.job, &spec.output, folders, &log, records)?;
    let Some(last) = first_epoch(log.backwards(records))? else { return Ok(()) };
    // Those releases did not record it.
    for &position in last.launch.superseded.iter().filter(|_| last.launch.machine.is_empty()) {
        if let Record::Epoch(opening) = log.read(position)?
            && !matches!(log.backwards(position).next().transpose()?, Some(Record::Sealed(_)))
        {
            keep_discarded(spec, folders, position, &opening.launch.discards)?;
        }
    }
    Ok(())
}

/// Keeps the files of launches that the first `records` do not know of, or not to their end. Says whether there were any.
pub fn keep_forgotten(
    job: &dyn Job,
    output: &Path,
    folders: &Folders,
    log: &CommitLog,
    records: u64,
) -> Result<bool> {
    let forgotten = milestones::forgotten(folders, log)?;
    let last = first_epoch(log.backwards(records))?;
    let since = match &last {
        None => Epoch::default(),
        // Releases up to 0.2.0 left no milestones. Only a hidden folder can have outlived their records.
        Some(last) if last.launch.machine.is_empty() && folders.has_hidden_out() => {
            match log.backwards(records).next().transpose()? {
                Some(Record::Halt(_) | Record::Sealed(_)) => last.view.epoch.next(),
                _ => last.view.epoch,
            }
        }
        Some(_) => match forgotten.first() {
            Some(earliest) => earliest.epoch,
            None => return Ok(false),
        },
    };
    let log_id = last.map(|it| it.launch.log).unwrap_or_default();
    let kept = match forgotten.last() {
        Some(latest) => {
            Tag { log: log_id, epoch: latest.epoch }.beside(output).with_added_extension(FORGOTTEN)
        }
        None => Tag { log: log_id, epoch: since }.beside(output),
    };
    let saved = log.ledger(records)?;
    // No record can then follow these, so all this is for whoever has overtaken the caller, or plans next.
    let has_log_grown = || log.count().map(|count| count > records);
    let has_kept =
        discarded::keep_leftovers(job, folders, (since, saved.as_ref()), &kept, has_log_grown)?;
    if has_kept || !forgotten.is_empty() && !has_log_grown()? {
        milestones::remove(&forgotten, folders);
    }
    Ok(has_kept)
}

/// A campaign of release 0.1.0 has named groups only by its plan.
fn upgraded(mut saved: Ledger, state: &Path) -> Result<Ledger> {
    if !saved.shape().has_named_groups() && saved.shape().stages().count() > 1 {
        saved.upgrade_to(&plans::read_dependencies(state, saved.launch())?.shape);
    }
    Ok(saved)
}
