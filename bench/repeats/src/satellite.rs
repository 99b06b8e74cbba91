//! Alpha satellite, of which centromeres are made.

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
    let mut ends = vec![0, bases.len()];
    while bases.len() < size {
        let parent = rng.usize(1..ends.len());
        let parent = bases[ends[parent - 1]..ends[parent]].to_vec();
        mutate(&parent, 0.0012, rng, &mut bases);
        ends.push(bases.len());
    }
    bases
}
