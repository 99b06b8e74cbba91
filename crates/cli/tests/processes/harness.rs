//! What the tests share.

pub mod data;
pub mod file_faults;
mod host;
mod job;
pub mod machine;
pub mod procfs;
mod rig;

use std::{
    thread,
    time::{Duration, Instant},
};

pub use host::{Exit, Host};
pub use job::{Job, Pipeline};
pub use rig::Rig;
pub use rustix::process::Signal;

pub const MIB: usize = 1 << 20;

/// Whatever takes longer has hung. No test depends on speed, so this allows for a crowded machine.
const PATIENCE: Duration = Duration::from_secs(300);

/// Asks again and again until `what` has happened.
#[track_caller]
pub fn wait_until(what: &str, mut happened: impl FnMut() -> bool) {
    let start = Instant::now();
    while !happened() {
        assert!(start.elapsed() < PATIENCE, "waited {PATIENCE:?} in vain until {what}");
        thread::sleep((start.elapsed() / 8).clamp(ms(2), ms(100)));
    }
}

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}
