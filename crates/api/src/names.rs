//! Inputs that the command does not name one by one, such as a folder's files or a pattern's matches.
//!
//! A host that lacks a mount sees an empty folder there, and gets no error. So such names are found once
//! for each launch, by [`Job::find_inputs`](crate::Job::find_inputs). The engine compares them between
//! hosts, and then *freezes* them. From then on a missing mount is a missing file, which is an error.

use std::path::{self, Path, PathBuf};

use anyhow::Result;

use crate::Job;

/// What one pattern or folder stands for on this host.
#[derive(Clone, Debug, Default)]
pub struct Found {
    /// Tells it from the job's others. It must be the same on every host, and after the inputs have moved.
    pub pattern: String,
    /// Where the paths below start, if they are relative. Hosts do not compare it.
    pub base: PathBuf,
    /// Its files, in an order that depends on their names alone.
    pub files: Vec<PathBuf>,
    /// The folders that were searched for them. The user is warned of any that has no input below it, since
    /// that is how a mount point looks without its mount.
    pub folders: Vec<PathBuf>,
}

/// A pattern that finds only some of the files which it found for an earlier launch.
#[derive(Clone, Debug)]
pub struct Shrunk {
    /// See [`Found::pattern`].
    pub pattern: String,
    /// The state folder of that launch.
    pub state: PathBuf,
}

/// Gives the patterns that have come back [shrunk](Shrunk), by the job's own state folder and by these others.
pub type FindShrunk<'a> = &'a dyn Fn(&[PathBuf]) -> Result<Vec<Shrunk>>;

/// The files that a launch has frozen.
pub trait FrozenNames: Send + Sync {
    /// The [`Found::files`] of a pattern, unless the job has given no such pattern.
    fn of(&self, pattern: &str) -> Result<Option<Vec<PathBuf>>>;
}

impl Found {
    /// Where one of its files or folders lies.
    pub fn path_of(&self, name: &Path) -> PathBuf {
        self.base.join(name)
    }
}

/// The files of a job that does not say where it searches.
pub(crate) fn by_planning(
    job: &(impl Job + ?Sized),
    add: &dyn Fn(Found) -> Result<()>,
) -> Result<()> {
    let plan = job.plan()?;
    let names = plan.inputs.into_iter().map(|input| PathBuf::from(input.name));
    let mut files = Vec::from_iter(names.filter(|name| name.is_absolute()));
    for source in &plan.sources {
        // The nodes list it again, and deal with any error.
        _ = job.list(source, &mut |item| {
            for (file, _) in item.files {
                files.push(path::absolute(job.path_of(&file))?);
            }
            Ok(())
        });
    }
    files.sort_unstable();
    files.dedup();
    for (pattern, base) in [("the working folder", path::absolute(".")?), ("elsewhere", "/".into())]
    {
        let below = files.extract_if(.., |file| file.starts_with(&base));
        let below =
            Vec::from_iter(below.flat_map(|file| file.strip_prefix(&base).map(PathBuf::from)));
        if !below.is_empty() {
            add(Found { pattern: pattern.into(), base, files: below, folders: Vec::new() })?;
        }
    }
    Ok(())
}
