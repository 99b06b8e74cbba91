//! An in-memory MapReduce engine for clusters without local disks.
//!
//! Implement [`Job`], and hand it to `run` with the user's cluster options.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]

mod allocator;
mod attempt;
pub mod bench;
mod dry_run;
pub mod host;
mod job_spec;
pub mod launch;
mod listing;
pub mod logs;
mod node;

mod output;
mod panics;
pub mod parallel;
mod rate;
pub mod report;
mod run;
pub mod serial;
pub mod shared;
pub mod state;
pub mod status;

/// The parts of the commit protocol that its model checker drives.
#[doc(hidden)]
pub mod internals {
    pub use crate::{
        host::epoch_log::{EpochLog, LoggedEpoch, Next},
        output::{Fate, finish_for_leader, is_withdrawn, publish},
        state::{
            cleanup::sweep,
            commit_log::CommitLog,
            files::{Folders, staging_name},
        },
    };
}

pub use job_spec::JobSpec;
pub use logstep_api::{self as job, Job};
pub use logstep_launcher::options::{self, ClusterOptions};
pub use run::run;
