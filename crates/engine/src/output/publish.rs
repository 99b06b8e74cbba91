//! From a sealed folder to the output, or back to work if it has been damaged.
//!
//! A sealed folder is renamed exactly once: to the output or, if it is damaged, to a name that
//! marks it as *withdrawn*. The file system lets only one rename succeed, so any number of
//! processes may try at once.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use anyhow::{Context as _, Result, bail, ensure};
use logstep_io::{fs, process, thread, time::Instant};
use logstep_protocol::message::record::Sealed;
use logstep_store::{
    anchor::{Anchor, WrongMount},
    run::{Error, Folder},
    storage::{is_io_error, is_listed, is_local, refresh, sync_dir, until_seen},
};
use logstep_timing::{CACHE_LIFE, DATE_LAG, NOTABLE_WAIT, OVERDUE, POLL};

use super::{
    checksums::{LIST, List},
    inspection,
    read_back::Bookmarks,
    replacement,
};
use crate::{
    report,
    state::{
        cleanup,
        commit_log::CommitLog,
        files::{self, Folders},
    },
};

/// What has become of a sealed folder.
#[derive(Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is the output.
    Published,
    /// It was found damaged, for this reason, and will never be the output. Its seal is void, and
    /// the job goes on.
    Withdrawn(String),
}

/// Writes the report, checks a sealed folder, and puts it in place, or withdraws it if the check
/// finds damage. `read_back` is the date of any files that the nodes have read since the seal.
pub fn publish(
    state: &Path,
    commit_log: &CommitLog,
    sealed: &Sealed,
    read_back: Option<SystemTime>,
) -> Result<Fate> {
    let Sealed { staging, output, .. } = sealed;
    let folders = Folders::new(commit_log.anchor(), parent(staging), Arc::default());
    let folder = folders.out.child(&staging.file_name().unwrap_or_default().to_string_lossy());
    if let Err(error) = put_in_place(state, commit_log, sealed, &folder, read_back) {
        let is_damage = matches!(error.downcast_ref(), Some(Error::Damaged { .. }));
        let moved = if is_damage { fs::rename(staging, withdrawn(sealed)) } else { Ok(()) };
        // Another process may have been quicker, and NFS may fail a rename that it has carried out.
        let is_published = is_in_place(sealed) || await_output(state, sealed, folder.anchor())?;
        if !is_published && is_withdrawn(sealed) {
            // While this process was paused, a later epoch may have finished and cleared up.
            let is_cleared_up = || !exists(parent(staging)) || is_in_place(sealed);
            folders.sync_staging().or_else(|error| is_cleared_up().then_some(()).ok_or(error))?;
            return Ok(Fate::Withdrawn(error.to_string()));
        }
        // A withdrawn folder is deleted once a later one is the output, which may just have happened.
        if !is_published && !is_in_place(sealed) {
            moved.with_context(|| format!("{error}, and cannot rename {}", staging.display()))?;
            return Err(error);
        }
    }
    sync_name(output)?;
    cleanup::remove_scratch(state);
    Ok(Fate::Published)
}

/// Deletes the work behind an output that is in place.
pub fn remove_work(state: &Path, sealed: &Sealed) {
    replacement::remove_old(sealed);
    cleanup::remove_scratch(state);
    let folders = Folders::new(&Anchor::new(state), parent(&sealed.staging), Arc::default());
    cleanup::remove_all(&folders, cleanup::epoch_of_seal(sealed));
}

/// Does whatever the leader that sealed the output may not have lived to do.
pub fn finish_for_leader(state: &Path, commit_log: &CommitLog, sealed: &Sealed) -> Result<Fate> {
    let fate = match is_in_place(sealed) {
        true => sync_name(&sealed.output).map(|()| Fate::Published)?,
        false => publish(state, commit_log, sealed, None)?,
    };
    // Even if the leader did clear up, a node that woke later may have written there since.
    if fate == Fate::Published {
        remove_work(state, sealed);
    }
    Ok(fate)
}

