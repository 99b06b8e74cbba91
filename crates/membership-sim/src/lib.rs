//! Simulates membership alone, on far more hosts than `logstep-sim` can run in full.
//!
//! A [`World`] has machines, a network between them and one file server. Its hosts run the
//! production membership, epoch log and commit log. One thread does it all, on a simulated clock
//! and with one source of chance, so a seed replays exactly.
//!
//! What the hosts' nodes do is a [`NodeSide`]. [`Clockwork`] is the least that membership needs.

pub mod check;
mod clockwork;
mod fault;
mod host;
mod links;
mod network;
pub mod scale;
mod seeds;
pub mod storage;
pub mod trial;
mod world;

pub use clockwork::Clockwork;
pub use fault::Fault;
pub use host::{Command, HostProcess, NodeSide, Pid};
pub use network::{Machine, Network};
pub use seeds::on_all_cores;
pub use world::{Setup, World};
