//! The built-in model of genotypes, with allele frequencies fitted to the cohort itself.
//!
//! A sample's likelihoods cover its own few alleles and one that stands for all the rest. So the
//! work for a sample does not grow with the cohort's alleles, and a locus may have any number.
//!
//! Logarithms and powers come from the `libm` crate, which gives the same bits on every host.

use std::sync::LazyLock;

use anyhow::Result;
use smallvec::SmallVec;

use super::{Call, Candidate, Class, Genotypes};
use crate::{
    allele::{Allele, Kind},
    evidence::{Locus, Observation, genotypes},
    study::{Ploidy, Study},
};

/// A [`Model`](super::Model).
pub fn call_builtin(batch: &[Candidate], _: &Study) -> Result<Vec<Option<Genotypes>>> {
    Ok(batch.iter().map(call).collect())
}

/// The same model, for `--sites`. It gives genotypes even where nobody seems to be a carrier.
pub fn call_given(batch: &[Candidate], _: &Study) -> Result<Vec<Option<Genotypes>>> {
    Ok(batch.iter().map(|it| weigh(it, f64::NEG_INFINITY)).collect())
}

/// The decibels against an allele's being in so many chromosomes, after Watterson.
pub fn price(locus: &Locus, allele: &Allele, chromosomes: u32) -> f64 {
    let harmonic = libm::log(chromosomes.max(2).into()) + 0.5772;
    -10.0 * libm::log10((locus.prior(allele) * harmonic).min(1.0))
}

/// Whether a `call` has an alternate allele, and the reads of its `class` would prove a variant in a cohort of one.
pub fn is_sure_alone(locus: &Locus, class: &Class, call: &Call) -> bool {
    /// By how many decibels they must outweigh the prior.
    const SURE: f64 = 20.0;
    let lead = || Sample::new(class).map_or(0.0, |sample| sample.behind([0, 0]).into());
    let mut alternates = call.copies().iter().filter(|&&number| number > 0);
    alternates.any(|&number| lead() >= price(locus, &locus.alleles[number as usize], 2) + SURE)
}

/// A locus of lower quality is not written, even as filtered.
const LEAST_QUALITY: f64 = 1.0;

/// Cohorts are not one village, so they have more homozygotes than Hardy and Weinberg expect.
const INBREEDING: f64 = 0.05;

/// People have more rare alleles than a population of constant size would. So, after Pitman and Yor,
/// this much of a copy of each allele says nothing about the next person.
const DISCOUNT: f64 = 0.7;

const ROUNDS: usize = 12;

fn call(candidate: &Candidate) -> Option<Genotypes> {
    let mut all = candidate.classes.iter().map(|it| &it.reads);
    // Where only gVCFs speak, there is nothing to decide.
    if all.clone().any(|it| it.stated.is_some())
        && all.all(|it| it.stated.is_some() || it.reads() == 0)
    {
        return None;
    }
    weigh(candidate, LEAST_QUALITY)
}

/// The genotypes of a candidate that has the `least` quality.
fn weigh(Candidate { locus, classes, .. }: &Candidate, least: f64) -> Option<Genotypes> {
    let samples: Vec<_> = classes.iter().filter_map(Sample::new).collect();
    // In a large cohort nearly every position has errors enough to be a candidate. This dismisses most.
    if least > 0.0 && samples.iter().map(Sample::most_gained).sum::<f64>() <= 0.0 {
        return None;
    }
    let speaking = classes.iter().filter(|class| Sample::new(class).is_some());
    let chromosomes = speaking.map(|class| class.samples * class.ploidy.copies() as u32).sum();
    let prices: Vec<_> = locus.alleles.iter().map(|it| price(locus, it, chromosomes)).collect();

    let fit = Fit::new(&samples, vec![1.0; prices.len()]).without_weak_alleles(&prices);
    let null: f64 = samples.iter().map(|it| -it.count * f64::from(it.behind([0, 0]))).sum();
    let price = fit.alternates().map(|allele| prices[allele]).reduce(f64::min)?;
    let quality = fit.decibels - null - price;
    if quality < least {
        return None;
    }
    let chooser = Chooser::new(&fit, locus);
    let call = |class: &Class| {
        Sample::new(class).map_or(Call::missing(class.ploidy), |sample| chooser.choose(&sample))
    };
    let calls = Vec::from_iter(classes.iter().map(call));
    let carriers = classes.iter().zip(&calls).filter(|(_, call)| call.is_carrier());
    let deepest = carriers.map(|(class, _)| class.reads.reads()).max().unwrap_or(0);
    Some(Genotypes { quality: calibrated_for_site(quality, locus.kind, deepest), calls })
}

