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
}
