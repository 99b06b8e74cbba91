//! Private folders on a file system of the machine itself.
//!
//! The owner of one holds a lock on it. That keeps systemd's cleaner away, and shows the next process
//! which folders were left by one that was killed together with its [guard](super::orphans).

use std::{
    env,
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{FlockOperation, OFlags, flock},
    process::geteuid,
};

use super::orphans::MARK_VARIABLE;

/// `/dev/shm` is the second choice, since systemd may empty it when its user logs out.
pub(super) const PLACES: [&str; 3] = ["/tmp", "/dev/shm", "/var/tmp"];

pub(super) const PREFIX: &str = "logstep-shared-";

/// Makes one in `place`. The file holds the lock.
pub(super) fn create(place: &Path, label: &str) -> io::Result<(File, PathBuf)> {
    for entry in fs::read_dir(place)?.flatten() {
        if entry.file_name().to_str().is_some_and(|name| name.starts_with(PREFIX)) {
            _ = remove_if_abandoned(&entry.path());
        }
    }
    let mark = env::var(MARK_VARIABLE).unwrap_or_default();
    loop {
        let number = u64::from_le_bytes(crate::process::random_bytes()?);
        let path = place.join(format!("{PREFIX}{label}-{number:016x}-{mark}"));
        DirBuilder::new().mode(0o700).create(&path)?;
        // Until it is locked, another process may take it for abandoned.
        match lock(&path, FlockOperation::LockExclusive) {
            Ok(folder) if fs::exists(&path)? => return Ok((folder, path)),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
}

/// Deletes nothing but symbolic links, and then the folder if that was all that it held.
fn remove_if_abandoned(path: &Path) -> io::Result<()> {
    let folder = lock(path, FlockOperation::NonBlockingLockExclusive)?;
    if folder.metadata()?.uid() != geteuid().as_raw() {
        return Ok(());
    }
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if entry.file_type()?.is_symlink() {
            fs::remove_file(entry.path())?;
        }
    }
    fs::remove_dir(path)
}

pub(super) fn lock(path: &Path, how: FlockOperation) -> io::Result<File> {
    let flags = (OFlags::DIRECTORY | OFlags::NOFOLLOW).bits().cast_signed();
    let folder = File::options().read(true).custom_flags(flags).open(path)?;
    flock(&folder, how)?;
    Ok(folder)
}
