//! Seeks a read in a stretch of the genome, however common its seeds are elsewhere.

use std::ops::Range;

use super::{
    planes::{LONGEST_READ, Strand, funnel},
    reference::Reference,
};

/// The read is cut into probes of this many bases.
const PROBE: usize = 10;

/// A bit stands for each origin, and this many words of them are tried together.
const WORDS: usize = 8;
const WORDS_FACED: usize = WORDS + LONGEST_READ / 64;

/// Adds to `found` those of `origins` at which some probe of `read` matches exactly.
#[inline(never)]
pub fn scan(read: &Strand, origins: Range<i64>, reference: Reference, found: &mut Vec<i64>) {
    reference.simd.run(
        #[inline(always)]
        || {
            let codes = read.codes();
            for first in origins.clone().step_by(64 * WORDS) {
                let matches = match_probes(&codes[..read.len], reference.table.words(first));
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

#[inline(always)]
fn match_probes(codes: &[u8], [low, high]: [[u64; WORDS_FACED]; 2]) -> [u64; WORDS] {
    // Where the genome has each base. It has the unknown one nowhere.
    let mut places = [[0; WORDS_FACED]; 5];
    for word in 0..WORDS_FACED {
        let (low, high) = (low[word], high[word]);
        for (code, bits) in
            [!low & !high, low & !high, !low & high, low & high].into_iter().enumerate()
        {
            places[code][word] = bits;
        }
    }
    let mut any = [0; WORDS];
    for (number, probe) in codes.as_chunks::<PROBE>().0.iter().enumerate() {
        let mut all = [u64::MAX; WORDS];
        for (offset, &code) in (number * PROBE..).zip(probe) {
            let faced = &places[usize::from(code)][offset / 64..][..WORDS + 1];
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
