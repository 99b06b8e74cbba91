//! The depth at each position of a window.

use std::ops::Range;

use crate::grid::WINDOW;

/// The reads over one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Depth {
    pub sure: u32,
    pub unsure: u32,
}

/// The depths of the reads that are surely placed, and of the others. A track without reads is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Depths(pub(super) [Vec<u16>; 2]);

impl Depths {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Vec::is_empty)
    }

    /// The sure reads over each of these offsets, and the unsure ones.
    #[inline]
    pub fn within(&self, Range { start, end }: Range<u32>) -> [&[u16]; 2] {
        static NONE: [u16; WINDOW] = [0; WINDOW];
        let track = |index: usize| self.0[index].first_chunk().unwrap_or(&NONE);
        let span = start.min(end) as usize..end as usize;
        [&track(0)[span.clone()], &track(1)[span]]
    }

    #[inline]
    pub fn at(&self, offset: u32) -> Depth {
        let [sure, unsure] = self.within(offset..offset + 1);
        Depth { sure: sure[0].into(), unsure: unsure[0].into() }
    }

    /// The sums over all of `span`.
    pub fn sum(&self, span: Range<u32>) -> Depth {
        let [sure, unsure] = self.within(span).map(|it| it.iter().copied().map(u32::from).sum());
        Depth { sure, unsure }
    }

    /// The reads over `offset` that also cover the next `reach` positions, as far as depths can tell.
    pub(super) fn across(&self, offset: u32, reach: u32) -> Depth {
        let [sure, unsure] = [0, 1].map(|track| self.track_across(track, offset, reach));
        Depth { sure, unsure }
    }

    /// The same for one `track`: 0 for the sure reads.
    #[inline]
    pub(super) fn track_across(&self, track: usize, offset: u32, reach: u32) -> u32 {
        const READ: u32 = 150;
        let depths = self.within(offset..(offset + reach + 1).min(WINDOW as u32))[track];
        let ending = depths.array_windows().map(|[a, b]| u32::from(a.saturating_sub(*b)));
        let all = u32::from(depths[0]);
        // Depths hide a read that ends where another starts, or beyond the window.
        let usual = (all * READ.saturating_sub(reach) + READ / 2) / READ;
        all.saturating_sub(ending.sum()).min(usual)
    }
}
