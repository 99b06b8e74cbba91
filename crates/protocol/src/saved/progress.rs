//! Where a job stands.

use serde::{Deserialize, Serialize};

/// Where a job stands, as its leader sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Phases in the commit log.
    pub saved_phases: u64,
    /// Tasks that will not be run again.
    pub saved_tasks: u64,
    /// Tasks that are finished, whether saved or not.
    pub done_tasks: u64,
    /// All tasks.
    pub total_tasks: u64,
    /// What the job is doing or waiting for, in a few words.
    pub activity: String,
    /// The work that has been running longest, if any has for a second.
    pub longest_running: Option<LongestRunning>,
}

/// The work that has been running longest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongestRunning {
    /// Such as `task 7`.
    pub work: String,
    /// As in `--hosts`.
    pub host: String,
    /// For how long.
    pub seconds: u64,
}

impl std::fmt::Display for LongestRunning {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} on {}, for {} s", self.work, self.host, self.seconds)
    }
}
