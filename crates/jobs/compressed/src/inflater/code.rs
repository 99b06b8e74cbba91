//! A block's two Huffman codes, as tables that are indexed by the next bits of the input.

use super::header::LONGEST_WORD;

/// The longest words that are in the table of literals and lengths, and in that of distances.
const LENGTH_BITS: usize = 11;
const DISTANCE_BITS: usize = 10;

/// What the words of a token say: the sum of a word's meaning from each code.
///
/// From the lowest bit up, it has the [bits](Self::bits) that the token takes in 8. The first code gives
/// its word's length in 4, its extra bits in 3, and the literal or the least length in 8. The second
/// gives its word's length in 4, and its [symbol](Self::distance_symbol) in 5.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Meaning(u32);

/// The two symbols that no distance has.
pub const LITERAL: u32 = 30;
pub const NO_TEXT: u32 = 31;

impl Meaning {
    pub const INVALID: Self = Self::first(1, 0, 1).plus(Self::second(0, 0, NO_TEXT));

    /// Stands for any word that is too long for its table. No true token has so many bits.
    const LONG: Self = Self(64);

    const fn first(word_bits: u32, extra_bits: u32, value: u32) -> Self {
        Self((word_bits + extra_bits) | word_bits << 8 | extra_bits << 12 | value << 15)
    }

    const fn second(word_bits: u32, extra_bits: u32, symbol: u32) -> Self {
        Self((word_bits + extra_bits) | word_bits << 23 | symbol << 27)
    }

    #[inline(always)]
    const fn plus(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }

    /// Those of its words, and their extra bits.
    #[inline(always)]
    pub fn bits(self) -> u32 {
        self.0 & 255
    }

    /// That of its distance, or else [`LITERAL`] or [`NO_TEXT`].
    #[inline(always)]
    pub fn distance_symbol(self) -> u32 {
        self.0 >> 27
    }

    pub fn ends_block(self) -> bool {
        self.distance_symbol() == NO_TEXT && self.value(0) == 0
    }

    /// Its literal, or its length less 3, given the `input` from its first word on.
    #[inline(always)]
    pub fn value(self, input: u32) -> u32 {
        (self.0 >> 15 & 255) + lowest(input >> (self.0 >> 8 & 15), self.0 >> 12 & 7)
    }

    /// Its distance, given the `input` from its second word on.
    #[inline(always)]
    pub fn distance(self, input: u32) -> u32 {
        let symbol = self.distance_symbol();
        let extra_bits = extra_bits_of_distance(symbol);
        let least = 1 + ((symbol - 2 * extra_bits) << extra_bits);
        least + lowest(input >> (self.0 >> 23 & 15), extra_bits)
    }

    /// The `input` after it.
    #[inline(always)]
    fn skip(self, input: u64) -> u64 {
        input.wrapping_shr(self.0)
    }
}

#[inline(always)]
fn lowest(input: u32, bits: u32) -> u32 {
    input & !(u32::MAX << bits)
}

#[inline(always)]
fn extra_bits_of_distance(symbol: u32) -> u32 {
    (symbol / 2).max(1) - 1
}

/// A token's meaning, and the input from each of its two words on.
pub type Words = (Meaning, [u32; 2]);

pub struct Codes {
    lengths: Code<(Meaning, Then), LENGTH_BITS, { 1 << LENGTH_BITS }>,
    distances: Code<Meaning, DISTANCE_BITS, { 2 << DISTANCE_BITS }>,
}

/// Whether a distance follows. It is the offset of one half of the distances' table, whose second half
/// takes no bits. So a literal needs no branch.
#[derive(Clone, Copy)]
#[repr(u32)]
enum Then {
    Distance = 0,
    Nothing = 1 << DISTANCE_BITS,
}

const NO_DISTANCE: Meaning = Meaning::second(0, 0, LITERAL);

impl Codes {
    pub const EMPTY: Self = Self {
        lengths: Code::filled((Meaning::LONG, Then::Nothing)),
        distances: Code::filled(NO_DISTANCE),
    };

