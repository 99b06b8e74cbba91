//! Tells the reads that may run over the end of a contig.
//!
//! minibwa's text is all contigs end to end, and a seed is as long as the read matches that. One that goes
//! on into the next contig, if only by a base, is dropped. It may have been the read's only seed.

use rustc_hash::FxHashSet;

use crate::Genome;

/// The length of a word. A match that is shorter places no read.
const WORD: usize = 20;

/// The word with which each strand of each contig starts.
pub struct ContigEnds(FxHashSet<u64>);

impl ContigEnds {
    pub fn of(genome: &Genome) -> Self {
        let (mut starts, mut bases) = (FxHashSet::default(), Vec::new());
        for span in genome.contigs().map(|it| it.span).filter(|it| it.end - it.start >= WORD as u64)
        {
            for (strand, start) in [span.start, span.end - WORD as u64].into_iter().enumerate() {
                genome.fetch(start..start + WORD as u64, &mut bases);
                starts.extend(words(&bases).map(|(_, strands)| strands[strand]));
            }
        }
        Self(starts)
    }

    /// The most of a read's `bases` that would lie in a contig whose end it has, if it has any.
    pub fn most_inside(&self, bases: &[u8]) -> Option<usize> {
        let sides = words(bases).flat_map(|(offset, [forward, reverse])| {
            [(forward, bases.len() - offset), (reverse, offset + WORD)]
        });
        sides.filter(|(word, _)| self.0.contains(word)).map(|(_, inside)| inside).max()
    }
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
