//! Chooses seeds, and finds their lists in the table.
//!
//! A look-up waits for memory twice: for the directory, and for the list. So each step is taken for
//! many seeds before the next, and their waits overlap.

use super::{
    minimizer::{K, Minimizers, WINDOW, Window},
    planes::ones,
    reference::Reference,
    seeds::{Seed, Seeds},
    table::{Key, SeedTable},
};

/// Windows this far apart have nearly all the minimizers that every window would.
const DENSE_STEP: usize = 4;

/// So many guesses are looked up together. With more, the processor has forgotten a list's page when it is read.
const GUESSES: usize = 32;

/// Which k-mers to look up for a read that is too far from the genome to share a minimizer with it.
#[derive(Clone, Copy)]
pub enum Guess {
    /// Those of its own whose hashes are in the lowest third, as those of 97% of minimizers are.
    Exact,
    /// Those that differ from its own by one transition, and whose hashes are in the lowest
    /// 8%. Two in three SNPs are transitions.
    Transition,
}

/// The seeds that are on their way through the table.
#[derive(Default)]
pub struct Lookup {
    minimizers: Minimizers,
    /// The number of each one's read, and its offset there. At first it is that of its window.
    sources: Vec<(u16, u16)>,
    keys: Vec<Key>,
    buckets: Vec<[u32; 2]>,
}

impl Lookup {
    /// Gives the reads with these `numbers` a seed for each of their disjoint windows whose bit is set.
    #[inline(always)]
    pub fn add_windows<'a>(
        &mut self,
        reads: &mut [Seeds<'a>],
        numbers: impl Iterator<Item = usize>,
        windows: u64,
        reference: &Reference<'a>,
    ) {
        self.sources.clear();
        for number in numbers {
            // What is left over is at the end, where most errors are.
            let read = &reads[number];
            for window in ones(windows & ((1 << (read.len() / WINDOW)) - 1)) {
                self.add_window(read, number, window * WINDOW);
            }
        }
        self.find_keys(&reference.table);
        reference.table.find_buckets(&self.keys, &mut self.buckets);
        for index in 0..self.keys.len() {
            let (number, seed) = self.seed(index, reference);
            if reads[number].is_known(seed.offset) {
                reads[number].add_window(seed);
            }
        }
    }

    /// Gives `reads` the rest of their minimizers.
    #[inline(always)]
    pub fn densify<'a>(&mut self, reads: &mut [Seeds<'a>], reference: &Reference<'a>) {
        self.sources.clear();
        for (number, read) in reads.iter().enumerate().filter(|(_, read)| !read.is_dense) {
            let last = read.len() - WINDOW;
            for step in 0..last.div_ceil(DENSE_STEP) + 1 {
                self.add_window(read, number, last.min(step * DENSE_STEP));
            }
        }
        self.find_keys(&reference.table);
        let (mut taken, mut kept) = ([reads[0].offsets(), reads[reads.len() - 1].offsets()], 0);
        for index in 0..self.keys.len() {
            let (number, offset) = self.sources[index];
            (self.sources[kept], self.keys[kept]) = ((number, offset), self.keys[index]);
            kept += usize::from(!taken[usize::from(number)].get(offset.into()));
            taken[usize::from(number)].set(offset.into());
        }
        self.keys.truncate(kept);
        reference.table.find_buckets(&self.keys, &mut self.buckets);
        for index in 0..kept {
            let (number, seed) = self.seed(index, reference);
            if reads[number].is_known(seed.offset) {
                reads[number].seeds.push(seed);
            }
        }
        reads.iter_mut().for_each(|read| read.is_dense = true);
    }

    /// Tries k-mers that are no minimizers of `reads`, but may well be the genome's. Those that the
    /// table has, up to so many times, become seeds. That it lacks one does not show that the genome does.
    #[inline(always)]
    pub fn guess<'a>(
        &mut self,
        guess: Guess,
        reads: &mut [Seeds<'a>],
        longest_list: usize,
        reference: &Reference<'a>,
    ) {
        const STEP: usize = WINDOW - K + 1;
        self.sources.clear();
        self.keys.clear();
        for (number, read) in reads.iter().enumerate() {
            let (taken, last) = (read.offsets(), read.len() - WINDOW);
            for first in (0..last + STEP).step_by(STEP) {
                // The last window overlaps the one before it.
                let start = first.min(last);
                let (window, new) =
                    (Window::new(read.strands[0].window(start)), u32::MAX << (first - start));
                let mut add = |window: Window, offsets: u32| {
                    for offset in ones(offsets.into()) {
                        self.sources.push((number as u16, (start + offset) as u16));
                        self.keys.push(reference.table.key(window.kmer(offset)));
                    }
                };
                match guess {
                    Guess::Exact => {
                        let offsets = ones((window.lowest(3) & new).into());
                        offsets
                            .filter(|it| !taken.get(start + it))
                            .for_each(|it| add(window, 1 << it));
                    }
                    Guess::Transition => {
                        let (mut offsets, mut any) = ([0; WINDOW], 0);
                        for (changed, offsets) in offsets.iter_mut().enumerate() {
                            let covering = u32::MAX << changed.saturating_sub(K - 1)
                                & u32::MAX >> (31 - changed);
                            *offsets = window.with_transition(changed).lowest(12) & new & covering;
                            any |= u32::from(*offsets != 0) << changed;
                        }
                        for changed in ones(any.into()) {
                            add(window.with_transition(changed), offsets[changed]);
                        }
                    }
                }
            }
        }
        for (keys, sources) in self.keys.chunks(GUESSES).zip(self.sources.chunks(GUESSES)) {
            reference.table.find_buckets(keys, &mut self.buckets);
            for ((&key, &(number, offset)), &bucket) in keys.iter().zip(sources).zip(&self.buckets)
            {
                let list = reference.table.list(key, bucket, reference.simd);
                let (read, offset) = (&mut reads[usize::from(number)], offset.into());
                if (1..=longest_list).contains(&list.len()) && read.is_known(offset) {
                    read.seeds.push(Seed { list, flipped: key.flipped, offset, checked: false });
                }
            }
        }
    }

    #[inline(always)]
    fn add_window(&mut self, read: &Seeds, number: usize, start: usize) {
        self.minimizers.add(read.strands[0].window(start));
        self.sources.push((number as u16, start as u16));
    }

    /// Finds the minimizer of each window.
    #[inline(always)]
    fn find_keys(&mut self, table: &SeedTable) {
        self.keys.resize(self.sources.len(), Key::default());
        let seeds = self.keys.iter_mut().zip(&mut self.sources);
        for ((key, (_, start)), (offset, kmer)) in seeds.zip(self.minimizers.take()) {
            (*key, *start) = (table.key(kmer), *start + offset as u16);
        }
    }

    /// The number of the read of the seed at `index`, and the seed with its list.
    #[inline(always)]
    fn seed<'a>(&self, index: usize, reference: &Reference<'a>) -> (usize, Seed<'a>) {
        let ((number, offset), key) = (self.sources[index], self.keys[index]);
        let list = reference.table.list(key, self.buckets[index], reference.simd);
        (number.into(), Seed { list, flipped: key.flipped, offset: offset.into(), checked: false })
    }
}
