//! The engine's fixed durations, in one table.
//!
//! Only [`DATE_LAG`] and [`CACHE_LIFE`] bear on what is believed of a file. With any other, a wrong
//! value costs time and never safety. Before you add one, look for the one that already does that
//! job. Those that follow from `--suspect-after` and from the number of hosts are derived from these
//! in `logstep_collective::membership`.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod backoff;
mod outages;

use std::time::Duration;

pub use backoff::Backoff;
pub use outages::Outages;

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

const fn milliseconds(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

// ---- The scale of patience, from short to long ----

/// Work that takes only this much longer than it should is not slow. It covers one retransmission.
pub const HICCUP: Duration = milliseconds(250);

/// How often a sign of life is looked for, listings are committed, and the throttle is cut, at most.
pub const LOOK_OFTEN: Duration = milliseconds(500);

/// The wait for what happens at once or never: a dead host's machine refuses a call, a killed run
/// frees its ports, or an exiting host's last words go out.
pub const GRACE: Duration = seconds(2);

/// A heartbeat that stands still for this long has missed a few beats, and a wait is worth a line.
pub const FALTERING: Duration = seconds(3);

/// Work that should take a moment, and has taken this long, is overdue: a write to storage, a
/// plan, a trial of a host, or the shared files on a host when most others have them.
pub const OVERDUE: Duration = seconds(5);

/// The wait for another's next move: a caller's hello, a killed node's end, a commit's progress, or
/// a faster node's taking of the last tasks. Hosts that come within it come together.
pub const SILENCE: Duration = seconds(10);

/// Work that has made no progress for this long has stalled. If it stalls again elsewhere it is
/// probably just long, so it is given four times as long.
pub const STALL: Backoff = Backoff { first: seconds(20), factor: 4, limit: FOR_EVER };

/// Failures of storage or of a link within this time belong to one outage, which is waited out.
/// So another host has as long to give a second opinion.
pub const OUTAGE: Duration = seconds(30);

/// A task that shows nothing for this long may be hanging, though none has been timed. No host waits
/// longer to learn whether its failed tasks succeed elsewhere.
pub const HANGING: Duration = seconds(60);

/// A log that gives only errors for this long, or work of the engine's that has stalled before and now does so for
/// this long, ends the launch.
pub const ENDLESS: Duration = seconds(900);

/// After this long without another, a fault no longer counts against its host. Kills from outside count
/// against nothing until they have gone on for as long, with no work saved meanwhile.
pub const FORGIVEN: Duration = seconds(1800);

// ---- Ticks ----

/// The least pause between two reports of a busy node.
pub const SHORTEST_TICK: Duration = milliseconds(10);

/// The longest.
pub const LONGEST_TICK: Duration = milliseconds(200);

/// The least pause between the ticks of an idle cluster, which keeps them from spinning.
pub const IDLE_TICK: Duration = milliseconds(1);

/// The least time for which each level of the tree waits for a report that is due.
pub const LATE_REPORT: Duration = milliseconds(50);

/// About the processor time that one node adds to a tick.
pub const TICK_COST: Duration = Duration::from_micros(25);

// ---- Tasks and waves ----

/// Tiny tasks are run in batches of about this long, which are sorted and claimed as one. A supplier
/// of the shared files is asked for as many chunks as it delivers in this time.
pub const BATCH_TIME: Duration = milliseconds(40);

/// The least time that a task runs before it may be dealt a second time, and that a chunk of the
/// shared files is awaited before it is read a second time.
pub const STRAGGLING: Duration = milliseconds(500);

/// How long a call into the job may take to return, once it has been cancelled.
pub const CANCELLATION: Duration = seconds(3);

/// In this time a thread that waits for a lock of the kernel's wakes, and takes it.
pub const LOCK_HANDOVER: Duration = Duration::from_micros(100);

// ---- Storage ----

/// An empty request that takes longer shows that the file server is congested.
pub const CONGESTED: Duration = milliseconds(200);

/// Only a local file system answers an empty request this fast.
pub const LOCAL_REQUEST: Duration = Duration::from_micros(50);

/// The least time between two syncs of packs in the whole cluster.
pub const SYNC_GAP: Duration = milliseconds(2);

/// How long a file server may take to show a file's new date. MooseFS was seen to take 0.65 s, and
/// its clients cache a date for a second.
pub const DATE_LAG: Duration = seconds(2);

/// How often a host makes its links to the shared files anew. Cleaners of `/tmp` count ages in days.
pub const LINK_RENEWAL: Duration = seconds(3600);

/// How long the reading back of a file of the output counts, unless another would take longer. A bit that flips
/// on a disk moves no date.
pub const READING_LIFE: Duration = seconds(3600);

/// How long an NFS client may keep what it knows of a file or a folder.
pub const CACHE_LIFE: Duration = seconds(60);

/// How long a small write that everything waits for may take, before it is made again to another file.
pub const STUCK_WRITE: Backoff = Backoff { first: seconds(10), factor: 2, limit: FOR_EVER };

/// The pause before a call on the commit log is made again after an error that may pass. It is given
/// up at the limit, after about ten seconds in all.
pub const LOG_RETRY: Backoff = Backoff { first: milliseconds(10), factor: 2, limit: seconds(6) };

/// The pause between looks for a name that another host has made, and that a cache may be hiding. They
/// end at the limit, after four seconds in all.
pub const UNSEEN: Backoff = Backoff { first: milliseconds(10), factor: 7, limit: seconds(4) };

/// The pause between looks at something that another process will change, such as a file.
pub const POLL: Backoff = Backoff { first: milliseconds(20), factor: 2, limit: seconds(1) };

// ---- Hosts and their links ----

/// The pause before a link that has failed is tried again.
pub const REDIAL: Backoff = Backoff { first: milliseconds(50), factor: 2, limit: seconds(6) };

/// The pause before a peer that has more callers than places is dialled again.
pub const CROWDED: Backoff = Backoff { first: milliseconds(2), factor: 2, limit: milliseconds(64) };

/// How long a peer may take over a step of the handshake. It is long, because a peer whose machine
/// acknowledges our bytes is most likely waiting for a core.
pub const HANDSHAKE: Duration = seconds(120);

/// What each host adds to the time that a roll call takes, up to a thousand hosts.
pub const ROLL_CALL_PER_HOST: Duration = milliseconds(3);

/// How long the processes of `srun` or `mpirun` wait for each other. A launcher starts all or none,
/// so it can be generous.
pub const RENDEZVOUS: Duration = seconds(300);

// ---- Judging hosts ----

/// Nodes measure their work, the judge compares them, and the heartbeat file is written, once in this
/// time. Work that takes less holds nobody up, and storage that takes longer to answer is in trouble.
pub const ROUND: Duration = seconds(1);

/// About what a new epoch costs. A host is excluded only once it has cost more.
pub const EPOCH_COST: Duration = seconds(2);

// ---- Returning to the job ----

/// How long an excluded host stays out at least, by how often it has relapsed.
pub const PROBATION: Backoff = Backoff { first: seconds(10), factor: 4, limit: seconds(6 * 3600) };

/// The pause between an excluded host's trials, by how many it has failed.
pub const TRIALS: Backoff = Backoff { first: seconds(1), factor: 2, limit: seconds(30) };

// ---- Failed tasks ----

/// The pause before a failed task is tried again. The longest is reached only during an outage, or
/// while the hosts that have yet to try the task are busy.
pub const RETRY: Backoff = Backoff { first: milliseconds(80), factor: 4, limit: seconds(15) };

// ---- Telling the user ----

/// The gap between two lines of progress, and the least between two reports of a running job.
pub const PROGRESS: Backoff = Backoff { first: seconds(2), factor: 2, limit: seconds(60) };

/// Longer than any job, but short enough to add to a time.
pub const FOR_EVER: Duration = seconds(30 * 365 * 24 * 3600);
