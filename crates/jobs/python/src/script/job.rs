//! One `with logstep.Job(...)` of the script: how far it has come, and whether its saved steps hold.

use std::{
    collections::{BTreeSet, VecDeque},
    fs::DirEntry,
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Place, Trust, Version};
use logstep_engine::used::finished;
use logstep_io::sync::{Mutex, MutexGuard};
use logstep_watch::Folders;
use serde::Deserialize;

use super::{
    deeds::Deed,
    first_versions::{self, FirstVersions, Imports, Scope, Stretch},
    host_files::{By, HostFiles, TasksFiles},
    lead::{Lead, Note, Reached},
    records::{self, HeldFolder, TermLines},
    written::List,
};

const PATHS_NAMED: usize = 5;

/// What the script says of a job as it enters that.
#[derive(Deserialize)]
pub struct Description {
    pub state: PathBuf,
    output: PathBuf,
    working: PathBuf,
    pub run: u64,
    /// The script's, or that of a fork of it.
    process: u32,
    /// What the user says is each host's own, or lets tasks change.
    host_paths: Vec<PathBuf>,
    /// The files and folders that the user vouches for.
    assumed: Vec<PathBuf>,
    trusts_dates: bool,
}

pub struct Job {
    pub state: PathBuf,
    own_folders: OwnFolders,
    pub process: u32,
    pub working: PathBuf,
    folders: Folders,
    /// Both as they were named, and without links.
    pub host_paths: Vec<PathBuf>,
    pub host_files: HostFiles,
    /// As they were after the latest step, once the script has asked.
    tasks_files: Mutex<Option<TasksFiles>>,
    /// Its paths come both as they were named, and without links.
    pub trust: Trust,
    /// None within another job's block.
    pub lead: Option<Lead>,
    pub written: List,
    progress: Mutex<Progress>,
    /// The steps that have given it a result. One that has failed may still have that of an earlier run.
    ended: Mutex<BTreeSet<u64>>,
    /// With the last step whose reads it has.
    first_versions: Mutex<(FirstVersions, u64)>,
    /// The stretches that the script has gone through without leading, each with the step before it.
    followed: Mutex<VecDeque<(u64, Stretch)>>,
    held: HeldFolder,
}

/// A job's state folder and its output, without links.
#[derive(Clone)]
pub struct OwnFolders([PathBuf; 2]);

impl OwnFolders {
    pub fn new(state: &Path, output: &Path) -> Self {
        Self([real(state), real(output)])
    }

    /// Whether a path without links is in one of them, or lies beside the output while that is published.
    pub fn hold(&self, path: &Path) -> bool {
        let [_, output] = &self.0;
        let name = output.file_name().unwrap_or_default().display();
        let hidden = output.with_file_name(format!(".{name}.logstep-"));
        self.0.iter().any(|own| path.starts_with(own))
            || path
                .as_os_str()
                .as_encoded_bytes()
                .starts_with(hidden.as_os_str().as_encoded_bytes())
    }
}

#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// The latest step that the script has come to.
    pub step: u64,
    /// The number of the lead's latest note that the script has gone past.
    pub note: u64,
    /// Whether that note asks who goes on.
    pub is_asked: bool,
    /// It has read what earlier launches have written, as it does once it leads.
    pub has_set_out: bool,
    /// It is past the `with` block.
    pub has_left: bool,
    /// It has gone on to another job, or exits.
    pub has_ended: bool,
}

impl Job {
    pub fn new(description: Description) -> Result<Self> {
        let Description { state, output, working, run, process, host_paths, assumed, trusts_dates } =
            description;
        let ignored = [std::slice::from_ref(&state), &host_paths].concat();
        let project = [working.as_path()].into_iter().chain(output.parent());
        let folders =
            project.fold(Folders::new(&ignored)?, |all, it| all.for_script(it).sharing(it));
        let held = HeldFolder::open(&state)?;
        let [lines, ledger] =
            ["written", "changes"].map(|name| TermLines { folder: held.join(name), run });
        let [assumed, host_paths] = [assumed, host_paths]
            .map(|all| all.into_iter().flat_map(|it| [real(&it), it]).collect());
        Ok(Self {
            own_folders: OwnFolders::new(&state, &output),
            host_files: HostFiles::of(&state)?,
            tasks_files: Mutex::default(),
            state,
            process,
            written: List { lines, ledger, working: working.clone() },
            working,
            folders,
            host_paths,
            trust: Trust { dates: trusts_dates, assumed },
            lead: None,
            progress: Mutex::default(),
            ended: Mutex::default(),
            first_versions: Mutex::default(),
            followed: Mutex::default(),
            held,
        })
    }

