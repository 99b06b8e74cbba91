//! The molecules of a real genome's library: mostly ordinary, and some that cost far more.
//!
//! They cover stretches all over the reference at full depth, so a small mix meets the whole index.

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

use crate::{
    person::{Person, Stretch, any_base, exponential, other_base},
    real_run::DUPLICATES,
    sequencer::reverse_complement,
};

/// A kind of pair.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Class {
    Ordinary,
    /// Of an array of alpha satellite that is like the reference's.
    Alpha,
    /// Of one that is 2% from it.
    DivergedAlpha,
    /// Of an array like HSat2 or HSat3 that is 5% from the reference's.
    DivergedSimple,
    /// An ordinary one whose second read gave no light, and so is all G.
    FailedMate,
    /// As the microbes of saliva are.
    Foreign,
}

pub struct Mix {
    /// Each class, its share of the pairs, and the haplotypes that its molecules are cut from.
    sources: Vec<(Class, f64, Vec<Vec<u8>>)>,
    /// The variants of the ordinary stretches, as VCF.
    pub truth: String,
}

/// The length of a stretch, unless its array is shorter.
const STRETCH: usize = 50_000;

/// About what a pair adds to the depth, where overlapping mates count once.
const PAIR_BASES: f64 = 292.0;

const CHIMERAS: f64 = 0.01;

impl Class {
    pub const ALL: [Self; 6] = [
        Self::Ordinary,
        Self::Alpha,
        Self::DivergedAlpha,
        Self::DivergedSimple,
        Self::FailedMate,
        Self::Foreign,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Ordinary => "ordinary",
            Self::Alpha => "alpha",
            Self::DivergedAlpha => "diverged-alpha",
            Self::DivergedSimple => "diverged-simple",
            Self::FailedMate => "failed-mate",
            Self::Foreign => "foreign",
        }
    }

    /// How many are timed by themselves, beside a mix of so many `pairs`.
    pub fn pairs_alone(self, pairs: u64) -> u64 {
        if self == Self::Ordinary { pairs / 2 } else { pairs / 16 }
    }

    /// Satellites are 6.2% of a genome (Altemose 2022). The other shares are guesses.
    fn share(self) -> f64 {
        match self {
            Self::Ordinary => 0.93,
            Self::Alpha | Self::DivergedAlpha | Self::DivergedSimple => 0.02,
            Self::FailedMate | Self::Foreign => 0.005,
        }
    }

    /// The kind of its arrays, and how far the patient's are from them.
    fn array(self) -> Option<(&'static str, f64)> {
        match self {
            Self::Alpha => Some(("alpha", 0.0)),
            Self::DivergedAlpha => Some(("alpha", 0.02)),
            Self::DivergedSimple => Some(("simple", 0.05)),
            Self::Ordinary | Self::FailedMate | Self::Foreign => None,
        }
    }
}

impl Mix {
    /// For so many `pairs` of all classes or of `only` one, at this `depth` without duplicates. `bed` lists the arrays.
    pub fn new(
        person: &Person,
        bed: &str,
        only: Option<Class>,
        (pairs, depth): (u64, f64),
        seed: u64,
    ) -> Result<Self> {
        let (arrays, rng) = (read_arrays(bed, person)?, &mut Rng::with_seed(!seed));
        let ordinary = ordinary_stretches(person, &arrays);
        let (mut sources, mut truth) = (Vec::new(), person.truth(&[]));
        for class in Class::ALL.into_iter().filter(|&it| only.is_none_or(|only| it == only)) {
            let share = if only.is_some() { 1.0 } else { class.share() };
            let mut wanted = pairs as f64 * share * (1.0 - DUPLICATES) * PAIR_BASES / depth;
            let (kind, divergence) = class.array().unwrap_or_default();
            let of_kind = arrays.iter().filter(|it| it.1 == kind).flat_map(|it| cut(&it.0));
            let of_kind = Vec::from_iter(of_kind);
            let mut eligible = Vec::from_iter(if kind.is_empty() { &ordinary } else { &of_kind });
            rng.shuffle(&mut eligible);
            let (mut chosen, mut haplotypes) = (Vec::new(), Vec::new());
            // A small reference has too little of an array. Reads then pile up there, as they do on GRCh38.
            while wanted > 0.0
                && let Some(stretch @ Stretch { contig, span }) = eligible.pop()
            {
                let mut both = person.haplotypes(stretch);
                if both.iter().all(|it| it.iter().all(|base| b"ACGT".contains(base))) {
                    for base in both.iter_mut().flatten() {
                        *base = if rng.f64() < divergence { other_base(*base, rng) } else { *base };
                    }
                    wanted -= span.len() as f64;
                    haplotypes.extend(both);
                    chosen.push(Stretch { contig: *contig, span: span.clone() });
                }
            }
            ensure!(!haplotypes.is_empty(), "the reference has nothing for {}", class.name());
            if class == Class::Ordinary {
                chosen.sort_by_key(|it| (it.contig, it.span.start));
                truth = person.truth(&chosen);
            }
            sources.push((class, share, haplotypes));
        }
        Ok(Self { sources, truth })
    }

    /// Replaces `molecule`, and gives its class.
    pub fn draw(&self, rng: &mut Rng, molecule: &mut Vec<u8>) -> Class {
        let mut lot = rng.f64();
        let source = self.sources.iter().find(|(_, share, _)| {
            lot -= share;
            lot < 0.0
        });
        let (class, _, haplotypes) = source.unwrap_or(&self.sources[0]);
        // As in the trio, nine in ten have 210 to 810 bases.
        let length = 90 + (0..4).map(|_| exponential(92.0, rng)).sum::<usize>();
        let pieces = if rng.f64() < CHIMERAS { 2 } else { 1 };
        molecule.clear();
        for _ in 0..pieces {
            let haplotype = &haplotypes[rng.usize(..haplotypes.len())];
            let length = haplotype.len().min(length / pieces);
            molecule.extend(&haplotype[rng.usize(..=haplotype.len() - length)..][..length]);
        }
        if *class == Class::Foreign {
            molecule.fill_with(|| any_base(rng));
        }
        if rng.bool() {
            reverse_complement(molecule);
        }
        *class
    }
}

/// Each array, and its kind.
fn read_arrays<'a>(bed: &'a str, person: &Person) -> Result<Vec<(Stretch, &'a str)>> {
    let parse = |line: &'a str| {
        let [name, start, end, kind] = Vec::from_iter(line.split('\t'))[..] else { return None };
        let span = start.parse().ok()?..end.parse().ok()?;
        Some((Stretch { contig: person.contig(name)?, span }, kind))
    };
    bed.lines().map(|line| parse(line).with_context(|| format!("`{line}` is no array"))).collect()
}

/// Those outside all `arrays`.
fn ordinary_stretches(person: &Person, arrays: &[(Stretch, &str)]) -> Vec<Stretch> {
    let overlap = |a: &Stretch, b: &Stretch| {
        a.contig == b.contig && a.span.start < b.span.end && b.span.start < a.span.end
    };
    let is_ordinary = |it: &Stretch| !arrays.iter().any(|(array, _)| overlap(it, array));
    person.contigs().iter().flat_map(cut).filter(is_ordinary).collect()
}

fn cut(Stretch { contig, span }: &Stretch) -> impl Iterator<Item = Stretch> {
    let length = STRETCH.min(span.len()).max(1);
    let starts = (0..span.len() / length).map(move |number| span.start + number * length);
    starts.map(move |start| Stretch { contig: *contig, span: start..start + length })
}
