//! A command's processes, which are killed if its call is cancelled.
//!
//! A call's own thread may hang in a read of its input, while its command goes on, perhaps with
//! `$LOGSTEP_INPUT`. That command must be gone before another attempt starts to write the same files.

use std::{
    io,
    process::{Child, ExitStatus},
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use anyhow::Result;
use logstep_api::Context;
use logstep_io::{process::kill_tree, sync::Mutex};
use logstep_timing::CANCELLATION;
use logstep_watch::{Rules, Watcher};

const ROUND: Duration = Duration::from_millis(100);

/// It is `None` until the thread that makes the rounds has started.
static WARDS: Mutex<Option<Vec<Weak<Ward>>>> = Mutex::new(None);

/// A command's shell, with its descendants.
pub struct Ward {
    shell: Shell,
    cx: Context,
}

enum Shell {
    Watched(Watcher),
    /// Whoever holds the lock knows that its process id is not reaped, and given to another, meanwhile.
    Unwatched(Mutex<Child>),
}

impl Ward {
    /// For a shell that is waiting to be let run. It is watched if there are `rules`.
    pub fn new(mut child: Child, rules: Option<Rules>, cx: &Context) -> Result<Arc<Self>> {
        let attach = |rules| cx.await_storage(|| Watcher::attach(child.id(), rules));
        let shell = match rules.map(attach) {
            Some(Ok(watcher)) => Shell::Watched(watcher),
            Some(Err(error)) => {
                // If it has died, the watcher may have reaped it.
                if matches!(child.try_wait(), Ok(None)) {
                    _ = child.kill().and_then(|()| child.wait());
                }
                return Err(error);
            }
            None => Shell::Unwatched(Mutex::new(child)),
        };
        let ward = Arc::new(Self { shell, cx: cx.clone() });
        let mut wards = WARDS.lock();
        if wards.is_none() {
            logstep_io::thread::spawn("warden", make_rounds).inspect_err(|_| ward.end())?;
        }
        wards.get_or_insert_default().push(Arc::downgrade(&ward));
        Ok(ward)
    }

    pub fn watcher(&self) -> Option<&Watcher> {
        if let Shell::Watched(watcher) = &self.shell { Some(watcher) } else { None }
    }

    pub fn try_wait(&self) -> io::Result<Option<ExitStatus>> {
        match &self.shell {
            Shell::Watched(watcher) => Ok(watcher.status()),
            Shell::Unwatched(child) => child.lock().try_wait(),
        }
    }

    /// Kills what is left of it, and waits for that.
    pub fn end(&self) {
        self.kill();
        match &self.shell {
            // The watcher itself may be held up by storage, and then tells of no end.
            Shell::Watched(watcher) => watcher.await_end(CANCELLATION / 2),
            // A process that hangs on storage may take long to die, and must not hold up the rounds.
            Shell::Unwatched(_) => {
                while matches!(self.try_wait(), Ok(None)) {
                    thread::sleep(Duration::from_millis(1));
                }
            }
        }
    }

    fn kill(&self) {
        match &self.shell {
            Shell::Watched(watcher) => watcher.kill(),
            Shell::Unwatched(child) => {
                let mut child = child.lock();
                if matches!(child.try_wait(), Ok(None)) {
                    kill_tree(child.id());
                }
            }
        }
    }
}

fn make_rounds() {
    loop {
        thread::sleep(ROUND);
        let mut cancelled = Vec::new();
        WARDS.lock().get_or_insert_default().retain(|ward| {
            let Some(ward) = ward.upgrade() else { return false };
            let is_wanted = !ward.cx.is_cancelled();
            cancelled.extend((!is_wanted).then_some(ward));
            is_wanted
        });
        cancelled.iter().for_each(|ward| ward.kill());
    }
}
