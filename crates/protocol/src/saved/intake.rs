//! The [receipts](Receipt) for the input that saved work was made from.

use std::path::PathBuf;

use logstep_api::Receipt;
use logstep_store::{ranges::RangeSet, sum::Sum};
use serde::{Deserialize, Serialize};

/// What some tasks have read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intake {
    /// The tasks, including any that have no receipts.
    pub tasks: RangeSet,
    /// Some of their receipts.
    pub readings: Vec<Reading>,
    /// The sums of the files that hold the rest, each as another intake.
    pub files: Vec<Sum>,
}

/// One stretch of an input, and the tasks that have read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// As the job names it. See [`Job::path_of`](logstep_api::Job::path_of).
    pub file: PathBuf,
    /// What the stretch held.
    pub receipt: Receipt,
    /// The tasks.
    pub tasks: RangeSet,
}

/// What planning has made of the receipts that earlier launches left.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Review {
    /// How many records the log had.
    pub records: u64,
    /// Whether it has settled all their receipts. If not, that is done before the output is made.
    pub is_complete: bool,
    /// These take the place of all that those records have of the same files.
    pub renewed: Intake,
}

/// What has come of holding some readings against their files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// Those whose files have changed, each with words for the user.
    pub changed: Vec<(Reading, String)>,
    /// The files that are gone or offline.
    pub gone: Vec<PathBuf>,
}

impl Reading {
    /// How many it is known to have read.
    pub fn bytes(&self) -> u64 {
        self.receipt.sum.map_or(0, |sum| sum.bytes)
    }
}

impl Intake {
    /// That of these tasks and some others.
    #[must_use]
    pub fn plus(&self, other: &Self) -> Self {
        let readings = [&self.readings[..], &other.readings].concat();
        let files = [&self.files[..], &other.files].concat();
        Self { tasks: self.tasks.plus(&other.tasks), readings, files }
    }
}

impl Findings {
    /// These and some others.
    #[must_use]
    pub fn plus(mut self, other: Self) -> Self {
        self.changed.extend(other.changed);
        self.gone.extend(other.gone);
        self
    }

    /// The tasks that have read what has changed.
    pub fn changed_tasks(&self) -> RangeSet {
        self.changed.iter().map(|(reading, _)| &reading.tasks).collect()
    }
}
