//! `--caller bcftools`: that tool's likelihoods and its joint genotypes. Nothing touches a disk.
//!
//! The first stage runs `bcftools mpileup` on each sample's region, and saves its likelihoods as
//! evidence. The second gives `bcftools call` the likelihoods of all samples at each candidate.

mod joint;
mod likelihoods;
mod process;
mod slice;

use std::{
    io::{self, BufWriter, Write},
    path::Path,
    thread,
};

use anyhow::{Context, Result, anyhow};
use logstep_align::Genome;

pub use self::{
    joint::call,
    process::{check_version, version},
};
use self::{
    process::{Bcftools, CONTIG, Reference},
    slice::Slice,
};
use crate::{
    evidence::{Findings, Thinning},
    grid::Regions,
    pile::Kept,
    read::plain::Body,
};

/// What a study's provenance calls the version of bcftools.
pub const NAME: &str = "bcftools";

/// Large, because mpileup takes a tenth of a second to start. The padding lets it see all the
/// reads of an indel whose repeat crosses the border.
pub const REGIONS: Regions = Regions { size: 1 << 18, padding: 256 };

/// Weighs the region at `origin`, whose reads `sift` hands over.
pub fn weigh(
    genome: &Genome,
    origin: u64,
    findings: &mut Findings,
    shared_dir: &Path,
    sift: impl FnOnce(&mut dyn FnMut(Kept) -> Result<()>) -> Result<Thinning>,
) -> Result<()> {
    let slice = Slice::around(genome, origin, REGIONS);
    let reference =
        Reference::new(&slice.bases, shared_dir).context("cannot hand bcftools the reference")?;
    let mut command = reference.bcftools();
    // The sieve has limited the depth, without bcftools' bunching. -A keeps reads whose mates are astray.
    command.args(["mpileup", "-A", "-a", "DP,ADF,ADR", "-d", "100000", "-L", "100000", "-f"]);
    command.arg(&reference.path).arg("-");
    let (their_input, input) = io::pipe()?;
    let (mpileup, output) = Bcftools::start(command, their_input.into())?;
    let mut sam = BufWriter::with_capacity(64 << 10, input);

    let (fed, parsed) = thread::scope(|scope| {
        let parser = scope.spawn(|| likelihoods::parse(output, &slice, origin, findings));
        let feed = || {
            writeln!(sam, "@SQ\tSN:{CONTIG}\tLN:{}", slice.bases.len())?;
            let thinning = sift(&mut |read| {
                let position = (slice.region.start as i32 + read.span.start + 1) as u64;
                let quality = read.label.mapping_quality;
                Ok(Body::parse(read.body)?.write_sam(CONTIG, position, quality, &mut sam)?)
            })?;
            sam.into_inner().map_err(io::Error::from)?;
            anyhow::Ok(thinning)
        };
        (feed(), parser.join().unwrap_or_else(|_| Err(anyhow!("reading mpileup's output failed"))))
    });
    // A broken pipe says less than the words of the command that broke it.
    parsed?;
    mpileup.wait()?;
    findings.coverage.settle(fed?);
    Ok(())
}