/// A sample that has something to say, and stands for its whole class.
#[derive(Clone, Copy)]
struct Sample<'a> {
    reads: &'a Observation,
    ploidy: Ploidy,
    count: f64,
    /// The likelihood of the best genotype that its ploidy allows. Where a haploid sample's reads are
    /// mixed, all of those are so far behind the heterozygote that [`ratio`] could not tell them apart.
    best: u16,
}

impl<'a> Sample<'a> {
    fn new(&Class { ref reads, ploidy, samples }: &'a Class) -> Option<Self> {
        let homozygotes = (0..=reads.alleles.len()).map(|it| reads.local_likelihood([it, it]));
        let best = match ploidy {
            _ if reads.reads() == 0 => return None,
            Ploidy::Absent => return None,
            Ploidy::Haploid => homozygotes.min()?,
            Ploidy::Diploid => 0,
        };
        Some(Self { reads, ploidy, count: samples.into(), best })
    }

    /// The decibels by which a local genotype is less likely than its best.
    fn behind(&self, genotype: [usize; 2]) -> u16 {
        self.reads.local_likelihood(genotype).saturating_sub(self.best)
    }

    /// A bound on what its class's log-likelihood gains if a share of the diploid people are carriers,
    /// over that share. It follows from `ln(1 + x) <= x`. At least half that share of the haploid ones are.
    fn most_gained(&self) -> f64 {
        let reference = self.reads.likelihoods[0];
        let other = self.reads.likelihoods[1..].iter().copied().min().unwrap_or(u16::MAX);
        self.count
            * match reference.checked_sub(other) {
                Some(lead) => ratio(lead).recip() - 1.0,
                None => (ratio(other - reference) - 1.0) * self.ploidy.copies() as f64 / 2.0,
            }
    }

    /// The frequency of each local allele, and then that of all the rest.
    fn local_frequencies(&self, frequencies: &[f64]) -> Local {
        let own = self.reads.alleles.iter().map(|&(number, _)| frequencies[number as usize]);
        let mut local: SmallVec<_> = own.collect();
        local.push((1.0 - local.iter().sum::<f64>()).max(0.0));
        local
    }

    /// Each local genotype with its prior times its likelihood, given the chance of each allele on
    /// the `first` chromosome, and on the `second` after that.
    fn weigh(
        &self,
        first: impl Fn(usize) -> f64,
        second: impl Fn(usize, usize) -> f64,
    ) -> impl Iterator<Item = ([usize; 2], f64)> {
        genotypes(self.reads.alleles.len() + 1).map(move |[a, b]| {
            let then = match (self.ploidy, a == b) {
                (Ploidy::Diploid, true) => (1.0 - INBREEDING) * second(a, b) + INBREEDING,
                (Ploidy::Diploid, false) => (1.0 - INBREEDING) * 2.0 * second(a, b),
                (_, same) => f64::from(same),
            };
            ([a, b], first(a) * then * ratio(self.behind([a, b])))
        })
    }

    /// The same, if the local alleles have these frequencies.
    fn weigh_at(&self, local: &[f64]) -> impl Iterator<Item = ([usize; 2], f64)> {
        self.weigh(|a| local[a], |_, b| local[b])
    }

