//! Where the reads that leave the reference go on.

use std::ops::Range;

use logstep_align::Genome;

use super::{
    ISLANDS,
    edge::{Edge, Exit, OVERHANG, SHORTEST_INTRON},
};
use crate::{
    haplotype::{OVERSHOOT, has_inversion, places, resembles},
    pile::{Pile, Reference, Side},
    repeat::resemblance,
};

/// Where the reads of an edge go on.
#[derive(Clone, Copy, PartialEq)]
pub enum Sequel {
    /// Nowhere near.
    Elsewhere,
    /// So many positions further on, as over an intron.
    Skip(i32),
}

/// A step to the one place within an intron's reach at which some reads go on.
#[derive(Clone, Copy)]
pub struct Skip {
    /// It is negative if they go back.
    pub length: i32,
    pub is_intron: bool,
}

/// A clip must have so many bases to show that it is from elsewhere, and is looked for by words of so many.
const TELLING: usize = 36;
pub const WORD: usize = 16;

pub const LONGEST_INTRON: i32 = 200_000;

impl Pile {
    /// Nothing if the reads may be a chromosome's that has small variants, or a duplication or an inversion.
    pub(super) fn sequel(&self, edge: &Edge) -> Option<Sequel> {
        *edge.sequel.get_or_init(|| self.sequel_of(edge.exits[0]))
    }

    /// Whether its clips are long enough to show that they have no sequel.
    pub(super) fn goes_on_nearby(&self, edge: &Edge) -> bool {
        let longest = self.reads[edge.exits[0].read].clips[edge.side as usize];
        usize::from(longest) >= TELLING && self.sequel(edge).is_none()
    }

    fn sequel_of(&self, Exit { side, position, read, deleted, .. }: Exit) -> Option<Sequel> {
        if deleted > 0 {
            return Some(Sequel::Skip(deleted));
        }
        let clip = Vec::from_iter(self.clip(&self.reads[read], side).map(|call| call.base()));
        // It runs as the clip does, and has the edge in its middle.
        let reference = faced(&self.reference, side, position, -ISLANDS.end..ISLANDS.end);
        let words = clip.chunks_exact(WORD).zip((ISLANDS.end..).step_by(WORD));
        // A spliced copy ends in a run of A, and the reference has one of those nearly anywhere.
        for (word, expected) in words.filter(|(word, _)| word.iter().any(|&it| it != word[0])) {
            match places(word, &reference)[..] {
                [] => {}
                [place] if place as i32 - expected >= SHORTEST_INTRON => {
                    return Some(Sequel::Skip(place as i32 - expected));
                }
                _ => return None,
            }
        }
        let is_own = clip.len() < TELLING
            || resembles(&clip, &reference[ISLANDS.end as usize..])
            || has_inversion(&reference, &clip);
        (!is_own).then_some(Sequel::Elsewhere)
    }

    /// That of an edge's reads, near or far. To look far is slow, and comes last.
    pub(super) fn skip(&self, edge: &Edge, genome: &Genome, origin: u64) -> Option<Skip> {
        let &Edge { side, position, .. } = edge;
        if let Sequel::Skip(length) = self.sequel(edge)? {
            return Some(Skip { length, is_intron: self.intron(edge).is_some() });
        }
        *edge.far_skip.get_or_init(|| {
            let far = within_reach(edge, genome, origin);
            // One read may have an error there.
            let start = edge.exits.iter().take(3).find_map(|exit| {
                let clip = self.clip(&self.reads[exit.read], side).take(TELLING);
                let mut word = Vec::from_iter(clip.map(|call| call.base()));
                if side == Side::Left {
                    word.reverse();
                }
                match places(&word, far.get(far.span()))[..] {
                    [place] if word.len() == TELLING => Some(far.span().start + place as i32),
                    _ => None,
                }
            })?;
            let span =
                if side == Side::Left { start + TELLING as i32..position } else { position..start };
            let length = span.end - span.start;
            Some(Skip { length, is_intron: length > 0 && may_be_intron(&far, span) })
        })
    }

    /// Whether the far ends of an edge's longest clips are found within an intron's reach, however often. A deletion's
    /// junction may have new bases, or lie in a repeat. This is slow.
    pub(super) fn goes_on_within_reach(&self, edge: &Edge, genome: &Genome, origin: u64) -> bool {
        const LENGTH: usize = 24;
        let far = within_reach(edge, genome, origin);
        edge.exits.iter().take(3).any(|exit| {
            let mut clip =
                Vec::from_iter(self.clip(&self.reads[exit.read], edge.side).map(|it| it.base()));
            clip.drain(..clip.len().saturating_sub(LENGTH));
            if edge.side == Side::Left {
                clip.reverse();
            }
            clip.len() == LENGTH && !places(&clip, far.get(far.span())).is_empty()
        })
    }

    /// What the reads of `edge` skip, if that is near and has an intron's ends.
    pub(super) fn intron(&self, edge: &Edge) -> Option<Range<i32>> {
        let Sequel::Skip(length) = self.sequel(edge)? else { return None };
        let start = edge.position - if edge.side == Side::Left { length } else { 0 };
        Some(start..start + length).filter(|it| may_be_intron(&self.reference, it.clone()))
    }

    /// An edge, and the one at which its reads come back if that is near.
    pub(super) fn both_ends(&self, edge: &Edge) -> impl Iterator<Item = (Side, i32)> {
        let far = match (self.sequel(edge), edge.side) {
            (Some(Sequel::Skip(length)), Side::Left) => Some((Side::Right, edge.position - length)),
            (Some(Sequel::Skip(length)), Side::Right) => Some((Side::Left, edge.position + length)),
            _ => None,
        };
        [(edge.side, edge.position)].into_iter().chain(far)
    }
}

/// The reference for the length of the longest intron on each side of an `edge`.
fn within_reach(&Edge { position, .. }: &Edge, genome: &Genome, origin: u64) -> Reference {
    let mut far = Reference::default();
    far.load(genome, origin, position - LONGEST_INTRON..position + LONGEST_INTRON);
    far
}

/// Whether to skip `span` is to skip an intron of either strand, whose ends are nearly always alike.
fn may_be_intron(reference: &Reference, span: Range<i32>) -> bool {
    let at = |position| reference.at(position);
    let repeats = |step: i32| at(span.start + step) == at(span.end + step);
    let can_slide = |by: &i32| (0.min(*by)..0.max(*by)).all(repeats);
    let has_ends = |by: i32| {
        let ends = [span.start, span.start + 1, span.end - 2, span.end - 1].map(|it| at(it + by));
        matches!(&ends, b"GTAG" | b"CTAC")
    };
    // A deletion in a repeat can slide to such ends, and many of its reads do not show it.
    resemblance(repeats) + resemblance(|step| repeats(-1 - step)) < OVERHANG
        && (-OVERSHOOT..=OVERSHOOT).filter(can_slide).any(has_ends)
}

/// The bases that are so many `steps` beyond the edge at `position`, as a clip on that `side` runs.
fn faced(reference: &Reference, side: Side, position: i32, steps: Range<i32>) -> Vec<u8> {
    let positions =
        steps.map(|it| if side == Side::Left { position - 1 - it } else { position + it });
    positions.map(|it| reference.at(it)).collect()
}
