//! A locus that somebody turned out to carry.

use super::{Call, Candidate, Genotypes};
use crate::evidence::{Locus, Observation};

/// One record of the VCF. Its locus has just the alleles that some genotype has.
pub struct Variant {
    pub locus: Locus,
    pub quality: f64,
    /// These two have one for each sample.
    pub observations: Vec<Observation>,
    pub calls: Vec<Call>,
    /// The copies of each allele in the genotypes, the reference's first.
    pub copies: Vec<u32>,
}

impl Variant {
    /// Drops the alleles that no sample was given. It is no variant if that leaves none.
    pub fn new(candidate: Candidate, genotypes: Genotypes) -> Option<Self> {
        let Candidate { mut locus, mut observations } = candidate;
        let Genotypes { quality, mut calls } = genotypes;
        let mut copies = vec![0; locus.alleles.len()];
        calls.iter().flat_map(Call::copies).for_each(|&allele| copies[allele as usize] += 1);
        let numbers = 0..copies.len() as u32;
        let kept: Vec<_> = numbers.filter(|&old| old == 0 || copies[old as usize] > 0).collect();
        if kept.len() == 1 {
            return None;
        }
        if kept.len() < copies.len() {
            let number = |old| kept.binary_search(&old).ok().map(|new| new as u32);
            for (observation, call) in observations.iter_mut().zip(&mut calls) {
                *observation = observation.renumbered(number);
                call.alleles = call.alleles.map(|pair| pair.map(|old| number(old).unwrap_or(0)));
            }
            locus.alleles = kept.iter().map(|&old| locus.alleles[old as usize].clone()).collect();
            copies = kept.iter().map(|&old| copies[old as usize]).collect();
        }
        Some(Self { locus, quality, observations, calls, copies })
    }

    pub fn samples(&self) -> impl Iterator<Item = (&Observation, &Call)> + Clone {
        self.observations.iter().zip(&self.calls)
    }
}
