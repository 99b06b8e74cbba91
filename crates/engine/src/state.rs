//! The state folder: the commit log, and the files that it names.

pub mod cleanup;
pub mod commit_log;
pub mod files;
#[cfg(test)]
mod format;
pub mod heartbeat;
pub mod last_check;
pub mod manifests;
pub mod ownership;
pub(crate) mod pinned;
pub mod plans;
pub mod refusal;
pub mod relocation;
pub mod waiting;
