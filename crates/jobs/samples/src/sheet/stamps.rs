//! Stamping a sheet's files.
//!
//! Each is opened. A folder's listing would take far fewer requests, but a client may answer that from a
//! cache that an edit on another machine has not reached.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use logstep_api::{FileStamp, parallel};

use super::{Place, pattern::is_absence};

/// Each file's stamp, or the error of the first that cannot be read. Relative paths start from `root`.
pub fn of_all(files: &[(&Path, &Place)], root: &Path) -> Result<Vec<FileStamp>> {
    in_parallel(files, |&(path, place)| {
        FileStamp::of(&root.join(path)).with_context(|| place.to_string())
    })
}

/// Each file that is not gone, with its stamp.
pub fn of_those_left(files: &[(&Path, &Place)], root: &Path) -> Result<Vec<(PathBuf, FileStamp)>> {
    let stamps = in_parallel(files, |&(path, place)| match FileStamp::of(&root.join(path)) {
        Err(error) if error.downcast_ref().is_some_and(is_absence) => Ok(None),
        stamp => Ok(Some((path.to_owned(), stamp.with_context(|| place.to_string())?))),
    });
    Ok(stamps?.into_iter().flatten().collect())
}

/// Does `work` for several items at once, since on a network file system each mostly waits. Other
/// rows are being stamped meanwhile, so a few will do. The error is that of the first item to fail.
pub fn in_parallel<T: Sync, U: Send>(
    items: &[T],
    work: impl Fn(&T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    const ITEMS_A_THREAD: usize = 32;
    const MOST_THREADS: usize = 8;
    // The threads' results take thrice the memory until they are put in order.
    const ITEMS_AT_ONCE: usize = 1 << 14;
    let threads = (items.len() / ITEMS_A_THREAD).min(MOST_THREADS);
    items.chunks(ITEMS_AT_ONCE).flat_map(|some| parallel::map_on(threads, some, &work)).collect()
}
