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
mod date;
mod dry_run;
mod errors;
mod host;
mod job_spec;
mod launch;
mod listing;
pub mod logs;
mod names;
mod node;
mod output;
mod panics;
mod rate;
mod receipts;
mod report;
mod run;
pub mod serial;
mod shared;
mod state;
pub mod status;
mod timeline;
pub mod used;

/// The parts that the model checker and the simulators drive directly. They are not for jobs.
#[doc(hidden)]
pub mod internals {
    pub use crate::{
        allocator::tune as tune_allocator,
        host::{
            epoch_log::{EpochLog, LoggedEpoch, Next},
            messages,
        },
        launch::{finish, prepare_alone, prepare_to_overwrite},
        node::lone_leader::LoneLeader,
        output::{
            assembly, checksums, notes::merge_all as merge_all_notes,
            packs::append as append_to_pack, read_back::Bookmarks,
        },
        state::{
            cleanup,
            commit_log::CommitLog,
            files::{Folders, pack_name, staging_name},
            manifests,
        },
    };
}

pub use allocator::Allocator;
pub use job_spec::JobSpec;
pub use launch::undo::undo;
pub use logstep_api::{self as job, Job};
pub use logstep_launcher::options::{self, ClusterOptions};
pub use output::{Verification, check_sizes, outputs_in, verify};
pub use run::run;
#[doc(hidden)]
pub use state::ownership;
