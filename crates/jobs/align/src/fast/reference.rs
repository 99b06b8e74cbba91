//! What the fast path aligns to.

use std::ops::Range;

use super::{arrays::Arrays, table::SeedTable};
use crate::{AltContigs, Genome, Simd};

/// The parts of the index that the fast path reads, and the instructions that it may use.
#[derive(Clone, Copy)]
pub struct Reference<'a> {
    pub table: SeedTable<'a>,
    pub genome: &'a Genome,
    pub alt: &'a AltContigs,
    pub ordinary: &'a Ordinary,
    pub arrays: &'a Arrays,
    pub simd: Simd,
}

impl Reference<'_> {
    /// Whether `span` starts in an array of satellite, and is [ordinary](Ordinary).
    #[inline(always)]
    pub fn is_in_array(&self, span: Range<i64>) -> bool {
        self.arrays.contains(span.start as u64, &self.table) && self.ordinary.contains(span)
    }
}

/// The stretches of contigs, other than ALT contigs, that have no `N`.
pub struct Ordinary {
    stretches: Vec<Range<u64>>,
    /// For each block of positions, the first stretch that ends after its start.
    firsts: Vec<u32>,
}

impl Ordinary {
    const BLOCK: u64 = 1 << 22;

    /// The `stretches` must ascend.
    pub fn new(stretches: Vec<Range<u64>>) -> Self {
        let starts = (0..stretches.last().map_or(0, |it| it.end)).step_by(Self::BLOCK as usize);
        let firsts = starts.map(|start| stretches.partition_point(|it| it.end <= start) as u32);
        Self { firsts: firsts.collect(), stretches }
    }

    /// Whether `span` lies in one of them.
    #[inline(always)]
    pub fn contains(&self, span: Range<i64>) -> bool {
        let (start, end) = (span.start as u64, span.end as u64);
        let is_in = |index: usize| {
            self.stretches.get(index).is_some_and(|it| it.start <= start && end <= it.end)
        };
        self.firsts.get((start / Self::BLOCK) as usize).is_some_and(|&first| is_in(first as usize))
            || is_in(self.stretches.partition_point(|it| it.end <= start))
    }
}
