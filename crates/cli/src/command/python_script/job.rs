//! One `with logstep.Job(...)` of the script: how far it has come, and whether its saved steps hold.

use std::{
    collections::{BTreeSet, HashMap, HashSet, VecDeque},
    path::{Path, PathBuf},
};

use anyhow::Result;
use logstep_api::{Aspect, Change, Place, Trust, Use, Version};
use logstep_engine::used::finished;
use logstep_io::sync::{Mutex, MutexGuard};
use logstep_watch::{Act, Folders, is_database};
use serde::Serialize;

use super::{
    cleared::Shelf,
    firsts::{self, Firsts, Imports, Scope, Stretch},
    fuse,
    history::{Deed, Event, Hindrance, Need, Obstacle},
    lead::{Lead, Note, Reached},
    ledger::{Ledger, Moment},
    made::is_there,
    pass::{Outset, Pass},
    records::{self, HeldFolder, TermLines},
};

const PATHS_NAMED: usize = 5;

pub struct Job {
    state: PathBuf,
    own_folders: OwnFolders,
    /// The script's, or that of a fork of it.
    pub process: u32,
    pub working: PathBuf,
    folders: Folders,
    /// Its state folder, and what the user says is each host's own.
    ignored: Vec<PathBuf>,
    /// None within another job's block.
    pub lead: Option<Lead>,
    progress: Mutex<Progress>,
    ledger: Mutex<Ledger>,
    /// None unless the script leads, and is watched.
    pass: Mutex<Option<Pass>>,
    history: TermLines,
    /// With the last step whose reads it has.
    firsts: Mutex<(Firsts, u64)>,
    /// The stretches that the script has gone through without leading, each with the step before it.
    followed: Mutex<VecDeque<(u64, Stretch)>>,
    /// The ledger and the history lie in it.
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

/// What the script has done before it came to a job.
pub struct Prelude {
    pub needs: HashMap<(PathBuf, Act), Need>,
    pub changed: HashMap<PathBuf, Changed>,
}

#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// The latest step that the script has come to.
    pub step: u64,
    /// The number of the lead's latest note that the script has gone past.
    pub note: u64,
    /// Whether that note asks who goes on.
    pub is_asked: bool,
    /// It is past the `with` block.
    pub has_left: bool,
    /// It has gone on to another job, or exits.
    pub has_ended: bool,
}

/// What the script has done to a path in this launch.
#[derive(Clone, Copy)]
pub struct Changed {
    /// The most of it.
    pub how: Change,
    /// Whether anything was there before, other than an empty file.
    pub had_data: bool,
    /// The size of the file that was there before.
    pub bytes_before: Option<u64>,
}

impl Changed {
    /// Whether the script has only opened the file for writing, as `touch` does.
    pub fn has_left_alone(self, path: &Path) -> bool {
        let has_size = |bytes| path.metadata().is_ok_and(|it| it.len() == bytes);
        self.how < Change::Write && self.bytes_before.is_some_and(has_size)
    }
}

/// How the paths that a saved step has used compare. It has the first few of each kind.
#[derive(Serialize)]
pub struct Findings {
    changed: Vec<String>,
    /// By a later step, or by the script after this one.
    rewritten: Vec<String>,
    /// The first of those that the step has only read.
    rewritten_input: Option<String>,
    /// Whether the step's tasks have changed any path.
    has_written: bool,
}

