//! How much worse an alignment is than a perfect one, on minibwa's scale of two points a base.

use super::planes::Bits;
use crate::InsertSize;

/// What a matching base scores.
pub const MATCH: i32 = 2;
/// The match that is lost, and eight more.
pub const MISMATCH: i32 = 10;
/// Clipping one end, besides the matches that are lost.
pub const CLIP: i32 = 10;
/// A gap costs the least of these: so much to open, and so much a base.
pub const GAPS: [(i32, i32); 2] = [(12, 2), (23, 1)];
pub const SHORTEST_GAP: i32 = gap(1);
/// Mates that do not face each other at a likely distance.
pub const UNPAIRED: i32 = 34;
/// A rival that is this much worse leaves the mapping quality at its most.
pub const DECISIVE: i32 = 20;
/// A read that scores less is unmapped.
pub const LEAST_SCORE: i32 = 30 * MATCH;
/// More than any alignment's, and safe to add up.
pub const INFINITE: i32 = 1 << 20;

pub const fn gap(length: i32) -> i32 {
    let [(open, extend), (long_open, long_extend)] = GAPS;
    let (short, long) = (open + extend * length, long_open + long_extend * length);
    if short < long { short } else { long }
}

#[inline(always)]
pub fn clip(length: i32) -> i32 {
    if length > 0 { CLIP + MATCH * length } else { 0 }
}

/// Roughly that of a read with these mismatches, if each 32 bases that fit badly were clipped.
#[inline(always)]
pub fn estimate(mismatches: Bits) -> i32 {
    let capped = |bits: u32| bits.count_ones().min((32 * MATCH / MISMATCH) as u32) as i32;
    let mut count = 0;
    for word in mismatches.0 {
        count += capped(word as u32) + capped((word >> 32) as u32);
    }
    MISMATCH * count
}

/// For a fragment of this length, if it is that of a proper pair. It follows the logarithm of a
/// normal distribution's tail.
#[inline(always)]
pub fn fragment(length: i64, insert: InsertSize) -> Option<i32> {
    (i64::from(insert.least)..=i64::from(insert.most)).contains(&length).then(|| {
        let sixteenths = 16 * (length as i32 - insert.mean).abs() / insert.deviation.max(1);
        3 * sixteenths * (sixteenths + 16) / 1024
    })
}
