//! Finds the regions where the reads of a paralogue that the reference lacks pile onto its copy.
//!
//! Every difference between the two copies then looks like a heterozygous variant. Such a region
//! is deeper than is usual for the sample, but depth alone condemns nothing. It must also have too
//! many heterozygotes, along one sample's genome or among the samples, or alleles out of balance.
//!
//! In a cohort, a site at which people differ is still a variant, and is left out of the region.

mod bed;
mod excess_het;
mod witness;

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;
use logstep_align::Genome;

use self::witness::{Stretch, Witness};
pub use self::{
    bed::{Bed, Reason},
    witness::surely_mixed_reads,
};
use super::Variant;
use crate::{evidence::Evidence, study::Study};

/// Judges the variants of one block, once it has seen all of that block's evidence.
pub struct Judge<'a> {
    genome: &'a Genome,
    study: &'a Study,
    /// By sample.
    witnesses: BTreeMap<usize, Witness>,
    /// Whether the witnesses are surely not all one person.
    people_differ: bool,
    /// What a new region may cover: the block, less all up to the last variant that was spared.
    open: Range<u64>,
    /// The last variant's position and fate, which any other at that position shares.
    last: Option<(u64, Option<Reason>)>,
    regions: Bed,
}

/// Whether a variant lies in an unreliable region, and the figures that decide it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Verdict {
    pub reason: Option<Reason>,
    /// `RD`: the witnesses' depth over their usual depth, where that is known.
    pub relative_depth: Option<f64>,
    /// `AB`: the share of the heterozygotes' reads that show their later allele.
    pub allele_balance: Option<f64>,
    /// `ExcessHet`: the Phred-scaled chance of so many heterozygotes, if there are several samples.
    pub excess_het: Option<f64>,
    /// `HD`: the heterozygous SNPs in a kilobase, where some witness's are suspect.
    pub het_density: Option<f64>,
}

/// What one witness shows at one variant.
struct Testimony<'a> {
    stretch: Option<&'a Stretch>,
    is_carrier: bool,
    /// Whether it has a heterozygous SNP there, with about twice its usual depth.
    is_doubled: bool,
    /// Whether it has surely more reads than usual, of whatever alleles.
    is_deep: bool,
    /// Whether it is surely a carrier, and surely has no more than its usual copies around there.
    is_normal_carrier: bool,
    reads: u32,
    alternate_reads: u32,
}

/// From this `ExcessHet` on, a site of doubled depth is unreliable even if it stands alone.
const EXCESS_HET: f64 = 40.0;

/// From this one on, a depth that is only raised will do. It takes over 35 heterozygotes.
const BEYOND_ANY_FAMILY: f64 = 100.0;
const RAISED_DEPTH: f64 = 1.25;

/// The `GQ` of a sure carrier.
const SURE_GENOTYPE: u8 = 20;

/// One normal carrier acquits a site against so many with extra copies: any family's. Where nearly all have
/// them, as of a missing paralogue, somebody's depth will seem usual by chance.
const OUTWEIGHED: usize = 5;

/// A region reaches this far beyond the SNPs that gave it away.
const PADDING: u64 = 100;

impl<'a> Judge<'a> {
    pub fn new(genome: &'a Genome, study: &'a Study, block: Range<u64>) -> Self {
        let (witnesses, people_differ, last, regions) = Default::default();
        Self { genome, study, witnesses, people_differ, open: block, last, regions }
    }

    /// Takes a witness's report of its depths. Those of a block come before its evidence.
    pub fn add_report(&mut self, sample: usize, bytes: &[u8]) -> Result<()> {
        self.witnesses.entry(sample).or_default().add_report(&postcard::from_bytes(bytes)?);
        Ok(())
    }

    /// Takes the sites of `sample` in the window at `origin`.
    pub fn add_sites(&mut self, sample: usize, origin: u64, evidence: &Evidence) {
        let Some(witness) = self.witnesses.get_mut(&sample) else { return };
        witness.add_thinning(origin, &evidence.thinning);
        // A spliced copy explains those that are contested.
        for site in evidence.sites.iter().filter(|it| !evidence.is_contested(it.offset)) {
            let position = origin + u64::from(site.offset);
            let inheritance = self.study.karyotype.at(position);
            let ploidy = inheritance.ploidy(self.study.samples[sample].sex);
            let recounted = evidence.statement.as_ref().and_then(|_| witness::recounted(site));
            witness.add_site(position, recounted.as_ref().unwrap_or(site), inheritance, ploidy);
        }
    }

    /// Ends the taking of evidence.
    pub fn deliberate(&mut self) {
        self.witnesses.values_mut().for_each(|it| it.find_stretches(&self.study.karyotype));
        let mut carriers = BTreeMap::<_, usize>::new();
        for position in self.witnesses.values().flat_map(Witness::sure_heterozygotes) {
            *carriers.entry(position).or_default() += 1;
        }
        self.people_differ = carriers.values().any(|&count| 2 * count <= self.witnesses.len());
    }

