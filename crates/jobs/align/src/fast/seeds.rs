//! A read and its seeds.

use std::hint::select_unpredictable;

use xxhash_rust::xxh3::xxh3_64;

use super::{
    minimizer::{K, WINDOW},
    place::Diagonal,
    planes::{Bits, LONGEST_READ, Strand},
    table::{Entries, Entry, SeedTable},
};
use crate::Simd;

/// A read and its seeds.
#[derive(Default)]
pub struct Seeds<'a> {
    /// Forward and reverse. They are empty if the read is not for the fast path.
    pub strands: [Strand; 2],
    /// As they were sequenced. Only a search needs them.
    pub qualities: Vec<u8>,
    pub seeds: Vec<Seed<'a>>,
    /// So many of the seeds come first, and are those of disjoint windows.
    pub windows: usize,
    /// Whether the seeds are all its minimizers.
    pub is_dense: bool,
    /// How many of the windows' seeds have one place.
    pub single_seeds: i32,
    /// How many have one or none.
    pub unique_seeds: i32,
    /// The least and the greatest of the diagonals that those lead to, as numbers.
    diagonals: [i64; 2],
}

/// A minimizer of the read.
#[derive(Clone, Copy)]
pub struct Seed<'a> {
    /// Its places in the genome.
    pub list: Entries<'a>,
    /// Whether the table has it as its reverse complement.
    pub flipped: bool,
    /// Where it starts in the read as it was sequenced.
    pub offset: usize,
    /// Whether all its places have been compared with the read.
    pub checked: bool,
}

impl<'a> Seeds<'a> {
    /// Takes a new read.
    #[inline(always)]
    pub fn start(&mut self, letters: &[u8], simd: Simd) {
        self.seeds.clear();
        (self.windows, self.is_dense, self.single_seeds, self.unique_seeds) = (0, false, 0, 0);
        self.diagonals = [i64::MAX, i64::MIN];
        let fits = (WINDOW..=LONGEST_READ).contains(&letters.len());
        Strand::read_both(&mut self.strands, if fits { letters } else { &[] }, simd);
    }

    /// Adds the seed of a window, and follows it. No branch depends on it, as none could be predicted.
    #[inline(always)]
    pub fn add_window(&mut self, seed: Seed<'a>) {
        let list = select_unpredictable(seed.list.is_empty(), &[[0; 6]][..], seed.list);
        let Diagonal { origin, reverse } = seed.diagonal(&list[0], self.len());
        let (number, is_single) = (origin << 1 | i64::from(reverse), seed.list.len() == 1);
        let [least, most] = &mut self.diagonals;
        *least = select_unpredictable(is_single, number, i64::MAX).min(*least);
        *most = select_unpredictable(is_single, number, i64::MIN).max(*most);
        self.single_seeds += i32::from(is_single);
        self.unique_seeds += i32::from(seed.list.len() <= 1);
        self.seeds.push(seed);
        self.windows += 1;
    }

    /// Where the single seeds lead, if they agree.
    #[inline(always)]
    pub fn only_diagonal(&self) -> Option<Diagonal> {
        let [least, most] = self.diagonals;
        (least == most).then_some(Diagonal { origin: most >> 1, reverse: most & 1 == 1 })
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.strands[0].len
    }

    /// Where the read differs from the genome on `diagonal`.
    #[inline(always)]
    pub fn mismatches(&self, diagonal: Diagonal, table: &SeedTable) -> Bits {
        self.strands[usize::from(diagonal.reverse)].mismatches(&table.planes(diagonal.origin))
    }

    /// Where the seeds start.
    #[inline(always)]
    pub fn offsets(&self) -> Bits {
        let mut offsets = Bits::default();
        self.seeds.iter().for_each(|seed| offsets.set(seed.offset));
        offsets
    }

    /// Whether the base `at` this offset of a strand has so low a quality that a difference there is
    /// probably an error.
    #[inline(always)]
    pub fn is_doubtful(&self, at: usize, reverse: bool) -> bool {
        const LEAST_TRUSTED: u8 = b'!' + 20;
        let cycle = if reverse { self.len().wrapping_sub(at + 1) } else { at };
        self.qualities.get(cycle).is_some_and(|&quality| quality < LEAST_TRUSTED)
    }

    /// Whether the k-mer at `offset` has no unknown base.
    #[inline(always)]
    pub fn is_known(&self, offset: usize) -> bool {
        self.strands[0].is_known(offset..offset + K)
    }
}

impl Seed<'_> {
    /// Where a read of `len` bases lies, if this seed of it is at `entry`.
    #[inline(always)]
    pub fn diagonal(&self, entry: &[u8; 6], len: usize) -> Diagonal {
        let entry = Entry::decode(entry);
        let reverse = entry.flipped() != self.flipped;
        Diagonal {
            origin: i64::from(entry.position()) - self.offset_on(reverse, len) as i64,
            reverse,
        }
    }

    /// Where a read of `len` bases lies at `size` of its places, which the read's `name` chooses.
    #[inline(always)]
    pub fn sample(&self, size: usize, len: usize, name: &[u8]) -> impl Iterator<Item = Diagonal> {
        let first = xxh3_64(name) as usize % (self.list.len().saturating_sub(size) + 1);
        self.list[first..].iter().take(size).map(move |entry| self.diagonal(entry, len))
    }

    /// Where it starts in one strand of a read of `len` bases.
    #[inline(always)]
    pub fn offset_on(&self, reverse: bool, len: usize) -> usize {
        select_unpredictable(reverse, len - K - self.offset, self.offset)
    }
}
