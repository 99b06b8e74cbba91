//! The folder from which one epoch's nodes publish their parcels, and by which a later epoch fences them.
//!
//! A node may be paused just before a rename, and wake when other inputs or settings are in force. So every
//! rename to or from the destination has its other end in the epoch's *outbox*, which no node can make.
//!
//! 1. A leader makes its outbox, and lets no node use it before it has appended a record. So no later
//!    epoch had begun when the outbox was made, and any later leader finds it.
//! 2. Before it delivers anything, a leader *closes* each earlier outbox by renaming it. The late rename
//!    then fails.
//! 3. Nothing in an outbox is deleted before it has been renamed too, or a node could publish a parcel
//!    that is half deleted. For that reason the usual sweep leaves outboxes alone.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_collective::view::Epoch;
use logstep_io::fs::{self, unreadable};
use logstep_state::{files, warn};
use logstep_store::{
    log::LogId,
    storage::{ensure_dir, patiently, refresh},
};

use crate::{
    check_sizes,
    replaced::{self, SHELF, Tag},
    whereabouts::{is_empty, parent},
};

const OPEN: &str = "outbox";
const CLOSED: &str = "closed";

/// The extension of a folder in an outbox that holds a replaced one, under its own name.
pub const TRASH: &str = "grave";

/// The name of an epoch's outbox in the depot. Its stem is that of the epoch's shelf.
pub fn name(log: LogId, launch: u64, epoch: Epoch) -> String {
    format!("{}.{OPEN}", Tag { log, epoch }.shelf_name(launch))
}

/// Makes an outbox.
pub fn open(outbox: &Path) -> Result<()> {
    patiently(|| ensure_dir(outbox)).with_context(|| format!("cannot create {}", outbox.display()))
}

/// Closes and deletes the outboxes of all epochs before this `epoch`, and any that a job with an earlier log has
/// left. A folder that was being replaced goes back to the `destination`, unless the new one is there.
///
/// `check_log` is called once they are listed, since those of another log may also be a later job's.
pub fn close_before(
    (log, epoch): (LogId, Epoch),
    depot: &Path,
    destination: Option<&Path>,
    check_log: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let is_earlier = |name: &str| match name.rsplit_once('.') {
        Some((stem, OPEN | CLOSED)) => Tag::parse(stem, log).is_none_or(|(its, _)| its < epoch),
        _ => false,
    };
    refresh(depot);
    let earlier = files::list(depot, is_earlier).with_context(|| unreadable(depot))?;
    if !earlier.is_empty() {
        check_log()?;
    }
    for outbox in earlier {
        let closed = close(&outbox)?;
        for entry in files::leftovers(&closed, |_| true) {
            match entry.extension().is_some_and(|it| it == TRASH) {
                true => destination.into_iter().for_each(|it| settle_trash(&entry, it)),
                false => files::delete_all(&[close(&entry)?]),
            }
        }
        let _ = fs::remove_dir(closed);
    }
    Ok(())
}

/// Settles the trash folders of all outboxes in a `depot`, open or closed. A node that is still at work then fails its step.
pub fn settle_trash_folders(depot: &Path, destination: &Path) {
    [OPEN, CLOSED].into_iter().for_each(|kind| settle_those_of(kind, depot, destination));
}

/// The same for those that no node can be using.
pub fn settle_closed_trash_folders(depot: &Path, destination: &Path) {
    settle_those_of(CLOSED, depot, destination);
}

fn settle_those_of(kind: &str, depot: &Path, destination: &Path) {
    let outboxes = files::leftovers(depot, |name| name.ends_with(kind));
    let trash_folders =
        outboxes.iter().flat_map(|it| files::leftovers(it, |name| name.ends_with(TRASH)));
    trash_folders.for_each(|trash| settle_trash(&trash, destination));
}

/// Gives the folder's new name. Another leader may have been quicker.
fn close(folder: &Path) -> Result<PathBuf> {
    let closed = folder.with_extension(CLOSED);
    match patiently(|| if folder == closed { Ok(()) } else { fs::rename(folder, &closed) }) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot rename {}", folder.display()))
        }
        _ => Ok(closed),
    }
}

/// Puts the folder in a `trash` folder back in the `destination`, or [on its shelf](replaced) if another has
/// taken its place. If that fails it stays, for the next leader.
pub fn settle_trash(trash: &Path, destination: &Path) {
    let shelf = destination.join(SHELF).join(parent(trash).file_stem().unwrap_or_default());
    let settle = |old: &Path| {
        let name = old.file_name().unwrap_or_default();
        let place = destination.join(name);
        let is_free = fs::unless_absent(patiently(|| is_empty(&place)))?.unwrap_or(true);
        if is_free && check_sizes(old).is_ok() {
            return Ok(files::rename(old, &place)?);
        }
        match files::describe(&shelf.join(name))? {
            // The epoch has replaced two folders of this name, since another job has delivered in between.
            Some(_) => replaced::shelve(old, &shelf.with_extension(fastrand::u32(..).to_string())),
            None => replaced::shelve(old, &shelf),
        }
    };
    for old in files::leftovers(trash, |_| true) {
        // Another process may have been quicker.
        if let (Err(error), Ok(Some(_)) | Err(_)) = (settle(&old), files::describe(&old)) {
            warn(&[format!(
                "the replaced folder {} is left where it is: {error:#}",
                old.display()
            )]);
        }
    }
    let _ = fs::remove_dir(trash);
}
