//! A locus that somebody turned out to carry.

use super::{Call, Candidate, Class, Genotypes};
use crate::evidence::Locus;

/// One record of the VCF. Its locus has just the alleles that some genotype has, and on the
/// mitochondrion the heteroplasmic ones.
pub struct Variant {
    pub locus: Locus,
    pub quality: f64,
    pub classes: Vec<(Class, Call)>,
    /// For each sample, its place among the classes.
    pub class_of: Vec<u32>,
    /// The copies of each allele in the genotypes, the reference's first.
    pub copies: Vec<u32>,
}

impl Variant {
    /// Drops the alleles that no sample was given, unless they are among the `minor` ones. It is no
    /// variant if that leaves none.
    pub fn new(candidate: Candidate, genotypes: Genotypes, minor: &[u32]) -> Option<Self> {
        let Candidate { mut locus, classes, class_of } = candidate;
        let mut classes: Vec<_> = classes.into_iter().zip(genotypes.calls).collect();
        let mut copies = vec![0; locus.alleles.len()];
        for (class, call) in &classes {
            call.copies().iter().for_each(|&allele| copies[allele as usize] += class.samples);
        }
        let numbers = 0..copies.len() as u32;
        let is_kept = |old: &u32| *old == 0 || copies[*old as usize] > 0 || minor.contains(old);
        let kept: Vec<_> = numbers.filter(is_kept).collect();
        if kept.len() == 1 {
            return None;
        }
        if kept.len() < copies.len() {
            let number = |old| kept.binary_search(&old).ok().map(|new| new as u32);
            for (class, call) in &mut classes {
                class.reads = class.reads.renumbered(number);
                call.alleles = call.alleles.map(|pair| pair.map(|old| number(old).unwrap_or(0)));
            }
            locus.keep_alleles(&kept);
            copies = kept.iter().map(|&old| copies[old as usize]).collect();
        }
        Some(Self { locus, quality: genotypes.quality, classes, class_of, copies })
    }

    /// Whether any genotype has an alternate allele.
    pub fn has_carriers(&self) -> bool {
        self.copies.iter().skip(1).any(|&copies| copies > 0)
    }

    /// For each alternate allele, whether its length is [imprecise] in every sample that shows it.
    ///
    /// [imprecise]: crate::evidence::Support::is_imprecise
    pub fn imprecise_alleles(&self) -> impl Iterator<Item = bool> {
        (1..self.locus.alleles.len() as u32).map(|number| {
            let supports = self.classes.iter().map(|(class, _)| class.reads.support(number));
            let mut seen = supports.filter(|support| support.known() > 0).peekable();
            seen.peek().is_some() && seen.all(|support| support.is_imprecise)
        })
    }

    /// Whether any sample's genotype is phased.
    pub fn is_phased(&self) -> bool {
        self.classes.iter().any(|(class, call)| call.phase(&class.reads).is_some())
    }

    pub fn of_sample(&self, sample: usize) -> &(Class, Call) {
        &self.classes[self.class_of[sample] as usize]
    }
}
