//! The folder from which one epoch's nodes publish their parcels, and by which a later epoch fences them.
//!
//! A node may be paused just before a rename, and wake when other inputs or settings are in force. So every
//! rename to the destination starts from the epoch's *outbox*, which no node can make.
//!
//! 1. A leader makes its outbox, and lets no node use it before it has appended a record. So no later
//!    epoch had begun when the outbox was made, and any later leader finds it.
//! 2. Before it delivers anything, a leader *closes* each earlier outbox by renaming it. The late rename
//!    then fails.
//! 3. Nothing in an outbox is deleted before it has been renamed too, or a node could publish a parcel
//!    that is half deleted. For that reason the usual sweep leaves outboxes alone.
//!
//! A leader that has given up on a node's parcels closes its own outbox in the same way, and makes one of the next number.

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

use crate::replaced::Tag;

const OPEN: &str = "outbox";
const CLOSED: &str = "closed";

/// The extension of a folder in which an earlier release had a delivered one for the moment of replacing it.
const TRASH: &str = "grave";

/// The name of an epoch's outbox in the depot. The epoch alone comes again in a copy of the state folder.
pub fn name(log: LogId, launch: u64, epoch: Epoch, number: u32) -> String {
    format!("{}-{launch:016x}-{number}.{OPEN}", Tag { log, epoch })
}

/// Makes an outbox.
pub fn open(outbox: &Path) -> Result<()> {
    patiently(|| ensure_dir(outbox)).with_context(|| format!("cannot create {}", outbox.display()))
}

/// Closes and deletes the outboxes of all epochs before this `epoch`, and any that a job with an earlier log has
/// left.
///
/// `check_log` is called once they are listed, since those of another log may also be a later job's.
pub fn close_before(
    (log, epoch): (LogId, Epoch),
    depot: &Path,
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
            if entry.extension().is_none_or(|it| it != TRASH) {
                files::delete_all(&[close(&entry)?]);
            } else if fs::remove_dir(&entry).is_err() {
                warn(&[format!(
                    "{} has a delivered folder that an earlier release was replacing, and which may be a \
                     sample's last copy: move it elsewhere, or remove it",
                    entry.display()
                )]);
            }
        }
        let _ = fs::remove_dir(closed);
    }
    Ok(())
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
