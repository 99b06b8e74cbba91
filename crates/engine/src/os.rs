//! What the engine asks of Linux, apart from files and sockets.

pub(crate) mod allocator;
pub mod process;
