//! Tells the reads that may run over the end of a contig.
//!
//! minibwa's text is all contigs end to end, and a seed is as long as the read matches that. One that goes
//! on into the next contig, if only by a base, is dropped. It may have been the read's only seed.

use rustc_hash::FxHashMap;

use crate::{
    Genome,
    fast::{MATCH, MISMATCH},
};

/// The length of a word. A match that is shorter places no read.
const WORD: usize = 20;

/// By the word with which it starts, each strand of each contig. A word that several start with has none.
pub struct ContigEnds(FxHashMap<u64, Option<Strand>>);

#[derive(Clone, Copy)]
struct Strand {
    contig: u32,
    is_reverse: bool,
}

impl ContigEnds {
    pub fn of(genome: &Genome) -> Self {
        let mut starts = FxHashMap::default();
        for contig in 0..genome.contigs().len() as u32 {
            for strand in [false, true].map(|is_reverse| Strand { contig, is_reverse }) {
                for (_, [word, _]) in words(&strand.first_bases(WORD, genome)) {
                    starts.entry(word).and_modify(|shared| *shared = None).or_insert(Some(strand));
                }
            }
        }
        Self(starts)
    }

    /// The most that a read's `bases` could score in a contig whose end they have, if they have any.
    pub fn highest_score(&self, bases: &[u8], genome: &Genome) -> Option<i32> {
        let score = |inside: &[u8], strand: Option<Strand>| match strand {
            Some(strand) => highest_score(inside, &strand.first_bases(2 * bases.len(), genome)),
            None => MATCH * inside.len() as i32,
        };
        let scores = words(bases).map(|(offset, [forward, reverse])| {
            let onwards = self.0.get(&forward).map(|&strand| score(&bases[offset..], strand));
            let before = || reverse_complement(&bases[..offset + WORD]);
            onwards.max(self.0.get(&reverse).map(|&strand| score(&before(), strand)))
        });
        scores.max().flatten()
    }
}

impl Strand {
    /// So many, or as many as it has.
    fn first_bases(self, count: usize, genome: &Genome) -> Vec<u8> {
        let (span, mut bases) = (genome.contig(self.contig as usize).span, Vec::new());
        let count = (span.end - span.start).min(count as u64);
        let start = if self.is_reverse { span.end - count } else { span.start };
        genome.fetch(start..start + count, &mut bases);
        if self.is_reverse { reverse_complement(&bases) } else { bases }
    }
}

/// No alignment of a start of `read` to `text` scores more, with whatever gaps. It is cut into the longest pieces that
/// the text has anywhere, and each cut costs a mismatch, which is less than any gap.
fn highest_score(mut read: &[u8], text: &[u8]) -> i32 {
    let (mut score, mut highest) = (0, 0);
    loop {
        let agrees =
            |&(&ours, &theirs): &(&u8, &u8)| ours == theirs || [ours, theirs].contains(&b'N');
        let piece_at = |start| read.iter().zip(&text[start..]).take_while(agrees).count();
        let piece = (0..text.len()).map(piece_at).max().unwrap_or(0);
        score += MATCH * piece as i32;
        highest = highest.max(score);
        let Some(rest) = read.get(piece + 1..) else { return highest };
        (read, score) = (rest, score + MATCH - MISMATCH);
    }
}

fn reverse_complement(bases: &[u8]) -> Vec<u8> {
    let complement = |base| b"ACGT".iter().position(|it| it == base).map_or(b'N', |it| b"TGCA"[it]);
    bases.iter().rev().map(complement).collect()
}

/// The offset of each word that has no `N`, the word, and its reverse complement.
fn words(bases: &[u8]) -> impl Iterator<Item = (usize, [u64; 2])> {
    let (mut forward, mut reverse, mut known) = (0u64, 0u64, 0);
    bases.iter().enumerate().filter_map(move |(at, &base)| {
        // A, C, T and G are 0 to 3.
        let code = u64::from(base >> 1 & 3);
        forward = (forward << 2 | code) & ((1 << (2 * WORD)) - 1);
        reverse = reverse >> 2 | (code ^ 2) << (2 * (WORD - 1));
        known = if base == b'N' { 0 } else { known + 1 };
        (known >= WORD).then(|| (at + 1 - WORD, [forward, reverse]))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_highest_score_bounds_any_alignment_and_tells_a_distant_copy() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let text = Vec::from_iter((0..300).map(|_| b"ACGT"[rng.usize(..4)]));
            let (mut read, mut at, mut score, mut errors) = (Vec::new(), 0, 0, 0);
            while read.len() < 130 {
                let (run, length) = (rng.usize(1..20), rng.usize(1..6));
                read.extend(&text[at..at + run]);
                let (added, skipped, price) = match rng.u8(..8) {
                    0 => (length, 0, 12 + 2 * length as i32),
                    1 => (0, length, 12 + 2 * length as i32),
                    _ => (1, 1, MISMATCH - MATCH),
                };
                read.extend((0..added).map(|_| if text[at + run] == b'A' { b'C' } else { b'A' }));
                (at, errors) = (at + run + skipped, errors + 1);
                score += MATCH * run as i32 - price;
            }
            let limit = MATCH * read.len() as i32 - MISMATCH * errors / 3;
            assert!((score..limit).contains(&highest_score(&read, &text)), "{score}, {limit}");
        }
    }
}
