//! What goes wrong on nodes, and what the leader does about it.

use std::{cmp::Reverse, collections::BTreeSet, fmt, time::Duration};

use logstep_collective::view::{HostId, NodeId, Rank, ViewId};
use logstep_store::{ranges::RangeSet, run::KeyRange};
use logstep_timing::{Backoff, FOR_EVER, STALL};
use serde::{Deserialize, Serialize};

/// A report names this many of the delays that have gone longest without progress.
const DELAYS: usize = 8;

/// The longest that the message of one failure may be.
const MESSAGE_BYTES: usize = 16 << 10;

/// The same for one that is kept in brief.
const BRIEF_BYTES: usize = 1200;

/// How much text the failures in a sum of reports keep. A wrong command fails on every thread of the
/// cluster at once, and a few of those messages are enough to show why.
const TEXT_BYTES: usize = 2 << 20;

/// An error names this many causes beside the main one.
const OTHER_CAUSES: usize = 3;

/// Something that a node does, and that may fail or stall.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    /// A batch of map tasks.
    Map(RangeSet),
    /// One reducer. The keys are cut short.
    Reduce(KeyRange),
    /// Weighing the keys of a wave, or checking a file.
    Plan,
    /// Reading a wave's pairs, and handing them to the router. It holds nobody up while it waits for that.
    Send,
    /// Relaying and receiving them.
    Shuffle,
    /// Writing those that do not fit in memory. A shuffle that waits for this is held up by its host.
    Spill,
    /// Running a wave's reducers, and storing what they made.
    Store,
    /// Filling the output folder.
    Assemble,
    /// Writing map output to storage.
    Save,
    /// The leader's work on the commit log and the output.
    Commit,
}

/// Work that is under way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Running {
    /// What it is.
    pub work: Work,
    /// Where it runs.
    pub node: NodeId,
    /// That node's host, as the user knows it.
    pub host_name: String,
    /// How long it has run.
    pub age: Duration,
    /// How long its node has gone without moving a pair or a byte. A map task that computes is not silent.
    pub silence: Duration,
    /// How long its node's last two pieces of such work both went without, if it is a save or a commit.
    pub usual_silence: Duration,
    /// A file of the job's that its node has begun to read meanwhile, and still waits for.
    pub awaited_file: Option<String>,
}

/// A failed attempt.
///
/// Its host keeps it, and repeats it to every later leader. So attempts are counted across crashes,
/// and are forgotten with the launch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// What was attempted.
    pub attempt: Attempt,
    /// Where.
    pub node: NodeId,
    /// That node's host, as the user knows it.
    pub host_name: String,
    /// The view in which it ended.
    pub view_id: ViewId,
    /// How it ended.
    pub cause: Cause,
    /// What its error comes of.
    pub origin: Origin,
    /// The error, for people. It is empty if too many others failed at the same time.
    pub message: String,
    /// Whether any task had succeeded on that host before.
    pub has_worked: bool,
    /// Whether a task has succeeded on that host since.
    pub has_recovered: bool,
    /// Whether that host has been the only member since, with no other to be compared with.
    pub was_solitary: bool,
    /// How long ago it was.
    pub age: Duration,
}

/// One attempt at some work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// Numbers the attempts of its node.
    pub serial: u64,
    /// The work.
    pub work: Work,
    /// The input of a map task, once the job has been asked for it, or the file that a stalled step has waited for.
    pub input: Option<String>,
    /// How many tasks follow it in its sequence, if it is a map task that has ended in an error.
    pub successors: u64,
    /// Whether it is a [`Mode::Trial`].
    pub is_trial: bool,
    /// Whether it is a map task that has failed before, or was running when a node was lost.
    pub is_watched: bool,
    /// How far the job had come.
    pub milestone: Milestone,
}

/// How an attempt failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// It returned an error.
    Error,
    /// It ran past `--task-timeout`.
    Timeout,
    /// Its node died, or its whole host. Unless it ran alone, other work may be to blame.
    Crash {
        /// Whether the node ran nothing else.
        alone: bool,
    },
    /// It made no progress for so long that it was given up, and may never return.
    Stall,
    /// Its node fell silent, and was replaced. That counts against neither the task nor the host.
    Pause,
}

