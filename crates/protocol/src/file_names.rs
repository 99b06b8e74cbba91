//! The names of the files that a node writes alone.

use logstep_collective::view::{Epoch, NodeId};

/// What a file of one node's own holds.
#[derive(Clone, Copy)]
pub enum Own {
    /// A run that did not fit in memory.
    Spill,
    /// Large pairs.
    Large,
    /// A part of the output.
    Part,
}

/// The file that a node numbers `serial`.
pub fn own_name(epoch: Epoch, node: NodeId, serial: u64, kind: Own) -> String {
    let extension = match kind {
        Own::Spill => "spill",
        Own::Large => "large",
        Own::Part => "part",
    };
    format!("{epoch}-{node}-{serial}.{extension}")
}

/// The node in a name that [`own_name`] gave.
pub fn writer_of(name: &str) -> Option<&str> {
    name.split('-').nth(1)
}
