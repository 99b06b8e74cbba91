//! Finds the stretches where one of a sample's chromosomes may be unseen.
//!
//! The reads of a chromosome that is far from the reference are clipped, placed elsewhere or not
//! placed at all. Those that are left all agree, and would seem to prove a homozygote. But the lost
//! reads leave signs at the edges of their stretch, and each sign casts a shadow over where they
//! would lie. A stretch is doubtful if enough shadows fall on it, and so is a dip in depth beside it.

use std::ops::Range;

use super::REGIONS;
use crate::{
    evidence::Coverage,
    pile::{Pile, Read, Side},
    read::Mate,
};

/// The shadows on one region.
#[derive(Default)]
pub struct Shadows {
    /// Each position at which their weight changes, by how much, and by how much if the reads that
    /// were thinned out had cast theirs too.
    changes: Vec<(i32, i32, i32)>,
}

/// How far a chromosome is taken to stay unseen beyond a read that fits badly.
const NEAR: i32 = 150;

/// How far beyond a read its lost mate may lie.
const MATE: i32 = 400;

/// A read fits badly if one in so many of its bases is a good one that differs from the reference.
const BASES_PER_MISMATCH: usize = 14;

/// Shadows must weigh this much, and half the depth. A few chimeras or bad tails meet by chance.
const LEAST_WEIGHT: i32 = 8;

/// Weights before thinning count in these parts of 1.
const UNITS: i32 = 16;

/// A dip has at most this share of the usual depth, in percent.
const DIP: u32 = 65;

/// A dip is followed in steps, each judged by the mean depth of the positions ahead.
const STEP: i32 = 128;
const AHEAD: i32 = 384;

/// A quick test, which most reads pass. Those show no sign of an unseen chromosome or of a breakpoint.
#[inline]
pub fn fits_well(pile: &Pile, read: &Read) -> bool {
    read.sure
        && !read.has_gaps()
        && read.mate != Mate::Astray
        && !are_many(pile.most_mismatches(read), read)
}

fn are_many(mismatches: usize, read: &Read) -> bool {
    mismatches * BASES_PER_MISMATCH >= read.span.len()
}

impl Shadows {
    /// Takes the signs of a read, once. `is_explained` says that it fits a haplotype with a gap.
    pub fn cast(&mut self, pile: &Pile, read: &Read, is_explained: bool) {
        let Range { start, end } = read.span;
        for (side, beyond) in [(Side::Left, start - NEAR..start), (Side::Right, end..end + NEAR)] {
            if !is_explained && pile.has_telling_clip(read, side) {
                self.add(read, beyond, 2);
            }
        }
        if read.mate == Mate::Astray {
            let is_reverse = read.is_reverse_at(start);
            self.add(read, if is_reverse { start - MATE..start } else { end..end + MATE }, 1);
        }
        let good_mismatches = pile.mismatches(read).filter(|it| it.1.quality() >= 20).count();
        if !read.is_cut && are_many(good_mismatches, read) {
            self.add(read, start - NEAR..end + NEAR, 1);
        } else if !read.sure {
            // Where reads fit another place as well, those with a variant may all have gone there.
            self.add(read, start..end, 1);
        }
    }

    /// Makes `span` doubtful, however deep it is.
    pub fn cover(&mut self, span: Range<i32>) {
        let ends = [(span.start, LEAST_WEIGHT, i32::MAX), (span.end, -LEAST_WEIGHT, -i32::MAX)];
        self.changes.extend(ends);
    }

    fn add(&mut self, read: &Read, span: Range<i32>, weight: i32) {
        let full = (read.stands_for * (weight * UNITS) as f32) as i32;
        self.changes.extend([(span.start, weight, full), (span.end, -weight, -full)]);
    }

    /// The doubtful stretches of the region, in order and apart. Makes ready for the next region.
    pub fn doubts(&mut self, coverage: &Coverage) -> Vec<Range<u32>> {
        self.changes.sort_unstable();
        let (mut doubts, mut weight, mut dip) = (Vec::<Range<i32>>::new(), 0, None);
        let mut full_weight = 0;
        for &[(start, change, full_change), (end, ..)] in self.changes.array_windows() {
            weight += change;
            full_weight += i64::from(full_change);
            let Range { mut start, mut end } = start.max(0)..end.min(REGIONS.size as i32);
            let done = doubts.last().map_or(0, |last| last.end);
            if end <= start.max(done)
                || weight < LEAST_WEIGHT
                || 2 * full_weight / i64::from(UNITS) < coverage.mean(start..end).into()
            {
                continue;
            }
            let dip = *dip.get_or_insert_with(|| coverage.usual().saturating_mul(DIP) / 100);
            let is_dip = |span| (1..=dip).contains(&coverage.mean(span));
            while start > done && is_dip(start - AHEAD..start) {
                start -= STEP;
            }
            while is_dip(end..end + AHEAD) {
                end += STEP;
            }
            match doubts.last_mut().filter(|last| start <= last.end) {
                Some(last) => last.end = end,
                None => doubts.push(start.max(0)..end),
            }
        }
        self.changes.clear();
        doubts.into_iter().map(|span| span.start as u32..span.end as u32).collect()
    }
}
