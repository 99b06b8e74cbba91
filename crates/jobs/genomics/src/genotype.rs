//! The last stage: genotypes all samples of a window together.
//!
//! The evidence stays encoded. One pass over a block finds the candidate loci and the unreliable
//! regions. Further passes over each window gather every sample's reads, for as many loci as fit.

mod candidate;
mod census;
mod heteroplasmy;
mod model;
mod unreliable;
mod variant;

use std::{cmp::Reverse, collections::BTreeMap, mem, ops::Range, path::Path};

use anyhow::Result;
use logstep_align::Genome;
use logstep_api::Values;

pub use self::{
    candidate::{Call, Candidate, Class, Genotypes},
    model::call_builtin,
    unreliable::{Bed, Reason, Verdict},
    variant::Variant,
};
use self::{
    census::{Census, Reading},
    unreliable::Judge,
};
use crate::{
    allele::{Allele, Kind},
    evidence::{Evidence, Locus, NOT_PLAIN, Site},
    grid::{self, Blocks},
    spool::Spool,
    study::Study,
};

/// Settles the genotypes of some candidates, each apart from the others.
pub type Model = fn(&[Candidate], &Study) -> Result<Vec<Option<Genotypes>>>;

/// Takes what a [`Genotyper`] reads and finds, in the genome's order.
pub trait Sink {
    /// Takes the number of one sample's reads that start in `window`.
    fn arrivals(&mut self, window: u32, reads: u32);

    fn variant(&mut self, variant: &Variant, verdict: Verdict) -> Result<()>;

    /// Takes the regions of a block, after its variants.
    fn unreliable(&mut self, regions: Bed);
}

/// Turns one block of windows after another into variants.
pub struct Genotyper<'a> {
    genome: &'a Genome,
    study: &'a Study,
    model: Model,
    /// The current block's evidence, of every sample that has any.
    spool: Spool<'a>,
    /// The window and the sample of each value of the spool.
    spooled: Vec<(u32, usize)>,
    evidence: Evidence,
    /// Each locus takes several samples at a time, or its memory would leave the cache between them.
    readings: Vec<Reading>,
    /// By position.
    suggestions: BTreeMap<(u64, Kind), Suggestions>,
    /// Those that wait for the model.
    batch: Vec<Candidate>,
    /// What those and the loci that will join them take, and how much makes a batch.
    batch_bytes: usize,
    batch_limit: usize,
}

/// What the samples suggest at one locus.
#[derive(Default)]
struct Suggestions {
    /// Each allele that a sample may carry, and the decibels for it over all samples.
    alleles: BTreeMap<Allele, u32>,
    count: usize,
}

impl<'a> Genotyper<'a> {
    /// It holds about `memory_bytes`, or one candidate if that is more, and spills to `spill_dir`.
    pub fn new(
        genome: &'a Genome,
        study: &'a Study,
        model: Model,
        memory_bytes: usize,
        spill_dir: &'a Path,
    ) -> Self {
        let spool = Spool::new(memory_bytes / 4, spill_dir);
        let (batch_bytes, batch_limit) = (0, memory_bytes / 2);
        let (spooled, evidence, suggestions, batch) = Default::default();
        let readings = (0..study.samples.len().min(READINGS)).map(|_| Reading::default()).collect();
        Self {
            genome,
            study,
            model,
            spool,
            spooled,
            evidence,
            readings,
            suggestions,
            batch,
            batch_bytes,
            batch_limit,
        }
    }

    /// Genotypes the windows of one block.
    pub fn genotype(
        &mut self,
        block: u32,
        values: &mut Values,
        sink: &mut impl Sink,
    ) -> Result<()> {
        let blocks = Blocks::new(self.study.samples.len());
        let span = grid::window_start(block)..grid::window_start(block + blocks.windows());
        let mut judge = Judge::new(self.genome, self.study, span);
        while let Some(pair) = values.next_pair()? {
            match blocks.locate(block, pair.order) {
                (None, sample) => judge.add_report(sample, pair.value)?,
                (Some(window), sample) => {
                    self.load(window, sample, pair.value)?;
                    judge.add_sites(sample, grid::window_start(window), &self.evidence);
                    sink.arrivals(window, self.evidence.arrivals);
                }
            }
        }
        judge.deliberate();

        let mut take = |variant: Variant| sink.variant(&variant, judge.judge(&variant));
        let mut done = 0;
        while let Some(&(window, _)) = self.spooled.get(done) {
            let end = self.spooled.partition_point(|&(other, _)| other <= window);
            self.genotype_window(window, done..end, &mut take)?;
            done = end;
        }
        self.call_batch(&mut take)?;
        sink.unreliable(judge.finish());
        self.spool.clear();
        self.spooled.clear();
        Ok(())
    }