/// What a failure comes of, as far as the engine can see. That decides what it says of its host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// Anything but those below.
    Unknown,
    /// The job has found [damage](logstep_api::Damage) in its input.
    Damage,
    /// An I/O error. A file server in trouble gives those to every host at random.
    Io,
    /// The storage that all hosts share is full.
    FullDisk,
    /// Its host has a wrong mount. It knows that, and resigns.
    WrongMount,
    /// Its whole host was lost. Only the leader can tell of that.
    LostHost,
    /// It stalled while most hosts were held up too.
    Crowd,
    /// It is a task that its node gave up, since it seemed to hang.
    Idle,
    /// Access to a file was denied, as it may be to one host alone.
    Denied,
    /// Its node or its command was killed, and nothing shows that the job has caused that.
    Killed,
    /// It is a trial that was given up, since it would have changed a file.
    Untried,
}

/// Fingerprints of the saved work. As long as they are the same as when a wave or save failed, that
/// work has not succeeded since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    /// Changes with each wave.
    pub waves: u64,
    /// Changes with each save.
    pub saves: u64,
    /// Changes whenever parts of the output are saved, even within a wave.
    pub parts: u32,
    /// How many groups have been delivered.
    pub delivered: u32,
}

/// The failures and delays of some nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HealthReport {
    /// New since the last report. The same failure may be reported twice. Of very many at once, the
    /// tree passes on only some.
    pub failures: Vec<Failure>,
    /// A rank of each host on which a task has succeeded again, since the last report.
    pub recovered: RangeSet,
    /// What they are waiting for now.
    pub delays: Delays,
}

/// Work that has taken more than a moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delays {
    /// The work that has been running longest, of any kind.
    pub longest: Option<Running>,
    /// The ranks that hold up a step, a save or a commit. Nodes that only wait for others in a
    /// shuffle are not among them.
    pub ranks: RangeSet,
    /// The work that holds up a step, a save or a commit, and has gone longest without progress, longest first.
    pub most_silent: Vec<Running>,
    /// Of the nodes in a shuffle, the one that made progress most recently.
    pub shuffle: Option<Running>,
    /// The longest time without progress after which work went on by itself.
    pub harmless_silence: Duration,
    /// Ranks on whose hosts calls to storage have failed lately, even if they then succeeded.
    pub erring: RangeSet,
    /// Whether a host is finding out if an error of storage is its own.
    pub is_checking_mount: bool,
}

/// The leader's response to failures and delays. It is sent only when it has changed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HealthOrders {
    /// Tasks for chosen nodes, ahead of their queues.
    pub retries: Vec<(Rank, Retry)>,
    /// In force until the next health orders.
    pub standing: StandingOrders,
}

/// Orders that every node follows until they are replaced.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StandingOrders {
    /// Tasks that are not to be batched, so that a crash shows which one caused it.
    pub watched: RangeSet,
    /// Tasks that are to be cancelled and given back, since their sequence has broken before them.
    pub recalled: RangeSet,
    /// Ranks that are to ask for no tasks, since those of their hosts keep failing, or hang.
    pub drained: RangeSet,
    /// Ranks that are to leave the last tasks to the others, since theirs are slow.
    pub slow: RangeSet,
    /// How far the job has come.
    pub milestone: Milestone,
    /// The judge's latest call for one in this epoch.
    pub test_write: Option<TestWrite>,
}

/// A write that a few hosts make only to have it timed, when saves give the judge nothing to compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TestWrite {
    /// When it was called for, by the judge's clock. That tells it from the one before.
    pub called_at: Duration,
    /// Its size.
    pub mebibytes: u8,
}

impl TestWrite {
    /// So many of the most senior hosts make it. Their median is sound even if two are not.
    pub const HOSTS: usize = 5;
}

/// Another attempt at a task that has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retry {
    /// The task.
    pub task: u64,
    /// How to run it.
    pub mode: Mode,
    /// How many attempts at it have seemed to hang.
    pub hangs: u8,
}

/// How to run a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// Beside other tasks.
    Shared,
    /// With no other task on its node, since it may crash the node.
    Alone,
    /// As a test of the host. The task has succeeded elsewhere, and this attempt never counts.
    Trial,
}

