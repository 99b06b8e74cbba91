//! Inputs that are too many for one process to plan.
//!
//! A job can name its [`Source`]s in [`Plan::sources`](crate::Plan::sources), and leave it to
//! [`Job::list`](crate::Job::list) to find the [`Item`]s of each. The nodes do that, side by
//! side and while the first tasks already run. A source may be listed more than once.
//!
//! A job that searches folders, as this one does, should also say what it [finds](crate::Found) there. Else a
//! file is missed if both hosts that list its source lack its mount.
//!
//! ```
//! # use logstep_api::*;
//! /// A task for each file in a folder.
//! fn list(folder: &Source, add: &mut dyn FnMut(Item) -> Result<()>) -> Result<()> {
//!     let entries = std::fs::read_dir(&folder.name)?.map(|entry| Ok(entry?.path()));
//!     let mut files = entries.collect::<Result<Vec<_>>>()?;
//!     files.sort();
//!     files.into_iter().try_for_each(|file| add(Item::file(file)?))
//! }
//!
//! fn map(task: TaskId, out: &mut dyn Emit, cx: &Context) -> Result<()> {
//!     let (item, _) = cx.item_of(task)?;
//!     out.emit(b"text", &std::fs::read(&item.files[0].0)?)
//! }
//! ```

use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{Checksum, Context, FileStamp, TaskId, Width};

/// Somewhere to look for tasks, such as a folder or a pattern. One process lists it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// As the user would recognise it. A source that saved work has read must keep its name and its
    /// place among the sources, or among its group's if [groups have names](crate::Plan::group_names).
    pub name: String,
    /// Consecutive sources with the same number make one of [`Plan::groups`](crate::Plan::groups).
    /// If groups have names, the engine puts the group's slot here before the source is listed.
    pub group: u64,
    /// Any bytes that the job needs to list it. The engine does not look at them.
    pub data: Vec<u8>,
}

/// Some files, and the consecutive tasks that read them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// If one changes after a task of the item is saved, the job refuses to resume.
    pub files: Vec<(PathBuf, FileStamp)>,
    /// [`Checksum::of_excerpts`](crate::Checksum::of_excerpts) of each file, or else nothing. Two listings
    /// are compared by them if both have them.
    pub excerpts: Vec<u32>,
    /// A hash of the files' names, stamps and inodes, which hosts need not
    /// agree on. If it is set, the engine fills in `excerpts`, and reads them again only once it changes.
    pub identity: Option<u64>,
    /// [`FileStamp::changed_ns`] of each file, or else nothing. A file that saved work has read, and
    /// that gets another, counts as edited until its content or the user shows otherwise.
    pub changed_ns: Vec<i64>,
    /// How many tasks read them.
    pub tasks: u64,
    /// Set if the tasks are one of [`Plan::sequences`](crate::Plan::sequences).
    pub sequence: Option<Width>,
    /// Any bytes that the job needs to run its tasks. The engine does not look at them.
    pub data: Vec<u8>,
}

/// How a node finds the item of a task.
#[doc(hidden)]
pub trait Items: Send + Sync {
    fn item_of(&self, task: TaskId, cx: &Context) -> Result<(Item, u64)>;
}

impl Source {
    /// The most tasks that a source can have. Each source has this many task numbers to
    /// itself, so that none has to wait for the count of another.
    pub const MAX_TASKS: u64 = 10_000_000;

    /// Whether it only holds the task numbers of a source that an earlier launch had. A job is never
    /// asked to list such a source.
    pub fn is_vacant(&self) -> bool {
        self.name.is_empty() && self.data.is_empty()
    }
}

impl Item {
    /// One task that reads one file.
    pub fn file(path: PathBuf) -> Result<Self> {
        let stamp = FileStamp::of(&path)?;
        Ok(Self {
            files: vec![(path, stamp)],
            excerpts: Vec::new(),
            identity: None,
            changed_ns: Vec::new(),
            tasks: 1,
            sequence: None,
            data: Vec::new(),
        })
    }

    /// Whether it is another listing's item, as far as both tell.
    pub fn is_like(&self, other: &Self) -> bool {
        let Self { files, excerpts, identity: _, changed_ns: _, tasks, sequence, data } = self;
        let is_alike =
            |((path, was), (now, is)): (&(_, FileStamp), &(_, _))| path == now && was.is_like(*is);
        (files.len(), tasks, sequence, data)
            == (other.files.len(), &other.tasks, &other.sequence, &other.data)
            && files.iter().zip(&other.files).all(is_alike)
            && excerpts.iter().zip(&other.excerpts).all(|(ours, theirs)| ours == theirs)
    }

    /// The files that may have been edited since the `old` listing, though the item
    /// [is like](Self::is_like) that one.
    pub fn touched_since(&self, old: &Self) -> impl Iterator<Item = &(PathBuf, FileStamp)> {
        let has_excerpts = !self.excerpts.is_empty() && !old.excerpts.is_empty();
        let is_known = move |bytes| bytes == 0 || has_excerpts && Checksum::excerpts_cover(bytes);
        let files = self.files.iter().zip(self.changed_ns.iter().zip(&old.changed_ns));
        files
            .filter(move |((_, stamp), (is, was))| is != was && !is_known(stamp.bytes))
            .map(|(file, _)| file)
    }

    /// The size of its files.
    pub fn bytes(&self) -> u64 {
        self.files.iter().fold(0, |sum, (_, stamp)| sum.saturating_add(stamp.bytes))
    }
}