    fn load(&mut self, window: u32, sample: usize, bytes: &[u8]) -> Result<()> {
        self.evidence.decode_sites(bytes)?;
        self.evidence.ignore_deleted_unknown_bases(self.genome, window);
        let position = |site: &Site| grid::window_start(window) + u64::from(site.offset);
        let mitochondrion = self.study.karyotype.mitochondrion();
        let sites = self.evidence.sites.iter();
        let minor = sites.filter(|site| mitochondrion.contains(&position(site)));
        let minor = minor.flat_map(heteroplasmy::suggestions);
        for (site, allele, decibels) in self.evidence.suggestions().chain(minor) {
            let Suggestions { alleles, count } =
                self.suggestions.entry((position(site), site.kind)).or_default();
            *count += 1;
            let sum = alleles.entry(allele.clone()).or_default();
            *sum = sum.saturating_add(decibels);
        }
        self.spooled.push((window, sample));
        self.spool.push(bytes)
    }

    /// `values` are the window's numbers in the spool. Some of its loci may be left in the batch.
    fn genotype_window(
        &mut self,
        window: u32,
        values: Range<usize>,
        take: &mut impl FnMut(Variant) -> Result<()>,
    ) -> Result<()> {
        let end = grid::window_start(window + 1);
        let mut loci = Vec::new();
        while let Some(next) = self.suggestions.first_entry().filter(|next| next.key().0 < end) {
            let ((position, kind), Suggestions { alleles, count }) = next.remove_entry();
            let Some(locus) = self.shortlist(position, kind, alleles) else { continue };
            let bytes = Candidate::bytes(self.study.samples.len(), count);
            if self.batch_bytes + bytes > self.batch_limit {
                self.observe(values.clone(), mem::take(&mut loci))?;
                self.call_batch(take)?;
            }
            self.batch_bytes += bytes;
            loci.push(locus);
        }
        self.observe(values, loci)
    }

    /// The locus with every allele that is worth genotyping, strongest first, if any is.
    fn shortlist(&self, position: u64, kind: Kind, all: BTreeMap<Allele, u32>) -> Option<Locus> {
        let mut strong: Vec<_> = all.into_iter().filter(|&(_, sum)| sum >= WORTH_A_LOOK).collect();
        if strong.is_empty() {
            return None;
        }
        strong.sort_by_key(|&(_, sum)| Reverse(sum));
        let decibels: f64 = strong.iter().map(|&(_, sum)| f64::from(sum)).sum();
        let alternates = strong.into_iter().map(|(allele, _)| allele);
        let alleles = [Allele::Reference].into_iter().chain(alternates).collect();
        let locus = Locus::in_genome(self.genome, position, kind, alleles);
        if self.study.targeted(locus.extent()) == 0 {
            return None;
        }

        // Samples that suggest nothing can only speak against it. In a large cohort, most loci are
        // errors that fail this test before any sample has to be asked.
        let chromosomes = 2 * self.study.samples.len() as u32;
        let is_affordable = |allele| model::price(&locus, allele, chromosomes) < decibels + MARGIN;
        locus.alleles[1..].iter().any(is_affordable).then_some(locus)
    }

    /// Asks each sample about some loci of one window, and adds them to the batch.
    fn observe(&mut self, values: Range<usize>, loci: Vec<Locus>) -> Result<()> {
        if loci.is_empty() {
            return Ok(());
        }
        let has_many = loci.len() >= MANY_LOCI;
        let (mut census, mut filled) = (Census::new(loci, self.study), 0);
        self.spool.for_each(values.clone(), |number, bytes| {
            let ((window, sample), reading) = (self.spooled[number], &mut self.readings[filled]);
            (reading.sample, reading.sex) = (sample, self.study.samples[sample].sex);
            reading.evidence.decode(bytes)?;
            reading.evidence.ignore_deleted_unknown_bases(self.genome, window);
            reading.plain_depths =
                if has_many { reading.evidence.plain_depths() } else { [NOT_PLAIN; _] };
            filled += 1;
            if filled == self.readings.len() || number + 1 == values.end {
                census.count(&self.readings[..mem::take(&mut filled)]);
            }
            Ok(())
        })?;
        self.batch.extend(census.finish());
        Ok(())
    }

    fn call_batch(&mut self, take: &mut impl FnMut(Variant) -> Result<()>) -> Result<()> {
        self.batch_bytes = 0;
        let settled = (self.model)(&self.batch, self.study)?;
        let mitochondrion = self.study.karyotype.mitochondrion();
        let variants = self.batch.drain(..).zip(settled).filter_map(|(candidate, genotypes)| {
            match mitochondrion.contains(&candidate.locus.position) {
                true => heteroplasmy::variant(candidate, genotypes),
                false => Variant::new(candidate, genotypes?, &[]),
            }
        });
        // The allele that reached a target may have been dropped.
        variants.filter(|it| self.study.targeted(it.locus.extent()) > 0).try_for_each(take)
    }
}

/// The samples that are counted at a time.
const READINGS: usize = 16;

/// From so many loci in a window on, it pays to sum up all its positions at once.
const MANY_LOCI: usize = 6;

/// Less than this many decibels, over all samples, cannot outweigh the prior against a variant.
const WORTH_A_LOOK: u32 = 8;

/// What strays, which suggest nothing, may yet add to a locus where the depth is low.
const MARGIN: f64 = 5.0;
