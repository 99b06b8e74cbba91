//! Telling the versions of a file apart without reading it.

use std::{
    fmt,
    path::Path,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context as _, Result, ensure};
use logstep_io::{
    fs::{self, FileKind, Metadata, unreadable},
    thread, time,
};
use logstep_timing::DATE_LAG;
use serde::{Deserialize, Serialize};

const SECOND_NS: i64 = 1_000_000_000;

/// What the file system says of one version of a file.
///
/// No edit keeps a stamp, so it serves as a cache of the file's checksum. But a `chmod`, a hard link or
/// a copy gives the same bytes another. See [`Trust`](crate::Trust).
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct FileStamp {
    /// The file's size.
    pub bytes: u64,
    /// Its date: when it was last written, in nanoseconds since 1970. Users can set that.
    pub modified_ns: i64,
    /// When its inode last changed. No user can set that. It is 0 on a mount that keeps no such time.
    #[serde(default)]
    pub changed_ns: i64,
    /// Its inode's number. Some clients of a file server make up their own.
    #[serde(default)]
    pub inode: u64,
}

impl FileStamp {
    /// Stamps a regular file, by one request that no client's cache may answer.
    ///
    /// On a file system whose times are whole seconds, this waits for a file that has just been
    /// changed. Otherwise a change within the same second would go unseen. MooseFS also sets a
    /// file's final time up to a second after it is closed.
    pub fn of(path: &Path) -> Result<Self> {
        Ok(settled_metadata(path)?.into())
    }

    /// When the file was last written.
    pub fn modified(self) -> SystemTime {
        date_of(self.modified_ns)
    }

    /// Whether every edit would give its file another.
    pub fn shows_edits(self) -> bool {
        self.changed_ns != 0
    }

    /// Whether the two have one size and one date, as all hosts must find of an input.
    pub fn is_like(self, other: Self) -> bool {
        (self.bytes, self.modified_ns) == (other.bytes, other.modified_ns)
    }

    /// Whether a `chmod`, or a move to tape, could have turned it into the stamp that the file has `now`.
    pub(crate) fn is_same_but_for_change_time(self, now: Self) -> bool {
        Self { changed_ns: now.changed_ns, ..self }.completed_from(now) == now
    }

    /// Whether a later `touch` of the same file could have. A host's old copy has another inode, or an earlier change time.
    pub(crate) fn was_touched_to(self, now: Self) -> bool {
        (self.bytes, self.inode) == (now.bytes, now.inode)
            && self.modified_ns != now.modified_ns
            && self.shows_edits()
            && self.changed_ns < now.changed_ns
    }

    /// This stamp, with what 0.1.0 did not record taken from `other`. No later stamp lacks its inode, and if such a one
    /// has no change time, then its mount has shown none that could be believed.
    pub(crate) fn completed_from(self, other: Self) -> Self {
        match (self.inode, self.changed_ns) {
            (0, 0) => Self { changed_ns: other.changed_ns, inode: other.inode, ..self },
            (0, _) => Self { inode: other.inode, ..self },
            _ => self,
        }
    }

    /// That of a `file` that was opened from `path`.
    #[expect(clippy::disallowed_types, reason = "jobs open their own files")]
    pub fn of_open(file: &std::fs::File, path: &Path) -> Result<Self> {
        Ok(Self::from(&file.metadata().with_context(|| unreadable(path))?))
    }

    /// As [`check_same`](Self::check_same), for a `file` that was opened from `path`.
    #[expect(clippy::disallowed_types, reason = "jobs open their own files")]
    pub fn check(self, file: &std::fs::File, path: &Path) -> Result<()> {
        self.check_same(Self::of_open(file, path)?, path)
    }

    /// Fails if the file at `path`, whose stamp is `now`, has another size or date than it had. A date
    /// may have lost its fraction of a second, as in a `tar` archive.
    pub fn check_same(self, now: Self, path: &Path) -> Result<()> {
        let modified_ns = self.modified_ns - self.modified_ns.rem_euclid(SECOND_NS);
        ensure!(
            now.is_like(self) || now.is_like(Self { modified_ns, ..self }),
            "{} changed while the job ran: it was {self}, and is {now}",
            path.display()
        );
        Ok(())
    }
}

/// All that [`FileStamp::of`] finds.
pub(crate) fn settled_metadata(path: &Path) -> Result<Metadata> {
    const SETTLING: Duration = DATE_LAG.saturating_add(Duration::from_secs(1));
    let found = metadata_of_input(path)?;
    let FileStamp { modified_ns, changed_ns, .. } = found.into();
    let is_coarse = modified_ns % SECOND_NS == 0 && changed_ns % SECOND_NS == 0;
    match (date_of(modified_ns.max(changed_ns)) + SETTLING).duration_since(time::date()) {
        Ok(wait) if is_coarse && wait < 2 * SETTLING => {
            thread::sleep(wait);
            metadata_of_input(path)
        }
        _ => Ok(found),
    }
}

fn metadata_of_input(path: &Path) -> Result<Metadata> {
    let found = fs::fresh_metadata(path).with_context(|| unreadable(path))?;
    ensure!(found.kind == FileKind::File, "{} is not a regular file", path.display());
    let is_readable_by_others = found.mode & 0o044 != 0;
    let is_readable_as_owner = found.mode & 0o400 != 0 && found.owner.0 == fs::user();
    // Opening is another request, so it is left to the few files that it may tell something of.
    if found.bytes == 0 || !(is_readable_by_others || is_readable_as_owner) {
        let file = fs::File::open(path).with_context(|| unreadable(path))?;
        let hides_size = found.bytes == 0 && file.read_at(&mut [0], 0).is_ok_and(|read| read > 0);
        ensure!(!hides_size, "{} does not tell its size: copy it to a plain file", path.display());
    }
    Ok(found)
}

fn date_of(nanoseconds: i64) -> SystemTime {
    UNIX_EPOCH + Duration::from_nanos(nanoseconds.max(0) as u64)
}

impl From<&std::fs::Metadata> for FileStamp {
    fn from(metadata: &std::fs::Metadata) -> Self {
        Metadata::from(metadata).into()
    }
}

impl From<Metadata> for FileStamp {
    fn from(Metadata { bytes, modified, identity: (inode, changed_ns), .. }: Metadata) -> Self {
        let nanoseconds = |time: Duration| i64::try_from(time.as_nanos()).unwrap_or(i64::MAX);
        let since_1970 = modified.duration_since(UNIX_EPOCH).map(nanoseconds);
        let modified_ns = since_1970.unwrap_or_else(|it| -nanoseconds(it.duration()));
        Self { bytes, modified_ns, changed_ns, inode }
    }
}

/// Its size and its date.
impl fmt::Display for FileStamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let modified = humantime::format_rfc3339_nanos(self.modified());
        write!(f, "{} bytes, modified {modified}", self.bytes)
    }
}
