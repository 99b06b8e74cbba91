//! Tells whether two samples are one person, from a few hundred numbers for each.
//!
//! KING's kinship coefficient is 1/2 - D / 2H, where D sums the squared differences of two people's
//! genotypes and H counts the heterozygous sites of both. A count sketch of each person's genotypes
//! keeps D to within a tenth, however many sites there are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    allele::Allele,
    evidence::{Evidence, genotype_index, genotypes},
};

/// A sketch of the SNPs that one sample's own reads prove.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Each allele adds its copies to one bucket, or takes them away.
    buckets: BTreeMap<u8, i32>,
    heterozygous: u64,
}

/// A finished fingerprint, laid out to be compared with many others.
pub struct Sketch {
    buckets: [i32; 256],
    pub heterozygous: u64,
}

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
                *self.buckets.entry(hash as u8).or_default() +=
                    if hash & 256 == 0 { 1 } else { -1 };
                self.heterozygous += u64::from(pair[0] != pair[1]);
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (bucket, sum) in other.buckets {
            *self.buckets.entry(bucket).or_default() += sum;
        }
        self.heterozygous += other.heterozygous;
    }

    pub fn sketch(&self) -> Sketch {
        let mut buckets = [0; 256];
        self.buckets.iter().for_each(|(&bucket, &sum)| buckets[usize::from(bucket)] = sum);
        Sketch { buckets, heterozygous: self.heterozygous }
    }
}

impl Sketch {
    /// 0.5 for one person, 0.25 for a parent and child, and about 0 for strangers.
    pub fn kinship(&self, other: &Self) -> f64 {
        let differences = self.buckets.iter().zip(&other.buckets).map(|(a, b)| i64::from(a - b));
        let distance: i64 = differences.map(|difference| difference * difference).sum();
        0.5 - distance as f64 / (2 * (self.heterozygous + other.heterozygous)).max(1) as f64
    }
}
