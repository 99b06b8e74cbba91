//! The places at which reads leave the reference, and how those lie to each other.

use std::{cell::OnceCell, cmp::Reverse, ops::Range};

use super::{
    ISLANDS,
    sequel::{Sequel, Skip, WORD},
};
use crate::{
    haplotype::OVERSHOOT,
    pile::{Pile, Read, Side},
};

/// A place at which reads leave the reference for the same sequence, by a clip or a long deletion.
pub struct Edge {
    /// The side on which they leave.
    pub side: Side,
    pub position: i32,
    /// The longest first.
    pub exits: Vec<Exit>,
    pub sequel: OnceCell<Option<Sequel>>,
    pub far_skip: OnceCell<Option<Skip>>,
}

#[derive(Clone, Copy)]
pub struct Exit {
    pub side: Side,
    pub position: i32,
    /// Its index in the pile.
    pub read: usize,
    /// The positions that it skips by a deletion, or 0 if it is clipped.
    pub deleted: i32,
    /// Those of its clip.
    first_bases: u64,
    /// Whether the sequencer read some bases beyond it before it read the others.
    pub is_early: bool,
    /// Where the read's stretch on the reference has its other end.
    far_end: i32,
}

/// An aligner may go on so far past an edge, with mismatches, to reach the read's end.
pub const OVERHANG: i32 = 20;

pub const SHORTEST_INTRON: i32 = 40;

impl Pile {
    /// By position.
    pub(super) fn edges(&self) -> Vec<Edge> {
        let gapped = self.reads.iter().enumerate().filter(|(_, read)| read.has_gaps());
        let mut exits = Vec::new();
        gapped.for_each(|(index, read)| self.add_exits(index, read, &mut exits));
        let place = |it: &Exit| (it.position, it.side as u8, it.deleted, it.first_bases);
        exits.sort_by_key(|it| (place(it), Reverse(self.reads[it.read].clips[it.side as usize])));
        let edge = |exits: &[Exit]| Edge {
            side: exits[0].side,
            position: exits[0].position,
            exits: exits.to_vec(),
            sequel: OnceCell::new(),
            far_skip: OnceCell::new(),
        };
        exits.chunk_by(|a, b| place(a) == place(b)).map(edge).collect()
    }

    fn add_exits(&self, index: usize, read: &Read, exits: &mut Vec<Exit>) {
        let mut add = |stretch: Range<i32>, deleted: [i32; 2]| {
            let ends = [stretch.start, stretch.end];
            for side in [Side::Left, Side::Right] {
                let (own, deleted) = (side as usize, deleted[side as usize]);
                if deleted > 0 || self.has_long_clip(read, side) {
                    let (position, far_end) = (ends[own], ends[1 - own]);
                    let clip = self.clip(read, side).take(if deleted > 0 { 0 } else { 8 });
                    let first_bases = clip.fold(0, |all, it| all << 8 | u64::from(it.base()));
                    let is_early =
                        deleted > 0 || read.is_reverse_at(position) == (side == Side::Right);
                    exits.push(Exit {
                        side,
                        position,
                        read: index,
                        deleted,
                        first_bases,
                        is_early,
                        far_end,
                    });
                }
            }
        };
        let (mut start, mut before) = (read.span.start, 0);
        for skipped in self.skips(read) {
            add(start..skipped.start, [before, skipped.len() as i32]);
            (start, before) = (skipped.end, skipped.len() as i32);
        }
        add(start..read.span.end, [before, 0]);
    }

    pub(super) fn has_long_clip(&self, read: &Read, side: Side) -> bool {
        usize::from(read.clips[side as usize]) >= WORD && self.has_good_clip(read, side)
    }

    /// A read's deletions that are long enough for introns.
    pub(super) fn skips(&self, read: &Read) -> impl Iterator<Item = Range<i32>> {
        let deleted = self.gaps(read).map(|(start, gap)| start..start + i32::from(gap.deleted));
        deleted.filter(|it| it.len() as i32 >= SHORTEST_INTRON)
    }

    /// Whether `read` leaves at this edge, if only by its last few bases.
    pub(super) fn leaves(&self, read: &Read, side: Side, edge: i32) -> bool {
        let beyond =
            |position: i32| if side == Side::Left { edge - position } else { position - edge };
        let is_at_edge = |position: i32| (-OVERSHOOT..=OVERHANG).contains(&beyond(position));
        let differs = || {
            let mismatches = self.mismatches(read).map(|it| it.0 + i32::from(side == Side::Right));
            mismatches.chain(self.gaps(read).map(|it| it.0)).any(|it| beyond(it) > 0)
        };
        self.skips(read).any(|it| is_at_edge(if side == Side::Left { it.end } else { it.start }))
            || is_at_edge(read.edge(side)) && (read.clips[side as usize] > 0 || differs())
    }
}

impl Edge {
    /// Whether about as many reads come back to the reference a little beyond it. `all` are in order.
    pub fn has_return(&self, all: &[Self]) -> bool {
        let first = all.partition_point(|it| it.position <= self.position - ISLANDS.end);
        let near = all[first..].iter().take_while(|it| it.position < self.position + ISLANDS.end);
        let fewest = self.exits.len().div_ceil(6);
        let mut facing = near.filter(|it| it.side != self.side && it.exits.len() >= fewest);
        facing.any(|it| self.side.outwards() * (it.position - self.position) > 0)
    }

    /// Whether about as many reads leave there from its other side. `all` are in order.
    pub fn is_at_insertion(&self, all: &[Self]) -> bool {
        let first = all.partition_point(|it| it.position <= self.position - ISLANDS.start);
        let mut near =
            all[first..].iter().take_while(|it| it.position < self.position + ISLANDS.start);
        near.any(|it| it.side != self.side && 4 * it.exits.len() > self.exits.len().max(4))
    }

    /// Whether it and an `other` each have several reads, or have one in common, as no chimeras would.
    pub fn are_well_read(&self, other: &Self) -> bool {
        self.exits.len().min(other.exits.len()) >= 2
            || self.exits.iter().any(|a| other.exits.iter().any(|b| a.read == b.read))
    }

    /// Whether it and the `right` one may be the ends of an island: about as many reads leave at each, and hardly any
    /// of those gets past the other. Adapters and misreadings only end a read.
    pub fn encloses_with(&self, right: &Self) -> bool {
        let counts = [self, right].map(|it| it.exits.len());
        let (fewer, more) = (counts[0].min(counts[1]), counts[0].max(counts[1]));
        let passing = || {
            self.exits.iter().filter(|it| it.far_end > right.position + OVERHANG).count()
                + right.exits.iter().filter(|it| it.far_end < self.position - OVERHANG).count()
        };
        (self.side, right.side) == (Side::Left, Side::Right)
            && right.position - self.position >= ISLANDS.start
            && more <= 6 * fewer
            && 8 * passing() <= fewer
            && self.exits.iter().chain(&right.exits).any(|it| it.is_early)
    }
}
