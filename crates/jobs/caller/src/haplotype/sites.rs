//! From pairs of haplotypes to the genotypes of single sites, which is what samples can share.
//!
//! A genotype is as likely as the best pair of haplotypes that has it, counting the priors of that
//! pair's other events. So two ways of explaining the same reads compete, and are not both called.

use std::collections::BTreeSet;

use super::{
    Window,
    candidates::{Candidates, Haplotype},
    diplotypes::{ORDINARY, SECOND_COPY},
    duplication,
    event::Event,
    support::{Counter, Counts},
};
use crate::{
    allele::{Allele, Kind},
    errors::{Slippage, phred},
    evidence::{Sighting, Site, Support, genotype_index, genotypes, heteroplasmy, in_16_bits},
    pile::Pile,
    repeat::Repeat,
};

/// Each site at which a haplotype differs from the reference and the reads leave it a chance.
pub fn sites(
    window: &Window,
    candidates: &Candidates,
    posteriors: &[([usize; 2], f64)],
    pile: &Pile,
    slippage: &Slippage,
) -> Vec<(Site, Vec<Sighting>)> {
    let events = candidates.haplotypes.iter().flat_map(|haplotype| &haplotype.records);
    let mut places: Vec<_> = events.map(|event| event.site()).collect();
    places.sort_unstable();
    places.dedup();
    let order = duplication::likeliest_first(&candidates.haplotypes, posteriors);
    let best = posteriors.iter().min_by(|a, b| a.1.total_cmp(&b.1)).map_or([0, 0], |it| it.0);
    let best = best.map(|index| &candidates.haplotypes[index]);
    let contenders = contenders(&candidates.haplotypes, posteriors);
    let counter = Counter { candidates, pile, best, contenders };
    let best = best.map(|haplotype| &haplotype.records);
    let divergent = best.into_iter().filter(|events| events.len() > ORDINARY).flatten();
    let is_long =
        |allele: &Allele| allele.change().unsigned_abs() as usize >= duplication::SHORTEST;
    let long_gaps = best.into_iter().flatten().filter(|event| is_long(&event.allele));
    let weigh = |(position, kind)| {
        let locus = Locus::new(candidates, &order, position, kind, slippage);
        let table = locus.likelihoods(posteriors);
        let is_hopeless = kind == Kind::Snp && locus.is_hopeless(&table);
        if is_hopeless && !window.is_mitochondrial {
            return None;
        }
        let mut counts = counter.count(&locus);
        if window.is_guessed_at(position) {
            for (&(allele, _), support) in locus.alleles.iter().zip(&mut counts.anchored).skip(1) {
                let event = Event { position, allele: allele.clone() };
                support.is_imprecise |= is_part_of_guess(window, &event, best);
            }
        }
        let mut site = locus.site(&table, &mut counts)?;
        // Apart from fading, an artefact would not come with a divergent haplotype's other events. And a
        // SNP in one of three copies has too small a share of either strand's reads to be judged so.
        let is_copied = counter.is_copied(&locus);
        let is_divergent = divergent.clone().any(|event| event.site() == (position, kind));
        if !is_copied && !is_divergent && !candidates.has_faded {
            site.allow_for_strand_artefacts();
        }
        // A long gap itself changes the number of a chromosome's reads, also at the sites that it
        // deletes or copies.
        let is_deleted = long_gaps.clone().any(|gap| gap.replaced().contains(&position));
        if !is_deleted && !is_copied && !site.alleles.iter().any(|it| is_long(&it.0)) {
            site.allow_for_imbalance();
        }
        // So far every read that tells the alleles apart has counted.
        let alternates = counts.anchored[1..].iter().filter(|it| it.reads > 0);
        let anchored = counts.anchored[..1].iter().chain(alternates);
        for ((_, support), &anchored) in site.alleles.iter_mut().zip(anchored) {
            site.depth -= support.reads - anchored.reads;
            *support = anchored;
        }
        if window.is_mitochondrial && counts.lacking == 0 {
            site = match locus.has_long_gap() {
                true => site.weighed_by_counts(),
                false => site.favouring_commonest_allele(),
            };
        }
        // Where most molecules lack the site, a few errors in their reads may be all that it has.
        let all = site.reads() + counts.lacking;
        let is_notable = |(_, it): &(_, Support)| heteroplasmy::is_notable(it.reads, all);
        let is_hopeless = is_hopeless || (window.is_mitochondrial && counts.lacking > 0);
        (!is_hopeless || site.alleles[1..].iter().any(is_notable))
            .then_some((site, counts.sightings))
    };
    places.into_iter().filter_map(weigh).collect()
}

