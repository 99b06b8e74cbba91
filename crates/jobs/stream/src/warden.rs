//! Kills the commands of calls that have been cancelled.
//!
//! A call's own thread may hang in a read of its input, while its command goes on, perhaps with
//! `$LOGSTEP_INPUT`. That command must be gone before another attempt starts to write the same files.

use std::{
    io,
    process::{Child, ExitStatus},
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
    thread,
    time::Duration,
};

use logstep_api::Context;
use logstep_io::process::kill_tree;

const ROUND: Duration = Duration::from_millis(100);

/// It is `None` until the thread that makes the rounds has started.
static WARDS: Mutex<Option<Vec<Weak<Ward>>>> = Mutex::new(None);

/// A command's shell. It is killed, with its descendants, if its call is cancelled.
pub struct Ward {
    /// Whoever holds the lock knows that its process id is not reaped, and given to another, meanwhile.
    child: Mutex<Child>,
    cx: Context,
}

impl Ward {
    pub fn new(child: Child, cx: &Context) -> io::Result<Arc<Self>> {
        let ward = Arc::new(Self { child: Mutex::new(child), cx: cx.clone() });
        let mut wards = lock(&WARDS);
        if wards.is_none() {
            logstep_io::thread::spawn("warden", make_rounds).inspect_err(|_| ward.end())?;
        }
        wards.get_or_insert_default().push(Arc::downgrade(&ward));
        Ok(ward)
    }

    pub fn try_wait(&self) -> io::Result<Option<ExitStatus>> {
        lock(&self.child).try_wait()
    }

    /// Kills it, unless it has exited, and waits for that.
    pub fn end(&self) {
        self.kill();
        // A process that hangs on storage may take long to die, and must not hold up the rounds.
        while matches!(self.try_wait(), Ok(None)) {
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn kill(&self) {
        let mut child = lock(&self.child);
        if matches!(child.try_wait(), Ok(None)) {
            kill_tree(child.id());
        }
    }
}

fn make_rounds() {
    loop {
        thread::sleep(ROUND);
        let mut cancelled = Vec::new();
        lock(&WARDS).get_or_insert_default().retain(|ward| {
            let Some(ward) = ward.upgrade() else { return false };
            let is_wanted = !ward.cx.is_cancelled();
            cancelled.extend((!is_wanted).then_some(ward));
            is_wanted
        });
        cancelled.iter().for_each(|ward| ward.kill());
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
