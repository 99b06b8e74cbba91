//! Which alleles of the mitochondrion get a record although no genotype has them.
//!
//! A cell has many copies of it, so an allele may have any share of the reads.

use super::{Observation, Site};

/// Whether an allele that so many `reads` of `all` show is to be reported.
///
/// Every allele in 5% of a sample's reads is. Thinning may leave such a one less than its share, but
/// in a pile of 250 it leaves under 2% only once in 200 times.
pub fn is_notable(reads: u32, all: u32) -> bool {
    (reads >= 2 && 20 * reads >= all) || (reads >= 4 && 50 * reads >= all)
}

impl Site {
    /// The indexes of its alternate alleles that are [notable](is_notable).
    pub fn notable_alleles(&self) -> impl Iterator<Item = usize> {
        let all = self.reads();
        (1..self.alleles.len()).filter(move |&index| is_notable(self.alleles[index].1.reads, all))
    }
}

impl Observation {
    /// The numbers of its alternate alleles that are [notable](is_notable).
    pub fn notable_alleles(&self) -> impl Iterator<Item = u32> {
        let (alternates, all) = (self.alleles.iter().skip(1), self.reads());
        alternates.filter(move |(_, it)| is_notable(it.reads, all)).map(|&(number, _)| number)
    }
}
