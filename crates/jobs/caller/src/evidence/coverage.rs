//! The depth at every position of a region, for the price of two additions a read.

use std::ops::Range;

use super::{Depths, Thinning};
use crate::grid::WINDOW;

/// Counts reads. Only the part of the region that they touch costs any time.
pub struct Coverage {
    /// Changes in depth until [`settle`](Self::settle), and depths after. There is a track for
    /// the sure reads, and one for the others.
    tracks: [Track; 2],
    thinning: Thinning,
}

struct Track {
    cells: Vec<i16>,
    /// All cells before the `first` and after the `last` are 0.
    first: usize,
    last: usize,
}

impl Coverage {
    pub fn new(region_size: u64) -> Self {
        let track =
            |_| Track { cells: vec![0; region_size as usize + 1], first: usize::MAX, last: 0 };
        Self { tracks: std::array::from_fn(track), thinning: Thinning::default() }
    }

    /// Adds `reads` to the depth of `span`, which may reach outside the region.
    #[inline(always)]
    pub fn add(&mut self, span: Range<i32>, sure: bool, reads: i16) {
        let track = &mut self.tracks[usize::from(!sure)];
        let Range { start, end } = track.clamp(span);
        track.cells[start] += reads;
        track.cells[end] -= reads;
        (track.first, track.last) = (track.first.min(start), track.last.max(end));
    }

    /// Ends the adding of the reads that this `thinning` has left.
    pub fn settle(&mut self, thinning: Thinning) {
        self.thinning = thinning;
        self.tracks.iter_mut().for_each(|track| accumulate(track.touched()));
    }

    /// The mean depth over `span` before thinning, once settled. Outside the region it is 0.
    pub fn mean(&self, span: Range<i32>) -> u32 {
        let span = self.tracks[0].clamp(span);
        let runs = self.thinning.runs(span.start as u32..span.end as u32);
        let bases = runs.map(|(run, factor)| factor * f64::from(self.sum(run)));
        (bases.sum::<f64>() / span.len().max(1) as f64) as u32
    }

    /// The depth before thinning where nothing is lost: the upper quartile of the positions that
    /// have reads.
    pub fn usual(&self) -> u32 {
        let offsets = self.touched().step_by(64).map(|it| it as u32);
        let depths = offsets.map(|it| self.thinning.undo(it, self.sum(it..it + 1)) as u32);
        let mut depths: Vec<_> = depths.filter(|&depth| depth > 0).collect();
        depths.sort_unstable();
        depths.get(depths.len() * 3 / 4).copied().unwrap_or(0)
    }

    /// The windows of the region that may have reads.
    pub fn windows(&self) -> Range<usize> {
        let Range { start, end } = self.touched();
        start / WINDOW..end.div_ceil(WINDOW)
    }

    /// The depth of sure reads and of unsure ones along `window`, once settled.
    pub fn depths(&self, window: usize, Depths(tracks): &mut Depths) {
        for (depths, track) in tracks.iter_mut().zip(&self.tracks) {
            let cells = &track.cells[window * WINDOW..][..WINDOW];
            depths.clear();
            if cells != [0; WINDOW] {
                depths.extend(cells.iter().map(|&depth| depth.max(0) as u16));
            }
        }
    }

    /// How far `window` was thinned.
    pub fn thinning(&self, window: usize) -> Thinning {
        self.thinning.within((window * WINDOW) as u32..((window + 1) * WINDOW) as u32)
    }

    /// Makes ready for the next region.
    pub fn clear(&mut self) {
        for track in &mut self.tracks {
            track.touched().fill(0);
            (track.first, track.last) = (usize::MAX, 0);
        }
    }

    fn touched(&self) -> Range<usize> {
        let [sure, unsure] = &self.tracks;
        sure.first.min(unsure.first)..sure.last.max(unsure.last)
    }

    /// The sum of all depths over some offsets.
    fn sum(&self, Range { start, end }: Range<u32>) -> u32 {
        let [sure, unsure] =
            self.tracks.each_ref().map(|it| &it.cells[start as usize..end as usize]);
        sure.iter().zip(unsure).map(|(a, b)| a.saturating_add(*b).max(0) as u32).sum()
    }
}

impl Track {
    #[inline(always)]
    fn clamp(&self, span: Range<i32>) -> Range<usize> {
        let index = |offset: i32| (offset.max(0) as usize).min(self.cells.len() - 1);
        index(span.start)..index(span.end)
    }

    fn touched(&mut self) -> &mut [i16] {
        self.cells.get_mut(self.first..=self.last).unwrap_or_default()
    }
}

/// Turns changes in depth into depths.
#[inline]
pub fn accumulate(cells: &mut [i16]) {
    let mut depth = 0i16;
    for cell in cells {
        depth = depth.wrapping_add(*cell);
        *cell = depth;
    }
}
