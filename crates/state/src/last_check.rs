//! The signs of a host that makes the last check of the output without a leader, and so without a
//! heartbeat.
//!
//! That it is alive is for `logstep status`. That its reading advances is for the hosts that wait
//! for it, which take over if it hangs. Nothing depends on either sign.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use logstep_io::{
    fs,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
};
use logstep_store::{run::Traffic, storage::replace};
use logstep_timing::{OVERDUE, ROUND};

use super::{
    files::RERUNS,
    waiting::{Note, Waiting},
};
use crate::date::unix_ms;

/// What a job waits for meanwhile.
pub const CAUSE: &str = "the last check of the output";

/// Leaves the signs from when `check` first counts a read in the given traffic, until it ends. So a
/// host that only waits for another leaves none.
pub fn showing<T>(state: &Path, check: impl FnOnce(Arc<Traffic>) -> T) -> T {
    let (traffic, (_checking, ended)) = (Arc::<Traffic>::default(), mpsc::channel::<()>());
    let (state, counted) = (state.to_owned(), traffic.clone());
    let _ = thread::spawn("last check", move || {
        let (note, mut shown) = (Note::new(&state), 0);
        while ended.recv_timeout(ROUND) == Err(RecvTimeoutError::Timeout) {
            let read = counted.read.load(Relaxed);
            if read == 0 {
                continue;
            }
            let cause = format!("{CAUSE} ({} MiB read)", read >> 20);
            let _ = note.write(&Waiting { cause, unix_ms: unix_ms() });
            if std::mem::replace(&mut shown, read) != read {
                // The folder exists if any host waits.
                let _ = replace(&progress_path(&state), read.to_string().into_bytes(), |_| Ok(()));
            }
        }
    });
    check(traffic)
}

/// Whether some host has shown that sign just now.
pub fn is_under_way(state: &Path) -> bool {
    let is_fresh = |it: &Waiting| u128::from(unix_ms().abs_diff(it.unix_ms)) < OVERDUE.as_millis();
    Waiting::read(state).filter(is_fresh).is_some_and(|note| note.cause.starts_with(CAUSE))
}

/// Something that changes while any host's reading advances.
pub fn progress(state: &Path) -> Option<Vec<u8>> {
    fs::read(progress_path(state)).ok()
}

fn progress_path(state: &Path) -> PathBuf {
    state.join(RERUNS).join("progress")
}
