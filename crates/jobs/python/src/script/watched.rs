//! The watched script: its jobs, and what it has read and changed.

mod files;
mod host_paths;
mod linked_files;

use std::{
    collections::{BTreeSet, HashSet},
    env, fs,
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
use logstep_watch::{Folders, Rules, Watcher};

use self::host_paths::Deeds;
use super::{
    changes::{Changes, Extent, version_before},
    first_versions::{Imports, Stretch},
    guard::Guard,
    job::{Job, Progress},
    lead::{BEAT, Beat, Company, Lead, Note, Reached, SILENCE},
    seen::Seen,
    written::Written,
};

/// The status of a job that has stopped, and those of handlers of SIGHUP, SIGUSR1, SIGUSR2, SIGTERM
/// and SIGXCPU.
const STOPPED: [u8; 6] = [75, 129, 138, 140, 143, 152];

/// A script's changes are noted for so many of its latest jobs.
const JOBS_TOLD: usize = 8;

#[derive(Default)]
pub struct Script {
    /// With the folder that its relative paths start from.
    watcher: OnceLock<(Watcher, PathBuf)>,
    state: Mutex<State>,
    pub guard: Guard,
    /// Whether it has been seen to run since the last beat.
    has_run: AtomicBool,
    has_ended: AtomicBool,
    /// What earlier launches have written, for the jobs that this script leads.
    earlier: Mutex<Written>,
    deeds: Mutex<Deeds>,
    /// Held while the watcher is told of a pause.
    pausing: Mutex<()>,
}

#[derive(Default)]
struct State {
    jobs: Vec<Arc<Job>>,
    /// Its threads that are in logstep's own code, each as often as it has entered that.
    paused: Vec<u32>,
    /// Whether it has begun a step, and has not returned to its own code.
    is_in_step: bool,
    has_engine_ended: bool,
    changes: Changes,
    /// What it has changed since the lead's latest note.
    newly_changed: BTreeSet<PathBuf>,
    /// The paths that it has listed as written in place, and has not replaced since.
    listed: HashSet<PathBuf>,
    /// Whether it has changed a file since it last heard that the other scripts go on with it.
    may_be_alone: bool,
    /// What it has done since it last came to a step.
    stretch: Stretch,
    /// The paths in its latest record, and what its other threads have read in the pause after that.
    last_used: HashSet<PathBuf>,
    read_in_pause: Vec<Use>,
    stopped_for: Duration,
    /// The folder in which to leave its exit status.
    exits: Option<PathBuf>,
}

impl Script {
    pub fn watch(self: &Arc<Self>, thread: u32, working: &Path, ignored: &[PathBuf]) -> Result<()> {
        env::set_current_dir(working)?;
        let (folders, script) = (Folders::new(ignored)?.for_script(working), Arc::clone(self));
        // It keeps no folder busy.
        env::set_current_dir("/")?;
        let gate = Box::new(move |path: &Path, change| {
            // The guard has seen all other changes.
            let extent = script.state.lock().changes.get(path).map(|it| it.extent);
            if change == Change::Write && extent == Some(Extent::Opened) {
                script.guard.admit_write(path, &script)?;
                script.state.lock().changes.extend(path, Extent::InPlace);
            }
            Ok(())
        });
        let watcher = Watcher::attach(thread, Rules { gate: Some(gate), ..Rules::new(folders) })?;
        watcher.take_for_script();
        let script = Arc::clone(self);
        watcher.observe(Box::new(move |touch| {
            script.guard.admit(&touch, &script)?;
            script.spare_saved_steps(&touch)?;
            let change = touch.act.change().filter(|_| !script.guard.is_log(&touch.path));
            change.map_or(Ok(()), |it| script.note_change(&touch.path, it))
        }));
        let script = Arc::clone(self);
        watcher.at_exit(move |status| script.handle_exit(status));
        _ = self.watcher.set((watcher, working.to_owned()));
        self.change_pauses(|_| {});
        Ok(())
    }

    /// Returns the job's number.
    pub fn add(&self, job: Job) -> usize {
        if let Some((watcher, _)) = self.watcher.get() {
            let [_, output] = job.own_folders();
            output.parent().inspect(|it| watcher.share(it));
            watcher.add_host_paths(&job.host_paths);
            watcher.ignore(std::slice::from_ref(&job.state));
        }
        let mut state = self.state.lock();
        state.newly_changed.clear();
        state.listed.clear();
        state.jobs.push(Arc::new(job));
        state.jobs.len() - 1
    }

    pub fn job(&self, number: usize) -> Result<Arc<Job>> {
        self.state.lock().jobs.get(number).cloned().context("the script has no such job")
    }

    /// As the script enters logstep's own code. Returns what it has seen since it last did.
    pub fn pause(&self, thread: u32) -> Result<Vec<Seen>> {
        self.change_pauses(|paused| paused.push(thread));
        let Some((watcher, working)) = self.watcher.get() else { return Ok(Vec::new()) };
        let taken = watcher.take_uses().inspect_err(|_| self.resume(thread))?;
        let uses = [std::mem::take(&mut self.state.lock().read_in_pause), taken].concat();
        self.state.lock().last_used =
            uses.iter().filter(|it| it.version.is_read()).map(|it| it.path.clone()).collect();
        let (found, made) = self.state.lock().changes.take_news();
        let mut seen =
            Vec::from_iter(found.iter().filter_map(|it| Seen::of_content(&it.0, "content", &it.1)));
        for path in made {
            let version = version_before(&path, true).unwrap_or(Version::Absent);
            seen.extend(Seen::of_content(&path, "made", &version));
        }
        let uses = uses.into_iter().map(|it| Use { path: working.join(it.path), ..it });
        let is_listing = |it: &Use| matches!(it.version, Version::Listing(_));
        let uses = Vec::from_iter(uses.filter(|it| is_listing(it) || !self.is_own(&it.path)));
        seen.extend(uses.iter().flat_map(Seen::in_use));
        let is_read = |it: &Use| it.version.is_read() || is_listing(it);
        let reads = uses.into_iter().filter(|it| is_read(it) && !self.guard.is_cache(&it.path));
        let (reads, stretch) = (Vec::from_iter(reads), &mut self.state.lock().stretch);
        stretch.reads.extend(reads);
        stretch
            .before_changes
            .extend(found.into_iter().map(|(path, version)| Use { path, version }));
        Ok(seen)
    }

    /// Whether the script has changed what is at a path, or keeps a log there.
    fn is_own(&self, path: &Path) -> bool {
        self.guard.is_log(path) || self.state.lock().changes.has_changed(path)
    }

    /// As the script comes to a step of a job, or exits. Fails if it has read a second version of a file.
    pub fn end_stretch(&self, job: &Job, imports: &Imports) -> Result<()> {
        let Some((watcher, _)) = self.watcher.get() else { return Ok(()) };
        let (mut held, leads) = (watcher.held_files()?, self.term().is_some());
        let logs = self.guard.logs();
        let state = self.state.lock();
        let mut stretch = state.stretch.clone();
        if state.jobs.len() > 1 {
            // Their steps may come in any order.
            stretch.unseen.extend(state.changes.paths(Extent::Opened).cloned());
            stretch.unseen.extend(state.jobs.iter().flat_map(|it| it.own_folders()));
        }
        // Its own listings leave out where it prints.
        let printed = [1, 2].map(|it| fs::read_link(format!("/proc/{}/fd/{it}", job.process)));
        stretch.unseen.extend(printed.into_iter().flatten().chain(logs));
        held.retain(|it| state.changes.get(it).is_some());
        drop(state);
        job.add_stretch(stretch, imports, leads)?;
        self.state.lock().stretch = Stretch::with_open(held);
        Ok(())
    }

    /// Makes the lead of a job its driver, and says whether that is this script.
    pub fn drives(&self, job: &Job) -> Result<bool> {
        job.settle_driver(|| !self.has_ended())
    }

    /// Whether a script of this launch is known to be the driver.
    pub fn has_driver(&self) -> Result<bool> {
        self.led_job().map_or(Ok(false), |it| it.lead.as_ref().map_or(Ok(false), Lead::has_driver))
    }

    pub fn enter_step(&self) {
        let mut state = self.state.lock();
        (state.is_in_step, state.has_engine_ended) = (true, false);
    }

    pub fn note_engines_end(&self) {
        self.state.lock().has_engine_ended = true;
    }

    /// Before a pause ends. What its other threads have read meanwhile counts for the next step.
    pub fn keep_reads_in_pause(&self) -> Result<()> {
        let Some((watcher, _)) = self.watcher.get() else { return Ok(()) };
        let mut reads = watcher.take_uses()?;
        let mut state = self.state.lock();
        reads.retain(|it| it.version.is_read() && !state.last_used.contains(&it.path));
        state.read_in_pause.extend(reads);
        Ok(())
    }

    pub fn resume(&self, thread: u32) {
        self.latest_jobs().iter().for_each(|job| job.forget_tasks_files());
        self.change_pauses(|paused| {
            _ = paused.iter().position(|&it| it == thread).map(|at| paused.remove(at))
        });
    }

    fn change_pauses(&self, change: impl FnOnce(&mut Vec<u32>)) {
        // The tracer takes the state's lock while it holds its own.
        let _turn = self.pausing.lock();
        let mut state = self.state.lock();
        change(&mut state.paused);
        let paused = state.paused.clone();
        state.is_in_step &= !paused.is_empty();
        drop(state);
        self.watcher.get().inspect(|(watcher, _)| watcher.pause(&paused));
    }

    /// As the script starts again from its first line. It has changed no shared file.
    pub fn restart(&self) {
        self.guard.take_on(None);
        let jobs = self.state.lock().jobs.clone();
        jobs.iter().for_each(|job| job.restart());
        self.state.lock().changes = Changes::default();
        *self.deeds.lock() = Deeds::default();
        self.change_pauses(Vec::clear);
    }

    /// For a script that will not return to its own code, which has started them.
    pub fn end_programs(&self) {
        let watcher = self.watcher.get().map(|it| &it.0);
        watcher
            .filter(|it| Some(it.pid()) == self.process_of_job())
            .inspect(|it| it.kill_descendants());
    }

    pub fn leave_status_in(&self, folder: PathBuf) {
        self.state.lock().exits = Some(folder);
    }

    /// Waits for the lead's next note, and goes past it. None means that this script is to leave it.
    pub fn follow(&self, job: &Job, is_past_step: bool, may_lead: bool) -> Result<Option<Reached>> {
        let note = match job.await_next_note(is_past_step, may_lead, || !self.has_ended()) {
            Err(_) if job.lead.as_ref().is_some_and(Lead::is_removed) => {
                return Ok(Some(Reached::End));
            }
            note => note?,
        };
        note.iter().for_each(|note| self.pass_note(job, note.asks));
        Ok(note.map(|note| note.reached))
    }

    /// Returns what the note that counts says.
    pub fn leave_note(&self, job: &Job, reached: Reached) -> Result<Reached> {
        let note = Note { reached, asks: self.state.lock().may_be_alone };
        let number = job.progress().note + 1;
        let note = job.lead.as_ref().context("the job has no lead")?.leave_note(number, note)?;
        self.pass_note(job, note.asks);
        Ok(note.reached)
    }

    /// After a note. Returns who goes on from there, if the note asks that. A script that has
    /// `stopped_at` one asks for that, and the lead waits for an answer for up to its `patience`.
    pub fn company(
        &self,
        job: &Job,
        stopped_at: Option<String>,
        patience: Duration,
    ) -> Result<Option<Company>> {
        let Progress { note, is_asked, .. } = *job.progress();
        let Some(lead) = job.lead.as_ref().filter(|it| is_asked && it.has_others()) else {
            return Ok(None);
        };
        let (answer, patience) = match lead.leads() {
            true => (Company::Unheard, patience),
            false => (stopped_at.map_or(Company::Together, Company::Alone), Duration::ZERO),
        };
        let company = lead.company(note, answer, patience)?;
        match company {
            // The others follow this job's notes to the script's end.
            Company::Alone(_) => job.progress().has_ended = false,
            Company::Together => self.state.lock().may_be_alone = false,
            Company::Unheard => {}
        }
        Ok(Some(company))
    }

    /// Goes on without waiting for the lead.
    pub fn pass_note(&self, job: &Job, asks: bool) {
        job.progress().is_asked = asks;
        job.progress().note += 1;
        self.state.lock().newly_changed.clear();
    }

    /// The term in which this script leads its latest job, if it does.
    pub fn term(&self) -> Option<u64> {
        self.led_job()?.lead.as_ref().filter(|lead| lead.leads()).map(Lead::term)
    }

    /// The jobs on whose lists its changes go, each with this script's term there.
    fn recorded_jobs(&self) -> Vec<(Arc<Job>, u64)> {
        let Some(latest) = self.term() else { return Vec::new() };
        let term = |job: &Job| job.lead.as_ref().map_or(latest, Lead::term);
        self.latest_jobs().into_iter().map(|job| (Arc::clone(&job), term(&job))).collect()
    }

    fn latest_jobs(&self) -> Vec<Arc<Job>> {
        self.state.lock().jobs.iter().rev().take(JOBS_TOLD).cloned().collect()
    }

    pub fn is_watched(&self) -> bool {
        self.watcher.get().is_some()
    }

    pub fn is_paused(&self) -> bool {
        !self.state.lock().paused.is_empty()
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
    }

    pub fn process_of_job(&self) -> Option<u32> {
        self.led_job().map(|job| job.process)
    }

    /// The latest that is not within another's block.
    pub fn led_job(&self) -> Option<Arc<Job>> {
        self.state.lock().jobs.iter().rfind(|job| job.lead.is_some()).cloned()
    }

    pub fn note_running(&self, is_running: bool, period: Duration) {
        self.has_run.fetch_or(is_running, Ordering::Relaxed);
        // The watcher's own pause says nothing of the script.
        let stopped_for = &mut self.state.lock().stopped_for;
        *stopped_for = if is_running { Duration::ZERO } else { *stopped_for + period };
    }

    /// Whether it has been stopped for so long that the other hosts should go on without it.
    pub fn is_suspended(&self) -> bool {
        self.state.lock().stopped_for > SILENCE
    }

    /// Shows life for as long as the script runs, even if that is in one long call.
    pub fn show_life(&self) {
        for count in 1.. {
            thread::sleep(BEAT);
            if !self.has_run.swap(false, Ordering::Relaxed) {
                continue;
            }
            let jobs = self.state.lock().jobs.clone();
            let State { is_in_step, has_engine_ended, .. } = *self.state.lock();
            for (job, lead) in jobs.iter().filter_map(|job| Some((job, job.lead.as_ref()?))) {
                let progress = *job.progress();
                match progress {
                    // The same command may be waiting at the first job.
                    Progress { has_ended: true, .. } if !Arc::ptr_eq(job, &jobs[0]) => {}
                    Progress { has_left: true, .. } => lead.beat_in_place(),
                    Progress { note, .. } => lead.beat(&Beat {
                        count,
                        busy_with: is_in_step.then_some(note),
                        has_engine_ended,
                    }),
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

    /// Before its launcher learns of that. Python does not tell its own exit handlers the status.
    fn handle_exit(&self, status: i32) {
        // Otherwise the next launch goes by the files' state as it finds that.
        self.recorded_jobs().iter().for_each(|(job, _)| _ = job.host_files.settle());
        let exits = self.state.lock().exits.take();
        _ = exits.map(|folder| fs::File::create(folder.join(status.to_string())));
        let is_past_block = |job: &Arc<Job>| {
            matches!(*job.progress(), Progress { has_left: true, has_ended: false, .. })
        };
        if let Some(job) = self.led_job().filter(is_past_block).filter(|_| self.term().is_some()) {
            let reached = match u8::try_from(status).unwrap_or(1) {
                0 => Reached::End,
                // It has been told to stop, so the others take it for lost.
                status if STOPPED.contains(&status) => return,
                status => Reached::Exit(status),
            };
            let has_told = self.leave_note(&job, reached).is_ok();
            job.progress().has_ended = has_told;
        }
    }

    /// Returns once no process is left that needs the watcher.
    pub fn handle_end(&self) {
        self.has_ended.store(true, Ordering::Relaxed);
        // The tracer may still be at its exit.
        self.watcher.get().inspect(|(watcher, _)| _ = watcher.wait(SILENCE));
        let recorded = self.recorded_jobs();
        let jobs = self.state.lock().jobs.clone();
        let unended = jobs.iter().filter(|job| !job.progress().has_ended);
        for lead in unended.filter_map(|job| job.lead.as_ref()) {
            lead.resign();
            lead.shut_door();
        }
        self.watcher.get().inspect(|(watcher, _)| watcher.await_end(Duration::MAX));
        recorded.iter().for_each(|(job, term)| job.written.end(*term));
    }
}
