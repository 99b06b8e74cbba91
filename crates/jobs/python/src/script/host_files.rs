//! What each step's tasks have changed in host paths, where they have no fence.
//!
//! Such a step is no pure function: its saved work stands for those files too. So it holds only until the job itself
//! clears one of them, by its script or by a later step, or until anybody has removed one or cut it short. Others' other
//! edits are not compared. See `journal/python-host-paths.md`.
//!
//! The folder `step-N.host-files` has a list of each node's [`Deed`]s in that step. The folder `script` in it has those
//! that scripts have then done to the same files.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Version, parallel};
use logstep_io::{
    fs::if_present,
    process::{machine_name, random_bytes},
};

use super::{
    deeds::{Deed, Left, is_lost},
    job::real,
    records::{self, TermLines},
};

const EXTENSION: &str = "host-files";

/// The file beside some lists that says how many lines of each writer have been [settled](HostFiles::settle).
const SETTLED: &str = "settled";

type Settled = BTreeMap<u64, usize>;
type Line = (OsString, Deed);

/// Who has done a deed.
#[derive(Clone, Copy)]
pub enum By {
    Tasks,
    Script,
}

/// The lists of one script's steps, for one process.
pub struct HostFiles {
    state: PathBuf,
    /// Stored paths start from here, so that a project can be moved.
    project: PathBuf,
    writer: u64,
}

/// Real paths that tasks have changed, each with a step that has.
pub struct TasksFiles(BTreeSet<(PathBuf, u64)>);

impl HostFiles {
    pub fn of(state: &Path) -> io::Result<Self> {
        let project = real(state.parent().unwrap_or(state));
        Ok(Self { state: state.to_owned(), project, writer: u64::from_le_bytes(random_bytes()?) })
    }

    /// Before the deed is done to a real path.
    pub fn note(&self, step: u64, by: By, path: &Path, deed: &Deed) -> io::Result<()> {
        let line = [(path.strip_prefix(&self.project).unwrap_or(path).as_os_str(), deed)];
        let append = || self.lines(step, by).append(self.writer, &line).map(drop);
        match append() {
            // Another node has just made the folder.
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => append(),
            appended => appended,
        }
    }

    pub fn tasks_files(&self) -> Result<TasksFiles> {
        let mut files = BTreeSet::new();
        for step in self.steps()? {
            files.extend(self.read(step, By::Tasks)?.into_iter().map(|it| (it.0, step)));
        }
        Ok(TasksFiles(files))
    }

    /// Those of a step's files that the job has cleared since.
    pub fn cleared(&self, step: u64) -> Result<BTreeSet<PathBuf>> {
        let own = self.read(step, By::Tasks)?.into_iter().map(|it| (it.0, step));
        let (own, mut cleared) = (TasksFiles(own.collect()), BTreeSet::new());
        if own.0.is_empty() {
            return Ok(cleared);
        }
        let later = self.steps()?.into_iter().filter(|&it| it > step).map(|it| (it, By::Tasks));
        // A run that has been taken back has left its deeds among the step's own.
        let undone = crate::has_been_undone(&self.state)?.then_some((step, By::Tasks));
        for (list, by) in later.chain([(step, By::Script)]).chain(undone) {
            for (path, deed) in self.read(list, by)? {
                if own.steps_below(&path).next().is_some() && deed.has_cleared(&path)? {
                    cleared.insert(path);
                }
            }
        }
        Ok(cleared)
    }

    /// Those of the paths that a step's tasks have left, and that `count`, which are gone or cut short. Each comes with
    /// whether a task on this machine has left it.
    pub fn lost(&self, step: u64, counts: impl Fn(&Path) -> bool) -> Result<Vec<(PathBuf, bool)>> {
        let (mut left, mut taken, machine) = (BTreeMap::new(), BTreeSet::new(), machine_name());
        for (path, deed) in self.read(step, By::Tasks)? {
            match deed {
                Deed::Leaves(it) => {
                    let (least_bytes, is_of_here) = left.entry(path).or_insert((u64::MAX, false));
                    *least_bytes = it.least_bytes().min(*least_bytes);
                    *is_of_here |= it.machine == machine;
                }
                Deed::TakesAway => _ = taken.insert(path),
                _ => {}
            }
        }
        // The last to close a database removes its log.
        left.retain(|path, _| {
            !path.ancestors().any(|it| taken.contains(it))
                && !Version::is_of_database_log(path)
                && counts(path)
        });
        let left = Vec::from_iter(left);
        let findings = parallel::map(&left, |(path, (least_bytes, _))| is_lost(path, *least_bytes));
        let mut lost = Vec::new();
        for ((path, (_, is_of_here)), is_lost) in left.into_iter().zip(findings) {
            lost.extend(is_lost?.then_some((path, is_of_here)));
        }
        Ok(lost)
    }

