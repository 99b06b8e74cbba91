//! Deflates a text whose repeats are known already (RFC 1951).
//!
//! A library would spend most of its time searching for them. See `journal/wide-vcfs.md`.

use std::{cmp::Reverse, collections::BinaryHeap};

/// A stretch of the text that also lies `distance` bytes earlier.
#[derive(Clone, Copy, Default)]
pub struct Repeat {
    /// Its place in the text.
    pub start: u16,
    /// Its bytes.
    pub length: u16,
    /// It may reach into the stream's earlier pieces.
    pub distance: u16,
}

/// A symbol, and the bits that follow its code.
type Symbol = (usize, Bits);

/// A value, and how many bits it takes.
type Bits = (u32, u32);

const END_OF_BLOCK: usize = 256;
const SYMBOLS: usize = 286;
const DISTANCES: usize = 30;

impl Repeat {
    /// The least length.
    pub const SHORTEST: usize = 3;
    /// The greatest length.
    pub const LONGEST: usize = 257;
    /// The greatest distance.
    pub const FARTHEST: usize = 1 << 15;

    /// The place past its last byte.
    #[inline]
    pub fn end(self) -> usize {
        usize::from(self.start + self.length)
    }

    /// Those of its length and of its distance.
    #[inline(always)]
    fn symbols(self) -> [Symbol; 2] {
        // Each power of two has so many bits' worth of symbols.
        let split = |value: u16, precision: u32| {
            let extra = (value | 1 << precision).ilog2() - precision;
            let symbol = (extra << precision) as usize + usize::from(value >> extra);
            (symbol, (u32::from(value) & ((1 << extra) - 1), extra))
        };
        let (length, extra) = split(self.length - Self::SHORTEST as u16, 2);
        [(END_OF_BLOCK + 1 + length, extra), split(self.distance - 1, 1)]
    }
}

/// Adds a piece of a stream to `out`. The `repeats` ascend, and do not overlap.
#[inline(always)]
pub fn encode(text: &[u8], repeats: &[Repeat], is_last: bool, out: &mut Vec<u8>) {
    // The bytes before each repeat, and those after the last.
    let pieces = repeats.iter().scan(0, |done, repeat| {
        let start = std::mem::replace(done, repeat.end());
        Some((&text[start..repeat.start.into()], repeat.symbols()))
    });
    let rest = &text[repeats.last().map_or(0, |last| last.end())..];

    let (mut counts, mut distances) = ([0; SYMBOLS], [0; DISTANCES]);
    for (bytes, [length, distance]) in pieces.clone() {
        bytes.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
        counts[length.0] += 1;
        distances[distance.0] += 1;
    }
    rest.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
    counts[END_OF_BLOCK] = 1;
    let (codes, distances) = (codes(huffman(counts)), codes(huffman(distances)));

    let (start, tokens) = (out.len(), counts.iter().sum::<u32>() as usize);
    out.resize(start + SYMBOLS + 2 * tokens + 4 * repeats.len(), 0);
    let mut bits = BitWriter { bytes: out, end: start, pending: 0, filled: 0 };
    bits.put([(is_last.into(), 1)]);
    bits.describe(codes.iter().chain(&distances).map(|&(_, length)| length));
    for (bytes, [length, distance]) in pieces {
        bytes.iter().for_each(|&byte| bits.put([codes[usize::from(byte)]]));
        bits.put([codes[length.0], length.1, distances[distance.0], distance.1]);
    }
    rest.iter().for_each(|&byte| bits.put([codes[usize::from(byte)]]));
    // An empty stored block lets the next piece start with a whole byte.
    bits.put([codes[END_OF_BLOCK], (0, if is_last { 7 } else { 3 + 7 })]);
    let end = bits.end;
    out.truncate(end);
    if !is_last {
        out.extend([0, 0, u8::MAX, u8::MAX]);
    }
}

/// The length of each symbol's code.
fn huffman<const N: usize>(mut counts: [u32; N]) -> [u32; N] {
    // A code of 16 bits would take a symbol that is rarer than one in 2,584, the 18th Fibonacci number.
    let least = counts.iter().sum::<u32>() / 2048 + 1;
    // It takes two symbols to make a complete code.
    counts[..2].iter_mut().for_each(|count| *count = least.max(*count));
    let used = (0..N).filter(|&symbol| counts[symbol] > 0);
    let mut trees =
        BinaryHeap::from_iter(used.map(|it| Reverse((counts[it].max(least), it as u16))));
    let mut forks = Vec::with_capacity(trees.len());
    while let (Some(Reverse(left)), Some(Reverse(right))) = (trees.pop(), trees.pop()) {
        trees.push(Reverse((left.0 + right.0, (N + forks.len()) as u16)));
        forks.push([left.1, right.1]);
    }
    let mut depths = vec![0; N + forks.len()];
    for (fork, children) in forks.into_iter().enumerate().rev() {
        children.into_iter().for_each(|child| depths[usize::from(child)] = depths[N + fork] + 1);
    }
    std::array::from_fn(|symbol| depths[symbol])
}

/// The canonical codes of these lengths, with their first bit lowest.
fn codes<const N: usize>(lengths: [u32; N]) -> [Bits; N] {
    // Codes are counted from the top of 16 bits, so a longer one only takes smaller steps.
    let (mut next, step) = ([0u16; 17], |length: u32| (1u32 << 16 >> length) as u16);
    for length in lengths.into_iter().filter(|&length| length > 0) {
        next[length as usize + 1] = next[length as usize + 1].wrapping_add(step(length));
    }
    (1..next.len()).for_each(|length| next[length] = next[length].wrapping_add(next[length - 1]));
    lengths.map(|length| {
        let code = next[length as usize];
        next[length as usize] = code.wrapping_add(step(length));
        (code.reverse_bits().into(), length)
    })
}

/// Writes bits, lowest first, into bytes that have room to spare.
struct BitWriter<'a> {
    bytes: &'a mut [u8],
    end: usize,
    pending: u64,
    filled: u32,
}

impl BitWriter<'_> {
    /// Takes up to 56 bits.
    #[inline(always)]
    fn put<const N: usize>(&mut self, fields: [Bits; N]) {
        for (value, bits) in fields {
            self.pending |= u64::from(value) << self.filled;
            self.filled += bits;
        }
        // The word is stored whether or not it is full, which spares a branch.
        self.bytes[self.end..self.end + 8].copy_from_slice(&self.pending.to_le_bytes());
        self.end += self.filled as usize / 8;
        (self.pending, self.filled) = (self.pending >> (self.filled & !7), self.filled % 8);
    }

    /// Describes a block whose codes have these `lengths`.
    fn describe(&mut self, lengths: impl Iterator<Item = u32>) {
        // The lengths have a code of their own. Most are 0, so that gets one bit.
        const OWN: [u32; 19] = [1, 5, 5, 5, 4, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 0, 0, 0];
        const ORDER: [usize; 19] =
            [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
        let [symbols, distances, own] =
            [SYMBOLS - 257, DISTANCES - 1, OWN.len() - 4].map(|it| it as u32);
        self.put([(2, 2), (symbols, 5), (distances, 5), (own, 4)]);
        ORDER.into_iter().for_each(|length| self.put([(OWN[length], 3)]));
        let codes = codes(OWN);
        lengths.for_each(|length| self.put([codes[length as usize]]));
    }
}
