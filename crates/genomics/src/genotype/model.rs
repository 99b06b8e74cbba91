//! The built-in model of genotypes, with allele frequencies fitted to the cohort itself.
//!
//! A sample's likelihoods cover its own few alleles and one that stands for all the rest. So the
//! work for a sample does not grow with the cohort's alleles, and a locus may have any number.
//!
//! Logarithms and powers come from the `libm` crate, which gives the same bits on every host.

use std::sync::LazyLock;

use anyhow::Result;
use smallvec::SmallVec;

use super::{Call, Candidate, Genotypes};
use crate::{
    evidence::{Observation, genotypes},
    study::{Ploidy, Study},
};

/// A [`Model`](super::Model).
pub fn call_builtin(batch: &[Candidate], study: &Study) -> Result<Vec<Option<Genotypes>>> {
    let ploidies = |candidate: &Candidate| study.ploidies(candidate.locus.position).collect();
    Ok(batch.iter().map(|candidate| call(candidate, ploidies(candidate))).collect())
}

/// A locus of lower quality is not written, even as filtered.
const LEAST_QUALITY: f64 = 10.0;

/// Cohorts are not one village, so they have more homozygotes than Hardy and Weinberg expect.
const INBREEDING: f64 = 0.2;

const ROUNDS: usize = 12;

fn call(candidate: &Candidate, ploidies: Vec<Ploidy>) -> Option<Genotypes> {
    let Candidate { locus, observations } = candidate;
    let all = observations.iter().zip(&ploidies);
    let samples: Vec<_> =
        all.clone().filter_map(|(reads, &ploidy)| Sample::new(reads, ploidy)).collect();
    let chromosomes: usize = samples.iter().map(|sample| sample.ploidy.copies()).sum();
    // The decibels against each allele's being in so many chromosomes, after Watterson.
    let harmonic = libm::log(chromosomes.max(2) as f64) + 0.5772;
    let price = |allele| -10.0 * libm::log10((locus.prior(allele) * harmonic).min(1.0));
    let prices: Vec<_> = locus.alleles.iter().map(price).collect();

    let fit = Fit::new(&samples, vec![1.0; prices.len()]).without_weak_alleles(&prices);
    let null: f64 = samples.iter().map(|sample| -f64::from(sample.reads.likelihoods[0])).sum();
    let price = fit.alternates().map(|allele| prices[allele]).reduce(f64::min)?;
    let quality = fit.decibels - null - price;
    if quality < LEAST_QUALITY {
        return None;
    }
    let chooser = Chooser::new(&fit);
    let call = |(reads, &ploidy)| {
        Sample::new(reads, ploidy).map_or(Call::missing(ploidy), |sample| chooser.choose(&sample))
    };
    Some(Genotypes { quality, calls: all.map(call).collect() })
}

/// A sample that has something to say.
#[derive(Clone, Copy)]
struct Sample<'a> {
    reads: &'a Observation,
    ploidy: Ploidy,
}

impl<'a> Sample<'a> {
    fn new(reads: &'a Observation, ploidy: Ploidy) -> Option<Self> {
        (reads.reads() > 0 && ploidy != Ploidy::Absent).then_some(Self { reads, ploidy })
    }

    /// The frequency of each local allele, and then that of all the rest.
    fn local_frequencies(&self, frequencies: &[f64]) -> SmallVec<[f64; 4]> {
        let own = self.reads.alleles.iter().map(|&(number, _)| frequencies[number as usize]);
        let mut local: SmallVec<_> = own.collect();
        local.push((1.0 - local.iter().sum::<f64>()).max(0.0));
        local
    }

    /// Each local genotype, with its prior times its likelihood.
    fn weigh(&self, local: &[f64]) -> impl Iterator<Item = ([usize; 2], f64)> {
        genotypes(local.len()).zip(&self.reads.likelihoods).map(|([a, b], &likelihood)| {
            let (p, q) = (local[a], local[b]);
            let prior = match (self.ploidy, a == b) {
                (Ploidy::Diploid, true) => (1.0 - INBREEDING) * p * p + INBREEDING * p,
                (Ploidy::Diploid, false) => (1.0 - INBREEDING) * 2.0 * p * q,
                (_, true) => p,
                (_, false) => 0.0,
            };
            ([a, b], prior * ratio(likelihood))
        })
    }
}

/// The frequencies of some alleles that best explain the reads.
struct Fit<'a> {
    samples: &'a [Sample<'a>],
    /// The expected copies of each allele in the cohort. One that has been left out has none.
    copies: Vec<f64>,
    /// The log-likelihood of all reads.
    decibels: f64,
}

