//! Where a chromosome leaves the reference and does not come back: the edge of a structural variant.
//!
//! What its reads have beyond that place belongs elsewhere. Laid on the reference, it would be
//! spelt as a cluster of small variants.

use std::ops::Range;

use crate::pile::Side;

/// A place at which some reads' own sequence gives way to one that the reference does not resemble.
#[derive(Clone, Debug)]
pub struct Breakpoint {
    pub position: i32,
    /// The side on which the foreign sequence lies.
    pub side: Side,
    /// The reads that cross it, by their indexes in the pile, in order.
    pub reads: Vec<usize>,
}

/// About the most that a read has beyond a breakpoint, or it would have been placed on the far side.
const FOREIGN_PART: i32 = 100;

/// An aligner goes on past a breakpoint, mismatch and all, if the next few bases match by chance.
pub const OVERSHOOT: i32 = 8;

impl Breakpoint {
    /// The positions over which the foreign part of a read may lie.
    pub fn beyond(&self) -> Range<i32> {
        match self.side {
            Side::Left => self.position - FOREIGN_PART..self.position,
            Side::Right => self.position..self.position + FOREIGN_PART,
        }
    }

    /// The part of `window` in which the read with this `index` tells of the reference's sequence.
    pub fn trim(&self, index: usize, window: Range<i32>) -> Range<i32> {
        match self.side {
            _ if self.reads.binary_search(&index).is_err() => window,
            Side::Left => window.start.max(self.position + OVERSHOOT)..window.end,
            Side::Right => window.start..window.end.min(self.position - OVERSHOOT),
        }
    }
}

/// Whether `bases` may be a divergent version of the start of `reference`, give or take some gaps.
pub fn resembles(bases: &[u8], reference: &[u8]) -> bool {
    const WORD: usize = 24;
    const DRIFT: usize = 24;
    bases.windows(WORD).enumerate().take(FOREIGN_PART as usize).step_by(4).any(|(start, word)| {
        let mut near =
            reference.windows(WORD).take(start + DRIFT).skip(start.saturating_sub(DRIFT));
        near.any(|faced| word.iter().zip(faced).filter(|(a, b)| a != b).count() <= WORD / 4)
    })
}
