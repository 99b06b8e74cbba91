//! Reads as a NovaSeq writes them.

use std::{io::Write, ops::Range};

use fastrand::Rng;

use crate::person::{Person, any_base, exponential, other_base};

pub const READ_LENGTH: usize = 150;

/// What is read past the end of a short molecule. After it there is no light, which reads as G.
pub const ADAPTER: &[u8] = b"AGATCGGAAGAGCACACGTCTGAACTCCAGTCAC";

/// The FASTQ text of these pairs' first mates, and that of their second.
pub fn sequence(person: &Person, pairs: Range<u64>, seed: u64) -> (Vec<u8>, Vec<u8>) {
    let rng = &mut generator(seed, !pairs.start);
    let (mut texts, mut molecule) = ([Vec::new(), Vec::new()], Vec::new());
    for pair in pairs {
        // One pair in twenty is a duplicate of an earlier one.
        let original = if rng.u8(..20) == 0 { rng.u64(..=pair) } else { pair };
        draw_molecule(person, &mut generator(seed, original), &mut molecule);
        let (tile, row, column) = (1101 + pair / 500_000, pair / 500 % 1000, pair % 500);
        let (x, y) = (1000 + 60 * column + rng.u64(..60), 1000 + 16 * row);
        for (mate, text) in (1..).zip(&mut texts) {
            let _ = writeln!(text, "@A00123:45:HXXXXDSXX:1:{tile}:{x}:{y} {mate}:N:0:GATCAGCT");
            read(&molecule, rng, text);
            reverse_complement(&mut molecule);
        }
    }
    texts.into()
}

/// The random numbers of one molecule, or of one chunk of reads.
pub fn generator(seed: u64, number: u64) -> Rng {
    Rng::with_seed(Rng::with_seed(seed << 40 ^ number).u64(..))
}

/// One in a hundred is a chimera, and three in a thousand are not from the patient.
fn draw_molecule(person: &Person, rng: &mut Rng, molecule: &mut Vec<u8>) {
    let length = 110 + rng.usize(..200) + rng.usize(..200) + rng.usize(..200);
    molecule.clear();
    match rng.u16(..1000) {
        0..3 => molecule.extend((0..length).map(|_| any_base(rng))),
        3..13 => (0..2).for_each(|_| person.cut(length / 2, rng, molecule)),
        _ => person.cut(length, rng, molecule),
    }
    if rng.bool() {
        reverse_complement(molecule);
    }
}

/// Appends a record's last three lines. Bases err as often as their qualities claim.
fn read(molecule: &[u8], rng: &mut Rng, text: &mut Vec<u8>) {
    let (mut bases, mut qualities) = ([b'G'; READ_LENGTH], [b'F'; READ_LENGTH]);
    let (own, beyond) = bases.split_at_mut(molecule.len().min(READ_LENGTH));
    own.copy_from_slice(&molecule[..own.len()]);
    beyond.iter_mut().zip(ADAPTER).for_each(|(base, &adapter)| *base = adapter);

    let good_run = if rng.u8(..12) == 0 { 5.0 } else { 40.0 };
    let mut at = exponential(good_run, rng);
    while at < READ_LENGTH {
        let (quality, error_rate) = if rng.u8(..5) < 2 { (b',', 0.079) } else { (b':', 0.003) };
        qualities[at] = quality;
        if rng.f64() < error_rate {
            bases[at] = other_base(bases[at], rng);
        }
        at += 1 + exponential(good_run, rng);
    }
    // Even the best quality errs once in 5,000 bases.
    if let Some(base) = bases.get_mut(rng.usize(..5000)) {
        *base = other_base(*base, rng);
    }
    [&bases[..], b"\n+\n", &qualities, b"\n"].iter().for_each(|it| text.extend_from_slice(it));
}

pub fn reverse_complement(bases: &mut [u8]) {
    bases.reverse();
    for base in bases {
        *base = match *base {
            b'A' => b'T',
            b'C' => b'G',
            b'G' => b'C',
            _ => b'A',
        };
    }
}
