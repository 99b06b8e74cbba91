//! The piece of the genome that mpileup is shown as a contig, since it loads a contig whole.

use std::ops::Range;

use logstep_align::Genome;

use crate::grid::{LONGEST_SPAN, Regions};

/// A region, and as much on both sides as its reads can reach.
pub struct Slice<'a> {
    genome: &'a Genome,
    start: u64,
    pub bases: Vec<u8>,
    /// Where the region lies in it.
    pub region: Range<usize>,
}

impl<'a> Slice<'a> {
    pub fn around(genome: &'a Genome, origin: u64, regions: Regions) -> Self {
        let flank = LONGEST_SPAN + 2 * regions.padding;
        let end = genome.size().min(origin + regions.size + flank);
        let start = origin.saturating_sub(flank);
        let mut bases = Vec::new();
        genome.fetch(start..end, &mut bases);
        let first = (origin - start) as usize;
        Self { genome, start, bases, region: first..first + regions.size as usize }
    }

    /// Where the real contig that holds `index` starts, or else the slice.
    pub fn contig_start(&self, index: usize) -> usize {
        let contig = self.genome.contig_at(self.start + index as u64);
        contig.span.start.saturating_sub(self.start) as usize
    }
}
