//! More copies of the chromosome's own repeats: Alus, LINEs, microsatellites and the rest.

use fastrand::Rng;
use rayon::prelude::*;

use crate::mutate;

const K: usize = 16;

/// A human genome is this many times its chromosome 20.
const GENOME_OVER_CHROMOSOME: usize = 50;

/// The chromosome's frequent 16-mers.
pub struct Repeats<'a> {
    chromosome: &'a [u8],
    /// Where they occur, those of one 16-mer together.
    occurrences: Vec<u32>,
    /// For each position, the range of `occurrences` with its 16-mer. Empty if that is rare.
    alike: Vec<(u32, u32)>,
}

impl<'a> Repeats<'a> {
    /// Takes the most frequent, as many as `filler` bases can bring to their count in a genome.
    pub fn find(chromosome: &'a [u8], filler: usize) -> Self {
        let pack =
            |kmer: &[u8]| kmer.iter().fold(0, |word, base| word << 2 | u32::from(base >> 1 & 3));
        let mut kmers: Vec<_> = chromosome.windows(K).map(pack).zip(0u32..).collect();
        kmers.par_sort_unstable();
        let mut groups: Vec<_> =
            kmers.chunk_by(|a, b| a.0 == b.0).filter(|group| group.len() > 1).collect();
        groups.sort_by_key(|group| std::cmp::Reverse(group.len()));

        let (mut occurrences, mut alike) = (Vec::new(), vec![(0, 0); chromosome.len()]);
        for group in groups {
            if occurrences.len() * GENOME_OVER_CHROMOSOME > filler {
                break;
            }
            let range = (occurrences.len() as u32, (occurrences.len() + group.len()) as u32);
            for &(_, position) in group {
                alike[position as usize] = range;
                occurrences.push(position);
            }
        }
        Self { chromosome, occurrences, alike }
    }

    /// Follows the chromosome from frequent 16-mer to frequent 16-mer, often crossing to another
    /// occurrence, so that each new copy of a repeat is a mosaic of the real ones.
    pub fn walk(&self, rng: &mut Rng, size: usize) -> Vec<u8> {
        let (mut filler, mut copy) = (Vec::with_capacity(size), Vec::new());
        while filler.len() < size {
            let mut at = self.occurrences[rng.usize(..self.occurrences.len())] as usize;
            copy.clear();
            copy.extend_from_slice(&self.chromosome[at..at + K - 1]);
            while copy.len() < 6000 && self.alike[at].0 < self.alike[at].1 {
                if rng.u8(..8) == 0 {
                    at = self.occurrences[rng.u32(self.alike[at].0..self.alike[at].1) as usize]
                        as usize;
                }
                copy.push(self.chromosome[at + K - 1]);
                at += 1;
            }
            mutate(&copy, 0.01, rng, &mut filler);
        }
        filler
    }
}