/// Whether a seal is void. The withdrawn folder is kept until the job is complete: it is the evidence.
/// Its sound files are used again, and it is emptied after the next seal.
pub fn is_withdrawn(sealed: &Sealed) -> bool {
    exists(&withdrawn(sealed))
}

/// Whether a sealed folder is still in staging, and whether the output is there, by a fresh look.
pub fn locate(Sealed { staging, output, .. }: &Sealed) -> (bool, bool) {
    (exists(staging), (exists(output) || is_listed(output)) && !is_empty(output))
}

/// Refuses an output that was put in place, and now has a file missing or of the wrong size.
pub fn check_is_whole(sealed: &Sealed) -> Result<()> {
    let Some(damage) = find_damage(sealed)? else { return Ok(()) };
    bail!(
        "{0} is not this job's output as it was committed: {damage}. `logstep verify {0}` names \
         every such file. Restore them, or run the job again with --overwrite or another --output",
        sealed.output.display()
    )
}

/// Whether a sealed folder has become the output, and is no longer there.
pub fn is_removed(sealed: &Sealed) -> bool {
    locate(sealed) == (false, false) && !is_withdrawn(sealed)
}

/// What has happened to an output that was put in place, unless it is still whole.
pub fn what_is_lost(sealed: &Sealed) -> Result<Option<String>> {
    if is_removed(sealed) {
        return Ok(Some(format!("{} has been removed", sealed.output.display())));
    }
    Ok(find_damage(sealed)?.map(|damage| damage.to_string()))
}

fn find_damage(sealed: &Sealed) -> Result<Option<Error>> {
    let Sealed { staging, output, list, .. } = sealed;
    let is_gone = || !exists(output) || is_empty(output);
    if exists(staging) || is_withdrawn(sealed) || is_gone() {
        return Ok(None);
    }
    let folder = Folder::new(output, Arc::default());
    let whole = List::read_sealed(&folder, *list).and_then(|list| {
        inspection::dates(&list, &folder).into_iter().try_for_each(|it| it.map(drop))
    });
    // The user is free to move a finished output away, even while a late host is checking it.
    if whole.is_err() && is_gone() {
        return Ok(None);
    }
    match whole {
        Err(Error::Io { path, cause, .. }) => Err(cause).context(unreadable(&path)),
        whole => Ok(whole.err()),
    }
}

/// Makes the last check of a sealed folder, and renames it.
fn put_in_place(
    state: &Path,
    commit_log: &CommitLog,
    sealed: &Sealed,
    folder: &Folder,
    read_back: Option<SystemTime>,
) -> Result<()> {
    let Sealed { staging, output, list, checked, .. } = sealed;
    // List the parts first, and then make sure that the folder is still there. Once it is withdrawn
    // new parts are written, and those must not be deleted.
    let parts = cleanup::parts_in(parent(staging), cleanup::epoch_of_seal(sealed));
    fs::read_dir(staging).with_context(|| unreadable(staging))?;
    // Delete the parts' original names, so that nothing can write to the output through them after
    // the check.
    files::delete_output_files(&parts);
    let quiet_since = Instant::now();
    tracing::info!("the parts have lost their first names");
    report::write(state, commit_log, sealed);
    tracing::info!("the report is written");
    if sealed.replaces.is_none() {
        check_output_is_free(output)?;
    }
    let trusted: Vec<_> = checked.iter().copied().chain(read_back).collect();
    let list = List::read_sealed(folder, *list)?;
    inspection::inspect(&list, folder, &trusted, &Bookmarks::new(state), quiet_since)?;
    tracing::info!("the last check is passed");
    replacement::make_room(sealed)?;
    // This replaces an empty folder, and fails on anything else.
    let renamed = fs::rename(staging, output).map_err(|error| match error.kind() {
        // The staging folder was chosen to lie on the output's mount.
        std::io::ErrorKind::CrossesDevices => folder.anchor().refuse(staging),
        _ => error,
    });
    renamed.with_context(|| format!("cannot create {}", output.display()))?;
    // Only one process's rename succeeds, so the user is told once.
    report::warn(&sealed.warnings);
    Ok(())
}