    /// How many copies of each local allele it has, if they have these frequencies.
    fn expected_copies(&self, local: &[f64]) -> Local {
        let mut expected = Local::from_elem(0.0, local.len());
        for (pair, weight) in self.weigh_at(local) {
            pair.iter().for_each(|&allele| expected[allele] += weight);
        }
        let scale = self.ploidy.copies() as f64 / expected.iter().sum::<f64>();
        expected.iter_mut().for_each(|copies| *copies *= scale);
        expected
    }
}

/// A number for each of a sample's own alleles, and then one for all the rest.
type Local = SmallVec<[f64; 4]>;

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
        let frequencies = fit.frequencies();
        for sample in samples {
            let local = sample.local_frequencies(&frequencies);
            let chance: f64 = sample.weigh_at(&local).map(|(_, weight)| weight).sum();
            fit.decibels += sample.count * 10.0 * libm::log10(chance);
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
        let frequencies = self.frequencies();
        // A sample's copies of "the rest" are shared by frequency among the alleles that it does
        // not show. They are added to every allele at the end, so here its own give theirs back.
        let (mut copies, mut shared) = (vec![0.0; frequencies.len()], 0.0);
        for sample in self.samples {
            let local = sample.local_frequencies(&frequencies);
            let expected = sample.expected_copies(&local);
            let rest = local.len() - 1;
            let share = if local[rest] > 1e-12 { expected[rest] / local[rest] } else { 0.0 };
            shared += sample.count * share;
            for (index, &(number, _)) in sample.reads.alleles.iter().enumerate() {
                copies[number as usize] += sample.count * (expected[index] - share * local[index]);
            }
        }
        let mut moved = 0.0;
        for (allele, old) in self.copies.iter_mut().enumerate().filter(|(_, old)| **old > 0.0) {
            let new = (copies[allele] + shared * frequencies[allele]).max(1e-9);
            moved += (std::mem::replace(old, new) - new).abs();
        }
        moved
    }

    fn frequencies(&self) -> Vec<f64> {
        let total: f64 = self.copies.iter().sum();
        self.copies.iter().map(|copies| copies / total).collect()
    }
}

/// Gives each sample its likeliest genotype, once the frequencies are known.
///
/// A sample's prior comes from the other samples alone, or its own few reads would make it sure of
/// itself. Its two alleles are drawn from an urn that holds the others' copies, one more of the
/// reference's, and a fraction of a copy of each alternate: the chance that it arose anew.
struct Chooser<'a> {
    fit: &'a Fit<'a>,
    frequencies: Vec<f64>,
    /// What the urn holds of each allele, before a sample's own copies are taken out.
    urn: Vec<f64>,
    total: f64,
    fresh: Vec<f64>,
    /// The same fraction for all alleles that nobody shows. In a repeat, those are many.
    unlisted: f64,
    /// The alternate allele, if there is just one.
    sole_alternate: Option<u32>,
    kind: Kind,
}

impl<'a> Chooser<'a> {
    fn new(fit: &'a Fit<'a>, locus: &Locus) -> Self {
        // A length that was left out is given to nobody, but makes the genotypes that it rivals less sure.
        let counts = |copies: f64| copies > 0.0 || locus.kind == Kind::Indel;
        let fresh = locus.alleles.iter().zip(&fit.copies);
        let fresh = fresh.map(|(allele, &it)| if counts(it) { locus.prior(allele) } else { 0.0 });
        let fresh: Vec<_> = fresh.collect();
        let urn: Vec<_> =
            fit.copies.iter().zip(&fresh).map(|(copies, fresh)| copies + fresh).collect();
        let alternates: Vec<_> = fit.alternates().collect();
        let sole_alternate = if let [sole] = alternates[..] { Some(sole as u32) } else { None };
        Self {
            fit,
            frequencies: fit.frequencies(),
            total: urn.iter().sum(),
            urn,
            unlisted: fresh[1..].iter().copied().fold(0.0, f64::max),
            fresh,
            sole_alternate,
            kind: locus.kind,
        }
    }

