//! The locks by which the first hosts of an epoch show that they exist.
//!
//! A job that is paused is as silent as one that is dead, but it keeps its locks. They exclude nobody,
//! and only `--overwrite` asks for them. A lock that is held stops that. One that is not proves nothing,
//! since some mounts have none.
//!
//! All are on one empty file, where each epoch has a byte. So a host that the job has left behind does
//! not count, and the user can void them all by deleting the file.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use logstep_io::fs::File;
use logstep_protocol::message::record::EpochRecord;
use logstep_store::{anchor::Anchor, storage::patiently};

/// So many hosts take the lock, whatever the size of the job.
pub const HOLDERS: usize = 16;

/// The lock of one epoch.
#[derive(Clone)]
pub struct Presence {
    pub path: PathBuf,
    byte: u32,
}

impl Presence {
    pub fn of(state: &Path, opening: &EpochRecord) -> Self {
        // A later job in the same place counts its epochs afresh.
        let byte = (opening.launch.id as u32).wrapping_add(opening.view.epoch.0);
        Self { path: state.join("plans/lock"), byte }
    }

    /// Holds the lock until the file is closed. If the server of locks is down, this may never return.
    pub fn show(&self) -> io::Result<File> {
        patiently(|| {
            let options = File::options().read(true).write(true).create(true).truncate(false);
            // Whoever can read it can lock it.
            let file = options.mode(0o600).no_follow().open(&self.path)?;
            file.share_lock(self.byte).map(|()| file)
        })
    }

    /// Whether another process holds it. This may never return either.
    pub fn is_shown(&self, state: &Anchor) -> io::Result<bool> {
        let look = || state.find(&self.path)?.map_or(Ok(false), |file| file.is_locked(self.byte));
        match patiently(look) {
            Err(error) if error.kind() == ErrorKind::Unsupported => Ok(false),
            found => found,
        }
    }
}
