//! Everything that the engine asks of the machine that it runs on.
//!
//! The engine is written against [`fs`], [`net`], [`time`], [`thread`], [`task`], [`sync`] and
//! [`process`], which look like their namesakes in `std` and `tokio`. Each passes its calls to one
//! of five narrow [`traits`]. Those are Linux and tokio, unless a simulator has [`install`]ed its
//! own. So the code that is simulated is the very code that runs on a cluster.
//!
//! Clippy keeps the engine's crates from calling the originals.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod access;
pub mod fs;
mod linux;
mod machine;
pub mod mounts;
pub mod net;
pub mod process;
pub mod pulse;
pub mod sync;
pub mod task;
pub mod thread;
pub mod time;
pub mod traits;

pub use machine::{Machine, install};
