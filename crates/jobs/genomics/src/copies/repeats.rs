//! Whether the reference can hide an event's junction.
//!
//! Reads cross a junction and show it, unless it joins two copies of a repeat. So a stretch that has half the depth,
//! no breakpoint and no such repeat is no likelier a loss than a dip, wherever its heterozygotes end.

use std::ops::{Range, RangeInclusive};

use logstep_align::Genome;
use rustc_hash::FxHashMap;

use super::Event;

/// Copies are compared by words of so many bases.
const WORD: usize = 24;

/// They share so many words at one distance if they are as long as a read and alike, or as long as an Alu and 97%
/// alike. The Alus that any two places have nearby share far fewer.
const SHARED_WORDS: u32 = 120;

/// No Alu has so many. Two young ones are too often somewhere in the kilobases where a dip's ends may be, so shorter
/// copies count only at the likeliest ends.
const MORE_THAN_AN_ALU: u32 = 300;

/// Depth changes anywhere within the repeat, which may so reach this far beyond where an end may be.
const SLACK: u64 = 1000;

/// No end is sought further off than this, however wide the gap of unusable bins beside it.
const FURTHEST: u64 = 100_000;

/// Whether the two ends of an `event` may lie in copies of one repeat.
pub fn are_at_both_ends(genome: &Genome, event: &Event) -> bool {
    let Range { start, end } = event.span;
    let (contig, middle) = (genome.contig_at(start).span, start.midpoint(end));
    let bases_at = |whereabouts: &RangeInclusive<u64>, stated: u64, half: Range<u64>| {
        let mut bases = Vec::new();
        let from = whereabouts.start().saturating_sub(SLACK).max(stated.saturating_sub(FURTHEST));
        let to = (whereabouts.end() + SLACK).min(stated + FURTHEST);
        let [from, to] = [from, to].map(|it| it.clamp(half.start, half.end));
        genome.fetch(from..to.max(from), &mut bases);
        bases
    };
    let shared_at = |[first, second]: &[RangeInclusive<u64>; 2]| {
        let first = bases_at(first, start, contig.start..middle);
        shared_words(&first, &bases_at(second, end, middle..contig.end))
    };
    shared_at(&event.ends) >= MORE_THAN_AN_ALU
        || shared_at(&[start..=start, end..=end]) >= SHARED_WORDS
}

/// The most that lie at one distance.
fn shared_words(first: &[u8], second: &[u8]) -> u32 {
    // A word has one place, so those of a microsatellite are spread over many distances.
    let known = first.windows(WORD).zip(0i64..).filter(|(word, _)| !word.contains(&b'N'));
    let places = FxHashMap::from_iter(known);
    let mut by_distance = FxHashMap::<i64, u32>::default();
    for (word, place) in second.windows(WORD).zip(0i64..) {
        if let Some(earlier) = places.get(word) {
            *by_distance.entry(place - earlier).or_default() += 1;
        }
    }
    by_distance.into_values().max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_and_close_copies_are_a_repeat() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut random = |length| Vec::from_iter((0..length).map(|_| b"ACGT"[rng.usize(..4)]));
        let element = random(300);
        let diverged = |step| {
            let mut copy = element.clone();
            copy.iter_mut()
                .step_by(step)
                .for_each(|it| *it = if *it == b'A' { b'C' } else { b'A' });
            copy
        };
        let (microsatellite, gap) = (b"CA".repeat(200), vec![b'N'; 400]);
        for (first, second, expected) in [
            (&element, diverged(60), true),
            (&element, diverged(28), false),
            (&element, element[..100].to_vec(), false),
            (&microsatellite, microsatellite.clone(), false),
            (&gap, gap.clone(), false),
        ] {
            let first = [random(900), first.clone()].concat();
            let shared = shared_words(&first, &[second, random(700)].concat());
            assert_eq!(shared >= SHARED_WORDS, expected);
        }
    }
}
