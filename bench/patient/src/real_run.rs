//! Reads with the qualities of a real NovaSeq run, and as many errors and duplicates.

use std::{fs::File, io::Read, io::Write, ops::Range, path::PathBuf};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use flate2::read::MultiGzDecoder;

use crate::{
    mix::{Class, Mix},
    person::other_base,
    sequencer::{ADAPTER, generator, reverse_complement},
};

/// The share of pairs that are copies of earlier ones, as in the trio at 30x.
pub const DUPLICATES: f64 = 0.16;

/// Those of an S4 flow cell: four lanes, of two surfaces, six swaths and 78 tiles each.
const TILES: u64 = 4 * 2 * 6 * 78;

/// A base errs more often if there are low qualities within so many bases of it.
const NEIGHBOURS: usize = 12;

/// The two strings of qualities of each real pair.
pub struct RealRun(Vec<[Vec<u8>; 2]>);

impl RealRun {
    pub fn read(paths: [&PathBuf; 2]) -> Result<Self> {
        let [first, second] = paths.map(|path| {
            let mut text = String::new();
            File::open(path)
                .and_then(|file| MultiGzDecoder::new(file).read_to_string(&mut text))
                .with_context(|| format!("cannot read {}", path.display()))?;
            anyhow::Ok(Vec::from_iter(text.lines().skip(3).step_by(4).map(Vec::from)))
        });
        let pairs = Vec::from_iter(first?.into_iter().zip(second?).map(Into::into));
        ensure!(!pairs.is_empty(), "{} has no reads", paths[0].display());
        Ok(Self(pairs))
    }

    /// The FASTQ text of the first mates of these `pairs` among `all`, and that of their second.
    pub fn sequence(
        &self,
        mix: &Mix,
        pairs: Range<u64>,
        all: u64,
        seed: u64,
    ) -> (Vec<u8>, Vec<u8>) {
        let rng = &mut generator(seed, !pairs.start);
        let (mut texts, mut molecule) = ([Vec::new(), Vec::new()], Vec::new());
        for pair in pairs {
            let mut original = pair;
            while original > 0 && generator(seed + 1, original).f64() < DUPLICATES {
                original = generator(seed + 2, original).u64(..original);
            }
            let class = mix.draw(&mut generator(seed, original), &mut molecule);
            let (tile, y) = (pair * TILES / all, 1000 + pair * TILES % all * 36_000 / all);
            let (lane, surface, swath) = (1 + tile / 936, 1 + tile / 468 % 2, 1 + tile / 78 % 6);
            let place = format!("{lane}:{surface}{swath}{:02}", 1 + tile % 78);
            let (x, qualities) = (rng.u32(1000..32_900), &self.0[rng.usize(..self.0.len())]);
            for ((mate, text), qualities) in (1..).zip(&mut texts).zip(qualities) {
                let _ = writeln!(text, "@A00123:145:HXXXXDSXY:{place}:{x}:{y} {mate}:N:0:GATCAGCT");
                let is_dark = class == Class::FailedMate && mate == 2;
                let lit = molecule.iter().chain(ADAPTER).copied().filter(|_| !is_dark);
                read(lit, qualities, rng, text);
                reverse_complement(&mut molecule);
            }
        }
        texts.into()
    }
}

/// Appends a record's last three lines. After the bases that are `lit`, it reads G.
fn read(lit: impl Iterator<Item = u8>, qualities: &[u8], rng: &mut Rng, text: &mut Vec<u8>) {
    let is_low = |at: usize| f64::from(qualities.get(at).is_some_and(|&it| it < b'5'));
    let mut low: f64 = (0..NEIGHBOURS).map(is_low).sum();
    for (at, (&quality, base)) in qualities.iter().zip(lit.chain([b'G'; 1024])).enumerate() {
        low += is_low(at + NEIGHBOURS) - is_low(at.wrapping_sub(NEIGHBOURS + 1));
        // These are fitted to the trio's mismatches.
        let error_rate = match quality {
            ..b'5' => 0.008 + 0.016 * low,
            b'5'..b'?' => 0.0005 + 0.002 * low,
            _ => 0.0001 + 0.0004 * low,
        };
        text.push(match quality {
            b'#' => b'N',
            _ if rng.f64() < error_rate => other_base(base, rng),
            _ => base,
        });
    }
    [b"\n+\n", qualities, b"\n"].iter().for_each(|it| text.extend_from_slice(it));
}
