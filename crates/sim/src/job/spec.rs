//! What a seed's job computes, as functions without I/O.

use std::{fmt::Write, ops::Range, path::PathBuf, time::Duration};

use logstep_api::{Layout, Width};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::chance;

pub const SHARED_FILE: &str = "table";
pub const HEADER: &str = "header\n";
pub const TRAILER: &str = "trailer\n";

const TASKS_A_FILE: u64 = 16;

/// Long keys differ only after this many bytes, which is more than a record holds of a key.
const LONG_KEY_BYTES: usize = 33 << 10;

/// A value of this size makes a large pair.
const LARGE_VALUE_BYTES: usize = 65 << 10;

/// The usual size of a value in a job with a giant key.
const GIANT_VALUE_BYTES: usize = 8000;

/// With a file for most of these keys, the output is too large for its last check to read it all.
const MANY_KEYS: u64 = 1400;

/// One job.
#[derive(Clone, Debug)]
pub struct Spec {
    pub seed: u64,
    /// Whether it replaces an earlier job, with `--overwrite`.
    pub is_edited: bool,
    pub tasks: u64,
    pub groups: Vec<u64>,
    /// If so, the second stage too reduces each group by itself.
    pub names_groups: bool,
    /// Whether each of those gets a folder of its own.
    pub delivers: bool,
    pub stages: u8,
    pub combines: bool,
    pub layout: Layout,
    pub shared_bytes: u64,
    pub task_time: Duration,
    pub reduce_time: Duration,
    /// What each value adds to that.
    pub value_time: Duration,
    /// What each call of the second stage takes besides.
    pub long_call: Duration,
    /// The size of its cluster, if that is not left to chance.
    pub hosts: Option<usize>,
    /// Whether it says that its reducers are quick, true or not. Only then may it have teams.
    pub is_chain_quick: bool,
    /// A task that emits a pair which no node has room for.
    pub oversized_task: Option<u64>,
    has_large_pairs: bool,
    /// Whether the nodes find the tasks. If not, the plan has them.
    pub has_sources: bool,
    /// Whether each task of a stretch needs a cursor from the one before.
    pub has_sequences: bool,
    /// Whether its last task is left out if the folder [`MORE_INPUTS`](crate::cluster::MORE_INPUTS) is
    /// empty, as the files of any input folder would be.
    pub has_more_inputs: bool,
    /// One key in so many has a file of its own.
    named_outputs: Option<u64>,
    pairs_a_task: u64,
    keys: u64,
    /// The share of all pairs that have key 1, in percent.
    hot_percent: u64,
    /// The usual size of a value.
    value_bytes: usize,
}

/// What a value says. Its digest never depends on the attempt.
#[derive(Clone, Copy, Debug)]
pub struct Item {
    pub digest: u64,
    pub task: u32,
    pub attempt: u32,
}

/// A key, an order among its values, and a value.
pub type Pair = (u64, u64, Item);

impl Spec {
    /// How wide its sequences are, if it has any.
    pub fn sequence_width(&self) -> Option<Width> {
        let width = if self.seed.is_multiple_of(2) { Width::Narrow } else { Width::Wide };
        self.has_sequences.then_some(width)
    }

