//! Temporary files on shared storage.
//!
//! The crate `tempfile` drops an error's number as it makes one, and the engine tells an outage by that.

use std::{fs::File, io, os::unix::fs::OpenOptionsExt, path::Path};

use tempfile::{NamedTempFile, TempPath};

/// A new, private file in a `folder`. It loses its name when it is dropped, or turned into a [`File`].
pub fn file_in(folder: &Path) -> io::Result<NamedTempFile> {
    let path = folder
        .join(format!(".tmp{:032x}", u128::from_le_bytes(logstep_io::process::random_bytes()?)));
    let file = File::options().read(true).write(true).create_new(true).mode(0o600).open(&path)?;
    Ok(NamedTempFile::from_parts(file, TempPath::try_from_path(path)?))
}
