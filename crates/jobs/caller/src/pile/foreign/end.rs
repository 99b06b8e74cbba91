//! What the fragments do that leave at a shore, and which stories that suits.

use std::ops::Range;

use logstep_align::Genome;

use super::{
    ISLANDS,
    depth::TELLING_DEPTH,
    edge::Edge,
    sequel::{Sequel, WORD},
    shore::{STRONG, Shore},
};
use crate::pile::{Pile, Read, Side};

/// A place at which a copy, a deletion or a gain may end.
pub struct End {
    /// The side on which fragments leave.
    pub side: Side,
    pub position: i32,
    pub way: Way,
    /// Whether several fragments skip what may be an intron. One may be a chimera.
    pub is_skip: bool,
    /// The decibels for its being more than an artefact.
    pub weight: f64,
    /// At a short skip, the reads that take it and those that go straight on, as far as their numbers are left to chance.
    pub split: [f64; 2],
    /// All at which its reads leave, with the far end of a short skip.
    pub edges: Vec<(Side, i32)>,
    /// Those that leave, by a clip or by a mate.
    pub fragments: Vec<u32>,
}

/// What the fragments do at an end.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    /// They skip under a kilobase, with an intron's ends or without.
    ShortIntron,
    ShortSkip,
    /// The same for a longer skip.
    LongIntron,
    LongSkip,
    /// Their mates show a long skip, whose ends are unknown.
    Leap,
    /// They go on into a run of A, as a transcript ends.
    Tail,
    Elsewhere,
    /// The same, but others come back nearby, as from a block that has been replaced.
    Detour,
    /// They go on sooner in the genome, as a gain's do, or with something like the reference nearby.
    Back,
    /// They may be misread.
    Unclear,
    /// None is seen to leave.
    Unseen,
}

/// The share of the reads across a skip that have enough bases beyond it to show that.
const SEEN_TO_SKIP: f32 = 0.93;

/// A shore with fewer decibels says no more than a place without one.
const FAINT: f64 = -6.0;

impl Way {
    /// The decibels against it at the end of a copy, of a deletion, and of a gain. Both ends of a short skip are
    /// always seen, so each has half of the skip's.
    pub fn decibels(self) -> [f64; 3] {
        match self {
            Self::ShortIntron => [3.0, 9.0, 25.0],
            Self::ShortSkip => [12.0, 1.0, 20.0],
            Self::LongIntron => [3.0, 18.0, 30.0],
            Self::LongSkip => [12.0, 5.0, 12.0],
            Self::Leap => [6.0, 7.0, 10.0],
            Self::Tail => [6.0, 25.0, 25.0],
            Self::Elsewhere => [12.0, 10.0, 7.0],
            Self::Detour => [16.0, 5.0, 10.0],
            Self::Back => [35.0, 25.0, 0.0],
            Self::Unclear => [8.0, 8.0, 8.0],
            Self::Unseen => [19.0, 12.0, 18.0],
        }
    }

    pub fn is_intron(self) -> bool {
        matches!(self, Self::ShortIntron | Self::LongIntron)
    }

    /// Whether it may lead to another exon. A short skip without an intron's ends is a deletion, of which people have thousands.
    fn may_reach_an_exon(self) -> bool {
        self.is_intron() || matches!(self, Self::LongSkip | Self::Leap)
    }

    /// Whether the copy may go on in another exon.
    pub fn may_splice(self) -> bool {
        !matches!(self, Self::Tail | Self::Elsewhere | Self::Detour | Self::Back)
    }

    /// The most decibels that it gives against an artefact, such as fading or a repeat's changed length.
    fn most_weight(self) -> f64 {
        match self {
            Self::LongIntron => 60.0,
            Self::ShortIntron | Self::LongSkip | Self::Leap | Self::Tail => 45.0,
            Self::Elsewhere | Self::Back => 30.0,
            Self::ShortSkip => 30.0,
            Self::Detour => 22.0,
            Self::Unclear | Self::Unseen => 6.0,
        }
    }
}

impl Pile {
    /// By position. The pile's position 0 is at this `place` of the genome.
    pub(super) fn ends(&self, edges: &[Edge], place: (&Genome, u64), usual: f32) -> Vec<End> {
        let shores = self.shores(edges, usual);
        let telling = shores.iter().filter(|it| it.weight > FAINT || it.leaps > 0);
        let outer = telling.filter(|it| !self.is_inner(it, &shores));
        outer.map(|it| self.end_at(it, &shores, place, usual)).collect()
    }

