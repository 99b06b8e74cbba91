//! The real machine: Linux, with tokio for the event loops.

pub mod access;
pub mod cgroups;
mod children;
mod clock;
mod files;
mod folders;
mod gateways;
pub mod guard;
mod huge_pages;
mod local_dir;
mod lustre;
mod nfs_names;
mod orphans;
pub mod processes;
pub mod procfs;
mod projects;
pub mod starter;
mod stderr_relay;
pub mod stop_signals;
mod storage_kinds;
mod tcp_info;
pub mod temp_folder;
mod threads;
mod transport;
mod working_folder;

/// Implements every trait.
pub struct Linux;
