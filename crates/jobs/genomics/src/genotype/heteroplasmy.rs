//! Records for the mitochondrion's [notable](crate::evidence::heteroplasmy) alleles.
//!
//! A sample's genotype there is its commonest allele. The others show in its depths.

use super::{Call, Candidate, Class, Genotypes, Variant};
use crate::{allele::Allele, evidence::Site};

/// More decibels than the prior of any allele is against it.
const SURE: u32 = 100;

/// As [`Evidence::suggestions`](crate::evidence::Evidence::suggestions), for the notable alleles.
pub fn suggestions(site: &Site) -> impl Iterator<Item = (&Site, &Allele, u32)> {
    site.notable_alleles().map(move |index| (site, &site.alleles[index].0, SURE))
}

/// The variant of a mitochondrial candidate. It has no `genotypes` if the model found no carrier.
pub fn variant(candidate: Candidate, genotypes: Option<Genotypes>) -> Variant {
    let mut genotypes = genotypes.unwrap_or_else(|| Genotypes {
        quality: 0.0,
        calls: candidate.classes.iter().map(non_carrier).collect(),
    });
    let mut notable = Vec::new();
    let calls = candidate.classes.iter().zip(&mut genotypes.calls);
    for (class, call) in calls.filter(|(_, call)| call.alleles.is_some()) {
        for number in class.reads.notable_alleles() {
            notable.push(number);
            // Its reads deny that it has only the reference's allele.
            if !call.is_carrier() {
                call.quality = 0;
            }
        }
    }
    Variant::new(candidate, genotypes, notable)
}

/// The genotype of a class at a locus where the model has found no variant.
pub fn non_carrier(class @ Class { reads, ploidy, .. }: &Class) -> Call {
    if let Some(call) = class.stated_call() {
        return call;
    }
    // Where the commoner molecule lacks the site, all its reads may show the rarer one's allele.
    if reads.support(0).reads == 0 && reads.notable_alleles().next().is_none() {
        return Call::missing(*ploidy);
    }
    let rivals = (1..=reads.alleles.len()).map(|index| reads.local_likelihood([index; 2]));
    let margin = rivals.min().unwrap_or(0).saturating_sub(reads.local_likelihood([0; 2]));
    let quality = margin.min(Call::BEST_QUALITY.into()) as u8;
    Call { ploidy: *ploidy, alleles: Some([0; 2]), quality }
}
