//! The depth at every position of a region, for the price of two additions a read.

use std::ops::Range;

use super::{Depths, Thinning};
use crate::grid::WINDOW;

/// Counts reads. Only the part of the region that they touch costs any time.
pub struct Coverage {
    /// Changes in depth until [`settle`](Self::settle), and depths after.
    cells: Vec<[i16; 2]>,
    touched: Option<Range<usize>>,
    thinning: Thinning,
}

impl Coverage {
    pub fn new(region_size: u64) -> Self {
        let cells = vec![[0; 2]; region_size as usize + 1];
        Self { cells, touched: None, thinning: Thinning::default() }
    }

    /// Adds `reads` to the depth of `span`, which may reach outside the region.
    #[inline]
    pub fn add(&mut self, span: Range<i32>, sure: bool, reads: i16) {
        let size = self.cells.len() as i32 - 1;
        let [start, end] = [span.start, span.end].map(|offset| offset.clamp(0, size) as usize);
        self.cells[start][usize::from(!sure)] += reads;
        self.cells[end][usize::from(!sure)] -= reads;
        let touched = self.touched.get_or_insert(start..end);
        *touched = touched.start.min(start)..touched.end.max(end);
    }

    /// Ends the adding of the reads that this `thinning` has left.
    pub fn settle(&mut self, thinning: Thinning) {
        self.thinning = thinning;
        let Some(touched) = self.touched.clone() else { return };
        let mut depth = [0; 2];
        for cell in &mut self.cells[touched.start..=touched.end] {
            depth = [depth[0] + cell[0], depth[1] + cell[1]];
            *cell = depth;
        }
    }

    /// The mean depth over `span` before thinning, once settled. Outside the region it is 0.
    pub fn mean(&self, span: Range<i32>) -> u32 {
        let size = self.cells.len() as i32 - 1;
        let [start, end] = [span.start, span.end].map(|offset| offset.clamp(0, size) as u32);
        let runs = self.thinning.runs(start..end).map(|(run, factor)| {
            let cells = &self.cells[run.start as usize..run.end as usize];
            factor * f64::from(cells.iter().map(total).sum::<u32>())
        });
        (runs.sum::<f64>() / f64::from((end - start).max(1))) as u32
    }

    /// The depth before thinning where nothing is lost: the upper quartile of the positions that
    /// have reads.
    pub fn usual(&self) -> u32 {
        let offsets = self.touched.clone().unwrap_or_default().step_by(64);
        let depths = offsets.map(|it| self.thinning.undo(it as u32, total(&self.cells[it])) as u32);
        let mut depths: Vec<_> = depths.filter(|&depth| depth > 0).collect();
        depths.sort_unstable();
        depths.get(depths.len() * 3 / 4).copied().unwrap_or(0)
    }

    /// The windows of the region that may have reads.
    pub fn windows(&self) -> Range<usize> {
        self.touched.as_ref().map_or(0..0, |span| span.start / WINDOW..span.end.div_ceil(WINDOW))
    }

    /// The depth of sure reads and of unsure ones along `window`, once settled.
    pub fn depths(&self, window: usize, Depths(tracks): &mut Depths) {
        let cells = &self.cells[window * WINDOW..][..WINDOW];
        let any = cells.iter().fold([0; 2], |any, cell| [any[0] | cell[0], any[1] | cell[1]]);
        tracks.iter_mut().for_each(Vec::clear);
        if any[0] != 0 {
            tracks[0].extend(cells.iter().map(|&[sure, _]| sure.max(0) as u16));
        }
        if any[1] != 0 {
            tracks[1].extend(cells.iter().map(|&[_, unsure]| unsure.max(0) as u16));
        }
    }

    /// How far `window` was thinned.
    pub fn thinning(&self, window: usize) -> Thinning {
        self.thinning.within((window * WINDOW) as u32..((window + 1) * WINDOW) as u32)
    }

    /// Makes ready for the next region.
    pub fn clear(&mut self) {
        if let Some(touched) = self.touched.take() {
            self.cells[touched.start..=touched.end].fill([0; 2]);
        }
    }
}

fn total(&[sure, unsure]: &[i16; 2]) -> u32 {
    sure.saturating_add(unsure).max(0) as u32
}
