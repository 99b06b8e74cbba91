//! Decides on each call that the script makes on a shared path.
//!
//! A call that must not be made *bars* the script: the call fails, as does every later change, and a
//! signal takes the script to `python/logstep/_guard.py`, from where it never returns to its own code.

use std::{
    collections::{BTreeSet, HashMap},
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use logstep_api::Version;
use logstep_io::sync::Mutex;
use logstep_watch::{Act, Touch, interrupt, is_database};
use rustix::{
    io::Errno,
    process::{Pid, Signal, kill_process},
};
use serde::{Deserialize, Serialize};

use super::{
    history::{Deed, Hindrance, Need, Pattern, names_in},
    job::{Job, OwnFolders, real},
    pass::{clears, need_of},
    script::Script,
};

/// These look for a file only because the user's command says so.
const ASKING_PROGRAMS: [&str; 7] = ["sh", "bash", "dash", "test", "[", "ls", "find"];

/// What the script says of itself, once it can take the signal.
#[derive(Clone, Deserialize)]
pub struct Ward {
    pub process: u32,
    signal: i32,
    working: PathBuf,
    home: PathBuf,
}

impl Ward {
    /// Otherwise that would kill it, as once it has run another program in its place.
    fn takes_signal(&self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process));
        let caught = status.ok().and_then(|status| {
            let mask = status.lines().find_map(|it| it.strip_prefix("SigCgt:"))?;
            u64::from_str_radix(mask.trim(), 16).ok()
        });
        caught.is_some_and(|it| it >> (self.signal - 1) & 1 == 1)
    }
}

/// Why a call was refused. Paths are as people would name them.
#[derive(Clone, Serialize)]
#[serde(tag = "why", rename_all = "snake_case")]
pub enum Bar {
    NotFirst {
        path: String,
    },
    Hindered {
        path: String,
        kind: Hindrance,
    },
    /// It has been told to stop, and would take its tasks' files with it.
    Stopping {
        path: String,
    },
    Replaced {
        message: String,
    },
}

/// What the script is about to do, which no single call shows.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Intent {
    /// It removes a folder, whatever that holds.
    Clear(PathBuf),
    /// It lists its working folder, and not for an import.
    List,
    /// It lists a folder only to find what fits a pattern.
    Search(PathBuf, Pattern),
    /// It opens a log, to which every host and every launch may add.
    Log(PathBuf),
    /// The user's own code has made the calls that it was asked about, or only those that list.
    Asked {
        may_look: bool,
        /// A file is then as good as none.
        for_a_folder: bool,
        /// See `python/logstep/_questions.py`.
        keeps_answer: bool,
    },
    NotAsked,
    /// They were those of `Path.resolve`.
    Resolved,
    /// Whether logstep itself is putting files back, for `undo`.
    Restore(bool),
    /// It leaves what it was doing, for an error.
    Break,
    Stop,
}

#[derive(Default)]
pub struct Guard(Mutex<State>);

#[derive(Default)]
struct State {
    ward: Option<Arc<Ward>>,
    bar: Option<Bar>,
    /// Why the latest update in place was refused. That bars nothing, since SQLite then opens the file
    /// for reading, and HDF5 begins it anew.
    refused_update: Option<Bar>,
    clearing: Option<PathBuf>,
    lists: bool,
    /// With whether the listing has begun.
    search: Option<(PathBuf, Pattern, bool)>,
    /// The path of the latest call, if that was an [`Act::Resolve`].
    resolved: Option<PathBuf>,
    /// A look that has followed such a call, until the script has said if it was `Path.resolve`'s.
    doubted_look: Option<PathBuf>,
    /// The calls for which it has been interrupted, to say whose they are.
    questions: Vec<(PathBuf, Act)>,
    logs: BTreeSet<PathBuf>,
    is_stopping: bool,
    is_restoring: bool,
    /// What the script has needed since it was last in a `with` block.
    prelude: HashMap<(PathBuf, Act), Need>,
    /// The files that it has changed above its first block, where no script knows whether it leads.
    changed_early: BTreeSet<PathBuf>,
    /// Those that it has opened there for an update.
    opened_early: BTreeSet<PathBuf>,
    /// Where logstep's own code changes things.
    own: Vec<OwnFolders>,
}

impl Guard {
    /// At each start of the script.
    pub fn take_on(&self, ward: Option<Ward>) {
        *self.0.lock() = State { ward: ward.map(Arc::new), ..State::default() };
    }

    pub fn exempt(&self, own: OwnFolders) {
        self.0.lock().own.push(own);
    }

