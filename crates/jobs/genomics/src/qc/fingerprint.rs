//! A sample of each person's genotypes, which tells how closely any two are related.
//!
//! KING's kinship coefficient is 1/2 - D / 2H, where D sums the squared differences of two people's
//! genotypes and H counts the heterozygous sites of both. A site counts only if both have the reads to call it.
//! All samples put the genome's windows in one scrambled order, and each keeps the first that it covers.

use serde::{Deserialize, Serialize};

use crate::{
    allele::{self, Allele},
    evidence::{Evidence, Site},
    grid::{WINDOW, window_start},
    study::Study,
};

/// The most that a fingerprint [weighs](Window::weight). That is about 12,000 SNPs of a genome, or 3,000
/// of an exome.
const MOST_WEIGHT: usize = 1 << 15;

/// Coverage is judged for so many positions at a time.
const TILE: u32 = WINDOW as u32 / u32::BITS;

/// With fewer reads, a heterozygote too often shows only one allele.
const LEAST_DEPTH: u16 = 8;

/// The decibels by which a genotype must beat `0/0`.
const PROOF: u16 = 20;

/// The SNPs that one sample's own reads prove, and where they would have.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Fingerprint {
    /// By key, once [`compact`](Self::compact) has run.
    windows: Vec<Window>,
    /// Those of each window in turn, by name.
    snps: Vec<Snp>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Window {
    /// Its place in the scrambled order.
    key: u32,
    /// A bit for each tile whose targets are all deep enough.
    covered: u32,
    snps: u16,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Snp {
    /// Its offset, and then two bits for its base.
    name: u16,
    copies: u8,
}

/// Sums over the sites that two samples both cover.
#[derive(Default)]
pub struct Comparison {
    /// Of the squared differences of their genotypes.
    pub distance: u64,
    /// Each one's heterozygous sites.
    pub heterozygous: [u64; 2],
}

impl Fingerprint {
    pub fn add(&mut self, window: u32, evidence: &Evidence, study: &Study) {
        let (origin, before) = (window_start(window), self.snps.len());
        let covered = covered_tiles(origin, evidence, study);
        if covered == 0 {
            return;
        }
        let is_proven = |site: &&Site| site.stated.is_some() || site.likelihoods[0] >= PROOF;
        for site in evidence.sites.iter().filter(is_proven) {
            let (position, [low, high]) =
                (origin + u64::from(site.offset), site.likeliest().unwrap_or_default());
            let carried = if low == high { &[(low, 2)][..] } else { &[(low, 1), (high, 1)] };
            for &(index, copies) in carried {
                if let Allele::Base(base) = site.alleles[index].0
                    && study.targeted(position..position + 1) > 0
                {
                    let name = (site.offset as u16) << 2 | u16::from(allele::code(base));
                    self.snps.extend(Some(Snp { name, copies }).filter(|it| it.lies_in(covered)));
                }
            }
        }
        self.snps[before..].sort_unstable_by_key(|it| it.name);
        // Steps of the golden ratio spread any number of windows evenly.
        let (key, snps) = (window.wrapping_mul(0x9e37_79b9), (self.snps.len() - before) as u16);
        self.windows.push(Window { key, covered, snps });
    }

    pub fn merge(&mut self, other: Self) {
        self.windows.extend(other.windows);
        self.snps.extend(other.snps);
        if self.windows.len() + self.snps.len() > 2 * MOST_WEIGHT {
            self.compact();
        }
    }

    /// Sorts its windows, and keeps the first. The result is the same in whatever lots they have come.
    pub(super) fn compact(&mut self) {
        let (mut all, mut kept, mut weight) = (Vec::from_iter(self.iter()), Self::default(), 0);
        all.sort_unstable_by_key(|(window, _)| window.key);
        for (window, snps) in all {
            if weight >= MOST_WEIGHT {
                break;
            }
            weight += window.weight();
            kept.windows.push(window);
            kept.snps.extend_from_slice(snps);
        }
        *self = kept;
    }

    pub(super) fn heterozygous(&self) -> u64 {
        self.snps.iter().filter(|it| it.copies == 1).count() as u64
    }

    /// Both must be [`compact`](Self::compact).
    pub(super) fn compare(&self, other: &Self) -> Comparison {
        let (mut sums, mut others) = (Comparison::default(), other.iter().peekable());
        for (window, ours) in self.iter() {
            while others.next_if(|(it, _)| it.key < window.key).is_some() {}
            if let Some((same, theirs)) = others.next_if(|(it, _)| it.key == window.key) {
                sums.add([ours, theirs], window.covered & same.covered);
            }
        }
        sums
    }

    fn iter(&self) -> impl Iterator<Item = (Window, &[Snp])> {
        let mut rest = &self.snps[..];
        self.windows
            .iter()
            .map_while(move |&it| Some((it, rest.split_off(..usize::from(it.snps))?)))
    }
}

/// See [`Window::covered`].
fn covered_tiles(origin: u64, evidence: &Evidence, study: &Study) -> u32 {
    let (mut targeted, mut shallow) = (0, 0);
    for span in study.targets_within(origin..origin + WINDOW as u64) {
        let [start, end] = [span.start, span.end].map(|it| (it - origin) as u32);
        for tile in start / TILE..end.div_ceil(TILE) {
            let [sure, _] =
                evidence.depths.within(start.max(tile * TILE)..end.min((tile + 1) * TILE));
            let least = sure.iter().copied().min().unwrap_or(0);
            targeted |= 1 << tile;
            shallow |= u32::from(least < LEAST_DEPTH) << tile;
        }
    }
    targeted & !shallow
}

impl Window {
    /// About what it costs to compare.
    fn weight(self) -> usize {
        1 + 2 * usize::from(self.snps)
    }
}

impl Snp {
    fn lies_in(self, tiles: u32) -> bool {
        tiles.unbounded_shr(u32::from(self.name >> 2) / TILE) & 1 == 1
    }
}

impl Comparison {
    /// Adds each sample's `snps` of one window, as far as they lie in these `tiles`.
    fn add(&mut self, snps: [&[Snp]; 2], tiles: u32) {
        for own in 0..2 {
            let others = snps[1 - own];
            for snp in snps[own].iter().filter(|it| it.lies_in(tiles)) {
                self.heterozygous[own] += u64::from(snp.copies == 1);
                self.distance += match others.binary_search_by_key(&snp.name, |it| it.name) {
                    // Only the one that has more copies counts it.
                    Ok(index) => u64::from(snp.copies > others[index].copies),
                    Err(_) => u64::from(snp.copies).pow(2),
                };
            }
        }
    }
}
