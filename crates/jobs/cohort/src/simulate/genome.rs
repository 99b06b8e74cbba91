//! A made-up reference, with the kinds of repeat that trouble aligners and callers.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use fastrand::Rng;
use rayon::prelude::*;

use super::{dice, random_bases, reverse_complement, substitute};

/// Writes `bases` of FASTA to `path`, and its `.fai` beside it.
pub fn write(path: &Path, bases: usize, seed: u64) -> Result<()> {
    write_files(path, bases, seed).with_context(|| format!("writing {}", path.display()))
}

const LINE_BASES: usize = 60;

/// Blocks are made apart from each other, and so in parallel. A block is whole lines.
const BLOCK_BASES: usize = LINE_BASES * 16_384;

/// Each family of interspersed repeats has about 250 copies, whatever the genome's size.
const BASES_PER_FAMILY: usize = 1_000_000;

fn write_files(path: &Path, bases: usize, seed: u64) -> Result<()> {
    let file = File::create(path)?;
    let mut index = String::new();
    let mut blocks = Vec::new();
    let mut offset = 0;
    for (number, length) in (1..).zip(contig_lengths(bases)) {
        let header = format!(">chr{number}\n");
        file.write_all_at(header.as_bytes(), offset)?;
        offset += header.len() as u64;
        index += &format!("chr{number}\t{length}\t{offset}\t{LINE_BASES}\t{}\n", LINE_BASES + 1);
        for start in (0..length).step_by(BLOCK_BASES) {
            let block_bases = BLOCK_BASES.min(length - start);
            blocks.push((offset, block_bases));
            offset += (block_bases + block_bases.div_ceil(LINE_BASES)) as u64;
        }
    }
    let families = bases.div_ceil(BASES_PER_FAMILY) as u64;
    blocks.into_par_iter().try_for_each(|(offset, length)| {
        let sequence = block(length, families, seed, &mut dice(seed, "block", [offset]));
        let mut text = sequence.chunks(LINE_BASES).collect::<Vec<_>>().join(&b'\n');
        text.push(b'\n');
        file.write_all_at(&text, offset)
    })?;
    Ok(fs::write(path.with_added_extension("fai"), index)?)
}

/// From 1 to 22 contigs, the first about twice as long as the last.
fn contig_lengths(bases: usize) -> Vec<usize> {
    let count = if bases < 10_000 { 1 } else { (3 + bases / 2_000_000).min(22) };
    let weights = (count..2 * count).rev();
    let total: usize = weights.clone().sum();
    let mut lengths: Vec<_> = weights.map(|weight| bases * weight / total).collect();
    lengths[0] += bases - lengths.iter().sum::<usize>();
    lengths
}

/// Unique sequence, broken by interspersed repeats (about 8% of the bases), segmental
/// duplications (3%) and short tandem repeats.
fn block(length: usize, families: u64, seed: u64, rng: &mut Rng) -> Vec<u8> {
    let mut sequence = Vec::with_capacity(length + 4096);
    while sequence.len() < length {
        sequence.extend(random_bases(rng.usize(200..2800), rng));
        let repeat = match rng.u32(..100) {
            0..45 => {
                let family = random_bases(300, &mut dice(seed, "family", [rng.u64(..families)]));
                diverged(&family, 0.03 + 0.12 * rng.f64(), rng)
            }
            45..48 => {
                let span = rng.usize(500..3000).min(sequence.len());
                let start = rng.usize(..=sequence.len() - span);
                diverged(&sequence[start..start + span], 0.005 + 0.03 * rng.f64(), rng)
            }
            _ => random_bases(rng.usize(1..=4), rng).repeat(rng.usize(5..=12)),
        };
        sequence.extend(repeat);
    }
    sequence.truncate(length);
    sequence
}

/// A copy on either strand, with a share of its bases changed.
fn diverged(original: &[u8], divergence: f64, rng: &mut Rng) -> Vec<u8> {
    let mut copy = original.to_vec();
    for base in &mut copy {
        if rng.f64() < divergence {
            *base = substitute(*base, rng);
        }
    }
    if rng.bool() {
        reverse_complement(&mut copy);
    }
    copy
}
