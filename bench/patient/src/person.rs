//! A diploid person: the reference, and a variant every 700 bases or so.

use std::{fmt::Write, ops::Range};

use fastrand::Rng;
use rayon::prelude::*;

const MEAN_SPACING: f64 = 700.0;
const LONGEST_INDEL: usize = 30;

/// The hot region's share of the genome. It starts in the middle.
const HOT_SHARE: f64 = 0.01;

pub struct Person {
    chromosomes: Vec<Chromosome>,
    /// The hot region has this many times the depth of the rest.
    skew: f64,
}

/// Some of the reference.
pub struct Stretch {
    pub contig: usize,
    pub span: Range<usize>,
}

struct Chromosome {
    name: String,
    bases: Vec<u8>,
    variants: Vec<Variant>,
}

struct Variant {
    replaces: Range<usize>,
    with: Vec<u8>,
    is_on: [bool; 2],
}

impl Person {
    pub fn draw(fasta: &[u8], skew: f64, seed: u64) -> Self {
        let records: Vec<_> = fasta.split(|&byte| byte == b'>').skip(1).collect();
        let mut rng = Rng::with_seed(seed);
        let seeds: Vec<_> = records.iter().map(|_| rng.u64(..)).collect();
        let draw = |(record, seed)| Chromosome::draw(record, &mut Rng::with_seed(seed));
        Self { chromosomes: records.into_par_iter().zip(seeds).map(draw).collect(), skew }
    }

    /// The length of the reference.
    pub fn bases(&self) -> usize {
        self.chromosomes.iter().map(|chromosome| chromosome.bases.len()).sum()
    }

    /// Appends `length` bases from anywhere in either haplotype, none of them unknown.
    pub fn cut(&self, length: usize, rng: &mut Rng, out: &mut Vec<u8>) {
        let start = out.len();
        while out.len() < start + length || out[start..].contains(&b'N') {
            out.truncate(start);
            let mut at = self.draw_start(rng);
            for chromosome in &self.chromosomes {
                if at < chromosome.bases.len() {
                    chromosome.spell(rng.usize(..2), at, length, out);
                    break;
                }
                at -= chromosome.bases.len();
            }
        }
    }

    fn draw_start(&self, rng: &mut Rng) -> usize {
        let (bases, extra) = (self.bases(), HOT_SHARE * (self.skew - 1.0));
        match extra > 0.0 && rng.f64() < extra / (1.0 + extra) {
            true => bases / 2 + rng.usize(..=(bases as f64 * HOT_SHARE) as usize),
            false => rng.usize(..bases),
        }
    }

    /// Each contig, whole.
    pub fn contigs(&self) -> Vec<Stretch> {
        let whole =
            |(contig, it): (usize, &Chromosome)| Stretch { contig, span: 0..it.bases.len() };
        self.chromosomes.iter().enumerate().map(whole).collect()
    }

    /// The number of the contig of this `name`.
    pub fn contig(&self, name: &str) -> Option<usize> {
        self.chromosomes.iter().position(|it| it.name == name)
    }

    /// The bases of both, over about this stretch.
    pub fn haplotypes(&self, Stretch { contig, span }: &Stretch) -> [Vec<u8>; 2] {
        [0, 1].map(|haplotype| {
            let mut bases = Vec::new();
            self.chromosomes[*contig].spell(haplotype, span.start, span.len(), &mut bases);
            bases
        })
    }

    /// The variants in these `stretches`, as VCF.
    pub fn truth(&self, stretches: &[Stretch]) -> String {
        let columns = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT";
        let mut vcf = format!("##fileformat=VCFv4.2\n{columns}\tpatient\n");
        for Stretch { contig, span } in stretches {
            let Chromosome { name, bases, variants } = &self.chromosomes[*contig];
            let before = |end: usize| variants.partition_point(|it| it.replaces.start < end);
            for Variant { replaces, with, is_on } in &variants[before(span.start)..before(span.end)]
            {
                let [old, new] = [&bases[replaces.clone()], with].map(String::from_utf8_lossy);
                let (at, first) = (replaces.start + 1, u8::from(*is_on == [true; 2]));
                let _ = writeln!(vcf, "{name}\t{at}\t.\t{old}\t{new}\t.\tPASS\t.\tGT\t{first}/1");
            }
        }
        vcf
    }
}

impl Chromosome {
    fn draw(record: &[u8], rng: &mut Rng) -> Self {
        let mut lines = record.split(|&byte| byte == b'\n');
        let name = lines.next().and_then(|title| title.split(u8::is_ascii_whitespace).next());
        let name = String::from_utf8_lossy(name.unwrap_or_default()).into_owned();
        let mut bases = lines.collect::<Vec<_>>().concat();
        bases.make_ascii_uppercase();

        let (mut variants, mut at) = (Vec::new(), 0);
        while let Some(ahead) = bases.get(at..=at + LONGEST_INDEL + 1) {
            if ahead.iter().all(|base| b"ACGT".contains(base)) {
                let variant = Variant::draw(at, ahead[0], rng);
                at = variant.replaces.end;
                variants.push(variant);
            }
            at += 1 + exponential(MEAN_SPACING, rng);
        }
        Self { name, bases, variants }
    }

    /// Appends `length` bases of a haplotype, or fewer if it ends.
    fn spell(&self, haplotype: usize, mut at: usize, length: usize, out: &mut Vec<u8>) {
        let end = out.len() + length;
        let ahead = &self.variants[self.variants.partition_point(|it| it.replaces.start < at)..];
        for variant in ahead.iter().filter(|variant| variant.is_on[haplotype]) {
            if out.len() + variant.replaces.start - at >= end {
                break;
            }
            out.extend_from_slice(&self.bases[at..variant.replaces.start]);
            out.extend_from_slice(&variant.with);
            at = variant.replaces.end;
        }
        let rest = &self.bases[at..];
        out.extend_from_slice(&rest[..end.saturating_sub(out.len()).min(rest.len())]);
        out.truncate(end);
    }
}

impl Variant {
    /// One in eight is an indel, and two in five are homozygous.
    fn draw(at: usize, base: u8, rng: &mut Rng) -> Self {
        let gap = (1 + exponential(2.5, rng)).min(LONGEST_INDEL);
        let (length, with) = match rng.u8(..16) {
            0 => (1 + gap, vec![base]),
            1 => (1, std::iter::once(base).chain((0..gap).map(|_| any_base(rng))).collect()),
            _ => (1, vec![other_base(base, rng)]),
        };
        let is_first = rng.bool();
        let is_on = if rng.u8(..5) < 2 { [true; 2] } else { [is_first, !is_first] };
        Self { replaces: at..at + length, with, is_on }
    }
}

pub fn exponential(mean: f64, rng: &mut Rng) -> usize {
    (-(1.0 - rng.f64()).ln() * mean) as usize
}

pub fn any_base(rng: &mut Rng) -> u8 {
    b"ACGT"[rng.usize(..4)]
}

/// Two times in three it is the transition.
pub fn other_base(base: u8, rng: &mut Rng) -> u8 {
    let choices = match base {
        b'A' => b"GGGGCT",
        b'C' => b"TTTTAG",
        b'G' => b"AAAACT",
        _ => b"CCCCAG",
    };
    choices[rng.usize(..6)]
}