impl Work {
    /// The task, if this is a single one.
    pub fn task(&self) -> Option<u64> {
        match self {
            Self::Map(tasks) if tasks.len() == 1 => tasks.first(),
            _ => None,
        }
    }

    /// Whether it is a batch of map tasks.
    pub fn is_map(&self) -> bool {
        matches!(self, Self::Map(_))
    }

    /// Whether it is a step of a wave, a part of one, or an errand.
    pub fn is_step(&self) -> bool {
        !matches!(self, Self::Map(_) | Self::Save | Self::Commit)
    }

    /// Whether it is a call into the job, which `--task-timeout` limits and which may crash.
    pub fn is_call(&self) -> bool {
        matches!(self, Self::Map(_) | Self::Reduce(_))
    }
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Map(tasks) => match (tasks.first().unwrap_or(0), tasks.len()) {
                (task, ..=1) => write!(f, "task {task}"),
                (first, count) => write!(f, "a batch of {count} tasks from number {first}"),
            },
            Self::Reduce(keys) => {
                write!(f, "the reducer of the keys from \"{}\"", keys.from.escape_ascii())
            }
            Self::Plan => write!(f, "the planning of a wave"),
            Self::Send | Self::Shuffle => write!(f, "a shuffle"),
            Self::Spill => write!(f, "a spill"),
            Self::Store => write!(f, "the storing of a wave's result"),
            Self::Assemble => write!(f, "the writing of the output"),
            Self::Save => write!(f, "a save"),
            Self::Commit => write!(f, "a commit"),
        }
    }
}

impl fmt::Display for Attempt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.work)?;
        self.input.iter().try_for_each(|input| write!(f, " ({input})"))
    }
}

impl Attempt {
    /// One of which nothing more is known.
    pub fn new(serial: u64, work: Work, milestone: Milestone) -> Self {
        let (input, successors, is_trial, is_watched) = Default::default();
        Self { serial, work, input, successors, is_trial, is_watched, milestone }
    }

    /// One that the leader has found to have failed, and that no node has told of. Its `number` counts
    /// down from the top, so as not to collide with the serials that nodes give out.
    pub(crate) fn unreported(number: u64, work: Work, milestone: Milestone) -> Self {
        Self::new(u64::MAX - number, work, milestone)
    }
}

impl Failure {
    /// Leaves out the middle of a message that is too long to be reported.
    pub fn abridge(message: String) -> String {
        abridge(message, MESSAGE_BYTES)
    }

    /// The message of a [`Cause::Stall`].
    pub fn stall_message(silence: Duration) -> String {
        format!("it made no progress for {} s", silence.as_secs())
    }

    /// The same failure with a short message, to be kept among thousands.
    #[must_use]
    pub fn in_brief(self) -> Self {
        Self { message: abridge(self.message, BRIEF_BYTES), ..self }
    }

    /// Identifies the failure, so that a repeated report of it is recognised.
    pub fn id(&self) -> (NodeId, u64) {
        (self.node, self.attempt.serial)
    }

    /// The start of its message, on one line.
    pub fn summary(&self) -> String {
        self.message.split_whitespace().collect::<Vec<_>>().join(" ").chars().take(600).collect()
    }

    /// Whether its work has yet to succeed, now that the job has come as far as `now`. This is not for
    /// map tasks.
    pub fn is_open(&self, now: Milestone) -> bool {
        let then = self.attempt.milestone;
        match self.attempt.work {
            Work::Save => then.saves == now.saves,
            Work::Commit => then == now,
            // Waves go on beside a delivery, and say nothing of it.
            Work::Assemble => (then.parts, then.delivered) == (now.parts, now.delivered),
            // Other ranges' parts say nothing of a bad key, but they do end an outage.
            _ if self.is_from_outside() => (then.waves, then.parts) == (now.waves, now.parts),
            _ => then.waves == now.waves,
        }
    }

    /// Whether it is an I/O error in the engine's own work.
    pub fn is_of_storage(&self) -> bool {
        matches!((self.cause, self.origin), (Cause::Error, Origin::Io | Origin::Denied))
            && !self.attempt.work.is_call()
    }