impl Job {
    pub fn new(
        state: PathBuf,
        output: &Path,
        working: PathBuf,
        run: u64,
        process: u32,
        ignored: &[PathBuf],
    ) -> Result<Self> {
        let project = [working.as_path()].into_iter().chain(output.parent());
        let folders =
            project.fold(Folders::new(ignored)?, |all, it| all.for_script(it).sharing(it));
        let held = HeldFolder::open(&state)?;
        let lines = |name| TermLines { folder: held.join(name), run };
        let ledger = Mutex::new(Ledger::new(lines("changes"), working.clone()));
        Ok(Self {
            own_folders: OwnFolders::new(&state, output),
            state,
            process,
            working,
            folders,
            ignored: ignored.to_owned(),
            lead: None,
            progress: Mutex::default(),
            ledger,
            pass: Mutex::default(),
            history: lines("history"),
            firsts: Mutex::default(),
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
        is_wanted: impl Fn() -> bool,
    ) -> Result<Option<Note>> {
        let (Some(lead), Progress { note, has_left, .. }) = (&self.lead, *self.progress()) else {
            return Ok(None);
        };
        let led_before = lead.leads();
        let next = lead.await_note(note + 1, is_past_step, is_wanted)?;
        if has_left && !led_before && lead.leads() {
            // Only the lead marks the end of the block, and slower scripts may be waiting for that.
            lead.leave_note(note, Note { reached: Reached::End, asks: false })?;
            lead.mark_left(true);
        }
        Ok(next)
    }

    /// Fails if another command's script has taken over.
    pub fn leads_now(&self) -> Result<bool> {
        let Some(lead) = &self.lead else { return Ok(false) };
        while lead.heed_later_term()? {}
        Ok(lead.leads())
    }

    /// Calls a function with the pass and the script's stretch, if there is a pass.
    pub fn in_pass<T>(&self, call: impl FnOnce(&mut Pass, u64) -> T) -> Option<T> {
        let stretch = self.progress().step;
        self.pass.lock().as_mut().map(|pass| call(pass, stretch))
    }

    pub fn give_up_pass(&self) {
        *self.pass.lock() = None;
    }

    /// Begins a pass of the lead's script, and says what stands in its way.
    pub fn set_out(&self, term: u64, outset: Outset, replays: bool) -> Result<Option<Obstacle>> {
        let mut pass = Pass::begin(self.history.clone(), term, &self.working, outset)?;
        if let Some(earlier) = self.pass.lock().as_mut().filter(|_| !replays) {
            pass.go_on_from(earlier);
        }
        // Another lead may have added to it.
        self.ledger.lock().unload();
        *self.firsts.lock() = Default::default();
        let steps = self.steps()?;
        for step in 1..=steps {
            pass.history.add_step(step, self.changed_by(step)?);
        }
        if steps > 0 && pass.history.began.is_none() {
            self.presume_needs(&mut pass, steps)?;
        }
        let obstacle = match self.cleared_early(&pass)? {
            Some(path) => Some(Obstacle { path, kind: Hindrance::Clears }),
            None => pass.obstacle(replays, |path| self.shares(path))?,
        };
        *self.pass.lock() = Some(pass);
        Ok(obstacle)
    }

    /// A file of saved work that a script has [cleared](super::cleared) above its block.
    fn cleared_early(&self, pass: &Pass) -> Result<Option<PathBuf>> {
        let mut shelf = Shelf::of(self)?;
        if shelf.is_empty() || pass.outset.overwrites {
            return Ok(None);
        }
        let is_lost =
            |it: &PathBuf| self.shares(it) && !pass.is_assumed(it) && shelf.has_more_than(it);
        let lost = self.saved_files(pass.outset.last_saved)?.into_iter().find(is_lost);
        if lost.is_some() {
            // A launch that was killed has not done that.
            let changed = self.changed_paths()?;
            let all = BTreeSet::from_iter(
                changed.iter().flat_map(|it| it.ancestors()).map(PathBuf::from),
            );
            shelf.put_back(all.iter().filter(|it| !is_there(it)))?;
        }
        Ok(lost)
    }

    /// What the tasks of the steps up to the `last` have changed, unless the job has gone on to remove it.
    pub fn saved_files(&self, last: u64) -> Result<Vec<PathBuf>> {
        let (ledger, mut all) = (self.loaded_ledger()?, Vec::new());
        for step in 1..=last.min(self.steps()?) {
            let changed = self.changed_by(step)?.into_iter();
            all.extend(changed.filter(|it| !ledger.has_removed(it, Moment::of_step(step))));
        }
        Ok(all)
    }

    /// Before a script that has taken over clears a path. Other hosts' tasks may have made that since.
    pub fn heed_running_step(&self, path: &Path) -> Result<()> {
        if self.in_pass(|pass, _| pass.may_be_overtaken) == Some(true) && is_there(path) {
            let step = self.steps()?;
            if step > self.progress().step {
                let changed = self.changed_by(step)?;
                self.in_pass(|pass, _| pass.add_running_step(step, changed));
            }
        }
        Ok(())
    }

    /// Release 0.2.0 kept no history. Its script may have needed whatever its ledger shows to have
    /// moved on.
    fn presume_needs(&self, pass: &mut Pass, steps: u64) -> Result<()> {
        let (ledger, mut moved_on) = (self.loaded_ledger()?, Vec::new());
        for path in ledger.unsettled() {
            moved_on.extend(Version::of(path)?.stamp().map(|_| (0, path.clone(), Version::Absent)));
        }
        for step in 1..=steps {
            let mut paths = self.changed_by(step)?;
            paths.retain(|it| ledger.has_changed(it, Moment { step, is_after: true }));
            moved_on.extend(paths.into_iter().map(|path| (step, path, Version::Special)));
        }
        for (stretch, path, version) in moved_on {
            pass.note(stretch, &path, Deed::Needs(Need::Content(version)));
            pass.note(stretch, &path, Deed::Changes);
        }
        Ok(())
    }

    /// What the script changes above its block, it changes in every launch. That is none of the job's
    /// business, unless it keeps the file open.
    pub fn take_over_from(&self, Prelude { needs, changed }: Prelude) -> Result<()> {
        let open = self.open_files()?;
        self.in_pass(|pass, _| {
            for ((path, act), need) in needs.into_iter().filter(|it| self.shares(&it.0.0)) {
                let how = changed.get(&path).map(|it| it.how);
                if how.is_none_or(|it| {
                    it < Change::Write && act == Act::Append && open.contains(&path)
                }) {
                    pass.note(0, &path, Deed::Needs(need));
                }
                if act == Act::Update && open.contains(&path) {
                    pass.note(0, &path, Deed::Changes);
                }
            }
            for (path, Changed { how, .. }) in changed.iter().filter(|it| self.shares(it.0)) {
                if *how >= Change::Write {
                    pass.take_for_own(0, path);
                }
                if open.contains(path) {
                    pass.note(0, path, Deed::Changes);
                }
            }
        });
        Ok(())
    }

    /// Those of its script, apart from where that prints.
    pub fn open_files(&self) -> Result<BTreeSet<PathBuf>> {
        let folder = PathBuf::from(format!("/proc/{}/fd", self.process));
        let mut open: BTreeSet<_> =
            folder.read_dir()?.flatten().flat_map(|it| it.path().read_link()).collect();
        for log in ["1", "2"].iter().flat_map(|it| folder.join(it).read_link()) {
            open.remove(&log);
        }
        Ok(open)
    }

    /// In any launch, by a lead's script or by tasks.
    pub fn changed_paths(&self) -> Result<BTreeSet<PathBuf>> {
        Ok(&self.changed_from(1)? | &self.changed_by_scripts()?)
    }

    fn changed_by_scripts(&self) -> Result<BTreeSet<PathBuf>> {
        let mut paths = BTreeSet::new();
        for event in self.history.read()?.into_iter().flat_map(|(_, events)| events) {
            if let Event::At(_, path, Deed::Changes | Deed::Clears) = event {
                paths.insert(self.working.join(path));
            }
        }
        Ok(paths)
    }

    /// By the tasks of the steps from the `first` on.
    pub fn changed_from(&self, first: u64) -> Result<BTreeSet<PathBuf>> {
        let mut paths = BTreeSet::new();
        for step in first..=self.steps()? {
            paths.extend(self.changed_by(step)?);
        }
        Ok(paths)
    }

    /// A path in the state folder that the script began with.
    pub fn in_state(&self, name: &str) -> PathBuf {
        self.held.join(name)
    }

    /// Whether a path without links is the same for all hosts, and not logstep's own.
    pub fn shares(&self, path: &Path) -> bool {
        self.folders.shares(path) && !self.own_folders.hold(path)
    }

    /// For people.
    pub fn name_of(&self, path: &Path) -> String {
        path.strip_prefix(&self.working).unwrap_or(path).display().to_string()
    }

    /// `term` is that of this script, if it leads. A step `is_new` unless its saved result is to stay.
    pub fn begin_step(&self, term: Option<u64>, step: u64, is_new: bool) -> Result<()> {
        self.progress().step = step;
        term.and_then(|_| self.in_pass(|pass, _| pass.reach(step, is_new))).transpose()?;
        term.filter(|_| is_new).map_or(Ok(()), |term| self.ledger.lock().begin_step(term, step))
    }

    pub fn settle_step(&self, term: u64, step: u64, changed: Vec<PathBuf>) -> Result<()> {
        self.in_pass(|pass, _| pass.history.add_step(step, changed.iter().cloned()));
        self.ledger.lock().settle_step(term, step, changed)
    }

    /// Before the lead's script changes a path.
    pub fn note_change(&self, term: u64, path: &Path, change: Change) {
        let step = self.progress().step;
        if step > 0 {
            self.ledger.lock().note(term, Moment { step, is_after: true }, path, change);
        }
    }

    pub fn settle_script(&self, term: u64) {
        self.ledger.lock().settle_script(term);
    }

    /// The tasks' inputs lie in `places`. `scripts_own` are the paths that the script has changed in this launch.
    pub fn compare(
        &self,
        step: u64,
        working: &Path,
        trust: &Trust,
        places: &[PathBuf],
        scripts_own: &HashMap<PathBuf, Changed>,
    ) -> Result<Findings> {
        let folders = places.iter().fold(self.folders.clone(), |all, it| all.sharing(it));
        let (ledger, rewritten) = (self.loaded_ledger()?, Mutex::new(BTreeSet::new()));
        let is_own = |path: &Path| {
            let is_own = ledger.explains(&real(path), Moment { step, is_after: true });
            let mut rewritten = rewritten.lock();
            if is_own {
                rewritten.insert(path.to_owned());
            }
            let may_differ = match folders.place_of(path) {
                Place::Shared => false,
                Place::Local => matches!(Version::of(path), Ok(Version::Absent)),
                Place::Excused => true,
            };
            is_own || may_differ || self.own_folders.hold(&real(path))
        };
        let state = self.state_of(step);
        let changed = finished::changed_since(&state, working, trust, &is_own)?;
        let changed = changed.unwrap_or(vec![state]);
        let put_back = ledger.put_back_after(step);
        let put_back = put_back.filter(|it| !scripts_own.contains_key(*it) && !trust.assumes(it));
        let name =
            |path: &PathBuf| path.strip_prefix(working).unwrap_or(path).display().to_string();
        let mut rewritten = rewritten.into_inner();
        let written = self.changed_by(step)?;
        let all_written = BTreeSet::from_iter(&written);
        let rewritten_input =
            rewritten.iter().find(|it| !all_written.contains(&real(it))).map(name);
        let is_rewritten = |it: &&PathBuf| ledger.has_changed(it, Moment { step, is_after: true });
        rewritten.extend(written.iter().filter(is_rewritten).take(PATHS_NAMED).cloned());
        let findings = Findings {
            changed: changed.iter().chain(put_back).take(PATHS_NAMED).map(name).collect(),
            rewritten: rewritten.iter().take(PATHS_NAMED).map(name).collect(),
            rewritten_input,
            has_written: !written.is_empty(),
        };
        Ok(findings)
    }

    /// A path that the tasks before a step have changed, and that it would no longer find as it did.
    pub fn moved_on(&self, step: u64) -> Result<Option<PathBuf>> {
        let ledger = self.loaded_ledger()?;
        let read = finished::uses(&self.state_of(step), &self.working_of(step)?)?;
        let read = BTreeSet::from_iter(
            read.iter().filter(|it| it.version.is_read()).map(|it| real(&it.path)),
        );
        let has_moved_on = |path: &PathBuf| {
            let since = Moment { step, is_after: !read.contains(path) };
            ledger.has_changed(path, since) || ledger.has_removed(path, since)
        };
        for earlier in 1..step {
            if let Some(path) = self.changed_by(earlier)?.into_iter().find(has_moved_on) {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    /// The first path that a step's tasks have changed, and that the script has since removed or begun
    /// anew on its way to that step. Saved tasks will not put their part there again.
    pub fn undone(
        &self,
        step: u64,
        trust: &Trust,
        scripts_own: &HashMap<PathBuf, Changed>,
    ) -> Result<Option<PathBuf>> {
        if scripts_own.values().all(|it| it.how < Change::Write) {
            return Ok(None);
        }
        let ledger = self.loaded_ledger()?;
        let is_undone = |path: &PathBuf| {
            let changes = path.ancestors().filter_map(|it| scripts_own.get(it));
            let destroys = changes.filter(|it| it.had_data).any(|it| it.how >= Change::Write);
            // It may have gone in or after the step anyway.
            destroys && !ledger.has_removed(path, Moment::of_step(step)) && !trust.assumes(path)
        };
        let undone = self.changed_by(step)?.into_iter().find(is_undone);
        Ok(undone.map(|it| it.strip_prefix(&self.working).unwrap_or(&it).to_owned()))
    }

    /// As [`Self::undone`], for any step, and for the files of another script that leads.
    pub fn any_undone(
        &self,
        trust: &Trust,
        scripts_own: &HashMap<PathBuf, Changed>,
    ) -> Result<Option<PathBuf>> {
        let cleared = scripts_own.iter().filter(|(_, it)| it.had_data && it.how >= Change::Write);
        let mut cleared = cleared.map(|it| it.0).filter(|it| self.shares(it)).peekable();
        if cleared.peek().is_none() {
            return Ok(None);
        }
        let undone =
            (1..=self.steps()?).find_map(|it| self.undone(it, trust, scripts_own).transpose());
        // Another script is adding to it.
        self.ledger.lock().unload();
        let its_own = self.changed_by_scripts()?;
        let of_script = cleared.find(|it| its_own.contains(*it) && !trust.assumes(it));
        Ok(undone.transpose()?.or(of_script.map(|it| self.name_of(it).into())))
    }

    /// How many have a state folder.
    fn steps(&self) -> Result<u64> {
        let mut steps = 0;
        while self.state_of(steps + 1).try_exists()? {
            steps += 1;
        }
        Ok(steps)
    }

    /// Those of some paths that are not as the job has left them since a step began.
    pub fn unexplained(
        &self,
        step: u64,
        working: &Path,
        paths: &mut Vec<PathBuf>,
        leads: bool,
    ) -> Result<()> {
        let (mut ledger, since) = (self.loaded_ledger()?, Moment::of_step(step));
        paths.retain(|path| !ledger.explains(&real(&working.join(path)), since));
        if !leads {
            // Another script is adding to it.
            ledger.unload();
        }
        Ok(())
    }

    /// Those of some paths that the job has not changed since a step began.
    pub fn untouched(&self, step: u64, working: &Path, paths: &mut Vec<PathBuf>) -> Result<()> {
        let ledger = self.loaded_ledger()?;
        paths.retain(|it| !ledger.has_changed(&real(&working.join(it)), Moment::of_step(step)));
        Ok(())
    }

    /// Its state folder and its output, without links.
    pub fn own_folders(&self) -> [PathBuf; 2] {
        self.own_folders.0.clone()
    }

    /// The paths that a step's tasks have changed.
    pub fn changed_by(&self, step: u64) -> Result<Vec<PathBuf>> {
        finished::changed_by_tasks(&self.state_of(step), &self.working_of(step)?)
    }

    /// Returns once this host sees what other hosts' tasks have written in a step.
    pub fn refresh_after(&self, step: u64) -> Result<()> {
        let mut mounts = fuse::writable_mounts()?;
        mounts.retain(|it| self.folders.shares(it) || self.state.starts_with(it));
        let is_on_one = |path: &&PathBuf| mounts.iter().any(|it| path.starts_with(it));
        if !mounts.is_empty() && self.changed_by(step)?.iter().any(|it| is_on_one(&it)) {
            let files =
                finished::changed_by_several(&self.state_of(step), &self.working_of(step)?)?;
            fuse::outlast_caches(files.iter().filter(is_on_one))?;
        }
        Ok(())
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
    /// keeps its stretches until it leads.
    pub fn add_stretch(&self, stretch: Stretch, imports: Imports) -> Result<()> {
        let (latest, mut followed) = (self.progress().step, self.followed.lock());
        if self.pass.lock().is_none() {
            followed.push_back((latest, stretch));
            return Ok(());
        }
        // A successor ends its stretch twice. To add it again would forget what the step has made.
        let is_repeated = followed.back().is_some_and(|it| it.0 == latest) && stretch.is_empty();
        while let Some((step, earlier)) = followed.front().cloned() {
            self.add_stretch_after(step, earlier, imports.clone())?;
            followed.pop_front();
        }
        if is_repeated { Ok(()) } else { self.add_stretch_after(latest, stretch, imports) }
    }

    /// As the script starts again from its first line.
    pub fn restart(&self) {
        *self.progress() = Progress::default();
        self.followed.lock().clear();
    }

    fn add_stretch_after(&self, latest: u64, mut stretch: Stretch, imports: Imports) -> Result<()> {
        let added = self.in_pass(|pass, _| {
            let (firsts, last) = &mut *self.firsts.lock();
            let excused = [&self.ignored, &pass.outset.assumed, &self.own_folders.0[..]].concat();
            let beside = self.own_folders.0[1].parent().map(PathBuf::from);
            let (working, trusts_dates) = (self.working.clone(), pass.outset.trusts_dates);
            firsts.limit_to(Scope { working, beside, excused, imports, trusts_dates });
            let mut made = Vec::new();
            for step in *last + 1..=latest {
                let (state, working) = (self.state_of(step), self.working_of(step)?);
                let (its_own, uses) = finished::uses(&state, &working)?
                    .into_iter()
                    .partition(|it| it.version.aspect() == Aspect::Made);
                firsts.add_step(uses, &working)?;
                made = its_own;
            }
            if !made.is_empty() {
                let several = finished::changed_by_several(
                    &self.state_of(latest),
                    &self.working_of(latest)?,
                )?;
                let later = pass.history.changed_by_tasks_since(latest + 1);
                let others =
                    HashSet::<&Path>::from_iter(later.chain(&stretch.unseen).map(PathBuf::as_path));
                made.retain(|it| !it.path.ancestors().any(|it| others.contains(it)));
                let several = HashSet::<&Path>::from_iter(several.iter().map(AsRef::as_ref));
                made = self.as_left_by(latest, made, &several)?;
            }
            let since = latest.min(*last + 1);
            stretch.unseen.extend(pass.history.changed_by_tasks_since(since).cloned());
            stretch.changed.extend(pass.history.changed_by_script_since(since).cloned());
            firsts.add_stretch(stretch, made)?;
            *last = latest;
            Ok(firsts.store(&self.held.join(firsts::FILE))?)
        });
        added.unwrap_or(Ok(()))
    }

    /// No task has seen the last of a file that was appended to, or that `several` have changed. The ledger has.
    fn as_left_by(&self, step: u64, made: Vec<Use>, several: &HashSet<&Path>) -> Result<Vec<Use>> {
        let (mut known, others): (Vec<_>, Vec<_>) = made.into_iter().partition(|it| {
            matches!(it.version, Version::Made { content: Some(_), .. })
                && !it.path.ancestors().any(|it| several.contains(it))
        });
        if !others.is_empty() {
            let ledger = self.loaded_ledger()?;
            for path in BTreeSet::from_iter(others.into_iter().map(|it| it.path)) {
                // Mere readers fold a database's log into it.
                let left = ledger.left_by(step, &path).filter(|_| !is_database(&path));
                known.extend(left.map(|it| Use { path, version: Version::ReadBack(it) }));
            }
        }
        Ok(known)
    }

    fn state_of(&self, step: u64) -> PathBuf {
        self.state.join(format!("step-{step}.state"))
    }

    fn loaded_ledger(&self) -> Result<MutexGuard<'_, Ledger>> {
        let mut ledger = self.ledger.lock();
        ledger.load(|step| self.changed_by(step))?;
        Ok(ledger)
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
