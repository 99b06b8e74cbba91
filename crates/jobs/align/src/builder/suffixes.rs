//! Sorts suffixes by their first [`DEPTH`] bases.

use std::ops::Range;

use super::{partition::Items, text::Text};

/// Suffixes that agree this far are tied.
pub const DEPTH: u64 = 1024;

/// The suffixes whose positions `filter` accepts, in buckets by their first few bases.
pub struct Suffixes<'a, F> {
    text: &'a Text,
    count: u64,
    filter: F,
    prefix_bases: u64,
}

/// A suffix that is being sorted.
#[derive(Clone, Copy)]
pub struct Suffix {
    key: u64,
    position_and_symbol: u64,
}

impl<'a, F: Fn(u64) -> bool + Sync> Suffixes<'a, F> {
    /// `filter` accepts about `count` positions.
    pub fn new(text: &'a Text, count: u64, filter: F) -> Self {
        let prefix_bases = u64::from((count >> 12).max(4).ilog2() / 2).min(8);
        Self { text, count, filter, prefix_bases }
    }

    /// Sorts one bucket. Each run of tied suffixes is passed to `tied`, with its offset.
    pub fn sort(
        &self,
        positions: &[u64],
        mut tied: impl FnMut(usize, &mut [Suffix]),
    ) -> Vec<Suffix> {
        const AHEAD: usize = 16;
        let load = |(index, &position): (usize, &u64)| {
            self.text.prefetch(*positions.get(index + AHEAD).unwrap_or(&0));
            let symbol = self.text.base(position.saturating_sub(1));
            let key = self.text.key(position + self.prefix_bases);
            Suffix { key, position_and_symbol: position << 2 | u64::from(symbol) }
        };
        let mut suffixes: Vec<_> = positions.iter().enumerate().map(load).collect();
        self.refine(&mut suffixes, 0, self.prefix_bases + 32, &mut tied);
        suffixes
    }

    /// Sorts by the keys, which reach `depth` bases in, then each run of equal keys by the next.
    fn refine(
        &self,
        suffixes: &mut [Suffix],
        mut offset: usize,
        depth: u64,
        tied: &mut impl FnMut(usize, &mut [Suffix]),
    ) {
        suffixes.sort_unstable_by_key(|suffix| suffix.key);
        for run in suffixes.chunk_by_mut(|a, b| a.key == b.key) {
            if run.len() > 1 && depth >= DEPTH {
                tied(offset, run);
            } else if run.len() > 1 {
                run.iter_mut()
                    .for_each(|suffix| suffix.key = self.text.key(suffix.position() + depth));
                self.refine(run, offset, depth + 32, tied);
            }
            offset += run.len();
        }
    }
}

impl<F: Fn(u64) -> bool + Sync> Items for Suffixes<'_, F> {
    fn end(&self) -> u64 {
        self.text.len()
    }

    fn count(&self) -> u64 {
        self.count
    }

    fn buckets(&self) -> usize {
        1 << (2 * self.prefix_bases)
    }

    fn scan(&self, span: Range<u64>, mut visit: impl FnMut(u64, usize)) {
        // One key has the prefixes of 16 suffixes.
        for start in span.clone().step_by(16) {
            let mut key = self.text.key(start);
            for position in start..span.end.min(start + 16) {
                if (self.filter)(position) {
                    visit(position, (key >> (64 - 2 * self.prefix_bases)) as usize);
                }
                key <<= 2;
            }
        }
    }
}

impl Suffix {
    pub fn position(self) -> u64 {
        self.position_and_symbol >> 2
    }

    /// The base before it, unless it is the whole text.
    pub fn symbol(self) -> u8 {
        (self.position_and_symbol & 3) as u8
    }
}
