//! What the script has itself done to shared files in this launch.

use std::{
    collections::{HashMap, HashSet},
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Receipt, Version};
use logstep_watch::Act;

/// A file of up to this size is known by its checksum, as it is if the script only reads it.
const SUMMED_IF_READ_BYTES: u64 = 64 << 20;

/// And so is a smaller one that it only writes.
const SUMMED_BYTES: u64 = 64 << 10;

/// All paths are absolute, and have no links.
#[derive(Default)]
pub struct Changes {
    changed: HashMap<PathBuf, Changed>,
    /// The files that it has read, added to or moved, with something in them that it had not put there.
    taken_up: HashMap<PathBuf, Act>,
    /// Those that it has read since it last entered logstep's own code.
    newly_read: HashSet<PathBuf>,
    /// And those that it has given new content since then.
    newly_made: HashSet<PathBuf>,
    /// The file that the latest call has been the first to take up, by opening it for an update.
    just_opened: Option<PathBuf>,
}

#[derive(Clone)]
pub struct Changed {
    /// What was there before the first change.
    pub before: Version,
    pub extent: Extent,
}

/// How much of what was at a path is left, from the most to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extent {
    /// The file is open for an update, and may well be only read, as by SQLite.
    Opened,
    /// A folder or a link has been made.
    Named,
    /// The file has been added to, or written in place.
    InPlace,
    /// It has been emptied, removed or replaced.
    Anew,
}

impl Changes {
    /// Notes a call that is about to be made. `before` is as [`version_before`] gives it, for a first change.
    pub fn note(&mut self, path: &Path, act: Act, before: Option<Version>) {
        // HDF5 opens a file so before it begins that anew.
        if self.just_opened.take().is_some_and(|it| it == path) && act == Act::Begin {
            self.taken_up.remove(path);
            self.newly_read.remove(path);
        }
        if takes_up(act) && !self.is_anew(path) {
            let is_first_update = act == Act::Update && !self.taken_up.contains_key(path);
            self.just_opened = is_first_update.then(|| path.to_owned());
            self.taken_up.entry(path.to_owned()).or_insert(act);
            self.newly_read.extend(matches!(act, Act::Read | Act::Update).then(|| path.to_owned()));
        }
        let extent = match act {
            Act::Update => Extent::Opened,
            Act::MakeName => Extent::Named,
            Act::Retouch | Act::Append => Extent::InPlace,
            Act::Begin | Act::Remove | Act::Move => Extent::Anew,
            _ => return,
        };
        if let Some(before) = before {
            self.changed.entry(path.to_owned()).or_insert(Changed { before, extent });
        }
        self.extend(path, extent);
    }

    /// Notes that a path which it has changed or opened is changed at least this much.
    pub fn extend(&mut self, path: &Path, extent: Extent) {
        if let Some(changed) = self.changed.get_mut(path) {
            changed.extent = extent.max(changed.extent);
            self.newly_made.extend((extent == Extent::Anew).then(|| path.to_owned()));
        }
    }

    /// With the files that it has only opened.
    pub fn get(&self, path: &Path) -> Option<&Changed> {
        self.changed.get(path)
    }

    /// The paths that it has changed at least this much.
    pub fn paths(&self, least: Extent) -> impl Iterator<Item = &PathBuf> {
        self.changed.iter().filter(move |it| it.1.extent >= least).map(|it| it.0)
    }

    pub fn has_changed(&self, path: &Path) -> bool {
        self.get(path).is_some_and(|it| it.extent > Extent::Opened)
    }

    /// Whether nothing is left of what was there, since it has replaced that or a folder above.
    pub fn is_anew(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.get(it).is_some_and(|it| it.extent == Extent::Anew))
    }

    /// The first call by which it has taken up what was at a path.
    pub fn taken_up_by(&self, path: &Path) -> Option<Act> {
        self.taken_up.get(path).copied()
    }

    /// Since this was last asked: the files that it has both read and changed, each as it was before, and the paths
    /// that it has made anew.
    pub fn take_news(&mut self) -> (Vec<(PathBuf, Version)>, HashSet<PathBuf>) {
        let read =
            std::mem::take(&mut self.newly_read).into_iter().filter(|it| self.has_changed(it));
        let found = read.map(|path| (self.changed[&path].before.clone(), path));
        (found.map(|(before, path)| (path, before)).collect(), std::mem::take(&mut self.newly_made))
    }
}

/// Whether a call goes on from what a file holds.
pub fn takes_up(act: Act) -> bool {
    matches!(act, Act::Read | Act::Update | Act::Append | Act::Move)
}

/// What is at a path that the script is about to change. Unless that `may_be_read`, it is seldom worth a checksum.
pub fn version_before(path: &Path, may_be_read: bool) -> Result<Version> {
    let version = Version::of(path)?;
    let Some(stamp) = version.stamp() else { return Ok(version) };
    let limit = if may_be_read { SUMMED_IF_READ_BYTES } else { SUMMED_BYTES };
    // The script may write a file that it may not read.
    let summed = (stamp.bytes <= limit).then(|| Receipt::of_file(path).ok()).flatten();
    Ok(Version::File { receipt: summed.unwrap_or(Receipt::without_sum(stamp)), is_read: true })
}
