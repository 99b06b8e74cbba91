//! The choice between the real machine and a simulated one.

use std::sync::OnceLock;

use crate::{
    linux::Linux,
    pulse,
    traits::{Clock, FileSystem, Processes, Threads, Transport},
};

/// An implementation of each trait.
#[derive(Clone, Copy)]
pub struct Machine {
    /// Serves [`fs`](crate::fs).
    pub files: &'static dyn FileSystem,
    /// Serves [`net`](crate::net).
    pub transport: &'static dyn Transport,
    /// Serves [`time`](crate::time).
    pub clock: &'static dyn Clock,
    /// Serves [`thread`](crate::thread), [`task`](crate::task) and [`sync`](crate::sync).
    pub threads: &'static dyn Threads,
    /// Serves [`process`](crate::process).
    pub processes: &'static dyn Processes,
}

impl Machine {
    /// Linux and tokio, for a simulator that replaces only some of the five.
    pub fn real() -> Self {
        LINUX
    }
}

static LINUX: Machine =
    Machine { files: &Linux, transport: &Linux, clock: &Linux, threads: &Linux, processes: &Linux };

static SIMULATED: OnceLock<Machine> = OnceLock::new();

/// Replaces the real machine, for the rest of this process's life.
///
/// The threads of a simulated machine must take turns: one runs until it waits for something.
///
/// # Panics
/// If a machine has been installed before.
pub fn install(machine: Machine) {
    assert!(SIMULATED.set(machine).is_ok(), "a process can simulate only one machine");
}

#[inline]
pub(crate) fn current() -> &'static Machine {
    SIMULATED.get().unwrap_or(&LINUX)
}

/// The file system, for one call, with which the calling thread's [`pulse`] beats.
pub(crate) fn files() -> &'static dyn FileSystem {
    pulse::beat();
    current().files
}

#[inline]
pub(crate) fn is_simulated() -> bool {
    SIMULATED.get().is_some()
}
