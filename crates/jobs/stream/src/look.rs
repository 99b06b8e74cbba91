//! Looks at storage that tell absence from failure.

use std::{
    fs::{self, Metadata},
    io::{self, ErrorKind, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_io::fs::unreadable;
use rustix::{
    fs::{Access, access},
    io::Errno,
};

/// What a path leads to, if anything. It need not be a possible name.
pub fn metadata(path: &Path) -> Result<Option<Metadata>> {
    unless_absent(fs::metadata(path), path)
}

/// Whether a search of `$PATH` finds a file here, with these `rights`. It passes over a folder that it may not enter.
pub fn is_found(path: &Path, rights: Access) -> Result<bool> {
    Ok(access(path, rights) != Err(Errno::ACCESS) && metadata(path)?.is_some_and(|it| it.is_file()))
}

pub fn is_folder(path: &Path) -> Result<bool> {
    Ok(metadata(path)?.is_some_and(|it| it.is_dir()))
}

pub fn canonical(path: &Path) -> Result<Option<PathBuf>> {
    unless_absent(fs::canonicalize(path), path)
}

/// The start of a file.
pub fn head(path: &Path, bytes: u64) -> Result<String> {
    let mut head = Vec::new();
    let read = fs::File::open(path).and_then(|file| file.take(bytes).read_to_end(&mut head));
    read.with_context(|| unreadable(path))?;
    Ok(String::from_utf8_lossy(&head).into_owned())
}

fn unless_absent<T>(looked: io::Result<T>, path: &Path) -> Result<Option<T>> {
    use ErrorKind::{InvalidFilename, NotADirectory, NotFound};
    match looked {
        Err(error)
            if matches!(error.kind(), NotFound | NotADirectory | InvalidFilename)
                || Errno::from_io_error(&error) == Some(Errno::LOOP)
                || path.as_os_str().as_encoded_bytes().contains(&0) =>
        {
            Ok(None)
        }
        looked => looked.map(Some).with_context(|| unreadable(path)),
    }
}
