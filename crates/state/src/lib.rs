//! The state folder: the commit log, and the files that it names. All other parts of the engine stand
//! on this crate, so it also has what they share: the [`JobSpec`], and what errors and panics mean.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]
#![expect(missing_docs, reason = "public only to the engine's other crates")]

pub mod bad_tasks;
pub mod cleanup;
pub mod commit_log;
pub mod date;
pub mod errors;
pub mod files;
#[cfg(test)]
mod format;
pub mod groups;
pub mod heartbeat;
mod job_spec;
pub mod last_check;
pub mod life;
pub mod machine;
pub mod makers;
pub mod manifests;
pub mod milestones;
pub mod ownership;
pub mod panics;
pub mod pinned;
pub mod plans;
pub mod refusal;
pub mod relocation;
pub mod resume;
pub mod secret;
pub mod slots;
pub mod timeline;
pub mod waiting;

use logstep_io::process;

pub use job_spec::JobSpec;

/// Prints the job's warnings.
pub fn warn(warnings: &[String]) {
    warnings.iter().for_each(|it| process::print_line(&format!("logstep: warning: {it}")));
}
