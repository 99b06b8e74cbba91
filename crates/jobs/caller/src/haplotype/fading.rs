//! After a long run of one base, a sequencer may keep giving that base, whatever the molecule has.
//!
//! Most reads of one strand then err alike, and spell a haplotype. The other strand meets the same place
//! before the run, and is sound. So a haplotype is not believed if it rests on one strand's *echoes*: the
//! bases that repeat a run which the read has just given, and the other strand speaks against it.

use std::ops::Range;

use super::{Event, candidates::Candidates, diplotypes::Diplotypes};
use crate::{
    allele::Allele,
    errors::ErrorModel,
    evidence::genotype_index,
    pile::{Pile, Reference, Spelling},
    repeat::Repeat,
};

/// A read may fade after so many of one base in a row, and for so many cycles after the last such run.
const RUN: usize = 8;
const CYCLES: usize = 60;
const REACH: i32 = (RUN + CYCLES) as i32;

/// Of the odds against fading, the other strand and the priors must make up this much: about six reads, against one
/// SNP of good bases. Fewer may well have missed a true heterozygote's allele. See `journal/filters-that-cost-calls.md`.
const OTHER_STRANDS_SHARE: f64 = 0.75;

/// Whether a `snp` gives the base of a run that lies near enough for it to be an echo.
pub fn may_be_echo(snp: &Event, reference: &Reference) -> bool {
    let Allele::Base(base) = snp.allele else { return false };
    let near = reference.get(snp.position - REACH..snp.position + REACH);
    near.split(|&it| it != base).any(|run| run.len() >= RUN)
}

/// The same candidates with one strand's echoes ignored, if the `best` pair is then far behind another, which the
/// other strand prefers too.
pub fn without_echoes<'a>(
    candidates: &Candidates<'a>,
    best: [usize; 2],
    window: &Range<i32>,
    pile: &Pile,
    model: &ErrorModel,
) -> Option<Candidates<'a>> {
    // The bases after a run tell its length, and those are no echoes.
    let is_slip = |&index: &usize| match &candidates.haplotypes[index].events[..] {
        [] => true,
        [event] => {
            let after = candidates.reference.from(event.position + 1);
            (1..=2).contains(&event.change().abs()) && Repeat::of(&event.allele, after).is_tandem()
        }
        _ => false,
    };
    // Echoes may complete a run that the reference has nearly, or spell one in the best haplotypes.
    let near = candidates.reference.get(window.start - REACH..window.end + REACH);
    let is_near_run = || {
        has_run(near, RUN - 1)
            || best.iter().any(|&it| has_run(&candidates.haplotypes[it].bases, RUN))
    };
    if best.iter().all(is_slip) || !is_near_run() {
        return None;
    }
    // Where an amplicon is read in one direction, nothing can tell an echo from a variant.
    let middle = window.start.midpoint(window.end);
    let reads = candidates.reads.iter().map(|it| &pile.reads[it.read]);
    let reverse = reads.filter(|it| it.is_reverse_at(middle)).count();
    let has_witnesses = |&is_reverse: &bool| {
        let others = if is_reverse { candidates.reads.len() - reverse } else { reverse };
        10 * others >= candidates.reads.len()
    };
    [false, true].into_iter().filter(has_witnesses).find_map(|is_reverse| {
        let mut earlier = Spelling::default();
        let echoes = (0..candidates.reads.len())
            .flat_map(|read| echoes(candidates, read, is_reverse, window, pile, &mut earlier));
        let trial = candidates.ignoring(echoes)?;
        let posteriors =
            Diplotypes::new(&trial, pile, &model.slippage).posteriors(&trial.haplotypes);
        let &(rival, least) = posteriors.iter().min_by(|a, b| a.1.total_cmp(&b.1))?;
        let behind = posteriors[genotype_index(best)].1 - least;
        let rarity = rarity(is_reverse, window, pile, model);
        if behind <= 0.0 || behind < rarity {
            return None;
        }
        // Without its echoes a strand can show only the reference, and so would outvote a true variant.
        let own = (0..candidates.reads.len()).flat_map(|read| {
            let is_own = gave(candidates, read, is_reverse, window, pile);
            (0..candidates.text(read).0.len()).filter(is_own).map(move |offset| (read, offset))
        });
        let other_strand = Diplotypes::new(&candidates.ignoring(own)?, pile, &model.slippage);
        let denial = other_strand.likelihood(best) - other_strand.likelihood(rival);
        let posteriors = other_strand.posteriors(&candidates.haplotypes);
        let behind = posteriors[genotype_index(best)].1 - posteriors[genotype_index(rival)].1;
        (denial > 0.0 && behind > OTHER_STRANDS_SHARE * rarity).then_some(trial)
    })
}

