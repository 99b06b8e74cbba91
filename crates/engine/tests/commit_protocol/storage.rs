//! The shared file system, as a value.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
};

pub const STATE: &str = "/state";
pub const LOG: &str = "/state/log";
pub const STAGING_AREA: &str = "/state/out";
pub const OUTPUT: &str = "/output";

/// Every name, with its bytes unless it is a folder.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Storage(BTreeMap<PathBuf, Option<Bytes>>);

pub type Bytes = Arc<[u8]>;

/// What a link does to a name that is taken.
#[derive(Clone, Copy, PartialEq)]
pub enum Links {
    Exclusive,
    Overwriting,
}

/// One atomic request.
#[derive(Clone, Debug, PartialEq)]
pub enum Call {
    Read(PathBuf),
    List(PathBuf),
    Write(PathBuf, Bytes),
    CreateFolder(PathBuf),
    Remove(PathBuf),
    Rename(PathBuf, PathBuf),
    Link(PathBuf, PathBuf),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Reply {
    Done,
    File(Bytes),
    Folder(Vec<OsString>),
    Failed(ErrorKind),
}

impl Storage {
    pub fn new() -> Self {
        Self(["/", STATE, LOG, STAGING_AREA].map(|folder| (folder.into(), None)).into())
    }

    pub fn has(&self, path: &Path) -> bool {
        self.0.contains_key(path)
    }

    pub fn file(&self, path: &Path) -> Option<&Bytes> {
        self.0.get(path)?.as_ref()
    }

    /// Whether no other host's call can change this one's reply, or be changed by it. Such a call
    /// need not be interleaved with anything.
    pub fn is_independent(&self, call: &Call) -> bool {
        let is_draft = |path: &Path| path.starts_with(LOG) && name_starts_with_dot(path);
        match call {
            // A record never changes. If one did, an invariant would fail at once.
            Call::Read(path) if path.starts_with(LOG) && self.has(path) => true,
            Call::Read(path) | Call::List(path) if path == Path::new(STATE) => true,
            Call::Read(path) | Call::CreateFolder(path) if path == Path::new("/") => true,
            Call::Read(path) | Call::Write(path, _) | Call::Remove(path) if is_draft(path) => true,
            Call::CreateFolder(path) if path == Path::new(LOG) || path == Path::new(STATE) => true,
            call => !is_modelled(call.path()),
        }
    }

    pub fn apply(&mut self, call: &Call, links: Links) -> Reply {
        let has_parent = |path: &Path| path.parent().is_some_and(|parent| self.has(parent));
        match call {
            Call::Read(path) => match self.0.get(path) {
                Some(Some(bytes)) => Reply::File(bytes.clone()),
                Some(None) => Reply::Folder(Vec::new()),
                None => Reply::Failed(ErrorKind::NotFound),
            },
            Call::List(path) if self.has(path) => Reply::Folder(self.names_in(path)),
            Call::List(_) => Reply::Failed(ErrorKind::NotFound),
            // The report and the like are written to no effect.
            _ if !is_modelled(call.path()) => Reply::Done,
            Call::CreateFolder(path) if self.has(path) => Reply::Failed(ErrorKind::AlreadyExists),
            Call::CreateFolder(path) | Call::Write(path, _) if !has_parent(path) => {
                Reply::Failed(ErrorKind::NotFound)
            }
            Call::Remove(path) | Call::Rename(path, _) | Call::Link(path, _) if !self.has(path) => {
                Reply::Failed(ErrorKind::NotFound)
            }
            Call::Remove(path) | Call::Rename(_, path) if !self.names_in(path).is_empty() => {
                Reply::Failed(ErrorKind::DirectoryNotEmpty)
            }
            Call::Link(_, to) if self.has(to) && links == Links::Exclusive => {
                Reply::Failed(ErrorKind::AlreadyExists)
            }
            change => {
                self.change(change);
                Reply::Done
            }
        }
    }

    fn change(&mut self, call: &Call) {
        match call {
            Call::Read(_) | Call::List(_) => {}
            Call::CreateFolder(path) => drop(self.0.insert(path.clone(), None)),
            Call::Write(path, bytes) => drop(self.0.insert(path.clone(), Some(bytes.clone()))),
            Call::Remove(path) => drop(self.0.remove(path)),
            Call::Link(from, to) => drop(self.0.insert(to.clone(), self.0[from].clone())),
            Call::Rename(from, to) => {
                let moved: Vec<_> =
                    self.0.extract_if(.., |path, _| path.starts_with(from)).collect();
                let renamed = |path: PathBuf| {
                    to.iter().chain(path.iter().skip(from.iter().count())).collect()
                };
                self.0.extend(moved.into_iter().map(|(path, bytes)| (renamed(path), bytes)));
            }
        }
    }

    fn names_in(&self, folder: &Path) -> Vec<OsString> {
        let children = self.0.keys().filter(|path| path.parent() == Some(folder));
        children.filter_map(|path| Some(path.file_name()?.to_owned())).collect()
    }
}

impl Call {
    pub fn path(&self) -> &Path {
        let (Self::Read(path)
        | Self::List(path)
        | Self::Write(path, _)
        | Self::CreateFolder(path)
        | Self::Remove(path)
        | Self::Rename(path, _)
        | Self::Link(path, _)) = self;
        path
    }
}

fn is_modelled(path: &Path) -> bool {
    path == Path::new("/") || [LOG, STAGING_AREA, OUTPUT].iter().any(|root| path.starts_with(root))
}

fn name_starts_with_dot(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
}
