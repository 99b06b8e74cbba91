//! An in-memory MapReduce engine for clusters without local disks.
//!
//! Implement [`Job`], and hand it to `run` with the user's cluster options.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]

pub mod bench;
mod dry_run;
mod run;
pub mod serial;

/// The parts that the model checker and the simulators drive directly. They are not for jobs.
#[doc(hidden)]
pub mod internals {
    pub use logstep_host::{
        allocator::tune as tune_allocator,
        epoch_log::{EpochLog, LoggedEpoch, Next},
        messages,
    };
    pub use logstep_node::lone_leader::LoneLeader;
    pub use logstep_output::{
        assembly, checksums, layout, notes::merge_all as merge_all_notes,
        packs::append as append_to_pack, read_back::Bookmarks,
    };
    pub use logstep_planning::{finish, prepare_alone, prepare_to_overwrite};
    pub use logstep_state::{
        cleanup,
        commit_log::CommitLog,
        files::{Folders, pack_name, staging_name},
        manifests,
    };
}

pub use logstep_api::{self as job, Job};
pub use logstep_host::{allocator::Allocator, logs, status};
pub use logstep_inputs::used;
pub use logstep_launcher::options::{self, ClusterOptions};
pub use logstep_output::{
    Verification, access, check_sizes, outputs_in, remove_work_if_published, verify, verify_copy,
};
pub use logstep_planning::undo::{undo, undo_keeping};
pub use logstep_state::JobSpec;
#[doc(hidden)]
pub use logstep_state::{life, ownership};
pub use run::run;
