//! The commit log: numbered records on shared storage, each created only if its number is free.
//!
//! No call returns a record before it is durable, whoever wrote it. So a crash of the file server
//! cannot undo a record that anyone has acted on, and leaves no gap. Records are never deleted, or
//! a writer that was paused could take a number for the second time.

mod envelope;
mod protocol;
#[cfg(test)]
mod tests;

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

pub use protocol::Protocol;

use crate::{
    anchor::Anchor,
    storage::{Folder, block_on},
};

/// The log of one state folder. Every call blocks for as long as storage does.
#[derive(Clone, Debug)]
pub struct Log(Arc<Protocol<Folder>>, Anchor);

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
    /// A record is sound, but of another version.
    #[error(
        "{} was written by another build of logstep, whose state folders have format {found}, and \
         this build's have format {}: go on with that build, or start again with another --output \
         and --state",
        path.display(),
        envelope::FORMAT
    )]
    Format {
        /// The record's file.
        path: PathBuf,
        /// Its format's version.
        found: u32,
    },
}

impl Log {
    /// Touches nothing until it is used. No two processes may give the same `writer`.
    pub fn open(state_dir: &Path, writer: &str) -> Self {
        Self::anchored(&Anchor::new(state_dir), writer)
    }

    /// As [`Self::open`], for a process that already knows which state folder is the shared one.
    pub fn anchored(state: &Anchor, writer: &str) -> Self {
        let folder = Folder::anchored(state.clone(), state.home().join("log"));
        Self(Arc::new(Protocol::new(folder, writer, fastrand::u64(..))), state.clone())
    }

    /// The state folder that it lies in.
    pub fn anchor(&self) -> &Anchor {
        &self.1
    }

    /// See [`Protocol::read`].
    pub fn read(&self, position: u64) -> Result<Option<Vec<u8>>, LogError> {
        block_on(self.0.read(position))
    }

    /// See [`Protocol::append`].
    pub fn append(&self, position: u64, record: &[u8]) -> Result<Appended, LogError> {
        block_on(self.0.append(position, record))
    }

    /// See [`Protocol::len`].
    pub fn len(&self, at_least: u64) -> Result<u64, LogError> {
        block_on(self.0.len(at_least))
    }

    /// The file of a record, for error messages.
    pub fn path(&self, position: u64) -> PathBuf {
        self.0.path(position)
    }
}
