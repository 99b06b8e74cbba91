//! Taking back an `--overwrite` whose output is not in place yet.
//!
//! Such a launch deletes none of the work that it discards. One more record makes the log read as it did
//! before that launch, and ends the launch if it is still running.

mod refused;
mod seal;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use logstep_api::Job;
use logstep_io::fs;
use logstep_output::{
    self as output, Whereabouts,
    replaced::{Tag, UNDONE},
};
use logstep_protocol::message::record::{EpochRecord, Halt, Launch, Record, Sealed};
use logstep_state::{
    commit_log::{CommitLog, first_epoch},
    files::Folders,
    life::{self, Door},
    ownership, plans,
    relocation::{self, Relocation},
    warn,
};
use logstep_store::anchor::Anchor;

pub use self::refused::note_failure;
use self::seal::Resealing;
use crate::{discarded_work, lost_inputs, mounts};

/// Takes back the last `--overwrite` in a state folder, and gives how many tasks are saved then.
pub fn undo(state: &Path) -> Result<u64> {
    undo_keeping(state, None)
}

/// The same. If the job is of the kind of `keeper`, the files that the undone run has saved are
/// [kept](Job::describe_discarded).
pub fn undo_keeping(state: &Path, keeper: Option<&dyn Job>) -> Result<u64> {
    let state = &std::path::absolute(state).with_context(|| fs::unreadable(state))?;
    ownership::check(state)?;
    let writer = format!("undo-{:016x}", fastrand::u64(..));
    let commit_log = CommitLog::anchored(&Anchor::new(state), &writer);
    if Resealing::find(&commit_log)?.is_none() {
        take_back(&commit_log, state, keeper)?;
    }
    Resealing::find(&commit_log)?.map_or(Ok(()), |it| it.complete(&commit_log))?;
    Ok(commit_log.last_progress()?.saved_tasks)
}

/// Fails if an `undo` has been killed before it had made the job finished again.
pub(crate) fn check_none_was_cut_short(commit_log: &CommitLog) -> Result<()> {
    ensure!(
        Resealing::find(commit_log)?.is_none(),
        "an undo was cut short: first run `logstep undo {}` again",
        logstep_api::shell_word(commit_log.anchor().home())
    );
    Ok(())
}

fn take_back(commit_log: &CommitLog, state: &Path, keeper: Option<&dyn Job>) -> Result<()> {
    let mut end = commit_log.count()?;
    let unpublished = commit_log.last_seal()?;
    let launch = last_launch(commit_log, end)?.unwrap_or_default();
    let &records = launch
        .superseded
        .last()
        .with_context(|| format!("no --overwrite has discarded work in {}", state.display()))?;
    check_sees_folder_of(&launch, commit_log.anchor())?;
    refused::check_none_since(state, &launch)?;
    if let Some(sealed) = &unpublished {
        ensure!(
            !sealed.superseded.is_empty()
                || matches!(
                    commit_log.backwards(records).next().transpose()?,
                    Some(Record::Sealed(_))
                ),
            "an earlier release has sealed the job in {}, and so has given up files of the unfinished job that it \
             replaced. Run its command again to put that output in place",
            state.display()
        );
        withdraw(commit_log, &launch, sealed)?;
    }
    let keep = |end| keeper.map_or(Ok(()), |job| keep_files(job, commit_log, end));
    let kept_until = keep(end).map(|()| end)?;
    // A running launch may take the next position first.
    while !commit_log.append(end, &Record::Halt(Halt::Undone { records }))? {
        end += 1;
        let latest = last_launch(commit_log, end)?;
        ensure!(latest.is_some_and(|it| it.superseded == launch.superseded), overtaken(state));
        ensure!(commit_log.last_seal()?.is_none(), overtaken(state));
    }
    if end > kept_until { keep(end) } else { Ok(()) }
}

/// Without the mount of the output, it would seem that a `launch` had left nothing there.
fn check_sees_folder_of(launch: &Launch, anchor: &Anchor) -> Result<()> {
    let state = anchor.home();
    let out = plans::read_node_plan(state, launch.id)?.out;
    let Some(folder) = present_place(&out, launch, state)? else { return Ok(()) };
    ensure!(
        folder.starts_with(state)
            || fs::try_exists(&folder).with_context(|| fs::unreadable(&folder))?
            || !mounts::is_on_another(&folder, anchor, launch)?,
        "this machine has another mount than the job had, and does not find {0}. Run `logstep undo` where \
         that is mounted. If it is gone for good, first run `mkdir -p {0}`",
        logstep_api::shell_word(&folder)
    );
    Ok(())
}