    /// A job for the current seed.
    pub fn draw() -> Self {
        let tasks =
            if chance::one_in(40) { 0 } else { chance::number(1..=chance::among([4, 20, 60])) };
        let mut groups: Vec<_> = (0..chance::index(6)).map(|_| chance::number(0..=tasks)).collect();
        groups.insert(0, 0);
        groups.sort_unstable();
        let has_large_pairs = chance::one_in(6);
        let usual = Self {
            seed: chance::number(0..=u64::MAX),
            is_edited: false,
            tasks,
            groups,
            names_groups: false,
            delivers: false,
            stages: chance::among([1, 1, 2, 2, 3]),
            combines: chance::one_in(4),
            layout: if chance::one_in(2) { Layout::Parts } else { Layout::Joined("joined".into()) },
            shared_bytes: chance::among([0, 0, 4 << 10, 4 << 10, 4 << 10, 600 << 10]),
            task_time: Duration::from_millis(chance::among([2, 50, 300, 1000])),
            reduce_time: Duration::from_millis(chance::among([0, 0, 30, 500])),
            value_time: Duration::ZERO,
            long_call: Duration::ZERO,
            hosts: None,
            is_chain_quick: false,
            oversized_task: (tasks > 0 && chance::one_in(200))
                .then(|| chance::number(0..=tasks - 1)),
            has_large_pairs,
            has_sources: chance::one_in(10) || chance::among([false, true]),
            has_sequences: chance::one_in(5),
            has_more_inputs: false,
            named_outputs: chance::among([None, None, None, None, Some(16), Some(1)]),
            pairs_a_task: chance::among([1, 4, 12]),
            keys: chance::among([2, 10, 100]),
            hot_percent: chance::among([0, 0, 60]),
            value_bytes: chance::among([0, 0, 300, 2000]),
        };
        // One key of several megabytes, which is parked if the cluster is small.
        let giant = Self { pairs_a_task: 1000 / tasks.max(1), hot_percent: 90, ..usual.clone() };
        if chance::one_in(100) {
            Self { value_bytes: GIANT_VALUE_BYTES, combines: false, ..giant }
        } else if chance::one_in(500) {
            let pairs_a_task = 2 * MANY_KEYS / tasks.max(1);
            let (named_outputs, keys) = (Some(1), MANY_KEYS);
            let small = Self { has_large_pairs: false, value_bytes: 0, hot_percent: 0, ..usual };
            Self { named_outputs, keys, pairs_a_task, ..small }
        } else if chance::one_in(12) {
            // Many groups and long reducers, so that  epochs end mid-wave.
            let groups = (0..tasks.max(1)).step_by(4).collect();
            let (task_time, reduce_time) = (Duration::from_millis(500), Duration::from_secs(1));
            Self { groups, stages: 2, task_time, reduce_time, ..usual }
        } else {
            usual
        }
    }

    /// A job that outlasts many faults, and whose stages each take longer than the time between two.
    pub fn draw_long() -> Self {
        let tasks = 120;
        Self {
            tasks,
            groups: (0..tasks).step_by(chance::among([6, 40, 120])).collect(),
            task_time: Duration::from_secs(2),
            reduce_time: Duration::ZERO,
            value_time: Duration::from_millis(200),
            oversized_task: None,
            has_large_pairs: false,
            named_outputs: None,
            pairs_a_task: 6,
            keys: 1000,
            hot_percent: 0,
            value_bytes: 2000,
            ..Self::draw()
        }
    }

    /// A job of so many groups that most are reduced by teams. A few are empty, and one may be too large.
    pub fn draw_for_teams() -> Self {
        let (count, large) = (chance::among([12, 30, 60]), chance::among([1, 1, 20]));
        let sizes = (0..count)
            .map(|group| if group == 5 { large } else { chance::among([0, 1, 1, 1, 2, 2, 3, 3]) });
        let (mut groups, mut tasks) = (Vec::new(), 0);
        for size in sizes {
            groups.push(tasks);
            tasks += size;
        }
        let names_groups = !chance::one_in(4);
        let usual = Self::draw();
        Self {
            tasks,
            groups,
            names_groups,
            delivers: names_groups && chance::one_in(4),
            has_sources: names_groups || usual.has_sources,
            stages: if names_groups { 3 } else { chance::among([2, 3]) },
            is_chain_quick: true,
            oversized_task: None,
            pairs_a_task: usual.pairs_a_task.min(12),
            ..usual
        }
    }

    /// A slow job of so few groups that each needs several nodes.
    pub fn draw_for_large_teams() -> Self {
        let (count, size) = (chance::among([4, 6, 10]), chance::among([3, 8]));
        let groups = Vec::from_iter((0..count).map(|group| group * size));
        Self { tasks: count * size, groups, ..Self::draw_for_slow_teams() }
    }

    /// A job for teams that lasts some seconds, and so may a team.
    pub fn draw_for_slow_teams() -> Self {
        let [task_time, value_time] =
            [[300, 1000], [5, 50]].map(|it| Duration::from_millis(chance::among(it)));
        let usual = Self::draw_for_teams();
        Self {
            task_time,
            value_time,
            hot_percent: 0,
            value_bytes: usual.value_bytes.min(2000),
            ..usual
        }
    }

