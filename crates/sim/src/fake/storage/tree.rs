//! The file server's files and folders, and what a crash leaves of them.

use std::{
    collections::BTreeMap,
    ffi::{OsStr, OsString},
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use logstep_io::traits::{FileKind, Metadata, MountId};

use crate::{chance, executor, fake::machines::MachineId};

/// Numbers the files and folders. A number is never used twice.
pub type Inode = usize;

pub const ROOT: Inode = 0;

/// The mount of the file server.
pub const SHARED: MountId = MountId(0);

/// One name in one folder.
pub type Entry = (Inode, OsString);

pub struct Tree {
    nodes: Vec<Node>,
    /// The calls that changed names and are not durable, oldest first. Each is lost whole or not at all.
    unsynced_names: Vec<Vec<Change>>,
}

pub struct Node {
    pub content: Content,
    pub mode: u32,
    /// [`SHARED`], unless it lies in a folder of one machine's own.
    pub mount: MountId,
    pub creator: Option<MachineId>,
    /// How often a crash has taken some of its bytes.
    pub losses: u32,
    /// An input's inode number and change time. Other files have none.
    pub identity: (u64, i64),
    modified: SystemTime,
    /// A later date, and when it will show.
    late_date: Option<(SystemTime, Duration)>,
    unsynced: Vec<(MachineId, Range<usize>)>,
}

#[derive(Clone)]
pub enum Content {
    File(Vec<u8>),
    Folder(BTreeMap<OsString, Inode>),
    Symlink(PathBuf),
}

struct Change {
    entry: Entry,
    old: Option<Inode>,
    new: Option<Inode>,
}

/// The date by the file server's clock.
pub fn server_date() -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(1_800_000_000) + executor::now()
}

impl Default for Tree {
    fn default() -> Self {
        let mut tree = Self { nodes: Vec::new(), unsynced_names: Vec::new() };
        tree.add(Content::Folder(BTreeMap::new()), 0o755, SHARED);
        tree
    }
}

impl Tree {
    /// Makes a file or a folder that has no name yet.
    pub fn add(&mut self, content: Content, mode: u32, mount: MountId) -> Inode {
        let (modified, late_date, unsynced) = (server_date(), None, Vec::new());
        self.nodes.push(Node {
            content,
            mode,
            mount,
            creator: None,
            losses: 0,
            identity: (0, 0),
            modified,
            late_date,
            unsynced,
        });
        self.nodes.len() - 1
    }

    /// Makes a durable copy of a file or a folder, which has no name yet.
    pub fn copy(&mut self, inode: Inode, mount: MountId) -> Inode {
        let content = match self.nodes[inode].content.clone() {
            Content::Folder(names) => Content::Folder(
                names.into_iter().map(|(name, it)| (name, self.copy(it, mount))).collect(),
            ),
            other => other,
        };
        self.add(content, self.nodes[inode].mode, mount)
    }

    /// A number for a new mount.
    pub fn next_mount(&self) -> MountId {
        MountId(self.nodes.len() as u64)
    }

    pub fn node(&mut self, inode: Inode) -> &mut Node {
        &mut self.nodes[inode]
    }

    pub fn names(&self, folder: Inode) -> io::Result<&BTreeMap<OsString, Inode>> {
        match &self.nodes[folder].content {
            Content::Folder(names) => Ok(names),
            _ => Err(ErrorKind::NotADirectory.into()),
        }
    }

    pub fn get(&self, folder: Inode, name: &OsStr) -> Option<Inode> {
        self.names(folder).ok()?.get(name).copied()
    }

    /// Whether a folder is `top`, or lies below it.
    pub fn is_within(&self, folder: Inode, top: Inode) -> bool {
        let below = |names: &BTreeMap<_, _>| names.values().any(|&it| self.is_within(folder, it));
        folder == top || self.names(top).is_ok_and(below)
    }

    /// What a path leads to in truth.
    pub fn find(&self, path: &Path) -> Option<Inode> {
        path.iter().skip(1).try_fold(ROOT, |folder, name| self.get(folder, name))
    }

    /// Every file at or below a path.
    pub fn files(&self, path: &Path) -> Vec<(PathBuf, Inode)> {
        self.files_among(path, &|_| true)
    }

    /// Those of them that are `wanted`.
    pub fn files_among(
        &self,
        path: &Path,
        wanted: &dyn Fn(Inode) -> bool,
    ) -> Vec<(PathBuf, Inode)> {
        let Some(inode) = self.find(path) else { return Vec::new() };
        match &self.nodes[inode].content {
            Content::File(_) if wanted(inode) => vec![(path.to_owned(), inode)],
            Content::Folder(names) => names
                .iter()
                .filter(|&(_, &it)| {
                    wanted(it) || matches!(self.nodes[it].content, Content::Folder(_))
                })
                .flat_map(|(name, _)| self.files_among(&path.join(name), wanted))
                .collect(),
            _ => Vec::new(),
        }
    }