    pub fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock()
    }

    /// As [`Lead::await_note`], for the next one.
    pub fn await_next_note(
        &self,
        is_past_step: bool,
        may_lead: bool,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Option<Note>> {
        let note = self.progress().note + 1;
        let next = self.with_lead(|lead| lead.await_note(note, is_past_step, may_lead, is_wanted));
        Ok(next?.flatten())
    }

    /// As [`Lead::settle_driver`].
    pub fn settle_driver(&self, is_wanted: impl Fn() -> bool) -> Result<bool> {
        let note = self.progress().note + 1;
        Ok(self.with_lead(|lead| lead.settle_driver(note, is_wanted))?.unwrap_or(false))
    }

    /// For a call in which this script may take the lead's place.
    fn with_lead<T>(&self, call: impl FnOnce(&Lead) -> Result<T>) -> Result<Option<T>> {
        let (Some(lead), Progress { note, has_left, .. }) = (&self.lead, *self.progress()) else {
            return Ok(None);
        };
        let led_before = lead.leads();
        let answer = call(lead)?;
        if has_left && !led_before && lead.leads() {
            // Only the lead marks the end of the block, and slower scripts may be waiting for that.
            lead.leave_note(note, Note { reached: Reached::End, asks: false })?;
            lead.mark_left(true);
        }
        Ok(Some(answer))
    }

    /// Fails if another command's script has taken over.
    pub fn leads_now(&self) -> Result<bool> {
        let Some(lead) = &self.lead else { return Ok(false) };
        while lead.heed_later_term()? {}
        Ok(lead.leads())
    }

    /// What its script has open for writing, apart from where that prints.
    pub fn open_files(&self) -> Result<BTreeSet<PathBuf>> {
        let folder = PathBuf::from(format!("/proc/{}/fd", self.process));
        // The mode of a descriptor's link says how it was opened.
        let writes = |it: &DirEntry| it.metadata().is_ok_and(|it| !it.permissions().readonly());
        let links = folder.read_dir()?.flatten().filter(writes);
        let mut open = BTreeSet::from_iter(links.flat_map(|it| it.path().read_link()));
        for log in ["1", "2"].iter().flat_map(|it| folder.join(it).read_link()) {
            open.remove(&log);
        }
        Ok(open)
    }

    /// Whether a path without links is the same for all hosts, and not logstep's own.
    pub fn shares(&self, path: &Path) -> bool {
        self.folders.shares(path) && !self.own_folders.hold(path)
    }

    /// For people.
    pub fn name_of(&self, path: &Path) -> String {
        path.strip_prefix(&self.working).unwrap_or(path).display().to_string()
    }

    /// The first few paths that are not as a saved step has found them. Its tasks' inputs lie in `places`.
    /// There is no answer unless the step has sealed a result.
    pub fn changed_since(
        &self,
        step: u64,
        working: &Path,
        places: &[PathBuf],
    ) -> Result<Option<Vec<String>>> {
        let folders = places.iter().fold(self.folders.clone(), |all, it| all.sharing(it));
        let may_differ = |path: &Path| {
            let is_hosts_own = match folders.place_of(path) {
                Place::Shared => false,
                Place::Local => matches!(Version::of(path), Ok(Version::Absent)),
                Place::Excused => true,
            };
            let is_assumed = self.trust.assumed.iter().any(|it| path.starts_with(it));
            is_hosts_own || is_assumed || self.own_folders.hold(&real(path))
        };
        let state = self.state_of(step);
        let changed = finished::changed_since(&state, working, &self.trust, &may_differ)?;
        let name =
            |path: PathBuf| path.strip_prefix(working).unwrap_or(&path).display().to_string();
        Ok(changed.map(|all| all.into_iter().take(PATHS_NAMED).map(name).collect()))
    }

    /// The steps whose tasks have changed a real path in a host path, or anything below it.
    pub fn steps_that_wrote(&self, path: &Path) -> Result<BTreeSet<u64>> {
        let overlaps = |it: &PathBuf| path.starts_with(it) || it.starts_with(path);
        if !self.host_paths.iter().any(overlaps) || self.own_folders.hold(path) {
            return Ok(BTreeSet::new());
        }
        let known = &mut *self.tasks_files.lock();
        let files = known.take().map_or_else(|| self.host_files.tasks_files(), Ok)?;
        Ok(known.insert(files).steps_below(path).collect())
    }

    /// Once tasks may have changed more.
    pub fn forget_tasks_files(&self) {
        *self.tasks_files.lock() = None;
    }

    /// Holds a deed of the script's against each step that has written at that real path.
    pub fn note_deed(&self, path: &Path, deed: &Deed) -> Result<()> {
        for step in self.steps_that_wrote(path)? {
            match self.host_files.note(step, By::Script, path, deed) {
                Err(error) if !TermLines::is_closed(&error) => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }

    /// The name of a file that a step's tasks have changed in a host path, and that has been cleared since. If the
    /// launch `has_others`, what lies on their own disks is out of sight.
    pub fn cleared_since(&self, step: u64, has_others: bool) -> Result<Option<String>> {
        let cleared = self.host_files.cleared(step)?;
        if cleared.is_empty() {
            self.host_files.forget_scripts_deeds(step);
        }
        let counts = |path: &Path| !self.trust.assumed.iter().any(|it| path.starts_with(it));
        if let Some(path) = cleared.iter().find(|it| counts(it)) {
            return Ok(Some(self.name_of(path)));
        }
        for (path, is_of_here) in self.host_files.lost(step, counts)? {
            if !has_others || is_of_here || self.is_on_shared_storage(&path)? {
                return Ok(Some(self.name_of(&path)));
            }
        }
        Ok(None)
    }

    /// Whether other hosts see what is at a real path, or would.
    pub fn is_on_shared_storage(&self, path: &Path) -> Result<bool> {
        let is_there = |it: &&Path| !matches!(logstep_io::fs::try_is_dir(it), Ok(false));
        let volume =
            logstep_io::fs::volume(path.ancestors().skip(1).find(is_there).unwrap_or(path))?;
        Ok(!volume.is_local || volume.device == logstep_io::fs::volume(&self.state)?.device)
    }

    /// Its state folder and its output, without links.
    pub fn own_folders(&self) -> [PathBuf; 2] {
        self.own_folders.0.clone()
    }

    /// Before a step runs in a `working` folder, from which the paths in its table start.
    pub fn note_working(&self, step: u64, working: &Path) -> Result<()> {
        if self.working_of(step)? != working {
            let (file, below) = (self.working_file(step), working.strip_prefix(&self.working));
            records::replace(&file, &below.unwrap_or(working))?;
            std::fs::File::open(file)?.sync_all()?;
        }
        Ok(())
    }

    fn working_of(&self, step: u64) -> Result<PathBuf> {
        let noted: Option<PathBuf> = records::read(&self.working_file(step))?;
        Ok(noted.map_or(self.working.clone(), |it| self.working.join(it)))
    }

    fn working_file(&self, step: u64) -> PathBuf {
        self.held.join(&format!("step-{step}.working"))
    }

    /// Holds the job to one version of each input, up to the end of a stretch of the script's. A follower
    /// keeps its stretches until it `leads`.
    pub fn add_stretch(&self, stretch: Stretch, imports: &Imports, leads: bool) -> Result<()> {
        let (latest, mut followed) = (self.progress().step, self.followed.lock());
        if !leads {
            followed.push_back((latest, stretch));
            return Ok(());
        }
        if !followed.is_empty() {
            // The lead before may have made folders.
            let written = self.written.read(|_| true)?;
            while let Some((step, mut earlier)) = followed.front().cloned() {
                earlier.changed.extend(written.paths().cloned());
                self.add_stretch_after(step, earlier, imports)?;
                followed.pop_front();
            }
        }
        self.add_stretch_after(latest, stretch, imports)
    }

    /// As a step ends, and before the script can point a link elsewhere. A follower leaves it to the next stretch.
    pub fn end_step(&self, leads: bool) -> Result<()> {
        self.held.renew(&self.state)?;
        self.lead.iter().try_for_each(Lead::renew_folder)?;
        let step = self.progress().step;
        self.ended.lock().insert(step);
        if leads && !self.host_paths.is_empty() {
            self.host_files.note_leftovers(step)?;
        }
        if leads && self.followed.lock().is_empty() {
            let (versions, last) = &mut *self.first_versions.lock();
            self.add_step(versions, step)?;
            *last = step;
        }
        Ok(())
    }

    /// The latest step that has given the script a result.
    pub fn last_ended(&self) -> Option<u64> {
        self.ended.lock().last().copied()
    }

    fn add_step(&self, versions: &mut FirstVersions, step: u64) -> Result<()> {
        if !self.ended.lock().contains(&step) {
            return Ok(());
        }
        let working = self.working_of(step)?;
        versions.add_step(finished::uses(&self.state_of(step), &working)?, &working)
    }

    /// As the script starts again from its first line.
    pub fn restart(&self) {
        *self.progress() = Progress::default();
        *self.first_versions.lock() = Default::default();
        self.ended.lock().clear();
        self.followed.lock().clear();
    }

    fn add_stretch_after(&self, latest: u64, stretch: Stretch, imports: &Imports) -> Result<()> {
        let (versions, last) = &mut *self.first_versions.lock();
        versions.limit_to(Scope {
            working: self.working.clone(),
            beside: self.own_folders.0[1].parent().map(PathBuf::from),
            excused: [
                std::slice::from_ref(&self.state),
                &self.host_paths,
                &self.trust.assumed,
                &self.own_folders.0,
            ]
            .concat(),
            imports: imports.clone(),
            trusts_dates: self.trust.dates,
        });
        (*last + 1..=latest).try_for_each(|step| self.add_step(versions, step))?;
        versions.add_stretch(stretch)?;
        *last = latest;
        Ok(versions.store(&self.held.join(first_versions::FILE))?)
    }

    fn state_of(&self, step: u64) -> PathBuf {
        self.state.join(format!("step-{step}.state"))
    }
}

/// Changes are known by their paths without links.
pub fn real(path: &Path) -> PathBuf {
    let mut missing = Vec::new();
    for folder in path.ancestors() {
        if let Ok(real) = folder.canonicalize() {
            return missing.into_iter().rev().fold(real, |real, name| real.join(name));
        }
        missing.extend(folder.file_name());
    }
    path.to_owned()
}