    /// As a step ends, notes what only attempts that were killed have left. Their retries may have counted on it.
    pub fn note_leftovers(&self, step: u64) -> Result<()> {
        let (mut changed, mut ended) = (BTreeSet::new(), BTreeSet::new());
        for (path, deed) in self.read(step, By::Tasks)? {
            let is_an_end = matches!(deed, Deed::Leaves(_) | Deed::TakesAway);
            if is_an_end { &mut ended } else { &mut changed }.insert(path);
        }
        for path in changed.difference(&ended) {
            let Some(left) = Left::at(path)? else { continue };
            match self.note(step, By::Tasks, path, &Deed::Leaves(left)) {
                Err(error) if !TermLines::is_closed(&error) => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }

    /// Once those deeds have been found harmless. The step's own tasks may then go on with its files.
    pub fn forget_scripts_deeds(&self, step: u64) {
        _ = fs::remove_dir_all(self.lines(step, By::Script).folder);
    }

    /// As the script exits, writes down what the files' state shows. What becomes of them later is others' doing.
    pub fn settle(&self) -> Result<()> {
        let mut counts = Vec::new();
        for step in self.steps()? {
            for lines in [By::Tasks, By::Script].map(|by| self.lines(step, by)) {
                let lists = lines.read::<Line>()?;
                let opens = |it: &Line| matches!(it.1, Deed::Opens(_));
                if lists.iter().flat_map(|it| &it.1).any(opens) {
                    let of_writers = lists.iter().map(|(writer, lines)| (*writer, lines.len()));
                    counts.push((lines.folder.join(SETTLED), Settled::from_iter(of_writers)));
                }
            }
        }
        for step in self.steps()?.into_iter().filter(|_| !counts.is_empty()) {
            for path in self.cleared(step)? {
                self.note(step, By::Script, &path, &Deed::Clears)?;
            }
        }
        Ok(counts.iter().try_for_each(|(file, settled)| records::replace(file, settled))?)
    }

    /// Once no work is left of the steps from the `first` on.
    pub fn forget_from(&self, first: u64) -> Result<()> {
        // The first goes last, so that a launch which is killed meanwhile leaves the next a reason to go on.
        for step in self.steps()?.into_iter().rev().filter(|&it| it >= first) {
            if_present(fs::remove_dir_all(self.lines(step, By::Tasks).folder))?;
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

    fn read(&self, step: u64, by: By) -> Result<Vec<(PathBuf, Deed)>> {
        let (lines, mut deeds) = (self.lines(step, by), Vec::new());
        let settled: Settled = records::read(&lines.folder.join(SETTLED))?.unwrap_or_default();
        for (writer, lines) in lines.read::<Line>()? {
            for (number, (path, deed)) in lines.into_iter().enumerate() {
                let is_settled = settled.get(&writer).is_some_and(|&count| number < count);
                let is_harmless = is_settled && matches!(deed, Deed::Opens(_));
                deeds.push((self.project.join(path), if is_harmless { Deed::Adds } else { deed }));
            }
        }
        Ok(deeds)
    }

    fn lines(&self, step: u64, by: By) -> TermLines {
        let mut folder = self.state.join(format!("step-{step}.{EXTENSION}"));
        folder.extend(matches!(by, By::Script).then_some("script"));
        TermLines { folder, run: 0 }
    }
}

impl TasksFiles {
    /// The steps that have changed this real path, or anything below it.
    pub fn steps_below(&self, path: &Path) -> impl Iterator<Item = u64> {
        let from = self.0.range((path.to_owned(), 0)..);
        from.take_while(move |it| it.0.starts_with(path)).map(|it| it.1)
    }
}

/// The `N` of a folder `step-N.EXTENSION`.
pub fn number_of_step(folder: &Path) -> Option<u64> {
    folder.file_stem()?.to_str()?.strip_prefix("step-")?.parse().ok()
}
