//! Where a job stands.

use derive_more::Display;
use logstep_store::ranges::RangeSet;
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
    /// Present if the job's groups have names.
    #[serde(default)]
    pub groups: Option<Box<GroupProgress>>,
}

/// How far the named groups have come, by their slots.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupProgress {
    /// Those of which some task has been dealt.
    pub begun: RangeSet,
    /// Those of which some task has failed for good, or that cannot be delivered.
    pub failed: RangeSet,
    /// Those whose files are complete, and saved.
    pub finished: RangeSet,
    /// Those that have been [delivered](logstep_api::Delivery).
    pub delivered: RangeSet,
}

/// The work that has been running longest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Display)]
#[display("{work} on {host}, for {seconds} s")]
pub struct LongestRunning {
    /// Such as `task 7`.
    pub work: String,
    /// As in `--hosts`.
    pub host: String,
    /// For how long.
    pub seconds: u64,
}
