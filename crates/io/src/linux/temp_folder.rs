//! Folders for the temporary files of a user's programs.
//!
//! The owner of one holds a lock on it, which shows later processes the ones that the killed have left.
//! `$TMPDIR` may be shared storage whose locks are each host's own, so a name says which kernel it is of.

use std::{
    env,
    ffi::OsStr,
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt},
    path::{self, Path, PathBuf},
    sync::{LazyLock, Once},
};

use rustix::{fs::FlockOperation, process::geteuid};

use super::local_dir::lock;

const PREFIX: &str = "logstep-tmp-";

/// Names are short, since programs put sockets in here, whose paths have at most 107 bytes.
static OWN_PREFIX: LazyLock<String> = LazyLock::new(|| {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    format!("{PREFIX}{}-", boot.get(..8).unwrap_or_default())
});

/// A private folder, which is deleted with all that it holds when this is dropped.
pub struct TempFolder {
    path: PathBuf,
    _lock: File,
}

impl TempFolder {
    /// Whether a name is such as theirs are.
    pub fn may_have_name(name: &OsStr) -> bool {
        name.as_encoded_bytes().starts_with(PREFIX.as_bytes())
    }

    /// Makes one in `$TMPDIR` or, if this host cannot write there, in `/tmp` or `/dev/shm`.
    pub fn new() -> io::Result<Self> {
        static SWEPT: Once = Once::new();
        SWEPT.call_once(Self::sweep);
        let mut first_error = None;
        for place in places() {
            match Self::new_in(&place) {
                Ok(folder) => return Ok(folder),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        Err(first_error.unwrap_or(ErrorKind::NotFound.into()))
    }

    /// Its real path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Deletes those whose owners have been killed.
    pub fn sweep() {
        let entries = places().flat_map(fs::read_dir).flatten().flatten();
        for entry in entries.filter(|it| it.file_name().to_string_lossy().starts_with(&*OWN_PREFIX))
        {
            if let Ok(folder) = lock(&entry.path(), FlockOperation::NonBlockingLockExclusive)
                && folder.metadata().is_ok_and(|it| it.uid() == geteuid().as_raw())
            {
                remove_tree(&entry.path());
            }
        }
    }

    fn new_in(place: &Path) -> io::Result<Self> {
        let place = fs::canonicalize(place)?;
        loop {
            let number = crate::process::random_bytes::<8>().map(u64::from_le_bytes)? >> 16;
            let path = place.join(format!("{}{number:012x}", *OWN_PREFIX));
            DirBuilder::new().mode(0o700).create(&path)?;
            // Until it is locked, another process may take it for abandoned.
            match lock(&path, FlockOperation::LockExclusive) {
                Ok(_lock) if fs::exists(&path)? => return Ok(Self { path, _lock }),
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }
}

impl Drop for TempFolder {
    fn drop(&mut self) {
        remove_tree(&self.path);
    }
}

/// Deletes what a user's program has made at a path, even if it has write-protected that. A failure costs only space.
pub fn remove_tree(path: &Path) {
    if fs::remove_dir(path).or_else(|_| fs::remove_file(path)).is_err()
        && fs::remove_dir_all(path).is_err_and(|it| it.kind() == ErrorKind::PermissionDenied)
    {
        open_up(path);
        _ = fs::remove_dir_all(path);
    }
}

fn open_up(folder: &Path) {
    if fs::symlink_metadata(folder).is_ok_and(|it| it.is_dir()) {
        _ = fs::set_permissions(folder, Permissions::from_mode(0o700));
        fs::read_dir(folder).into_iter().flatten().flatten().for_each(|it| open_up(&it.path()));
    }
}

fn places() -> impl Iterator<Item = PathBuf> {
    let given = env::var_os("TMPDIR").and_then(|it| path::absolute(it).ok());
    given.into_iter().chain(["/tmp", "/dev/shm"].map(PathBuf::from))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_takes_an_abandoned_folder_and_leaves_one_in_use() {
        let live = TempFolder::new().unwrap();
        let abandoned = live.path().with_added_extension("abandoned");
        fs::create_dir_all(abandoned.join("below")).unwrap();
        TempFolder::sweep();
        let path = live.path().to_owned();
        assert!(fs::exists(&path).unwrap());
        // Another process's sweep may have the lock for a moment.
        while fs::exists(&abandoned).unwrap() {
            TempFolder::sweep();
        }
        drop(live);
        assert!(!fs::exists(&path).unwrap());
    }
}
