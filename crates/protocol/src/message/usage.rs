//! What the nodes have used, for the report.

use std::{collections::BTreeMap, time::Duration};

use logstep_api::Counters;
use logstep_store::ranges::RangeSet;
use serde::{Deserialize, Serialize};

/// What some nodes used over some time. Nothing depends on it but the report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// Map tasks run to their end, whether they counted or not.
    pub tasks_run: u64,
    /// How many of them took under 1 ms, under 2 ms, under 4 ms, and so on.
    pub tasks_by_doubling_ms: Vec<u64>,
    /// Inputs, shared files and runs.
    pub storage_read_bytes: u64,
    /// Runs, spills and the output.
    pub storage_written_bytes: u64,
    /// The part of that which was written for lack of memory.
    pub spilled_bytes: u64,
    /// The nodes' own calls to storage, which leaves out the job's reading of its input.
    pub storage_requests: u64,
    /// The largest report or orders that a node sent.
    pub largest_message_bytes: u64,
    /// The most processor time that a node took to add up reports, decide, and pass on orders.
    pub slowest_tick: Duration,
    /// Time in map tasks, over all threads.
    pub mapping: Duration,
    /// Time in reducers, over all threads.
    pub reducing: Duration,
    /// The job's own sums.
    pub counters: Counters,
    /// The most peers that a node sent to.
    pub max_peers: u32,
    /// The most private memory that a node was seen with.
    pub peak_node_memory_bytes: u64,
    /// The most memory that one of the user's commands was seen with.
    pub peak_command_memory_bytes: u64,
    /// The longest that a host took to load the shared files.
    pub shared_load: Duration,
}

/// What the job has counted in some map tasks: each counter's sum in each group.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupCounters(BTreeMap<String, BTreeMap<u64, u64>>);

impl GroupCounters {
    /// Takes in what was counted in some tasks of a `group`.
    pub fn count(&mut self, group: u64, counters: &Counters) {
        counters.iter().for_each(|(name, &amount)| self.add_one(name, group, amount));
    }

    /// Takes in those of other tasks.
    pub fn add(&mut self, other: &Self) {
        for (name, sums) in &other.0 {
            sums.iter().for_each(|(&group, &amount)| self.add_one(name, group, amount));
        }
    }

    /// Leaves out some groups.
    pub fn remove(&mut self, groups: &RangeSet) {
        self.0.values_mut().for_each(|sums| sums.retain(|&group, _| !groups.contains(group)));
        self.0.retain(|_, sums| !sums.is_empty());
    }

    /// Leaves out all but some groups.
    pub fn keep(&mut self, groups: &RangeSet) {
        self.0.values_mut().for_each(|sums| sums.retain(|&group, _| groups.contains(group)));
        self.0.retain(|_, sums| !sums.is_empty());
    }

    /// The sums over some `groups`, less those of a `part` of the same tasks.
    pub fn total(&self, groups: &RangeSet, part: &Self) -> Counters {
        let total = |(name, sums): (&String, &BTreeMap<u64, u64>)| {
            let in_part = |group| part.0.get(name).and_then(|it| it.get(group)).copied();
            let sums = sums.iter().filter(|(group, _)| groups.contains(**group));
            let rests = sums.map(|(group, sum)| sum.saturating_sub(in_part(group).unwrap_or(0)));
            Some((name.clone(), rests.reduce(u64::saturating_add)?))
        };
        self.0.iter().filter_map(total).collect()
    }

    fn add_one(&mut self, name: &str, group: u64, amount: u64) {
        let sum = self.0.entry(name.to_owned()).or_default().entry(group).or_default();
        *sum = sum.saturating_add(amount);
    }
}

impl Usage {
    /// Counts map tasks that took `time` together.
    pub fn add_tasks(&mut self, tasks: u64, time: Duration) {
        self.tasks_run += tasks;
        self.mapping += time;
        if let Some(ms_each) = (time.as_millis() as u64).checked_div(tasks) {
            let mut classes = vec![0; (u64::BITS - ms_each.leading_zeros()) as usize];
            classes.push(tasks);
            add_classes(&mut self.tasks_by_doubling_ms, &classes);
        }
    }

    /// Takes in what other nodes used, or what the same used later.
    pub fn add(&mut self, other: Self) {
        self.tasks_run = self.tasks_run.saturating_add(other.tasks_run);
        self.storage_read_bytes = self.storage_read_bytes.saturating_add(other.storage_read_bytes);
        self.storage_written_bytes =
            self.storage_written_bytes.saturating_add(other.storage_written_bytes);
        self.spilled_bytes = self.spilled_bytes.saturating_add(other.spilled_bytes);
        self.storage_requests = self.storage_requests.saturating_add(other.storage_requests);
        self.largest_message_bytes = self.largest_message_bytes.max(other.largest_message_bytes);
        self.slowest_tick = self.slowest_tick.max(other.slowest_tick);
        self.mapping = self.mapping.saturating_add(other.mapping);
        self.reducing = self.reducing.saturating_add(other.reducing);
        add_counters(&mut self.counters, other.counters);
        self.max_peers = self.max_peers.max(other.max_peers);
        self.peak_node_memory_bytes = self.peak_node_memory_bytes.max(other.peak_node_memory_bytes);
        add_classes(&mut self.tasks_by_doubling_ms, &other.tasks_by_doubling_ms);
        self.peak_command_memory_bytes =
            self.peak_command_memory_bytes.max(other.peak_command_memory_bytes);
        self.shared_load = self.shared_load.max(other.shared_load);
    }
}

/// Adds up two histograms.
pub fn add_classes(sums: &mut Vec<u64>, more: &[u64]) {
    sums.resize(sums.len().max(more.len()), 0);
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum = sum.saturating_add(*more));
}

/// Adds sums by name.
pub fn add_counters(sums: &mut Counters, more: Counters) {
    for (name, amount) in more {
        let sum = sums.entry(name).or_default();
        *sum = sum.saturating_add(amount);
    }
}
