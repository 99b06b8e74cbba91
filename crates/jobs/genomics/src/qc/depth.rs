//! The breadth of a sample's coverage, and its sex chromosomes as their depths show them.

use derive_more::{AddAssign, Display};
use logstep_align::Genome;
use serde::{Deserialize, Serialize};

use crate::{
    evidence::Evidence,
    grid::WINDOW,
    sheet::Sex,
    study::{Chromosomes, Study, Territory},
};

/// Sums over the targets, before thinning.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Depths {
    pub all: Breadth,
    /// For each kind of [`Chromosomes`].
    pub of: [Covered; 3],
}

/// The positions with any read and with at least 10, their bases, and the positions with at least 20. Saved
/// samples' notes have this layout, and those of earlier releases have 0 for the last.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, AddAssign)]
pub struct Breadth {
    positions: u64,
    pub deep: u64,
    pub bases: u64,
    pub deeper: u64,
}

/// The positions that have any read. Those alone are compared, so that panels and slices work too.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Covered {
    positions: u64,
    /// Those with at least 10.
    pub deep: u64,
    pub bases: u64,
    /// The reads that start in their windows.
    arrivals: u64,
}

/// The sex chromosomes that a sample seems to have.
#[derive(Clone, Copy, Display, PartialEq, Eq)]
pub enum InferredSex {
    /// One that a sheet can give.
    Usual(Sex),
    #[display("XXY")]
    Xxy,
    X0,
}

/// It takes so many reads to tell one copy of a chromosome from two, or from none.
const TELLING_READS: u64 = 200;

/// A gVCF does not count its reads, so they are taken to have so many bases.
const USUAL_READ: u64 = 150;

impl Depths {
    pub fn add(&mut self, origin: u64, evidence: &Evidence, study: &Study, genome: &Genome) {
        let mut arrivals = u64::from(evidence.arrivals);
        for (span, _) in study.stretches(genome, origin..origin + WINDOW as u64) {
            let offsets = (span.start - origin) as u32..(span.end - origin) as u32;
            let (mut covered, mut deeper) = (Covered::default(), 0);
            for (thinned, factor) in evidence.thinning.runs(offsets) {
                let [sure, unsure] = evidence.depths.within(thinned);
                let depths = sure.iter().zip(unsure).map(|(a, b)| a.saturating_add(*b));
                let with = |least| depths.clone().map(|it| u16::from(it >= least)).sum::<u16>();
                covered.deep += u64::from(with(10));
                deeper += u64::from(with(20));
                covered.positions += u64::from(with(1));
                covered.bases += (f64::from(depths.map(u32::from).sum::<u32>()) * factor) as u64;
            }
            let Covered { positions, deep, bases, .. } = covered;
            self.all += Breadth { positions, deep, bases, deeper };
            if evidence.statement.is_some() {
                arrivals = bases.div_ceil(USUAL_READ);
            }
            let kind = study.karyotype.chromosomes_at(span.start);
            if let Some(kind) = kind.filter(|_| covered.positions > 0) {
                covered.arrivals = std::mem::take(&mut arrivals);
                self.of[kind as usize].merge(&covered);
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.all += other.all;
        self.of.iter_mut().zip(&other.of).for_each(|(sum, more)| sum.merge(more));
    }

    /// The depth of the autosomes, where they have reads.
    pub fn typical(&self) -> f64 {
        let autosomes = &self.of[Chromosomes::Autosomes as usize];
        autosomes.bases as f64 / autosomes.positions.max(1) as f64
    }

    /// One X is half as deep as the autosomes. Between that and two, or with few reads, it is unknown.
    pub fn sex(&self, territory: &Territory) -> InferredSex {
        let [autosomes, x, _] = &self.of;
        if [x, autosomes].iter().any(|it| it.arrivals < TELLING_READS) || autosomes.depth() < 0.5 {
            return InferredSex::Usual(Sex::Unknown);
        }
        match (x.depth() / autosomes.depth(), self.has_y(territory)) {
            (0.3..0.7, Some(false)) => InferredSex::X0,
            (0.3..0.7, _) => InferredSex::Usual(Sex::Male),
            (0.8..1.4, Some(true)) => InferredSex::Xxy,
            (0.8..1.4, _) => InferredSex::Usual(Sex::Female),
            _ => InferredSex::Usual(Sex::Unknown),
        }
    }

    /// Whether the sample has a Y, if that can be told. Without one, a few reads still pile up on Y's
    /// repeats, so its breadth counts as well as its depth.
    fn has_y(&self, territory: &Territory) -> Option<bool> {
        let ([autosomes, _, y], [all_autosomes, _, all_y]) = (&self.of, territory.of);
        let share = all_y as f64 / all_autosomes.max(1) as f64;
        if share * autosomes.arrivals as f64 / 2.0 < TELLING_READS as f64 {
            return None;
        }
        let copies = 2.0 * y.bases as f64 / (share * autosomes.bases as f64);
        let breadth = y.positions as f64 / (share * autosomes.positions as f64);
        // A panel that comes without its targets may just have none on Y.
        let by_chance = all_autosomes as f64 * (1.0 - libm::exp(-autosomes.depth()));
        let is_whole = autosomes.positions as f64 >= 0.7 * by_chance;
        match copies >= 0.6 && breadth >= 0.35 {
            true => Some(true),
            false => (is_whole && (copies < 0.2 || breadth < 0.2)).then_some(false),
        }
    }
}

impl Covered {
    fn merge(&mut self, other: &Self) {
        self.positions += other.positions;
        self.deep += other.deep;
        self.bases += other.bases;
        self.arrivals += other.arrivals;
    }

    /// The mean depth, counting the positions that chance left bare if reads fall at random.
    fn depth(&self) -> f64 {
        let where_covered = self.bases as f64 / self.positions.max(1) as f64;
        (0..200).fold(where_covered, |mean, _| where_covered * (1.0 - libm::exp(-mean)))
    }
}
