//! What the tracer's thread shares with those who ask about its processes.

use std::{
    collections::{BTreeSet, HashSet},
    ffi::OsString,
    process::ExitStatus,
    sync::{Condvar, Mutex, MutexGuard, OnceLock, PoisonError},
    time::Duration,
};

use anyhow::Result;
use logstep_api::Use;
use rustix::process::{Pid, Signal, kill_process};

use crate::{Brink, Fault, Marker, Observer, halves::Halves, paths::Paths};

pub struct Tree {
    state: Mutex<State>,
    changed: Condvar,
    /// Its holder may be waiting for storage, so nothing that kills or judges needs it.
    paths: Mutex<Paths>,
    /// So may this one's. It is there during an attempt.
    halves: Mutex<Option<Halves>>,
    /// With the name of the file that the first shell reads as it starts.
    pub mark_sourced: OnceLock<(Marker, Option<OsString>)>,
    /// See [`Watcher::pause`](crate::Watcher::pause).
    paused: Mutex<Vec<u32>>,
    pub observer: OnceLock<Observer>,
    pub at_brink: OnceLock<Box<dyn Fn(Brink) + Send + Sync>>,
}

#[derive(Default)]
pub struct State {
    /// Those of all the processes that are alive.
    pub threads: HashSet<i32>,
    /// That of the first process.
    pub status: Option<ExitStatus>,
    pub running_stages: Vec<RunningStage>,
    pub fault: Option<Fault>,
    pub may_miss_signals: bool,
    pub has_met_tracer: bool,
    /// See [`Watcher::kill_if_repeatable`](crate::Watcher::kill_if_repeatable).
    pub is_unrepeatable: bool,
    is_killed: bool,
}

/// A stage of a pipeline that is yet to be judged.
pub struct RunningStage {
    pub process: i32,
    /// The process at the other end of its pipe, unless it may well outlive that.
    pub partner: Option<i32>,
}

impl Tree {
    pub fn new(paths: Paths) -> Self {
        Self {
            state: Mutex::default(),
            changed: Condvar::new(),
            paths: Mutex::new(paths),
            halves: Mutex::default(),
            mark_sourced: OnceLock::new(),
            paused: Mutex::default(),
            observer: OnceLock::new(),
            at_brink: OnceLock::new(),
        }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn paths(&self) -> MutexGuard<'_, Paths> {
        self.paths.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn halves(&self) -> MutexGuard<'_, Option<Halves>> {
        self.halves.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set_halves(&self, halves: Option<Halves>) {
        *self.halves() = halves;
    }

    /// See [`Halves::settle`]. Only the tracer waits for its turn.
    pub fn settle(&self, stopped: Option<i32>) {
        let threads = || {
            let state = self.state();
            (state.fault.is_none() && !state.is_killed)
                .then(|| state.threads.iter().copied().collect())
        };
        let mut halves =
            if stopped.is_some() { Some(self.halves()) } else { self.halves.try_lock().ok() };
        if let Some(halves) = halves.as_deref_mut().and_then(Option::as_mut) {
            halves.settle(stopped, threads);
        }
    }

    /// It does not wait long for a tracer that storage holds up.
    pub fn abandon(&self) {
        for _ in 0..1000 {
            if let Ok(mut halves) = self.halves.try_lock() {
                return halves.take().iter_mut().for_each(Halves::abandon);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn update(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state());
        self.changed.notify_all();
    }

    pub fn wait_until(
        &self,
        limit: Duration,
        is_done: impl Fn(&State) -> bool,
    ) -> MutexGuard<'_, State> {
        let waited = self.changed.wait_timeout_while(self.state(), limit, |state| !is_done(state));
        waited.unwrap_or_else(PoisonError::into_inner).0
    }

    /// Keeps the first.
    pub fn note_fault(&self, fault: Fault) {
        let mut state = self.state();
        if !state.is_killed {
            state.fault.get_or_insert(fault);
        }
    }

    pub fn paused(&self) -> MutexGuard<'_, Vec<u32>> {
        self.paused.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn add_thread(&self, thread: i32) {
        let mut state = self.state();
        state.threads.insert(thread);
        if state.is_killed {
            kill(thread);
        }
    }

    pub fn kill_all_but(&self, process: u32) {
        let is_anothers =
            |it: &i32| matches!(std::fs::exists(format!("/proc/{process}/task/{it}")), Ok(false));
        // Parents mostly come first, and so do not report their children's deaths.
        let others = BTreeSet::from_iter(self.state().threads.iter().copied().filter(is_anothers));
        others.into_iter().for_each(kill);
    }

    /// There are none while the tracer waits for storage.
    pub fn first_looks(&self) -> Option<Vec<Use>> {
        self.paths.try_lock().ok().map(|paths| paths.first_looks())
    }

    pub fn take_uses(&self) -> Result<Vec<Use>> {
        let threads = Vec::from_iter(self.state().threads.iter().copied());
        let uses = self.paths().take(&threads)?;
        match self.state().fault.clone() {
            Some(fault @ (Fault::Unwatchable(_) | Fault::Storage(_))) => Err(fault.into()),
            _ => Ok(uses),
        }
    }
}

impl State {
    pub fn kill_if_repeatable(&mut self) -> bool {
        if self.is_unrepeatable {
            return false;
        }
        self.is_killed = true;
        let is_sort =
            |it: &i32| std::fs::read(format!("/proc/{it}/comm")).is_ok_and(|it| it == b"sort\n");
        let (sorts, others): (Vec<_>, Vec<_>) = self.threads.iter().copied().partition(is_sort);
        // It then removes its temporary files.
        sorts
            .into_iter()
            .filter_map(Pid::from_raw)
            .for_each(|it| _ = kill_process(it, Signal::TERM));
        others.into_iter().for_each(kill);
        true
    }

    pub fn kill(&mut self) {
        self.is_killed = true;
        self.threads.iter().copied().for_each(kill);
    }

    pub fn outcome(&self) -> Option<ExitStatus> {
        self.status.filter(|status| {
            !status.success() || !self.running_stages.iter().any(RunningStage::is_awaited)
        })
    }
}

impl RunningStage {
    /// One may close its output before it fails, and its shell need not wait for it. But one that keeps its
    /// output, and its partner, has been left in the background on purpose.
    fn is_awaited(&self) -> bool {
        let lacks =
            |process, entry| std::fs::read_link(format!("/proc/{process}/{entry}")).is_err();
        lacks(self.process, "fd/1") || self.partner.is_some_and(|it| lacks(it, "exe"))
    }
}

/// Kills a thread's whole process.
fn kill(thread: i32) {
    _ = Pid::from_raw(thread).map(|thread| kill_process(thread, Signal::KILL));
}
