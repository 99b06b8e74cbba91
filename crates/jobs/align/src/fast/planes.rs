//! Sequences as bit planes: one bit string has the low bit of each base, and another the high bit.
//! With A, C, G and T as 0 to 3, two XORs and an OR compare 64 bases.

use std::{iter, ops::Range};

use crate::Simd;

/// The longest read that the fast path takes.
pub const LONGEST_READ: usize = 64 * WORDS;
const WORDS: usize = 4;

/// The code of a base that matches nothing.
const UNKNOWN: u8 = 4 << 3;

/// A bit for each base of a read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bits(pub [u64; WORDS]);

/// The low and the high plane of each 64 bases, for as many as a read can have.
type Planes = [[u64; 2]; WORDS];

/// A read, or its reverse complement.
#[derive(Clone, Copy, Default)]
pub struct Strand {
    planes: Planes,
    unknown: Bits,
    /// Set for each of its bases.
    extent: Bits,
    pub len: usize,
    pub has_unknown: bool,
}

impl Bits {
    #[inline(always)]
    pub fn span(span: Range<usize>) -> Self {
        let (above, below) =
            (&PREFIXES[span.end.min(LONGEST_READ)], &PREFIXES[span.start.min(LONGEST_READ)]);
        above.zip(*below, |above, below| above & !below)
    }

    #[inline(always)]
    pub fn zip(mut self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        for word in 0..WORDS {
            self.0[word] = combine(self.0[word], other.0[word]);
        }
        self
    }

    #[inline(always)]
    pub fn within(self, span: Range<usize>) -> Self {
        self.zip(Self::span(span), |bits, span| bits & span)
    }

    #[inline(always)]
    pub fn count(self) -> i32 {
        let [a, b, c, d] = self.0;
        (a.count_ones() + b.count_ones() + c.count_ones() + d.count_ones()) as i32
    }

    #[inline(always)]
    pub fn is_empty(self) -> bool {
        let [a, b, c, d] = self.0;
        a | b | c | d == 0
    }

    #[inline(always)]
    pub fn get(&self, at: usize) -> bool {
        self.0[at / 64 % WORDS] >> (at % 64) & 1 == 1
    }

    #[inline(always)]
    pub fn set(&mut self, at: usize) {
        self.0[at / 64 % WORDS] |= 1 << (at % 64);
    }

    /// Also sets the bits that are up to `reach` below a set one.
    #[inline(always)]
    pub fn spread_down(mut self, reach: usize) -> Self {
        let mut done = 0;
        while done < reach {
            let ([_, b, c, d], shift) = (self.0, (done + 1).min(reach - done));
            self = self.zip(Self([b, c, d, 0]), |word, next| word | funnel(word, next, shift));
            done += shift;
        }
        self
    }

    /// The position of each set bit.
    #[inline(always)]
    pub fn ascending(self) -> impl Iterator<Item = usize> {
        let (mut index, mut word) = (0, self.0[0]);
        iter::from_fn(
            #[inline(always)]
            move || {
                while word == 0 {
                    index += 1;
                    word = *self.0.get(index)?;
                }
                let bit = word.trailing_zeros() as usize;
                word &= word - 1;
                Some(64 * index + bit)
            },
        )
    }

    #[inline(always)]
    pub fn descending(self) -> impl Iterator<Item = usize> {
        let (mut index, mut word) = (WORDS, 0u64);
        iter::from_fn(
            #[inline(always)]
            move || {
                while word == 0 {
                    index = index.checked_sub(1)?;
                    word = self.0[index];
                }
                let bit = word.ilog2() as usize;
                word ^= 1 << bit;
                Some(64 * index + bit)
            },
        )
    }
}

