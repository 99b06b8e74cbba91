//! A synthetic job whose output tells what became of every pair.

use std::time::Duration;

use logstep_api::{Plan, Stage};
use logstep_protocol::shape::Shape;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// What every pair weighs, so that a few dozen fill a node of one megabyte.
pub(crate) const PAIR_BYTES: u64 = 4 << 10;

/// The job that simulated nodes run.
#[derive(Clone, Debug)]
pub struct Job {
    /// Its tasks, groups and stages.
    pub shape: Shape,
    /// A task emits from none to this many pairs.
    pub most_pairs: u64,
    /// The number of different keys. One of them gets a quarter of all pairs.
    pub keys: u64,
    /// How long a task usually takes.
    pub task_time: Duration,
    /// What a task reads. If anything, storage often seems slow, and the leader holds tasks back.
    pub task_bytes: u64,
    /// The share of attempts that take twenty times as long.
    pub stragglers: f64,
}

/// One pair, at any stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Pair {
    /// Its bytes are big-endian, so the upper half is the group's prefix.
    pub key: u64,
    pub task: u64,
    pub index: u64,
    /// A digest of how many values its key had at each reducer so far.
    pub trail: u64,
    pub unit: u64,
    /// Differs each time its task is run, as the pairs of a real job may.
    pub attempt: u64,
}

impl Job {
    /// A job of tasks that take about a second. `groups` has the first task of each.
    pub fn new(tasks: u64, groups: Vec<u64>, stages: u8) -> Self {
        let shape = Shape::of(&Plan { groups, stages, ..Plan::new(tasks) }).expect("a sound plan");
        Self {
            shape,
            most_pairs: 4,
            keys: 1 << 30,
            task_time: Duration::from_secs(1),
            task_bytes: 0,
            stragglers: 0.0,
        }
    }

    pub(crate) fn map(&self, task: u64, attempt: u64) -> impl Iterator<Item = Pair> {
        let prefix = self.shape.group_of(task) << 32;
        (0..self.pairs_of(task)).map(move |index| {
            let key = prefix | self.key(mix(task, index));
            Pair { key, task, index, trail: 0, unit: task, attempt }
        })
    }

    pub(crate) fn pairs_of(&self, task: u64) -> u64 {
        mix(task, u64::MAX) % (self.most_pairs + 1)
    }

    /// Passes every pair on, marked with the company that it was reduced in.
    pub(crate) fn reduce(&self, stage: Stage, mut pairs: Vec<Pair>) -> Vec<Pair> {
        pairs.sort();
        let pass_on = |pair: &Pair, values: usize| {
            let trail = mix(pair.trail, values as u64);
            match self.shape.is_last(stage) {
                true => Pair { trail, ..*pair },
                false => {
                    let key = self.key(mix(pair.task, trail ^ pair.index));
                    Pair { key, trail, unit: pair.key >> 32, ..*pair }
                }
            }
        };
        let keys = pairs.chunk_by(|a, b| a.key == b.key);
        keys.flat_map(|values| values.iter().map(|pair| pass_on(pair, values.len()))).collect()
    }

    /// The output of a run on one machine.
    pub(crate) fn reference(&self) -> Vec<Pair> {
        let mapped = self.shape.tasks().iter().flat_map(|task| self.map(task, 0)).collect();
        self.shape.stages().fold(mapped, |pairs, stage| self.reduce(stage, pairs))
    }

    fn key(&self, chance: u64) -> u64 {
        if chance >> 62 == 0 { self.keys / 3 } else { chance % self.keys }
    }
}

pub(crate) fn mix(a: u64, b: u64) -> u64 {
    xxh3_64(&(u128::from(a) << 64 | u128::from(b)).to_le_bytes())
}
