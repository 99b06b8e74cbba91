//! The signs by which attempts know of a file that another has begun, and has not closed.

use std::{num::NonZeroU64, path::PathBuf};

use anyhow::Result;

use crate::TaskId;

/// A file that may have a sign.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct File {
    /// Without links.
    pub real: PathBuf,
    /// Whether it is the host's own.
    pub is_local: bool,
}

/// One call of a job.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    /// Drawn at random.
    pub id: u64,
    /// A reducer has none.
    pub task: Option<TaskId>,
}

/// What a sign says of the attempt that has begun its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Writer {
    /// See [`Attempt::id`].
    pub id: u64,
    /// It has been ended, or has been given up for the attempt that asks.
    pub is_lost: bool,
    /// It has had the file open for longer than it takes to leave a flag, whose presence is all that counts.
    pub is_slow: bool,
    /// Tells the file from a later one of its name, if that is known.
    pub file_id: Option<NonZeroU64>,
}

/// The engine's side.
pub trait Signs: Send + Sync {
    /// Without this, a file is older than any sign. It costs one request in all.
    fn may_be_of(&self, found: &std::fs::Metadata) -> Result<bool>;
    /// Who has begun a file, if that has a sign.
    fn writer(&self, file: &File, asker: Attempt) -> Result<Option<Writer>>;
    /// Puts up a sign, in the place of any other.
    fn put(&self, file: &File, task: Option<TaskId>, writer: Writer) -> Result<()>;
    /// Takes one down.
    fn remove(&self, file: &File) -> Result<()>;
    /// Whether a file is named as logs are.
    fn may_be_log(&self, file: &File) -> bool;
    /// Why an attempt does not count that has relied on a lost writer's file.
    fn refusal(&self, file: &File) -> anyhow::Error;
}
