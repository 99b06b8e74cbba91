//! The cohort's variants, and who carries each.
//!
//! Frequencies follow the neutral model: a variant is on k chromosomes with a chance that goes as
//! 1/k. So every patient has about one variant in 1,000 bases, some private and most shared.

use std::ops::Range;

use fastrand::Rng;
use rayon::prelude::*;

use super::territory::{Segment, Territory};
use super::{BASES, Options, dice, random_bases, substitute};
use crate::allele::Allele;

/// Every variant site. Genotypes are not stored: they are drawn again when asked for.
pub struct Population {
    pub patients: u32,
    /// For each segment, in order of position.
    pub sites: Vec<Vec<Site>>,
}

/// One variant, placed within its segment's `bases`.
pub struct Site {
    pub allele: Allele,
    /// A chromosome that is sure to carry it. Patient p has chromosomes 2p and 2p + 1.
    founder: u32,
    /// The chance that any other does.
    frequency: f64,
    seed: u64,
}

/// A patient's name in the sheet and in the truth.
pub fn name(patient: u32) -> String {
    format!("P{:04}", patient + 1)
}

impl Population {
    pub fn new(territory: &Territory, options: &Options) -> Self {
        let &Options { patients, seed, rare_variants, .. } = options;
        let singletons =
            if rare_variants { SINGLETONS * f64::from(patients).powf(0.8) } else { 0.0 };
        let spectrum: Vec<f64> = (1..=2 * patients)
            .scan(0.0, |sum, copies| {
                *sum += DIVERSITY / f64::from(copies) + singletons * f64::from(copies).powf(-1.7);
                Some(*sum)
            })
            .collect();
        let sites = territory.segments.par_iter().enumerate().map(|(number, segment)| {
            scatter(segment, &spectrum, &mut dice(seed, "sites", [number as u64]))
        });
        Self { patients, sites: sites.collect() }
    }

    pub fn site_count(&self) -> usize {
        self.sites.iter().map(Vec::len).sum()
    }
}

impl Site {
    pub fn is_on(&self, chromosome: u32) -> bool {
        chromosome == self.founder
            || dice(self.seed, "carrier", [chromosome.into()]).f64() < self.frequency
    }
}

/// The share of bases at which two chromosomes differ, as in humans.
const DIVERSITY: f64 = 0.001;

/// Scales `--rare-variants`, about half of which are singletons, to one base in 20 for 10,000 people.
const SINGLETONS: f64 = 2e-5;

const INDEL_SHARE: f64 = 0.15;
const LONGEST_INDEL: usize = 20;

/// Depth falls off at a target's edge, so variants keep away from it.
const MARGIN_BASES: usize = 200;

/// Variants that touch have more than one right spelling, so they keep apart.
const GAP_BASES: usize = 5;

/// `spectrum[k]` is the density of sites that are on at most k + 1 chromosomes.
fn scatter(segment: &Segment, spectrum: &[f64], rng: &mut Rng) -> Vec<Site> {
    let chromosomes = spectrum.len();
    let density = spectrum[chromosomes - 1];
    let mut free: Range<usize> =
        segment.target.start + MARGIN_BASES..segment.target.end.saturating_sub(MARGIN_BASES);
    let mut sites = Vec::new();
    let mut position = free.start;
    loop {
        position += 1 + (-(1.0 - rng.f64()).ln() / density) as usize;
        if position >= free.end {
            return sites;
        }
        let allele = mutate(&segment.bases, position, rng);
        let end = allele.end();
        let allele = allele.left_aligned(&segment.bases);
        let known = allele.reference.iter().all(|base| BASES.contains(base));
        if known && free.contains(&allele.position) {
            free.start = end + GAP_BASES;
            let draw = rng.f64() * density;
            let others = spectrum.partition_point(|&sum| sum < draw);
            sites.push(Site {
                allele,
                founder: rng.u32(..chromosomes as u32),
                frequency: others as f64 / (chromosomes - 1) as f64,
                seed: rng.u64(..),
            });
        }
    }
}

fn mutate(bases: &[u8], position: usize, rng: &mut Rng) -> Allele {
    let anchor = vec![bases[position]];
    if rng.f64() >= INDEL_SHARE {
        let alternate = vec![substitute(anchor[0], rng)];
        return Allele { position, reference: anchor, alternate };
    }
    let length = 1 + (1..LONGEST_INDEL).take_while(|_| rng.f64() < 0.65).count();
    let following = bases[position..=position + length].to_vec();
    let (reference, alternate) = match rng.u8(..4) {
        0 | 1 => (following, anchor),
        2 => (anchor, following),
        _ => (anchor.clone(), [anchor, random_bases(length, rng)].concat()),
    };
    Allele { position, reference, alternate }
}
