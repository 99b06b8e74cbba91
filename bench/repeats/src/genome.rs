//! Deals the made-up repeats out over chromosomes, among random bases.

use std::{
    io::{self, Write},
    ops::Range,
};

use fastrand::Rng;
use rayon::prelude::*;

use crate::{MILLION, interspersed::Repeats, mutate, satellite, write_contig};

/// The human chromosomes other than 20, with their lengths in million bases.
#[rustfmt::skip]
const CHROMOSOMES: [(&str, usize); 23] = [
    ("1", 249), ("2", 242), ("3", 198), ("4", 190), ("5", 182), ("6", 171), ("7", 159), ("8", 145),
    ("9", 138), ("10", 134), ("11", 135), ("12", 133), ("13", 114), ("14", 107), ("15", 102),
    ("16", 90), ("17", 83), ("18", 80), ("19", 59), ("21", 47), ("22", 51), ("X", 156), ("Y", 72),
];

/// The shares of a chromosome that are interspersed repeats, each kind of satellite, and recent duplications.
const INTERSPERSED: f64 = 0.27;
const ALPHA: f64 = 0.02;
const SIMPLE: f64 = 0.004;
const DUPLICATED: f64 = 0.025;

/// Writes chromosomes of `bases` in all, in the proportions of the human ones. Their arrays of satellite go to `bed`.
pub fn write(
    out: &mut impl Write,
    bed: &mut impl Write,
    repeats: &Repeats,
    bases: usize,
    rng: &mut Rng,
) -> io::Result<()> {
    let total: usize = CHROMOSOMES.iter().map(|(_, length)| length).sum();
    let plans = CHROMOSOMES.map(|(_, length)| (bases / total * length, rng.u64(..)));
    let make = |(size, seed)| chromosome(repeats, size, &mut Rng::with_seed(seed));
    let made: Vec<_> = plans.into_par_iter().with_max_len(1).map(make).collect();
    for ((name, _), (bases, arrays)) in CHROMOSOMES.iter().zip(made) {
        write_contig(out, name, &bases)?;
        for (Range { start, end }, kind) in arrays.into_iter().zip(["alpha", "simple"]) {
            writeln!(bed, "{name}\t{start}\t{end}\t{kind}")?;
        }
    }
    Ok(())
}

/// Its bases, and where its two arrays lie.
fn chromosome(repeats: &Repeats, size: usize, rng: &mut Rng) -> (Vec<u8>, Vec<Range<usize>>) {
    let share = |bases: usize, share: f64| (bases as f64 * share) as usize;
    let mut bases = Vec::with_capacity(size + MILLION);
    let (mut interspersed, mut duplicated) = (0, 0);
    let mut arrays = Vec::new();
    while bases.len() < size {
        if bases.len() > size / 3 && arrays.is_empty() {
            let alpha = satellite::array(rng, share(size, ALPHA));
            for array in [alpha, satellite::simple_array(rng, share(size, SIMPLE))] {
                arrays.push(bases.len()..bases.len() + array.len());
                bases.extend(array);
            }
        }
        if duplicated + 25_000 < share(bases.len(), DUPLICATED) {
            let length = rng.usize(5_000..25_000);
            let source = bases[rng.usize(..bases.len() - length)..][..length].to_vec();
            mutate(&source, 0.06 * rng.f64(), rng, &mut bases);
            duplicated += length;
        }
        let length = rng.usize(100..700);
        let repeat = repeats.walk(rng, length);
        interspersed += repeat.len();
        bases.extend(repeat);
        // As in people, three bases in five are A or T.
        let unique = share(interspersed, 1.0 / INTERSPERSED).saturating_sub(bases.len());
        bases.extend((0..unique.max(200)).map(|_| b"AAATTTCCGG"[rng.usize(..10)]));
    }
    bases.truncate(size);
    (bases, arrays)
}
