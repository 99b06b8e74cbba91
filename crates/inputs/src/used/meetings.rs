//! The paths of which attempts have met two versions, so that the next launch does not count on their never doing so.

use std::{
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::Version;
use logstep_io::fs;
use logstep_store::{anchor::Anchor, storage::patiently};
use xxhash_rust::xxh3::xxh3_64;

use super::{Head, journal, work_folder};

/// An empty file stands for each. It says only whether anything was there.
pub struct Meetings {
    /// The serial run has none.
    folder: Option<PathBuf>,
    working: PathBuf,
}

impl Meetings {
    pub(super) fn new(state: &Path, head: Option<&Head>, working: &Path) -> Self {
        Self { folder: head.map(|it| work_folder(state, it.work)), working: working.to_owned() }
    }

    /// Notes that an attempt has `found` a path otherwise than others had.
    pub fn note(&self, anchor: &Anchor, path: &Path, found: &Version) -> Result<()> {
        match self.sign_of(path, found) {
            Some(sign) if !self.include(path, found)? => journal::create(anchor, &sign, &[]),
            _ => Ok(()),
        }
    }

    /// Whether that has been noted.
    pub fn include(&self, path: &Path, found: &Version) -> Result<bool> {
        let Some(sign) = self.sign_of(path, found) else { return Ok(false) };
        patiently(|| fs::try_exists(&sign)).with_context(|| fs::unreadable(&sign))
    }

    /// It stays the same if the working folder is moved.
    fn sign_of(&self, path: &Path, found: &Version) -> Option<PathBuf> {
        let how = if *found.as_found() == Version::Absent { "absent" } else { "present" };
        let name = path.strip_prefix(&self.working).unwrap_or(path);
        let digest = xxh3_64(name.as_os_str().as_bytes());
        Some(self.folder.as_ref()?.join(format!("{digest:016x}-{how}.met")))
    }
}
