//! The likelihood of a window's reads under each pair of its haplotypes.

use super::{
    alignment,
    candidates::{Candidates, Haplotype},
    duplication,
    event::Event,
};
use crate::{
    errors::{Slippage, chance, phred},
    evidence::{genotype_index, genotypes},
    pile::Pile,
    prior,
    repeat::Repeat,
};

/// Phred-scaled likelihoods, in the order of [`genotypes`].
pub struct Diplotypes {
    haplotypes: usize,
    likelihoods: Vec<f64>,
    slips: Vec<Slip>,
}

impl Diplotypes {
    pub fn new(candidates: &Candidates, pile: &Pile, slippage: &Slippage) -> Self {
        let fits = fits(candidates, pile);
        let slips = slips(&candidates.haplotypes, slippage);
        let slippery = slips.iter().any(|slip| slip.chance > SLIPPERY);
        let scales: &[_] = if slippery { &slippage.scales() } else { &[(1.0, 1.0)] };
        let tables = scales.iter().map(|&(scale, _)| pairs(&with_slips(&fits, &slips, scale)));
        let tables: Vec<Vec<f64>> = tables.collect();

        let mix = |pair: usize| {
            let best = tables.iter().map(|table| table[pair]).fold(f64::MAX, f64::min);
            let each = tables.iter().zip(scales);
            best + phred(each.map(|(table, (_, share))| share * chance(table[pair] - best)).sum())
        };
        let mut likelihoods: Vec<_> = (0..tables[0].len()).map(mix).collect();
        duplication::count_reads(candidates, pile, &mut likelihoods);
        Self { haplotypes: fits.len(), likelihoods, slips }
    }

    /// The Phred-scaled likelihood of a `pair` of haplotypes.
    pub fn likelihood(&self, pair: [usize; 2]) -> f64 {
        self.likelihoods[genotype_index(pair)]
    }

    /// Each pair of haplotypes, with its Phred-scaled likelihood times its prior.
    pub fn posteriors(&self, haplotypes: &[Haplotype]) -> Vec<([usize; 2], f64)> {
        // In a tangled repeat, haplotypes that are one slip apart may share none of their events.
        // Such a pair, and each of the two, is likelier than its events make it seem.
        let sites = |index: usize| haplotypes[index].events.iter().map(Event::site);
        let kin = self.slips.iter().filter(|slip| slip.from != 0 && slip.to != 0);
        let kin = kin.filter(|slip| !sites(slip.from).eq(sites(slip.to)));
        // The prior of a slip knows only its length, and would undo the odds against such copies.
        let kin = kin.filter(|slip| !haplotypes[slip.to].has_unlike_copies);
        let by_events = |index: usize| together(haplotypes[index].priors.iter().copied());
        let mut relief = vec![0.0; self.haplotypes];
        for &Slip { from, to, prior, .. } in kin.clone() {
            relief[to] = f64::max(relief[to], by_events(to) - by_events(from) - prior);
        }

        let prior = |[a, b]: [usize; 2]| {
            let second = haplotypes[b].events.iter().zip(&haplotypes[b].priors);
            let own = second.filter(|(event, _)| !haplotypes[a].events.contains(event));
            let shared = haplotypes[b].events.len() - own.clone().count();
            together(haplotypes[a].priors.iter().copied())
                + together(own.map(|(_, &odds)| odds))
                + SECOND_COPY * shared.min(ORDINARY) as f64
                - relief[a].max(relief[b])
        };
        let mut priors: Vec<f64> = genotypes(self.haplotypes).map(prior).collect();
        for &Slip { from, to, prior, .. } in kin {
            let by_slip = priors[genotype_index([from, from])] + prior;
            let pair = &mut priors[genotype_index([from, to])];
            *pair = pair.min(by_slip);
        }
        let each =
            priors.iter().zip(&self.likelihoods).map(|(prior, likelihood)| prior + likelihood);
        genotypes(self.haplotypes).zip(each).collect()
    }

    /// The likeliest pair.
    pub fn best(&self, haplotypes: &[Haplotype]) -> [usize; 2] {
        let best = self.posteriors(haplotypes).into_iter().min_by(|a, b| a.1.total_cmp(&b.1));
        best.map_or([0, 0], |(pair, _)| pair)
    }
}

/// The odds in decibels against a haplotype, from those against each of its events. Once it has a
/// few, it is known to be a divergent one, on which more are much likelier.
fn together(priors: impl Iterator<Item = f64>) -> f64 {
    let (mut count, mut alone, mut among_many) = (0.0, 0.0, 0.0);
    for odds in priors {
        count += 1.0;
        alone += odds;
        among_many += (odds - RELIEF).max(odds.min(LIKELIEST));
    }
    let share = (ORDINARY as f64 / count).min(1.0);
    share * alone + (1.0 - share) * among_many
}

/// A haplotype with up to so many events in a window is not taken for a divergent one.
pub const ORDINARY: usize = 3;

/// On a divergent haplotype one base in ten may differ, and not one in a thousand. In decibels, the
/// odds against an event fall by the first of these, but not below the second.
const RELIEF: f64 = 20.0;
const LIKELIEST: f64 = 12.0;

/// The odds in decibels against the other chromosome's having an event too.
pub const SECOND_COPY: f64 = 3.0;