    pub fn bar(&self) -> Option<Bar> {
        self.0.lock().bar.clone()
    }

    pub fn refused_update(&self) -> Option<Bar> {
        self.0.lock().refused_update.take()
    }

    /// The first of a job's shared files that the script has changed before it knew whether it may.
    pub fn changed_early(&self, job: &Job) -> Option<String> {
        let paths = std::mem::take(&mut self.0.lock().changed_early);
        paths.iter().find(|it| job.shares(it)).map(|it| job.name_of(it))
    }

    /// The first of a job's shared files that the script has kept open from then, and may write unseen.
    pub fn opened_early(&self, job: &Job) -> Result<Option<String>> {
        let (paths, open) = (self.0.lock().opened_early.clone(), job.open_files()?);
        let is_sqlites = |it: &Path| Version::is_of_database_log(it) || is_database(it);
        let mut unseen = paths.intersection(&open).filter(|it| job.shares(it) && !is_sqlites(it));
        Ok(unseen.next().map(|it| job.name_of(it)))
    }

    /// Before the first write that is seen to a file, as all of SQLite's are.
    pub fn admit_write(&self, path: &Path, script: &Script) -> io::Result<()> {
        let state = self.0.lock();
        let ward = state.ward.clone().filter(|_| state.opened_early.contains(path));
        drop(state);
        let Some((ward, job)) = ward.zip(script.led_job()).filter(|it| it.1.shares(path)) else {
            return Ok(());
        };
        if job.leads_now().map_err(as_errno)? {
            return Ok(());
        }
        if self.bar().is_none() {
            self.0.lock().bar = Some(Bar::NotFirst { path: job.name_of(path) });
            interrupt(job.process, ward.signal);
        }
        Err(Errno::ROFS.into())
    }

    /// Packages keep theirs in the home's hidden folders.
    pub fn is_cache(&self, path: &Path) -> bool {
        let Some(ward) = self.0.lock().ward.clone() else { return false };
        let in_home = path.strip_prefix(&ward.home).ok().and_then(|it| it.iter().next());
        let cache = in_home.filter(|it| it.as_encoded_bytes().starts_with(b"."));
        cache.is_some_and(|it| !ward.working.starts_with(ward.home.join(it)))
    }

    /// As the script comes to a job or a step.
    pub fn go_on(&self) -> HashMap<(PathBuf, Act), Need> {
        let mut state = self.0.lock();
        (state.is_stopping, state.clearing) = (false, None);
        std::mem::take(&mut state.prelude)
    }

    pub fn expect(&self, intent: Intent, script: &Script) -> Result<()> {
        let doubted = self.0.lock().doubted_look.take();
        if let Some(path) = doubted.filter(|_| !matches!(intent, Intent::Resolved)) {
            self.judge(&path, Act::Look, script)?;
        }
        match intent {
            Intent::Clear(_) | Intent::List | Intent::Search(..) if script.is_paused() => {}
            Intent::Log(file) => _ = self.0.lock().logs.insert(real(&file)),
            Intent::Clear(folder) => {
                let folder = real(&folder);
                note_clearing(&folder, script);
                self.0.lock().clearing = Some(folder);
            }
            Intent::Search(folder, pattern) => {
                self.0.lock().search = Some((real(&folder), pattern, false))
            }
            Intent::List => self.0.lock().lists = true,
            Intent::Asked { may_look, for_a_folder, keeps_answer } => {
                let questions = std::mem::take(&mut self.0.lock().questions);
                for (path, act) in questions.iter().filter(|it| may_look || it.1 == Act::List) {
                    if !for_a_folder || Version::of(path)? == Version::Folder {
                        note_asked(path, *act, keeps_answer, script)?;
                    }
                }
            }
            Intent::NotAsked | Intent::Resolved => self.0.lock().questions.clear(),
            Intent::Restore(is_restoring) => self.0.lock().is_restoring = is_restoring,
            Intent::Break => script.break_off(),
            Intent::Stop => {
                self.0.lock().is_stopping = true;
                script.break_off();
            }
        }
        Ok(())
    }