/// Whether an `event` beside a guess is the insertion, or comes only with that in the `best` haplotypes.
/// It may then be the insertion's first or last bases, which happen to resemble the reference.
fn is_part_of_guess(window: &Window, event: &Event, best: [&Vec<Event>; 2]) -> bool {
    let is_guess = |it: &Event| it.change() > 0 && window.is_guessed_at(it.position);
    let mut carriers = best.into_iter().filter(|events| events.contains(event)).peekable();
    is_guess(event)
        || (carriers.peek().is_some() && carriers.all(|events| events.iter().any(is_guess)))
}

/// For each haplotype, whether it is in a pair that has a chance, or is such a one less some events.
///
/// The others are mostly near-copies that a few reads' errors have spelt. A deep pile has so many of
/// those that every read of a true allele may fit one as well.
fn contenders(haplotypes: &[Haplotype], posteriors: &[([usize; 2], f64)]) -> Vec<bool> {
    let best = posteriors.iter().map(|it| it.1).fold(f64::MAX, f64::min);
    let likely = posteriors.iter().filter(|it| it.1 < best + HOPELESS).flat_map(|it| it.0);
    let likely: BTreeSet<usize> = likely.collect();
    let contends = |haplotype: &Haplotype| {
        let mut hosts = likely.iter().map(|&index| &haplotypes[index].events);
        hosts.any(|host| haplotype.events.iter().all(|event| host.contains(event)))
    };
    haplotypes.iter().map(contends).collect()
}

/// What is less likely than the best by this many decibels has no chance. Such a SNP leaves only strays.
const HOPELESS: f64 = 20.0;

/// One site's alleles among the haplotypes.
pub struct Locus<'a> {
    pub position: i32,
    pub kind: Kind,
    /// The reference's first, each with its prior.
    pub alleles: Vec<(&'a Allele, f64)>,
    /// The index of each haplotype's allele.
    pub carried: Vec<usize>,
    /// How seldom a read loses one unit here, as a Phred score.
    pub slip: f64,
}

