//! Sequences one made-up patient into one pair of ordinary gzip files.
//!
//! `logstep simulate` writes task-sized files for a cohort. This writes what a sequencer does, with
//! its names and binned qualities, and quickly enough for a whole genome.

mod gzip;
mod person;
mod sequencer;

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use clap::Parser;
use rayon::prelude::*;

use crate::{gzip::Member, person::Person, sequencer::READ_LENGTH};

/// Write R1.fq.gz, R2.fq.gz, samples.csv and truth.vcf, and print the number of bases
#[derive(Parser)]
struct Args {
    /// The reference, in plain FASTA
    #[arg(value_name = "REF.fa")]
    reference: PathBuf,
    /// The folder for the files
    output: PathBuf,
    #[arg(long, default_value_t = 10.0)]
    depth: f64,
    /// Give a hundredth of the genome X times the depth of the rest; --depth is still the mean
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    skew: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// One thread makes and compresses so many pairs at a time.
const CHUNK_PAIRS: u64 = 10_000;

fn main() -> Result<()> {
    let Args { reference, output, depth, skew, seed } = Args::parse();
    let fasta =
        fs::read(&reference).with_context(|| format!("cannot read {}", reference.display()))?;
    let person = Person::draw(&fasta, skew, seed);
    drop(fasta);
    fs::create_dir_all(&output)?;
    fs::write(output.join("truth.vcf"), person.truth("patient"))?;
    let sheet = "patient,sample,lane,fastq_1,fastq_2\npatient,patient,1,R1.fq.gz,R2.fq.gz\n";
    fs::write(output.join("samples.csv"), sheet)?;

    let chunk_bases = CHUNK_PAIRS * 2 * READ_LENGTH as u64;
    let chunks: Vec<u64> = (0..(person.bases() as f64 * depth) as u64 / chunk_bases).collect();
    let mut first = Member::create(&output.join("R1.fq.gz"))?;
    let mut second = Member::create(&output.join("R2.fq.gz"))?;
    for batch in chunks.chunks(4 * rayon::current_num_threads()) {
        let sequence = |&chunk: &u64| {
            sequencer::sequence(&person, chunk * CHUNK_PAIRS..(chunk + 1) * CHUNK_PAIRS, seed)
        };
        let (firsts, seconds): (Vec<_>, Vec<_>) = batch.par_iter().map(sequence).unzip();
        let written = rayon::join(|| first.append(&firsts), || second.append(&seconds));
        written.0.and(written.1)?;
    }
    first.finish().and(second.finish())?;
    println!("{}", chunks.len() as u64 * chunk_bases);
    Ok(())
}
