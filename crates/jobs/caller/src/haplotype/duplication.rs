//! Tandem duplications that are too long for most reads to cross.
//!
//! Such a haplotype has every stretch that the reference has, and one more: the junction of its two
//! copies. So no read speaks for the reference, and only the *number* of reads tells one duplicated
//! chromosome from two. Reads are taken to start at random, as densely as they do on either side.

use std::{f64::consts::LOG10_E, ops::Range};

use super::{
    candidates::{Candidates, Haplotype},
    event::Event,
};
use crate::{
    allele::Allele,
    evidence::genotypes,
    pile::{Pile, Read, Reference},
};

/// Enough reads cross a shorter duplication to tell its genotype.
pub const SHORTEST: usize = 40;

/// From this length on, hardly a read reaches beyond both ends of a copy.
pub const UNCROSSED: usize = 120;

/// The share of a duplication's further reads that are seen. Others are lost when their mates seem
/// to overlap.
const YIELD: f64 = 0.8;

/// The yield is taken to be so much lower, so that a doubtful homozygote is not called heterozygous.
const LEAN: f64 = 0.13;

/// Where more reads than this start at each position, as above 40x, the lean stops growing with them.
/// It would otherwise overrule them however many they are.
const LEANING_DENSITY: f64 = 0.25;

/// The most SNPs that are tried in a first copy.
const MOST_SNPS: usize = 4;

/// The density of reads is measured over this many positions on each side of a window.
const FLANK: i32 = 1000;

/// The stretch of the reference that `event` copies, nine bases in ten at least, if it is long.
pub fn source(event: &Event, reference: &Reference) -> Option<Range<i32>> {
    source_of(event.allele.inserted(), event, reference)
}

/// The same, if `event` inserted only these bases.
fn source_of(inserted: &[u8], event: &Event, reference: &Reference) -> Option<Range<i32>> {
    if inserted.len() < SHORTEST {
        return None;
    }
    let (start, length) = (event.position + 1, inserted.len() as i32);
    // A difference between the copies keeps an insertion from moving to their start. It then begins
    // with what follows it in the reference, and ends with what comes before it.
    let matches = |position: i32, shift: i32| {
        i32::from(inserted[(position - start) as usize] == reference.at(position - shift))
    };
    let mut copied: i32 = (start..start + length).map(|position| matches(position, length)).sum();
    let mut best = (copied, start);
    for position in start..start + length {
        copied += matches(position, 0) - matches(position, length);
        best = best.max((copied, position + 1));
    }
    let (copied, end) = best;
    (10 * copied >= 9 * length).then_some(end - length..end)
}

/// The bases that `events` add by long duplications.
pub fn bases(events: &[Event], reference: &Reference) -> usize {
    let copying = events.iter().filter(|event| copies(event, reference).next().is_some());
    copying.map(|event| event.allele.inserted().len()).sum()
}

/// How many copies of a long stretch `event` adds, if that is what it does. Several fit nearly all the
/// reads of one, and would beat it if they did not have to answer for the number of reads too.
///
/// In a repeat, one copy of two units is also two copies of one. The fewest come first.
pub fn copies(event: &Event, reference: &Reference) -> impl Iterator<Item = usize> {
    let inserted = event.allele.inserted();
    let is_copy = |bases| source_of(bases, event, reference).is_some();
    (1..=inserted.len() / SHORTEST)
        .filter(|&count| inserted.len().is_multiple_of(count))
        .filter(move |count| inserted.chunks(inserted.len() / count).all(is_copy))
}

/// Other spellings of each duplication among `events`: an exact copy, and one whose first copy alone
/// has one of `snps`. Assembly rests on the few reads at the junction, and may get either wrong.
pub fn respellings(events: &[Event], snps: &[Event], reference: &Reference) -> Vec<Vec<Event>> {
    let mut all = Vec::new();
    for event in events {
        let Some(source) = source(event, reference) else { continue };
        let mut add = |bases: Vec<u8>, moved: Option<&Event>| {
            let others = events.iter().filter(|&other| other != event && Some(other) != moved);
            let insertion = Event { position: source.start - 1, allele: Allele::Insertion(bases) };
            let mut respelt: Vec<_> = others.cloned().chain([insertion]).collect();
            respelt.sort_unstable();
            all.push(respelt);
        };
        let exact = reference.get(source.clone());
        add(exact.to_vec(), None);
        let first_copy =
            if event.position + 1 == source.start { event.allele.inserted() } else { exact };
        for snp in snps.iter().filter(|snp| source.contains(&snp.position)).take(MOST_SNPS) {
            let mut bases = first_copy.to_vec();
            if let (Allele::Base(base), Some(old)) =
                (&snp.allele, bases.get_mut((snp.position - source.start) as usize))
            {
                *old = *base;
                add(bases, Some(snp));
            }
        }
    }
    all
}

