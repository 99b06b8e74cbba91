//! Reads are weighed by region, and evidence is kept by window. Both run through the contigs laid end to end.

use std::ops::{Range, RangeInclusive};

use crate::read::Rank;

/// The positions in a window.
pub const WINDOW: usize = 1024;

/// No alignment covers more positions.
pub const LONGEST_SPAN: u64 = logstep_align::Hit::LONGEST_SPAN;

/// Cuts the genome into regions.
#[derive(Clone, Copy, Debug)]
pub struct Regions {
    /// A whole number of windows.
    pub size: u64,
    /// A region is also sent the reads that come this near it.
    pub padding: u64,
}

impl Regions {
    /// The positions of `region`. The last may reach past the genome's end.
    #[inline]
    pub fn span(self, region: u32) -> Range<u64> {
        u64::from(region) * self.size..(u64::from(region) + 1) * self.size
    }

    /// The region that `position` is in.
    #[inline]
    pub fn of(self, position: u64) -> u32 {
        (position / self.size) as u32
    }

    /// The regions that need a read which covers `span`.
    #[inline]
    pub fn needing(self, span: &Range<u64>) -> RangeInclusive<u32> {
        let (first, last) = (span.start.saturating_sub(self.padding), span.end - 1 + self.padding);
        (first / self.size) as u32..=(last / self.size) as u32
    }

    /// Sorts a region's reads by their start, and those of one start best first.
    #[inline]
    pub fn order(self, region: u32, start: u64, rank: Rank) -> u64 {
        let offset = start + LONGEST_SPAN + self.padding - self.span(region).start;
        offset << Rank::BITS | u64::from(Rank::BEST.0 - rank.0)
    }

    /// The rank of the read with this [`order`](Self::order).
    #[inline]
    pub fn rank(order: u64) -> Rank {
        Rank(!order as u16 & Rank::BEST.0)
    }

    /// The start of the read with this [`order`](Self::order).
    #[inline]
    pub fn start(self, region: u32, order: u64) -> u64 {
        ((order >> Rank::BITS) + self.span(region).start)
            .saturating_sub(LONGEST_SPAN + self.padding)
    }
}

/// The first position of `window`.
#[inline]
pub fn window_start(window: u32) -> u64 {
    u64::from(window) * WINDOW as u64
}

/// A `span` of the genome, as the region at `origin` counts positions.
pub fn counted_from(origin: u64, span: &Range<u64>) -> Range<i32> {
    let [start, end] = [span.start, span.end]
        .map(|it| (it as i64 - origin as i64).clamp(i32::MIN.into(), i32::MAX.into()) as i32);
    start..end
}
