//! Assembles a haplotype that differs from the reference all along a window.
//!
//! No one read spells all of such a haplotype, and on a part of it most of its reads still fit too
//! badly to count. So it cannot be reached one event at a time.

use std::cmp::Reverse;

use super::{
    assembly::{self, Text},
    candidates::Candidates,
};

/// Adds the haplotypes that reads assemble into, if several fit neither of `pair`.
pub fn assemble_misfits(candidates: &mut Candidates, pair: [usize; 2]) {
    let mut misfits: Vec<usize> = candidates.misfits(&pair).collect();
    let least = (candidates.reads.len() / 12).max(2);
    if misfits.len() < least {
        return;
    }
    misfits.sort_by_key(|&read| Reverse(candidates.text(read).0.len()));
    let text = |read: usize| {
        let (bases, costs) = candidates.text(read);
        Text { bases: bases.to_vec(), qualities: costs.to_vec() }
    };
    let forwards: Vec<Text> = (0..candidates.reads.len()).map(text).collect();
    let backwards: Vec<Text> = forwards.iter().map(Text::reversed).collect();

    for _ in 0..MOST_TRIES {
        let Some((&seed, others)) = misfits.split_first().filter(|_| misfits.len() >= least) else {
            return;
        };
        let mut contig = forwards[seed].bases.clone();
        for reads in [&forwards, &backwards] {
            // The seed's own end may have errors.
            contig.truncate(contig.len() - TRIMMED.min(contig.len().saturating_sub(2 * TRIMMED)));
            grow(&mut contig, reads, 2 * candidates.span.len());
            contig.reverse();
        }
        let known = candidates.haplotypes.len();
        let reference = candidates.reference.get(candidates.span.clone());
        if let Some(bases) = graft(&contig, reference)
            && !assembly::has_inversion(reference, &contig)
        {
            candidates.add(bases);
        }
        let added: Vec<usize> = (known..candidates.haplotypes.len()).collect();
        let still: Vec<usize> = candidates.misfits(&added).collect();
        misfits = others.iter().copied().filter(|read| still.contains(read)).collect();
    }
}

const MOST_TRIES: usize = 3;

/// The bases that a seed loses at each end.
const TRIMMED: usize = 20;

/// Grows `contig` to the right as far as `reads` reach.
fn grow(contig: &mut Vec<u8>, reads: &[Text], longest: usize) {
    while contig.len() < longest {
        let before = contig.len();
        assembly::extend(contig, reads);
        if contig.len() == before {
            break;
        }
    }
}

/// The `reference` with `contig` in place of its counterpart. Ends that match nowhere are dropped.
fn graft(contig: &[u8], reference: &[u8]) -> Option<Vec<u8>> {
    let starts = (0..=contig.len().checked_sub(ANCHOR)?).step_by(ANCHOR / 4);
    let anchor = |start: usize| Some((start, locate(contig[start..].first_chunk()?, reference)?));
    let (first, left) = starts.clone().find_map(anchor)?;
    let (last, right) = starts.map(|start| contig.len() - ANCHOR - start).find_map(anchor)?;
    let (before, after) = (&reference[..left], &reference[right + ANCHOR..]);
    (first <= last && left <= right)
        .then(|| [before, &contig[first..last + ANCHOR], after].concat())
}

/// Each end of a contig is placed by this many bases, of which so many may differ.
const ANCHOR: usize = 16;
const MOST_MISMATCHES: u8 = 3;

/// The one place in `text` that `word` fits best.
fn locate(word: &[u8; ANCHOR], text: &[u8]) -> Option<usize> {
    let (mut best, mut least) = (None, MOST_MISMATCHES + 1);
    for (place, faced) in text.array_windows::<ANCHOR>().enumerate() {
        let mismatches: u8 = (0..ANCHOR).map(|at| u8::from(faced[at] != word[at])).sum();
        if mismatches <= least {
            (best, least) = ((mismatches < least).then_some(place), mismatches);
        }
    }
    best
}