    /// A campaign of many samples, each of which takes a host about four seconds.
    pub fn draw_many_samples() -> Self {
        const TASKS_A_SAMPLE: u64 = 4;
        let tasks = 128 * TASKS_A_SAMPLE;
        Self {
            tasks,
            groups: (0..tasks).step_by(TASKS_A_SAMPLE as usize).collect(),
            names_groups: true,
            has_sources: true,
            has_sequences: false,
            stages: 3,
            combines: false,
            shared_bytes: 4 << 10,
            task_time: Duration::from_millis(500),
            value_time: Duration::from_millis(80),
            pairs_a_task: 2,
            hosts: Some(32),
            is_chain_quick: true,
            ..Self::draw_long()
        }
    }

    /// The same tasks in so few samples that each needs four hosts.
    pub fn draw_large_samples() -> Self {
        let many = Self::draw_many_samples();
        Self { groups: (0..many.tasks).step_by(32).collect(), ..many }
    }

    /// A campaign of one sample, whose second stage has one key, and so is one call.
    pub fn draw_one_long_call() -> Self {
        Self {
            tasks: 16,
            groups: vec![0],
            keys: 1,
            value_time: Duration::ZERO,
            long_call: Duration::from_secs(20),
            hosts: Some(12),
            ..Self::draw_many_samples()
        }
    }

    /// The same for a job that does not say that its chain is quick.
    pub fn draw_slow_chain() -> Self {
        Self { is_chain_quick: false, ..Self::draw_one_long_call() }
    }

    /// Half as many samples as [`Self::draw_many_samples`], on so few hosts that none lives long in a storm.
    pub fn draw_many_samples_on_few_hosts() -> Self {
        let mut many = Self::draw_many_samples();
        many.groups.truncate(many.groups.len() / 2);
        Self { tasks: many.tasks / 2, hosts: Some(12), ..many }
    }

    /// Whether [`Self::draw_long`] has drawn it.
    pub fn is_long(&self) -> bool {
        !self.value_time.is_zero()
    }

    /// Whether its output has over a thousand files.
    pub fn has_many_files(&self) -> bool {
        self.keys == MANY_KEYS
    }

    /// The least memory that its nodes are given.
    pub fn least_memory(&self) -> u64 {
        match (self.value_bytes, self.has_large_pairs) {
            // With less, the router's windows are so small that megabytes take minutes.
            (GIANT_VALUE_BYTES, _) => 16 << 20,
            (_, true) => 512 << 10,
            (_, false) => 0,
        }
    }

    /// Each input file, with the tasks that read it.
    pub fn input_files(&self) -> impl Iterator<Item = (PathBuf, Range<u64>)> {
        let file = |first| (self.input_of(first).0, first..self.tasks.min(first + TASKS_A_FILE));
        (0..self.tasks).step_by(TASKS_A_FILE as usize).map(file)
    }

    /// Whether this machine sees the inputs of the last task.
    pub fn sees_all_inputs(&self) -> std::io::Result<bool> {
        Ok(!self.has_more_inputs
            || logstep_io::fs::read_dir(crate::cluster::MORE_INPUTS)?.next().is_some())
    }

    /// Where a task's word of input lies.
    pub fn input_of(&self, task: u64) -> (PathBuf, u64) {
        (format!("/data/input-{}", task / TASKS_A_FILE).into(), task % TASKS_A_FILE * 8)
    }

    /// Where a task's word of the shared file lies.
    pub fn shared_offset(&self, task: u64) -> u64 {
        mix(self.seed, task) % (self.shared_bytes / 8) * 8
    }

    /// How long a task takes. A few take five times as long as most.
    pub fn time_of(&self, task: u64) -> Duration {
        let luck = mix(!self.seed, task);
        self.task_time * (if luck.is_multiple_of(20) { 20 } else { 2 + luck as u32 % 5 }) / 4
    }

    pub(super) fn mapped(&self, task: u64, input: u64, shared: u64) -> impl Iterator<Item = Pair> {
        let source = mix(input, shared);
        (0..source % (2 * self.pairs_a_task + 1)).map(move |at| {
            let digest = mix(source, at);
            (self.key_for(digest), digest % 3, Item { digest, task: task as u32, attempt: 0 })
        })
    }

    /// Each value goes on to a new key, with its place among the old key's values.
    pub(super) fn chained(&self, key: u64, items: &[Item]) -> impl Iterator<Item = Pair> {
        let whole = fold(key, items);
        items.iter().map(move |item| {
            let digest = mix(whole, item.digest);
            (self.key_for(digest), digest, Item { digest, ..*item })
        })
    }

