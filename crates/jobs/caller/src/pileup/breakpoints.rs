//! Finds the places at which several fragments leave the reference in the same direction.
//!
//! A fragment does so at a clip, or beyond a read whose mate is not where it should be. These are the ends
//! of deletions and duplications that are too long to be called as indels.

use super::REGIONS;
use crate::{
    evidence::{Breakpoint, Coverage},
    pile::{Pile, Read, Side},
    read::Mate,
};

/// The loose ends of one breakpoint lie within about a fragment's length of it.
const SPREAD: i32 = 350;

/// It takes so many fragments, and one for each so much depth. Chimeras seldom meet like that.
const LEAST_FRAGMENTS: usize = 3;
const DEPTH_A_FRAGMENT: f32 = 8.0;

/// The loose ends in one region.
#[derive(Default)]
pub struct Breakpoints(Vec<LooseEnd>);

struct LooseEnd {
    /// Whether it is a read's left end.
    rises: bool,
    position: i32,
    is_clip: bool,
    fragment: u32,
    stands_for: f32,
}

impl Breakpoints {
    /// Takes a read, once. `is_explained` says that it fits a haplotype with a gap.
    pub fn add(&mut self, pile: &Pile, read: &Read, is_explained: bool) {
        if read.clips == [0; 2] && read.mate != Mate::Astray {
            return;
        }
        let Read { ref span, fragment, stands_for, .. } = *read;
        for (side, position) in [(Side::Left, span.start), (Side::Right, span.end)] {
            let rises = side == Side::Left;
            let is_clip = !is_explained && pile.has_telling_clip(read, side);
            if is_clip || read.mate == Mate::Astray && read.is_reverse_at(span.start) == rises {
                self.0.push(LooseEnd { rises, position, is_clip, fragment, stands_for });
            }
        }
    }

    /// Those of the region, by offset. Makes ready for the next region.
    pub fn finish(&mut self, coverage: &Coverage) -> Vec<Breakpoint> {
        self.0.sort_by_key(|it| (it.rises, it.position));
        let are_near =
            |a: &LooseEnd, b: &LooseEnd| a.rises == b.rises && b.position - a.position <= SPREAD;
        let clusters = self.0.chunk_by(are_near).filter(|it| it.len() >= LEAST_FRAGMENTS);
        let mut found = Vec::from_iter(clusters.filter_map(|it| breakpoint(densest(it), coverage)));
        found.sort_by_key(|it| it.offset);
        self.0.clear();
        found
    }
}

/// The most of these ends that can belong to one breakpoint.
fn densest(ends: &[LooseEnd]) -> &[LooseEnd] {
    let from = |first: usize| {
        &ends[first..ends.partition_point(|it| it.position <= ends[first].position + SPREAD)]
    };
    (0..ends.len()).map(from).max_by_key(|it| it.len()).unwrap_or_default()
}

fn breakpoint(ends: &[LooseEnd], coverage: &Coverage) -> Option<Breakpoint> {
    let (first, last) = (ends.first()?, ends.last()?);
    // Clips mark the very place. Without them, it lies beyond the read that comes nearest.
    let clips = Vec::from_iter(ends.iter().filter(|it| it.is_clip));
    let outermost = if first.rises { first } else { last };
    let position = clips.get(clips.len() / 2).unwrap_or(&outermost).position;

    let mut fragments = Vec::from_iter(ends.iter().map(|it| it.fragment));
    fragments.sort_unstable();
    fragments.dedup();
    let depth = coverage.mean(position - SPREAD..position + SPREAD) as f32;
    let is_enough = fragments.len() >= LEAST_FRAGMENTS
        && fragments.len() as f32 * first.stands_for * DEPTH_A_FRAGMENT >= depth;
    (is_enough && (0..REGIONS.size as i32).contains(&position))
        .then_some(Breakpoint { offset: position as u32, rises: first.rises })
}
