//! What a user's own code has used, as a watcher has seen it.
//!
//! A job that runs such code gives each attempt's uses to [`Context::note_uses`](crate::Context::note_uses).
//! The engine keeps one table of them for the whole job, and holds every attempt, every host and every
//! launch to one version of each path.

#![allow(clippy::disallowed_methods, reason = "it looks at the files of real processes")]

pub mod portable;
mod question;
pub mod temporary_folders;

use std::{
    collections::BTreeMap,
    ffi::{OsStr, OsString},
    fmt, fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context as _, Result};
use serde::{Deserialize, Serialize};

pub use self::question::Question;
use crate::{Environment, FileStamp, Receipt, Trust, VariableNames, Verdict};

/// What the engine must know of a job that runs a user's own code.
#[derive(Clone, Debug, Default)]
pub struct Watching {
    /// Without this, the user has vouched for all paths, and earlier launches' tables are dropped.
    pub is_watched: bool,
    /// This process's environment, if the engine is to freeze it. See
    /// [`Context::environment`](crate::Context::environment).
    pub environment: Option<Environment>,
    /// Which of its variables may differ.
    pub variables: VariableNames,
    /// The words of its commands that a shell may expand to names in the working folder, such as `*.sh`.
    pub patterns: Vec<String>,
    /// Whether a finished job is refused once something that it has used has changed.
    pub checks_finished: bool,
}

/// How much of a path is compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// All hosts see the same there.
    Shared,
    /// Each host may have its own, as in `/tmp`. What tasks read there must be the same, but it may be gone
    /// once they no longer need it.
    Local,
    /// It may differ.
    Excused,
}

/// One version of one path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Use {
    /// It is relative to the working folder, if it was named so. It may be a [`portable`] name.
    #[serde(with = "any_path")]
    pub path: PathBuf,
    /// What was found there.
    pub version: Version,
}

/// What a process has found at a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Version {
    /// Nothing.
    Absent,
    /// The user may not look there.
    Forbidden,
    /// A folder, whatever it holds.
    Folder,
    /// A pipe, a socket or a device.
    Special,
    /// A regular file.
    File {
        /// It is for all of the file, and has a checksum unless that would have cost too much.
        receipt: Receipt,
        /// Without this it was only looked at, which shows no more than its size and date.
        is_read: bool,
    },
    /// The names in a folder.
    Listing(BTreeMap<OsString, EntryKind>),
    /// Where a symbolic link leads.
    Link(OsString),
    /// A file that a task has written. Only d638dbd3 and earlier releases, which had no fence, have stored this.
    Made {
        /// The size that it was left with.
        bytes: u64,
        /// All that it held, if the process has begun it and closed it.
        #[serde(default)]
        content: Option<Receipt>,
    },
    /// A file that has been edited during an attempt, and then restored. Nobody knows what has been read of it, so it
    /// differs from every other use.
    Updated,
    /// Something that is not a symbolic link.
    NoLink,
    /// The answer to a question about its mode or attributes, in words.
    Answer(Question, String),
    /// A version that need not be there any more, such as the absence of a file in a host's own
    /// folder. Only another use can contradict it.
    Former(Box<Self>),
    /// A file that a task has written and then read. Only the same releases have stored this.
    ReadBack(Receipt),
}

/// What a listing says of a name, which is all that `find -type` goes by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// A regular file.
    File,
    /// A folder.
    Folder,
    /// A symbolic link.
    Link,
    /// A pipe, a socket or a device.
    Special,
}

/// A path has one version for each of these.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Aspect {
    /// What it leads to.
    Target,
    /// See [`Version::Listing`].
    Listing,
    /// See [`Version::Link`].
    Link,
    /// See [`Version::Answer`].
    Answer(Question),
}

/// What a process is about to do to a path, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Change {
    /// It opens a file for reading and writing, and may well only read it, as SQLite does.
    Update,
    /// It appends to a file, or makes a folder or a link.
    Append,
    /// It opens a file for writing without emptying it, and may well write nothing, as `touch` does.
    WriteInPlace,
    /// It writes or replaces a file.
    Write,
    /// It removes it, or renames it away.
    Remove,
}

/// The engine's side of a node's [`Context`](crate::Context), for a job that is [`Watching`].
#[doc(hidden)]
pub trait UseTable: Send + Sync {
    fn note_uses(&self, uses: Vec<Use>, is_of_reducer: bool) -> Result<()>;
    fn note_first_looks(&self, uses: Vec<Use>) -> Result<()>;
    fn footprint(&self, uses: Vec<Use>, is_private: &dyn Fn(&OsStr) -> bool) -> Result<Vec<u8>>;
    fn retrace(&self, footprint: &[u8]) -> Result<Result<Vec<Use>, String>>;
    fn first_listing(&self, folder: &Path) -> Result<Option<temporary_folders::Names>>;
    fn environment(&self) -> Result<Option<Arc<Environment>>>;
}

