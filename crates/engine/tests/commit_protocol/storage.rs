//! The shared file system, as a value.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fmt,
    io::ErrorKind,
    ops::Bound,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use logstep_store::run::MARKER;

use crate::invariants::Claim;

pub const STATE: &str = "/state";
pub const LISTINGS: &str = "/state/listings";
pub const LOG: &str = "/state/log";
pub const PLANS: &str = "/state/plans";
pub const STAGING_AREA: &str = "/state/out";
pub const OUTPUT: &str = "/output";

/// The folders that a job deletes its work from.
pub const WORK: [&str; 3] = ["/state/manifests", STAGING_AREA, "/state/runs"];

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Storage {
    /// Every name, with its bytes unless it is a folder.
    names: BTreeMap<Arc<Path>, Option<Bytes>>,
    /// The dates of the seals for which a host has begun to delete the work.
    clean_ups: BTreeSet<Duration>,
    /// The hosts' dates at which a part got its name back from a withdrawn folder. Without them,
    /// storage would be as before once that name is deleted again, and the search would take it
    /// that a name can come and go any number of times.
    recoveries: BTreeSet<Duration>,
}

pub type Bytes = Arc<[u8]>;

/// What a link does to a name that is taken.
#[derive(Clone, Copy, PartialEq)]
pub enum Links {
    Exclusive,
    Overwriting,
}

