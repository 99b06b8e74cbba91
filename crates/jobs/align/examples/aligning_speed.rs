//! Times the aligner alone, on one thread: `aligning_speed REF.fa R1.fq R2.fq >hits.txt`.
//!
//! It prints each read's hit, so that `cmp` shows whether a change has altered any. The FASTQ files
//! are plain. As in a job, the fragments may have any usual length, and a read's bases break ties.

use std::{
    env, fs,
    io::{self, BufWriter, Write},
    time::Duration,
};

use anyhow::{Result, bail};
use logstep_align::{Aligner, Alignments, AltContigs, Index, IndexKind, InsertSize, Query, Simd};
use rustix::time::{ClockId, clock_gettime};

const INSERT: InsertSize = InsertSize { mean: 400, deviation: 250, least: 1, most: 1500 };
const BATCH_READS: usize = 1024;

fn main() -> Result<()> {
    let [_, reference, first, second] = &Vec::from_iter(env::args())[..] else {
        bail!("usage: aligning_speed REF.fa R1.fq R2.fq");
    };
    let index = Index::open(reference.as_ref(), IndexKind::Fast, AltContigs::default())?;
    let (first, second) = (fs::read_to_string(first)?, fs::read_to_string(second)?);
    let reads: Vec<_> = records(&first).zip(records(&second)).flat_map(<[_; 2]>::from).collect();

    let (mut aligner, mut hits) = (Aligner::new(&index, Simd::detect()), Alignments::default());
    let (mut out, mut spent) = (BufWriter::new(io::stdout().lock()), Duration::ZERO);
    for batch in reads.chunks(BATCH_READS) {
        // In a job, the text has just been inflated, and so is in the cache.
        let batch = Vec::from_iter(batch.iter().map(|read| read.map(Vec::from)));
        let queries = Vec::from_iter(batch.iter().map(|[bases, qualities]| Query {
            name: bases,
            bases,
            qualities,
        }));
        let start = cpu_time()?;
        aligner.align(&queries, Some(INSERT), &mut hits);
        spent += cpu_time()? - start;
        for read in 0..batch.len() {
            writeln!(out, "{:?} {:?}", hits.method(read), hits.get(read))?;
        }
    }
    eprintln!("{:.2?} a pair", spent.div_f64(reads.len() as f64 / 2.0));
    Ok(())
}

/// The bases and the qualities of each read.
fn records(text: &str) -> impl Iterator<Item = [&str; 2]> {
    let lines = |first: usize| text.lines().skip(first).step_by(4);
    lines(1).zip(lines(3)).map(Into::into)
}

fn cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ThreadCPUTime).try_into()?)
}