/// Gives a difference between a duplication's copies a record of its own, as a SNP beside an exact copy,
/// unless the duplication is short and the reads prove its spelling.
///
/// Without a read from the junction to the SNP, it may as well be in the other copy or on the other
/// chromosome. Those spellings would compete, though all agree that there is a duplication and a SNP.
/// And a long duplication's record is filtered as imprecise, which would hide a SNP within it.
pub fn expose_snps(candidates: &mut Candidates, posteriors: &[([usize; 2], f64)]) {
    /// More decibels than one read's error can give.
    const PROOF: f64 = 50.0;
    /// Few reads of 150 bases span both copies of a duplication this long.
    const SELDOM_SPANNED: usize = 70;
    let Candidates { haplotypes, reference, .. } = candidates;
    if haplotypes.iter().all(|haplotype| haplotype.duplicated == 0) {
        return;
    }
    let respelt: Vec<_> =
        haplotypes.iter().map(|it| with_exact_copy(&it.records, reference)).collect();
    let Some(&([a, b], best)) = posteriors.iter().min_by(|a, b| a.1.total_cmp(&b.1)) else {
        return;
    };
    let is_in_doubt = posteriors.iter().any(|(pair, posterior)| {
        *posterior < best + PROOF && pair.iter().all(|&index| respelt[index].is_none())
    });
    // One site cannot hold two spellings, so a difference between those would be lost.
    let has_two_spellings = haplotypes[a].duplicated == haplotypes[b].duplicated
        && respelt[a].is_some() != respelt[b].is_some();
    // Copies with several differences are rather the units of a repeat, whose spelling must stay.
    let hides_a_snp = |index: usize| {
        let Haplotype { duplicated, records, .. } = &haplotypes[index];
        let gained = respelt[index].as_ref().map(|it| it.len() - records.len());
        *duplicated >= SELDOM_SPANNED && gained == Some(1)
    };
    if hides_a_snp(a) || hides_a_snp(b) || is_in_doubt || has_two_spellings {
        for (haplotype, records) in haplotypes.iter_mut().zip(respelt) {
            if let Some(records) = records {
                haplotype.priors = records.iter().map(|it| it.prior(reference)).collect();
                haplotype.records = records;
            }
        }
    }
}

/// `records` with an inexact copy made exact, and a SNP for each of its few differences.
fn with_exact_copy(records: &[Event], reference: &Reference) -> Option<Vec<Event>> {
    let copy = records.iter().find(|event| unlike_copies(event, reference) == Some(1))?;
    let (source, inserted) = (source(copy, reference)?, copy.allele.inserted());
    let faced = (copy.position + 1..source.end).chain(source.start..=copy.position);
    let differing = faced.zip(inserted).filter(|&(position, &base)| reference.at(position) != base);
    let mut added: Vec<_> =
        differing.map(|(position, &base)| Event { position, allele: Allele::Base(base) }).collect();
    let allele = Allele::Insertion(reference.get(source.clone()).to_vec());
    added.push(Event { position: source.start - 1, allele }.left_aligned(reference)?);
    let others = records.iter().filter(|&other| other != copy);
    let clashes = others.clone().any(|other| added.iter().any(|event| event.excludes(other)));
    (added.len() <= 1 + MOST_SNPS && !clashes).then(|| others.cloned().chain(added).collect())
}

/// The odds in decibels against the differences between `event`'s copies and their source, if any.
pub fn odds_against_difference(event: &Event, reference: &Reference) -> f64 {
    let Some(count) = unlike_copies(event, reference) else { return 0.0 };
    // Several on one chromosome give nearly the reads of one on each, which is far commoner. But that
    // pays for two insertions if they are spelt differently, so these must pay for one more too.
    // Only a read that crosses a whole copy tells the two apart. Without any, the commoner must win.
    match (count, event.allele.inserted().len() / count) {
        (1, _) => 30.0,
        (_, ..UNCROSSED) => 30.0 + 70.0,
        _ => 1000.0,
    }
}