    /// Whether a shore ends nothing, since it is one side of an insertion.
    fn is_inner(&self, shore: &Shore, all: &[Shore]) -> bool {
        let skips = |edge| matches!(self.sequel(edge), Some(Sequel::Skip(_)));
        shore.is_at_insertion(all) && !shore.edge.is_some_and(skips)
    }

    fn end_at(&self, shore: &Shore, all: &[Shore], place: (&Genome, u64), usual: f32) -> End {
        let &Shore { side, position, weight, .. } = shore;
        // To follow a clip takes time, and most lone ones are accidents.
        let is_followed = shore.leaps > 0 || shore.fragments.len() > 1 && weight > 0.0;
        let way = if is_followed { self.way_of(shore, all, place) } else { Way::Unclear };
        // One read that skips an intron is no accident.
        let least = if way.is_intron() { 2.0 * STRONG } else { FAINT };
        let own = shore.is_exact.then_some((side, position));
        let followed = shore.edge.filter(|_| is_followed).into_iter();
        let edges = Vec::from_iter(followed.flat_map(|it| self.both_ends(it)).chain(own));
        let split = match (way, &edges[..]) {
            (Way::ShortIntron | Way::ShortSkip, [(_, a), (_, b), ..]) => {
                self.split(*a.min(b)..*a.max(b))
            }
            _ => [0.0; 2],
        };
        // In a deep pile, the mates of chimeras leap too, and a junction has clips that agree.
        let are_several = shore.leaps > 1 && usual < TELLING_DEPTH
            || shore.edge.is_some_and(|it| it.exits.len() > 1);
        End {
            is_skip: way.may_reach_an_exon() && are_several,
            split,
            side,
            position,
            way,
            weight: weight.clamp(least, way.most_weight()),
            edges,
            fragments: shore.fragments.clone(),
        }
    }

    /// See [`End::split`].
    fn split(&self, skip: Range<i32>) -> [f64; 2] {
        let skips = |read: &&Read| {
            self.leaves(read, Side::Right, skip.start) || self.leaves(read, Side::Left, skip.end)
        };
        let reads = self.over(skip.start - 1..skip.end + 1).map(|(_, read)| read);
        let skipping = reads.filter(skips).map(|it| it.stands_for).sum::<f32>() / SEEN_TO_SKIP;
        let straight = self.ordinary_depth([skip.start, skip.end]).mean;
        let scale = (TELLING_DEPTH / (skipping + straight)).min(1.0);
        [skipping, straight].map(|it| f64::from(scale * it))
    }

    fn way_of(&self, shore: &Shore, all: &[Shore], (genome, origin): (&Genome, u64)) -> Way {
        let &Shore { edge, strays, .. } = shore;
        let is_early = |edge: &Edge| edge.exits.iter().any(|it| it.is_early);
        let is_foreign = |edge: &Edge| is_early(edge) && self.sequel(edge).is_some();
        match edge.and_then(|it| self.skip(it, genome, origin)) {
            Some(skip) if skip.length <= 0 => Way::Back,
            Some(skip) if skip.length < ISLANDS.end && skip.is_intron => Way::ShortIntron,
            Some(skip) if skip.length < ISLANDS.end => Way::ShortSkip,
            Some(skip) if skip.is_intron => Way::LongIntron,
            Some(_) => Way::LongSkip,
            None if edge.is_some_and(|it| self.goes_on_nearby(it)) && shore.leaps == 0 => Way::Back,
            None if shore.is_leap(all) => Way::Leap,
            None if edge.is_some_and(|it| self.is_tail(it) && (is_early(it) || strays > 0)) => {
                Way::Tail
            }
            None if shore.has_return(all) => Way::Detour,
            None if strays > 1 || edge.is_some_and(is_foreign) => Way::Elsewhere,
            None => Way::Unclear,
        }
    }

    /// Whether an edge's reads go on as a transcript of that strand ends.
    fn is_tail(&self, edge: &Edge) -> bool {
        let base = if edge.side == Side::Left { b'T' } else { b'A' };
        let clip = self.clip(&self.reads[edge.exits[0].read], edge.side).take(WORD);
        clip.filter(|it| it.base() == base).count() >= WORD - 2
    }
}