    /// Takes the length of each symbol's word. Only so many `literals` are valid.
    pub fn build(&mut self, lengths: &[u8], distances: &[u8], literals: u32) {
        let long = (Meaning::LONG, Then::Nothing);
        self.lengths.build(lengths, long, |symbol, bits| match symbol {
            _ if symbol < literals => (Meaning::first(bits, 0, symbol), Then::Nothing),
            256 => {
                let no_text = Meaning::second(0, 0, NO_TEXT - LITERAL);
                (Meaning::first(bits, 0, 0).plus(no_text), Then::Nothing)
            }
            257..285 => {
                let extra_bits = ((symbol - 257) / 4).max(1) - 1;
                let least = (symbol - 257 - 4 * extra_bits) << extra_bits;
                (Meaning::first(bits, extra_bits, least), Then::Distance)
            }
            285 => (Meaning::first(bits, 0, 255), Then::Distance),
            _ => long,
        });
        self.distances.build(distances, Meaning::LONG, |symbol, bits| match symbol {
            ..LITERAL => Meaning::second(bits, extra_bits_of_distance(symbol), symbol),
            _ => Meaning::LONG,
        });
    }

    /// Takes the next token from the `input`. If it claims 64 bits or more, it is not in the tables.
    #[inline(always)]
    pub fn take_quickly(&self, input: &mut u64) -> Words {
        let (first, then) = self.lengths.table[*input as usize % (1 << LENGTH_BITS)];
        let (whole, rest) = (*input, first.skip(*input));
        let second = self.distances.table[(rest as usize % (1 << DISTANCE_BITS)) ^ then as usize];
        *input = second.skip(rest);
        (first.plus(second), [whole as u32, rest as u32])
    }

    /// The next token, however long its words are. The `input` has at least 48 bits.
    #[inline(always)]
    pub fn next(&self, input: u64) -> Words {
        let quick = self.take_quickly(&mut { input });
        if quick.0.bits() < Meaning::LONG.bits() {
            return quick;
        }
        let words = || {
            let (first, then) = self.lengths.find(input)?;
            let second = match then {
                Then::Distance => self.distances.find(first.skip(input))?,
                Then::Nothing => NO_DISTANCE,
            };
            let is_valid = first != Meaning::LONG && second != Meaning::LONG;
            is_valid.then_some((first.plus(second), [input as u32, first.skip(input) as u32]))
        };
        words().unwrap_or((Meaning::INVALID, [0; 2]))
    }
}

/// A code whose table has the words of up to `BITS` bits. The rest of its `SIZE` never changes.
pub struct Code<T, const BITS: usize, const SIZE: usize> {
    pub table: [T; SIZE],
    /// In the order of their words.
    entries: [T; 288],
    /// How many words there are of each length.
    counts: [usize; LONGEST_WORD + 1],
}

impl<T: Copy, const BITS: usize, const SIZE: usize> Code<T, BITS, SIZE> {
    pub const fn filled(entry: T) -> Self {
        Self { table: [entry; _], entries: [entry; _], counts: [0; _] }
    }

    /// Becomes the code whose symbols have words of these `lengths`, which a header has checked. The table
    /// gets `other` wherever it has no word. `entry` takes a symbol and the length of its word.
    pub fn build(&mut self, lengths: &[u8], other: T, entry: impl Fn(u32, u32) -> T) {
        let used = || (0..).zip(lengths).filter(|&(_, &length)| length > 0);
        self.counts = [0; _];
        used().for_each(|(_, &length)| self.counts[usize::from(length)] += 1);
        let mut places = [0; LONGEST_WORD + 1];
        for length in 1..LONGEST_WORD {
            places[length + 1] = places[length] + self.counts[length];
        }
        for (symbol, &length) in used() {
            let place = &mut places[usize::from(length)];
            self.entries[*place] = entry(symbol, length.into());
            *place += 1;
        }

        // The table doubles for each length. Words count upwards, and lie in the input backwards.
        let (mut entries, mut word) = (self.entries.iter(), 0u16);
        self.table[0] = other;
        for length in 1..=BITS {
            self.table.copy_within(..1 << (length - 1), 1 << (length - 1));
            for &entry in entries.by_ref().take(self.counts[length]) {
                self.table[usize::from(word.reverse_bits())] = entry;
                word = word.wrapping_add(1 << (16 - length));
            }
        }
    }

    /// The entry of the next word of the `input`, bit by bit.
    fn find(&self, input: u64) -> Option<T> {
        // How far the bits so far lie past the first word of their length, and the place of that.
        let (mut rank, mut place) = (0, 0);
        for (bit, &count) in self.counts[1..].iter().enumerate() {
            rank = 2 * rank + (input >> bit & 1) as usize;
            if rank < count {
                return Some(self.entries[place + rank]);
            }
            (rank, place) = (rank - count, place + count);
        }
        None
    }
}
