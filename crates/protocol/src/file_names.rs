//! The names of the files that nodes write.

use derive_more::Display;
use logstep_collective::view::{Epoch, NodeId};
use serde::{Deserialize, Serialize};

/// Numbers the commands of an epoch that write files, so that no two write the same.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display,
)]
pub struct WriteId(pub u32);

/// The kinds of file that a node writes by itself, as opposed to a pack that it shares with its
/// host's other nodes.
#[derive(Clone, Copy)]
pub enum Own {
    /// A run that did not fit in memory.
    Spill,
    /// What would be its share of a pack, when it works by itself: a team's pairs, or the parts of a range.
    Run,
    /// Large pairs.
    Large,
    /// A part of the output.
    Part,
    /// A file of the output that is also an earlier output's.
    Linked,
    /// One wave's share of a file of the output, which will be joined with the others.
    Section,
}

impl Own {
    /// What reducers append to. It can be linked into the output if their wave `has_whole_groups`.
    pub fn appended(has_whole_groups: bool) -> Self {
        if has_whole_groups { Self::Part } else { Self::Section }
    }
}

impl WriteId {
    /// Gives the next number, and counts it as used.
    pub fn advance(&mut self) -> Self {
        self.0 += 1;
        *self
    }
}

/// A name's first field is its folder. A node puts so many files in its first, and so many in each other.
const FILES_IN_THE_FIRST: u32 = 512;
const FILES_A_FOLDER: u32 = 2048;

/// It fills so many of those side by side, since a kernel makes or deletes only one name of a folder at a time.
const OPEN_FOLDERS: u32 = 8;

/// The file that a node numbers `serial`.
pub fn own_name(epoch: Epoch, node: NodeId, serial: u64, kind: Own) -> String {
    let extension = match kind {
        Own::Spill => "spill",
        Own::Run => "run",
        Own::Large => "large",
        Own::Part => "part",
        Own::Linked => "linked.part",
        Own::Section => "section",
    };
    let Some(later) = (serial as u32).checked_sub(FILES_IN_THE_FIRST) else {
        return format!("{epoch}-{node}-{serial}.{extension}");
    };
    let full_folders = later / (OPEN_FOLDERS * FILES_A_FOLDER) * OPEN_FOLDERS;
    format!("{epoch}+{}-{node}-{serial}.{extension}", 1 + full_folders + later % OPEN_FOLDERS)
}

/// The node in a name that [`own_name`] gave.
pub fn writer_of(name: &str) -> Option<&str> {
    name.split('-').nth(1)
}

/// The node and the serial number in such a name.
pub fn writer_and_serial(name: &str) -> Option<(&str, u64)> {
    let (serial, _) = name.split('-').nth(2)?.split_once('.')?;
    Some((writer_of(name).filter(|it| it.contains('.'))?, serial.parse().ok()?))
}

/// Whether a file is one that all nodes of a host wrote together, in one phase.
pub fn is_pack(name: &str) -> bool {
    name.ends_with(".pack")
}

/// Whether a file is also an earlier output's, and must not be changed in any way.
pub fn is_linked(name: &str) -> bool {
    name.ends_with(".linked.part")
}

/// Whether a file lies beside the output, so that it can be linked into it.
pub fn is_part(name: &str) -> bool {
    name.ends_with(".part")
}

/// Whether a file is one wave's share of a file of the output.
pub fn is_section(name: &str) -> bool {
    name.ends_with(".section")
}
