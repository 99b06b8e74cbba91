//! A seeded, deterministic simulator that runs the engine's protocols under faults.
//!
//! A [`World`] has machines, a network between them and one file server. Its hosts run the
//! production membership, epoch log and commit log. One thread does it all, on a simulated clock
//! and with one source of chance, so a seed replays exactly.
//!
//! What the hosts' nodes do is a [`NodeSide`]. [`Clockwork`] is the least that membership needs.
//! [`Nodes`] run whole jobs, with the production coordinator, task queues, ledger, tree and routers.

pub mod campaign;
pub mod check;
mod clockwork;
mod fault;
mod host;
mod job;
mod links;
mod network;
pub mod nodes;
pub mod scale;
mod seeds;
mod shelf;
pub mod storage;
pub mod trial;
mod world;

pub use clockwork::Clockwork;
pub use fault::Fault;
pub use host::{Command, HostProcess, NodeSide, Pid};
pub use job::Job;
pub use network::{Machine, Network};
pub use nodes::Nodes;
pub use seeds::on_all_cores;
pub use world::{Setup, World};
