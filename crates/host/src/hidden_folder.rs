//! Making a launch's [sentinel](Folders::leave_sentinel) again, if a purge of old files takes it.
//!
//! Without that file, a process that starts later cannot tell the hidden folder from an old copy. A host
//! that has seen it, and has kept the mount open since, still can.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use logstep_io::{
    sync::{
        Mutex,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
};
use logstep_state::{commit_log::CommitLog, files::Folders, plans};
use logstep_store::anchor::Anchor;
use logstep_timing::ROUND;

/// The sentinel of one launch.
struct Watch {
    folders: Folders,
    sentinel: PathBuf,
}

/// The launch that this host has last planned, and its folders as it saw them then.
pub(super) type Planned = Arc<Mutex<Option<(u64, Folders)>>>;

/// Starts a thread that looks after the sentinel of the launch that it was last sent, if any. A process
/// that misses the file looks again for some rounds.
pub(super) fn keep(state: &Path, planned: Planned) -> io::Result<mpsc::Sender<Option<u64>>> {
    let ((launches, queue), state) = (mpsc::channel(), Anchor::new(state));
    thread::spawn("hidden-folder", move || {
        let (mut launch, mut watch) = (None, None);
        loop {
            let is_needed = launch.is_some_and(|launch| {
                look(&state, launch, &planned, &mut watch).unwrap_or_else(|error| {
                    tracing::debug!(%error, "cannot look after the hidden folder");
                    true
                })
            });
            let next = match is_needed {
                true => queue.recv_timeout(ROUND),
                false => queue.recv().map_err(|_| RecvTimeoutError::Disconnected),
            };
            match next {
                Ok(next) if next != launch => (launch, watch) = (next, None),
                Err(RecvTimeoutError::Disconnected) => return,
                _ => {}
            }
        }
    })?;
    Ok(launches)
}

/// Says whether there is reason to look again before the next epoch.
fn look(state: &Anchor, launch: u64, planned: &Planned, watch: &mut Option<Watch>) -> Result<bool> {
    if watch.is_none() {
        let plan = plans::read_node_plan(state.home(), launch)?;
        let own = planned.lock().take().filter(|(id, _)| *id == launch).map(|(_, folders)| folders);
        *watch = plan.sentinel.map(|sentinel| Watch {
            folders: own.unwrap_or_else(|| {
                Folders::with_sentinel(state, &plan.out, &sentinel, Arc::default())
            }),
            sentinel,
        });
    }
    let Some(Watch { folders, sentinel }) = watch else { return Ok(false) };
    // This fails unless the sentinel has once been seen on the mount that is there now.
    if folders.out.anchor().find(sentinel)?.is_some() {
        return Ok(true);
    }
    // After a seal, it is the clean-up that has taken it.
    let is_running = CommitLog::anchored(state, "keeper").last_seal()?.is_none();
    if is_running {
        folders.renew_sentinel(sentinel)?;
    }
    Ok(is_running)
}
