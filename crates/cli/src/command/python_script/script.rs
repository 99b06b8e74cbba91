//! The watched script: what it has read and changed, and which of its changes may happen.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    env, io, mem,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use logstep_api::{Change, Use, Version};
use logstep_io::sync::Mutex;
use logstep_watch::{Folders, Pretend, Rules, Watcher};
use rustix::io::Errno;

use super::{
    job::{Changed, Job, Progress, real},
    lead::{BEAT, Lead, Note, Reached},
    ledger::SETTLED_A_STEP,
    seen::{self, Seen},
};

/// A script's changes are noted for so many of its latest jobs.
const JOBS_TOLD: usize = 8;

#[derive(Default)]
pub struct Script {
    /// With the folder that its relative paths start from.
    watcher: OnceLock<(Watcher, PathBuf)>,
    state: Mutex<State>,
    /// Whether it has been seen to run since the last beat.
    has_run: AtomicBool,
    has_ended: AtomicBool,
}

#[derive(Default)]
struct State {
    jobs: Vec<Arc<Job>>,
    /// How many of its threads are in logstep's own code.
    pauses: usize,
    /// What it has changed in all, and since the lead's latest note.
    changed: HashMap<PathBuf, Changed>,
    newly_changed: BTreeSet<PathBuf>,
    /// Its jobs' outputs and state folders, and what their tasks have changed.
    changed_by_jobs: HashSet<PathBuf>,
    /// Whether it is waiting for the lead, in a call that would change a path.
    is_held: bool,
}

impl Script {
    pub fn watch(self: &Arc<Self>, thread: u32, working: &Path, ignored: &[PathBuf]) -> Result<()> {
        env::set_current_dir(working)?;
        let (folders, script) = (Folders::new(ignored)?, Arc::clone(self));
        // It keeps no folder busy.
        env::set_current_dir("/")?;
        let gate = Box::new(move |path: &Path, change| script.admit(path, change));
        let watcher = Watcher::attach(thread, Rules { folders, gate: Some(gate), job: None })?;
        watcher.take_for_script();
        watcher.pause(self.state.lock().pauses > 0);
        _ = self.watcher.set((watcher, working.to_owned()));
        Ok(())
    }

    /// Leaves these paths unwatched from now on, and returns the job's number.
    pub fn add(&self, job: Job, ignored: &[PathBuf]) -> usize {
        self.watcher.get().inspect(|(watcher, _)| watcher.ignore(ignored));
        let mut state = self.state.lock();
        state.newly_changed.clear();
        state.changed_by_jobs.extend(job.own_folders());
        state.jobs.push(Arc::new(job));
        state.jobs.len() - 1
    }

    pub fn job(&self, number: usize) -> Result<Arc<Job>> {
        self.state.lock().jobs.get(number).cloned().context("the script has no such job")
    }

    /// As the script enters logstep's own code. Returns what it has seen since it last did.
    pub fn pause(&self) -> Result<Vec<Seen>> {
        self.state.lock().pauses += 1;
        let Some((watcher, working)) = self.watcher.get() else { return Ok(Vec::new()) };
        watcher.pause(true);
        let uses = watcher.take_uses().inspect_err(|_| self.resume())?;
        self.settle();
        let state = self.state.lock();
        let uses = uses.into_iter().map(|it| Use { path: working.join(it.path), ..it });
        let is_own =
            |path: &Path| state.changed.get(path).is_some_and(|it| !it.has_left_alone(path));
        Ok(seen::in_uses(uses, is_own))
    }

    /// Notes what a step's tasks have changed, if this script leads.
    pub fn settle_step(&self, job: &Job, step: u64) -> Result<()> {
        let Some(term) = self.term_in(job) else { return Ok(()) };
        let changed = job.changed_by(step)?;
        self.state.lock().changed_by_jobs.extend(changed.iter().take(SETTLED_A_STEP).cloned());
        job.settle_step(term, step, changed)
    }

    /// Those of some `paths`, and of the entries of some `folders`, that this launch has changed.
    pub fn own_among(&self, mut paths: Vec<PathBuf>, folders: &[PathBuf]) -> Vec<PathBuf> {
        let state = self.state.lock();
        let own: HashSet<_> = state.changed.keys().chain(&state.changed_by_jobs).cloned().collect();
        let whole: HashSet<_> = state.jobs.iter().flat_map(|job| job.own_folders()).collect();
        drop(state);
        paths.retain(|path| {
            let path = real(path);
            own.contains(&path) || path.ancestors().any(|it| whole.contains(it))
        });
        let folders: HashMap<_, _> = folders.iter().map(|it| (real(it), it)).collect();
        let entry = |it: &PathBuf| Some(folders.get(it.parent()?)?.join(it.file_name()?));
        paths.extend(own.iter().filter_map(entry).filter(|it| it.to_str().is_some()));
        paths
    }

    pub fn resume(&self) {
        let mut state = self.state.lock();
        state.pauses = state.pauses.saturating_sub(1);
        let is_paused = state.pauses > 0;
        drop(state);
        self.watcher.get().inspect(|(watcher, _)| watcher.pause(is_paused));
    }

    /// As the script starts again from its first line.
    pub fn restart(&self) {
        self.state.lock().jobs.iter().for_each(|job| *job.progress() = Progress::default());
        self.state.lock().pauses = 0;
        self.state.lock().changed.clear();
        self.resume();
    }

    /// Waits for the lead's next note, and goes past it. None means that this script is to leave it.
    pub fn follow(&self, job: &Job) -> Result<Option<Reached>> {
        let note = job.await_next_note(|| !self.has_ended.load(Ordering::Relaxed))?;
        if note.is_some() {
            self.pass_note(job);
        }
        Ok(note.map(|note| note.reached))
    }

