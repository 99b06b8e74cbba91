//! Gives one human chromosome a whole genome's load of repeats.
//!
//! Reads align to a lone chromosome two or three times as fast as to a genome, and random padding
//! does not change that: it is the other copies of each repeat that cost. No package carries a
//! whole genome, so this makes up the copies. The result is a guess at a genome, not a genome.

mod genome;
mod interspersed;
mod satellite;

use std::{
    fs,
    io::{self, BufWriter, Write},
    path::PathBuf,
};

use anyhow::{Context, Result};
use clap::Parser;
use fastrand::Rng;
use rayon::prelude::*;

use crate::interspersed::Repeats;

/// Write CHROMOSOME.fa to stdout, followed by made-up contigs that repeat it as a genome would
#[derive(Parser)]
struct Args {
    /// One sequence, in plain FASTA
    #[arg(value_name = "CHROMOSOME.fa")]
    chromosome: PathBuf,
    /// Million bases of interspersed repeats, in contigs named filler0, filler1 and so on
    #[arg(long, default_value_t = 820)]
    filler: usize,
    /// Million bases of alpha satellite, in contigs named satellite0, satellite1 and so on
    #[arg(long, default_value_t = 60)]
    satellite: usize,
    /// Million random bases besides, to reach a genome's size
    #[arg(long, default_value_t = 0)]
    random: usize,
    /// Write chromosomes in place of those contigs, up to this many million bases in all
    #[arg(long, value_name = "MILLIONS", conflicts_with_all = ["satellite", "random"])]
    genome: Option<usize>,
    /// List those chromosomes' arrays of satellite in this file
    #[arg(long, value_name = "FILE.bed", requires = "genome")]
    arrays: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

const MILLION: usize = 1_000_000;

fn main() -> Result<()> {
    let args = Args::parse();
    let path = args.chromosome.display();
    let text = fs::read(&args.chromosome).with_context(|| format!("cannot read {path}"))?;
    let mut out = BufWriter::new(io::stdout().lock());
    out.write_all(&text)?;
    let lines = text.split(|&byte| byte == b'\n').skip(1);
    let known: Vec<u8> =
        lines.flatten().map(u8::to_ascii_uppercase).filter(|base| b"ACGT".contains(base)).collect();
    let rng = &mut Rng::with_seed(args.seed);

    let repeats = Repeats::find(&known, args.filler * MILLION);
    if let Some(millions) = args.genome {
        let bases = (millions * MILLION).checked_sub(known.len() + MILLION);
        let bases = bases.with_context(|| format!("--genome must be larger than {path}"))?;
        let mut bed = Vec::new();
        genome::write(&mut out, &mut bed, &repeats, bases, rng)?;
        args.arrays.map_or(Ok(()), |path| fs::write(path, bed))?;
        return Ok(out.flush()?);
    }
    write_contigs(&mut out, "filler", args.filler, 10, rng, |rng, size| repeats.walk(rng, size))?;
    write_contig(&mut out, "duplications", &duplications(&known, rng))?;
    write_contigs(&mut out, "satellite", args.satellite, 3, rng, satellite::array)?;
    write_contigs(&mut out, "random", args.random, 20, rng, |rng, size| {
        (0..size).map(|_| base(rng)).collect()
    })?;
    Ok(out.flush()?)
}

/// Segmental duplications: a twentieth of the chromosome, in stretches of 10 kb, each copied one to
/// five times at 0 to 4% divergence.
fn duplications(chromosome: &[u8], rng: &mut Rng) -> Vec<u8> {
    let mut copies = Vec::new();
    for stretch in chromosome.chunks(10_000) {
        for _ in 0..if rng.u8(..20) == 0 { rng.u8(1..=5) } else { 0 } {
            let divergence = 0.04 * rng.f64();
            mutate(stretch, divergence, rng, &mut copies);
        }
    }
    copies
}

/// Appends `bases` with this share of them changed. One change in ten is a short indel.
fn mutate(bases: &[u8], divergence: f64, rng: &mut Rng, out: &mut Vec<u8>) {
    for &old in bases {
        if rng.f64() >= divergence {
            out.push(old);
            continue;
        }
        match rng.u8(..20) {
            0 => {}
            1 => out.extend([base(rng), old]),
            _ => out.extend(std::iter::repeat_with(|| base(rng)).find(|&new| new != old)),
        }
    }
}

fn base(rng: &mut Rng) -> u8 {
    b"ACGT"[rng.usize(..4)]
}

/// Writes `millions` of bases in contigs of `each` million.
fn write_contigs(
    out: &mut impl Write,
    name: &str,
    millions: usize,
    each: usize,
    rng: &mut Rng,
    make: impl Fn(&mut Rng, usize) -> Vec<u8> + Sync,
) -> io::Result<()> {
    let seeds: Vec<_> = (0..millions.div_ceil(each)).map(|_| rng.u64(..)).collect();
    let contigs: Vec<_> =
        seeds.into_par_iter().map(|seed| make(&mut Rng::with_seed(seed), each * MILLION)).collect();
    (0..).zip(contigs).try_for_each(|(number, bases): (u32, _)| {
        write_contig(out, &format!("{name}{number}"), &bases)
    })
}

fn write_contig(out: &mut impl Write, name: &str, bases: &[u8]) -> io::Result<()> {
    writeln!(out, ">{name}")?;
    bases.chunks(60).try_for_each(|line| out.write_all(line).and_then(|()| out.write_all(b"\n")))
}