    /// While the calling process waits.
    pub fn admit(&self, touch: &Touch, script: &Script) -> io::Result<()> {
        let Some(ward) = self.0.lock().ward.clone() else { return Ok(()) };
        if !self.is_guarded(touch, script.is_paused()) {
            return Ok(());
        }
        if let Some(errno) = touch.fails_with
            && let Some(job) = script.led_job()
            && !matches!(job.leads_now(), Ok(true))
        {
            return Err(io::Error::from_raw_os_error(errno));
        }
        if self.may_be_resolving(touch, &ward) {
            return Ok(());
        }
        if !self.counts(touch, &ward) {
            if touch.program == "rm" && touch.fails_with.is_some() {
                note_clearing(&touch.path, script);
            }
            return Ok(());
        }
        if self.bar().is_none() {
            let Some(bar) = self.judge(&touch.path, touch.act, script).map_err(as_errno)? else {
                return self.find_asker(touch, &ward, script).map_err(as_errno);
            };
            if touch.act == Act::Update {
                self.0.lock().refused_update = Some(bar);
                return Err(Errno::ROFS.into());
            }
            self.0.lock().bar = Some(bar);
            interrupt(script.process_of_job().unwrap_or(ward.process), ward.signal);
            script.end_programs();
            end_if_a_program(touch, &ward, script);
            // On this, Python runs its handlers at once.
            return Err(Errno::INTR.into());
        }
        if touch.act.is_change() {
            end_if_a_program(touch, &ward, script);
            return Err(Errno::ROFS.into());
        }
        Ok(())
    }

    /// The script is then asked whose call it is.
    fn may_be_resolving(&self, touch @ Touch { path, act, .. }: &Touch, ward: &Ward) -> bool {
        let (mut state, resolves) = (self.0.lock(), *act == Act::Resolve);
        let before = std::mem::replace(&mut state.resolved, resolves.then(|| path.clone()));
        let is_doubted = *act == Act::Look
            && before.as_ref() == Some(path)
            && state.doubted_look.is_none()
            && touch.process == ward.process
            && ward.takes_signal();
        if is_doubted {
            state.doubted_look = before;
            interrupt(ward.process, ward.signal);
        }
        resolves || is_doubted
    }

    /// If a call finds what an earlier launch has made. Only the script knows which code it is in.
    fn find_asker(&self, touch: &Touch, ward: &Ward, script: &Script) -> Result<()> {
        let (Touch { path, act, .. }, mut matters) = (touch, false);
        for job in script.recorded_jobs().iter().filter(|_| !act.is_change()) {
            matters |= job.in_pass(|it, at| it.leftovers.show(at, path, *act)) == Some(true);
        }
        if matters && ASKING_PROGRAMS.contains(&touch.program) {
            note_asked(path, *act, false, script)?;
        } else if matters && touch.process == ward.process && ward.takes_signal() {
            self.0.lock().questions.push((path.clone(), *act));
            interrupt(ward.process, ward.signal);
        }
        Ok(())
    }

    /// Whether a call is the script's own doing, and is on no cache or log.
    fn is_guarded(&self, touch: &Touch, is_paused: bool) -> bool {
        let (is_cache, Touch { path, act, .. }) = (self.is_cache(&touch.path), touch);
        let state = self.0.lock();
        if is_cache || state.is_restoring || state.logs.contains(path) {
            return false;
        }
        if is_paused {
            // Its other threads and its programs go on meanwhile.
            let is_own = || state.own.iter().rev().any(|it| it.hold(path));
            return act.is_change() && *act != Act::MakeName && !is_own();
        }
        true
    }

    /// Whether a call can make a difference to what the script leaves.
    fn counts(&self, touch: &Touch, ward: &Ward) -> bool {
        let (mut state, Touch { path, act, .. }) = (self.0.lock(), touch);
        let is_clearing = state.clearing.as_ref().is_some_and(|it| path.starts_with(it));
        let is_gone = || act.is_change() || !matches!(Version::of(path), Ok(Version::Folder));
        if !is_clearing || state.clearing.as_ref() == Some(path) && is_gone() {
            state.clearing = None;
        }
        // A listing takes a look, and then several calls for names.
        state.search = state.search.take().and_then(|(folder, pattern, has_begun)| {
            let goes_on = folder == *path
                && touch.process == ward.process
                && (*act == Act::List || !has_begun);
            goes_on.then_some((folder, pattern, *act == Act::List))
        });
        let is_python = touch.process == ward.process || touch.program.starts_with("python");
        match act {
            Act::Look | Act::List if is_clearing || touch.program == "rm" => false,
            Act::List if is_python && *path == ward.working => std::mem::take(&mut state.lists),
            _ => true,
        }
    }