/// The fewest of `event`'s [`copies`], if any of them is inexact.
pub fn unlike_copies(event: &Event, reference: &Reference) -> Option<usize> {
    let (count, inserted) = (copies(event, reference).next()?, event.allele.inserted());
    let is_exact =
        |copy| source_of(copy, event, reference).is_some_and(|it| reference.get(it) == copy);
    (!inserted.chunks(inserted.len() / count).all(is_exact)).then_some(count)
}

/// Adds what the number of reads says to the Phred-scaled `likelihoods` of each pair of haplotypes.
pub fn count_reads(candidates: &Candidates, pile: &Pile, likelihoods: &mut [f64]) {
    let Candidates { haplotypes, span, .. } = candidates;
    if haplotypes.iter().all(|haplotype| haplotype.duplicated == 0) {
        return;
    }
    // Each further base of a chromosome costs the chance that no read starts there.
    let density = density(pile, span) * share_kept(candidates, pile);
    let cost = 10.0 * LOG10_E * (YIELD * density - LEAN * density.min(LEANING_DENSITY)) / 2.0;
    let pairs = || genotypes(haplotypes.len()).map(|pair| pair.map(|it| haplotypes[it].duplicated));
    let copies = |pair: [usize; 2]| pair.iter().filter(|&&bases| bases > 0).count();
    let mut best = [f64::MAX; 3];
    for (pair, likelihood) in pairs().zip(&mut *likelihoods) {
        *likelihood += cost * (pair[0] + pair[1]) as f64;
        best[copies(pair)] = best[copies(pair)].min(*likelihood);
    }
    // Depth varies more than chance would have it, so two copies are told from one half as surely.
    for (_, likelihood) in pairs().zip(likelihoods).filter(|&(pair, _)| copies(pair) == 2) {
        *likelihood += (best[1] - best[2]) / 2.0;
    }
}

/// The indexes of `haplotypes`: first those without a duplication, then the others from the likeliest
/// down, each judged as the only spelling in its pair.
pub fn likeliest_first(haplotypes: &[Haplotype], posteriors: &[([usize; 2], f64)]) -> Vec<usize> {
    let is_duplicated = |index: usize| haplotypes[index].duplicated > 0;
    let mut best = vec![f64::MAX; haplotypes.len()];
    for &([a, b], posterior) in posteriors {
        for (this, other) in [(a, b), (b, a)] {
            if !is_duplicated(this) {
                best[this] = f64::MIN;
            } else if this == other || !is_duplicated(other) {
                best[this] = best[this].min(posterior);
            }
        }
    }
    let mut order: Vec<_> = (0..haplotypes.len()).collect();
    order.sort_by(|&a, &b| best[a].total_cmp(&best[b]));
    order
}

/// The share that thinning has left of the reads that a duplication adds. They make their own stretch
/// deeper, so it is less than on either side.
fn share_kept(Candidates { haplotypes, reads, .. }: &Candidates, pile: &Pile) -> f64 {
    let is_added = |index: &usize| {
        let mut duplicated = haplotypes.iter().filter(|haplotype| haplotype.duplicated > 0);
        duplicated.any(|it| {
            it.misfits[*index] < haplotypes[0].misfits[*index]
                || it.doubled_reads.binary_search(index).is_ok()
        })
    };
    let added = (0..reads.len()).filter(is_added).map(|index| &pile.reads[reads[index].read]);
    let (kept, all) =
        added.fold((0.0, 0.0), |(kept, all), read| (kept + 1.0, all + read.stands_for));
    if all > 0.0 { f64::from(kept / all) } else { 1.0 }
}

/// The reads that started at each position beside `span` before thinning, where there are any.
fn density(pile: &Pile, span: &Range<i32>) -> f64 {
    let (mut reads, mut positions) = (0.0, 0);
    for flank in [span.start - FLANK..span.start, span.end..span.end + FLANK] {
        positions += flank.clone().filter(|&position| pile.depth(position) > 0).count();
        // Each counts by its share in the flank, since all of an amplicon's may start at its only position.
        for (_, Read { span, stands_for, .. }) in pile.over(flank.clone()) {
            let shared = span.start.max(flank.start)..span.end.min(flank.end);
            reads += f64::from(*stands_for) * shared.len() as f64 / span.len() as f64;
        }
    }
    reads / positions.max(1) as f64
}