fn has_run(bases: &[u8], length: usize) -> bool {
    bases.chunk_by(u8::eq).any(|run| run.len() >= length)
}

/// The odds in decibels against a strand's having faded in `window`. A sequencer mostly knows when it is in
/// trouble, so they grow with the quality of that strand's mismatches.
fn rarity(is_reverse: bool, window: &Range<i32>, pile: &Pile, model: &ErrorModel) -> f64 {
    const DECIBELS_A_QUALITY: f64 = 2.5;
    const MOST_DECIBELS: f64 = 60.0;
    // It starts from one good base.
    let (mut sum, mut count) = (30.0, 1.0);
    for (_, read) in pile.over(window.clone()) {
        for (position, call) in pile.mismatches(read) {
            if window.contains(&position) && read.is_reverse_at(position) == is_reverse {
                sum += f64::from(model.calibration.quality(call.quality()));
                count += 1.0;
            }
        }
    }
    (DECIBELS_A_QUALITY * sum / count).min(MOST_DECIBELS)
}

/// Tells whether one strand gave the base at an offset of the excerpt with this `index`.
fn gave<'a>(
    candidates: &Candidates,
    index: usize,
    is_reverse: bool,
    window: &Range<i32>,
    pile: &'a Pile,
) -> impl Fn(&usize) -> bool + Copy + use<'a> {
    let read = &pile.reads[candidates.reads[index].read];
    let first = window.start.max(read.extent().start);
    move |&offset| read.is_reverse_at(first + offset as i32) == is_reverse
}

/// The echoes among the bases that one strand gave of the excerpt with this `index`, each after that index.
fn echoes(
    candidates: &Candidates,
    index: usize,
    is_reverse: bool,
    window: &Range<i32>,
    pile: &Pile,
    earlier: &mut Spelling,
) -> Vec<(usize, usize)> {
    let (read, bases) = (&pile.reads[candidates.reads[index].read], candidates.text(index).0);
    let is_own = gave(candidates, index, is_reverse, window, pile);
    if ![0, bases.len() - 1].iter().any(is_own) {
        return Vec::new();
    }
    let before = if is_reverse {
        window.end..window.end + REACH
    } else {
        window.start - REACH..window.start
    };
    pile.spell(read, before, earlier);
    // In the order of the cycles.
    let mut text = Vec::with_capacity(earlier.bases.len() + bases.len());
    text.extend(earlier.bases.iter().map(|&base| (base, None)));
    text.extend(bases.iter().zip(0..).map(|(&base, offset)| (base, Some(offset))));
    if is_reverse {
        text[..earlier.bases.len()].reverse();
        text[earlier.bases.len()..].reverse();
    }

    let (mut found, mut fading, mut cycles_left) = (Vec::new(), b'N', 0);
    for run in text.chunk_by(|a, b| a.0 == b.0) {
        // A run's first bases are the molecule's, unless it is so long that the read may have faded into it.
        let is_echo = run[0].0 == fading && cycles_left > 0 || run.len() >= 2 * RUN;
        let echoes = run.iter().skip(if is_echo { 0 } else { RUN }).filter_map(|it| it.1);
        found.extend(echoes.filter(is_own).map(|it| (index, it)));
        if run.len() >= RUN {
            (fading, cycles_left) = (run[0].0, run.len() + CYCLES);
        }
        cycles_left = cycles_left.saturating_sub(run.len());
    }
    found
}