    fn judge(&self, path: &Path, act: Act, script: &Script) -> Result<Option<Bar>> {
        if let Some(job) = script.led_job().filter(|_| act.is_change()) {
            match job.leads_now() {
                Ok(true) => {}
                Ok(false) => {
                    if act == Act::MakeName {
                        leave_to_lead(path, &job, script)?;
                    }
                    return Ok(Some(Bar::NotFirst { path: job.name_of(path) }));
                }
                Err(error) if error.is::<io::Error>() => return Err(error),
                Err(error) => return Ok(Some(Bar::Replaced { message: error.to_string() })),
            }
        }
        if act.is_change() {
            // Even a new folder: a later host may find that there, and go on to clear it.
            script.doubt_company();
            if script.led_job().is_none() && act != Act::MakeName {
                // Whoever opens a database makes its log.
                match act == Act::Update || Version::is_of_database_log(path) {
                    true => self.0.lock().opened_early.insert(path.to_owned()),
                    false => self.0.lock().changed_early.insert(path.to_owned()),
                };
            }
        }
        let search = self.0.lock().search.clone().filter(|_| act == Act::List).map(|it| it.1);
        if !script.is_in_block() {
            self.add_to_prelude(path, act, search.as_ref())?;
        }
        let keeps_work = self.0.lock().is_stopping && clears(act);
        for job in script.recorded_jobs() {
            if let Some(pattern) = &search {
                job.in_pass(|pass, stretch| pass.note_search(stretch, path, pattern))
                    .transpose()?;
                continue;
            }
            if clears(act) {
                job.heed_running_step(path)?;
            }
            let holds_work = job.in_pass(|pass, _| {
                keeps_work && pass.history.by_tasks_within(path).next().is_some()
            });
            if holds_work == Some(true) {
                return Ok(Some(Bar::Stopping { path: job.name_of(path) }));
            }
            let obstacle = job.in_pass(|pass, stretch| pass.admit(stretch, path, act));
            if let Some(it) = obstacle.transpose()?.flatten() {
                return Ok(Some(Bar::Hindered { path: job.name_of(&it.path), kind: it.kind }));
            }
        }
        if act.is_change() {
            script.cleared.keep(path, act, script.is_in_block());
        }
        Ok(None)
    }

    fn add_to_prelude(&self, path: &Path, act: Act, search: Option<&Pattern>) -> Result<()> {
        let key = (path.to_owned(), act);
        let earlier = self.0.lock().prelude.remove(&key);
        let need = match (earlier, search) {
            (Some(Need::Matches(pattern, names)), _) if Some(&pattern) != search => {
                Some(Need::Names(names))
            }
            (None, Some(pattern)) => Some(Need::Matches(pattern.clone(), names_in(path)?)),
            (None, None) => need_of(path, act)?,
            (earlier, _) => earlier,
        };
        self.0.lock().prelude.extend(need.map(|need| (key, need)));
        Ok(())
    }
}

/// Whether or not anything is there this time.
fn note_clearing(path: &Path, script: &Script) {
    for job in script.recorded_jobs().iter().filter(|job| job.shares(path)) {
        job.in_pass(|pass, stretch| pass.note(stretch, path, Deed::Clears));
    }
}

fn note_asked(path: &Path, act: Act, keeps_answer: bool, script: &Script) -> Result<()> {
    let note = |job: &Arc<Job>| {
        job.in_pass(|it, stretch| it.leftovers.ask(stretch, path, act, keeps_answer, &job.working))
    };
    script.recorded_jobs().iter().filter_map(note).collect()
}

/// Waits until the lead has made a folder, and then fails as the call would. Succeeds if the lead has gone
/// on without.
fn leave_to_lead(path: &Path, job: &Job, script: &Script) -> io::Result<()> {
    let is_there = |path: &Path| {
        // An NFS client remembers that a name was absent, until its folder is opened.
        _ = path.parent().map(fs::File::open);
        Version::of_link(path).is_ok_and(|it| it != Version::Absent)
    };
    if !path.parent().is_some_and(is_there) {
        // `Path.mkdir` then makes the parent.
        return Err(Errno::NOENT.into());
    }
    let note = job.await_next_note(true, || !is_there(path) && !script.has_ended());
    let has_taken_over = matches!(note, Ok(None));
    if is_there(path) && !has_taken_over { Err(Errno::EXIST.into()) } else { Ok(()) }
}

/// It would otherwise go on without its file, or complain of an error that the user has not made.
fn end_if_a_program(touch: &Touch, ward: &Ward, script: &Script) {
    if script.process_of_job().unwrap_or(ward.process) != touch.process {
        _ = Pid::from_raw(touch.process.cast_signed()).map(|it| kill_process(it, Signal::KILL));
    }
}

fn as_errno(error: anyhow::Error) -> io::Error {
    let errno = error.downcast_ref().and_then(io::Error::raw_os_error);
    errno.map_or(Errno::IO.into(), io::Error::from_raw_os_error)
}
