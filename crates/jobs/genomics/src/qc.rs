//! Quality control of the samples: `qc.tsv`, the report's tables, and the warnings.
//!
//! Everything is gathered as sums of integers, so it comes out the same however the keys are cut.
//! What one sample's evidence can tell is gathered as it finishes, in a [`Profile`]. What takes
//! the cohort's genotypes is gathered in the last stage, as a few numbers for each sample.

mod contamination;
mod depth;
mod fingerprint;
mod genotypes;
mod hot_spots;
mod kinship;
mod metrics;
mod outliers;
mod profile;
mod report;
mod sources;
mod warnings;

use std::collections::BTreeMap;

use logstep_align::Genome;
pub use logstep_samples::Tally;
use serde::{Deserialize, Serialize};

use self::{genotypes::GenotypeCounts, hot_spots::HotSpots, metrics::Metrics};
pub use self::{kinship::Kinships, profile::Profile, report::Report};
use crate::{
    archive::Maker,
    evidence::Changes,
    genotype::Variant,
    pgen::Mask,
    sheet::Sex,
    study::{Ploidy, Sample, Study},
};

/// What some reducers of the last stage have seen.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    profiles: BTreeMap<u32, Profile>,
    /// One for each sample, or none before the first variant.
    genotypes: Vec<GenotypeCounts>,
    /// The records that have passed, and those of them that a woman has no chromosome for.
    passing: u64,
    passing_on_y: u64,
    /// Of the samples that come from gVCFs.
    pub changes: BTreeMap<u32, Changes>,
    /// Of the samples that have any.
    pub unsure_bases: BTreeMap<u32, u64>,
    pub hot_spots: HotSpots,
    pub kinships: Kinships,
}

/// The `qc.tsv` of one `sample` by itself. It leaves out whatever takes the cohort's genotypes.
pub fn own_tsv(sample: &Sample, profile: &Profile, study: &Study) -> String {
    let metrics = Metrics::new(profile, &GenotypeCounts::default(), 0, study);
    report::own_tsv(sample, &metrics, &warnings::of_one((sample, &metrics)))
}

/// What is doubtful about one `sample` by itself, each with its label.
pub fn own_warnings(sample: &Sample, profile: &Profile, study: &Study) -> Vec<String> {
    let metrics = Metrics::new(profile, &GenotypeCounts::default(), 0, study);
    let labelled = warnings::of_one((sample, &metrics))
        .into_iter()
        .map(|it| format!("{}: {}", it.label, it.message));
    labelled.chain(warnings::of_twins((sample, profile))).collect()
}

impl Summary {
    pub fn add_profile(&mut self, sample: u32, profile: Profile) {
        self.profiles.insert(sample, profile);
    }

    /// Takes a variant that has failed a filter.
    pub fn add_filtered(&mut self, variant: &Variant) {
        self.genotypes.resize_with(variant.class_of.len(), GenotypeCounts::default);
        for (counts, &class) in self.genotypes.iter_mut().zip(&variant.class_of) {
            counts.filtered += u64::from(variant.classes[class as usize].1.is_carrier());
        }
    }

    /// Takes a variant that has passed the filters.
    pub fn add_variant(&mut self, variant: &Variant, mask: Mask, study: &Study) {
        let in_women = study.karyotype.at(variant.locus.position).ploidy(Sex::Female);
        self.passing += 1;
        self.passing_on_y += u64::from(in_women == Ploidy::Absent);
        self.genotypes.resize_with(variant.class_of.len(), GenotypeCounts::default);
        GenotypeCounts::add_variant(&mut self.genotypes, variant, mask, study);
    }

    pub fn merge(&mut self, other: Self) {
        self.profiles.extend(other.profiles);
        self.changes.extend(other.changes);
        self.unsure_bases.extend(other.unsure_bases);
        let samples = self.genotypes.len().max(other.genotypes.len());
        self.genotypes.resize_with(samples, GenotypeCounts::default);
        self.genotypes.iter_mut().zip(&other.genotypes).for_each(|(sum, more)| sum.merge(more));
        self.passing += other.passing;
        self.passing_on_y += other.passing_on_y;
        self.hot_spots.merge(other.hot_spots);
        self.kinships.merge(other.kinships);
    }

    /// Judges the samples, once all reducers' summaries have been merged.
    pub fn report(mut self, study: &Study, makers: &[&Maker], genome: &Genome) -> Report {
        self.genotypes.resize_with(study.samples.len(), GenotypeCounts::default);
        let profile = |(column, maker)| {
            let mut profile = self.profiles.remove(&column).unwrap_or_default().made_by(maker);
            profile.changes = self.changes.remove(&column).unwrap_or_default();
            profile.unsure_bases = self.unsure_bases.remove(&column).unwrap_or_default();
            profile
        };
        let profiles = Vec::from_iter((0..).zip(makers.iter().copied()).map(profile));
        let measure = |((profile, genotypes), sample): (_, &Sample)| {
            let absent = if sample.sex == Sex::Female { self.passing_on_y } else { 0 };
            Metrics::new(profile, genotypes, self.passing - absent, study)
        };
        let metrics: Vec<_> =
            profiles.iter().zip(&self.genotypes).zip(&study.samples).map(measure).collect();
        let warnings = warnings::of_all(&study.samples, &profiles, &metrics, &self.kinships);
        let mut report =
            Report::new(&study.samples, &metrics, &warnings, self.hot_spots.table(genome));
        report.kinship = self.kinships.tsv(&study.samples);
        report.warnings.extend(study.samples.iter().zip(&profiles).filter_map(warnings::of_twins));
        report.warnings.extend(warnings::of_unchecked_parents(
            &study.samples,
            &profiles,
            &self.kinships,
        ));
        report
    }
}
