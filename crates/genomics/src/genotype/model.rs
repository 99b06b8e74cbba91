//! Diploid genotypes for a cohort, with allele frequencies fitted to the cohort itself.
//!
//! Logarithms and powers come from the `libm` crate, which gives the same bits on every host.

use std::sync::LazyLock;

use super::Call;
use crate::{allele::Kind, evidence::Support};

/// The most alleles at one site, the reference's included.
pub const MOST_ALLELES: usize = 7;

/// Genotypes the samples that have reads, and returns the site's quality, unless it is too low.
///
/// `supports` has, for each sample in turn, one entry for each allele.
pub fn call(supports: &[Support], kind: Kind, calls: &mut [Call]) -> Option<f64> {
    let width = supports.len() / calls.len();
    let samples = supports.chunks(width).zip(&*calls).filter(|(_, call)| call.depth > 0);
    let samples: Vec<&[Support]> = samples.map(|(supports, _)| supports).collect();
    let price = price_of_an_allele(kind, samples.len());

    let mut fit = Fit::new(&samples, (0..width).collect());
    while fit.alleles.len() > 2 {
        let without =
            |index| Fit::new(&samples, [&fit.alleles[..index], &fit.alleles[index + 1..]].concat());
        let simpler =
            (1..fit.alleles.len()).map(without).max_by(|a, b| a.decibels.total_cmp(&b.decibels))?;
        if fit.decibels - simpler.decibels >= price + LEAST_QUALITY {
            break;
        }
        fit = simpler;
    }
    let null: f64 = samples.iter().map(|supports| decibels(likelihood(supports, [0, 0]))).sum();
    let quality = fit.decibels - null - price;
    if quality < LEAST_QUALITY {
        return None;
    }
    fit.genotype(&samples, calls.iter_mut().filter(|call| call.depth > 0));
    Some(quality)
}

/// How sure `0/0` is from the reads alone, as a Phred score.
pub fn reference_quality(supports: &[Support]) -> u32 {
    let rival = supports[1..].iter().map(|other| other.advantage_over(supports[0])).max();
    (-rival.unwrap_or(0)).clamp(0, BEST_GENOTYPE_QUALITY as i32) as u32
}

const LEAST_QUALITY: f64 = 10.0;
const BEST_GENOTYPE_QUALITY: f64 = 99.0;
const ROUNDS: usize = 12;

/// Cohorts are not one village, so they have more homozygotes than Hardy and Weinberg expect.
const INBREEDING: f64 = 0.2;

/// The decibels against a site's varying among `samples`, after Watterson.
fn price_of_an_allele(kind: Kind, samples: usize) -> f64 {
    let diversity = match kind {
        Kind::Snp => 1e-3,
        Kind::Indel => 2e-4,
    };
    let harmonic = libm::log(2.0 * samples.max(1) as f64) + 0.5772;
    -10.0 * libm::log10(diversity * harmonic)
}

/// The frequencies of some alleles that best explain the reads.
struct Fit {
    alleles: Vec<usize>,
    /// Pairs of indexes into `alleles`.
    genotypes: Vec<[usize; 2]>,
    /// For each sample in turn, each genotype's likelihood over the best one's.
    likelihoods: Vec<f64>,
    /// The expected copies of each allele in the cohort.
    copies: [f64; MOST_ALLELES],
    /// The log-likelihood of all reads.
    decibels: f64,
}

impl Fit {
    fn new(samples: &[&[Support]], alleles: Vec<usize>) -> Self {
        let pairs = (0..alleles.len()).flat_map(|high| (0..=high).map(move |low| [low, high]));
        let genotypes: Vec<_> = pairs.collect();
        let (mut likelihoods, mut decibels) =
            (Vec::with_capacity(samples.len() * genotypes.len()), 0.0);
        for supports in samples {
            let each = genotypes.iter().map(|pair| likelihood(supports, pair.map(|i| alleles[i])));
            let best = each.clone().max().unwrap_or(0);
            likelihoods.extend(each.map(|units| ratio(best - units)));
            decibels += self::decibels(best);
        }
        let mut fit =
            Self { alleles, genotypes, likelihoods, copies: [1.0; MOST_ALLELES], decibels };
        for _ in 0..ROUNDS {
            if fit.improve() < 0.01 {
                break;
            }
        }
        let priors = fit.priors(0.0);
        let samples = fit.likelihoods.chunks(priors.len());
        fit.decibels += samples.map(|each| 10.0 * libm::log10(dot(each, &priors))).sum::<f64>();
        fit
    }

