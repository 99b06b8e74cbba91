//! The errors by which a job tells the engine what a failure means.

use std::{io, path::PathBuf};

/// The error of a task that has found damage in its input.
///
/// Earlier tasks of its [sequence](crate::Item::sequence) may have read the damage and passed it, as
/// when a checksum comes only at the end. So a resumed job does all of them again, even if the files
/// have their old stamps.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
pub struct Damage(anyhow::Error);

impl Damage {
    /// Marks an `error` of reading as damage, unless it is the system that has failed.
    pub fn unless_io(error: anyhow::Error) -> anyhow::Error {
        let is_the_systems = |it: &io::Error| it.raw_os_error().is_some();
        if error.chain().any(|link| link.downcast_ref().is_some_and(is_the_systems)) {
            error
        } else {
            Self(error).into()
        }
    }
}

/// The error of a reducer that has found the input of its named group unusable, as any other host would.
/// Under `--keep-going`, the other groups are finished without it.
#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub struct BadGroup {
    /// The group.
    pub slot: u32,
    /// What is wrong, for the user.
    pub cause: String,
}

/// The error of [`Job::plan_by_output`](crate::Job::plan_by_output) if the job has changed. It has a line
/// for each difference. `--overwrite` then runs the job again.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.join("; "))]
pub struct Changed(pub Vec<String>);

/// A call has failed, with this message, because the storage that all hosts share is full. The
/// engine does not hold that against the call's host.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct FullDisk(pub String);

/// A call has failed, with this message, because one of its processes was killed from outside the job. The engine
/// makes it again, and does not hold that against the call.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Killed(pub String);

/// The context for an error in writing to [`Context::scratch_dir`](crate::Context::scratch_dir). The engine then
/// takes it as one of its own writes, and so outlasts a disk that is full for a moment.
#[derive(Debug, thiserror::Error)]
#[error("cannot write in {}", logstep_io::fs::plain_path(.0).display())]
pub struct Unwritable(pub PathBuf);

/// The error of [`Job::list`](crate::Job::list) for a source that should have files, and has none.
///
/// If all the source's tasks are saved, its files may simply have been archived. An unfinished job then goes on, with a
/// warning, provided that no input is new. Otherwise the listing fails with the error in here.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct NoFiles(pub anyhow::Error);

/// The cause of a [`BadGroup`] that tells the user to move this delivered folder away. The next one is no more open.
#[derive(Debug, thiserror::Error)]
#[error("{} is in the way", .0.display())]
pub struct InTheWay(pub PathBuf);
