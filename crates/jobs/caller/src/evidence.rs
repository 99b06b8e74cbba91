//! What one sample's reads say about one window: all that is saved of them.
//!
//! Nobody knows yet where the other samples vary, so it must answer for any position. It has the
//! exact depth everywhere, every mismatch, and likelihoods wherever this sample may carry a variant.

mod codec;
mod coverage;
mod depths;
pub mod doubt;
mod findings;
pub mod heteroplasmy;
mod imbalance;
mod observation;
mod site;
mod stated;
mod thinning;
mod unknown_bases;
pub mod weight;

use std::ops::Range;

pub use self::{
    coverage::{Coverage, accumulate},
    depths::{Depth, Depths},
    findings::Findings,
    observation::{Locus, NOT_PLAIN, Observation, Plain},
    site::{Phase, Sighting, Site, Support, are_unanimous, genotype_index, genotypes},
    stated::{
        Band, Changes, DECIBELS_A_READ, MOST_STATED_READS, OVERHANG, PROBES, Stated, Statement,
    },
    thinning::Thinning,
    weight::{Weight, in_16_bits},
};
use crate::{
    allele::{Allele, Kind},
    grid::WINDOW,
};

/// One sample's evidence for one window. Offsets count from the window's start, and ascend.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// The reads that start here, with duplicates and before thinning.
    pub arrivals: u32,
    /// All other counts of reads are of those that this left.
    pub thinning: Thinning,
    pub sites: Vec<Site>,
    pub strays: Vec<Stray>,
    pub stray_gaps: Vec<StrayGap>,
    pub depths: Depths,
    /// The offsets at which stretches start and end, in turn, where one chromosome may be unseen.
    /// The last may run on to the window's end. The sites' likelihoods allow for this already.
    pub doubt_borders: Vec<u32>,
    /// Where a copy that lies elsewhere in the sample's genome may have given reads, which cannot be told from
    /// the others. Its differences would look like heterozygotes.
    pub contested: Vec<Range<u32>>,
    pub breakpoints: Vec<Breakpoint>,
    /// Whether it lies in an array of satellite. Its reads then give a depth, and show no allele.
    pub is_in_array: bool,
    /// It has one if it comes from a gVCF. It then has only sites, contested stretches, and the depths that follow from this.
    pub statement: Option<Statement>,
}

/// A place at which several fragments leave the reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Breakpoint {
    pub offset: u32,
    /// Whether they lie after it, so that the number of copies may rise here. Otherwise it may fall.
    pub rises: bool,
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

impl Evidence {
    /// The alleles that this sample may carry, each with the decibels that speak for it.
    pub fn suggestions(&self) -> impl Iterator<Item = (&Site, &Allele, u32)> {
        let weighed = self.sites.iter().filter(|site| site.stated.is_none());
        self.stated_suggestions().chain(weighed.flat_map(|site| {
            // Two alleles may explain the reads about as well. That is no reason to look at neither.
            let strongest = (1..site.alleles.len()).max_by_key(|&index| site.evidence_for(index));
            site.alleles.iter().enumerate().skip(1).filter_map(move |(index, (allele, _))| {
                let decibels = site.evidence_for(index);
                let is_best = Some(index) == strongest && decibels >= 0;
                let decibels = match strongest {
                    _ if is_best => site.likelihoods[0].into(),
                    Some(first) if site.kind == Kind::Indel => {
                        decibels.max(site.evidence_beside(first, index))
                    }
                    _ => decibels,
                };
                (decibels > 0).then_some((site, allele, decibels as u32))
            })
        }))
    }

    /// The site at `offset`, if the reads were weighed there.
    pub fn site(&self, offset: u32, kind: Kind) -> Option<&Site> {
        let found =
            self.sites.binary_search_by_key(&(offset, kind), |site| (site.offset, site.kind));
        found.ok().map(|index| &self.sites[index])
    }

    /// The sites at `offset`: none, one, or one of each kind.
    pub fn sites_at(&self, offset: u32) -> &[Site] {
        let later = &self.sites[self.sites.partition_point(|site| site.offset < offset)..];
        &later[..later.partition_point(|site| site.offset == offset)]
    }

    /// The mismatches at `offset`, where the reads were not weighed.
    pub fn strays_at(&self, offset: u32) -> impl Iterator<Item = &Stray> {
        let first = self.strays.partition_point(|stray| stray.offset < offset);
        self.strays[first..].iter().take_while(move |stray| stray.offset == offset)
    }

    /// Whether one of the sample's chromosomes may be unseen at `offset`.
    pub fn is_doubtful(&self, offset: u32) -> bool {
        self.doubt_borders.partition_point(|&border| border <= offset) % 2 == 1
    }

    pub fn is_contested(&self, offset: u32) -> bool {
        self.contested.iter().any(|it| it.contains(&offset))
    }

    /// The stretches that are doubtful, contested or in an array, in order and apart.
    pub fn unsure(&self) -> impl Iterator<Item = Range<u32>> {
        let doubts = self.doubt_borders.chunks(2);
        let doubts = doubts.map(|it| it[0]..it.get(1).copied().unwrap_or(WINDOW as u32));
        let array = self.is_in_array.then_some(0..WINDOW as u32);
        let mut all = Vec::from_iter(doubts.chain(self.contested.iter().cloned()).chain(array));
        all.sort_by_key(|it| it.start);
        all.into_iter().scan(0, |done, Range { start, end }| {
            let new = start.max(*done)..end.max(*done);
            *done = new.end;
            Some(new)
        })
    }

    /// The reads that were over `offset` before thinning.
    pub fn full_depth_at(&self, offset: u32) -> f64 {
        let Depth { sure, unsure } = self.depths.at(offset);
        self.thinning.undo(offset, sure + unsure)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn doubt_between_two_alleles_does_not_weaken_what_speaks_against_the_reference() {
        let alleles = [Allele::Reference, Allele::Deletion(2), Allele::Deletion(4)];
        let alleles = alleles.map(|allele| (allele, Support::default(), Weight::default()));
        let mut site = Site::from_weights(0, Kind::Indel, alleles.into_iter());
        site.likelihoods[..6].copy_from_slice(&[570, 0, 300, 5, 300, 300]);
        let evidence = Evidence { sites: vec![site], ..Evidence::default() };
        let suggested: Vec<_> = evidence.suggestions().map(|it| (it.1.change(), it.2)).collect();
        assert_eq!(suggested, [(-2, 570)]);
    }
}