    /// Sets or removes some names, at one stroke.
    pub fn set_names(&mut self, names: impl IntoIterator<Item = (Entry, Option<Inode>)>) {
        let change = |(entry, new)| Change { old: self.put(&entry, new), entry, new };
        let changes = names.into_iter().map(change).collect();
        self.unsynced_names.push(changes);
    }

    /// Makes a folder's names durable, or the bytes that one machine has written to a file.
    ///
    /// What it has written over is gone for good, whoever wrote that.
    pub fn sync(&mut self, inode: Inode, machine: MachineId) {
        let unsynced = &mut self.nodes[inode].unsynced;
        for (writer, bytes) in std::mem::take(unsynced) {
            if writer == machine {
                unsynced.retain(|(_, old)| old.start < bytes.start || bytes.end < old.end);
            } else {
                unsynced.push((writer, bytes));
            }
        }
        self.unsynced_names.retain(|call| call.iter().all(|change| change.entry.0 != inode));
    }

    /// The bytes of a file that have not been synced, unless a name on the way to it has not.
    pub fn bytes_at_risk(&self, path: &Path) -> Option<Vec<Range<usize>>> {
        let step = |folder, name: &OsStr| {
            let mut changes = self.unsynced_names.iter().flatten();
            self.get(folder, name)
                .filter(|_| changes.all(|it| it.entry.0 != folder || it.entry.1 != name))
        };
        let file = &self.nodes[path.iter().skip(1).try_fold(ROOT, step)?];
        Some(file.unsynced.iter().map(|(_, bytes)| bytes.clone()).collect())
    }

    /// Loses most of the bytes that were not synced.
    pub fn lose_unsynced_bytes(&mut self) {
        for node in &mut self.nodes {
            let Content::File(bytes) = &mut node.content else { continue };
            for (_, lost) in node.unsynced.drain(..).rev().filter(|_| !chance::one_in(4)) {
                node.losses += 1;
                match bytes.get_mut(lost.start..lost.end + 1) {
                    Some(within) => within[..lost.len()].fill(0),
                    None => bytes.truncate(lost.start),
                }
            }
        }
    }

    /// Undoes most of the changes to names that were not synced, in no particular order.
    pub fn lose_unsynced_names(&mut self) {
        while let Some(call) = self.unsynced_names.pop() {
            let stands = |Change { entry, new, .. }: &Change| self.get(entry.0, &entry.1) == *new;
            if call.iter().all(stands) && !chance::one_in(4) {
                call.iter().for_each(|change| _ = self.put(&change.entry, change.old));
            }
        }
    }

    fn put(&mut self, (folder, name): &Entry, inode: Option<Inode>) -> Option<Inode> {
        let folder = &mut self.nodes[*folder];
        folder.modified = server_date();
        let Content::Folder(names) = &mut folder.content else { return None };
        match inode {
            Some(inode) => names.insert(name.clone(), inode),
            None => names.remove(name),
        }
    }
}

impl Node {
    pub fn bytes(&mut self) -> io::Result<&mut Vec<u8>> {
        match &mut self.content {
            Content::File(bytes) => Ok(bytes),
            _ => Err(ErrorKind::IsADirectory.into()),
        }
    }

    pub fn write(&mut self, machine: MachineId, offset: usize, new: &[u8]) -> io::Result<()> {
        let (bytes, span) = (self.bytes()?, offset..offset + new.len());
        bytes.resize(bytes.len().max(span.end), 0);
        bytes[span.clone()].copy_from_slice(new);
        self.unsynced.push((machine, span));
        Ok(())
    }

    /// Moves the date to now, which shows only after `lag`.
    pub fn touch(&mut self, lag: Duration) {
        self.modified = self.metadata().modified;
        let shows = self.late_date.map(|(_, shows)| shows).filter(|&at| at > executor::now());
        self.late_date = Some((server_date(), shows.unwrap_or(executor::now() + lag)));
    }

    pub fn set_modified(&mut self, date: SystemTime) {
        (self.modified, self.late_date) = (date, None);
    }

    pub fn metadata(&self) -> Metadata {
        let (kind, bytes) = match &self.content {
            Content::File(bytes) => (FileKind::File, bytes.len() as u64),
            Content::Folder(_) => (FileKind::Folder, 0),
            Content::Symlink(_) => (FileKind::Other, 0),
        };
        let shown = self.late_date.filter(|(_, shows)| *shows <= executor::now());
        let modified = shown.map_or(self.modified, |(date, _)| date);
        Metadata {
            kind,
            bytes,
            modified,
            mode: self.mode,
            owner: (0, 0),
            identity: self.identity,
            mount: logstep_io::mounts::Nature::Plain,
            is_offline: false,
            links: 1,
        }
    }
}