    /// Returns what the note that counts says.
    pub fn leave_note(&self, job: &Job, reached: Reached) -> Result<Reached> {
        let note = Note { reached, changed: self.state.lock().newly_changed.clone() };
        let number = job.progress().note + 1;
        let note = job.lead.as_ref().context("the job has no lead")?.leave_note(number, note)?;
        self.pass_note(job);
        Ok(note.reached)
    }

    /// Goes on without waiting for the lead.
    pub fn pass_note(&self, job: &Job) {
        job.progress().note += 1;
        self.state.lock().newly_changed.clear();
    }

    /// The files that the script has changed since the lead's latest note, as they are now.
    pub fn newly_written(&self) -> Vec<Use> {
        let paths = self.state.lock().newly_changed.clone();
        let version = |path: PathBuf| Some(Use { version: Version::of(&path).ok()?, path });
        paths.into_iter().filter_map(version).filter(|it| it.version.stamp().is_some()).collect()
    }

    pub fn changed(&self) -> HashMap<PathBuf, Changed> {
        self.state.lock().changed.clone()
    }

    /// The term in which this script leads its latest job, if it does.
    pub fn term(&self) -> Option<u64> {
        self.led_job()?.lead.as_ref().filter(|lead| lead.leads()).map(Lead::term)
    }

    /// The term in which it writes a job's ledger.
    pub fn term_in(&self, job: &Job) -> Option<u64> {
        self.term().map(|latest| job.lead.as_ref().map_or(latest, Lead::term))
    }

    /// Decides on a change, while the process that wants it waits.
    ///
    /// Another script than the lead's waits until the lead has come as far. If the lead has changed the
    /// same path, the call does nothing. Otherwise the path is that host's own, like a log.
    fn admit(&self, path: &Path, change: Change) -> io::Result<()> {
        let job = self.led_job().filter(|_| change != Change::Append);
        if let Some(job) = job.filter(|it| it.lead.as_ref().is_some_and(Lead::has_others)) {
            self.state.lock().is_held = true;
            let note = job.await_next_note(|| !self.has_ended.load(Ordering::Relaxed));
            self.state.lock().is_held = false;
            match note {
                Ok(Some(note)) if path.ancestors().any(|it| note.changed.contains(it)) => {
                    let harmless = Changed { how: change, had_data: false, bytes_before: None };
                    self.state.lock().changed.entry(path.to_owned()).or_insert(harmless);
                    // It may want to read the file. If it is SQLite, it then opens it just for that.
                    let is_update = change == Change::Update;
                    return Err(if is_update {
                        Errno::ROFS.into()
                    } else {
                        io::Error::other(Pretend)
                    });
                }
                Err(_) if !job.lead.as_ref().is_some_and(Lead::is_removed) => {
                    return Err(Errno::IO.into());
                }
                _ => {}
            }
        }
        let before = path.symlink_metadata().ok();
        let had_data = before.as_ref().is_some_and(|it| it.is_dir() || it.len() > 0);
        let bytes_before = before.filter(|it| it.is_file()).map(|it| it.len());
        let mut state = self.state.lock();
        if change != Change::Update {
            let first = Changed { how: change, had_data, bytes_before };
            let changed = state.changed.entry(path.to_owned()).or_insert(first);
            changed.how = change.max(changed.how);
        }
        if change != Change::Append {
            state.newly_changed.insert(path.to_owned());
        }
        drop(state);
        self.for_ledgers(|job, term| job.note_change(term, path, change));
        Ok(())
    }

    pub fn settle(&self) {
        self.for_ledgers(Job::settle_script);
    }

    fn for_ledgers(&self, write: impl Fn(&Job, u64)) {
        let jobs = Vec::from_iter(self.state.lock().jobs.iter().rev().take(JOBS_TOLD).cloned());
        for job in jobs {
            self.term_in(&job).inspect(|&term| write(&job, term));
        }
    }

    fn led_job(&self) -> Option<Arc<Job>> {
        self.state.lock().jobs.iter().rfind(|job| job.lead.is_some()).cloned()
    }

    pub fn note_running(&self, is_running: bool) {
        self.has_run.fetch_or(is_running || self.state.lock().is_held, Ordering::Relaxed);
    }

    /// Shows life for as long as the script runs, even if that is in one long call.
    pub fn show_life(&self) {
        for count in 1.. {
            thread::sleep(BEAT);
            if !self.has_run.swap(false, Ordering::Relaxed) {
                continue;
            }
            let jobs = self.state.lock().jobs.clone();
            let is_paused = self.state.lock().pauses > 0;
            for (job, lead) in jobs.iter().filter_map(|job| Some((job, job.lead.as_ref()?))) {
                let progress = *job.progress();
                match progress {
                    Progress { has_ended: true, .. } => {}
                    Progress { has_left: true, .. } => lead.beat_in_place(),
                    Progress { note, .. } => lead.beat(count, is_paused.then_some(note)),
                }
            }
        }
    }

    /// Returns early if the script has ended.
    pub fn await_end(&self, limit: Duration) {
        match self.watcher.get().filter(|(watcher, _)| watcher.status().is_none()) {
            Some((watcher, _)) => _ = watcher.wait(limit),
            None => thread::sleep(limit),
        }
    }

    /// Returns once no process is left that needs the watcher.
    pub fn handle_end(&self) {
        self.has_ended.store(true, Ordering::Relaxed);
        self.settle();
        let jobs = mem::take(&mut self.state.lock().jobs);
        let unended = jobs.iter().filter(|job| !job.progress().has_ended);
        unended.filter_map(|job| job.lead.as_ref()).for_each(Lead::resign);
        self.watcher.get().inspect(|(watcher, _)| watcher.await_end(Duration::MAX));
    }
}
