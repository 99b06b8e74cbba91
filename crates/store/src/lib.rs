//! The commit log and sorted runs, on a shared POSIX file system.

pub mod log;
pub mod ranges;
pub mod run;
pub mod storage;
