//! Sequences one made-up patient into one pair of ordinary gzip files.
//!
//! `logstep simulate` writes task-sized files for a cohort. This writes what a sequencer does, with
//! its names and binned qualities, and quickly enough for a whole genome.

mod gzip;
mod mix;
mod person;
mod real_run;
mod sequencer;

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::Parser;
use rayon::prelude::*;

use crate::{
    gzip::Member,
    mix::{Class, Mix},
    person::Person,
    real_run::RealRun,
    sequencer::READ_LENGTH,
};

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
    /// Make a mix as hard as a real genome, with the qualities of these two gzipped FASTQ files. It goes
    /// in the folder `mix`, and each class of pair by itself in a folder of its name
    #[arg(long, num_args = 2, value_name = "FILE", requires_all = ["arrays", "pairs"])]
    like: Vec<PathBuf>,
    /// The reference's arrays of satellite, from repeat-laden
    #[arg(long, value_name = "FILE.bed", requires = "like")]
    arrays: Option<PathBuf>,
    /// The pairs in the mix. They cover as many stretches of the genome as --depth allows
    #[arg(long, requires = "like")]
    pairs: Option<u64>,
}

/// One thread makes and compresses so many pairs at a time.
const CHUNK_PAIRS: u64 = 10_000;

fn main() -> Result<()> {
    let Args { reference, output, depth, skew, seed, like, arrays, pairs } = Args::parse();
    let fasta =
        fs::read(&reference).with_context(|| format!("cannot read {}", reference.display()))?;
    let person = Person::draw(&fasta, skew, seed);
    drop(fasta);
    if let ([first, second], Some(arrays), Some(pairs)) = (&like[..], arrays, pairs) {
        let (run, arrays) = (RealRun::read([first, second])?, fs::read_to_string(arrays)?);
        for only in Class::ALL.map(Some).into_iter().chain([None]) {
            let pairs = only.map_or(pairs, |class| class.pairs_alone(pairs));
            let mix = Mix::new(&person, &arrays, only, (pairs, depth), seed)?;
            let folder = output.join(only.map_or("mix", Class::name));
            write(&folder, &mix.truth, pairs, |some| run.sequence(&mix, some, pairs, seed))?;
        }
        return Ok(());
    }
    let pair_bases = 2 * READ_LENGTH as u64;
    let pairs = (person.bases() as f64 * depth) as u64 / pair_bases / CHUNK_PAIRS * CHUNK_PAIRS;
    let truth = person.truth(&person.contigs());
    write(&output, &truth, pairs, |some| sequencer::sequence(&person, some, seed))?;
    println!("{}", pairs * pair_bases);
    Ok(())
}

/// Fills a `folder`. `sequence` gives the text of some of the `pairs`, for each file.
fn write(
    folder: &Path,
    truth: &str,
    pairs: u64,
    sequence: impl Fn(Range<u64>) -> (Vec<u8>, Vec<u8>) + Sync,
) -> Result<()> {
    fs::create_dir_all(folder)?;
    fs::write(folder.join("truth.vcf"), truth)?;
    let sheet = "patient,sample,lane,fastq_1,fastq_2\npatient,patient,1,R1.fq.gz,R2.fq.gz\n";
    fs::write(folder.join("samples.csv"), sheet)?;

    let mut first = Member::create(&folder.join("R1.fq.gz"))?;
    let mut second = Member::create(&folder.join("R2.fq.gz"))?;
    let starts = Vec::from_iter((0..pairs).step_by(CHUNK_PAIRS as usize));
    for batch in starts.chunks(4 * rayon::current_num_threads()) {
        let chunk = |&start: &u64| sequence(start..pairs.min(start + CHUNK_PAIRS));
        let (firsts, seconds): (Vec<_>, Vec<_>) = batch.par_iter().map(chunk).unzip();
        let written = rayon::join(|| first.append(&firsts), || second.append(&seconds));
        written.0.and(written.1)?;
    }
    first.finish().and(second.finish())
}