impl Strand {
    /// Makes the two strands of a read, which must have at most [`LONGEST_READ`] letters.
    #[inline(always)]
    pub fn read_both(strands: &mut [Self; 2], letters: &[u8], simd: Simd) {
        let (len, mut has_unknown) = (letters.len(), false);
        let mut padded;
        let (forward, backward) = if len < 64 {
            padded = [b'A'; 128];
            padded[64..64 + len].copy_from_slice(letters);
            (&padded[64..128], &padded[len..64 + len])
        } else {
            (letters, letters)
        };
        for word in 0..len.div_ceil(64).min(WORDS) {
            // The last letters overlap those before them.
            let last = forward.len() - 64;
            let start = last.min(64 * word);
            let skipped = 64 * word - start;
            let [low, high, known] = simd.planes(forward[start..][..64].as_chunks().0[0], false);
            strands[0].planes[word] = [low >> skipped, high >> skipped];
            let [low, high, _] = simd.planes(backward[last - start..][..64].as_chunks().0[0], true);
            strands[1].planes[word] = [!low >> skipped, !high >> skipped];
            has_unknown |= known != u64::MAX;
        }
        for strand in &mut *strands {
            (strand.unknown, strand.extent) = (Bits::default(), Bits::span(0..len));
            (strand.len, strand.has_unknown) = (len, has_unknown);
        }
        if has_unknown {
            for at in (0..len).filter(|&at| !matches!(letters[at], b'A' | b'C' | b'G' | b'T')) {
                strands[0].unknown.set(at);
                strands[1].unknown.set(len - 1 - at);
            }
        }
    }

    /// Where it differs from `other`.
    #[inline(always)]
    pub fn mismatches(&self, other: &Planes) -> Bits {
        let mut differs = Bits::default();
        for (word, [other_low, other_high]) in other.iter().enumerate() {
            let [low, high] = self.planes[word];
            differs.0[word] = (low ^ other_low) | (high ^ other_high) | self.unknown.0[word];
        }
        differs.zip(self.extent, |differs, extent| differs & extent)
    }

    /// Whether nine bases in ten are G, as where a sequencer of two colours has seen no light.
    #[inline(always)]
    pub fn is_dark(&self) -> bool {
        let is_g = Bits(self.planes.map(|[low, high]| !low & high));
        10 * is_g.zip(self.extent, |is_g, extent| is_g & extent).count() as usize > 9 * self.len
    }

    /// Both planes of the 32 bases from `at` on.
    #[inline(always)]
    pub fn window(&self, at: usize) -> [u32; 2] {
        let (this, next) = (&self.planes[at / 64 % WORDS], &self.planes[(at / 64 + 1) % WORDS]);
        [funnel(this[0], next[0], at) as u32, funnel(this[1], next[1], at) as u32]
    }

    /// Whether there is no unknown base in `span`.
    #[inline(always)]
    pub fn is_known(&self, span: Range<usize>) -> bool {
        !self.has_unknown || self.unknown.within(span).is_empty()
    }

    /// A byte for each base.
    #[inline(always)]
    pub fn codes(&self) -> [u8; LONGEST_READ] {
        let mut bytes = [0; LONGEST_READ];
        for word in 0..self.len.div_ceil(64) {
            bytes.as_chunks_mut().0[word] = codes(self.planes[word]);
        }
        self.unknown.ascending().for_each(|at| bytes[at] = UNKNOWN);
        bytes
    }
}

/// The position of each set bit, ascending.
#[inline(always)]
pub fn ones(mut bits: u64) -> impl Iterator<Item = usize> {
    iter::from_fn(move || {
        let lowest = (bits != 0).then_some(bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}

/// The 64 bits that start `shift % 64` bits into `low`, and go on into `high`.
#[inline(always)]
pub fn funnel(low: u64, high: u64, shift: usize) -> u64 {
    low >> (shift % 64) | high << 1 << (63 - shift % 64)
}

/// A byte for each of the 64 bases that have these planes. The XOR of two that differ is at least 8.
#[inline(always)]
pub fn codes([low, high]: [u64; 2]) -> [u8; 64] {
    const EACH: u64 = u64::from_le_bytes([1; 8]);
    // Each byte keeps its own bit of the eight, and adding 127 carries that to its top.
    let unpack =
        |bits: u64| ((((bits & 255) * EACH) & 0x8040_2010_0804_0201) + 127 * EACH) >> 7 & EACH;
    let mut bytes = [0; 64];
    for (first, eight) in (0..64).step_by(8).zip(bytes.as_chunks_mut().0) {
        *eight = (unpack(low >> first) << 3 | unpack(high >> first) << 4).to_le_bytes();
    }
    bytes
}

/// Entry `n` has its first `n` bits set.
static PREFIXES: [Bits; LONGEST_READ + 1] = {
    let (mut table, mut n) = ([Bits([0; WORDS]); LONGEST_READ + 1], 0);
    while n < LONGEST_READ {
        table[n + 1] = table[n];
        table[n + 1].0[n / 64] |= 1 << (n % 64);
        n += 1;
    }
    table
};
