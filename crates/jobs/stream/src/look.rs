//! Looks at storage that tell absence from failure.

use std::{
    collections::BTreeSet,
    fs::{self, Metadata},
    io::{self, ErrorKind, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rustix::io::Errno;

use crate::survey::unreadable;

/// About so many entries of a folder are listed in the time of one look at a path.
const ENTRIES_FOR_A_LOOK: usize = 32;

/// What a path leads to, if anything. It need not be a possible name.
pub fn metadata(path: &Path) -> Result<Option<Metadata>> {
    unless_absent(fs::metadata(path), path)
}

pub fn is_folder(path: &Path) -> Result<bool> {
    Ok(metadata(path)?.is_some_and(|it| it.is_dir()))
}

pub fn canonical(path: &Path) -> Result<Option<PathBuf>> {
    unless_absent(fs::canonicalize(path), path)
}

/// The paths in a folder, in order.
pub fn entries(folder: &Path) -> Result<Vec<PathBuf>> {
    let listed = if folder.as_os_str().is_empty() { Path::new(".") } else { folder };
    let entries = unless_absent(fs::read_dir(listed), listed)?.into_iter().flatten();
    let paths = entries.map(|entry| Ok(folder.join(entry?.file_name())));
    let mut paths = paths.collect::<io::Result<Vec<_>>>().with_context(|| unreadable(listed))?;
    paths.sort();
    Ok(paths)
}

/// The paths in a folder that may have one of these names, in order. Some may lead nowhere.
pub fn entries_among(folder: &Path, names: &BTreeSet<String>) -> Result<Vec<PathBuf>> {
    let listed = Path::new(".").join(folder);
    let every_name = || Ok(names.iter().map(|name| folder.join(name)).collect());
    let entries = match fs::read_dir(&listed) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return every_name(),
        entries => unless_absent(entries, &listed)?,
    };
    // In a folder of millions, it is cheaper to try each name.
    let most = names.len().saturating_mul(ENTRIES_FOR_A_LOOK);
    let entries = entries.into_iter().flatten().take(most).map(|entry| Ok(entry?.file_name()));
    let entries =
        entries.collect::<io::Result<BTreeSet<_>>>().with_context(|| unreadable(&listed))?;
    if entries.len() == most {
        return every_name();
    }
    let named = entries.iter().filter(|it| it.to_str().is_some_and(|it| names.contains(it)));
    Ok(named.map(|name| folder.join(name)).collect())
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
