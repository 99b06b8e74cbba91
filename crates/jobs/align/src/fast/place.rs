//! How well a read fits one place, without gaps.

use std::{hint::select_unpredictable, ops::Range};

use super::{
    penalty::{self, MATCH, MISMATCH, SHORTEST_GAP},
    planes::{Bits, LONGEST_READ, ones},
};

/// A gap shifts all that follows it, so that three bases in four mismatch. Mismatches that are
/// further apart than this are no sign of one.
const CLUSTER: i32 = 6;

/// Alignments that are shifted by less than this lie in the same place. The caller, which realigns
/// reads, can tell them apart better than a mapping quality could.
const SAME_PLACE: u64 = 24;

/// Where a read's first base would be, as the genome runs, and which strand matches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Diagonal {
    pub origin: i64,
    pub reverse: bool,
}

/// An alignment of a read. Offsets in the read count as the genome runs.
#[derive(Clone, Debug)]
pub struct Place {
    /// Of its first and its last aligned base. They differ if it has gaps.
    pub origins: [i64; 2],
    pub reverse: bool,
    pub len: i32,
    /// Its longest run of matches, from which the two sides extend.
    pub anchor: Range<i32>,
    pub sides: [Side; 2],
    /// Its mismatches, and a base at each gap.
    pub differences: Bits,
    /// Its CIGAR in the mate's list of operations, or empty if it has no gaps.
    pub cigar: Range<usize>,
    /// Whether the mate has been sought beside it.
    pub searched: bool,
    /// Whether it was found by seeking it beside its mate.
    pub rescued: bool,
}

/// What lies between the anchor and one end of the read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Side {
    pub clipped: i32,
    pub penalty: i32,
    /// What gaps might bring the penalty down to.
    pub hope: i32,
}

impl Place {
    /// The best alignment of `len` bases that stays on `diagonal`.
    #[inline(always)]
    pub fn ungapped(diagonal: Diagonal, mismatches: Bits, len: i32) -> Self {
        let mut place = Self {
            origins: [diagonal.origin; 2],
            reverse: diagonal.reverse,
            len,
            anchor: 0..len,
            sides: [Side::default(); 2],
            differences: mismatches,
            cigar: 0..0,
            searched: false,
            rescued: false,
        };
        if !may_cluster(mismatches) {
            let penalty = MISMATCH * mismatches.count();
            place.sides[0] = Side { clipped: 0, penalty, hope: penalty };
            return place;
        }
        // Beyond a gap most bases mismatch, and none of those ends a long run.
        let (mut start, mut longest) = (0, 0..0);
        for (first, word) in (0..).step_by(64).zip(mismatches.0) {
            let after =
                move |bits: u64| if bits == 0 { start } else { first + bits.ilog2() as i32 + 1 };
            for end in ones(word & !followers(word)) {
                let run = after(word & ((1 << end) - 1))..first + end as i32;
                longest = select_unpredictable(run.len() > longest.len(), run, longest);
            }
            start = after(word);
        }
        if (start..len).len() > longest.len() {
            longest = start..len;
        }
        let left = mismatches.within(0..longest.start as usize).descending();
        let right = mismatches.within(longest.end as usize..LONGEST_READ).ascending();
        place.sides = [
            Side::ungapped(left.map(|at| at as i32 + 1)),
            Side::ungapped(right.map(|at| len - at as i32)),
        ];
        place.anchor = longest;
        place
    }

    #[inline(always)]
    pub fn penalty(&self) -> i32 {
        self.sides[0].penalty + self.sides[1].penalty
    }

    #[inline(always)]
    pub fn hope(&self) -> i32 {
        self.sides[0].hope + self.sides[1].hope
    }

    /// What its aligned part scores.
    #[inline(always)]
    pub fn score(&self) -> i32 {
        let [left, right] = self
            .sides
            .map(|side| side.penalty - penalty::clip(side.clipped) + MATCH * side.clipped);
        MATCH * self.len - left - right
    }

    /// The bases of the read that are not clipped.
    #[inline(always)]
    pub fn aligned(&self) -> Range<i32> {
        self.sides[0].clipped..self.len - self.sides[1].clipped
    }

    /// Its positions in the genome.
    #[inline(always)]
    pub fn span(&self) -> Range<i64> {
        self.origins[0] + i64::from(self.aligned().start)
            ..self.origins[1] + i64::from(self.aligned().end)
    }

    #[inline(always)]
    pub fn lies_on(&self, diagonal: Diagonal) -> bool {
        self.reverse == diagonal.reverse
            && (self.origins[0] == diagonal.origin || self.origins[1] == diagonal.origin)
    }

    /// Whether the two put the same bases of the read in different places. They do not if they are
    /// the two parts of a chimeric read, or two ways through one short tandem repeat.
    #[inline(always)]
    pub fn rivals(&self, other: &Self) -> bool {
        let is_near = |end: usize| self.origins[end].abs_diff(other.origins[end]) < SAME_PLACE;
        let (ours, mut theirs) = (self.aligned(), other.aligned());
        if self.reverse != other.reverse {
            theirs = self.len - theirs.end..self.len - theirs.start;
        }
        let overlap = ours.end.min(theirs.end) - ours.start.max(theirs.start);
        let shorter = (ours.end - ours.start).min(theirs.end - theirs.start);
        2 * overlap > shorter && !(self.reverse == other.reverse && (is_near(0) || is_near(1)))
    }
}

/// Whether two `mismatches` may be close enough for a gap or a clip to pay. If not, the read is best
/// aligned whole.
#[inline(always)]
pub fn may_cluster(mismatches: Bits) -> bool {
    let (mut close, mut carried) = (0, 0);
    for word in mismatches.0 {
        close |= word & (followers(word) | carried);
        carried = u64::from(word >> (64 - CLUSTER) != 0) * ((1 << CLUSTER) - 1);
    }
    close != 0
}

/// The bits that come at most [`CLUSTER`] after one of `word`.
#[inline(always)]
fn followers(word: u64) -> u64 {
    (1..CLUSTER + 1).fold(0, |bits, shift| bits | word << shift)
}

impl Side {
    /// Each mismatch, from the anchor outwards, is given as the bases that a clip there would lose.
    #[inline(always)]
    fn ungapped(mismatches: impl Iterator<Item = i32>) -> Self {
        let mut best = Self { clipped: 0, penalty: penalty::INFINITE, hope: penalty::INFINITE };
        let (mut paid, mut previous) = (0, [penalty::INFINITE; 2]);
        for lost in mismatches {
            if paid > best.penalty {
                break;
            }
            if paid + penalty::clip(lost) < best.penalty {
                (best.clipped, best.penalty) = (lost, paid + penalty::clip(lost));
            }
            if previous[1] - lost <= 2 * CLUSTER {
                best.hope = best.hope.min(paid - 2 * MISMATCH + SHORTEST_GAP);
            }
            // Near the end there is no room for a third.
            if previous[0] - lost <= CLUSTER && lost <= 2 * CLUSTER {
                best.hope = best.hope.min(paid - MISMATCH + SHORTEST_GAP);
            }
            (paid, previous) = (paid + MISMATCH, [lost, previous[0]]);
        }
        if paid <= best.penalty {
            (best.clipped, best.penalty) = (0, paid);
        }
        Self { hope: best.hope.min(best.penalty), ..best }
    }
}
