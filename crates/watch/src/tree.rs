//! What the tracer's thread shares with those who ask about its processes.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    ffi::OsString,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::ExitStatus,
    sync::{Condvar, Mutex, MutexGuard, OnceLock, PoisonError},
    time::Duration,
};

use anyhow::{Result, bail};
use logstep_api::Use;
use rustix::process::{Pid, Signal, kill_process};

use crate::{Fault, Marker, Observer, fence::Fence, paths::Paths};

pub struct Tree {
    state: Mutex<State>,
    changed: Condvar,
    /// Its holder may be waiting for storage, so nothing that kills or judges needs it.
    paths: Mutex<Paths>,
    /// So may this one's.
    pub fence: Option<Mutex<Fence>>,
    /// With the name of the file that the first shell reads as it starts.
    pub mark_sourced: OnceLock<(Marker, Option<OsString>)>,
    /// See [`Watcher::pause`](crate::Watcher::pause).
    paused: Mutex<Vec<u32>>,
    pub observer: OnceLock<Observer>,
    pub at_exit: OnceLock<Box<dyn Fn(i32) + Send + Sync>>,
}

#[derive(Default)]
pub struct State {
    /// Those of all the processes that are alive.
    pub threads: HashSet<i32>,
    /// That of the first process.
    pub status: Option<ExitStatus>,
    pub fault: Option<Fault>,
    /// What becomes that at the end of the attempt, unless it has been withdrawn.
    pub doubts: BTreeMap<Doubt, Fault>,
    /// The threads and processes that have written the attempt's own files, each with whether one is to be published.
    pub writers: HashMap<i32, bool>,
    pub may_miss_signals: bool,
    pub has_met_tracer: bool,
    /// See [`Watcher::kill_if_repeatable`](crate::Watcher::kill_if_repeatable).
    pub is_unrepeatable: bool,
    is_killed: bool,
}

/// Something that the processes may yet make up for.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// A write to this file has taken only some of its bytes. The next may take the rest.
    ShortWrite(PathBuf),
    /// This process could not open this file for an update. It may be content to read it.
    Update(i32, PathBuf),
    /// A background job with one of these ids has failed. The command may ask for its status.
    Job([i32; 2]),
}

impl Tree {
    pub fn new(paths: Paths, fence: Option<Fence>) -> Self {
        Self {
            state: Mutex::default(),
            changed: Condvar::new(),
            paths: Mutex::new(paths),
            fence: fence.map(Mutex::new),
            mark_sourced: OnceLock::new(),
            paused: Mutex::default(),
            observer: OnceLock::new(),
            at_exit: OnceLock::new(),
        }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn paths(&self) -> MutexGuard<'_, Paths> {
        self.paths.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn fence(&self) -> Option<MutexGuard<'_, Fence>> {
        self.fence.as_ref().map(|it| it.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// For a file that the first process has open for appending, or as its output.
    pub fn ignore_log(&self, real: &Path) {
        self.paths().ignore_log(real);
        self.fence().iter_mut().for_each(|fence| fence.ignore(real));
    }

    /// It does not wait long for a tracer that storage holds up.
    pub fn end_attempt(&self) {
        let Some(fence) = &self.fence else { return };
        for _ in 0..1000 {
            if let Ok(mut fence) = fence.try_lock() {
                return fence.end_attempt();
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Fails unless the attempt's files are whole, and says that it counts.
    pub fn handle_success(&self) -> Result<()> {
        let threads = Vec::from_iter(self.state().threads.iter().copied());
        let Some(mut fence) = self.fence() else { return Ok(()) };
        if let Some(out) = fence.out()
            && let Some(open) = files_written_by(&threads).find(|it| it.starts_with(out))
        {
            let name = open.strip_prefix(out)?.display();
            bail!("its file {name} is still open for writing: close it before the task ends");
        }
        fence.handle_success()
    }

    /// Each process, with its name.
    pub fn processes(&self) -> Vec<(u32, String)> {
        let threads = BTreeSet::from_iter(self.state().threads.iter().copied());
        let describe = |thread: i32| {
            let status = std::fs::read_to_string(format!("/proc/{thread}/status")).ok()?;
            let field = |name| status.lines().find_map(|it| it.strip_prefix(name)).map(str::trim);
            (field("Tgid:")?.parse() == Ok(thread))
                .then_some((thread.cast_unsigned(), field("Name:")?.to_owned()))
        };
        threads.into_iter().filter_map(describe).collect()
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
        let mut uses = self.paths().take(&threads)?;
        // It may have looked for a name before it made that.
        self.fence().inspect(|fence| uses.retain(|it| !fence.owns(&it.path)));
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
        self.kill();
        true
    }

    pub fn kill(&mut self) {
        self.is_killed = true;
        self.threads.iter().copied().for_each(kill);
    }
}

/// The real paths of what some threads have open for writing.
fn files_written_by(threads: &[i32]) -> impl Iterator<Item = PathBuf> {
    let links = threads.iter().flat_map(|it| std::fs::read_dir(format!("/proc/{it}/fd")));
    let is_written = |link: &std::fs::DirEntry| {
        link.metadata().is_ok_and(|it| it.mode() & 0o200 != 0)
            && std::fs::metadata(link.path()).is_ok_and(|it| it.nlink() > 0)
    };
    links.flatten().flatten().filter(is_written).flat_map(|it| std::fs::read_link(it.path()))
}

/// Kills a thread's whole process.
fn kill(thread: i32) {
    _ = Pid::from_raw(thread).map(|thread| kill_process(thread, Signal::KILL));
}
