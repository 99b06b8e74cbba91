//! What a caller found in one sample's region, and its cutting into windows.

use anyhow::Result;

use super::{Evidence, Site, Stray};
use crate::{coverage::Coverage, grid::WINDOW};

/// Offsets count from the region's start, and lie where there is coverage.
pub struct Findings {
    /// Settled.
    pub coverage: Coverage,
    /// In any order.
    pub sites: Vec<Site>,
    /// By offset.
    pub strays: Vec<Stray>,
    evidence: Evidence,
}

impl Findings {
    pub fn new(region_size: u64) -> Self {
        let (sites, strays, evidence) = Default::default();
        Self { coverage: Coverage::new(region_size), sites, strays, evidence }
    }

    /// Hands `emit` each window that has reads, with its number, and makes ready for the next region.
    pub fn emit(
        &mut self,
        sample: u32,
        origin: u64,
        arrivals: &[u32],
        mut emit: impl FnMut(u32, &Evidence) -> Result<()>,
    ) -> Result<()> {
        self.sites.sort_by_key(|site| (site.offset, site.kind));
        self.sites.dedup_by_key(|site| (site.offset, site.kind));
        let mut sites = self.sites.drain(..).peekable();
        let mut strays = self.strays.drain(..).peekable();
        let evidence = &mut self.evidence;
        for window in self.coverage.windows() {
            let (size, end) = (WINDOW as u32, ((window + 1) * WINDOW) as u32);
            (evidence.sample, evidence.arrivals) = (sample, arrivals[window]);
            evidence.sites.clear();
            while let Some(site) = sites.next_if(|site| site.offset < end) {
                evidence.sites.push(Site { offset: site.offset % size, ..site });
            }
            evidence.strays.clear();
            while let Some(stray) = strays.next_if(|stray| stray.offset < end) {
                evidence.strays.push(Stray { offset: stray.offset % size, ..stray });
            }
            self.coverage.steps(window, &mut evidence.depth);
            if evidence.depth.iter().any(|steps| !steps.is_empty()) {
                emit((origin / WINDOW as u64) as u32 + window as u32, evidence)?;
            }
        }
        self.coverage.clear();
        Ok(())
    }
}