    fn choose(&self, sample: &Sample) -> Call {
        let alleles = &sample.reads.alleles;
        let is_kept = |number: u32| self.fit.copies[number as usize] > 0.0;
        // Its reads show only alleles that were left out, so they don't show the reference either.
        if !alleles.iter().any(|&(number, support)| is_kept(number) && support.reads > 0) {
            return Call::missing(sample.ploidy);
        }
        // A sample with a read or two may well have an allele that they don't show, if it is common.
        let number = |index: usize| match alleles.get(index) {
            Some(&(number, _)) => Some(number),
            None => self.sole_alternate.filter(|&sole| sample.reads.local(sole) == index),
        };
        let urn = self.urn_without(sample);
        let total: f64 = urn.iter().sum();
        let weights = || {
            sample.weigh(|a| urn[a] / total, |a, b| (urn[b] + f64::from(a == b)) / (total + 1.0))
        };
        let is_named = |(pair, _): &([usize; 2], f64)| {
            pair.iter().all(|&a| number(a).is_some_and(|it| it == 0 || is_kept(it)))
        };
        let (best, weight) =
            weights().filter(is_named).max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
        let others: f64 = weights().filter(|other| other.0 != best).map(|other| other.1).sum();
        let quality = -10.0 * libm::log10(others / (others + weight));
        let quality = calibrated(quality, self.kind, sample.reads.reads());
        let [low, high] = best.map(|index| number(index).unwrap_or(0));
        Call {
            ploidy: sample.ploidy,
            alleles: Some([low.min(high), low.max(high)]),
            quality: quality.min(Call::BEST_QUALITY.into()).round() as u8,
        }
    }

    /// The copies of each local allele that the other samples leave, and then of all the rest.
    fn urn_without(&self, sample: &Sample) -> Local {
        let own = sample.expected_copies(&sample.local_frequencies(&self.frequencies));
        let numbers = sample.reads.alleles.iter().map(|&(number, _)| number as usize);
        let rest = self.total - numbers.clone().map(|number| self.urn[number]).sum::<f64>();
        let held = numbers
            .map(|number| (self.urn[number], self.fresh[number]))
            .chain([(rest, self.unlisted)]);
        held.zip(own).map(|((held, fresh), own)| (held - own - DISCOUNT).max(fresh)).collect()
    }
}

/// What a genotype's `quality` is worth if it rests on so few `reads`. It then leans on the prior, and on
/// each chromosome's being read as often as the other. See `journal/bugs/calls/call-gq-too-hopeful.md`.
fn calibrated(quality: f64, kind: Kind, reads: u32) -> f64 {
    /// Lower qualities are as good as their word.
    const HONEST: f64 = 4.0;
    let (share, most) = if kind == Kind::Snp { (0.2, 8.0) } else { (0.3, 12.0) };
    quality - shallowness(reads) * (share * (quality - HONEST)).clamp(0.0, most)
}

/// The same for a site, whose deepest carrier has so few `reads`. Two of those may well have slipped alike.
fn calibrated_for_site(quality: f64, kind: Kind, reads: u32) -> f64 {
    /// From here on a site passes, and rightly: it is likelier true than false.
    const PASSING: f64 = 5.0;
    let (share, most) = if kind == Kind::Snp { (0.2, 8.0) } else { (0.5, 20.0) };
    quality.max(0.0) - shallowness(reads) * (share * (quality - PASSING)).clamp(0.0, most)
}

/// From 1 for up to 10 `reads`, to 0 for 20 or more.
fn shallowness(reads: u32) -> f64 {
    (2.0 - f64::from(reads) / 10.0).clamp(0.0, 1.0)
}

/// The likelihood that lies so many decibels below 1, down to a floor.
fn ratio(decibels: u16) -> f64 {
    static RATIOS: LazyLock<[f64; 2048]> =
        LazyLock::new(|| std::array::from_fn(|decibels| libm::exp10(decibels as f64 / -10.0)));
    RATIOS[usize::from(decibels).min(RATIOS.len() - 1)]
}

#[cfg(test)]
mod tests;
