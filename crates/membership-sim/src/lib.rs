//! Simulates membership alone, on far more hosts than `logstep-sim` can run in full.
//!
//! A [`World`] has machines, a network between them and one file server. Its hosts run the
//! production membership. Their nodes and the commit log are models: the least that membership needs.
//! One thread does it all, on a simulated clock and with one source of chance, so a seed replays exactly.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod check;
mod fault;
mod host;
mod links;
mod network;
mod nodes;
pub mod scale;
mod shared_view;
mod storage;
pub mod trial;
mod world;

pub use fault::Fault;
pub use host::{Command, Ending, HostProcess, Pid};
pub use network::{Machine, Network};
pub use world::{Setup, World};
