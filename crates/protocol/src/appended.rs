//! Files of the output that the reducers of a wave write together.
//!
//! Each node holds a [`Fragment`] of such a file until all sizes are known. The leader then tells it
//! where its fragment lies. Two hosts must not write near each other, so the file is cut into stripes
//! at round offsets. A stripe is written by the node that has its first byte, and any other node
//! sends that one its share. So each byte is written once, in its final place.

use logstep_collective::view::{Epoch, NodeId, Rank};
use logstep_store::sum::Sum;
use serde::{Deserialize, Serialize};

use crate::{
    file_names::{Own, WriteId, own_name},
    saved::files::{AppendedFile, Content},
};

/// Nodes write a file in stretches that are multiples of this, the largest region that any file
/// system is known to lock as one. Two hosts that wrote within one chunk of MooseFS were held up for
/// 30 s.
pub const STRIPE_BYTES: u64 = 64 << 20;

/// What one node's reducers have appended to one file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragment {
    /// The file.
    pub of: OutputName,
    /// The node.
    pub holder: NodeId,
    /// The place of its first range of keys among the wave's.
    pub place: u32,
    /// Its size and checksum.
    pub sum: Sum,
    /// The name that the file is saved under, if the node knew that it had the start, and has written that.
    pub written_to: Option<String>,
    /// Its share of the file's [note](AppendedFile::note).
    pub note: Vec<u8>,
}

/// The group that appends to a file, and the file's path within the output folder.
pub type OutputName = (u64, String);

/// Where a node's fragment goes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    /// Which fragment.
    pub of: OutputName,
    /// The name that the file is saved under.
    pub file: String,
    /// Where the fragment starts.
    pub offset: u64,
    /// Where the node's own stripes start. Any bytes before that are for `neighbour`.
    pub own_from: u64,
    /// The node that writes the stripe in which the fragment starts.
    pub neighbour: Rank,
}

/// The files of one wave.
#[derive(Debug, Default)]
pub struct Layout {
    /// What they will hold.
    pub files: Vec<AppendedFile>,
    /// Each node's share in them.
    pub placements: Vec<(Rank, Placement)>,
    /// The bytes that nodes will send to each other.
    pub moved_bytes: u64,
    /// Whether any fragment is still to be written.
    pub has_unwritten: bool,
}

/// What decides the names and the stripes of a wave's files.
#[derive(Clone, Copy)]
pub struct Writing {
    /// The epoch.
    pub epoch: Epoch,
    /// The command that reduced the wave.
    pub write_id: WriteId,
    /// Whether the wave has the whole of its groups, so that its files can be linked into the output.
    pub is_whole: bool,
    /// [`STRIPE_BYTES`], but for tests.
    pub stripe: u64,
}

impl Layout {
    /// Lays the fragments end to end, in the order of their keys. Gives nothing if a holder has no rank,
    /// or has wrongly taken its fragment for the first.
    pub fn of(
        mut fragments: Vec<Fragment>,
        Writing { epoch, write_id, is_whole, stripe }: Writing,
        rank_of: impl Fn(NodeId) -> Option<Rank>,
    ) -> Option<Self> {
        fragments.sort_by(|a, b| (&a.of, a.place).cmp(&(&b.of, b.place)));
        let mut layout = Self::default();
        for (number, fragments) in (0..).zip(fragments.chunk_by(|a, b| a.of == b.of)) {
            // No node's own serials reach so high.
            let serial = 1 << 63 | u64::from(write_id.0) << 32 | number;
            let new_name = || own_name(epoch, fragments[0].holder, serial, Own::appended(is_whole));
            let file = fragments[0].written_to.clone().unwrap_or_else(new_name);
            if fragments[1..].iter().any(|fragment| fragment.written_to.is_some()) {
                return None;
            }
            layout.has_unwritten |= fragments.iter().any(|fragment| fragment.written_to.is_none());
            let (mut sum, mut neighbour) = (Sum::default(), Rank(0));
            for fragment in fragments {
                let (rank, offset) = (rank_of(fragment.holder)?, sum.bytes);
                sum = sum.followed_by(fragment.sum);
                let own_from = offset.checked_next_multiple_of(stripe)?;
                let (of, file) = (fragment.of.clone(), file.clone());
                layout.placements.push((rank, Placement { of, file, offset, own_from, neighbour }));
                layout.moved_bytes += own_from.min(sum.bytes) - offset;
                if own_from < sum.bytes {
                    neighbour = rank;
                }
            }
            let (group, name) = fragments[0].of.clone();
            layout.files.push(AppendedFile {
                group,
                name,
                content: Content { file, offset: 0, sum },
                note: fragments.iter().flat_map(|it| &it.note).copied().collect(),
            });
        }
        Some(layout)
    }
}

#[cfg(test)]
mod tests {
    use logstep_collective::view::HostId;

    use super::*;

    #[test]
    fn each_stripe_is_written_by_the_node_that_has_its_first_byte() {
        let text = b"0123456789abcdefghijklmnopqrstuvwxyz";
        let node = |serial| NodeId { host: HostId(1), serial };
        let fragment = |(span, index): (std::ops::Range<usize>, u32)| Fragment {
            of: (7, "a".into()),
            holder: node(index),
            place: index,
            sum: Sum::of(&text[span]),
            written_to: None,
            note: Vec::new(),
        };
        let spans = [0..3, 3..8, 8..25, 25..30, 30..36].into_iter().zip(0..5).rev();
        let writing = Writing { epoch: Epoch(1), write_id: WriteId(1), is_whole: true, stripe: 10 };
        let rank_of = |node: NodeId| Some(Rank(node.serial));
        let layout = Layout::of(spans.map(fragment).collect(), writing, rank_of).unwrap();

        assert_eq!(layout.files[0].content.sum, Sum::of(text));
        let brief = |(_, it): &(_, Placement)| (it.offset, it.own_from, it.neighbour.0);
        let placements: Vec<_> = layout.placements.iter().map(brief).collect();
        assert_eq!(placements, [(0, 0, 0), (3, 10, 0), (8, 10, 0), (25, 30, 2), (30, 30, 2)]);
        assert_eq!(layout.moved_bytes, 5 + 2 + 5);
    }
}
