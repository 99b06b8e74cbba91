//! The engine's fixed durations, in one table.
//!
//! None of them decides an answer: a wrong value costs time, and never safety. Before you add one,
//! look for the one that already does that job. Those that follow from `--suspect-after` and from
//! the number of hosts are in `logstep_collective::membership`.

mod backoff;

use std::time::Duration;

pub use backoff::Backoff;

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

const fn milliseconds(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

// ---- Ticks ----

/// The least pause between two reports of a busy node.
pub const SHORTEST_TICK: Duration = milliseconds(10);

/// The longest.
pub const LONGEST_TICK: Duration = milliseconds(200);

/// When the job stops, how long to wait for a running task that ignores its cancellation.
pub const DRAIN: Duration = seconds(2);

// ---- Judging hosts ----

/// Nodes measure their work, and the judge compares them, once in this time. Work that takes less
/// is not reported as holding anybody up.
pub const ROUND: Duration = seconds(1);

/// Work that takes only this much longer than it should is not slow. It covers one retransmission.
pub const HICCUP: Duration = milliseconds(250);

/// About what a new epoch costs. A host is excluded only once it has cost more.
pub const EPOCH_COST: Duration = seconds(2);

/// Work that should take a moment, and has taken this long, is overdue: a write to storage, a
/// trial of a host, or the shared files on a host when most others have them.
pub const OVERDUE: Duration = seconds(5);

/// Work that has made no progress for this long has stalled. If it stalls again elsewhere it is
/// probably just long, so it is given ten times as long.
pub const STALL: Backoff = Backoff { first: seconds(20), factor: 10, limit: Duration::MAX };

/// After this long without another, a fault no longer counts against its host.
pub const FORGIVEN: Duration = seconds(1800);

/// Silences of a host that come within this time of each other show a link that keeps failing.
pub const FLAPPING: Duration = seconds(30);

// ---- Returning to the job ----

/// How long an excluded host stays out at least, by how often it has relapsed.
pub const PROBATION: Backoff = Backoff { first: seconds(10), factor: 4, limit: seconds(6 * 3600) };

/// The pause between an excluded host's trials, by how many it has failed.
pub const TRIALS: Backoff = Backoff { first: seconds(1), factor: 2, limit: seconds(30) };

/// An epoch runs this long before it ends only to let a few hosts in, so that they come together.
pub const ADMISSIONS: Duration = seconds(10);

/// If a host has planned a launch for this long, the next host starts to plan too.
pub const PLANNING: Duration = seconds(10);

/// How long another host has to give a second opinion. On a slow link that is full, each round trip
/// takes seconds.
pub const SECOND_OPINION: Duration = seconds(30);

// ---- Failed tasks ----

/// The pause before a failed task is tried again. The longest is reached only during an outage, or
/// while the hosts that have yet to try the task are busy.
pub const RETRY: Backoff = Backoff { first: milliseconds(80), factor: 4, limit: seconds(15) };

/// How long a host on which tasks keep failing gets no new ones, while those run elsewhere. They
/// may be hung there, with no other thread left to take them.
pub const QUARANTINE: Duration = seconds(60);
