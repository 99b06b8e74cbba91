//! Seeks a read in a stretch of the genome, however common its seeds are elsewhere.

use std::ops::Range;

use super::{
    planes::{LONGEST_READ, Strand, funnel},
    reference::Reference,
};

/// The read is cut into probes of this many bases.
const PROBE: usize = 10;

/// The words that a read reaches beyond its origin.
const READ_WORDS: usize = LONGEST_READ / 64;

/// Adds to `found` those of `origins` at which some probe of `read` matches exactly. That is all at
/// which it has at most this many `differences`.
#[inline(never)]
pub fn scan(
    read: &Strand,
    differences: usize,
    origins: Range<i64>,
    reference: Reference,
    found: &mut Vec<i64>,
) {
    const WORDS: usize = 8;
    reference.simd.run(
        #[inline(always)]
        || {
            let (codes, step) = (read.codes(), PROBE.max(read.len / (differences + 1)));
            let probes = (0..=read.len - PROBE).step_by(step);
            for first in origins.clone().step_by(64 * WORDS) {
                let genome = reference.table.words::<{ WORDS + READ_WORDS }>(first);
                let matches: [u64; WORDS] = match_probes(&codes, probes.clone(), genome);
                for (word, mut bits) in (first..).step_by(64).zip(matches) {
                    while bits != 0 {
                        found.extend(
                            Some(word + i64::from(bits.trailing_zeros()))
                                .filter(|at| *at < origins.end),
                        );
                        bits &= bits - 1;
                    }
                }
            }
        },
    );
}

/// Whether some probe in this `part` of a read matches within 64 bases of `origin`, but not there.
#[inline(always)]
pub fn matches_nearby(
    codes: &[u8; LONGEST_READ],
    part: Range<usize>,
    origin: i64,
    reference: Reference,
) -> bool {
    let probes = (part.start..=part.end - PROBE).step_by(PROBE / 2);
    let [before, after] =
        match_probes(codes, probes, reference.table.words::<{ 2 + READ_WORDS }>(origin - 64));
    before | after >> 1 != 0
}

/// A bit for each of `64 * WORDS` origins, set if the probe at one of these offsets matches there.
#[inline(always)]
fn match_probes<const WORDS: usize, const FACED: usize>(
    codes: &[u8; LONGEST_READ],
    probes: impl Iterator<Item = usize>,
    [low, high]: [[u64; FACED]; 2],
) -> [u64; WORDS] {
    // Where the genome has each base. It has the unknown one nowhere.
    let mut places = [[0; FACED]; 5];
    for word in 0..FACED {
        let (low, high) = (low[word], high[word]);
        for (code, bits) in
            [!low & !high, low & !high, !low & high, low & high].into_iter().enumerate()
        {
            places[code][word] = bits;
        }
    }
    let mut any = [0; WORDS];
    for start in probes {
        let mut all = [u64::MAX; WORDS];
        for offset in start..start + PROBE {
            let faced = &places[usize::from(codes[offset])][offset / 64..][..WORDS + 1];
            for word in 0..WORDS {
                all[word] &= funnel(faced[word], faced[word + 1], offset);
            }
        }
        for word in 0..WORDS {
            any[word] |= all[word];
        }
    }
    any
}
