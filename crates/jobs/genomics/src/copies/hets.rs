//! What a sample's heterozygous SNPs say of its copies.
//!
//! A library may have half or one and a half times its usual depth over a stretch for no reason of the genome's.
//! But one copy has no heterozygotes, and three have theirs in a third of the reads.

use serde::{Deserialize, Serialize};

use super::BIN;
use crate::{
    allele::Kind,
    evidence::{Evidence, Site, genotype_index},
};

/// The copies that a diploid stretch may seem to have by a bias in its depth, and that SNPs can refute.
pub const REFUTABLE: [u8; 2] = [1, 3];

/// The sure heterozygotes of one window. Only the best counts against a loss, since stray reads bring several.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Hets {
    /// The log odds against one copy and some stray reads, in [`UNITS`].
    against_one: u8,
    /// The log odds that their reads come from three copies and not from two, in [`UNITS`].
    for_three: i8,
}

const UNITS: f64 = 8.0;

/// The decibels by which a sure heterozygote beats either homozygote.
const SURE: u16 = 40;

/// The share of a lone chromosome's site that another person's reads, or a paralogue's, may have.
const STRAYS: f64 = 0.15;

/// What a kilobase without them says for a loss, when segments are cut. It confirms [none](super::homozygosity).
const FOR_A_LOSS: f64 = 0.3;

/// Sites that are nearer than this share their reads.
const FRAGMENT: u32 = 300;

/// Shares vary by more than chance, so further reads prove no more, and no window has greater log odds.
const MOST_READS: f64 = 60.0;
const MOST_ODDS: f64 = 5.0;

impl Hets {
    #[cfg(test)]
    pub const BALANCED: Self = Self { against_one: 40, for_three: -16 };

    /// Those of a window, if it has any, and the offset of the first.
    pub fn of(evidence: &Evidence) -> Option<(u32, Self)> {
        let sure = evidence.sites.iter().filter_map(|it| Some((it.offset, sure_reads(it)?)));
        let mut sure = Vec::from_iter(sure);
        let best = sure.iter().map(|&(_, reads)| against_one(reads)).fold(0.0, f64::max);
        let against_one = (best.min(MOST_ODDS) * UNITS).round() as u8;
        sure.dedup_by(|later, earlier| later.0 - earlier.0 < FRAGMENT);
        let odds: f64 = sure.iter().map(|&(_, reads)| for_three(reads)).sum();
        let for_three = (odds.clamp(-MOST_ODDS, MOST_ODDS) * UNITS).round() as i8;
        Some((sure.first()?.0, Self { against_one, for_three }))
    }

    /// Whether they are too balanced to be stray reads on one copy.
    pub fn refute_a_loss(self) -> bool {
        self.against_one > 0
    }
}

/// What a bin with these `hets` costs, as logarithms, if it has so many `copies`, and if it only seems to.
pub fn costs(hets: Option<Hets>, copies: u8) -> [f64; 2] {
    match (copies, hets) {
        (1, Some(Hets { against_one, .. })) => [f64::from(against_one) / UNITS, 0.0],
        (1, None) => [0.0, FOR_A_LOSS * BIN as f64 / 1000.0],
        (3, Some(Hets { for_three, .. })) => {
            [-1.0, 1.0].map(|sign| (sign * f64::from(for_three) / UNITS).max(0.0))
        }
        _ => [0.0; 2],
    }
}

/// The log odds, by a bin's `hets`, that it only seems to have so many `copies`.
pub fn for_bias(hets: Hets, copies: u8) -> f64 {
    let [as_it_seems, as_bias] = costs(Some(hets), copies);
    as_it_seems - as_bias
}

/// The reads of each allele of a SNP that is surely heterozygous, and whose reads are surely placed.
fn sure_reads(site: &Site) -> Option<[u32; 2]> {
    const MAPPING_QUALITY: u32 = 30;
    let pair = site.likeliest().filter(|_| site.kind == Kind::Snp)?;
    let is_sure = |&allele: &usize| {
        let support = site.alleles[allele].1;
        site.likelihoods[genotype_index([allele; 2])] >= SURE
            && support.mapq_squares >= support.known() * MAPPING_QUALITY * MAPPING_QUALITY
            && 6 * support.reads >= site.reads()
    };
    pair.iter().all(is_sure).then(|| pair.map(|allele| site.alleles[allele].1.reads))
}

fn against_one([a, b]: [u32; 2]) -> f64 {
    f64::from(a.min(b)) * libm::log(0.5 / STRAYS)
        + f64::from(a.max(b)) * libm::log(0.5 / (1.0 - STRAYS))
}

fn for_three(reads: [u32; 2]) -> f64 {
    let scale = (MOST_READS / f64::from(reads[0] + reads[1])).min(1.0);
    let [a, b] = reads.map(|it| scale * f64::from(it));
    let odds = |once: f64, twice: f64| libm::pow(2.0 / 3.0, once) * libm::pow(4.0 / 3.0, twice);
    libm::log(odds(a, b).midpoint(odds(b, a)))
}
