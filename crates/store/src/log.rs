//! The commit log: numbered records on shared storage, each created only if its number is free.
//!
//! No call returns a record before it is durable, whoever wrote it. So a crash of the file server
//! cannot undo a record that anyone has acted on, and leaves no gap. Records are never deleted, or
//! a writer that was paused could take a number for the second time.
//!
//! Once a record is durable, its writer adds a hidden [spare](crate::spare), which stands for it if it is damaged
//! or lost.
//!
//! The user may delete a whole log, though, and start another in its place. So every record says which
//! log it is of, and a process that knows one log neither reads nor writes another.

mod envelope;
mod folder;
mod protocol;
#[cfg(test)]
mod tests;

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

pub use envelope::FORMAT;
use logstep_io::fs;
pub use protocol::{Log, path_of_first_record};
use serde::{Deserialize, Serialize};

use crate::{
    anchor::WrongMount,
    storage::{patiently, until_seen},
};

/// Tells a log from any other that has been, or will be, at its path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogId(pub u64);

/// Who got a position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Appended {
    /// The caller did, and its record is durable.
    Won,
    /// Another writer did, with this record.
    Lost(Vec<u8>),
}

/// Why the log could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// Storage failed several times in a row. An append may still have taken effect, and repeating
    /// it shows whether it did.
    #[error("cannot use {}: {cause}", path.display())]
    Io {
        /// The record's file.
        path: PathBuf,
        /// The last failure.
        cause: io::Error,
    },
    /// A record fails its checksum.
    #[error(
        "the commit record {} is damaged; restore it, or remove the state folder to start over",
        path.display()
    )]
    Damaged {
        /// The record's file.
        path: PathBuf,
    },
    /// A record is missing, and a later one is there.
    #[error(
        "the commit record {} is missing; restore it, or remove the state folder to start over",
        path.display()
    )]
    Gap {
        /// The record's file.
        path: PathBuf,
    },
    /// A record is sound, but of another log than the one that this process knows.
    #[error(
        "{} is a record of another job: the state folder has been removed or replaced while this \
         job ran, or the file has been copied there",
        path.display()
    )]
    Foreign {
        /// The record's file.
        path: PathBuf,
    },
    /// A record is sound, but of another version.
    #[error(
        "{} was written by another build of logstep, whose state folders have format {found}, and \
         this build's have format {}: go on with that build, or start again with another --output \
         and --state",
        path.display(),
        FORMAT
    )]
    Format {
        /// The record's file.
        path: PathBuf,
        /// Its format's version.
        found: u32,
    },
}

impl Log {
    /// Fails if a wrong mount hides the log's folder. Its records would otherwise seem to be missing.
    pub fn check_mount(&self) -> Result<(), LogError> {
        let path = self.anchor().home().join("log");
        match self.anchor().find(&path) {
            Err(cause) if WrongMount::of(&cause).is_some() => Err(LogError::Io { path, cause }),
            _ => Ok(()),
        }
    }

    /// Fails if a log that was found to have `len` records goes on after a missing one. A search for the
    /// end may stop at such a gap, or pass over it, depending on where it begins.
    pub fn check_has_no_gap_from(&self, len: u64) -> Result<(), LogError> {
        let (end, next) = (self.path(len), self.path(len + protocol::RECORDS_A_FOLDER));
        for folder in [end.parent(), next.parent()].into_iter().flatten() {
            let last = patiently(|| last_record_in(folder))
                .map_err(|cause| LogError::Io { path: folder.to_owned(), cause })?;
            // The log may also have grown meanwhile.
            let is_there = |position| self.len(position).map(|len| len > position);
            for position in len..last.unwrap_or(0) {
                if until_seen(|| is_there(position).map(|it| it.then_some(())))?.is_none() {
                    return Err(LogError::Gap { path: self.path(position) });
                }
            }
        }
        Ok(())
    }
}

fn last_record_in(folder: &Path) -> io::Result<Option<u64>> {
    let mut entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        entries => entries?,
    };
    entries.try_fold(None, |last, entry| {
        Ok(last.max(entry?.file_name().to_str().and_then(|name| name.parse().ok())))
    })
}
