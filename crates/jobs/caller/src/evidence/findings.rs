//! What a caller found in one sample's region, and its cutting into windows.

use std::{iter::Peekable, ops::Range};

use anyhow::Result;

use super::{Breakpoint, Evidence, Site, Stray, StrayGap, coverage::Coverage, doubt};
use crate::grid::{WINDOW, counted_from};

/// Offsets count from the region's start. What lies in a window without coverage is dropped.
pub struct Findings {
    /// Settled.
    pub coverage: Coverage,
    /// In any order.
    pub sites: Vec<Site>,
    /// By offset.
    pub strays: Vec<Stray>,
    /// By offset.
    pub stray_gaps: Vec<StrayGap>,
    /// Where one chromosome may be unseen. In order, and apart.
    pub doubts: Vec<Range<u32>>,
    /// As [`Evidence::contested`], but they may reach outside the region.
    pub contested: Vec<Range<i32>>,
    /// By offset.
    pub breakpoints: Vec<Breakpoint>,
    /// The arrays of satellite in and around the region. Each covers whole windows.
    pub arrays: Vec<Range<i32>>,
    /// In the genome.
    mitochondrion: Range<u64>,
    evidence: Evidence,
}

impl Findings {
    pub fn new(region_size: u64, mitochondrion: Range<u64>) -> Self {
        let (sites, strays, stray_gaps, doubts, breakpoints, arrays, evidence) = Default::default();
        let coverage = Coverage::new(region_size);
        Self {
            coverage,
            sites,
            strays,
            stray_gaps,
            doubts,
            contested: Vec::new(),
            breakpoints,
            arrays,
            mitochondrion,
            evidence,
        }
    }

    /// The positions, counted from `origin`, at which any [notable](super::heteroplasmy) allele must
    /// get a site.
    pub fn mitochondrion_from(&self, origin: u64) -> Range<i32> {
        counted_from(origin, &self.mitochondrion)
    }

    /// Hands `emit` each window that has reads, with its number, and makes ready for the next region.
    pub fn emit(
        &mut self,
        origin: u64,
        arrivals: &[u32],
        mut emit: impl FnMut(u32, &Evidence) -> Result<()>,
    ) -> Result<()> {
        self.sites.sort_by_key(|site| (site.offset, site.kind));
        self.sites.dedup_by_key(|site| (site.offset, site.kind));
        let mut sites = self.sites.drain(..).peekable();
        let mut strays = self.strays.drain(..).peekable();
        let mut gaps = self.stray_gaps.drain(..).peekable();
        let mut breakpoints = self.breakpoints.drain(..).peekable();
        let evidence = &mut self.evidence;
        for window in self.coverage.windows() {
            evidence.arrivals = arrivals[window];
            evidence.thinning = self.coverage.thinning(window);
            take_window(window, &mut sites, &mut evidence.sites, |site| &mut site.offset);
            take_window(window, &mut strays, &mut evidence.strays, |stray| &mut stray.offset);
            take_window(window, &mut gaps, &mut evidence.stray_gaps, |gap| &mut gap.offset);
            take_window(window, &mut breakpoints, &mut evidence.breakpoints, |it| &mut it.offset);
            let (start, end) = ((window * WINDOW) as u32, ((window + 1) * WINDOW) as u32);
            evidence.is_in_array = self.arrays.iter().any(|it| it.contains(&(start as i32)));
            let doubts = self.doubts.iter().filter(|span| span.start < end && start < span.end);
            let borders = doubts.flat_map(|span| [span.start.max(start), span.end]);
            evidence.doubt_borders = borders.filter(|&it| it < end).map(|it| it - start).collect();
            let within = |it: i32| it.clamp(start as i32, end as i32) as u32 - start;
            let contested = self.contested.iter().map(|it| within(it.start)..within(it.end));
            evidence.contested = contested.filter(|it| !it.is_empty()).collect();
            for index in 0..evidence.sites.len() {
                if evidence.is_doubtful(evidence.sites[index].offset) {
                    let Site { alleles, likelihoods, .. } = &mut evidence.sites[index];
                    doubt::allow_for_unseen_chromosome(alleles.len(), likelihoods);
                }
            }
            self.coverage.depths(window, &mut evidence.depths);
            if !evidence.depths.is_empty() {
                emit((origin / WINDOW as u64) as u32 + window as u32, evidence)?;
            }
        }
        self.coverage.clear();
        self.doubts.clear();
        self.contested.clear();
        Ok(())
    }
}

/// Makes `taken` the next `items` that lie in `window`, with offsets that count from its start.
fn take_window<T>(
    window: usize,
    items: &mut Peekable<impl Iterator<Item = T>>,
    taken: &mut Vec<T>,
    offset: impl Fn(&mut T) -> &mut u32,
) {
    taken.clear();
    let start = (window * WINDOW) as u32;
    while items.peek_mut().is_some_and(|item| *offset(item) < start + WINDOW as u32)
        && let Some(mut item) = items.next()
    {
        if let Some(within) = offset(&mut item).checked_sub(start) {
            *offset(&mut item) = within;
            taken.push(item);
        }
    }
}
