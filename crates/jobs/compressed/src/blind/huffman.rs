//! Deflate's Huffman codes (RFC 1951, 3.2.2).

const LONGEST_CODE: usize = 15;
const MOST_SYMBOLS: usize = 288;

/// What a code stands for: a number that is added to the extra bits after the code.
#[derive(Clone, Copy, Default)]
pub struct Entry(u32);

impl Entry {
    /// A code that is too long for the table, or is not in use.
    const MISSING: Self = Self(0);
    pub const LITERAL: u32 = 1 << 15;
    pub const COPY: u32 = 1 << 14;
    pub const END_OF_BLOCK: u32 = 1 << 13;

    /// `kind` is one of the constants above, or 0 for a symbol that must not occur.
    pub fn new(kind: u32, base: usize, extra_bits: usize) -> Self {
        Self((base as u32) << 16 | kind | extra_bits as u32)
    }

    fn with_code_bits(self, bits: usize) -> Self {
        Self(self.0 + 0x101 * bits as u32)
    }

    #[inline(always)]
    pub fn is(self, kinds: u32) -> bool {
        self.0 & kinds != 0
    }

    /// Those of the code, and the extra ones.
    #[inline(always)]
    pub fn bits(self) -> u32 {
        self.0 & 63
    }

    #[inline(always)]
    pub fn base(self) -> u32 {
        self.0 >> 16
    }

    /// The number, given the bits that start with the code.
    #[inline(always)]
    pub fn value(self, word: u64) -> u32 {
        self.base() + ((word & ((1 << self.bits()) - 1)) >> (self.0 >> 8 & 15)) as u32
    }
}

/// One code, with a table of `SIZE` entries for its shorter words.
pub struct Code<const SIZE: usize> {
    table: [Entry; SIZE],
    /// How many words have each length.
    counts: [u16; LONGEST_CODE + 1],
    /// The entries, in the order of their words.
    sorted: [Entry; MOST_SYMBOLS],
}

/// Whether words of these lengths use up every string of bits, and none twice.
pub fn is_complete(lengths: &[u8]) -> bool {
    let share = |&length: &u8| if length == 0 { 0 } else { 1u32 << LONGEST_CODE >> length };
    lengths.iter().map(share).sum::<u32>() == 1 << LONGEST_CODE
}

impl<const SIZE: usize> Code<SIZE> {
    /// The code whose symbols have words of these lengths, which must not be more than complete.
    pub fn new(lengths: &[u8], meaning: impl Fn(usize) -> Entry) -> Self {
        let mut counts = [0; LONGEST_CODE + 1];
        lengths.iter().for_each(|&length| counts[usize::from(length)] += 1);
        counts[0] = 0;
        // For each length, the next word and its place in `sorted`.
        let mut next = [(0u32, 0); LONGEST_CODE + 1];
        for length in 1..=LONGEST_CODE {
            let ((word, place), shorter) = (next[length - 1], counts[length - 1]);
            next[length] = ((word + u32::from(shorter)) << 1, place + usize::from(shorter));
        }
        let (table, sorted) = ([Entry::MISSING; SIZE], [Entry::MISSING; MOST_SYMBOLS]);
        let mut code = Self { table, counts, sorted };
        for (symbol, &length) in lengths.iter().enumerate().filter(|(_, length)| **length > 0) {
            let length = usize::from(length);
            let (entry, (word, place)) = (meaning(symbol).with_code_bits(length), next[length]);
            next[length] = (word + 1, place + 1);
            code.sorted[place] = entry;
            if 1 << length <= SIZE {
                let first = (word.reverse_bits() >> (32 - length)) as usize;
                (first..SIZE).step_by(1 << length).for_each(|at| code.table[at] = entry);
            }
        }
        code
    }

    /// The entry of the word with which `bits` start.
    #[inline(always)]
    pub fn decode(&self, bits: u64) -> Entry {
        let entry = self.table[bits as usize % SIZE];
        if entry.0 == Entry::MISSING.0 { self.decode_long(bits) } else { entry }
    }

    #[cold]
    fn decode_long(&self, bits: u64) -> Entry {
        // How far the bits so far lie past the first word of their length.
        let (mut rank, mut place) = (0, 0);
        for (bit, &count) in self.counts[1..].iter().enumerate() {
            rank = 2 * rank + (bits >> bit & 1) as usize;
            if rank < usize::from(count) {
                return self.sorted[place + rank];
            }
            (rank, place) = (rank - usize::from(count), place + usize::from(count));
        }
        Entry::MISSING
    }
}
