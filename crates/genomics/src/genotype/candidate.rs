//! Every sample's reads at one site.

use super::{Call, Variant, model};
use crate::{
    Caller,
    allele::{Allele, Kind},
    evidence::{Evidence, Site, Support},
};

pub struct Candidate {
    offset: u32,
    kind: Kind,
    /// The reference's first.
    alleles: Vec<Allele>,
    /// For each sample in turn, one for each allele.
    supports: Vec<Support>,
    /// Depths, and genotypes where bcftools gave them.
    calls: Vec<Call>,
    /// The best of bcftools' qualities.
    quality: u32,
}

impl Candidate {
    pub fn new(offset: u32, kind: Kind, mut alleles: Vec<Allele>, samples: usize) -> Self {
        alleles.insert(0, Allele::Reference);
        let supports = vec![Support::default(); samples * alleles.len()];
        Self { offset, kind, alleles, supports, calls: vec![Call::default(); samples], quality: 0 }
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.supports[..]) + size_of_val(&self.calls[..])
    }

    /// Takes what one sample has to say.
    pub fn add(&mut self, evidence: &Evidence) {
        match evidence.site(self.offset, self.kind) {
            Some(site) => self.add_weighed(evidence.sample as usize, site),
            None => self.add_unweighed(evidence),
        }
    }

    /// Genotypes every sample. It is no variant if none turns out to carry it.
    pub fn call(mut self, caller: Caller) -> Option<Variant> {
        let width = self.alleles.len();
        let quality = match caller {
            Caller::Builtin => model::call(&self.supports, self.kind, &mut self.calls)?,
            Caller::Bcftools => {
                let samples = self.calls.iter_mut().zip(self.supports.chunks(width));
                for (call, supports) in samples.filter(|(call, _)| call.depth > 0) {
                    if call.alleles.is_none() {
                        (call.alleles, call.quality) =
                            (Some([0, 0]), model::reference_quality(supports));
                    }
                }
                self.quality.into()
            }
        };

        let is_carried = |allele: &usize| {
            self.calls.iter().any(|call| call.alleles.is_some_and(|pair| pair.contains(allele)))
        };
        let kept: Vec<usize> = [0].into_iter().chain((1..width).filter(is_carried)).collect();
        for allele in self.calls.iter_mut().flat_map(|call| call.alleles.iter_mut().flatten()) {
            *allele = kept.partition_point(|other| other < allele);
        }
        let depths = self.supports.chunks(width).flat_map(|all| kept.iter().map(|&a| all[a].reads));
        (kept.len() > 1).then(|| Variant {
            offset: self.offset,
            alternates: kept[1..].iter().map(|&allele| self.alleles[allele].clone()).collect(),
            quality,
            allele_depths: depths.collect(),
            calls: self.calls,
        })
    }

    fn add_weighed(&mut self, sample: usize, site: &Site) {
        for (allele, support) in &site.alleles {
            self.count(sample, allele, *support);
        }
        if let Some(verdict) = site.verdict {
            let mut alleles = verdict.alleles.map(|index| {
                let allele = site.alleles.get(index as usize);
                allele.and_then(|(allele, _)| self.number(allele)).unwrap_or(0)
            });
            alleles.sort_unstable();
            let call = &mut self.calls[sample];
            (call.alleles, call.quality) = (Some(alleles), verdict.genotype_quality);
            self.quality = self.quality.max(verdict.site_quality);
        }
    }

    /// Every read that is not a stray shows the reference.
    fn add_unweighed(&mut self, evidence: &Evidence) {
        let (sample, depth) = (evidence.sample as usize, evidence.depth_at(self.offset));
        if self.kind == Kind::Snp {
            for stray in evidence.strays_at(self.offset) {
                self.count(sample, &Allele::Base(stray.base), Support::of(1, stray.quality));
            }
        }
        let matching = (depth.sure + depth.unsure).saturating_sub(self.calls[sample].depth);
        let unsure = depth.unsure.min(matching);
        self.count(sample, &Allele::Reference, Support::of(matching - unsure, USUAL_QUALITY));
        self.count(sample, &Allele::Reference, Support::of(unsure, UNSURE_QUALITY));
    }

    fn count(&mut self, sample: usize, allele: &Allele, support: Support) {
        self.calls[sample].depth += support.reads;
        if let Some(number) = self.number(allele) {
            self.supports[sample * self.alleles.len() + number] += support;
        }
    }

    fn number(&self, allele: &Allele) -> Option<usize> {
        self.alleles.iter().position(|known| known == allele)
    }
}

/// Nearly any quality would do: a good read tells `0/0` from `0/1` by 3 decibels and no more.
const USUAL_QUALITY: u8 = 25;
const UNSURE_QUALITY: u8 = 2;
