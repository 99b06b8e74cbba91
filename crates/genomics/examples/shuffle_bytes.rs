//! Weighs what the first sample of a sheet puts into each shuffle, as it is and under LZ4.
//!
//!     cargo run --release --example shuffle_bytes -- REF.fa SHEET.csv [bcftools]
//!
//! With `bcftools`, reads travel in the plain format. Keys and orders are not counted.

use std::{path::PathBuf, time::Instant};

use anyhow::{Context as _, Result};
use logstep_api::{Context, Emit, Job, NodeContext, Pair, PairSource, Pairs, Stage, TaskId};
use logstep_genomics::{Caller, Campaign, Options};

fn main() -> Result<()> {
    let mut args = std::env::args_os().skip(1).map(PathBuf::from);
    let (reference, sheet) = args.next().zip(args.next()).context("give REF.fa and SHEET.csv")?;
    let caller = args.next().map_or(Caller::Builtin, |_| Caller::Bcftools);
    let job = Campaign::new(reference.clone(), sheet, Options { caller, ..Options::default() });
    let plan = job.plan()?;
    let node = NodeContext::new(plan.data, reference.with_file_name(""), 1, 1 << 30);
    let cx = Context::new(node.clone());

    let (mut reads, mut evidence) = (Kept::default(), Kept::default());
    let started = Instant::now();
    for task in 0..plan.groups.get(1).copied().unwrap_or(plan.tasks) {
        job.map(TaskId(task), &mut reads, &cx)?;
    }
    let map = started.elapsed();
    reads.pairs.sort_by(|a, b| (&a.0, a.1).cmp(&(&b.0, b.1)));
    // Laid out anew, so that the reducer does not pay for this program's scattered vectors.
    reads.pairs = reads.pairs.to_vec();
    let started = Instant::now();
    job.chain(Stage::FIRST, &mut Pairs::new(&mut reads), &mut evidence, &cx)?;
    let chain = started.elapsed();

    let input = node.take_read_bytes();
    println!("input: {input} bytes; map: {map:.2?}; chain: {chain:.2?}");
    reads.report("reads", input);
    evidence.report("evidence", input);
    Ok(())
}

#[derive(Default)]
struct Kept {
    pairs: Vec<(Vec<u8>, u64, Vec<u8>)>,
    advanced: usize,
}

impl Kept {
    fn report(&self, name: &str, input: u64) {
        let values: Vec<u8> = self.pairs.iter().flat_map(|pair| &pair.2).copied().collect();
        let started = Instant::now();
        let lz4: usize = values.chunks(64 << 10).map(|block| lz4_flex::compress(block).len()).sum();
        let (pairs, nanoseconds) = (self.pairs.len() as f64, started.elapsed().as_nanos() as f64);
        println!(
            "{name}: {pairs} pairs of {:.1} bytes, {:.1}% of the input; LZ4: {:.1} bytes in {:.0} ns",
            values.len() as f64 / pairs,
            values.len() as f64 / input as f64 * 100.0,
            lz4 as f64 / pairs,
            nanoseconds / pairs
        );
    }
}

impl Emit for Kept {
    fn emit_ordered(&mut self, key: &[u8], order: u64, value: &[u8]) -> Result<()> {
        self.pairs.push((key.to_vec(), order, value.to_vec()));
        Ok(())
    }
}

impl PairSource for Kept {
    fn advance(&mut self) -> Result<()> {
        self.advanced += 1;
        Ok(())
    }

    fn current(&self) -> Option<Pair<'_>> {
        let (key, order, value) = self.pairs.get(self.advanced.checked_sub(1)?)?;
        Some(Pair { key, order: *order, value })
    }
}