/// Gives up an output that has been sealed, but that a kill or an error has kept from its place.
fn withdraw(commit_log: &CommitLog, launch: &Launch, sealed: &Sealed) -> Result<()> {
    let (anchor, state) = (commit_log.anchor(), commit_log.anchor().home());
    // No record stops a publisher from moving the old output aside.
    if let Some(account) = life::knock(&Door::of_last_launch(state)?)?.account() {
        bail!(
            "the job in {} {account}, and is putting its output in place: stop it first",
            state.display()
        );
    }
    for path in [&sealed.staging, &sealed.output] {
        ensure!(
            present_place(path, launch, state)?.is_some(),
            "{} is a copy, and {} is its original's: run `logstep undo` on that",
            state.display(),
            path.display()
        );
    }
    let sealed = &relocation::seal_of(sealed, state, None);
    output::withdraw(anchor, sealed).and_then(|()| output::put_back(sealed))
}

/// Keeps the files of the groups that the first `records` have saved. Their inputs may have been archived.
fn keep_files(job: &dyn Job, commit_log: &CommitLog, records: u64) -> Result<()> {
    let (anchor, state) = (commit_log.anchor(), commit_log.anchor().home());
    let last = commit_log.ledger(records)?.zip(first_epoch(commit_log.backwards(records))?);
    let Some((saved, EpochRecord { launch, view, .. })) = last else { return Ok(()) };
    let is_its_kind = launch.settings.iter().any(|it| it.is_build)
        && lost_inputs::is_its_kind(job, &launch.settings);
    let output = launch.settings.iter().find(|it| it.name == relocation::OUTPUT && is_its_kind);
    let Some(output) = output else { return Ok(()) };
    let out = plans::read_node_plan(state, launch.id)?.out;
    let places = present_place(output.value.as_ref(), &launch, state)?
        .zip(present_place(&out, &launch, state)?);
    // Otherwise they are the original's, which still has them.
    let Some((output, out)) = places else { return Ok(()) };
    let kept =
        Tag { log: launch.log, epoch: view.epoch }.beside(&output).with_added_extension(UNDONE);
    let folders = Folders::new(anchor, &out, <_>::default());
    if output::discarded::keep_files(job, &folders, &saved, &(0..u64::MAX).into(), &kept)? {
        warn(&[format!("what the undone run had saved is now in {}.*", kept.display())]);
    }
    if discarded_work::keep_forgotten(job, &output, &folders, commit_log, records)? {
        warn(&[format!(
            "files that {} has no record of are now in {}.replaced-*",
            state.display(),
            output.display()
        )]);
    }
    Ok(())
}

/// Where a `path` of a `launch` leads, if the state folder has been moved or copied since. It is nothing if it has
/// stayed with the original of a copy.
fn present_place(path: &Path, launch: &Launch, state: &Path) -> Result<Option<PathBuf>> {
    let exists = |path: &Path| fs::try_exists(path).with_context(|| fs::unreadable(path));
    let real = |path: &Path| fs::resolve(path).with_context(|| fs::unreadable(path));
    let then = relocation::state_of(launch).unwrap_or(state);
    if real(then)? == real(state)? {
        return Ok(Some(path.to_owned()));
    }
    let relocation = Relocation::since_record(launch, state);
    let output = launch.settings.iter().find(|it| it.name == relocation::OUTPUT);
    let output = output.map(|it| Path::new(&it.value)).filter(|it| relocation.of(it).is_some());
    // Another job may have taken the old place, or the original may have finished and lost its state.
    let is_copy = match exists(then)? {
        true => exists(&plans::basis_path(then, launch.id))?,
        false => output.map_or(Ok(false), exists)?,
    };
    Ok(match relocation.of(path) {
        Some(moved) if is_copy || exists(&moved)? || !exists(path)? => Some(moved),
        _ => (!is_copy).then(|| path.to_owned()),
    })
}

fn overtaken(state: &Path) -> String {
    format!("another command has just changed {}: look at it again", state.display())
}

/// Fails if it has put its output in place.
fn last_launch(commit_log: &CommitLog, records: u64) -> Result<Option<Launch>> {
    let anchor = commit_log.anchor();
    let is_published = |sealed: &Sealed| {
        let found = output::locate(anchor, &relocation::seal_of(sealed, anchor.home(), None));
        found.map(|it| !matches!(it, Whereabouts::Staged | Whereabouts::Withdrawn))
    };
    for (later, record) in commit_log.backwards(records).enumerate() {
        match record? {
            Record::Epoch(opening) => return Ok(Some(opening.launch)),
            Record::Sealed(sealed) if later == 0 && is_published(&sealed)? => bail!(
                "the job in {} is finished, so what it has replaced is gone",
                commit_log.anchor().home().display()
            ),
            _ => {}
        }
    }
    Ok(None)
}
