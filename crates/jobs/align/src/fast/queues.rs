//! Chooses which places of a pair's seeds to compare with its reads.

use std::ops::Range;

use super::{
    mate::Mate,
    minimizer::K,
    place::Diagonal,
    planes::Bits,
    seeds::{Seed, Seeds},
};

/// The places to check next, for each mate.
#[derive(Default)]
pub struct Queues {
    pub diagonals: [Vec<Diagonal>; 2],
    /// The offsets of the seeds that overlap a long list's, and so have mostly the same places.
    redundant: [Bits; 2],
}

impl Queues {
    #[inline(always)]
    pub fn reset(&mut self) {
        self.redundant = Default::default();
    }

    /// Adds all unchecked seeds with at most so many places, and says if there were any.
    #[inline(always)]
    pub fn add_rare(&mut self, reads: &mut [Seeds], mates: &[Mate], longest_list: usize) -> bool {
        let mut any = false;
        for ((read, mate), queue) in reads.iter_mut().zip(mates).zip(&mut self.diagonals) {
            let (len, known) = (read.len(), mate.places.first());
            for seed in &mut read.seeds {
                if !seed.checked & (seed.list.len() <= longest_list) {
                    (seed.checked, any) = (true, true);
                    for diagonal in seed.list.iter().map(|entry| seed.diagonal(entry, len)) {
                        let is_known = known.is_some_and(|place| place.lies_on(diagonal));
                        if !is_known && queue.last() != Some(&diagonal) {
                            queue.push(diagonal);
                        }
                    }
                }
            }
        }
        any
    }

    /// Adds the seeds of these `mates`, rarest first, until there are `enough` places or the lists
    /// are too long. Says if there were any.
    #[inline(always)]
    pub fn add_common(
        &mut self,
        reads: &mut [Seeds],
        mates: Range<usize>,
        longest_list: usize,
        enough: usize,
    ) -> bool {
        let mut added = 0;
        while added < enough {
            let mut rarest = usize::MAX;
            for mate in mates.clone() {
                for (index, seed) in reads[mate].seeds.iter().enumerate() {
                    let is_barred = seed.checked | self.redundant[mate].get(seed.offset);
                    let length = seed.list.len() | usize::from(is_barred) << 32;
                    rarest = rarest.min(length << 16 | index << 1 | mate);
                }
            }
            if rarest >> 16 > longest_list {
                break;
            }
            let (mate, index) = (rarest & 1, usize::from(rarest as u16 >> 1));
            let (len, seed) = (reads[mate].len(), &mut reads[mate].seeds[index]);
            let overlapping = Bits::span(seed.offset.saturating_sub(K - 1)..seed.offset + K);
            self.redundant[mate] = self.redundant[mate].zip(overlapping, |a, b| a | b);
            self.diagonals[mate].extend(seed.list.iter().map(|entry| seed.diagonal(entry, len)));
            (seed.checked, added) = (true, added + seed.list.len().max(1));
        }
        added > 0
    }

    /// Adds the places of all seeds that have at most so many, and a few of each read's other seeds.
    /// They do not count as checked.
    #[inline(always)]
    pub fn add_closest(&mut self, reads: &[Seeds], longest_list: usize, name: &[u8]) {
        const SAMPLE: usize = 2;
        for (read, queue) in reads.iter().zip(&mut self.diagonals) {
            let is_rare = |seed: &&Seed| seed.list.len() <= longest_list;
            for seed in read.seeds.iter().filter(is_rare) {
                queue.extend(seed.list.iter().map(|entry| seed.diagonal(entry, read.len())));
            }
            let others = read.seeds.iter().filter(|it| !is_rare(it));
            // The rarest seeds of a read that is far from its own array match others by chance.
            if read.seeds.iter().any(|it| is_rare(&it)) {
                others.clone().for_each(|it| queue.extend(it.sample(1, read.len(), name)));
            }
            if let Some(seed) = others.min_by_key(|seed| seed.list.len()) {
                queue.extend(seed.sample(SAMPLE, read.len(), name));
            }
        }
    }

    /// Adds `size` places of the rarest unchecked seed of each of `mates`, and says if there was one.
    #[inline(always)]
    pub fn add_sample(
        &mut self,
        reads: &[Seeds],
        mates: Range<usize>,
        size: usize,
        name: &[u8],
    ) -> bool {
        let mut any = false;
        for mate in mates.filter(|_| size > 0) {
            let (len, unchecked) =
                (reads[mate].len(), reads[mate].seeds.iter().filter(|it| !it.checked));
            let Some(seed) = unchecked.min_by_key(|seed| seed.list.len()) else { continue };
            self.diagonals[mate].extend(seed.sample(size, len, name));
            any = true;
        }
        any
    }
}
