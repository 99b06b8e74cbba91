//! The control tree, which carries reports up to the leader and orders down.
//!
//! Each node heads a stretch of consecutive ranks, and splits the rest of it among its children.
//! So whatever is addressed by rank is split by a range check on the way down, and most edges near
//! the leaves stay inside a host.

use std::ops::Range;

use crate::view::Rank;

/// The most children that a node has.
pub const FAN_OUT: u32 = 8;

/// One node's place in the tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    /// The leader has none.
    pub parent: Option<Rank>,
    /// The ranks under each child, starting with the child's own.
    pub children: Vec<Range<u32>>,
}

impl Place {
    /// The place of `me` among `nodes`.
    pub fn of(me: Rank, nodes: u32) -> Self {
        let (mut parent, mut stretch) = (None, 0..nodes);
        while let Some(below) = split(&stretch).find(|below| below.contains(&me.0)) {
            (parent, stretch) = (Some(Rank(stretch.start)), below);
        }
        Self { parent, children: split(&stretch).collect() }
    }
}

fn split(stretch: &Range<u32>) -> impl Iterator<Item = Range<u32>> + use<> {
    let (first, end) = (stretch.start + 1, stretch.end);
    let size = end.saturating_sub(first).div_ceil(FAN_OUT).max(1);
    (first..end).step_by(size as usize).map(move |start| start..end.min(start + size))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_is_its_parents_child_within_a_few_steps_of_the_leader() {
        for nodes in (1..100).chain([1024, 8000]) {
            let places: Vec<_> = (0..nodes).map(|rank| Place::of(Rank(rank), nodes)).collect();
            for (place, rank) in places.iter().zip(0..) {
                assert!(place.children.len() <= FAN_OUT as usize);
                for child in &place.children {
                    assert_eq!(places[child.start as usize].parent, Some(Rank(rank)));
                }
                let ancestors = std::iter::successors(place.parent, |up| places[up.index()].parent);
                assert!(ancestors.count() as u32 <= nodes.ilog(FAN_OUT) + 1);
            }
            let edges: usize = places.iter().map(|place| place.children.len()).sum();
            assert_eq!(edges, nodes as usize - 1);
        }
    }
}
