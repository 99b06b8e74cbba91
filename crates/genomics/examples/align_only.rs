//! What the aligner alone costs: the campaign's floor, measured apart from the campaign.
//!
//!     align_only REF.fa R1.fq.gz R2.fq.gz [R1.fq.gz R2.fq.gz]...
//!
//! Reads every pair into memory, aligns them on one thread, and prints the CPU time as JSON.

use std::{env, path::PathBuf};

use anyhow::{Context as _, Result};
use logstep_align::{Aligner, Alignments, Index, InsertSize, Query, Simd};
use logstep_api::{Context, FileStamp, NodeContext};
use logstep_genomics::fastq::{Batch, Reader};
use rustix::time::{ClockId, clock_gettime};

/// Fits the libraries of `logstep simulate`.
const INSERT: InsertSize = InsertSize { mean: 400, deviation: 70, least: 100, most: 750 };

fn main() -> Result<()> {
    let paths: Vec<PathBuf> = env::args_os().skip(1).map(PathBuf::from).collect();
    let (reference, files) = paths.split_first().context("name a reference, then FASTQ pairs")?;
    let index = Index::open(reference)?;
    let mut batches = Vec::new();
    for mates in files.chunks(2) {
        read_lane(mates, &mut batches)?;
    }
    let batches: Vec<Vec<Query>> = batches.iter().map(queries).collect();

    let (mut aligner, mut hits) = (Aligner::new(&index, Simd::detect()), Alignments::default());
    let start = cpu_seconds();
    for batch in &batches {
        aligner.align(batch, Some(INSERT), &mut hits);
    }
    let seconds = cpu_seconds() - start;
    let bases: usize = batches.iter().flatten().map(|read| read.bases.len()).sum();
    println!(r#"{{"bases": {bases}, "cpu_seconds": {seconds}}}"#);
    Ok(())
}

fn read_lane(mates: &[PathBuf], batches: &mut Vec<Batch>) -> Result<()> {
    let stamped = mates.iter().map(|path| Ok((path.clone(), FileStamp::of(path)?)));
    let cx = Context::new(NodeContext::new([], PathBuf::new(), 1, 0));
    let mut reader = Reader::open(".".as_ref(), &stamped.collect::<Result<Vec<_>>>()?, &cx)?;
    loop {
        let mut batch = Batch::default();
        reader.fill(&mut batch)?;
        if batch.is_empty() {
            return Ok(());
        }
        batches.push(batch);
    }
}

fn queries(batch: &Batch) -> Vec<Query<'_>> {
    let reads = (0..batch.len()).map(|index| batch.get(index));
    reads.map(|read| Query { name: read.name, bases: read.bases }).collect()
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
