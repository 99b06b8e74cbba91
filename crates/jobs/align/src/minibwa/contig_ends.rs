//! Tells the reads that may run over the end of a contig.
//!
//! minibwa's text is all contigs end to end, and a seed is as long as the read matches that. One that goes
//! on into the next contig, if only by a base, is dropped. It may have been the read's only seed.

use rustc_hash::FxHashSet;

use crate::Genome;

/// The length of a word. A match that is shorter places no read.
const WORD: u32 = 20;

/// A hash of the first and the last word of each contig.
pub struct ContigEnds(FxHashSet<u32>);

impl ContigEnds {
    pub fn of(genome: &Genome) -> Self {
        let (mut hashes, mut bases) = (FxHashSet::default(), Vec::new());
        for span in genome.contigs().map(|it| it.span).filter(|it| it.end - it.start >= WORD.into())
        {
            for start in [span.start, span.end - u64::from(WORD)] {
                genome.fetch(start..start + u64::from(WORD), &mut bases);
                hashes.extend(words(&bases));
            }
        }
        Self(hashes)
    }

    /// Whether a read has one of those words, on either strand. It seldom says so wrongly.
    pub fn are_in(&self, bases: &[u8]) -> bool {
        words(bases).any(|hash| self.0.contains(&hash))
    }
}

/// A hash of each word that has no `N`, which is the same for its reverse complement.
fn words(bases: &[u8]) -> impl Iterator<Item = u32> {
    let (mut forward, mut reverse, mut known) = (0u64, 0u64, 0);
    bases.iter().filter_map(move |&base| {
        // A, C, T and G are 0 to 3.
        let code = u64::from(base >> 1 & 3);
        forward = (forward << 2 | code) & ((1 << (2 * WORD)) - 1);
        reverse = reverse >> 2 | (code ^ 2) << (2 * (WORD - 1));
        known = if base == b'N' { 0 } else { known + 1 };
        let hash = forward.min(reverse).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        (known >= WORD).then_some(hash as u32)
    })
}
