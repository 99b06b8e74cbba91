//! What can be said of a sample without the rest of the cohort.

use std::ops::Range;

use logstep_align::Genome;
use logstep_api::{Emit, Result};
use serde::{Deserialize, Serialize};

use super::{Tally, depth::Depths, fingerprint::Fingerprint, kinship};
use crate::{
    archive::Maker,
    evidence::{Changes, Evidence},
    grid::{self, WINDOW},
    study::{Inheritance, Study},
};

/// Sums over some of one sample's reads and windows.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Profile {
    pub tally: Tally,
    /// The paths of two lanes that have the same reads, wholly or in part, if any do.
    pub twins: Option<[String; 2]>,
    /// Whether `--cnv` has found its depth too low or too uneven.
    pub lacks_copy_numbers: bool,
    pub(super) depths: Depths,
    pub(super) fingerprint: Fingerprint,
    /// The caller of its gVCF, if it comes from one. Saved samples have the layout of earlier releases, so this is taken
    /// from their [maker](Self::made_by), and the next travels by itself.
    #[serde(skip)]
    pub(super) source: Option<String>,
    #[serde(skip)]
    pub changes: Changes,
    /// The targeted positions that have reads, and no sure genotype whatever those show. This travels by itself too.
    #[serde(skip)]
    pub unsure_bases: u64,
}

impl Profile {
    pub fn add_window(&mut self, window: u32, evidence: &Evidence, study: &Study, genome: &Genome) {
        let origin = grid::window_start(window);
        evidence.statement.iter().for_each(|it| self.changes += it.changes);
        self.depths.add(origin, evidence, study, genome);
        let positions = |it: Range<u32>| origin + u64::from(it.start)..origin + u64::from(it.end);
        self.unsure_bases += evidence.unsure().map(|it| study.targeted(positions(it))).sum::<u64>();
        if study.karyotype.at(origin + WINDOW as u64 / 2) == Inheritance::Autosomal {
            self.fingerprint.add(window, evidence, study);
        }
    }

    /// The same, once it knows whether its sample comes from a gVCF.
    pub fn made_by(self, maker: &Maker) -> Self {
        Self { source: maker.source().map(str::to_owned), ..self }
    }

    /// Gives its fingerprint up to the reducers that compare the samples. It is that of `column`.
    pub fn share_fingerprint(
        &mut self,
        column: u32,
        study: &Study,
        genome: &Genome,
        out: &mut dyn Emit,
    ) -> Result<()> {
        let fingerprint = std::mem::take(&mut self.fingerprint);
        kinship::share(fingerprint, column, study.samples.len(), genome.size(), out)
    }

    /// Adds the sums over other windows.
    pub fn merge(&mut self, other: Self) {
        self.changes += other.changes;
        self.unsure_bases += other.unsure_bases;
        self.depths.merge(&other.depths);
        self.fingerprint.merge(other.fingerprint);
    }
}
