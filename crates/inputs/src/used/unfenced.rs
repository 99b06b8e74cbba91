//! The tables of d638dbd3 and earlier releases, whose tasks could change shared files.
//!
//! What they have changed now counts as an input, as they have left it. So as such a table is read, it loses what only
//! shows a path before its change. The next launch stores the result.

use std::{
    collections::{BTreeMap, HashMap},
    ffi::{OsStr, OsString},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{Change, EntryKind, Receipt, Use, Version};
use logstep_io::fs;
use logstep_state::files;
use logstep_store::storage::refresh;
use serde::{Deserialize, Serialize};

use super::{Head, journal, work_folder};

/// One change by a task.
#[derive(Serialize, Deserialize)]
struct Mark {
    /// A real one, from the working folder if it is in that.
    path: OsString,
    event: Event,
}

#[derive(Serialize, Deserialize)]
enum Event {
    Began(Change),
    Continued(Change),
    Ended(Option<Receipt>),
    SetAttributes,
    /// It has left an existing file with other content.
    Rewrote,
}

logstep_protocol::stored!("used::": Mark);

#[test]
fn every_shape_of_a_released_type_is_read() {
    logstep_protocol::stored::examples::read::<Mark>();
}

/// What has been done to a path, from the least to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Done {
    /// It has been added to, made as a folder, or given another mode.
    Little,
    WrittenOnce,
    /// It may rightly be gone, or hold other bytes.
    More,
}

/// What the tasks of such a launch's job have changed. It is nothing for a later release's.
#[derive(Default)]
pub struct Unfenced {
    working: PathBuf,
    changed: HashMap<PathBuf, Done>,
    /// Set once the job is finished, when its user may have taken away the files that tasks have made.
    pub forgets_products: bool,
}

impl Unfenced {
    pub(super) fn of(state: &Path, head: &Head, working: &Path) -> Result<Self> {
        let mut changed = HashMap::new();
        if !head.is_fenced {
            let folder = work_folder(state, head.work);
            refresh(&folder);
            let paths = files::list(&folder, |name| name.ends_with(".changes"));
            journal::read_all(&paths.with_context(|| fs::unreadable(&folder))?, |marks| {
                for Mark { path, event } in marks {
                    let done = changed.entry(working.join(path)).or_insert(Done::Little);
                    *done = done.after(&event);
                }
                Ok(())
            })?;
        }
        Ok(Self { working: working.to_owned(), changed, forgets_products: false })
    }

    /// What a stored use comes to, if anything.
    pub fn carry_over(&self, Use { path, version }: Use) -> Result<Option<Use>> {
        let done = self.done_to(&path);
        let as_read = |receipt| Version::File { receipt, is_read: true };
        let is_settled = done == Some(Done::WrittenOnce);
        let version = match version {
            Version::Made { content, .. } => {
                content.filter(|_| is_settled && !self.forgets_products).map(as_read)
            }
            Version::ReadBack(receipt) => is_settled.then(|| as_read(receipt)),
            _ if self.changed.is_empty() => Some(version),
            Version::Listing(names) => Some(Version::Listing(self.relisted(&path, names)?)),
            _ if done.is_none() => Some(version),
            _ if !version.is_read() => None,
            _ if done == Some(Done::More) || self.forgets_products && is_settled => {
                Some(version.into_former())
            }
            _ => Some(version),
        };
        Ok(version.map(|version| Use { path, version }))
    }

    /// The `names` that a task has found in a `folder`, with those that tasks have changed as they are now.
    fn relisted(
        &self,
        folder: &Path,
        mut names: BTreeMap<OsString, EntryKind>,
    ) -> Result<BTreeMap<OsString, EntryKind>> {
        if let Version::Listing(now) = Version::of_listing(&self.working.join(folder))? {
            let is_changed = |name: &OsStr| self.done_to(&folder.join(name)).is_some();
            names.retain(|name, _| now.contains_key(name) || !is_changed(name));
            let new = Vec::from_iter(now.into_iter().filter(|it| names.get(&it.0) != Some(&it.1)));
            names.extend(new.into_iter().filter(|(name, _)| is_changed(name)));
        }
        Ok(names)
    }

    /// To a path, to what it leads to, or to a folder above either that tasks have renamed.
    fn done_to(&self, path: &Path) -> Option<Done> {
        let path = (!self.changed.is_empty()).then(|| self.working.join(path))?;
        let name = || Some(fs::resolve(path.parent()?).ok()?.join(path.file_name()?));
        let reals = [name(), fs::resolve(&path).ok()];
        let done = |real: &Path| self.changed.get(real).copied();
        let folders = reals.iter().flatten().flat_map(|real| real.ancestors().skip(1));
        let to_folders = folders.filter_map(done).filter(|&it| it > Done::Little);
        reals.iter().flatten().filter_map(|it| done(it)).chain(to_folders).max()
    }
}

impl Done {
    fn after(self, event: &Event) -> Self {
        match (event, self) {
            (Event::Ended(_) | Event::SetAttributes, _) => self,
            (Event::Began(Change::Append) | Event::Continued(Change::Append), Self::Little) => self,
            (Event::Began(Change::Write) | Event::Continued(Change::Write), Self::Little) => {
                Self::WrittenOnce
            }
            _ => Self::More,
        }
    }
}
