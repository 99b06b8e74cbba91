//! The notes that say what a command waits for before it has an epoch, and so before any heartbeat.
//!
//! Each writer has a file of its own, since GlusterFS deadlocks if several clients rename files to one name.
//! The last clean-up deletes them all.

use std::{
    io,
    path::{Path, PathBuf},
};

use logstep_io::fs;

use crate::{files::leftovers, ownership::draft_in};

/// Starts the name of each note.
const PREFIX: &str = "waiting.";

/// A sign of life from a host that is in no epoch yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Waiting {
    /// What it waits for, in a few words.
    pub cause: String,
    /// When it was written, in milliseconds since 1970.
    pub unix_ms: u64,
}

/// One writer's note.
pub struct Note {
    state: PathBuf,
    name: String,
}

impl Waiting {
    /// What the latest note says. Any that cannot be read is passed over.
    pub fn read(state: &Path) -> Option<Self> {
        let read = |path: PathBuf| {
            let text = fs::read_to_string(path).ok()?;
            let (unix_ms, cause) = text.split_once('\n')?.0.split_once(' ')?;
            Some(Self { cause: cause.to_owned(), unix_ms: unix_ms.parse().ok()? })
        };
        let notes = leftovers(state, |name| name.starts_with(PREFIX));
        notes.into_iter().filter_map(read).max_by_key(|note| note.unix_ms)
    }
}

impl Note {
    /// One that has yet to be written.
    pub fn new(state: &Path) -> Self {
        Self { state: state.to_owned(), name: format!("{PREFIX}{:016x}", fastrand::u64(..)) }
    }

    /// Replaces what it said before. Writing over that could leave a lock for which readers would wait.
    pub fn write(&self, waiting: &Waiting) -> io::Result<()> {
        let draft = draft_in(&self.state);
        fs::write(&draft, format!("{} {}\n", waiting.unix_ms, waiting.cause))
            .and_then(|()| fs::rename(&draft, self.state.join(&self.name)))
            .inspect_err(|_| _ = fs::remove_file(&draft))
    }
}