    /// Whether it is an error of the kind that storage gives for a while, and then no more.
    pub fn may_be_an_outage(&self) -> bool {
        matches!((self.cause, self.origin), (Cause::Error, Origin::Io | Origin::FullDisk))
    }

    /// Whether it is that, or a kill.
    fn is_from_outside(&self) -> bool {
        self.may_be_an_outage() || self.origin == Origin::Killed
    }

    /// When it was, if it is reported `now`. That clock starts with an epoch, and this one long before any.
    pub(crate) fn time(&self, now: Duration) -> Duration {
        (FOR_EVER + now).saturating_sub(self.age)
    }

    /// Whether its node died.
    pub fn is_crash(&self) -> bool {
        matches!(self.cause, Cause::Crash { .. })
    }
}

impl HealthReport {
    /// Takes in the report of other nodes.
    pub fn add(&mut self, other: Self) {
        self.failures.extend(other.failures);
        self.limit_text();
        self.recovered.add(&other.recovered);
        self.delays.add(other.delays);
    }

    /// Keeps the text of the first failures only.
    pub(crate) fn limit_text(&mut self) {
        let mut text_bytes = 0;
        for Failure { message, attempt, .. } in &mut self.failures {
            text_bytes += message.len() + attempt.input.as_ref().map_or(0, String::len);
            if text_bytes > TEXT_BYTES {
                (*message, attempt.input) = Default::default();
            }
        }
    }
}

impl Delays {
    fn add(&mut self, other: Self) {
        self.longest = self.longest.take().into_iter().chain(other.longest).max_by_key(|it| it.age);
        self.ranks.add(&other.ranks);
        self.erring.add(&other.erring);
        self.is_checking_mount |= other.is_checking_mount;
        self.most_silent.extend(other.most_silent);
        self.most_silent.sort_by_key(|it| Reverse(it.silence));
        self.most_silent.truncate(DELAYS);
        self.shuffle =
            self.shuffle.take().into_iter().chain(other.shuffle).min_by_key(|it| it.silence);
        self.harmless_silence = self.harmless_silence.max(other.harmless_silence);
    }
}

/// The one deadline of progress: for how long work may make none, if it has been given up so many
/// `times` before. That is the `least` for its kind, or ten usual tasks. Work that is as silent again
/// is probably just long, so the deadline grows each time.
pub(crate) fn patience(least: Duration, task_time: Option<Duration>, times: u32) -> Duration {
    let first = least.max(task_time.unwrap_or_default().saturating_mul(10));
    Backoff { first, ..STALL }.after(times)
}

fn abridge(message: String, most_bytes: usize) -> String {
    if message.len() <= most_bytes {
        return message;
    }
    let start = &message[..message.floor_char_boundary(most_bytes / 2)];
    let end = &message[message.ceil_char_boundary(message.len() - most_bytes / 4)..];
    format!("{start} [{} bytes left out] {end}", message.len() - start.len() - end.len())
}

/// In how many views these failures were.
pub(crate) fn views_of<'a>(failures: impl IntoIterator<Item = &'a Failure>) -> usize {
    failures.into_iter().map(|failure| failure.view_id).collect::<BTreeSet<_>>().len()
}

/// What to add to the error of some work that is given up, if its attempts failed for other causes
/// than the `shown` one too. The last attempt may have failed by chance, and the rest on a full disk.
pub(crate) fn other_causes<'a>(
    shown: &Failure,
    failures: impl IntoIterator<Item = &'a Failure, IntoIter: DoubleEndedIterator>,
) -> String {
    // Each attempt has files of its own, so two errors with one cause agree only in their last clause.
    let cause = |it: &Failure| it.summary().rsplit(": ").next().unwrap_or_default().to_owned();
    let mut named = BTreeSet::from([cause(shown), String::new()]);
    let others = failures.into_iter().rev().filter(|it| named.insert(cause(it)));
    let line = |it: &Failure| format!("\nanother attempt, on {}: {}", it.host_name, it.summary());
    others.take(OTHER_CAUSES).map(line).collect()
}

/// The hosts that they were on.
pub(crate) fn hosts_of<'a>(failures: impl IntoIterator<Item = &'a Failure>) -> BTreeSet<HostId> {
    failures.into_iter().map(|failure| failure.node.host).collect()
}
