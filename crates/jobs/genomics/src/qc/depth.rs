//! The breadth of a sample's coverage, and its sex as the depth of X shows it.

use logstep_align::Genome;
use serde::{Deserialize, Serialize};

use crate::{
    evidence::Evidence,
    grid::WINDOW,
    sheet::Sex,
    study::{Chromosomes, Study},
};

/// Sums over the targets, before thinning.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Depths {
    pub all: Covered,
    /// For each kind of [`Chromosomes`].
    pub of: [Covered; 3],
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

impl Depths {
    pub fn add(&mut self, origin: u64, evidence: &Evidence, study: &Study, genome: &Genome) {
        let mut arrivals = u64::from(evidence.arrivals);
        for (span, _) in study.stretches(genome, origin..origin + WINDOW as u64) {
            let offsets = (span.start - origin) as u32..(span.end - origin) as u32;
            let mut covered = Covered::default();
            for (thinned, factor) in evidence.thinning.runs(offsets) {
                let [sure, unsure] = evidence.depths.within(thinned);
                let depths = sure.iter().zip(unsure).map(|(a, b)| a.saturating_add(*b));
                let with = |least| depths.clone().map(|it| u16::from(it >= least)).sum::<u16>();
                covered.deep += u64::from(with(10));
                covered.positions += u64::from(with(1));
                covered.bases += (f64::from(depths.map(u32::from).sum::<u32>()) * factor) as u64;
            }
            self.all.merge(&covered);
            let kind = study.karyotype.chromosomes_at(span.start);
            if let Some(kind) = kind.filter(|_| covered.positions > 0) {
                covered.arrivals = std::mem::take(&mut arrivals);
                self.of[kind as usize].merge(&covered);
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.all.merge(&other.all);
        self.of.iter_mut().zip(&other.of).for_each(|(sum, more)| sum.merge(more));
    }

    /// The depth of the autosomes, where they have reads.
    pub fn typical(&self) -> f64 {
        let autosomes = &self.of[Chromosomes::Autosomes as usize];
        autosomes.bases as f64 / autosomes.positions.max(1) as f64
    }

    /// A man's X is half as deep as his autosomes. Between the two, or with few reads, it is unknown.
    pub fn sex(&self) -> Sex {
        let [autosomes, x, _] = &self.of;
        if [x, autosomes].iter().any(|it| it.arrivals < 200) || autosomes.depth() < 0.5 {
            return Sex::Unknown;
        }
        match x.depth() / autosomes.depth() {
            0.3..0.7 => Sex::Male,
            0.8..1.4 => Sex::Female,
            _ => Sex::Unknown,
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
