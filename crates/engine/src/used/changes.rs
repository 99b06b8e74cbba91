//! The paths that the job's own processes have changed: caches, logs, and files that tasks write.
//!
//! A change is written down before it is made. So another node that finds it can tell it from an edit, and
//! so can a resume, even if the attempt was killed. In memory, a path is a digest of its real name.

use std::{
    collections::HashMap,
    ffi::OsString,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use logstep_api::{Change, Use, Version};
use logstep_io::{fs, sync::Mutex};
use logstep_store::storage::refresh;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::journal::{self, Journal};
use crate::state::files;

pub const EXTENSION: &str = ".changes";

/// A file whose changes weigh so much may have been removed or cut short by the job itself.
const UNSETTLED: u8 = 2;

/// A node that has no need of others' changes remembers so many of its own.
const MOST_REMEMBERED: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
struct Mark {
    /// From the working folder, if it is in that.
    path: OsString,
    change: Change,
}

logstep_protocol::stored!(Mark);

pub struct Changes {
    /// Where all nodes write them down. The serial run has no such folder.
    folder: Option<PathBuf>,
    working: PathBuf,
    /// What the known changes of each path weigh together.
    weights: Mutex<HashMap<[u8; 8], u8>>,
}

impl Changes {
    /// It knows of none until it is [refreshed](Self::refresh).
    pub fn new(folder: Option<PathBuf>, working: &Path) -> Self {
        Self { folder, working: working.to_owned(), weights: Mutex::default() }
    }

    /// Notes a change of a real path, and writes it down unless that would say nothing new.
    pub fn add(&self, real: &Path, change: Change, journal: Option<&mut Journal>) -> Result<()> {
        let mark = Mark { path: self.stored(real).into(), change };
        let known = self.weights.lock().get(&digest_of(mark.path.as_ref())).copied();
        if known.is_some_and(|weight| weight >= UNSETTLED || mark.weight() == 0) {
            return Ok(());
        }
        journal.map_or(Ok(()), |journal| journal.append(&[&mark], false))?;
        let mut weights = self.weights.lock();
        if weights.len() >= MOST_REMEMBERED && self.folder.is_some() {
            weights.clear();
        }
        mark.add_to(&mut weights);
        Ok(())
    }

    /// Reads what all nodes have written down.
    pub fn refresh(&self) -> Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        let mut weights = HashMap::new();
        each_mark(folder, |mark| mark.add_to(&mut weights))?;
        *self.weights.lock() = weights;
        Ok(())
    }

    /// Whether the job has changed a path, what it leads to, or a folder that holds either.
    pub fn hold(&self, path: &Path) -> bool {
        self.greatest_weight(path).is_some()
    }

    /// Whether they explain that a `path` is `now` other than it was `used`. It may be a name in a listing.
    pub fn explain(&self, path: &Path, used: &Use, now: &Version) -> bool {
        // The job may have made a link, and not the file that it leads to.
        let is_file = used.version.stamp().and(now.stamp()).is_some();
        let real = is_file.then(|| fs::resolve(self.working.join(path)).ok()).flatten();
        self.hold(real.as_deref().unwrap_or(path))
    }

    /// Whether a file that the job has written may rightly be gone, or shorter.
    pub fn may_have_undone(&self, path: &Path) -> bool {
        self.greatest_weight(path).is_some_and(|weight| weight >= UNSETTLED)
    }

    /// Whether the job has only appended to a file.
    pub fn is_log(&self, path: &Path) -> bool {
        self.greatest_weight(path) == Some(0)
    }

    fn greatest_weight(&self, path: &Path) -> Option<u8> {
        if self.weights.lock().is_empty() {
            return None;
        }
        let path = self.working.join(path);
        let name = || Some(fs::resolve(path.parent()?).ok()?.join(path.file_name()?));
        let (reals, weights) = ([name(), fs::resolve(&path).ok()], self.weights.lock());
        let holders = reals.iter().flatten().flat_map(|real| real.ancestors());
        holders.filter_map(|it| weights.get(&digest_of(self.stored(it))).copied()).max()
    }

    /// It stays the same if the working folder is moved.
    fn stored<'a>(&self, real: &'a Path) -> &'a Path {
        real.strip_prefix(&self.working).unwrap_or(real)
    }
}

/// Those that have been written down in a folder, as they are stored.
pub fn paths_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    each_mark(folder, |mark| paths.push(mark.path.into()))?;
    Ok(paths)
}

fn each_mark(folder: &Path, mut take: impl FnMut(Mark)) -> Result<()> {
    refresh(folder);
    let paths = files::list(folder, |name| name.ends_with(EXTENSION))
        .with_context(|| format!("cannot read {}", folder.display()))?;
    journal::read_all(&paths, |marks: Vec<Mark>| {
        marks.into_iter().for_each(&mut take);
        Ok(())
    })
}

fn digest_of(stored: &Path) -> [u8; 8] {
    xxh3_64(stored.as_os_str().as_bytes()).to_le_bytes()
}

impl Mark {
    fn weight(&self) -> u8 {
        match self.change {
            Change::Append => 0,
            Change::Write => 1,
            Change::Update | Change::WriteInPlace | Change::Remove => UNSETTLED,
        }
    }

    fn add_to(&self, weights: &mut HashMap<[u8; 8], u8>) {
        let weight = weights.entry(digest_of(self.path.as_ref())).or_default();
        *weight = weight.saturating_add(self.weight());
    }
}