    /// One round of expectation and maximisation. Returns how far the copies moved.
    fn improve(&mut self) -> f64 {
        let priors = self.priors(0.0);
        let mut copies = [0.0; MOST_ALLELES];
        for likelihoods in self.likelihoods.chunks(priors.len()) {
            let scale = dot(likelihoods, &priors).recip();
            for ((likelihood, prior), pair) in likelihoods.iter().zip(&priors).zip(&self.genotypes)
            {
                pair.iter().for_each(|&allele| copies[allele] += likelihood * prior * scale);
            }
        }
        let old = std::mem::replace(&mut self.copies, copies);
        (0..self.alleles.len()).map(|allele| (old[allele] - copies[allele]).abs()).sum()
    }

    /// Each genotype's chance, had there been `extra` more copies of the reference's allele and half
    /// as many more of each other.
    fn priors(&self, extra: f64) -> Vec<f64> {
        let mut copies = self.copies.map(|copies| copies + 1e-9 + extra / 2.0);
        copies[0] += extra / 2.0;
        let total: f64 = copies[..self.alleles.len()].iter().sum();
        let prior = |&[a, b]: &[usize; 2]| match (copies[a] / total, copies[b] / total) {
            (p, _) if a == b => (1.0 - INBREEDING) * p * p + INBREEDING * p,
            (p, q) => (1.0 - INBREEDING) * 2.0 * p * q,
        };
        self.genotypes.iter().map(prior).collect()
    }

    fn genotype<'c>(&self, samples: &[&[Support]], calls: impl Iterator<Item = &'c mut Call>) {
        // Or a sample's own few reads would make it sure of itself.
        let priors = self.priors(1.0);
        let needed =
            self.alleles.iter().map(|&allele| reads_needed(samples, allele)).collect::<Vec<_>>();
        for ((call, supports), likelihoods) in
            calls.zip(samples).zip(self.likelihoods.chunks(priors.len()))
        {
            let alleles = |index: usize| self.genotypes[index].map(|allele| self.alleles[allele]);
            let posterior = |index: usize| likelihoods[index] * priors[index];
            let is_seen = |&i: &usize| supports[self.alleles[i]].reads >= needed[i];
            let seen = |&index: &usize| self.genotypes[index].iter().all(is_seen);
            let best = (0..priors.len())
                .filter(seen)
                .max_by(|&a, &b| posterior(a).total_cmp(&posterior(b)));
            let best = best.unwrap_or(0);
            let others: f64 = (0..priors.len()).filter(|&index| index != best).map(posterior).sum();
            let quality = -10.0 * libm::log10(others / (others + posterior(best)));
            call.alleles = Some(alleles(best));
            call.quality = quality.min(BEST_GENOTYPE_QUALITY).round() as u32;
        }
    }
}

/// The reads that a sample needs to be given `allele`. However common it is, that takes one. If just
/// one sample shows it well, it may be that sample's alone, and another's lone read an error.
fn reads_needed(samples: &[&[Support]], allele: usize) -> u32 {
    let witnesses = samples.iter().filter(|supports| supports[allele].reads >= 2);
    match allele {
        0 => 0,
        _ if witnesses.take(2).count() == 1 => 2,
        _ => 1,
    }
}

/// The log-likelihood of a genotype, in [`Support`]'s units, plus a constant of the sample.
fn likelihood(supports: &[Support], [a, b]: [usize; 2]) -> u32 {
    if a == b { supports[a].two_copies } else { supports[a].one_copy + supports[b].one_copy }
}

fn decibels(units: u32) -> f64 {
    f64::from(units) / f64::from(Support::DECIBEL)
}

/// The likelihood ratio that lies `units` below 1, to the decibel and no lower than -255.
fn ratio(units: u32) -> f64 {
    static RATIOS: LazyLock<[f64; 256]> =
        LazyLock::new(|| std::array::from_fn(|decibels| libm::exp10(decibels as f64 / -10.0)));
    RATIOS[((units + Support::DECIBEL / 2) / Support::DECIBEL).min(255) as usize]
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

#[cfg(test)]
mod tests;
