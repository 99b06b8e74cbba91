//! The commit log and sorted runs, on a shared POSIX file system.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]

pub mod anchor;
pub mod checksums;
pub mod log;
pub mod note;
pub mod ranges;
pub mod retry;
pub mod run;
pub mod spare;
pub mod storage;
pub mod stuck;
pub mod sum;