impl Change {
    /// Without this, only a look afterwards tells whether the path has changed.
    pub fn is_sure(self) -> bool {
        !matches!(self, Self::Update | Self::WriteInPlace)
    }
}

impl Use {
    /// What is at its path now, in the same [`Aspect`]. A file is read only if it is in doubt.
    pub fn now(&self, trust: &Trust) -> Result<Version> {
        let path = &Path::new(".").join(portable::path_of(&self.path));
        let now = match self.version.aspect() {
            Aspect::Listing => return Version::of_listing(path),
            Aspect::Link => return Version::of_link(path),
            Aspect::Answer(question) => return Version::of_answer(path, question),
            Aspect::Target => Version::of(path)?,
        };
        let found = self.version.as_found();
        let (&Version::File { receipt: was, is_read }, Some(stamp)) = (found, now.stamp()) else {
            return Ok(now);
        };
        if let Some(receipt) = portable::receipt_of(&self.path, stamp)? {
            return Ok(Version::File { receipt, is_read });
        }
        let needs_sum = match trust.verdict(path, was.stamp, stamp) {
            Verdict::Stands if was.stamp == stamp || !trust.assumes(path) => {
                return Ok(found.clone());
            }
            verdict => verdict != Verdict::Changed && was.sum.is_some(),
        };
        let receipt = if needs_sum { Receipt::of_file(path)? } else { Receipt::without_sum(stamp) };
        Ok(Version::File { receipt, is_read })
    }

    /// How another version of its path differs, if it does, in words that can follow the path. The names
    /// in a folder that are not `of_note` make no difference.
    pub fn difference(
        &self,
        now: &Version,
        trust: &Trust,
        of_note: &mut dyn FnMut(&Path) -> bool,
    ) -> Option<String> {
        let (was, now) = (self.version.as_found(), now.as_found());
        let is_nothing =
            |it: &Version| *it == Version::Absent || it.stamp().is_some_and(|it| it.bytes == 0);
        match (was, now) {
            // Version 0.2.0 has stored empty ones.
            _ if Version::is_of_database_log(&self.path) && is_nothing(was) && is_nothing(now) => {
                None
            }
            (Version::Updated, _) | (_, Version::Updated) => {
                Some("was written while a task had it open for reading".into())
            }
            _ if was == now => None,
            (Version::Answer(Question::ModeAndOwner, _), Version::Answer(..)) => (!trust.dates)
                .then(|| {
                    format!(
                        "was {was}, and is now {now} (if no task goes by that, give --trust-dates)"
                    )
                }),
            (Version::Listing(old), Version::Listing(new)) => {
                let names = old.keys().chain(new.keys()).filter(|&it| old.get(it) != new.get(it));
                let counts = |name: &&OsString| !Version::is_of_database_log(name.as_ref());
                let name = names.filter(counts).find(|name| of_note(&self.path.join(name)))?;
                let how = match (old.contains_key(name), new.contains_key(name)) {
                    (true, true) => "has another type of file as",
                    (true, false) => "no longer has",
                    (false, _) => "now has",
                };
                Some(format!("{how} the entry {}", name.display()))
            }
            (
                Version::File { receipt: old, is_read },
                Version::File { receipt: new, is_read: now_read },
            ) => {
                let is_like = old.stamp.is_like(new.stamp);
                match (old.sum.zip(new.sum), trust.verdict(&self.path, old.stamp, new.stamp)) {
                    (Some((old, new)), _) if old == new => None,
                    (Some(_), _) if is_like => {
                        Some("has other content, though its old size and date".into())
                    }
                    (None, Verdict::Stands) => None,
                    (None, _) if is_like => (*is_read && *now_read).then(|| {
                        "may have been edited: it has a new change time, and is too large for a \
                         checksum (if it is unchanged, give --trust-dates)"
                            .into()
                    }),
                    _ => Some(format!("was {was}, and is now {now}")),
                }
            }
            _ => Some(format!("was {was}, and is now {now}")),
        }
    }

    /// Whether it is a listing of the working folder of which any name may have gone into the answer. That has
    /// the path `.`, where an import's or a known pattern's has the empty one.
    pub fn is_full_listing(&self) -> bool {
        self.path == Path::new(".")
    }

    /// Its path, for people.
    pub fn name(&self) -> impl fmt::Display {
        match self.path.as_os_str().is_empty() || self.is_full_listing() {
            true => "the working folder".into(),
            false => portable::path_of(&self.path).display().to_string(),
        }
    }
}

impl Version {
    /// What a path leads to. A file is not read, and gets no checksum.
    pub fn of(path: &Path) -> Result<Self> {
        logstep_io::fs::revalidate(path);
        Self::found(path, fs::metadata(path), |found| match found.file_type() {
            _ if found.len() == 0 && Self::is_of_database_log(path) => Self::Absent,
            kind if kind.is_dir() => Self::Folder,
            kind if kind.is_file() => {
                Self::File { receipt: Receipt::without_sum((&found).into()), is_read: false }
            }
            _ => Self::Special,
        })
    }

