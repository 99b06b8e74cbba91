//! What the fast path aligns to.

use std::ops::Range;

use super::table::SeedTable;
use crate::{AltContigs, Genome, Simd};

/// The parts of the index that the fast path reads, and the instructions that it may use.
#[derive(Clone, Copy)]
pub struct Reference<'a> {
    pub table: SeedTable<'a>,
    pub genome: &'a Genome,
    pub alt: &'a AltContigs,
    pub ordinary: &'a [Range<u64>],
    pub simd: Simd,
}

impl Reference<'_> {
    /// Whether `span` lies in one contig, which is no ALT contig, and has no `N`.
    #[inline(always)]
    pub fn is_ordinary(&self, span: Range<i64>) -> bool {
        let (start, end) = (span.start as u64, span.end as u64);
        let stretch = self.ordinary.get(self.ordinary.partition_point(|it| it.end <= start));
        stretch.is_some_and(|it| it.start <= start && end <= it.end)
    }
}
