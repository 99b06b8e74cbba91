//! Checks the numbers of an FM-index that minibwa uses as addresses, in one pass.
//!
//! A checksum cannot do that, since whoever wrote the index wrote it too. If the counts are those of
//! the symbols, each step of a search leads from one row to another. Sampled positions need no check:
//! minibwa drops a seed that is in no contig.

use std::{array, thread};

use super::Header;
use crate::Simd;

/// Four counts, and 128 symbols.
pub type Block = [[u8; 8]; 8];

const THREADS: usize = 16;
const LEAST_PART_BLOCKS: usize = 4096;

/// Whether every count in `file`, which has the length that `header` gives, is right.
pub fn blocks_hold(header: Header, file: &[u8]) -> bool {
    let blocks = &file[Header::BYTES as usize..header.samples_offset() as usize];
    let blocks: &[Block] = blocks.as_chunks().0.as_chunks().0;
    // Every thread of a job waits for this, so a few share it. Each starts from the counts that its
    // first block claims, which the thread before it then checks too.
    let part_blocks = blocks.len().div_ceil(THREADS).max(LEAST_PART_BLOCKS);
    let count = |first: usize| {
        let part = &blocks[first..blocks.len().min(first + part_blocks + 1)];
        let claimed = |symbol: usize| u64::from_le_bytes(part[0][symbol]) << 8 >> 8;
        let before = if first == 0 { [0; 4] } else { array::from_fn(claimed) };
        Simd::detect().run(
            #[inline(always)]
            || count_symbols(part, before, header.symbols().saturating_sub(128 * first as u64)),
        )
    };
    let totals = thread::scope(|scope| {
        let firsts = (part_blocks..blocks.len()).step_by(part_blocks);
        let others = Vec::from_iter(firsts.map(|first| scope.spawn(move || count(first))));
        others.into_iter().try_fold(count(0)?, |_, other| other.join().ok()?)
    });
    // A search takes a base and its complement to be equally common. Row 0 is the empty suffix's.
    totals.is_some_and(|[a, c, g, t]| {
        header.cumulative == [a, a + c, a + c + g, a + c + g + t]
            && (a, c) == (t, g)
            && header.primary > 0
    })
}

/// Whether each k-mer's two ranges lie among the rows of an index of so many `symbols`.
pub fn kmers_hold(table: &[u8], symbols: u64) -> bool {
    let entries = table.as_chunks().0.as_chunks().0;
    entries.iter().all(|entry| kmer_holds(entry.map(u64::from_le_bytes), symbols))
}

/// The same for one k-mer. The ranges of one that does not occur are not used.
pub fn kmer_holds([forward, reverse, size, _]: [u64; 4], symbols: u64) -> bool {
    size == 0 || forward.max(reverse).saturating_add(size) <= symbols + 1
}

/// The `totals` of each symbol with those of `blocks` added, unless some block says otherwise.
#[inline(always)]
fn count_symbols(blocks: &[Block], mut totals: [u64; 4], mut left: u64) -> Option<[u64; 4]> {
    for block in blocks {
        let [counts @ .., w0, w1, w2, w3] = block.map(u64::from_le_bytes);
        let (first, second) = (tally([w0, w1], &mut left), tally([w2, w3], &mut left));
        for symbol in 0..4 {
            if counts[symbol] != totals[symbol] | first[symbol] << 56 {
                return None;
            }
            totals[symbol] += first[symbol] + second[symbol];
        }
    }
    Some(totals)
}

/// The symbols of half a block, of which no more than `left` count. They are taken off that.
#[inline(always)]
pub fn tally(words: [u64; 2], left: &mut u64) -> [u64; 4] {
    const LOW_BITS: u64 = 0x5555_5555_5555_5555;
    let symbols = (*left).min(64);
    *left -= symbols;
    let used = |symbols: u64| LOW_BITS.unbounded_shr(64 - 2 * symbols as u32);
    let (first, second) = (used(symbols.min(32)), used(symbols.saturating_sub(32)));
    let plane = |bit: u32| (words[0] >> bit & first) | (words[1] >> bit & second) << 1;
    let count = |bits: u64| u64::from(bits.count_ones());
    let (low, high, both) = (count(plane(0)), count(plane(1)), count(plane(0) & plane(1)));
    [symbols + both - low - high, low - both, high - both, both]
}
