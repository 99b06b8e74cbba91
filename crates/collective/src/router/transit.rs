//! A block on its way through a node, and where it came from.

use super::wire::BlockHead;

/// Where blocks come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Feeder {
    Source,
    Inlet(u32),
}

/// A block on its way through this node.
#[derive(Debug)]
pub(super) struct Transit {
    pub head: BlockHead,
    pub feeder: Feeder,
    /// The bytes that have been passed on.
    pub moved: usize,
    pub exit: Exit,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Exit {
    Outlet(usize),
    Sink,
}