/// A slip that is rarer than this needs no careful treatment.
const SLIPPERY: f64 = 1e-3;

/// No one read is believed more, in decibels.
const MOST_BELIEF: u32 = 50;

/// A read whose errors cost this many decibels more than expected probably belongs elsewhere.
const OUTLIER: u32 = 80;

/// A read of haplotype `from` may come out as a copy of `to`.
#[derive(Clone, Copy)]
struct Slip {
    from: usize,
    to: usize,
    chance: f64,
    /// The odds in decibels against the same change in an ancestor.
    prior: f64,
}

/// For each haplotype, the likelihood of each read as a copy of it, over that of the read's best.
fn fits(candidates: &Candidates, pile: &Pile) -> Vec<Vec<f64>> {
    let Candidates { reads, haplotypes, .. } = candidates;
    let mut fits = vec![Vec::with_capacity(reads.len()); haplotypes.len()];
    for (index, read) in reads.iter().enumerate() {
        let misfits = haplotypes.iter().map(|haplotype| u32::from(haplotype.misfits[index]));
        let best = misfits.clone().min().unwrap_or(0);
        let belief = (OUTLIER + read.expected_cost).saturating_sub(best).min(MOST_BELIEF);
        let floor = ratio(belief.min(pile.reads[read.read].mapping_quality.into()));
        fits.iter_mut().zip(misfits).for_each(|(fits, it)| fits.push(ratio(it - best) + floor));
    }
    for (fits, haplotype) in fits.iter_mut().zip(haplotypes) {
        haplotype.doubled_reads.iter().for_each(|&read| fits[read] *= 2.0);
    }
    fits
}

/// The pairs of haplotypes that differ by one gap, or by two likely ones.
fn slips(haplotypes: &[Haplotype], slippage: &Slippage) -> Vec<Slip> {
    let mut slips = Vec::new();
    for pair in genotypes(haplotypes.len()) {
        let [a, b] = pair.map(|index| &haplotypes[index].bases);
        if a.len() == b.len() {
            continue;
        }
        let (start, [gap, []] | [[], gap]) = alignment::differing(a, b) else { continue };
        for [from, to] in [pair, [pair[1], pair[0]]] {
            let (original, copy) = (&haplotypes[from].bases, &haplotypes[to].bases);
            let repeat = Repeat::of_gap(gap, &original[start..]);
            let chance = slippage.chance(repeat, copy.len() as i32 - original.len() as i32);
            let prior = prior::of_repeat(repeat, gap.len() / repeat.unit);
            slips.push(Slip { from, to, chance, prior });
        }
    }

    // Where a window has two repeats, a read may slip in both.
    let mut is_linked = vec![vec![false; haplotypes.len()]; haplotypes.len()];
    slips.iter().for_each(|slip| is_linked[slip.from][slip.to] = true);
    let likely: Vec<Slip> = slips.iter().filter(|slip| slip.chance > SLIPPERY).copied().collect();
    for first in &likely {
        for second in likely.iter().filter(|it| it.from == first.to && it.to != first.from) {
            if !std::mem::replace(&mut is_linked[first.from][second.to], true) {
                let (chance, prior) = (first.chance * second.chance, first.prior + second.prior);
                slips.push(Slip { from: first.from, to: second.to, chance, prior });
            }
        }
    }
    slips
}

/// For each haplotype, the likelihood of each read if it comes from that one.
fn with_slips(fits: &[Vec<f64>], slips: &[Slip], scale: f64) -> Vec<Vec<f64>> {
    let mixed = (0..).zip(fits).map(|(from, own)| {
        let slips = slips.iter().filter(|slip| slip.from == from);
        let total: f64 = slips.clone().map(|slip| slip.chance).sum();
        // The scale multiplies the odds, so that the chances never add up to more than 1.
        let scale = scale / (1.0 + total * (scale - 1.0)).max(total * scale * 2.0);
        let mut mixed: Vec<f64> = own.iter().map(|fit| fit * (1.0 - total * scale)).collect();
        for slip in slips {
            let each = mixed.iter_mut().zip(&fits[slip.to]);
            each.for_each(|(mixed, fit)| *mixed += slip.chance * scale * fit);
        }
        mixed
    });
    mixed.collect()
}

/// The Phred-scaled likelihood of all reads under each pair of haplotypes.
fn pairs(likelihoods: &[Vec<f64>]) -> Vec<f64> {
    // So many reads' product cannot underflow.
    const READS: usize = 48;
    let of_pair = |[a, b]: [usize; 2]| {
        let chunks = likelihoods[a].chunks(READS).zip(likelihoods[b].chunks(READS));
        chunks.map(|(a, b)| phred(a.iter().zip(b).map(|(a, b)| (a + b) / 2.0).product())).sum()
    };
    genotypes(likelihoods.len()).map(of_pair).collect()
}

/// The probability that lies so many decibels below 1.
fn ratio(decibels: u32) -> f64 {
    static RATIOS: std::sync::LazyLock<[f64; 80]> =
        std::sync::LazyLock::new(|| std::array::from_fn(|decibels| chance(decibels as f64)));
    RATIOS.get(decibels as usize).copied().unwrap_or(0.0)
}
