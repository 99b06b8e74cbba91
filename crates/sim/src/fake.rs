//! The simulated machines: an implementation of each of [`logstep_io::traits`], and their faults.

pub mod event;
pub mod machines;
pub mod network;
pub mod processes;
pub mod storage;
mod threads;

use logstep_io::Machine;

/// Has the engine use the fakes from now on.
pub fn install() {
    logstep_io::install(Machine {
        files: &storage::Client,
        transport: &network::Tcp,
        clock: &threads::VirtualClock,
        threads: &threads::Coroutines,
        processes: &processes::Kernel,
    });
}
