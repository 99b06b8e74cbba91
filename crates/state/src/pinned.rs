//! The job's folders, by paths that are fit for deleting.
//!
//! While a process is paused, the user may remove the state folder or empty it, and start another job
//! there, whose files have the same names. So the folders are opened, the log is then checked, and all
//! deleting goes through what is open. That does not lead to the folders of a later job.
//!
//! Only the hidden folder beside the output is used again by one. Its entries are listed, the log is
//! then checked again, and what is deleted has a host's or a launch's id in its name.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use logstep_io::fs::{self, File};
use logstep_store::storage::patiently;

use super::{
    commit_log::CommitLog,
    files::{Folders, SCRATCH},
    ownership,
};

/// Stands for a folder that is absent, or not the job's. Nothing can ever be there.
const NOWHERE: &str = "/dev/null/nowhere";

/// Its paths are valid for as long as it lives.
pub struct Pinned<'a> {
    pub folders: Folders,
    pub scratch: PathBuf,
    /// The state folder, which a later job may use again if the user empties it.
    pub state: PathBuf,
    /// The path that stands for the hidden folder, if the job has one.
    hidden: Option<PathBuf>,
    commit_log: &'a CommitLog,
    held: Vec<Held>,
    _state: Arc<File>,
}

struct Held {
    name: PathBuf,
    path: PathBuf,
    _folder: File,
}

impl<'a> Pinned<'a> {
    /// Gives nothing unless the state folder still holds this log.
    pub fn new(folders: &Folders, commit_log: &'a CommitLog) -> Option<Self> {
        let anchor = folders.runs.anchor();
        let state = anchor.held()?;
        let (home, mut held, mut hidden) = (state.lasting_path(), Vec::new(), None);
        let mut pin = |path: &Path| {
            let Some(home) = &home else { return path.to_owned() };
            let Ok(below) = path.strip_prefix(anchor.home()) else {
                // Once the job has removed it, another account may make one of that name.
                let own = ownership::open_own(path).ok().flatten().map(|(folder, _)| folder);
                return hidden.insert(hold(&mut held, path.to_owned(), own)).clone();
            };
            let name = home.join(below);
            let folder = patiently(|| File::options().read(true).no_follow().open(&name));
            hold(&mut held, name, folder.ok())
        };
        let (scratch, folders) = (pin(&anchor.home().join(SCRATCH)), folders.by_way_of(pin));
        commit_log.check_id(1).ok()?;
        let path = home.map_or(anchor.home().to_owned(), |home| home.join("."));
        Some(Self { folders, scratch, state: path, hidden, commit_log, held, _state: state })
    }

    /// Whether a later job may come to use this very folder.
    pub fn is_hidden_folder(&self, root: &Path) -> bool {
        self.hidden.as_deref() == Some(root)
    }

    /// Whether what has been listed in `root` so far is this job's.
    pub fn owns_entries_of(&self, root: &Path) -> bool {
        !self.is_hidden_folder(root) || self.is_current()
    }

    /// Whether the state folder still holds this log.
    pub fn is_current(&self) -> bool {
        self.commit_log.check_id(1).is_ok()
    }

    /// Removes one of the folders themselves, if it is empty.
    pub fn remove_root(&self, root: &Path) -> io::Result<()> {
        let held = self.held.iter().find(|held| held.path == root);
        fs::remove_dir(held.map_or(root, |held| &held.name))
    }
}

/// Gives a path that leads to `folder` alone. It does not end in a symbolic link.
fn hold(held: &mut Vec<Held>, name: PathBuf, folder: Option<File>) -> PathBuf {
    let Some((path, folder)) = folder.and_then(|it| Some((it.lasting_path()?.join("."), it)))
    else {
        return NOWHERE.into();
    };
    held.push(Held { name, path: path.clone(), _folder: folder });
    path
}
