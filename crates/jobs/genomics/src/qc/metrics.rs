//! One sample's row of `qc.tsv`.

use logstep_samples::PairCounts;

use super::{Profile, depth::InferredSex, genotypes::GenotypeCounts};
use crate::{
    evidence::Changes,
    study::{Chromosomes, Study},
};

/// Shares are from 0 to 1. A figure that cannot be had is NaN.
pub struct Metrics {
    pub reads: u64,
    pub mapped_fraction: f64,
    pub duplicate_fraction: f64,
    pub mean_depth: f64,
    pub breadth_10x: f64,
    pub breadth_20x: f64,
    pub on_target_fraction: f64,
    pub call_rate: f64,
    pub unsure_bases: f64,
    /// The mean of each kind of [`Chromosomes`].
    pub depth_of: [f64; 3],
    pub autosome_breadth_10x: f64,
    pub pairs: PairCounts,
    pub variants: u64,
    pub filtered_variants: u64,
    pub ts_tv: f64,
    pub het_hom: f64,
    pub inferred_sex: InferredSex,
    pub contamination: f64,
    pub contamination_is_certain: bool,
    /// The caller of its gVCF, if it comes from one. It then has no figures of reads.
    pub source: Option<String>,
    pub changes: Changes,
    /// Of the passing records, those at which it has a heterozygous SNP, any genotype, and a chromosome.
    pub heterozygous: u64,
    pub called: u64,
    pub records: u64,
}

impl Metrics {
    /// Its number of reads, which a gVCF does not tell.
    pub fn known_reads(&self) -> f64 {
        if self.source.is_some() { f64::NAN } else { self.reads as f64 }
    }

    /// The sample's chromosomes have so many passing `records`.
    pub fn new(profile: &Profile, counts: &GenotypeCounts, records: u64, study: &Study) -> Self {
        let share = |part: u64, whole: u64| part as f64 / whole.max(1) as f64;
        let ratio = |above, below| if below == 0 { f64::NAN } else { share(above, below) };
        let Profile { tally, depths, .. } = profile;
        let territory = &study.territory;
        let unique =
            share(tally.mapped, tally.reads) * (1.0 - share(tally.duplicates, tally.sifted));
        let on_target = ratio(depths.all.bases, (tally.bases as f64 * unique) as u64);
        let autosomes = Chromosomes::Autosomes as usize;
        let of_reads = |figure| if profile.source.is_some() { f64::NAN } else { figure };
        Self {
            reads: tally.reads,
            mapped_fraction: of_reads(share(tally.mapped, tally.reads)),
            duplicate_fraction: of_reads(share(tally.duplicates, tally.sifted)),
            mean_depth: share(depths.all.bases, territory.all),
            breadth_10x: share(depths.all.deep, territory.all).min(1.0),
            breadth_20x: share(depths.all.deeper, territory.all).min(1.0),
            on_target_fraction: study
                .targets
                .as_ref()
                .map_or(f64::NAN, |_| on_target.clamp(0.0, 1.0)),
            call_rate: 1.0 - ratio(counts.missing, records),
            unsure_bases: of_reads(profile.unsure_bases as f64),
            depth_of: std::array::from_fn(|kind| ratio(depths.of[kind].bases, territory.of[kind])),
            autosome_breadth_10x: ratio(depths.of[autosomes].deep, territory.of[autosomes])
                .clamp(0.0, 1.0),
            pairs: tally.pairs,
            variants: counts.variants,
            filtered_variants: counts.filtered,
            ts_tv: ratio(counts.transitions, counts.transversions),
            het_hom: ratio(counts.heterozygous, counts.homozygous),
            inferred_sex: depths.sex(territory),
            contamination: of_reads(counts.contamination.estimate().unwrap_or(f64::NAN)),
            contamination_is_certain: counts.contamination.is_certain(),
            source: profile.source.clone(),
            changes: profile.changes,
            heterozygous: counts.heterozygous,
            called: records.saturating_sub(counts.missing),
            records,
        }
    }
}