impl<'a> Fit<'a> {
    fn new(samples: &'a [Sample<'a>], copies: Vec<f64>) -> Self {
        let mut fit = Self { samples, copies, decibels: 0.0 };
        for _ in 0..ROUNDS {
            if fit.improve() < 0.01 {
                break;
            }
        }
        let frequencies = fit.frequencies(0.0);
        for sample in samples {
            let local = sample.local_frequencies(&frequencies);
            let chance: f64 = sample.weigh(&local).map(|(_, weight)| weight).sum();
            fit.decibels += 10.0 * libm::log10(chance);
        }
        fit
    }

    /// Leaves out, weakest first, each further allele that explains too little for its price.
    fn without_weak_alleles(mut self, prices: &[f64]) -> Self {
        let mut doubtful: Vec<_> = self.alternates().collect();
        while self.alternates().count() > 1 {
            let mut weakest: Option<(f64, usize, Self)> = None;
            // An allele that is needed now is needed all the more once another has gone.
            doubtful.retain(|&allele| {
                let mut copies = self.copies.clone();
                copies[allele] = 0.0;
                let simpler = Self::new(self.samples, copies);
                let quality = self.decibels - simpler.decibels - prices[allele];
                if quality < weakest.as_ref().map_or(LEAST_QUALITY, |&(least, ..)| least) {
                    weakest = Some((quality, allele, simpler));
                }
                quality < LEAST_QUALITY
            });
            let Some((_, gone, simpler)) = weakest else { break };
            doubtful.retain(|&allele| allele != gone);
            self = simpler;
        }
        self
    }

    fn alternates(&self) -> impl Iterator<Item = usize> {
        (1..self.copies.len()).filter(|&allele| self.copies[allele] > 0.0)
    }

    /// One round of expectation and maximisation. Returns how far the copies moved.
    fn improve(&mut self) -> f64 {
        let frequencies = self.frequencies(0.0);
        // A sample's copies of "the rest" are shared by frequency among the alleles that it does
        // not show. They are added to every allele at the end, so here its own give theirs back.
        let (mut copies, mut shared) = (vec![0.0; frequencies.len()], 0.0);
        for sample in self.samples {
            let local = sample.local_frequencies(&frequencies);
            let mut expected = SmallVec::<[f64; 4]>::from_elem(0.0, local.len());
            for (pair, weight) in sample.weigh(&local) {
                pair.iter().for_each(|&allele| expected[allele] += weight);
            }
            let scale = sample.ploidy.copies() as f64 / expected.iter().sum::<f64>();
            let rest = local.len() - 1;
            let share =
                if local[rest] > 1e-12 { expected[rest] * scale / local[rest] } else { 0.0 };
            shared += share;
            for (index, &(number, _)) in sample.reads.alleles.iter().enumerate() {
                copies[number as usize] += expected[index] * scale - share * local[index];
            }
        }
        let mut moved = 0.0;
        for (allele, old) in self.copies.iter_mut().enumerate().filter(|(_, old)| **old > 0.0) {
            let new = (copies[allele] + shared * frequencies[allele]).max(1e-9);
            moved += (std::mem::replace(old, new) - new).abs();
        }
        moved
    }

    /// Each allele's frequency, had there been `extra` more copies of the reference's allele and
    /// half as many more of each other.
    fn frequencies(&self, extra: f64) -> Vec<f64> {
        let padded = |&copies: &f64| if copies > 0.0 { copies + extra / 2.0 } else { 0.0 };
        let mut copies: Vec<_> = self.copies.iter().map(padded).collect();
        copies[0] += extra / 2.0;
        let total: f64 = copies.iter().sum();
        copies.iter_mut().for_each(|copies| *copies /= total);
        copies
    }
}

/// Gives each sample its likeliest genotype, once the frequencies are known.
struct Chooser {
    frequencies: Vec<f64>,
    /// The reads that a sample needs to be given each allele.
    reads_needed: Vec<u32>,
}

impl Chooser {
    fn new(fit: &Fit) -> Self {
        let mut witnesses = vec![0; fit.copies.len()];
        for &(number, support) in fit.samples.iter().flat_map(|sample| &sample.reads.alleles) {
            witnesses[number as usize] += u32::from(support.reads >= 2);
        }
        // However common an allele is, it takes a read. If just one sample shows it well, it may
        // be that sample's alone, and another's lone read an error.
        let mut reads_needed: Vec<_> = witnesses.iter().map(|&n| 1 + u32::from(n == 1)).collect();
        reads_needed[0] = 0;
        // Without the extra copies, a sample's own few reads would make it sure of itself.
        Self { frequencies: fit.frequencies(1.0), reads_needed }
    }

    fn choose(&self, sample: &Sample) -> Call {
        let (alleles, local) = (&sample.reads.alleles, sample.local_frequencies(&self.frequencies));
        let reads = |index: usize| {
            let &(number, support) = alleles.get(index).filter(|_| local[index] > 0.0)?;
            (support.reads >= self.reads_needed[number as usize]).then_some(support.reads)
        };
        // Its reads show only alleles that were left out, so they don't show the reference either.
        if (0..alleles.len()).filter_map(reads).sum::<u32>() == 0 {
            return Call::missing(sample.ploidy);
        }
        let is_seen = |(pair, _): &([usize; 2], f64)| pair.iter().all(|&a| reads(a).is_some());
        let best = sample.weigh(&local).filter(is_seen).max_by(|a, b| a.1.total_cmp(&b.1));
        let (best, weight) = best.unwrap_or_default();
        let others: f64 = sample.weigh(&local).filter(|other| other.0 != best).map(|o| o.1).sum();
        let quality = -10.0 * libm::log10(others / (others + weight));
        Call {
            ploidy: sample.ploidy,
            alleles: Some(best.map(|index| alleles[index].0)),
            quality: quality.min(Call::BEST_QUALITY.into()).round() as u8,
        }
    }
}

/// The likelihood that lies so many decibels below 1, down to a floor.
fn ratio(decibels: u16) -> f64 {
    static RATIOS: LazyLock<[f64; 2048]> =
        LazyLock::new(|| std::array::from_fn(|decibels| libm::exp10(decibels as f64 / -10.0)));
    RATIOS[usize::from(decibels).min(RATIOS.len() - 1)]
}

#[cfg(test)]
mod tests;
