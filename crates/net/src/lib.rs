//! Encrypted links, and the collectives driven over them.
//!
//! Each process has one [`Endpoint`], which dials and answers. A [`Link`] exists only once both
//! ends have proved that they know the job's [`Secret`]. Between hosts, every
//! [`frame`] is then encrypted and authenticated with keys of that link alone.

#![cfg_attr(
    not(test),
    warn(clippy::disallowed_macros, clippy::disallowed_methods, clippy::disallowed_types)
)]

pub mod allgather;
mod endpoint;
pub mod frame;
mod label;
mod link;
mod mesh;
mod tree;

pub use endpoint::{Endpoint, MAX_UNPROVEN, Origin, Secret};
pub use label::{Channel, Label, identity};
pub use link::{BrokenLink, Link, LinkError, Receiver, Sender};
pub use mesh::{Audit, Block, Deliveries, MAX_BLOCK_BYTES, Mesh, RailEnds, Tally};
pub use tree::{Received, Tree};
