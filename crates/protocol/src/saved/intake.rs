//! Checksums of the input that saved work was made from, in a few bytes for each phase.

use logstep_store::ranges::RangeSet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What some tasks have [read](logstep_api::Context::note_input). It is a sum, so that it adds up on its
/// way through the tree, and does not depend on which node ran which task.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intake {
    /// The tasks.
    pub tasks: RangeSet,
    sum: u64,
}

impl Intake {
    /// That of some tasks, each with its checksum.
    pub fn of(checksums: &[(u64, u64)]) -> Self {
        let term =
            |&(task, checksum): &(u64, u64)| xxh3_64_with_seed(&checksum.to_le_bytes(), task);
        Self {
            tasks: checksums.iter().map(|&(task, _)| task..task + 1).collect(),
            sum: checksums.iter().map(term).fold(0, u64::wrapping_add),
        }
    }

    /// That of these tasks and some others.
    #[must_use]
    pub fn plus(&self, other: &Self) -> Self {
        Self { tasks: self.tasks.plus(&other.tasks), sum: self.sum.wrapping_add(other.sum) }
    }
}