/// One atomic request to storage, or a remark for the explorer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Call {
    Read(PathBuf),
    List(PathBuf),
    Create(PathBuf),
    /// To a file that is open. It has no effect if the name has been deleted since.
    Write(PathBuf, Bytes),
    CreateFolder(PathBuf),
    /// Deletes a name with all below it. The engine heeds no failure of a deletion, so none fails.
    Remove(PathBuf),
    RemoveIfEmpty(PathBuf),
    Rename(PathBuf, PathBuf),
    /// With the caller's date, which tells its epoch.
    Link(PathBuf, PathBuf, Duration),
    /// Links a record's draft, which has these bytes.
    Append(PathBuf, Bytes),

    Claim(Claim),
    /// The spare of this record gets these bytes. They must be the record's, so storage need not hold them.
    Spare(PathBuf, Bytes),
    /// See [`machine::checkpoint`](crate::machine::checkpoint).
    Checkpoint(String),
    /// The calls from here to [`Call::Forget`] are those of a thread that hands nothing back.
    Detach,
    Forget,
    /// The host has succeeded, and has only the work left to delete. Its date is that of its seal.
    /// Fails if another host is at that.
    CleanUp(Duration),
    /// As a checkpoint, within that clean-up.
    Clearing(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Reply {
    Done,
    File(Bytes),
    Folder(Vec<OsString>),
    Failed(ErrorKind),
}

impl Call {
    pub fn looks_for_receipt(&self) -> bool {
        matches!(self, Self::Read(path) if path.extension().is_some_and(|it| it == "published"))
    }
}

impl Storage {
    pub fn new() -> Self {
        let folders = ["/", STATE, LISTINGS].map(|folder| (Path::new(folder).into(), None));
        let mut names = BTreeMap::from(folders);
        names.insert(Path::new(LISTINGS).join(MARKER).into(), None);
        Self { names, clean_ups: BTreeSet::new(), recoveries: BTreeSet::new() }
    }

    pub fn has(&self, path: &Path) -> bool {
        self.names.contains_key(path)
    }

    pub fn file(&self, path: &Path) -> Option<&Bytes> {
        self.names.get(path)?.as_ref()
    }

    /// The files of the log.
    pub fn records(&self) -> Vec<Bytes> {
        self.below(LOG.as_ref()).filter_map(|path| self.file(path).cloned()).collect()
    }

    /// Whether no other host's call can change this one's reply, or be changed by it. Such a call
    /// need not be interleaved with anything. Fewer are if a host `overwrites`.
    pub fn is_independent(&self, call: &Call, overwrites: bool) -> bool {
        let is_work = |path: &Path| WORK.iter().any(|folder| path.starts_with(folder));
        match call {
            // Any host may leave the receipt for the output.
            Call::Read(path) if call.looks_for_receipt() => self.has(path),
            // Records never change. Without `--overwrite` nor does the output, or the log once there
            // is an output. If one did, an invariant would fail at once.
            Call::Read(path) if path.starts_with(LOG) && self.has(path) => true,
            Call::Read(path) | Call::List(path) if self.has(OUTPUT.as_ref()) && !overwrites => {
                !is_work(path)
            }
            Call::Read(path) | Call::List(path) => {
                !(is_work(path) || path.starts_with(LOG) || path.starts_with(OUTPUT))
                    && *call != Call::List("/".into())
            }
            Call::CreateFolder(path) => !is_work(path) && self.has(path),
            Call::Claim(_)
            | Call::Spare(..)
            | Call::Checkpoint(_)
            | Call::Clearing(_)
            | Call::Detach
            | Call::Forget => true,
            _ => false,
        }
    }

    pub fn apply(&mut self, call: &Call, links: Links) -> Reply {
        self.reply(call, links).unwrap_or_else(|| {
            self.change(call);
            Reply::Done
        })
    }

    /// Gives nothing if the call succeeds, and changes something.
    pub fn reply(&self, call: &Call, links: Links) -> Option<Reply> {
        let has_parent = |path: &Path| path.parent().is_some_and(|parent| self.has(parent));
        let is_empty = |path| self.below(path).next().is_none();
        let missing = Reply::Failed(ErrorKind::NotFound);
        Some(match call {
            Call::Read(path) => match self.names.get(&**path) {
                Some(Some(bytes)) => Reply::File(bytes.clone()),
                Some(None) => Reply::Folder(Vec::new()),
                None => missing,
            },
            Call::List(path) if self.has(path) => Reply::Folder(self.names_in(path)),
            Call::List(_) => missing,
            Call::CreateFolder(path) if self.has(path) => Reply::Failed(ErrorKind::AlreadyExists),
            Call::Create(path) if self.has(path) => Reply::Done,
            Call::CreateFolder(path) | Call::Create(path) | Call::Link(_, path, _)
                if !has_parent(path) =>
            {
                missing
            }
            Call::Write(path, _) | Call::Remove(path) if !self.has(path) => Reply::Done,
            Call::RemoveIfEmpty(path) if !self.has(path) || !is_empty(path) => Reply::Done,
            Call::Rename(path, _) | Call::Link(path, ..) if !self.has(path) => missing,
            Call::Rename(_, path) if !is_empty(path) => Reply::Failed(ErrorKind::DirectoryNotEmpty),
            Call::Link(_, to, _) | Call::Append(to, _)
                if self.has(to) && links == Links::Exclusive =>
            {
                Reply::Failed(ErrorKind::AlreadyExists)
            }
            Call::CleanUp(date) if self.clean_ups.contains(date) => {
                Reply::Failed(ErrorKind::AlreadyExists)
            }
            Call::Claim(_)
            | Call::Spare(..)
            | Call::Checkpoint(_)
            | Call::Clearing(_)
            | Call::Detach
            | Call::Forget => Reply::Done,
            _ => return None,
        })
    }

    fn change(&mut self, call: &Call) {
        let names = &mut self.names;
        match call {
            Call::CreateFolder(path) => drop(names.insert((**path).into(), None)),
            Call::Create(path) => drop(names.insert((**path).into(), Some(Bytes::default()))),
            Call::Write(path, bytes) | Call::Append(path, bytes) => {
                names.insert((**path).into(), Some(bytes.clone()));
            }
            Call::Remove(path) | Call::RemoveIfEmpty(path) => {
                names.retain(|name, _| !name.starts_with(path));
            }
            Call::Link(from, to, date) => {
                names.insert((**to).into(), names[&**from].clone());
                self.recoveries
                    .extend(to.extension().is_some_and(|it| it == "part").then_some(date));
            }
            Call::Rename(from, to) => {
                let moved: Vec<_> =
                    names.extract_if(.., |path, _| path.starts_with(from)).collect();
                let renamed = |path: &Path| -> PathBuf {
                    to.iter().chain(path.iter().skip(from.iter().count())).collect()
                };
                names.extend(moved.into_iter().map(|(path, bytes)| (renamed(&path).into(), bytes)));
            }
            Call::CleanUp(date) => drop(self.clean_ups.insert(*date)),
            _ => unreachable!("{call:?} changes nothing"),
        }
    }

    fn below<'a>(&'a self, folder: &'a Path) -> impl Iterator<Item = &'a Path> {
        let after = self.names.range::<Path, _>((Bound::Excluded(folder), Bound::Unbounded));
        after.map(|(path, _)| &**path).take_while(move |path| path.starts_with(folder))
    }

    fn names_in(&self, folder: &Path) -> Vec<OsString> {
        let children = self.below(folder).filter(|path| path.parent() == Some(folder));
        children.filter_map(|path| Some(path.file_name()?.to_owned())).collect()
    }
}

impl fmt::Display for Storage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut names = self.names.keys().filter(|path| !path.starts_with(PLANS));
        names.try_for_each(|path| writeln!(f, "{}", path.display()))
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Write(path, _) => write!(f, "Write({path:?})"),
            Self::Append(path, _) => write!(f, "Append({path:?})"),
            Self::Spare(path, _) => write!(f, "Spare({path:?})"),
            Self::Checkpoint(state) => write!(f, "Checkpoint({state:.80})"),
            call => write!(f, "{call:?}"),
        }
    }
}

pub fn is_modelled(path: &Path) -> bool {
    WORK.iter().chain(&[LOG, PLANS, OUTPUT]).any(|root| path.starts_with(root))
}

pub fn is_draft(path: &Path) -> bool {
    path.starts_with(LOG)
        && path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
}