/// Whether the folder at the output's place is the one that was sealed.
fn is_in_place(sealed: &Sealed) -> bool {
    let Sealed { staging, output, .. } = sealed;
    // A staging folder is never deleted. So if it is gone and was not withdrawn, it became the
    // output.
    let renamed = || !exists(staging) && !is_withdrawn(sealed);
    exists(output) && fs::exists(output.join(LIST)) && renamed()
}

/// Waits for an output that has left staging, but that this host's cache may be hiding. Returns
/// false if the folder is still in staging, or has been withdrawn. If it is nowhere, that is an error:
/// it may have been published and then moved, so the job must never make a second output.
fn await_output(state: &Path, sealed: &Sealed, anchor: &Anchor) -> Result<bool> {
    let Sealed { staging, output, .. } = sealed;
    let patience = if is_local(parent(output)) { DATE_LAG } else { CACHE_LIFE + OVERDUE };
    let (began, mut has_warned) = (Instant::now(), false);
    // Listing the parent often bypasses the cache of names. If that shows the output, it is sure to
    // appear, so keep waiting.
    let is_hidden = || is_listed(output) && fs::symlink_metadata(output).is_err();
    while !is_in_place(sealed) {
        // A wrong mount may hide the staging folder, or show a copy of one that has gone.
        if let Err(error) = anchor.find(staging)
            && WrongMount::of(&error).is_some()
        {
            return Err(error.into());
        }
        if is_withdrawn(sealed) || exists(staging) && is_listed(staging) {
            return Ok(false);
        }
        if began.elapsed() > patience && !is_hidden() && !is_in_place(sealed) {
            check_output_is_free(output)?;
            bail!(
                "the job in {} is finished, but this host finds neither its output {} nor {}: \
                 check the mount. If the output has been moved or removed, --overwrite runs the \
                 job again",
                state.display(),
                output.display(),
                staging.display()
            );
        }
        if began.elapsed() > NOTABLE_WAIT && !std::mem::replace(&mut has_warned, true) {
            process::print_line(&format!(
                "logstep: waiting for {} to show on this host",
                output.display()
            ));
        }
        thread::sleep(POLL.having_waited(began.elapsed()));
    }
    Ok(true)
}

fn sync_name(output: &Path) -> Result<()> {
    sync_dir(parent(output)).with_context(|| format!("cannot sync {}", parent(output).display()))
}

fn unreadable(folder: &Path) -> String {
    format!("cannot read {}", folder.display())
}

fn withdrawn(sealed: &Sealed) -> PathBuf {
    sealed.staging.with_extension(files::WITHDRAWN)
}

/// Opening a folder and its parent, unlike a look at its name, gets past an NFS client's cache.
fn exists(folder: &Path) -> bool {
    refresh(parent(folder));
    // An I/O error is no answer, so ask again.
    let look = || match fs::read_dir(folder) {
        Err(error) if is_io_error(&error) => Ok(None),
        listed => listed.map(Some),
    };
    until_seen(look).is_ok_and(|found| found.is_some())
}

pub(super) fn parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).is_ok_and(|mut entries| entries.next().is_none())
}

/// Refuses an output that is there already, unless it is an empty folder that a rename can replace.
pub fn check_output_is_free(output: &Path) -> Result<()> {
    let Ok(found) = fs::symlink_metadata(output) else { return Ok(()) };
    ensure!(
        found.is_dir() && is_empty(output),
        "{} exists and is not this job's output: choose another --output",
        output.display()
    );
    let volumes = fs::volume(output).ok().zip(fs::volume(parent(output)).ok());
    ensure!(
        volumes.is_none_or(|(own, parents)| own == parents),
        "{} is a mount point, which the output cannot replace: give --output a new folder in it",
        output.display()
    );
    Ok(())
}
