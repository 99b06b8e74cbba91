//! Whether anything is still at work on a job whose log does not say that it has ended.
//!
//! If a host answers or is paused, the job is alive. A refused connection does not prove it dead, since a
//! firewall may have refused it, or a loopback address may mean another machine. In that case the
//! heartbeat must have stopped too.

use std::{path::Path, time::Duration};

use logstep_collective::view::View;
use logstep_io::{fs, thread, time::Instant};
use logstep_state::{
    date::unix_ms,
    heartbeat::HeartbeatReader,
    last_check,
    life::{
        self, Door,
        Life::{Paused, Running, Shut, Unreachable},
    },
    waiting::Waiting,
};
use logstep_timing::{OVERDUE, POLL, ROUND};

use super::LogTail;
use crate::messages::Ending;

/// A sign of life that has not been renewed for this long has stopped.
const STILL: Duration = ROUND.saturating_mul(2);
/// The same for the sign of the last check, whose writes queue behind its own reading.
const STILL_CHECKING: Duration = OVERDUE.saturating_mul(3);

pub(super) enum Life {
    /// The latest epoch is running. `silence` describes the wait, if its leader is silent.
    Working {
        silence: Option<String>,
    },
    /// A command waits for its first epoch, or storage does not say whether the latest still runs.
    Waiting {
        cause: String,
    },
    Dead,
}

pub(super) fn find(state: &Path, history: &LogTail) -> Life {
    let open = history.opening.as_ref().filter(|_| match &history.sealed {
        Some(sealed) => fs::try_exists(&sealed.staging).unwrap_or(true),
        None => !matches!(history.ending, Some(Ending::Halted(_))),
    });
    let answer = open.map_or(Shut, |opening| knock(state, &opening.view));
    let last_sign = open.map_or(0, |opening| opening.unix_ms);
    let last_sign =
        history.heartbeat.as_ref().map_or(last_sign, |heartbeat| heartbeat.unix_ms.max(last_sign));
    // The others may take this long to replace a leader that has fallen silent.
    let grace =
        history.heartbeat.as_ref().map_or(Duration::ZERO, |heartbeat| 2 * heartbeat.suspect_after);
    let quiet = age(last_sign);
    if matches!(answer, Running | Paused(_)) || answer == Unreachable && quiet < grace + 2 * STILL {
        let silence = || format!("its leader or the file system, silent for {} s", quiet.as_secs());
        return Life::Working { silence: (quiet > 2 * STILL).then(silence) };
    }

    let note = Waiting::read(state).filter(|note| note.unix_ms > last_sign);
    let newest = note.as_ref().map(|note| note.unix_ms).or(open.map(|_| last_sign));
    let is_checking = note.as_ref().is_some_and(|note| note.cause.starts_with(last_check::CAUSE));
    let still = if is_checking { STILL_CHECKING } else { STILL };
    let watch = match (answer, newest) {
        // No host could be reached. The heartbeat's age may be wrong if clocks differ, so watch it
        // for the full time.
        (Unreachable, _) => still,
        (_, newest) => newest.map_or(Duration::ZERO, |sign| still.saturating_sub(age(sign))),
    };
    let (began, mut heartbeats) = (Instant::now(), HeartbeatReader::default());
    while began.elapsed() < watch {
        thread::sleep(POLL.after(1));
        if heartbeats.read(state).ok().flatten().is_some_and(|new| Some(new) != history.heartbeat) {
            return Life::Working { silence: None };
        }
        let is_renewed = |new: &Waiting| note.as_ref().is_some_and(|old| old != new);
        if let Some(Waiting { cause, .. }) = Waiting::read(state).filter(is_renewed) {
            return Life::Waiting { cause };
        }
    }
    // A file server may keep readers out for as long as the leader's writes are queued.
    if answer == Unreachable && heartbeats.is_held_up() {
        let cause = "the file system to show the job's heartbeat. No host can be reached from here";
        return Life::Waiting { cause: cause.into() };
    }
    Life::Dead
}

/// Anyone but the job's owner is out of its hosts' reach.
fn knock(state: &Path, view: &View) -> life::Life {
    Door::of_hosts(state, view).and_then(|doors| Ok(life::knock(&doors)?)).unwrap_or(Unreachable)
}

fn age(sign_unix_ms: u64) -> Duration {
    Duration::from_millis(unix_ms().saturating_sub(sign_unix_ms))
}
