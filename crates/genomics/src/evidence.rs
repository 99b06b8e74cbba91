//! What one sample's reads say about one window: all that is saved of them.
//!
//! Nobody knows yet where the other samples vary, so it must answer for any position. It has the
//! exact depth everywhere, every mismatch, and likelihoods wherever this sample may carry a variant.

mod bits;
mod codec;
mod findings;
mod observation;
mod site;
pub mod weight;

pub use self::{
    findings::Findings,
    observation::{Locus, Observation},
    site::{Site, Support, genotype_index, genotypes},
    weight::Weight,
};
use crate::{
    allele::{Allele, Kind},
    grid::WINDOW,
};

/// One sample's evidence for one window. Offsets count from the window's start, and ascend.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    pub sample: u32,
    /// The reads that start here, with duplicates and before thinning.
    pub arrivals: u32,
    pub sites: Vec<Site>,
    pub strays: Vec<Stray>,
    pub stray_gaps: Vec<StrayGap>,
    /// Of the reads that are surely placed, and of the others.
    pub depth: [Vec<Step>; 2],
}

/// A mismatch in one read, which looks like an error unless another sample has the allele.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stray {
    pub offset: u32,
    pub base: u8,
    /// Saved to the nearest 4.
    pub quality: u8,
}

/// A gap in too few reads to be more than a slip, unless another sample has the allele.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StrayGap {
    /// Of its anchor.
    pub offset: u32,
    /// The bases that it adds, or less those that it removes.
    pub change: i32,
    pub reads: u32,
    /// How seldom a read has it by error, as a Phred score. At most 63 is saved.
    pub quality: u8,
}

/// The depth from `offset` up to the next step. Before the first it is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Step {
    pub offset: u16,
    pub depth: u16,
}

/// The reads over one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Depth {
    pub sure: u32,
    pub unsure: u32,
}

impl Evidence {
    /// The alleles that this sample may carry, each with the decibels that speak for it.
    pub fn suggestions(&self) -> impl Iterator<Item = (&Site, &Allele, u32)> {
        self.sites.iter().flat_map(|site| {
            site.alleles.iter().enumerate().skip(1).filter_map(move |(index, (allele, _))| {
                let decibels = site.evidence_for(index);
                (decibels > 0).then_some((site, allele, decibels as u32))
            })
        })
    }

    /// The site at `offset`, if the reads were weighed there.
    pub fn site(&self, offset: u32, kind: Kind) -> Option<&Site> {
        let found =
            self.sites.binary_search_by_key(&(offset, kind), |site| (site.offset, site.kind));
        found.ok().map(|index| &self.sites[index])
    }

    /// The mismatches at `offset`, where the reads were not weighed.
    pub fn strays_at(&self, offset: u32) -> impl Iterator<Item = &Stray> {
        let first = self.strays.partition_point(|stray| stray.offset < offset);
        self.strays[first..].iter().take_while(move |stray| stray.offset == offset)
    }

    /// The reads over `offset`.
    pub fn depth_at(&self, offset: u32) -> Depth {
        let [sure, unsure] = self.depth.each_ref().map(|steps| {
            let passed = steps.partition_point(|step| u32::from(step.offset) <= offset);
            steps[..passed].last().map_or(0, |step| step.depth.into())
        });
        Depth { sure, unsure }
    }

    /// Those of them that also cover the next `reach` positions, as far as the steps can tell.
    fn depth_across(&self, offset: u32, reach: u32) -> Depth {
        let [sure, unsure] = self.depth.each_ref().map(|steps| {
            let (passed, later) =
                steps.split_at(steps.partition_point(|step| u32::from(step.offset) <= offset));
            let mut depth = passed.last().map_or(0, |step| step.depth);
            let mut crossing = u32::from(depth);
            for step in later.iter().take_while(|step| u32::from(step.offset) <= offset + reach) {
                crossing = crossing.saturating_sub(depth.saturating_sub(step.depth).into());
                depth = step.depth;
            }
            // Where the window ends, about one read in a hundred is taken to end at each position.
            let unseen = (offset + reach + 1).saturating_sub(WINDOW as u32).min(100);
            crossing - crossing * unseen / 100
        });
        Depth { sure, unsure }
    }
}
