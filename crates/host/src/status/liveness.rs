//! Whether anything is still at work on a job whose log does not say that it has ended.
//!
//! If a host answers, the job is alive. A refused connection does not prove it dead, since a
//! firewall may have refused it, or a loopback address may mean another machine. In that case the
//! heartbeat must have stopped too.

use std::{
    io::ErrorKind,
    net::Ipv4Addr,
    path::{self, Path},
    time::Duration,
};

use logstep_collective::view::{Epoch, Host, View};
use logstep_io::{
    fs,
    task::{self, JoinSet},
    thread,
    time::{Instant, timeout},
};
use logstep_net::{Channel, Endpoint, Label, LinkError};
use logstep_state::{date::unix_ms, heartbeat::HeartbeatReader, last_check, waiting::Waiting};
use logstep_timing::{GRACE, OVERDUE, POLL, ROUND};

use super::LogTail;
use crate::{messages::Ending, secret};

/// How many hosts are tried, from the first. If all of them are gone, the heartbeat tells whether
/// the rest are alive.
const HOSTS_TRIED: usize = 16;
/// A sign of life that has not been renewed for this long has stopped.
const STILL: Duration = ROUND.saturating_mul(2);
/// The same for the sign of the last check, whose writes queue behind its own reading.
const STILL_CHECKING: Duration = OVERDUE.saturating_mul(3);

pub(super) enum Life {
    /// The latest epoch is running. `silence` describes the wait, if its leader is silent.
    Working {
        silence: Option<String>,
    },
    /// A command waits for its first epoch.
    Starting {
        cause: String,
    },
    Dead,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reachability {
    Refused,
    Unanswered,
    Answered,
}

pub(super) fn find(state: &Path, history: &LogTail) -> Life {
    let open = history.opening.as_ref().filter(|_| match &history.sealed {
        Some(sealed) => fs::exists(&sealed.staging),
        None => !matches!(history.ending, Some(Ending::Halted(_))),
    });
    let answer = open.map_or(Reachability::Refused, |opening| knock(state, &opening.view));
    let last_sign = open.map_or(0, |opening| opening.unix_ms);
    let last_sign =
        history.heartbeat.as_ref().map_or(last_sign, |heartbeat| heartbeat.unix_ms.max(last_sign));
    // The others may take this long to replace a leader that has fallen silent.
    let grace =
        history.heartbeat.as_ref().map_or(Duration::ZERO, |heartbeat| 2 * heartbeat.suspect_after);
    let quiet = age(last_sign);
    if answer == Reachability::Answered
        || answer == Reachability::Unanswered && quiet < grace + 2 * STILL
    {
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
        (Reachability::Unanswered, _) => still,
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
            return Life::Starting { cause };
        }
    }
    Life::Dead
}

/// Connects to some hosts, and returns the best answer. That takes the job's secret, so it works
/// only for the job's owner.
fn knock(state: &Path, view: &View) -> Reachability {
    let knock_on_all = async {
        let (me, address) = (fastrand::u64(..), (Ipv4Addr::LOCALHOST, 0).into());
        let secret = secret::find(state).ok()??.found_at(&path::absolute(state).ok()?);
        let endpoint = Endpoint::bind(address, me, secret).ok()?;
        let hosts = view.hosts.iter().take(HOSTS_TRIED);
        let mut knocks: JoinSet<_> =
            hosts.map(|host| knock_on(host.clone(), endpoint.clone(), me)).collect();
        let mut best = Reachability::Refused;
        while best != Reachability::Answered
            && let Some(Ok(answer)) = knocks.join_next().await
        {
            best = best.max(answer);
        }
        Some(best)
    };
    task::run_event_loop(knock_on_all).ok().flatten().unwrap_or(Reachability::Unanswered)
}

async fn knock_on(host: Host, endpoint: Endpoint, me: u64) -> Reachability {
    let label = Label { epoch: Epoch(0), channel: Channel::Membership, from: me };
    let dial = endpoint.dial(host.address, Some(host.id.0), label, GRACE);
    match timeout(GRACE, dial).await {
        Ok(Ok(_)) => Reachability::Answered,
        Ok(Err(LinkError::Stranger | LinkError::Replaced)) => Reachability::Refused,
        Ok(Err(LinkError::Io(error)))
            if matches!(
                error.kind(),
                ErrorKind::ConnectionRefused | ErrorKind::ConnectionReset
            ) =>
        {
            Reachability::Refused
        }
        _ => Reachability::Unanswered,
    }
}

fn age(sign_unix_ms: u64) -> Duration {
    Duration::from_millis(unix_ms().saturating_sub(sign_unix_ms))
}