    pub(super) fn named_output(&self, key: u64, items: &[Item]) -> Option<(String, String)> {
        let file = || (format!("keys/{key}"), format!("{:016x}\n", fold(key, items)));
        self.named_outputs.is_some_and(|every| key % every == 1 % every).then(file)
    }

    /// In one job of three, the reducers of the stage before the last append each key's line to a file
    /// of their group's. If groups have names, so do those of the first stage, in one job of two.
    pub(super) fn appended(&self, stage: u8, key: u64, items: &[Item]) -> Option<(String, String)> {
        let task = items[0].task.into();
        let (folder, appends) = match stage + 2 == self.stages {
            true => ("groups", self.delivers || self.seed.is_multiple_of(3)),
            false => ("kept", self.names_groups && self.seed.is_multiple_of(2)),
        };
        appends.then(|| (format!("{folder}/{}", self.group_in(stage, task)), line(key, items)))
    }

    /// The group with which a stage reduces what has come of a task.
    pub(super) fn group_in(&self, stage: u8, task: u64) -> usize {
        let has_groups = stage + 1 < self.stages && (stage == 0 || self.names_groups);
        if has_groups { self.groups.partition_point(|&first| first <= task) } else { 0 }
    }

    /// Keys sort as their numbers do. In some jobs the lowest few are long.
    pub(super) fn encode_key(&self, key: u64) -> Vec<u8> {
        let has_long_keys = self.has_large_pairs && self.keys > 10 && self.hot_percent == 0;
        let mut bytes = vec![0; if has_long_keys && key < 3 { LONG_KEY_BYTES } else { 0 }];
        bytes.extend((key as u16 + 1).to_be_bytes());
        bytes
    }

    pub(super) fn decode_key(&self, bytes: &[u8]) -> Option<u64> {
        let key = u16::from_be_bytes(*bytes.last_chunk()?).checked_sub(1)?.into();
        (self.encode_key(key) == bytes).then_some(key)
    }

    pub(super) fn encode(&self, Item { digest, task, attempt }: Item) -> Vec<u8> {
        let is_large = self.has_large_pairs && (digest >> 8).is_multiple_of(32);
        let padding = if is_large {
            LARGE_VALUE_BYTES
        } else {
            (digest >> 16) as usize % (2 * self.value_bytes + 1)
        };
        let mut bytes =
            [&digest.to_le_bytes()[..], &task.to_le_bytes(), &attempt.to_le_bytes()].concat();
        bytes.resize(bytes.len() + padding, digest as u8 | 1);
        bytes
    }

    pub(super) fn decode(&self, bytes: &[u8]) -> Option<Item> {
        let (digest, rest) = bytes.split_first_chunk()?;
        let (task, rest) = rest.split_first_chunk()?;
        let (task, attempt) = (u32::from_le_bytes(*task), u32::from_le_bytes(*rest.first_chunk()?));
        let item = Item { digest: u64::from_le_bytes(*digest), task, attempt };
        (self.encode(item) == bytes).then_some(item)
    }

    fn key_for(&self, digest: u64) -> u64 {
        if (digest >> 24) % 100 < self.hot_percent { 1 } else { (digest >> 32) % self.keys }
    }
}

/// One value for all that a task has emitted under a key.
pub(super) fn combined(key: u64, items: &[Item]) -> Item {
    Item { digest: fold(key, items), ..items[0] }
}

/// A key's line in the output: the key, a digest of its values, and each value's task and attempt.
pub(super) fn line(key: u64, items: &[Item]) -> String {
    let mut line = format!("{key} {:016x}", fold(key, items));
    items.iter().for_each(|item| _ = write!(line, " {}#{}", item.task, item.attempt));
    line + "\n"
}

/// The file that the job adds when it has seen every part.
pub(super) fn summary(keys: u64) -> (String, String) {
    ("summary".into(), format!("{keys} keys\n"))
}

/// Depends on every value, and on their order.
fn fold(key: u64, items: &[Item]) -> u64 {
    items.iter().fold(key, |folded, item| mix(folded, item.digest))
}

pub(super) fn mix(a: u64, b: u64) -> u64 {
    xxh3_64_with_seed(&a.to_le_bytes(), b)
}
