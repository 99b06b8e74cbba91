//! How many copies of each part of the genome a person has.

use std::ops::Range;

use logstep_align::Genome;
use serde::{Deserialize, Serialize};

use super::{Intervals, bed::Feature};
use crate::sheet::Sex;

/// Where the reference's sex chromosomes and mitochondrion lie. They are known by their names.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Karyotype {
    x: Range<u64>,
    /// The pseudo-autosomal regions of X, which men have on their Y too.
    pub(super) par: Intervals,
    y: Range<u64>,
    mitochondrion: Range<u64>,
}

/// How a position is inherited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Inheritance {
    /// This includes the pseudo-autosomal regions.
    Autosomal,
    X,
    Y,
    Mitochondrial,
}

/// The copies that one sample has of one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ploidy {
    Absent,
    Haploid,
    Diploid,
}

impl Karyotype {
    /// Takes the pseudo-autosomal regions from `par`, or else knows the assembly by the length of
    /// its X. Also says why men's genotypes may be wrong, if they may.
    pub(super) fn new(genome: &Genome, par: Option<&[Feature]>) -> (Self, Option<String>) {
        let find = |names: &[&str]| {
            let mut contigs = genome.contigs();
            contigs.find(|contig| is_called(contig.name, names)).map(|contig| contig.span)
        };
        let [x, y, mitochondrion] =
            [X, Y, MITOCHONDRION].map(|names| find(names).unwrap_or_default());
        let length = x.end - x.start;
        let assembly = ASSEMBLIES.iter().find(|(known, _)| *known == length);
        let (par, doubt) = match (par, assembly) {
            (Some(features), _) => {
                let on_x = features.iter().filter(|line| is_called(line.contig.as_bytes(), X));
                let doubt = (on_x.clone().count() == 0 && !features.is_empty()).then(|| {
                    "--par names no stretch of X or chrX, so all of X is haploid in XY samples"
                        .into()
                });
                (on_x.map(|feature| feature.within(&x)).collect(), doubt)
            }
            (None, Some((_, par))) => {
                (par.iter().map(|par| x.start + par.start..x.start + par.end).collect(), None)
            }
            (None, None) => {
                let doubt = format!(
                    "the reference's X has {length} bases, which fits no assembly that logstep \
                     knows, so all of it is haploid in XY samples. Give its pseudo-autosomal \
                     regions with --par"
                );
                (Intervals::default(), (length > 0).then_some(doubt))
            }
        };
        (Self { x, par, y, mitochondrion }, doubt)
    }

    /// Cuts a span of one contig where its inheritance changes.
    pub fn split(&self, span: Range<u64>) -> impl Iterator<Item = (Range<u64>, Inheritance)> {
        let borders = self.par.within(span.clone()).flat_map(|par| [par.start, par.end]);
        let cut = |start: &mut u64, end| Some(std::mem::replace(start, end)..end);
        let parts = borders.chain([span.end]).scan(span.start, cut).filter(|part| !part.is_empty());
        parts.map(|part| (part.clone(), self.at(part.start)))
    }

    pub fn at(&self, position: u64) -> Inheritance {
        if self.x.contains(&position) && !self.par.contains(position) {
            Inheritance::X
        } else if self.y.contains(&position) {
            Inheritance::Y
        } else if self.mitochondrion.contains(&position) {
            Inheritance::Mitochondrial
        } else {
            Inheritance::Autosomal
        }
    }
}

impl Inheritance {
    /// A sample of unknown sex may have two X, and has no more than one Y.
    pub fn ploidy(self, sex: Sex) -> Ploidy {
        match (self, sex) {
            (Self::Autosomal, _) | (Self::X, Sex::Female | Sex::Unknown) => Ploidy::Diploid,
            (Self::Y, Sex::Female) => Ploidy::Absent,
            (Self::X | Self::Y | Self::Mitochondrial, _) => Ploidy::Haploid,
        }
    }
}

impl Ploidy {
    pub fn copies(self) -> usize {
        self as usize
    }
}

const X: &[&str] = &["X", "chrX"];
const Y: &[&str] = &["Y", "chrY"];
const MITOCHONDRION: &[&str] = &["MT", "M", "chrM", "chrMT"];

/// The length of X and its pseudo-autosomal regions, from 0, in GRCh37, GRCh38 and T2T-CHM13v2.
const ASSEMBLIES: [(u64, [Range<u64>; 2]); 3] = [
    (155_270_560, [60_000..2_699_520, 154_931_043..155_260_560]),
    (156_040_895, [10_000..2_781_479, 155_701_382..156_030_895]),
    (154_259_566, [0..2_394_410, 153_925_834..154_259_566]),
];

fn is_called(name: &[u8], names: &[&str]) -> bool {
    names.iter().any(|known| name.eq_ignore_ascii_case(known.as_bytes()))
}
