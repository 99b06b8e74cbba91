//! Seeks a read in a stretch of the genome, however common its seeds are elsewhere.

use std::{hint::black_box, ops::Range};

use super::{
    candidate::{Candidate, Candidates},
    penalty::{self, DECISIVE, MISMATCH},
    place::Diagonal,
    planes::{LONGEST_READ, funnel, ones},
    reference::Reference,
    seeds::Seeds,
};
use crate::InsertSize;

/// The read is cut into probes of this many bases.
const PROBE: usize = 10;

/// So many times 64 origins are tried at once.
const WORDS: usize = 16;

/// The words of the genome that a read may face at those.
const FACED: usize = WORDS + LONGEST_READ / 64;

/// Where a read of `len` bases may start, to make a proper pair with one that covers `anchor`.
#[inline(always)]
pub fn origins(
    anchor: Range<i64>,
    anchor_is_reverse: bool,
    len: usize,
    insert: InsertSize,
) -> Range<i64> {
    // Room for gaps, and for clips at the fragment's ends.
    const SLACK: i64 = 24;
    let (least, most) = (i64::from(insert.least) - SLACK, i64::from(insert.most) + SLACK);
    let first =
        if anchor_is_reverse { anchor.end - most } else { anchor.start + least - len as i64 };
    first..first + most - least
}

/// Replaces `found` with those of `origins` at which some probe of `read` matches exactly. They
/// include all at which its mismatches cost less than `limit`, and not clearly more than at the best,
/// unless probes are passed over for having more than the `most_matches`.
#[inline(never)]
pub fn scan(
    read: &Seeds,
    (origins, reverse): (Range<i64>, bool),
    mut limit: i32,
    most_matches: Option<u32>,
    reference: &Reference,
    found: &mut Candidates,
) {
    found.clear();
    reference.simd.run(
        #[inline(always)]
        || {
            let (strand, probes) = (&read.strands[usize::from(reverse)], read.len() / PROBE);
            for word in (origins.start >> 6..(origins.end + 63) >> 6).step_by(WORDS) {
                let first = word << 6;
                let (genome, mut seen) = (Stretch::new(reference.table.planes(first)), [0; WORDS]);
                // Each mismatch spoils only one probe.
                let mut tried = 0;
                while tried < probes && MISMATCH * (tried as i32) < limit {
                    // From the two ends in turn, since one of them may be noise.
                    let probe = if tried % 2 == 0 { tried / 2 } else { probes - 1 - tried / 2 };
                    let mut new = genome.matches(strand.window(PROBE * probe), PROBE * probe);
                    if most_matches
                        .is_some_and(|most| most < new.iter().map(|it| it.count_ones()).sum())
                    {
                        new = [0; WORDS];
                    }
                    let mut occupied = 0;
                    for word in 0..WORDS {
                        new[word] &= !seen[word];
                        seen[word] |= new[word];
                    }
                    // If the compiler sees these bits being gathered, it splits the vectors above.
                    for (word, &bits) in black_box(&new).iter().enumerate() {
                        occupied |= u64::from(bits != 0) << word;
                    }
                    for word in ones(occupied) {
                        for origin in ones(new[word]).map(|bit| first + (64 * word + bit) as i64) {
                            if origins.contains(&origin) {
                                let diagonal = Diagonal { origin, reverse };
                                let mismatches = read.mismatches(diagonal, &reference.table);
                                let estimate = penalty::estimate(mismatches);
                                found.add(Candidate { estimate, has_mate: false, diagonal });
                                limit = limit.min(estimate + DECISIVE);
                            }
                        }
                    }
                    tried += 1;
                }
            }
        },
    );
}

/// For each base, where a stretch of the genome has it.
struct Stretch([[u64; FACED]; 4]);

impl Stretch {
    #[inline(always)]
    fn new(planes: [[u64; 2]; FACED]) -> Self {
        let mut places = [[0; FACED]; 4];
        for (word, [low, high]) in planes.iter().enumerate() {
            (places[0][word], places[1][word]) = (!low & !high, low & !high);
            (places[2][word], places[3][word]) = (!low & high, low & high);
        }
        Self(places)
    }

    /// A bit for each origin, set if the probe matches that has these planes, and is at `start` of
    /// its read.
    #[inline(always)]
    fn matches(&self, [mut low, mut high]: [u32; 2], start: usize) -> [u64; WORDS] {
        let mut all = [u64::MAX; WORDS];
        for offset in start..start + PROBE {
            let code = (low & 1 | high << 1 & 2) as usize;
            let faced = &self.0[code][offset % LONGEST_READ / 64..][..WORDS + 1];
            for word in 0..WORDS {
                all[word] &= funnel(faced[word], faced[word + 1], offset);
            }
            (low, high) = (low >> 1, high >> 1);
        }
        all
    }
}
