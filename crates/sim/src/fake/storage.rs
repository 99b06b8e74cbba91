//! A shared file system that keeps only the promises which real ones keep.
//!
//! Processes reach it through [`Client`]. Faults and checkers go straight to the [`Server`].

mod client;
mod file;
mod memory;
mod mount;
mod server;
mod tree;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

pub use client::Client;
pub use memory::{GONE, free_memory};
pub use mount::Caching;
pub use server::{Server, server};
pub use tree::server_date;
use tree::{Content, Entry, Inode, SHARED};

use super::machines::MachineId;
use crate::chance;

/// What can be wrong with one machine's view of a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadMount {
    /// It finds the folders in it, and only those files that it has made itself.
    Blind,
    /// It reads and writes another folder, which is empty at first, as when a mount drops away.
    Empty,
    /// It reads and writes a copy of the folder.
    Copy,
}

/// What can happen to a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    FlippedBit,
    CutShort,
    Deleted,
}

impl Server {
    /// Makes a durable file that was last written an hour ago, and any folders above it.
    pub fn put(&mut self, path: &Path, bytes: Vec<u8>) {
        let inode = self.tree.add(Content::File(bytes), 0o644, SHARED);
        self.tree.node(inode).set_modified(server_date() - Duration::from_millis(3_600_500));
        self.tree.node(inode).identity = (inode as u64, 1);
        self.set_durably(path, Some(inode));
    }

    /// Gives a file a new change time, as a `chmod` or a hard link does.
    pub fn touch_inode(&mut self, path: &Path) {
        if let Some(inode) = self.tree.find(path) {
            self.tree.node(inode).identity.1 += 1;
        }
    }

    /// Puts a copy in a file's place, which keeps its date, or else only the whole seconds of that.
    pub fn replace_by_copy(&mut self, path: &Path, keeps_fraction: bool) {
        let Some(old) = self.tree.find(path) else { return };
        let (date, new) = (self.tree.node(old).metadata().modified, self.tree.copy(old, SHARED));
        let fraction = date.duration_since(UNIX_EPOCH).map_or(0, |it| it.subsec_nanos());
        let lost = Duration::from_nanos(if keeps_fraction { 0 } else { fraction.into() });
        self.tree.node(new).set_modified(date - lost);
        self.tree.node(new).identity = (new as u64, 1);
        self.set_durably(path, Some(new));
    }

    /// Makes a folder on another shared file system.
    pub fn mount(&mut self, path: &Path) {
        let folder = self.tree.add(Content::Folder(BTreeMap::new()), 0o755, self.tree.next_mount());
        self.set_durably(path, Some(folder));
    }

    /// Moves a file or a folder durably, if it is there.
    pub fn rename(&mut self, from: &Path, to: &Path) {
        if let Some(inode) = self.tree.find(from) {
            self.set_durably(from, None);
            self.set_durably(to, Some(inode));
        }
    }

    /// What a path leads to.
    pub fn inode(&self, path: &Path) -> Option<usize> {
        self.tree.find(path)
    }

    /// Whether a path leads anywhere.
    pub fn exists(&self, path: &Path) -> bool {
        self.tree.find(path).is_some()
    }

    /// Whether a machine's cache would answer that a path's last name is absent.
    pub fn is_cached_as_absent(&self, machine: MachineId, path: &Path) -> bool {
        let folder = path.parent().and_then(|it| self.tree.find(it));
        let entry = folder.zip(path.file_name().map(ToOwned::to_owned));
        self.mounts.get(&machine).zip(entry).is_some_and(|(mount, it)| mount.takes_for_absent(&it))
    }

    /// Every file at or below a path.
    pub fn files(&self, path: &Path) -> Vec<PathBuf> {
        self.tree.files(path).into_iter().map(|(path, _)| path).collect()
    }

    /// Those of them that a power cut would leave, each with the bytes that it could take.
    pub fn durable_files(&self, path: &Path) -> Vec<(Vec<std::ops::Range<usize>>, PathBuf)> {
        self.files(path)
            .into_iter()
            .filter_map(|it| Some((self.tree.bytes_at_risk(&it)?, it)))
            .collect()
    }

