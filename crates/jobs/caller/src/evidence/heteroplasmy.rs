//! Which alleles of the mitochondrion get a record although no genotype has them.
//!
//! A cell has many copies of it, so an allele may have any share of the reads.

use super::{Observation, Site, genotype_index};

/// The depth to which its piles are thinned.
pub const DEPTH_LIMIT: u32 = 5000;

/// Whether an allele that so many `reads` of `all` show is to be reported.
///
/// Every allele in 2% of a sample's reads is, if they are four. Thinning may leave such a one less than
/// its share, but it leaves under 1.25% only once in 30,000 times.
pub fn is_notable(reads: u32, all: u32) -> bool {
    let one_in = if 5 * all > 4 * DEPTH_LIMIT { 80 } else { 50 };
    (reads >= 2 && 20 * reads >= all) || (reads >= 4 && one_in * reads >= all)
}

impl Site {
    /// A mitochondrial genotype is the commonest allele. Where the reads are mixed, that need not be the one
    /// that explains the others' reads best, as slips or errors.
    pub fn favouring_commonest_allele(self) -> Self {
        let reads = |index: usize| self.alleles[index].1.reads;
        let all = 0..self.alleles.len();
        let likeliest = all.clone().min_by_key(|&it| self.likelihoods[genotype_index([it; 2])]);
        match likeliest.map(reads) < all.map(reads).max() {
            true => self.weighed_by_counts(),
            false => self,
        }
    }

    /// The indexes of its alternate alleles that are [notable](is_notable).
    pub fn notable_alleles(&self) -> impl Iterator<Item = usize> {
        let all = self.reads();
        // A gVCF's genotype is all that counts of it.
        let weighed = if self.stated.is_none() { self.alleles.len() } else { 0 };
        (1..weighed).filter(move |&index| is_notable(self.alleles[index].1.reads, all))
    }
}

impl Observation {
    /// The numbers of its alternate alleles that are [notable](is_notable).
    pub fn notable_alleles(&self) -> impl Iterator<Item = u32> {
        let alternates = self.alleles.iter().skip(1).filter(|_| self.stated.is_none());
        let all = self.reads();
        alternates.filter(move |(_, it)| is_notable(it.reads, all)).map(|&(number, _)| number)
    }
}
