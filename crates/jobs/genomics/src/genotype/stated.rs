//! Genotypes that come from a gVCF stay as they are, whatever the model makes of the cohort.

use super::{Call, Candidate, Class, Genotypes, heteroplasmy::non_carrier};
use crate::{evidence::Stated, study::Ploidy};

/// Blocks differ in quality as well as in depth, so they make as many classes as so many carriers would.
pub const KINDS_OF_BLOCK: usize = 1024;

impl Class {
    /// Its genotype, if a gVCF has settled that. It has the ploidy of the sample's sex, unless that would lose an allele
    /// or make one up. A woman has none on Y, where her calls come from mismapped reads.
    pub fn stated_call(&self) -> Option<Call> {
        let Stated { alleles, is_haploid, quality } = self.reads.stated?;
        let Some([low, high]) = alleles else { return Some(Call::missing(self.ploidy)) };
        let ploidy = match self.ploidy {
            Ploidy::Absent => return Some(Call::missing(self.ploidy)),
            Ploidy::Haploid if low == high => Ploidy::Haploid,
            _ if is_haploid => Ploidy::Haploid,
            _ => Ploidy::Diploid,
        };
        Some(Call { ploidy, alleles, quality })
    }

    /// Whether a gVCF gives it an alternate allele.
    pub fn is_stated_carrier(&self) -> bool {
        self.ploidy != Ploidy::Absent && self.reads.stated.is_some_and(|it| it.is_carrier())
    }
}

/// Puts the stated genotypes of a `candidate` in the place of those that the model has `settled`, if it has found a variant.
pub fn overrule(candidate: &Candidate, settled: Option<Genotypes>) -> Option<Genotypes> {
    let classes = &candidate.classes;
    let carriers = classes.iter().filter(|it| it.is_stated_carrier());
    let against_reference = |it: &Class| f64::from(it.reads.likelihoods[0]) * f64::from(it.samples);
    let quality = carriers.map(against_reference).reduce(|a, b| a + b);
    let Some(mut settled) = settled else {
        return Some(Genotypes {
            quality: quality?,
            calls: classes.iter().map(non_carrier).collect(),
        });
    };
    for (call, class) in settled.calls.iter_mut().zip(classes) {
        *call = class.stated_call().unwrap_or(*call);
    }
    Some(Genotypes {
        quality: quality.map_or(settled.quality, |it| it.max(settled.quality)),
        ..settled
    })
}
