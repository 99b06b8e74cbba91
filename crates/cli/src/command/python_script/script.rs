//! The watched script: its jobs, and what it has read and changed.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    env, fs,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use logstep_api::{Change, Use, Version};
use logstep_io::sync::Mutex;
use logstep_watch::{Brink, Folders, Rules, Watcher};

use super::{
    cleared::Cleared,
    firsts::{Imports, Stretch},
    guard::Guard,
    job::{Changed, Job, Progress, real},
    lead::{BEAT, Beat, Company, Lead, Note, Reached, SILENCE},
    ledger::SETTLED_A_STEP,
    made::Unclosed,
    seen::{self, Seen},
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
    pub cleared: Cleared,
    /// Whether it has been seen to run since the last beat.
    has_run: AtomicBool,
    has_ended: AtomicBool,
    /// Held during a look at its open files.
    looking: Mutex<()>,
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
    /// What it has changed in all, and since the lead's latest note.
    changed: HashMap<PathBuf, Changed>,
    newly_changed: BTreeSet<PathBuf>,
    /// Its jobs' outputs and state folders, and what their tasks have changed.
    changed_by_jobs: HashSet<PathBuf>,
    /// Whether it has changed a file since it last heard that the other scripts go on with it.
    may_be_alone: bool,
    /// The files that it has opened for an update, and may write to unseen.
    updatable: HashSet<PathBuf>,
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
            if change == Change::Write {
                script.guard.admit_write(path, &script)?;
            }
            script.note_change(path, change);
            Ok(())
        });
        let watcher = Watcher::attach(thread, Rules { gate: Some(gate), ..Rules::new(folders) })?;
        watcher.take_for_script();
        let script = Arc::clone(self);
        watcher.observe(Box::new(move |touch| script.guard.admit(&touch, &script)));
        let script = Arc::clone(self);
        watcher.at_brink(move |brink| match brink {
            Brink::Signal => script.note_open_files(true),
            Brink::Exit(status) => script.handle_exit(status),
        });
        _ = self.watcher.set((watcher, working.to_owned()));
        self.change_pauses(|_| {});
        Ok(())
    }

    /// Leaves these paths unwatched from now on, and returns the job's number.
    pub fn add(&self, job: Job, ignored: &[PathBuf]) -> usize {
        if let Some((watcher, _)) = self.watcher.get() {
            let [_, output] = job.own_folders();
            output.parent().inspect(|it| watcher.share(it));
            watcher.ignore(ignored);
        }
        self.recorded_jobs()
            .iter()
            .for_each(|job| _ = job.in_pass(|pass, _| pass.meet_other_job()));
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
    pub fn pause(&self, thread: u32) -> Result<Vec<Seen>> {
        self.change_pauses(|paused| paused.push(thread));
        let Some((watcher, working)) = self.watcher.get() else { return Ok(Vec::new()) };
        let taken = watcher.take_uses().inspect_err(|_| self.resume(thread))?;
        let uses = [std::mem::take(&mut self.state.lock().read_in_pause), taken].concat();
        self.state.lock().last_used =
            uses.iter().filter(|it| it.version.is_read()).map(|it| it.path.clone()).collect();
        self.settle();
        let uses = uses.into_iter().map(|it| Use { path: working.join(it.path), ..it });
        let is_read = |it: &Use| it.version.is_read() || matches!(it.version, Version::Listing(_));
        let reads = uses.clone().filter(|it| is_read(it) && !self.guard.is_cache(&it.path));
        let reads = Vec::from_iter(reads);
        let mut state = self.state.lock();
        state.stretch.add(reads);
        let is_own =
            |path: &Path| state.changed.get(path).is_some_and(|it| !it.has_left_alone(path));
        Ok(seen::in_uses(uses, is_own))
    }

    /// As the script comes to a step of a job, or exits. Fails if it has read a second version of a file.
    pub fn end_stretch(&self, job: &Job, imports: Imports) -> Result<()> {
        self.note_open_files(true);
        let Some((watcher, _)) = self.watcher.get() else { return Ok(()) };
        let mut held = watcher.held_files()?;
        let state = self.state.lock();
        let mut stretch = state.stretch.clone();
        if state.jobs.len() > 1 {
            // Their steps may come in any order.
            let all = state.changed.keys().chain(&state.updatable).chain(&state.changed_by_jobs);
            stretch.unseen.extend(all.cloned());
        }
        // Its own listings leave out its logs.
        let logs = [1, 2].map(|it| fs::read_link(format!("/proc/{}/fd/{it}", job.process)));
        stretch.unseen.extend(logs.into_iter().flatten());
        held.retain(|it| state.changed.contains_key(it) || state.updatable.contains(it));
        drop(state);
        job.add_stretch(stretch, imports)?;
        self.state.lock().stretch = Stretch::with_open(held);
        Ok(())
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

    pub fn enter_step(&self) {
        self.guard.go_on();
        let mut state = self.state.lock();
        (state.is_in_step, state.has_engine_ended) = (true, false);
    }

    pub fn note_engines_end(&self) {
        self.state.lock().has_engine_ended = true;
    }

    /// Before a pause ends. A thread that shows progress reads the job's own files while they grow, so those are
    /// left out.
    pub fn sort_reads_in_pause(&self) -> Result<()> {
        let Some((watcher, working)) = self.watcher.get() else { return Ok(()) };
        let mut reads = watcher.take_uses()?;
        let state = self.state.lock();
        reads.retain(|it| it.version.is_read() && !state.last_used.contains(&it.path));
        let Some(job) = state.jobs.last().filter(|_| !reads.is_empty()).cloned() else {
            return Ok(());
        };
        drop(state);
        let mut own = job.changed_from(job.progress().step.max(1)).unwrap_or_default();
        own.extend(self.changed().into_keys());
        reads.retain(|it| !own.contains(&real(&working.join(&it.path))));
        self.state.lock().read_in_pause.extend(reads);
        Ok(())
    }

    pub fn resume(&self, thread: u32) {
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

    /// As the script starts again from its first line.
    pub fn restart(&self, takes_over: bool) {
        if !takes_over {
            // Its code above the block then runs as in any further launch.
            self.state.lock().jobs.iter().for_each(|job| job.give_up_pass());
        }
        self.guard.take_on(None);
        let jobs = self.state.lock().jobs.clone();
        jobs.iter().for_each(|job| job.restart());
        self.state.lock().changed.clear();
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
    pub fn follow(&self, job: &Job, is_past_step: bool) -> Result<Option<Reached>> {
        let note = match job.await_next_note(is_past_step, || !self.has_ended()) {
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

    /// Before a change that the guard has admitted.
    fn note_change(&self, path: &Path, change: Change) {
        let before = path.symlink_metadata();
        let had_data = match &before {
            Ok(found) => found.is_dir() || found.len() > 0,
            Err(error) => error.kind() != std::io::ErrorKind::NotFound,
        };
        let bytes_before = before.ok().filter(|it| it.is_file()).map(|it| it.len());
        let mut state = self.state.lock();
        if change != Change::Update {
            let first = Changed { how: change, had_data, bytes_before };
            let changed = state.changed.entry(path.to_owned()).or_insert(first);
            changed.how = change.max(changed.how);
        } else {
            state.updatable.insert(path.to_owned());
        }
        state.stretch.changed.insert(path.to_owned());
        if change != Change::Append {
            state.newly_changed.insert(path.to_owned());
        }
        drop(state);
        self.for_ledgers(|job, term| job.note_change(term, path, change));
    }

    /// The other scripts may have been stopped at the same change.
    pub fn doubt_company(&self) {
        self.state.lock().may_be_alone = true;
    }

    pub fn settle(&self) {
        self.for_ledgers(Job::settle_script);
    }

    fn for_ledgers(&self, write: impl Fn(&Job, u64)) {
        for job in self.recorded_jobs() {
            self.term_in(&job).inspect(|&term| write(&job, term));
        }
    }

    /// Those for which what the script does is recorded.
    pub fn recorded_jobs(&self) -> Vec<Arc<Job>> {
        let count = if self.term().is_some() { JOBS_TOLD } else { 0 };
        self.state.lock().jobs.iter().rev().take(count).cloned().collect()
    }

    pub fn is_in_block(&self) -> bool {
        self.led_job().is_some_and(|job| !job.progress().has_left)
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

    /// Records, for as long as the script runs, when it closes the files that it has made.
    pub fn follow_files(&self, period: Duration) {
        let mut looked = Instant::now();
        loop {
            thread::sleep(period);
            if looked.elapsed() > BEAT || self.with_unclosed(|it| it.has_new()).contains(&true) {
                self.note_open_files(false);
                looked = Instant::now();
            }
        }
    }

    /// If the script `waits` for this, all its calls so far have taken effect.
    pub fn note_open_files(&self, waits: bool) {
        let _turn = self.looking.lock();
        let Some((watcher, _)) = self.watcher.get() else { return };
        if !self.with_unclosed(|it| it.is_empty()).contains(&false) {
            return;
        }
        if waits {
            self.with_unclosed(Unclosed::watch_fresh);
        }
        // A process that is killed loses its program before its files.
        let is_alive = |_: &_| fs::read_link(format!("/proc/{}/exe", watcher.pid())).is_ok();
        let Some(held) = watcher.held_files().ok().filter(is_alive) else { return };
        for job in self.recorded_jobs() {
            job.in_pass(|pass, stretch| pass.note_held(stretch, &held));
        }
        self.with_unclosed(Unclosed::watch_fresh);
    }

    /// The files that it was writing are not whole, even if it closes them on its way out.
    pub fn break_off(&self) {
        self.with_unclosed(Unclosed::give_up_open);
        self.note_open_files(true);
        self.with_unclosed(Unclosed::give_up_open);
    }

    fn with_unclosed<T>(&self, call: impl Fn(&mut Unclosed) -> T) -> Vec<T> {
        let jobs = self.recorded_jobs();
        jobs.iter().filter_map(|job| job.in_pass(|pass, _| call(&mut pass.unclosed))).collect()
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
        for job in self.recorded_jobs().iter().filter(|_| status == 0) {
            job.in_pass(|pass, stretch| pass.note_held(stretch, &HashSet::new()));
        }
        if status == 0 {
            self.cleared.give_up();
        }
        let exits = self.state.lock().exits.take();
        _ = exits.map(|folder| fs::File::create(folder.join(status.to_string())));
        let is_past_block = |job: &Arc<Job>| {
            matches!(*job.progress(), Progress { has_left: true, has_ended: false, .. })
        };
        if let Some(job) = self.led_job().filter(is_past_block).filter(|_| self.term().is_some()) {
            let reached = match u8::try_from(status).unwrap_or(1) {
                0 => Reached::End,
                // It has been told to stop, and another may go on in its place.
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
        self.settle();
        let jobs = self.state.lock().jobs.clone();
        let unended = jobs.iter().filter(|job| !job.progress().has_ended);
        for lead in unended.filter_map(|job| job.lead.as_ref()) {
            lead.resign();
            lead.shut_door();
        }
        self.watcher.get().inspect(|(watcher, _)| watcher.await_end(Duration::MAX));
        jobs.iter().for_each(|job| _ = job.in_pass(|pass, _| pass.end()));
    }
}
