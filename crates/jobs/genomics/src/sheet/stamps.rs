//! Stamping a sheet's files with a few requests for each folder.
//!
//! Network file systems are built to make `ls -l` quick: they send a folder's attributes along with
//! its names, or fetch them ahead. That works only for a thread that asks in the listing's order,
//! while the listing is open.

use std::{
    collections::HashMap,
    ffi::OsStr,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{FileStamp, parallel};

use super::{Place, pattern::is_absence};

/// In a sheet with so few files each is opened, which gets past any cache of attributes.
pub const FEW_FILES: usize = 1000;

/// A listing costs about as much as asking for this many files one by one.
const WORTH_A_LISTING: usize = 4;

/// A listing is given up after this many entries for each file that is wanted from it.
const ENTRIES_A_FILE: usize = 16;

/// Each file's stamp, or the error of the first that cannot be read. Relative paths start from
/// `root`. Up to `few` files are each opened.
pub fn of_all(files: &[(&Path, &Place)], root: &Path, few: usize) -> Result<Vec<FileStamp>> {
    if files.len() <= few {
        return in_parallel(files, |&(path, place)| {
            FileStamp::of(&root.join(path)).with_context(|| place.to_string())
        });
    }
    let mut stamps = from_listings(files, root)?;
    // Links, new files, lone files, and whatever is amiss.
    let rest: Vec<_> = (0..files.len()).filter(|&index| stamps[index].is_none()).collect();
    let glance = |&index: &usize| {
        let (path, place) = files[index];
        FileStamp::at_a_glance(&root.join(path)).with_context(|| place.to_string())
    };
    for (&index, stamp) in rest.iter().zip(in_parallel(&rest, glance)?) {
        stamps[index] = Some(stamp);
    }
    Ok(stamps.into_iter().flatten().collect())
}

/// Each file that is not gone, with its stamp.
pub fn of_those_left(files: &[(&Path, &Place)], root: &Path) -> Result<Vec<(PathBuf, FileStamp)>> {
    let stamps =
        in_parallel(files, |&(path, place)| match FileStamp::at_a_glance(&root.join(path)) {
            Err(error) if error.downcast_ref().is_some_and(is_absence) => Ok(None),
            stamp => Ok(Some((path.to_owned(), stamp.with_context(|| place.to_string())?))),
        });
    Ok(stamps?.into_iter().flatten().collect())
}

/// The stamps that the folders' listings vouch for.
fn from_listings(files: &[(&Path, &Place)], root: &Path) -> Result<Vec<Option<FileStamp>>> {
    let mut folders = HashMap::<_, HashMap<_, _>>::new();
    for (index, (path, _)) in files.iter().enumerate() {
        if let Some((folder, name)) = path.parent().zip(path.file_name()) {
            folders.entry(folder).or_default().insert(name, index);
        }
    }
    let folders: Vec<_> =
        folders.into_iter().filter(|(_, wanted)| wanted.len() >= WORTH_A_LISTING).collect();
    let listings =
        in_parallel(&folders, |(folder, wanted)| Ok(list(&root.join(folder).join("."), wanted)))?;
    let mut stamps = vec![None; files.len()];
    for (index, stamp) in listings.into_iter().flatten() {
        stamps[index] = Some(stamp);
    }
    Ok(stamps)
}

/// Errors are left to the closer look, which can name the file.
fn list(folder: &Path, wanted: &HashMap<&OsStr, usize>) -> Vec<(usize, FileStamp)> {
    let stamp = |entry: fs::DirEntry| {
        let index = *wanted.get(&*entry.file_name())?;
        Some((index, FileStamp::if_settled(&entry.metadata().ok()?)?))
    };
    let entries = fs::read_dir(folder).into_iter().flatten().map_while(Result::ok);
    entries.take(ENTRIES_A_FILE * wanted.len()).filter_map(stamp).collect()
}

/// Does `work` for several items at once, since on a network file system each mostly waits. Other
/// rows are being stamped meanwhile, so a few will do. The error is that of the first item to fail.
pub fn in_parallel<T: Sync, U: Send>(
    items: &[T],
    work: impl Fn(&T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    const ITEMS_A_THREAD: usize = 32;
    const MOST_THREADS: usize = 8;
    match (items.len() / ITEMS_A_THREAD).min(MOST_THREADS) {
        0 | 1 => items.iter().map(work).collect(),
        threads => parallel::map_on(threads, items, work).into_iter().collect(),
    }
}
