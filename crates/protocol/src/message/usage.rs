//! What the nodes have used, for the report.

use std::time::Duration;

use logstep_api::Counters;
use serde::{Deserialize, Serialize};

/// What some nodes used over some time. Nothing depends on it but the report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// Map tasks run to their end, whether they counted or not.
    pub tasks_run: u64,
    /// Inputs, shared files and runs.
    pub storage_read_bytes: u64,
    /// Runs, spills and the output.
    pub storage_written_bytes: u64,
    /// The part of that which was written for lack of memory.
    pub spilled_bytes: u64,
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
    /// The longest that a host took to load the shared files.
    pub shared_load: Duration,
}

impl Usage {
    /// Takes in what other nodes used, or what the same used later.
    pub fn add(&mut self, other: Self) {
        self.tasks_run = self.tasks_run.saturating_add(other.tasks_run);
        self.storage_read_bytes = self.storage_read_bytes.saturating_add(other.storage_read_bytes);
        self.storage_written_bytes =
            self.storage_written_bytes.saturating_add(other.storage_written_bytes);
        self.spilled_bytes = self.spilled_bytes.saturating_add(other.spilled_bytes);
        self.mapping = self.mapping.saturating_add(other.mapping);
        self.reducing = self.reducing.saturating_add(other.reducing);
        add_counters(&mut self.counters, other.counters);
        self.max_peers = self.max_peers.max(other.max_peers);
        self.peak_node_memory_bytes = self.peak_node_memory_bytes.max(other.peak_node_memory_bytes);
        self.shared_load = self.shared_load.max(other.shared_load);
    }
}

/// Adds sums by name.
pub fn add_counters(sums: &mut Counters, more: Counters) {
    for (name, amount) in more {
        let sum = sums.entry(name).or_default();
        *sum = sum.saturating_add(amount);
    }
}
