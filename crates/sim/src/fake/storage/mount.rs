//! One machine's view of the file server: its cache of names, and what may be wrong with its mount.
//!
//! The cache is that of NFS, with the stale listings of some FUSE clients. A machine sees its own
//! changes at once. Opening a file or a folder proves that its name still stands, and opening a
//! folder drops what is cached of the names in it. But nothing gets past a cached "absent".

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::{OsStr, OsString},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    time::Duration,
};

use super::tree::{Content, Entry, Inode, ROOT, Tree};
use crate::{chance, executor, fake::machines::MachineId, trace};

/// For up to how long clients believe what they have seen. The default is not at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Caching {
    /// That a name is absent.
    pub absent: Duration,
    /// That a name is present.
    pub present: Duration,
    /// What a folder holds.
    pub listings: Duration,
    /// A file's date, after it has been written.
    pub dates: Duration,
}

#[derive(Default)]
pub struct Mount {
    names: BTreeMap<Entry, (Option<Inode>, Duration)>,
    listings: BTreeMap<Inode, (Vec<OsString>, Duration)>,
    /// The folders that it sees wrongly, by the paths that they had then.
    pub spoilt: Vec<(PathBuf, Inode)>,
    /// Below these folders it finds no file that another machine has made.
    pub blind_below: BTreeSet<Inode>,
    /// In place of each of these folders it sees another.
    pub detours: BTreeMap<Inode, Inode>,
}

/// One call's access to the server.
pub struct View<'a> {
    pub machine: MachineId,
    pub mount: &'a mut Mount,
    pub tree: &'a mut Tree,
    pub caching: Caching,
}

/// Whether a name that is cached as present is believed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lookup {
    Cached,
    Revalidated,
}

impl Mount {
    pub fn drop_cache(&mut self) {
        self.names.clear();
        self.listings.clear();
    }

    pub fn takes_for_absent(&self, entry: &Entry) -> bool {
        self.names
            .get(entry)
            .is_some_and(|&(found, until)| found.is_none() && executor::now() < until)
    }
}

impl View<'_> {
    pub fn resolve(&mut self, path: &Path, lookup: Lookup) -> io::Result<Inode> {
        let (mut inode, mut above) = (ROOT, Vec::new());
        for name in path.iter().skip(1) {
            self.tree.names(inode)?;
            if name == ".." {
                inode = above.pop().unwrap_or(ROOT);
                continue;
            }
            above.push(inode);
            let found = self.find_in(inode, name, lookup).ok_or(ErrorKind::NotFound)?;
            inode = self.mount.detours.get(&found).copied().unwrap_or(found);
        }
        Ok(inode)
    }

    /// What this machine finds under a name in a folder, before it follows any mount.
    pub fn find_in(&mut self, folder: Inode, name: &OsStr, lookup: Lookup) -> Option<Inode> {
        let found = self.look_up(folder, name, lookup)?;
        let is_anothers_file =
            self.tree.names(found).is_err() && self.tree.node(found).creator != Some(self.machine);
        let is_hidden = |&top: &Inode| is_anothers_file && self.tree.is_within(folder, top);
        (!self.mount.blind_below.iter().any(is_hidden)).then_some(found)
    }

    /// Where a path's last name lies, and what the server has under it.
    pub fn entry(&mut self, path: &Path) -> io::Result<(Entry, Option<Inode>)> {
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else {
            return Ok(((ROOT, OsString::new()), Some(ROOT)));
        };
        let folder = self.resolve(parent, Lookup::Revalidated)?;
        let found = self.tree.names(folder)?.get(name).copied();
        Ok(((folder, name.to_owned()), found))
    }

    /// Gives a free name to a file or a folder.
    pub fn add_name(&mut self, path: &Path, inode: Inode) -> io::Result<()> {
        let (entry, found) = self.entry(path)?;
        self.check_same_mount(inode, entry.0)?;
        if found.is_some() {
            // The client asked the server, and so knows better now.
            self.mount.names.remove(&entry);
            return Err(ErrorKind::AlreadyExists.into());
        }
        self.set_names([(entry, Some(inode))]);
        Ok(())
    }

    pub fn create(&mut self, path: &Path, content: Content, mode: u32) -> io::Result<Inode> {
        let ((folder, _), _) = self.entry(path)?;
        let mount = self.tree.node(folder).mount;
        let inode = self.tree.add(content, mode, mount);
        self.tree.node(inode).creator = Some(self.machine);
        self.add_name(path, inode).map(|()| inode)
    }

    /// Neither a link nor a rename leads from one mount to another.
    pub fn check_same_mount(&mut self, one: Inode, other: Inode) -> io::Result<()> {
        let mount = self.tree.node(one).mount;
        (mount == self.tree.node(other).mount).then_some(()).ok_or(ErrorKind::CrossesDevices.into())
    }

    pub fn set_names<const N: usize>(&mut self, names: [(Entry, Option<Inode>); N]) {
        for (entry, _) in &names {
            self.mount.names.remove(entry);
            self.mount.listings.remove(&entry.0);
        }
        self.tree.set_names(names);
    }

    /// Drops what is cached of the names in a folder that has been opened.
    pub fn revalidate(&mut self, folder: Inode) {
        let cached = (folder, OsString::new())..(folder + 1, OsString::new());
        self.mount.names.extract_if(cached, |_, _| true).for_each(drop);
    }

    pub fn list(&mut self, folder: Inode) -> io::Result<Vec<OsString>> {
        let mut names: Vec<_> = self.tree.names(folder)?.keys().cloned().collect();
        self.revalidate(folder);
        match self.mount.listings.get(&folder) {
            Some((cached, until)) if executor::now() < *until => {
                trace::count("stale listings", u64::from(*cached != names));
                names.clone_from(cached);
            }
            _ => {
                _ = self
                    .mount
                    .listings
                    .insert(folder, (names.clone(), expiry(self.caching.listings)))
            }
        }
        let turn = chance::index(names.len().max(1));
        names.rotate_left(turn);
        Ok(names)
    }

    fn look_up(&mut self, folder: Inode, name: &OsStr, lookup: Lookup) -> Option<Inode> {
        let truth = self.tree.get(folder, name);
        if self.caching.absent.is_zero() && self.caching.present.is_zero() {
            return truth;
        }
        let entry = (folder, name.to_owned());
        if let Some(&(cached, until)) = self.mount.names.get(&entry)
            && executor::now() < until
            && (cached.is_none() || cached == truth || lookup == Lookup::Cached)
        {
            if cached != truth {
                trace::count(
                    if cached.is_none() { "stale absences" } else { "stale presences" },
                    1,
                );
            }
            return cached;
        }
        let lifetime = if truth.is_some() { self.caching.present } else { self.caching.absent };
        self.mount.names.insert(entry, (truth, expiry(lifetime)));
        truth
    }
}

fn expiry(lifetime: Duration) -> Duration {
    executor::now() + chance::up_to(lifetime)
}
