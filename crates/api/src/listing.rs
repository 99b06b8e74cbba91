//! Inputs that are too many for one process to plan.
//!
//! A job can name its [`Source`]s in [`Plan::sources`](crate::Plan::sources), and leave it to
//! [`Job::list`](crate::Job::list) to find the [`Item`]s of each. The nodes do that, side by
//! side and while the first tasks already run. A source may be listed more than once.
//!
//! A job that searches folders, as this one does, should also say what it [finds](crate::Found) there. Else
//! hosts check each other's mounts by each listing every source.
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
//!     let (path, stamp) = &cx.item_of(task)?.0.files[0];
//!     out.emit(b"text", &InputFile::read(path, *stamp, cx)?)
//! }
//! ```

use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{Context, FileStamp, TaskId, Width};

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

    /// No path can have this name.
    const VACANT: &str = "\0vacant";

    /// One that only holds the task numbers of a source that an earlier launch had. A job is never asked
    /// to list it.
    #[doc(hidden)]
    pub fn vacant() -> Self {
        Self { name: Self::VACANT.into(), ..Self::default() }
    }

    #[doc(hidden)]
    pub fn is_vacant(&self) -> bool {
        self.name == Self::VACANT
    }
}

impl Item {
    /// One task that reads one file.
    pub fn file(path: PathBuf) -> Result<Self> {
        let stamp = FileStamp::of(&path)?;
        Ok(Self { files: vec![(path, stamp)], tasks: 1, sequence: None, data: Vec::new() })
    }

    /// Whether it is another listing's item: the same tasks, on files of the same names and sizes.
    pub fn is_like(&self, other: &Self) -> bool {
        let Self { files, tasks, sequence, data } = self;
        let outline = |(path, stamp): &(PathBuf, FileStamp)| (path.clone(), stamp.bytes);
        (tasks, sequence, data) == (&other.tasks, &other.sequence, &other.data)
            && files.iter().map(outline).eq(other.files.iter().map(outline))
    }

    /// The size of its files.
    pub fn bytes(&self) -> u64 {
        self.files.iter().fold(0, |sum, (_, stamp)| sum.saturating_add(stamp.bytes))
    }
}
