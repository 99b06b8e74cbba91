//! Alpha satellite, of which centromeres are made, and the simple satellite beside it.

use fastrand::Rng;

use crate::mutate;

const MONOMER: &[u8] =
    b"AATCTGCAAGTGGATATTTGGACCGCTTTGAGGCCTTCGTTGGAAACGGGAATATCTTCATATAAAAACTAGACAGAAGCATTCTCAGAAAC\
TTCTTTGTGATGTGTGCATTCAACTCACAGAGTTGAACCTTCCTTTTGATAGAGCAGTTTTGAAACACTCTTTTTGTAG";

/// Some monomers, a quarter apart, make a higher-order unit. The array repeats that unit. Each copy
/// descends from an earlier one, so copies are one or two percent apart and share their changes.
pub fn array(rng: &mut Rng, size: usize) -> Vec<u8> {
    let mut bases = Vec::with_capacity(size);
    for _ in 0..rng.u8(4..=16) {
        mutate(MONOMER, 0.13, rng, &mut bases);
    }
    repeat(bases, 0.0012, size, rng)
}

/// As in HSat2 and HSat3, the unit is runs of one pentamer between short spacers, with many changes.
pub fn simple_array(rng: &mut Rng, size: usize) -> Vec<u8> {
    let mut bases = Vec::with_capacity(size);
    for _ in 0..rng.u8(30..=90) {
        let run = [&b"CATTC".repeat(rng.usize(2..12))[..], b"CAACCCGAGT"].concat();
        mutate(&run, 0.08, rng, &mut bases);
    }
    repeat(bases, 0.005, size, rng)
}

/// Follows the unit in `bases` with copies, each with this `divergence` from an earlier one.
fn repeat(mut bases: Vec<u8>, divergence: f64, size: usize, rng: &mut Rng) -> Vec<u8> {
    let mut ends = vec![0, bases.len()];
    while bases.len() < size {
        let parent = rng.usize(1..ends.len());
        let parent = bases[ends[parent - 1]..ends[parent]].to_vec();
        mutate(&parent, divergence, rng, &mut bases);
        ends.push(bases.len());
    }
    bases
}
