//! Small files of JSON on shared storage, by which scripts on different hosts talk.
//!
//! Each gets its name only once it is whole, since a file server may keep a stalled writer's file
//! locked. None is synced: they matter only while their scripts run.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::fd::{AsRawFd, OwnedFd},
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags};
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

/// A state folder as the script has claimed it. Whoever can write in the folder above may put another in
/// its place, and that one must get nothing.
pub struct HeldFolder(OwnedFd);

impl HeldFolder {
    pub fn open(path: &Path) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(Self(rustix::fs::open(path, flags, Mode::empty())?))
    }

    pub fn join(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.0.as_raw_fd()).into()
    }
}

/// None if it is absent, or if a crash of storage has left it unreadable.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    // An NFS client remembers that a name was absent, until its folder is opened.
    let _ = path.parent().map(File::open);
    match fs::read(path) {
        Ok(bytes) => Ok(serde_json::from_slice(&bytes).ok()),
        Err(error) if is_absent(&error) => Ok(None),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// An NFS client asks for it as it opens the file.
pub fn date_of(path: &Path) -> Option<SystemTime> {
    File::open(path).and_then(|file| file.metadata()?.modified()).ok()
}

/// A file that another host has just replaced is stale.
fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
}

/// Says whether this was the first writer.
pub fn write_once(path: &Path, value: &impl Serialize) -> io::Result<bool> {
    match fs::hard_link(draft(path, value)?.path(), path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        linked => linked.map(|()| true),
    }
}

pub fn replace(path: &Path, value: &impl Serialize) -> io::Result<()> {
    Ok(draft(path, value)?.into_temp_path().persist(path)?)
}

fn draft(path: &Path, value: &impl Serialize) -> io::Result<NamedTempFile> {
    let draft = NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    // Closing it hands it to the server.
    fs::write(draft.path(), serde_json::to_vec(value)?)?;
    Ok(draft)
}
