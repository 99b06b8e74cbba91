//! What a host remembers from one launch to the next, when a script runs many jobs in a row.
//!
//! The hosts meet once, before the first job, and keep that roster. So no later job needs any
//! particular host, and one that has fallen behind still knows where the others are.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};

use super::HostEntry;

/// Gives this host's seat, which only the first job of a series has to `find`, and the state folder
/// of the job before this one. `file` is this host's own, and empty at first.
pub(super) fn next(
    file: &Path,
    state: &Path,
    find: impl FnOnce() -> Result<HostEntry>,
) -> Result<(HostEntry, Option<PathBuf>)> {
    let unusable = || format!("cannot use the --series file {}", file.display());
    let bytes = fs::read(file).with_context(unusable)?;
    let (seat, previous) = match &bytes[..] {
        [] => (find()?, None),
        bytes => postcard::from_bytes(bytes).with_context(unusable)?,
    };
    fs::write(file, postcard::to_stdvec(&(&seat, Some(state)))?).with_context(unusable)?;
    Ok((seat, previous))
}
