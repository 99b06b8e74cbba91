//! A read's seeds, and their way through the table.

use super::{
    minimizer::{K, WINDOW, Window},
    place::Diagonal,
    planes::{Bits, LONGEST_READ, Strand},
    reference::Reference,
    table::{Entries, Entry, Key, SeedTable},
};

/// Windows this far apart have nearly all the minimizers that every window would.
const DENSE_STEP: usize = 4;

/// A read and its seeds.
#[derive(Default)]
pub struct Seeds<'a> {
    /// Forward and reverse. They are empty if the read is not for the fast path.
    pub strands: [Strand; 2],
    /// At first, one for each of some disjoint windows.
    pub seeds: Vec<Seed<'a>>,
    /// Whether the seeds are all its minimizers.
    pub is_dense: bool,
    /// Those that are on their way through the table.
    guesses: Vec<Seed<'a>>,
}

/// A minimizer of the read.
#[derive(Clone, Copy)]
pub struct Seed<'a> {
    /// Its places in the genome. Until [`Seeds::find_lists`], its whole bucket.
    pub list: Entries<'a>,
    key: Key,
    /// Where it starts in the read as it was sequenced.
    pub offset: usize,
    /// Whether all its places have been compared with the read.
    pub checked: bool,
}

/// Which k-mers to look up for a read that is too far from the genome to share a minimizer with it.
#[derive(Clone, Copy)]
pub enum Guess {
    /// Those of its own whose hashes are in the lowest third, as those of 97% of minimizers are.
    Exact,
    /// Those that differ from its own by one transition, and whose hashes are in the lowest
    /// 4%. Two in three SNPs are transitions.
    Transition,
}

impl<'a> Seeds<'a> {
    /// Takes a new read, and the minimizers of as many disjoint windows as it has room for.
    #[inline(always)]
    pub fn start(&mut self, letters: &[u8], reference: Reference) {
        self.seeds.clear();
        self.is_dense = false;
        if !(WINDOW..=LONGEST_READ).contains(&letters.len()) {
            self.strands = Default::default();
            return;
        }
        self.strands = Strand::both(letters, reference.simd);
        // What is left over is at the end, where most errors are.
        for window in 0..letters.len() / WINDOW {
            if let Some((offset, key)) = self.minimizer(window * WINDOW, reference.table) {
                self.seeds.push(Seed { list: &[], key, offset, checked: false });
            }
        }
    }

    #[inline(always)]
    pub fn find_buckets(&mut self, table: &'a SeedTable) {
        for seed in &mut self.seeds {
            seed.list = table.bucket(seed.key);
        }
    }

    /// Finds each seed's places, and prefetches the genome at the first.
    #[inline(always)]
    pub fn find_lists(&mut self, table: &SeedTable) {
        let len = self.len();
        for seed in &mut self.seeds {
            seed.list = seed.key.list(seed.list);
            if let [entry] | [entry, _] = seed.list {
                table.prefetch_planes(seed.diagonal(entry, len).origin);
            }
        }
    }

    /// Adds the rest of the read's minimizers. Their buckets and lists must then be found.
    #[inline(always)]
    pub fn densify(&mut self, table: &SeedTable) {
        let (sparse, last) = (self.seeds.len(), self.len() - WINDOW);
        let mut previous = usize::MAX;
        for step in 0..=last.div_ceil(DENSE_STEP) {
            let Some((offset, key)) = self.minimizer(last.min(step * DENSE_STEP), table) else {
                continue;
            };
            if offset != previous && self.seeds[..sparse].iter().all(|seed| seed.offset != offset) {
                self.seeds.push(Seed { list: &[], key, offset, checked: false });
            }
            previous = offset;
        }
        self.is_dense = true;
    }

    /// Lists k-mers that are no minimizers of the read, but may well be the genome's.
    #[inline(always)]
    pub fn guess(&mut self, guess: Guess, table: &SeedTable) {
        const STEP: usize = WINDOW - K + 1;
        let (mut taken, last) = (Bits::default(), self.len() - WINDOW);
        self.seeds.iter().for_each(|seed| taken.set(seed.offset));
        for first in (0..last + STEP).step_by(STEP) {
            // The last window overlaps the one before it.
            let start = first.min(last);
            let (window, new) = (self.window(start), u32::MAX << (first - start));
            match guess {
                Guess::Exact => {
                    let offsets = window.lowest(3) & new & !taken.window(start);
                    self.add_kmers(window, start, offsets, table);
                }
                Guess::Transition => {
                    for changed in 0..WINDOW {
                        let window = window.with_transition(changed);
                        let covering = (((1u64 << K) - 1) << changed >> (K - 1)) as u32;
                        self.add_kmers(window, start, window.lowest(24) & new & covering, table);
                    }
                }
            }
        }
    }

    /// Makes seeds of the guesses that the table has, up to so many times. That it lacks one does
    /// not show that the genome does.
    #[inline(always)]
    pub fn keep_rare_guesses(&mut self, longest_list: usize, table: &'a SeedTable) {
        for seed in &mut self.guesses {
            seed.list = table.bucket(seed.key);
        }
        for seed in self.guesses.drain(..) {
            let list = seed.key.list(seed.list);
            if (1..=longest_list).contains(&list.len()) {
                self.seeds.push(Seed { list, ..seed });
            }
        }
    }

    /// Guesses the k-mers of `window`, which stands at `start`, whose bits are set in `offsets`.
    #[inline(always)]
    fn add_kmers(&mut self, window: Window, start: usize, mut offsets: u32, table: &SeedTable) {
        while offsets != 0 {
            let offset = offsets.trailing_zeros() as usize;
            offsets &= offsets - 1;
            if self.is_known(start, offset) {
                let (key, offset) = (table.key(window.kmer(offset)), start + offset);
                self.guesses.push(Seed { list: &[], key, offset, checked: false });
            }
        }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.strands[0].len
    }

    #[inline(always)]
    fn minimizer(&self, start: usize, table: &SeedTable) -> Option<(usize, Key)> {
        let window = self.window(start);
        let offset = window.first_minimizer();
        let is_known = self.is_known(start, offset);
        if is_known { Some((start + offset, table.key(window.kmer(offset)))) } else { None }
    }

    #[inline(always)]
    fn window(&self, start: usize) -> Window {
        let [forward, reverse] = &self.strands;
        Window::with_reverse(forward.window(start), reverse.window(self.len() - WINDOW - start))
    }

    /// Whether the k-mer at `offset` of the window at `start` has no unknown base.
    #[inline(always)]
    fn is_known(&self, start: usize, offset: usize) -> bool {
        self.strands[0].unknown_in_window(start) >> offset << (WINDOW - K) == 0
    }
}

impl Seed<'_> {
    /// Where a read of `len` bases lies, if this seed of it is at `entry`.
    #[inline(always)]
    pub fn diagonal(&self, entry: &[u8; 6], len: usize) -> Diagonal {
        let entry = Entry::decode(entry);
        let reverse = entry.flipped() != self.key.flipped;
        Diagonal {
            origin: i64::from(entry.position()) - self.offset_on(reverse, len) as i64,
            reverse,
        }
    }

    /// Where it starts in one strand of a read of `len` bases.
    #[inline(always)]
    pub fn offset_on(&self, reverse: bool, len: usize) -> usize {
        if reverse { len - K - self.offset } else { self.offset }
    }
}
