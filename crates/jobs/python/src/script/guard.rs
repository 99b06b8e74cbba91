//! Decides on each call that the script makes on a shared path.
//!
//! A call that must not be made *bars* the script: the call fails, as does every later change, and a
//! signal takes the script to `python/logstep/_guard.py`, from where it never returns to its own code.

use std::{
    collections::BTreeSet,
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
    job::{Job, OwnFolders, real},
    lead::DriverLost,
    watched::Script,
};

/// What the script says of itself, once it can take the signal.
#[derive(Clone, Deserialize)]
pub struct Ward {
    pub process: u32,
    signal: i32,
    working: PathBuf,
    home: PathBuf,
}

/// Why a call was refused. Paths are as people would name them.
#[derive(Clone, Serialize)]
#[serde(tag = "why", rename_all = "snake_case")]
pub enum Bar {
    NotFirst {
        path: String,
    },
    /// An earlier launch has [written](super::written) it.
    Written {
        path: String,
    },
    /// The others have given this script up, or the one that it follows.
    DriverLost,
    /// By another launch.
    Replaced {
        message: String,
    },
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
    logs: BTreeSet<PathBuf>,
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

    /// Every host and every launch may add to a log.
    pub fn exempt_log(&self, file: &Path) {
        let file = real(file);
        self.0.lock().logs.insert(file);
    }

    pub fn is_log(&self, path: &Path) -> bool {
        self.0.lock().logs.contains(path)
    }

    pub fn logs(&self) -> BTreeSet<PathBuf> {
        self.0.lock().logs.clone()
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

    /// Before the first write that is seen to a file which is open for an update, as all of SQLite's are.
    pub fn admit_write(&self, path: &Path, script: &Script) -> io::Result<()> {
        let ward = self.0.lock().ward.clone();
        let Some((ward, job)) = ward.zip(script.led_job()).filter(|it| it.1.shares(path)) else {
            return Ok(());
        };
        let Some(bar) = bar_unless(script.drives(&job), path, &job).map_err(as_errno)? else {
            return Ok(());
        };
        if self.bar().is_none() {
            self.0.lock().bar = Some(bar);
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
        if self.bar().is_none() {
            let Some(bar) = self.judge(&touch.path, touch.act, script).map_err(as_errno)? else {
                return Ok(());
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
        let is_harmless = matches!(touch.act, Act::Unshared(change)
            if matches!(script.endangers_tasks_files(&touch.path, change), Ok(false)));
        if touch.act.is_change() && !is_harmless {
            end_if_a_program(touch, &ward, script);
            return Err(Errno::ROFS.into());
        }
        Ok(())
    }

    /// Whether a call is the script's own doing, and is on no cache or log.
    fn is_guarded(&self, touch: &Touch, is_paused: bool) -> bool {
        let (is_cache, Touch { path, act, .. }) = (self.is_cache(&touch.path), touch);
        let state = self.0.lock();
        if is_cache || state.logs.contains(path) {
            return false;
        }
        if is_paused {
            // Its other threads and its programs go on meanwhile.
            let is_own = || state.own.iter().rev().any(|it| it.hold(path));
            return act.is_change() && *act != Act::MakeName && !is_own();
        }
        true
    }

    fn judge(&self, path: &Path, act: Act, script: &Script) -> Result<Option<Bar>> {
        if let Act::Unshared(change) = act {
            return match script.led_job() {
                Some(job) if script.endangers_tasks_files(path, change)? => {
                    bar_unless(script.drives(&job), path, &job)
                }
                _ => Ok(None),
            };
        }
        // Whoever opens a database makes its log.
        let may_only_read = act == Act::Update || Version::is_of_database_log(path);
        match script.led_job() {
            Some(job) if act.is_change() => {
                let may = match act {
                    Act::MakeName => leads_or_leaves_name_to_lead(path, &job, script),
                    _ if may_only_read && is_of_a_database(path) => job.leads_now(),
                    _ => script.drives(&job),
                };
                if let Some(bar) = bar_unless(may, path, &job)? {
                    return Ok(Some(bar));
                }
                // It may have taken over just now.
                if let Some(path) = script.set_out()? {
                    return Ok(Some(Bar::Written { path }));
                }
            }
            None if act.is_change() && act != Act::MakeName => {
                let State { opened_early, changed_early, .. } = &mut *self.0.lock();
                if may_only_read { opened_early } else { changed_early }.insert(path.to_owned());
            }
            _ => {}
        }
        Ok(script.admit(path, act)?.map(|path| Bar::Written { path }))
    }
}

/// Its first write is seen, so merely to open it makes no script the driver.
fn is_of_a_database(path: &Path) -> bool {
    Version::is_of_database_log(path) || is_database(path)
}

/// An error of storage stays one.
fn bar_unless(may: Result<bool>, path: &Path, job: &Job) -> Result<Option<Bar>> {
    match may {
        Ok(may) => Ok((!may).then(|| Bar::NotFirst { path: job.name_of(path) })),
        Err(error) if error.is::<io::Error>() => Err(error),
        Err(error) if error.is::<DriverLost>() => Ok(Some(Bar::DriverLost)),
        Err(error) => Ok(Some(Bar::Replaced { message: error.to_string() })),
    }
}

/// A follower waits until the lead has made a folder, and then fails as the call would. It gets false if the lead
/// has gone on without, and true if it has taken the lead's place.
fn leads_or_leaves_name_to_lead(path: &Path, job: &Job, script: &Script) -> Result<bool> {
    if job.leads_now()? {
        return Ok(true);
    }
    let is_there = |path: &Path| {
        // An NFS client remembers that a name was absent, until its folder is opened.
        _ = path.parent().map(fs::File::open);
        Version::of_link(path).is_ok_and(|it| it != Version::Absent)
    };
    if !path.parent().is_some_and(is_there) {
        // `Path.mkdir` then makes the parent.
        return Err(io::Error::from(Errno::NOENT).into());
    }
    match job.await_next_note(true, true, || !is_there(path) && !script.has_ended()) {
        Ok(None) => Ok(true),
        _ if is_there(path) => Err(io::Error::from(Errno::EXIST).into()),
        Err(error) if error.is::<DriverLost>() => Err(error),
        _ => script.drives(job),
    }
}

/// It would otherwise go on without its file, or complain of an error that the user has not made.
fn end_if_a_program(touch: &Touch, ward: &Ward, script: &Script) {
    if script.process_of_job().unwrap_or(ward.process) != touch.process {
        _ = Pid::from_raw(touch.process.cast_signed()).map(|it| kill_process(it, Signal::KILL));
    }
}

pub fn as_errno(error: anyhow::Error) -> io::Error {
    let errno = error.downcast_ref().and_then(io::Error::raw_os_error);
    errno.map_or(Errno::IO.into(), io::Error::from_raw_os_error)
}