    /// Takes the block's variants in order.
    pub fn judge(&mut self, variant: &Variant) -> Verdict {
        let position = variant.locus.position;
        let testimonies = self.testimonies(variant);
        let stretch = testimonies.iter().find_map(|it| it.stretch);
        let mut verdict = Verdict {
            reason: None,
            relative_depth: self.relative_depth(variant),
            allele_balance: allele_balance(variant),
            excess_het: excess_het::of(variant),
            het_density: stretch.map(Stretch::het_density),
        };
        if let Some((_, reason)) = self.last.filter(|&(last, _)| last == position) {
            let reason = reason.or(variant.contested.as_ref().map(|_| Reason::Copy));
            return Verdict { reason, ..verdict };
        }

        let suspicion = match stretch {
            Some(stretch) if goes_with_extra_copies(&testimonies) => {
                Some((stretch.span.clone(), stretch.reason))
            }
            _ if self.has_excess_heterozygotes(&verdict, &testimonies) => {
                Some((position..position + 1, Reason::ExcessHet))
            }
            _ => variant.contested.clone().map(|span| (span, Reason::Copy)),
        };
        self.regions.end_by(position, suspicion.as_ref().map(|&(_, reason)| reason));
        match suspicion {
            Some((span, reason)) => {
                let contig = self.genome.contig_at(position).span;
                let start = span.start.saturating_sub(PADDING).max(contig.start);
                let end = (span.end + PADDING).min(contig.end);
                self.regions.add(start.max(self.open.start)..end.min(self.open.end), reason);
                verdict.reason = Some(reason);
            }
            None => self.open.start = position + 1,
        }
        self.last = Some((position, verdict.reason));
        verdict
    }

    /// The regions, which hold just the variants that were given a reason.
    pub fn finish(self) -> Bed {
        self.regions
    }

    /// Whether the cohort condemns a site that no one sample does.
    fn has_excess_heterozygotes(&self, verdict: &Verdict, all: &[Testimony]) -> bool {
        let score = verdict.excess_het.filter(|_| self.people_differ).unwrap_or(0.0);
        let is_doubled = 2 * all.iter().filter(|it| it.is_doubled).count() > all.len();
        let is_raised = verdict.relative_depth.is_some_and(|depth| depth >= RAISED_DEPTH);
        (score >= EXCESS_HET && is_doubled && goes_with_extra_copies(all))
            || (score >= BEYOND_ANY_FAMILY && is_raised && show_it_alike(all.iter()))
    }

    fn testimonies(&self, variant: &Variant) -> Vec<Testimony<'_>> {
        let position = variant.locus.position;
        let inheritance = self.study.karyotype.at(position);
        let each = self.witnesses.iter().map(|(&sample, witness)| {
            let (class, call) = variant.of_sample(sample);
            let stretch = witness.stretch_near(position, PADDING);
            Testimony {
                stretch,
                is_normal_carrier: call.is_carrier()
                    && call.quality >= SURE_GENOTYPE
                    && stretch.is_none()
                    && witness.has_usual_depth_around(position, inheritance),
                is_carrier: call.is_carrier(),
                is_doubled: witness.is_doubled_at(position),
                is_deep: witness.is_deep(position, &class.reads, inheritance),
                reads: class.reads.reads(),
                alternate_reads: class.reads.reads() - class.reads.support(0).reads,
            }
        });
        each.collect()
    }

    fn relative_depth(&self, variant: &Variant) -> Option<f64> {
        let position = variant.locus.position;
        let inheritance = self.study.karyotype.at(position);
        let (mut depth, mut usual) = (0.0, 0.0);
        for (&sample, witness) in &self.witnesses {
            if let Some(own) = witness.usual_depth(inheritance) {
                depth += witness.full_depth(position, &variant.of_sample(sample).0.reads);
                usual += own;
            }
        }
        (usual > 0.0).then(|| depth / usual)
    }
}

/// Whether the variant is common to the witnesses that have extra copies, and not to the others.
fn goes_with_extra_copies(all: &[Testimony]) -> bool {
    let has_extra = |it: &&Testimony| it.stretch.is_some() || it.is_doubled || it.is_deep;
    let ordinary_carriers = all.iter().filter(|it| it.is_carrier && !has_extra(it)).count();
    let with_extra = all.iter().filter(has_extra);
    let normal_carriers = all.iter().filter(|it| it.is_normal_carrier).count();
    let others_with_extra = with_extra.clone().filter(|it| !it.is_normal_carrier).count();
    ordinary_carriers <= with_extra.clone().count()
        && OUTWEIGHED * normal_carriers < others_with_extra
        && show_it_alike(with_extra)
}

/// Whether the same share of each one's reads shows the variant, by Pearson's test. That is so of a
/// difference between paralogues. A true variant, even a common one, has a share for each genotype.
fn show_it_alike<'a>(witnesses: impl Iterator<Item = &'a Testimony<'a>>) -> bool {
    /// Less than this share may be errors.
    const LEAST_SHARE: f64 = 0.02;
    let counts = witnesses.filter(|it| it.reads > 0);
    let counts: Vec<_> = counts.map(|it| [it.alternate_reads, it.reads].map(f64::from)).collect();
    let [alternate, all] = [0, 1].map(|which| counts.iter().map(|it| it[which]).sum::<f64>());
    if alternate <= LEAST_SHARE * all {
        return false;
    }
    let share = alternate / all;
    let variance = (share * (1.0 - share)).max(LEAST_SHARE);
    let deviation = |&[alternate, all]: &[f64; 2]| {
        (alternate - share * all) * (alternate - share * all) / (variance * all)
    };
    // Chance gives about 1 for each degree of freedom, and exceeds this limit once in thousands.
    let freedom = (counts.len() - 1) as f64;
    counts.iter().map(deviation).sum::<f64>() < 2.0 * freedom + 12.0
}

fn allele_balance(variant: &Variant) -> Option<f64> {
    let mut reads = [0, 0];
    for (class, call) in &variant.classes {
        if let Some(alleles) = call.alleles.filter(|[low, high]| low != high) {
            for (sum, number) in reads.iter_mut().zip(alleles) {
                *sum += u64::from(class.reads.support(number).reads) * u64::from(class.samples);
            }
        }
    }
    (reads != [0, 0]).then(|| reads[1] as f64 / (reads[0] + reads[1]) as f64)
}