    /// Every name that a file has under a folder.
    pub fn hard_links(&self, file: &Path, folder: &Path) -> Vec<PathBuf> {
        let inode = self.tree.find(file);
        let names = self.tree.files_among(folder, &|it| Some(it) == inode);
        names.into_iter().map(|(name, _)| name).collect()
    }

    /// The bytes of every file at or below a path.
    pub fn read_all(&mut self, path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
        let files = self.tree.files(path).into_iter();
        files
            .filter_map(|(path, it)| Some((path, self.tree.node(it).bytes().ok()?.clone())))
            .collect()
    }

    /// Damages a file, as a careless user or a bad disk would.
    pub fn damage(&mut self, path: &Path, damage: Damage) {
        let Some(inode) = self.tree.find(path) else { return };
        let node = self.tree.node(inode);
        match (node.bytes(), damage) {
            (Ok(bytes), Damage::FlippedBit) if !bytes.is_empty() => {
                let at = chance::index(bytes.len());
                bytes[at] ^= 1 << chance::index(8);
            }
            (Ok(bytes), Damage::CutShort) => bytes.truncate(bytes.len() / 2),
            (_, Damage::Deleted) => return self.set_durably(path, None),
            _ => return,
        }
        node.touch(chance::up_to(self.caching.dates));
    }

    /// Loses bytes that were not synced. Clients keep running, and so replay what they did to names.
    pub fn crash(&mut self) {
        self.tree.lose_unsynced_bytes();
    }

    /// Loses bytes and names that were not synced, and every client's cache.
    pub fn lose_power(&mut self) {
        self.tree.lose_unsynced_bytes();
        self.tree.lose_unsynced_names();
        self.drop_caches();
    }

    /// Has every client forget what it has seen, as it does in time.
    pub fn drop_caches(&mut self) {
        self.mounts.values_mut().for_each(mount::Mount::drop_cache);
    }

    /// Spoils one machine's view of a folder. Says whether there is such a folder.
    pub fn spoil_mount(&mut self, machine: MachineId, folder: &Path, fault: BadMount) -> bool {
        let Some(hidden) = self.tree.find(folder) else { return false };
        let private = self.tree.next_mount();
        let mount = self.mounts.entry(machine).or_default();
        mount.spoilt.push((folder.to_owned(), hidden));
        match fault {
            BadMount::Blind => _ = mount.blind_below.insert(hidden),
            BadMount::Empty => {
                let empty = self.tree.add(Content::Folder(BTreeMap::new()), 0o755, private);
                mount.detours.insert(hidden, empty);
            }
            BadMount::Copy => _ = mount.detours.insert(hidden, self.tree.copy(hidden, private)),
        }
        mount.drop_cache();
        true
    }

    /// Shows one machine a folder as it is.
    pub fn mend_mount(&mut self, machine: MachineId, folder: &Path) {
        let mount = self.mounts.entry(machine).or_default();
        for (_, hidden) in
            mount.spoilt.extract_if(.., |(path, _)| path == folder).collect::<Vec<_>>()
        {
            mount.blind_below.remove(&hidden);
            mount.detours.remove(&hidden);
            mount.drop_cache();
        }
    }

    fn set_durably(&mut self, path: &Path, inode: Option<Inode>) {
        let entry = self.make_entry(path);
        let folder = entry.0;
        self.tree.set_names([(entry, inode)]);
        self.tree.sync(folder, MachineId::MAX);
    }

    fn make_entry(&mut self, path: &Path) -> Entry {
        let parent = path.parent().expect("the root is never changed");
        let folder = self.tree.find(parent).unwrap_or_else(|| {
            let folder = self.tree.add(Content::Folder(BTreeMap::new()), 0o755, SHARED);
            self.set_durably(parent, Some(folder));
            folder
        });
        (folder, path.file_name().unwrap_or_default().to_owned())
    }
}
