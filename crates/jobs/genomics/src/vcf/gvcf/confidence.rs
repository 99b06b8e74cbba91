//! How surely each position of a window has only the reference's allele.

use std::{ops::Range, sync::LazyLock};

use crate::{
    allele::{Allele, BASES, Kind},
    evidence::{Depth, Evidence, Locus, Weight, doubt, genotypes},
    grid::WINDOW,
};

/// That of one position.
#[derive(Clone, Copy, Default)]
pub struct Confidence {
    pub depth: u32,
    /// The decibels against the likeliest genotype with one other allele, and with two.
    pub against: [u32; 2],
}

/// The same for a whole window, with an array for each figure so that vectors can work on them.
pub struct Confidences {
    pub depths: [u32; WINDOW],
    pub against: [[u32; WINDOW]; 2],
}

static ANY_SNP: LazyLock<Locus> = LazyLock::new(|| {
    let alleles = [Allele::Reference].into_iter().chain(BASES.map(Allele::Base)).collect();
    Locus::new(0, Kind::Snp, alleles, Vec::new())
});

impl Confidence {
    /// Where some read does not show the reference.
    pub fn at(evidence: &Evidence, offset: u32) -> Self {
        let reads = evidence.observe(offset, &ANY_SNP);
        let mut least = Self::of_table(reads.depth, reads.alleles.len(), &reads.likelihoods);
        if let Some(site) = evidence.site(offset, Kind::Indel) {
            least = least.min(Self::of_table(reads.depth, site.alleles.len(), &site.likelihoods));
        }
        least
    }

    /// Where the molecules `may_differ`, a haploid genotype is no surer than a diploid one would be.
    pub fn allowing_for_mixture(mut self, may_differ: bool) -> Self {
        if may_differ {
            self.against[1] = self.against[0];
        }
        self
    }

    fn of_table(depth: u32, alleles: usize, likelihoods: &[u16]) -> Self {
        let mut against = [u32::MAX; 2];
        for ([low, _], &likelihood) in genotypes(alleles + 1).zip(likelihoods).skip(1) {
            let least = &mut against[usize::from(low > 0)];
            *least = u32::from(likelihood.saturating_sub(likelihoods[0])).min(*least);
        }
        Self { depth, against }
    }

    #[inline(always)]
    pub fn min(self, other: Self) -> Self {
        let against = [0, 1].map(|index| self.against[index].min(other.against[index]));
        Self { depth: self.depth.min(other.depth), against }
    }
}

impl Confidences {
    pub fn new() -> Box<Self> {
        Box::new(Self { depths: [0; WINDOW], against: [[0; WINDOW]; 2] })
    }

    /// Takes every read of a window to show the reference.
    #[inline(always)]
    pub fn load(&mut self, evidence: &Evidence) {
        let [sure, unsure] = evidence.depths.within(0..WINDOW as u32);
        let [a, b] = [(1, 0), (0, 1)].map(|(sure, unsure)| Depth { sure, unsure }.weight());
        let units =
            [[a.two_copies - a.one_copy, b.two_copies - b.one_copy], [a.two_copies, b.two_copies]];
        for (offset, (&sure, &unsure)) in (0..WINDOW).zip(sure.iter().zip(unsure)) {
            let (sure, unsure) = (u32::from(sure), u32::from(unsure));
            let decibels =
                |[a, b]: [u32; 2]| (sure * a + unsure * b + Weight::DECIBEL / 2) / Weight::DECIBEL;
            let against = [decibels(units[0]), decibels(units[1])];
            self.set(offset, Confidence { depth: sure + unsure, against });
        }
    }

    /// Allows for a chromosome's being unseen at `offset`.
    pub fn doubt(&mut self, offset: usize, is_mitochondrial: bool) {
        let mut confidence = self.get(offset);
        confidence.against[0] = confidence.against[0].min(doubt::FOR_REFERENCE.into());
        self.set(offset, confidence.allowing_for_mixture(is_mitochondrial));
    }

    /// Claims nothing about these offsets.
    pub fn disown(&mut self, Range { start, end }: &Range<u32>) {
        self.against.iter_mut().for_each(|it| it[*start as usize..*end as usize].fill(0));
    }

    #[inline(always)]
    pub fn get(&self, offset: usize) -> Confidence {
        Confidence {
            depth: self.depths[offset],
            against: [self.against[0][offset], self.against[1][offset]],
        }
    }

    #[inline(always)]
    pub fn set(&mut self, offset: usize, Confidence { depth, against }: Confidence) {
        self.depths[offset] = depth;
        [self.against[0][offset], self.against[1][offset]] = against;
    }

    /// The least of each figure over some offsets, and the sum of their depths.
    #[inline(always)]
    pub fn summarise(&self, Range { start, end }: Range<usize>) -> (Confidence, u32) {
        const LANES: usize = 16;
        let (mut least, mut bases) = (self.get(start), 0);
        // Whole vectors are taken and masked, since most spans fit in one, and its end would be mispredicted.
        for from in (start..end).step_by(LANES) {
            let first = from.min(WINDOW - LANES);
            let (skipped, length) = ((from - first) as u32, (end - from) as u32);
            let mut masks = [0; LANES];
            for (lane, mask) in (0u32..).zip(&mut masks) {
                *mask = if lane.wrapping_sub(skipped) < length { 0 } else { u32::MAX };
            }
            let lowest = |all: &[u32; WINDOW]| {
                (0..LANES).fold(u32::MAX, |it, lane| it.min(all[first + lane] | masks[lane]))
            };
            let against = [lowest(&self.against[0]), lowest(&self.against[1])];
            least = least.min(Confidence { depth: lowest(&self.depths), against });
            bases += (0..LANES).map(|lane| self.depths[first + lane] & !masks[lane]).sum::<u32>();
        }
        (least, bases)
    }
}
