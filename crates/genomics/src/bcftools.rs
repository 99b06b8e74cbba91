//! `--caller bcftools`: that tool calls each sample in each region, and nothing touches a disk.
//!
//! A carrier's genotype and qualities are bcftools' own. The second stage only lines the samples
//! up, and gives the others `0/0` or `./.` from their depth, as it does for the built-in caller.

mod calls;
mod pipeline;

use std::{
    io::{self, BufWriter, Write},
    ops::Range,
    path::Path,
    thread,
};

use anyhow::{Result, anyhow};
use logstep_align::Genome;

pub use self::pipeline::version;
use self::pipeline::{CONTIG, Pipeline};
use crate::{
    evidence::Findings,
    grid::{LONGEST_SPAN, Regions},
    read::plain::Body,
    sieve::Kept,
};

/// Large, because bcftools takes a tenth of a second to start. The padding lets it see all the
/// reads of an indel whose repeat crosses the border.
pub const REGIONS: Regions = Regions { size: 1 << 18, padding: 256 };

/// Calls the region at `origin`, whose reads `sift` hands over. Returns the number of positions
/// that have reads.
pub fn call(
    genome: &Genome,
    origin: u64,
    findings: &mut Findings,
    shared_dir: &Path,
    sift: impl FnOnce(&mut dyn FnMut(Kept) -> Result<()>) -> Result<()>,
) -> Result<u64> {
    let slice = Slice::around(genome, origin);
    let (pipeline, input, output) = Pipeline::start(&slice.bases, shared_dir)?;
    let Findings { coverage, sites, strays, .. } = findings;

    let (fed, parsed) = thread::scope(|scope| {
        let parser = scope.spawn(|| calls::parse(output, &slice, sites, strays));
        let mut sam = BufWriter::with_capacity(64 << 10, input);
        let feed = || {
            writeln!(sam, "@SQ\tSN:{CONTIG}\tLN:{}", slice.bases.len())?;
            sift(&mut |read| {
                let body = Body::parse(read.body)?;
                for span in body.matched(read.span.start) {
                    coverage.add(span, read.envelope.is_sure(), 1);
                }
                let position = (slice.region.start as i32 + read.span.start + 1) as u64;
                Ok(body.write_sam(CONTIG, position, read.envelope.mapping_quality, &mut sam)?)
            })?;
            anyhow::Ok(sam.into_inner().map(drop).map_err(io::Error::from)?)
        };
        (feed(), parser.join().unwrap_or_else(|_| Err(anyhow!("reading bcftools' calls failed"))))
    });
    // A broken pipe says less than the words of the command that broke it.
    parsed?;
    pipeline.wait()?;
    fed?;
    Ok(coverage.settle())
}

/// The piece of the genome that bcftools is shown as a contig, since it loads a contig whole.
struct Slice<'a> {
    genome: &'a Genome,
    start: u64,
    bases: Vec<u8>,
    /// Where the region lies in it.
    region: Range<usize>,
}

impl<'a> Slice<'a> {
    fn around(genome: &'a Genome, origin: u64) -> Self {
        let flank = LONGEST_SPAN + 2 * REGIONS.padding;
        let end = genome.size().min(origin + REGIONS.size + flank);
        let start = origin.saturating_sub(flank);
        let mut bases = Vec::new();
        genome.fetch(start..end, &mut bases);
        let first = (origin - start) as usize;
        Self { genome, start, bases, region: first..first + REGIONS.size as usize }
    }

    /// Where the real contig that holds `index` starts, or else the slice.
    fn contig_start(&self, index: usize) -> usize {
        let contig = self.genome.contig_at(self.start + index as u64);
        contig.span.start.saturating_sub(self.start) as usize
    }
}
