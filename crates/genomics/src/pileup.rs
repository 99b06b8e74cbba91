//! The built-in caller's first half: weighs one sample's reads in one region.
//!
//! There is no walk over every base. Depth comes from the reads' ends and candidates from their
//! differences, and reads are looked at one by one only where a variant is plausible.

mod indel;
mod snp;

use std::ops::Range;

use anyhow::Result;
use logstep_align::Genome;

use crate::{
    allele::Allele,
    evidence::Findings,
    grid::Regions,
    read::packed::{Body, Marks},
    sieve::Kept,
};

/// Small, so that a hot spot is shared by many reducers. One read in 28 goes to two of them.
pub const REGIONS: Regions = Regions { size: 4096, padding: 0 };

/// The reads of a region, which the sieve keeps few. Offsets count from the region's start.
#[derive(Default)]
pub struct Pileup {
    /// By ascending start.
    reads: Vec<Read>,
    longest: i32,
    /// These three hold the parts of all reads, read after read.
    mismatches: Vec<Mismatch>,
    gaps: Vec<Gap>,
    poor_matches: Vec<u8>,
}

impl Pileup {
    pub fn add(&mut self, read: Kept, findings: &mut Findings) -> Result<()> {
        let Kept { span, envelope, body } = read;
        let body = Body::parse(body)?;
        let (sure, mapping_quality) = (envelope.is_sure(), envelope.mapping_quality.max(2));
        let ceiling = mapping_quality.min(BEST_BASE_QUALITY);
        let firsts = [self.mismatches.len(), self.gaps.len(), self.poor_matches.len()];

        findings.coverage.add(span.clone(), sure, 1);
        self.mismatches.extend(body.mismatches.map(|mark| Mismatch {
            offset: span.start + i32::from(mark.offset),
            base: mark.base,
            quality: mark.quality.min(ceiling),
            masked: false,
        }));
        for (anchor, allele) in body.gaps {
            let gap = Gap { anchor: span.start + i32::from(anchor), allele };
            findings.coverage.add(gap.deleted(), sure, -1);
            self.gaps.push(gap);
        }
        self.poor_matches.extend_from_slice(body.poor_matches.as_bytes());

        self.longest = self.longest.max(span.end - span.start);
        self.reads.push(Read {
            span,
            sure,
            reverse: body.reverse,
            mapping_quality,
            quality: body.quality.min(ceiling),
            mismatches: firsts[0] as u32..self.mismatches.len() as u32,
            gaps: firsts[1] as u32..self.gaps.len() as u32,
            poor_matches: firsts[2] as u32..self.poor_matches.len() as u32,
        });
        Ok(())
    }

    /// Finds the sites of the region at `origin`, returns the number of positions with reads, and
    /// makes ready for the next region.
    pub fn weigh(&mut self, genome: &Genome, origin: u64, findings: &mut Findings) -> u64 {
        // Indels come first, for they explain some mismatches away.
        indel::weigh(self, genome, origin, findings);
        let covered = findings.coverage.settle();
        snp::weigh(self, findings);

        self.reads.clear();
        self.mismatches.clear();
        self.gaps.clear();
        self.poor_matches.clear();
        self.longest = 0;
        covered
    }

    /// The reads that cover any of `span`.
    fn over(&self, span: Range<i32>) -> impl Iterator<Item = &Read> {
        let first = self.reads.partition_point(|read| read.span.start + self.longest <= span.start);
        let started = self.reads[first..].iter().take_while(move |read| read.span.start < span.end);
        started.filter(move |read| read.span.end > span.start)
    }

    fn mismatches(&self, read: &Read) -> &[Mismatch] {
        &self.mismatches[widen(&read.mismatches)]
    }

    fn gaps(&self, read: &Read) -> &[Gap] {
        &self.gaps[widen(&read.gaps)]
    }

    fn poor_matches(&self, read: &Read) -> Marks<'_> {
        Marks::new(&self.poor_matches[widen(&read.poor_matches)])
    }
}

const REGION: Range<i32> = 0..REGIONS.size as i32;

/// A sequencer's scores know nothing of the errors that were made in the library.
const BEST_BASE_QUALITY: u8 = 33;

struct Read {
    span: Range<i32>,
    sure: bool,
    reverse: bool,
    mapping_quality: u8,
    /// That of a matching base which is not poor.
    quality: u8,
    mismatches: Range<u32>,
    gaps: Range<u32>,
    poor_matches: Range<u32>,
}

#[derive(Clone, Copy)]
struct Mismatch {
    offset: i32,
    base: u8,
    quality: u8,
    /// It comes from an indel that the aligner missed, and says nothing about its position.
    masked: bool,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Gap {
    anchor: i32,
    allele: Allele,
}

impl Gap {
    fn deleted(&self) -> Range<i32> {
        self.anchor + 1..self.anchor + 1 + self.allele.deleted() as i32
    }
}

fn widen(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}
