//! Small files of JSON on shared storage, by which scripts on different hosts talk.
//!
//! Each gets its name only once it is whole, since a file server may keep a stalled writer's file
//! locked. None is synced: they matter only while their scripts run.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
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

/// Lines of JSON about one run of a job. Each lead appends to a file of its own, `RUN-TERM`.
#[derive(Clone)]
pub struct TermLines {
    pub folder: PathBuf,
    pub run: u64,
}

impl TermLines {
    /// A line that JSON cannot hold is left out.
    pub fn append(&self, term: u64, lines: &[impl Serialize]) -> io::Result<File> {
        let open = || File::options().append(true).create(true).open(self.path(term));
        let file = open().or_else(|error| match error.kind() {
            ErrorKind::NotFound => fs::create_dir(&self.folder).and_then(|()| open()),
            _ => Err(error),
        })?;
        Self::write(file, lines)
    }

    /// The same, but it makes no file, since the script may be removing the state folder.
    pub fn extend(&self, term: u64, lines: &[impl Serialize]) -> io::Result<File> {
        Self::write(File::options().append(true).open(self.path(term))?, lines)
    }

    fn write(mut file: File, lines: &[impl Serialize]) -> io::Result<File> {
        let texts = lines.iter().filter_map(|line| serde_json::to_string(line).ok());
        // The line before may have been cut short.
        let text: String = texts.map(|line| format!("\n{line}")).collect();
        file.write_all(text.as_bytes())?;
        Ok(file)
    }

    fn path(&self, term: u64) -> PathBuf {
        self.folder.join(format!("{}-{term}", self.run))
    }

    /// Whether an error means that a finished job's state folder has been removed, or made read-only.
    pub fn is_closed(error: &io::Error) -> bool {
        is_absent(error) || is_read_only(error)
    }

    /// Each term's whole lines, from the first term on.
    pub fn read<T: DeserializeOwned>(&self) -> Result<Vec<(u64, Vec<T>)>> {
        self.try_reading().with_context(|| format!("cannot read {}", self.folder.display()))
    }

    fn try_reading<T: DeserializeOwned>(&self) -> io::Result<Vec<(u64, Vec<T>)>> {
        let names = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            names => names?.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>()?,
        };
        let prefix = format!("{}-", self.run);
        let terms = names.iter().filter_map(|it| it.to_str()?.strip_prefix(&prefix)?.parse().ok());
        let of_term = |term| {
            let text = fs::read(self.folder.join(format!("{prefix}{term}")))?;
            Ok((term, text.split(|&it| it == b'\n').flat_map(serde_json::from_slice).collect()))
        };
        BTreeSet::<u64>::from_iter(terms).into_iter().map(of_term).collect()
    }
}

pub fn is_read_only(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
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
    let draft = draft(path, value)?;
    match fs::hard_link(draft.path(), path) {
        // NFS may repeat a call whose reply was lost.
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            Ok(File::open(draft.path())?.metadata()?.nlink() > 1)
        }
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
