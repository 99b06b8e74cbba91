//! Routing, allgather and membership, as state machines without I/O.
//!
//! Nothing here opens a socket, reads a clock or knows what a key is. Inputs are `handle_*`,
//! outputs are `poll_*`, and the simulator runs the very code that a cluster does.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]

pub mod membership;
pub mod router;
pub mod swarm;
pub mod topology;
pub mod tree;
pub mod view;
