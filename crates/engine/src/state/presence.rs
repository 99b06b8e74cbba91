//! The locks by which the hosts of an epoch show that they exist.
//!
//! A job that is paused is as silent as one that is dead, but it keeps its locks. They exclude nobody,
//! and only `--overwrite` asks for them. A lock that is held stops that. One that is not proves nothing,
//! since some mounts have none.
//!
//! A few hosts share an empty file, where each epoch has a byte. So a host that the job has left behind does
//! not count, and the user can void them all by deleting the files.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use logstep_io::fs::File;
use logstep_protocol::message::record::EpochRecord;
use logstep_store::{anchor::Anchor, storage::patiently};

/// So many hosts share a file. A server goes through all of a file's locks for each new one.
const SHARERS: usize = 16;

/// The lock of some hosts of one epoch.
#[derive(Clone)]
pub struct Presence {
    pub path: PathBuf,
    byte: u32,
}

impl Presence {
    /// That of the host with this `index` in the view.
    pub fn of(state: &Path, opening: &EpochRecord, index: usize) -> Self {
        // A later job in the same place counts its epochs afresh.
        let byte = (opening.launch.id as u32).wrapping_add(opening.view.epoch.0);
        let path = match index / SHARERS {
            0 => state.join("plans/lock"),
            later => state.join(format!("plans/lock-{later}")),
        };
        Self { path, byte }
    }

    /// Those of all its hosts.
    pub fn all(state: &Path, opening: &EpochRecord) -> Vec<Self> {
        let firsts = (0..opening.view.hosts.len()).step_by(SHARERS);
        firsts.map(|index| Self::of(state, opening, index)).collect()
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
