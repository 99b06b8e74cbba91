//! The commit log and sorted runs, on a shared POSIX file system.
