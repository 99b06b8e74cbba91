//! The breadth of a sample's coverage, and its sex as the depth of X shows it.

use serde::{Deserialize, Serialize};

use crate::{
    evidence::Evidence,
    grid::WINDOW,
    sheet::Sex,
    study::{Inheritance, Study},
};

/// Sums over the targets, before thinning.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Depths {
    /// The positions with at least 10 reads.
    pub deep: u64,
    autosomes: Covered,
    x: Covered,
}

/// The positions that have any read. Those alone are compared, so that panels and slices work too.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Covered {
    positions: u64,
    bases: u64,
    /// The reads that start in their windows.
    arrivals: u64,
}

impl Depths {
    pub fn add(&mut self, origin: u64, evidence: &Evidence, study: &Study) {
        let mut window = Covered::default();
        for span in study.targets_within(origin..origin + WINDOW as u64) {
            let span = (span.start - origin) as u32..(span.end - origin) as u32;
            for (run, depth) in evidence.depth_runs(span) {
                let (positions, reads) = (run.len() as u64, u64::from(depth.sure + depth.unsure));
                self.deep += positions * u64::from(reads >= 10);
                window.positions += positions * u64::from(reads > 0);
                let thinned = evidence.thinning.runs(run).map(|(it, by)| it.len() as f64 * by);
                window.bases += (thinned.sum::<f64>() * reads as f64) as u64;
            }
        }
        window.arrivals = if window.positions > 0 { evidence.arrivals.into() } else { 0 };
        match study.karyotype.at(origin + WINDOW as u64 / 2) {
            Inheritance::Autosomal => self.autosomes.merge(&window),
            Inheritance::X => self.x.merge(&window),
            Inheritance::Y | Inheritance::Mitochondrial => {}
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.deep += other.deep;
        self.autosomes.merge(&other.autosomes);
        self.x.merge(&other.x);
    }

    /// The depth of the autosomes, where they have reads.
    pub fn typical(&self) -> f64 {
        self.autosomes.bases as f64 / self.autosomes.positions.max(1) as f64
    }

    /// A man's X is half as deep as his autosomes. Between the two, or with few reads, it is unknown.
    pub fn sex(&self) -> Sex {
        let (x, autosomes) = (&self.x, &self.autosomes);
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
        self.bases += other.bases;
        self.arrivals += other.arrivals;
    }

    /// The mean depth, counting the positions that chance left bare if reads fall at random.
    fn depth(&self) -> f64 {
        let where_covered = self.bases as f64 / self.positions.max(1) as f64;
        (0..200).fold(where_covered, |mean, _| where_covered * (1.0 - libm::exp(-mean)))
    }
}
