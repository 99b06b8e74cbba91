//! An in-memory MapReduce engine for clusters without local disks.
//!
//! Implement [`Job`], and hand it to `run` with the user's cluster options.

mod allocator;
mod assignment;
mod attempt;
pub mod bench;
pub mod budget;
pub mod bundle;
pub mod director;
mod dry_run;
pub mod files;
mod history;
pub mod host;
pub mod job;
pub mod launch;
pub mod launcher;
pub mod ledger;
mod node;
pub mod options;
mod output;
mod panics;
pub mod parallel;
pub mod process;
pub mod protocol;
pub mod report;
mod run;
pub mod serial;
pub mod shape;
pub mod shared;
pub mod status;

pub use assignment::Assignment;
pub use job::Job;
pub use options::ClusterOptions;
pub use run::run;
