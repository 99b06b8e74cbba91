//! Small files of JSON on shared storage, by which scripts on different hosts talk.
//!
//! Each gets its name only once it is whole, since a file server may keep a stalled writer's file
//! locked. None is synced: they matter only while their scripts run.

use std::{
    cmp,
    collections::BTreeSet,
    fs::{self, File, OpenOptions},
    io::{self, ErrorKind, Write},
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result};
use logstep_io::{fs::if_present, sync::Mutex};
use rustix::{
    fs::{Mode, OFlags},
    io::DupFlags,
};
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

/// A state folder as the script has claimed it. Whoever can write in the folder above may put another in
/// its place, and that one must get nothing.
pub struct HeldFolder {
    folder: Mutex<OwnedFd>,
    owner: u32,
}

impl HeldFolder {
    pub fn open(path: &Path) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let folder = rustix::fs::open(path, flags, Mode::empty())?;
        Ok(Self { owner: rustix::fs::fstat(&folder)?.st_uid, folder: Mutex::new(folder) })
    }

    pub fn join(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.folder.lock().as_raw_fd()).into()
    }

    /// Opens it again by its `path`, if its mount has died. What has been [joined](Self::join) then leads there.
    pub fn renew(&self, path: &Path) -> io::Result<()> {
        if File::open(self.join(".")).is_err_and(|it| it.kind() == ErrorKind::NotConnected) {
            let new = Self::open(path)?;
            if new.owner == self.owner {
                rustix::io::dup3(&*new.folder.lock(), &mut self.folder.lock(), DupFlags::CLOEXEC)?;
            }
        }
        Ok(())
    }
}

/// Lines of JSON about one run of a job. Each lead appends to a file of its own, `RUN-TERM`, and to a
/// hidden spare of that. A tab and a checksum follow each line, unless version 0.2.0 has written it.
#[derive(Clone)]
pub struct TermLines {
    pub folder: PathBuf,
    pub run: u64,
}

impl TermLines {
    /// A line that JSON cannot hold is left out.
    pub fn append(&self, term: u64, lines: &[impl Serialize]) -> io::Result<File> {
        let write = || self.write(term, lines, File::options().append(true).create(true));
        write().or_else(|error| match error.kind() {
            ErrorKind::NotFound => fs::create_dir(&self.folder).and_then(|()| write()),
            _ => Err(error),
        })
    }

    /// The same, but it makes no file, since the script may have removed the state folder.
    pub fn extend(&self, term: u64, lines: &[impl Serialize]) -> io::Result<File> {
        self.write(term, lines, File::options().append(true))
    }

    fn write(&self, term: u64, lines: &[impl Serialize], how: &OpenOptions) -> io::Result<File> {
        let texts = lines.iter().filter_map(|line| serde_json::to_string(line).ok());
        // The line before may have been cut short.
        let text: String = texts.map(|it| format!("\n{it}\t{}", checksum(&it))).collect();
        let write =
            |path| how.open(path).and_then(|mut it| it.write_all(text.as_bytes()).map(|()| it));
        let [path, spare] = self.paths(term);
        write(path).inspect(|_| _ = write(spare))
    }

    fn paths(&self, term: u64) -> [PathBuf; 2] {
        ["", "."].map(|start| self.folder.join(format!("{start}{}-{term}", self.run)))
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
        let terms = names.iter().filter_map(|it| {
            it.to_str()?.trim_start_matches('.').strip_prefix(&prefix)?.parse().ok()
        });
        let of_term = |term| {
            let [lines, spare] = self.paths(term).map(|it| sound_lines(&it));
            Ok((term, cmp::max_by_key(spare?, lines?, Vec::len)))
        };
        BTreeSet::<u64>::from_iter(terms).into_iter().map(of_term).collect()
    }
}

fn sound_lines<T: DeserializeOwned>(file: &Path) -> io::Result<Vec<T>> {
    let bytes = if_present(fs::read(file))?.unwrap_or_default();
    let parse = |line: &str| match line.split_once('\t') {
        Some((text, sum)) if sum == checksum(text) => serde_json::from_str(text).ok(),
        Some(_) => None,
        None => serde_json::from_str(line).ok(),
    };
    Ok(String::from_utf8_lossy(&bytes).lines().filter_map(parse).collect())
}

fn checksum(text: &str) -> String {
    format!("{:x}", xxh3_64(text.as_bytes()))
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