impl<'a> Locus<'a> {
    /// A long duplication is spelt as in the first haplotype of `order` that has one of its length.
    /// Too few reads tell its spellings apart for each to be an allele.
    fn new(
        candidates: &'a Candidates,
        order: &[usize],
        position: i32,
        kind: Kind,
        slippage: &Slippage,
    ) -> Self {
        let Candidates { haplotypes, reference, .. } = candidates;
        let mut alleles = vec![(&Allele::Reference, 0.0)];
        let mut index = |haplotype: &'a Haplotype| {
            // An event that takes two records pays for the first.
            let priors = haplotype.priors.iter().chain(std::iter::repeat(&0.0));
            let mut events = haplotype.records.iter().zip(priors);
            let (event, &prior) = events.find(|(event, _)| event.site() == (position, kind))?;
            let is_same = |known: &Allele| {
                *known == event.allele
                    || (known.change() == event.change()
                        && duplication::source(event, reference).is_some())
            };
            alleles.iter().position(|(known, _)| is_same(known)).or_else(|| {
                // The cohort's prior knows only its length, so the likelihoods must keep the rest.
                let prior = prior - duplication::odds_against_difference(event, reference);
                alleles.push((&event.allele, prior));
                Some(alleles.len() - 1)
            })
        };
        let mut carried = vec![0; haplotypes.len()];
        order.iter().for_each(|&it| carried[it] = index(&haplotypes[it]).unwrap_or(0));
        let indels = alleles.iter().filter(|(allele, _)| allele.change() != 0);
        let repeats = indels.map(|(allele, _)| Repeat::of(allele, reference.from(position + 1)));
        let slips = repeats.map(|repeat| phred(slippage.chance(repeat, -(repeat.unit as i32))));
        let slip = slips.fold(50.0, f64::min);
        Self { position, kind, alleles, carried, slip }
    }

    /// The Phred-scaled likelihood of each genotype, with the best at 0.
    fn likelihoods(&self, posteriors: &[([usize; 2], f64)]) -> Vec<f64> {
        let mut table = vec![f64::MAX; genotype_index([0, self.alleles.len()])];
        for (pair, posterior) in posteriors {
            let [a, b] = pair.map(|haplotype| self.carried[haplotype]);
            let second = if a == b && a != 0 { SECOND_COPY } else { self.alleles[b].1 };
            let cell = &mut table[genotype_index([a, b])];
            *cell = cell.min(posterior - self.alleles[a].1 - second);
        }
        let best = table.iter().copied().fold(f64::MAX, f64::min);
        table.iter().map(|likelihood| likelihood - best).collect()
    }

    /// Whether an allele is so long, or short, that it has more reads or fewer than its share.
    pub fn has_long_gap(&self) -> bool {
        self.alleles.iter().any(|(allele, _)| allele.change().abs() >= 15)
    }

    /// Whether no genotype with an alternate allele has a chance.
    fn is_hopeless(&self, table: &[f64]) -> bool {
        table[1..].iter().all(|&likelihood| likelihood >= HOPELESS)
    }

    /// The site of the alleles that some read shows. The sightings in `counts` get their indexes there.
    fn site(&self, table: &[f64], counts: &mut Counts) -> Option<Site> {
        let Counts { supports, sightings, depth, .. } = counts;
        let is_shown = |&allele: &usize| allele == 0 || supports[allele].reads > 0;
        let kept: Vec<usize> = (0..self.alleles.len()).filter(is_shown).collect();
        if kept.len() == 1 && self.kind == Kind::Snp {
            return None;
        }
        for sighting in sightings {
            sighting.allele = kept.partition_point(|&allele| allele < sighting.allele);
        }

        // An allele that no read shows halves the chance of each read of its partner. But in a
        // repeat it may stand in for a neighbouring length, if all reads of that have slipped.
        let with_unseen = |a: usize| {
            let instead_of = |b: usize| {
                let each = if a == b { 3.0 } else { self.slip };
                table[genotype_index([a, b])]
                    + each * f64::from(supports[b].reads.max(u32::from(a != b)))
            };
            kept.iter().map(|&b| instead_of(b)).fold(f64::MAX, f64::min)
        };
        let shown: u32 = supports.iter().map(|support| support.reads).sum();
        let all_unseen =
            kept.iter().map(|&a| with_unseen(a)).fold(0.0, f64::max) + 10.0 * f64::from(shown);
        let likelihood = |[low, high]: [usize; 2]| match (kept.get(low), kept.get(high)) {
            (Some(&a), Some(&b)) => table[genotype_index([a, b])],
            (Some(&a), None) => with_unseen(a),
            _ => all_unseen,
        };
        let likelihoods = genotypes(kept.len() + 1).map(likelihood);
        let best = likelihoods.clone().fold(f64::MAX, f64::min);
        let alleles = kept.iter().map(|&a| (self.alleles[a].0.clone(), supports[a])).collect();
        let likelihoods = in_16_bits(kept.len(), likelihoods.map(|it| it - best)).collect();
        Some(Site {
            depth: *depth,
            ..Site::new(self.position as u32, self.kind, alleles, likelihoods)
        })
    }
}
