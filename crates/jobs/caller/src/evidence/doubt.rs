//! What reads can prove where one of the sample's chromosomes may be unseen.

use super::{genotype_index, genotypes};

/// The most decibels by which the reference's homozygote beats a heterozygote. Chromosomes that are
/// lost to the aligner differ from the reference at about one base in ten.
pub const FOR_REFERENCE: u16 = 10;

/// The same for another homozygote. It is more than any prior of the cohort favours a heterozygote
/// by, so the call stays and only its quality falls.
const FOR_ALTERNATE: u16 = 20;

/// Makes each heterozygote nearly as likely as the homozygote of either of its alleles.
///
/// The `likelihoods` are a [`Site`](super::Site)'s with so many `alleles`.
pub fn allow_for_unseen_chromosome(alleles: usize, likelihoods: &mut [u16]) {
    for pair in genotypes(alleles + 1).filter(|[a, b]| a != b) {
        for seen in pair {
            let most = if seen == 0 { FOR_REFERENCE } else { FOR_ALTERNATE };
            let bound = likelihoods[genotype_index([seen, seen])].saturating_add(most);
            let likelihood = &mut likelihoods[genotype_index(pair)];
            *likelihood = bound.min(*likelihood);
        }
    }
}
