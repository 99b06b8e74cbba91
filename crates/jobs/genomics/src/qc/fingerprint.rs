//! Tells whether two samples are one person, from a few hundred numbers for each.
//!
//! KING's kinship coefficient is 1/2 - D / 2H, where D sums the squared differences of two people's
//! genotypes and H counts the heterozygous sites of both. A count sketch of each person's genotypes
//! keeps D to within a tenth, however many sites there are.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    allele::Allele,
    evidence::{Evidence, genotype_index, genotypes},
};

/// A sketch of the SNPs that one sample's own reads prove.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Each allele adds its copies to one bucket, or takes them away. They are all there or, before
    /// the first SNP, none. Only their differences count, which are small, so they may wrap around.
    buckets: Vec<i16>,
    pub heterozygous: u64,
}

const BUCKETS: usize = 256;

/// The decibels by which a genotype must beat `0/0`.
const PROOF: u16 = 40;

impl Fingerprint {
    pub fn add(&mut self, origin: u64, evidence: &Evidence) {
        for site in evidence.sites.iter().filter(|site| site.likelihoods[0] >= PROOF) {
            let likelihood = |&pair: &[usize; 2]| site.likelihoods[genotype_index(pair)];
            let pair = genotypes(site.alleles.len()).min_by_key(likelihood).unwrap_or_default();
            for (allele, _) in pair.map(|index| &site.alleles[index]) {
                let &Allele::Base(base) = allele else { continue };
                let name = (origin + u64::from(site.offset)) << 8 | u64::from(base);
                let hash = xxh3_64(&name.to_le_bytes());
                self.add_to(hash as usize % BUCKETS, if hash >> 63 == 0 { 1 } else { -1 });
                self.heterozygous += u64::from(pair[0] != pair[1]);
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        other.buckets.into_iter().enumerate().for_each(|(bucket, sum)| self.add_to(bucket, sum));
        self.heterozygous += other.heterozygous;
    }

    /// 0.5 for one person, 0.25 for a parent and child, and about 0 for strangers.
    pub fn kinship(&self, other: &Self) -> f64 {
        let differences = self.buckets.iter().zip(&other.buckets).map(|(a, b)| a.wrapping_sub(*b));
        let distance: u64 = differences.map(|it| u64::from(i32::from(it).pow(2) as u32)).sum();
        0.5 - distance as f64 / (2 * (self.heterozygous + other.heterozygous)).max(1) as f64
    }

    fn add_to(&mut self, bucket: usize, amount: i16) {
        self.buckets.resize(BUCKETS, 0);
        let sum = &mut self.buckets[bucket % BUCKETS];
        *sum = sum.wrapping_add(amount);
    }
}
