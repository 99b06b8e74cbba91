//! What a call puts at stake in a file that tasks may have left. The script and later steps are held to this one rule.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    fs::{self, File, Metadata},
    io::{self, ErrorKind, Read, Seek, SeekFrom},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use logstep_api::Change;
use logstep_io::{fs::if_present, process::machine_name};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

/// A process that only appends can change nothing without cutting off the end, so this much of that is summed.
const SUMMED_FOR_APPENDING: u64 = 64 << 10;
/// Any other may write anywhere. A larger file than this must also keep its date.
const SUMMED_FOR_UPDATING: u64 = 64 << 20;

/// What a call does to what was at a path.
#[derive(Clone, Serialize, Deserialize)]
pub enum Deed {
    /// There was nothing to lose.
    Adds,
    /// It opens the file for writing. No call need show what is done to it then, so its state decides.
    Opens(Content),
    /// It empties, replaces, moves or removes it.
    Clears,
    /// As a task's call ends, what it has last done there is to write something, and that is there.
    Leaves(Left),
    /// As one ends, it has last removed or moved what was there, so no task counts on that.
    TakesAway,
}

/// What a task has left at a path. Lists of 4d26361e say only whether it was empty.
#[derive(Clone, Serialize, Deserialize)]
pub struct Left {
    is_empty: bool,
    #[serde(default)]
    bytes: u64,
    /// Where the task ran.
    #[serde(default)]
    pub machine: String,
}

/// What a file holds, and must go on beginning with.
#[derive(Clone, Serialize, Deserialize)]
pub struct Content {
    /// Its inode, and when that was made. No open file can put another in its place.
    identity: (u64, Option<SystemTime>),
    bytes: u64,
    /// The checksum is of so many bytes at the end. A file that may not be read has none.
    summed: u64,
    sum: Option<u64>,
    date: Option<SystemTime>,
    /// Of SQLite's log beside it, where changes stay until they are copied in.
    log_bytes: u64,
}

/// The deeds of a node in one step, or of the script between two.
#[derive(Default)]
pub struct Doer {
    /// The paths at which it has found nothing.
    own: HashSet<PathBuf>,
    made: BTreeSet<(PathBuf, Change)>,
    /// The fewest bytes that a call has left at each.
    left: HashMap<PathBuf, u64>,
    taken_away: HashSet<PathBuf>,
}

impl Doer {
    /// Before a change to a real path. Has its deed noted, unless an earlier one covers it.
    pub fn before(
        &mut self,
        path: &Path,
        change: Change,
        note: impl FnOnce(Deed) -> io::Result<()>,
    ) -> io::Result<()> {
        let made = (path.to_owned(), change);
        if self.own.contains(path) || self.made.contains(&made) {
            return Ok(());
        }
        let Some(found) = entry_at(path)? else {
            return note(Deed::Adds).map(|()| _ = self.own.insert(made.0));
        };
        note(match change {
            Change::Remove => Deed::Clears,
            // To write an empty marker again loses nothing.
            _ if found.len() == 0 => Deed::Adds,
            Change::Write => Deed::Clears,
            _ if !found.is_file() => Deed::Adds,
            Change::Append => Deed::Opens(Content::of(path, &found, SUMMED_FOR_APPENDING)?),
            _ => Deed::Opens(Content::of(path, &found, SUMMED_FOR_UPDATING)?),
        })?;
        self.made.insert(made);
        Ok(())
    }

    /// The same after a task's call, for its `last` change to a real path.
    pub fn after_call(
        &mut self,
        path: &Path,
        last: Change,
        note: impl FnOnce(Deed) -> io::Result<()>,
    ) -> io::Result<()> {
        match if last == Change::Remove { None } else { Left::at(path)? } {
            Some(left) if self.left.get(path).is_none_or(|&it| left.least_bytes() < it) => {
                let bytes = left.least_bytes();
                note(Deed::Leaves(left))?;
                self.left.insert(path.to_owned(), bytes);
            }
            None if !self.taken_away.contains(path) => {
                note(Deed::TakesAway)?;
                self.taken_away.insert(path.to_owned());
            }
            _ => {}
        }
        Ok(())
    }
}

impl Deed {
    /// Whether it has cost anything of what was at its `path`.
    pub fn has_cleared(&self, path: &Path) -> io::Result<bool> {
        let Self::Opens(was) = self else { return Ok(matches!(self, Self::Clears)) };
        let Some(now) = entry_at(path)?.filter(|it| identity_of(it) == was.identity) else {
            return Ok(false);
        };
        Ok(now.len() < was.bytes
            || was.date.is_some_and(|it| now.modified().ok() != Some(it))
            || log_bytes_of(path)? > was.log_bytes
            || sum_of(path, was.bytes, was.summed)? != was.sum)
    }
}

impl Content {
    fn of(path: &Path, found: &Metadata, most_summed: u64) -> io::Result<Self> {
        let (bytes, summed) = (found.len(), found.len().min(most_summed));
        let sum = sum_of(path, bytes, summed)?;
        let needs_date = most_summed == SUMMED_FOR_UPDATING && (summed < bytes || sum.is_none());
        let date = found.modified().ok().filter(|_| needs_date);
        let (identity, log_bytes) = (identity_of(found), log_bytes_of(path)?);
        Ok(Self { identity, bytes, summed, sum, date, log_bytes })
    }
}

impl Left {
    /// What is at a path now, if anything.
    pub fn at(path: &Path) -> io::Result<Option<Self>> {
        Ok(entry_at(path)?.map(|found| Self {
            is_empty: found.is_file() && found.len() == 0,
            bytes: if found.is_file() { found.len() } else { 0 },
            machine: machine_name(),
        }))
    }

    pub fn least_bytes(&self) -> u64 {
        self.bytes.max((!self.is_empty).into())
    }
}

/// Whether what tasks have left at a path is gone, or is a file of fewer bytes than any has left.
pub fn is_lost(path: &Path, least_bytes: u64) -> io::Result<bool> {
    logstep_io::fs::revalidate(path);
    Ok(entry_at(path)?.is_none_or(|it| it.is_file() && it.len() < least_bytes))
}

/// An NFS client asks its server as it opens a file.
fn entry_at(path: &Path) -> io::Result<Option<Metadata>> {
    match path.symlink_metadata() {
        Ok(found) if found.is_file() => {
            Ok(Some(File::open(path).and_then(|it| it.metadata()).unwrap_or(found)))
        }
        Err(error) if error.kind() == ErrorKind::NotADirectory => Ok(None),
        found => if_present(found),
    }
}

fn identity_of(file: &Metadata) -> (u64, Option<SystemTime>) {
    (file.ino(), file.created().ok())
}

fn log_bytes_of(database: &Path) -> io::Result<u64> {
    let mut log = database.as_os_str().to_owned();
    log.push("-wal");
    match fs::metadata(log) {
        Err(error) if error.kind() == ErrorKind::InvalidFilename => Ok(0),
        found => Ok(if_present(found)?.map_or(0, |it| it.len())),
    }
}

/// Of so many `bytes` before an `end`.
fn sum_of(path: &Path, end: u64, bytes: u64) -> io::Result<Option<u64>> {
    let mut file = match File::open(path) {
        Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::NotFound) => {
            return Ok(None);
        }
        file => file?,
    };
    file.seek(SeekFrom::Start(end - bytes))?;
    let (mut rest, mut sum, mut buffer) = (file.take(bytes), Xxh3::new(), vec![0; 64 << 10]);
    while let count @ 1.. = rest.read(&mut buffer)? {
        sum.update(&buffer[..count]);
    }
    Ok(Some(sum.digest()))
}
