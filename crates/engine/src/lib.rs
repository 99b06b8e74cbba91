//! An in-memory MapReduce engine for clusters without local disks.
//!
//! Implement [`Job`], and hand it to `run` with the user's cluster options.

pub mod job;
pub mod launcher;
pub mod options;
pub mod process;
pub mod protocol;

pub use job::Job;
pub use options::ClusterOptions;