    /// Whether a path is named as SQLite's write-ahead log is. Mere readers make an empty one, and remove
    /// it again, so that is as good as none.
    pub fn is_of_database_log(path: &Path) -> bool {
        path.as_os_str().as_encoded_bytes().ends_with(b"-wal")
    }

    /// Whether a path is named as a shared library is.
    pub fn is_of_library(path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with("lib") && (name.ends_with(".so") || name.contains(".so."))
    }

    /// The names in a folder, or else what is in its place.
    pub fn of_listing(path: &Path) -> Result<Self> {
        let describe = |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            let kind = match entry.file_type()? {
                kind if kind.is_file() => EntryKind::File,
                kind if kind.is_dir() => EntryKind::Folder,
                kind if kind.is_symlink() => EntryKind::Link,
                _ => EntryKind::Special,
            };
            Ok((entry.file_name(), kind))
        };
        // Where listings have no types, an entry may go before it is looked at.
        let is_there =
            |it: &io::Result<_>| !it.as_ref().is_err_and(|it| it.kind() == ErrorKind::NotFound);
        logstep_io::fs::revalidate(path);
        let names = fs::read_dir(path).and_then(|it| it.map(describe).filter(is_there).collect());
        Self::found(path, names, Self::Listing)
    }

    /// Where a link leads, if it is one.
    pub fn of_link(path: &Path) -> Result<Self> {
        match fs::read_link(path) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(Self::NoLink),
            link => Self::found(path, link, |target| Self::Link(target.into())),
        }
    }

    /// The answer to a question, or else why there is none.
    pub fn of_answer(path: &Path, question: Question) -> Result<Self> {
        Self::found(path, question.ask(path), |answer| Self::Answer(question, answer))
    }

    fn found<T>(
        path: &Path,
        found: io::Result<T>,
        version: impl FnOnce(T) -> Self,
    ) -> Result<Self> {
        use ErrorKind::{InvalidFilename, NotADirectory, NotFound, PermissionDenied};
        const ELOOP: i32 = 40;
        match found {
            Err(error)
                if matches!(error.kind(), NotFound | NotADirectory | InvalidFilename)
                    || error.raw_os_error() == Some(ELOOP) =>
            {
                Ok(Self::Absent)
            }
            Err(error) if error.kind() == PermissionDenied => Ok(Self::Forbidden),
            found => found.map(version).with_context(|| format!("cannot read {}", path.display())),
        }
    }

    /// What the process has found, whether or not that must still be there.
    pub fn as_found(&self) -> &Self {
        if let Self::Former(version) = self { version.as_found() } else { self }
    }

    /// The same as a [former](Self::Former) one.
    #[must_use]
    pub fn into_former(self) -> Self {
        if matches!(self, Self::Former(_)) { self } else { Self::Former(self.into()) }
    }

    /// Whether the process has read a file's content.
    pub fn is_read(&self) -> bool {
        matches!(*self.as_found(), Self::File { is_read: true, .. } | Self::Updated)
    }

    /// That of a file.
    pub fn stamp(&self) -> Option<FileStamp> {
        if let Self::File { receipt, .. } = self { Some(receipt.stamp) } else { None }
    }

    /// Which question about its path it answers.
    pub fn aspect(&self) -> Aspect {
        match self {
            Self::Listing(_) => Aspect::Listing,
            Self::Link(_) | Self::NoLink => Aspect::Link,
            Self::Answer(question, _) => Aspect::Answer(question.clone()),
            Self::Former(version) => version.aspect(),
            _ => Aspect::Target,
        }
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Absent => write!(f, "absent"),
            Self::Forbidden => write!(f, "out of this user's reach"),
            Self::Folder | Self::Listing(_) => write!(f, "a folder"),
            Self::Special => write!(f, "a pipe, a socket or a device"),
            Self::File { receipt, .. } | Self::ReadBack(receipt) => write!(f, "{}", receipt.stamp),
            Self::Former(version) => version.fmt(f),
            Self::Link(target) => write!(f, "a link to {}", target.display()),
            Self::Made { bytes, .. } => write!(f, "written by a task, with {bytes} bytes"),
            Self::NoLink => write!(f, "no link"),
            Self::Answer(_, answer) => write!(f, "{answer}"),
            Self::Updated => write!(f, "being changed"),
        }
    }
}

/// Serde takes only paths that are UTF-8.
mod any_path {
    use super::*;

    pub fn serialize<S: serde::Serializer>(path: &Path, to: S) -> Result<S::Ok, S::Error> {
        path.as_os_str().serialize(to)
    }

    pub fn deserialize<'a, D: serde::Deserializer<'a>>(from: D) -> Result<PathBuf, D::Error> {
        OsString::deserialize(from).map(PathBuf::from)
    }
}
