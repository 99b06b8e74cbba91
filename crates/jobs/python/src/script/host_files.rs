//! What each step's tasks have changed in host paths, where they have no fence.
//!
//! Such a step is no pure function: its saved work stands for those files too. So it holds only until the job itself
//! clears one of them, by its script or by a later step. What others do there is not compared, since a host path may
//! differ between hosts and launches. See `journal/python-host-paths.md`.
//!
//! The folder `step-N.host-files` has a list for each node of that step, and one for each script that has then cleared
//! one of those files.

use std::{
    collections::BTreeMap,
    fs, io,
    ops::Bound,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_io::{fs::if_present, process::random_bytes};
use serde::{Deserialize, Serialize};

use super::{job::real, records::TermLines};

const EXTENSION: &str = "host-files";

/// What has been done to a path.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Deed {
    /// A task has made it, or added to it.
    Adds,
    /// A task has rewritten or removed what was there.
    Replaces,
    /// The script has removed, moved or emptied it since.
    ScriptClears,
}

/// The lists of one script's steps, for one process.
pub struct HostFiles {
    state: PathBuf,
    /// Stored paths start from here, so that a project can be moved.
    project: PathBuf,
    writer: u64,
}

/// Real paths that tasks have changed, each with the first step that has.
pub struct TasksFiles(BTreeMap<PathBuf, u64>);

impl HostFiles {
    pub fn of(state: &Path) -> io::Result<Self> {
        let project = real(state.parent().unwrap_or(state));
        Ok(Self { state: state.to_owned(), project, writer: u64::from_le_bytes(random_bytes()?) })
    }

    /// Before the deed is done to a real path.
    pub fn note(&self, step: u64, path: &Path, deed: Deed) -> io::Result<()> {
        let line = [(path.strip_prefix(&self.project).unwrap_or(path).as_os_str(), deed)];
        let append = || self.lines(step).append(self.writer, &line).map(drop);
        match append() {
            // Another node has just made the folder.
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => append(),
            appended => appended,
        }
    }

    pub fn tasks_files(&self) -> Result<TasksFiles> {
        let mut files = BTreeMap::new();
        for step in self.steps()? {
            for (path, _) in self.read(step)? {
                files.entry(path).or_insert(step);
            }
        }
        Ok(TasksFiles(files))
    }

    /// The first of a step's files that the job has cleared since, unless that `is_excused`.
    pub fn cleared(
        &self,
        step: u64,
        is_excused: impl Fn(&Path) -> bool,
    ) -> Result<Option<PathBuf>> {
        let lines = self.read(step)?;
        if lines.is_empty() {
            return Ok(None);
        }
        let own = TasksFiles(lines.iter().map(|it| (it.0.clone(), step)).collect());
        let mut cleared = Vec::from_iter(lines.into_iter().filter(|it| it.1 == Deed::ScriptClears));
        for later in self.steps()?.into_iter().filter(|&it| it > step) {
            let is_such = |(path, deed): &(PathBuf, Deed)| {
                *deed == Deed::Replaces && own.first_step_below(path).is_some()
            };
            cleared.extend(self.read(later)?.into_iter().filter(is_such));
        }
        Ok(cleared.into_iter().map(|it| it.0).filter(|it| !is_excused(it)).min())
    }

    /// Once no work is left of the steps from the `first` on.
    pub fn forget_from(&self, first: u64) -> Result<()> {
        // The first goes last, so that a launch which is killed meanwhile leaves the next a reason to go on.
        for step in self.steps()?.into_iter().rev().filter(|&it| it >= first) {
            if_present(fs::remove_dir_all(self.lines(step).folder))?;
        }
        Ok(())
    }

    /// Those that have lists, in order.
    fn steps(&self) -> io::Result<Vec<u64>> {
        let mut steps = Vec::new();
        for entry in if_present(self.state.read_dir())?.into_iter().flatten() {
            let path = entry?.path();
            steps.extend(
                number_of_step(&path).filter(|_| path.extension() == Some(EXTENSION.as_ref())),
            );
        }
        steps.sort_unstable();
        Ok(steps)
    }

    fn read(&self, step: u64) -> Result<Vec<(PathBuf, Deed)>> {
        let lines = self.lines(step).read::<(std::ffi::OsString, Deed)>()?;
        let lines = lines.into_iter().flat_map(|it| it.1);
        Ok(lines.map(|(path, deed)| (self.project.join(path), deed)).collect())
    }

    fn lines(&self, step: u64) -> TermLines {
        TermLines { folder: self.state.join(format!("step-{step}.{EXTENSION}")), run: 0 }
    }
}

impl TasksFiles {
    /// The first step that has changed this real path, or anything below it.
    pub fn first_step_below(&self, path: &Path) -> Option<u64> {
        let from = self.0.range::<Path, _>((Bound::Included(path), Bound::Unbounded));
        from.take_while(|it| it.0.starts_with(path)).map(|it| *it.1).min()
    }
}

/// The `N` of a folder `step-N.EXTENSION`.
pub fn number_of_step(folder: &Path) -> Option<u64> {
    folder.file_stem()?.to_str()?.strip_prefix("step-")?.parse().ok()
}
