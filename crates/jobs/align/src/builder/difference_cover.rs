//! Compares tied suffixes in constant time, however long the repeat that they lie in.
//!
//! This is Burkhardt and Kärkkäinen's method. A sample of the suffixes, 6% of them, is ranked in
//! full. It is chosen so that any two suffixes reach sampled positions together within [`DEPTH`]
//! bases. If they agree that far, the ranks at those positions decide.

use std::cmp::Ordering;

use anyhow::Result;
use rayon::prelude::*;

use super::{
    partition::process_buckets,
    suffixes::{DEPTH, Suffixes},
    text::Text,
};

/// Of every `DEPTH` positions, the sample has the first `ROOT` and all multiples of `ROOT`.
const ROOT: u64 = DEPTH.isqrt();
const SAMPLES_A_PERIOD: u64 = 2 * ROOT - 1;

/// The rank of each sampled suffix among all that are sampled.
pub struct SampleRanks {
    ranks: Vec<u32>,
    text_len: u64,
}

/// A sampled suffix that so far has the rank of some other.
#[derive(Clone, Copy)]
struct Tied {
    rank: u32,
    /// Orders what follows the bases that are known to agree.
    next: u64,
    position: u64,
}

impl SampleRanks {
    pub fn new(text: &Text, progress: &mut dyn FnMut(f64)) -> Result<Self> {
        let count = text.len().div_ceil(DEPTH) * SAMPLES_A_PERIOD;
        let mut this = Self { ranks: vec![0; count as usize], text_len: text.len() };
        let sample = Suffixes::new(text, count, |at| at % DEPTH < ROOT || at.is_multiple_of(ROOT));
        let mut tied = Vec::new();
        process_buckets(
            &sample,
            |bucket| {
                let mut ties = Vec::new();
                let sorted =
                    sample.sort(&bucket.positions, |at, run| ties.push(at..at + run.len()));
                (bucket.first_rank as u32, sorted, ties)
            },
            |(first_rank, sorted, ties)| {
                for (rank, suffix) in (first_rank..).zip(&sorted) {
                    this.ranks[slot(suffix.position())] = rank;
                }
                for run in ties {
                    let rank = first_rank + run.start as u32;
                    for position in sorted[run].iter().map(|suffix| suffix.position()) {
                        this.ranks[slot(position)] = rank;
                        tied.push(Tied { rank, next: 0, position });
                    }
                }
                Ok(())
            },
            progress,
        )?;
        let mut depth = DEPTH;
        while !tied.is_empty() {
            this.double(&mut tied, depth);
            depth *= 2;
        }
        Ok(this)
    }

    /// Orders two suffixes that agree in their first [`DEPTH`] bases.
    pub fn compare(&self, a: u64, b: u64) -> Ordering {
        // From `a + step`, among the first ROOT of its period, `b + step` is a multiple of ROOT.
        let step = (a.wrapping_sub(b) % ROOT).wrapping_sub(a) % DEPTH;
        self.order_from(a, step).cmp(&self.order_from(b, step))
    }

    /// Ranks suffixes that agree in `depth` bases by twice as many, and keeps those still tied.
    fn double(&mut self, tied: &mut Vec<Tied>, depth: u64) {
        tied.par_iter_mut()
            .for_each(|suffix| suffix.next = self.order_from(suffix.position, depth));
        tied.par_sort_unstable_by_key(|suffix| (suffix.rank, suffix.next));
        for old in tied.chunk_by_mut(|a, b| a.rank == b.rank) {
            let mut rank = old[0].rank;
            for new in old.chunk_by_mut(|a, b| a.next == b.next) {
                let company = new.len();
                for suffix in new {
                    self.ranks[slot(suffix.position)] = rank;
                    (suffix.rank, suffix.next) = (rank, company as u64);
                }
                rank += company as u32;
            }
        }
        tied.retain(|suffix| suffix.next > 1);
    }

    /// Orders the suffix at `position` by what follows its first `skipped` bases, which must be
    /// sampled. A suffix that ends before that is a prefix of its rivals, so the shortest is first.
    fn order_from(&self, position: u64, skipped: u64) -> u64 {
        match self.text_len - position {
            length if length <= skipped => length,
            _ => self.text_len + 1 + u64::from(self.ranks[slot(position + skipped)]),
        }
    }
}

/// Numbers the sampled positions.
fn slot(position: u64) -> usize {
    let offset = position % DEPTH;
    let within = if offset < ROOT { offset } else { ROOT - 1 + offset / ROOT };
    (position / DEPTH * SAMPLES_A_PERIOD + within) as usize
}
