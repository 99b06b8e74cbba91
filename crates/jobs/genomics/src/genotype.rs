//! The second stage: genotypes all samples of a window together.
//!
//! The evidence stays encoded. One pass finds the candidate loci, and further passes gather every
//! sample's reads for as many of them as fit in memory.

mod candidate;
mod census;
mod model;
mod spool;
mod variant;

use std::{cmp::Reverse, collections::BTreeMap, mem, path::Path};

use anyhow::{Context, Result};
use logstep_align::Genome;
use logstep_api::Values;

pub use self::{
    candidate::{Call, Candidate, Class, Genotypes},
    model::call_builtin,
    variant::Variant,
};
use self::{census::Census, spool::Spool};
use crate::{
    allele::{Allele, Kind},
    evidence::{Evidence, Locus},
    grid::{self, Blocks},
    study::Study,
};

/// Settles the genotypes of some candidates, each apart from the others.
pub type Model = fn(&[Candidate], &Study) -> Result<Vec<Option<Genotypes>>>;

/// Takes what a [`Genotyper`] reads and finds, in the genome's order.
pub trait Sink {
    /// Takes the number of one sample's reads that start in `window`.
    fn arrivals(&mut self, window: u32, reads: u32);

    fn variant(&mut self, variant: &Variant) -> Result<()>;
}

/// Turns one block of windows after another into variants.
pub struct Genotyper<'a> {
    genome: &'a Genome,
    study: &'a Study,
    model: Model,
    /// The current window's evidence, of every sample that has any.
    spool: Spool<'a>,
    /// Whose each value of the spool is.
    spooled: Vec<usize>,
    evidence: Evidence,
    /// By offset, each allele that a sample may carry, and the decibels for it over all samples.
    suggestions: BTreeMap<(u32, Kind), BTreeMap<Allele, u32>>,
    /// Those that wait for the model.
    batch: Vec<Candidate>,
    batch_size: usize,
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
        let batch_size = (memory_bytes / 2 / Candidate::bytes(study.samples.len())).clamp(1, 4096);
        let (spooled, evidence, suggestions, batch) = Default::default();
        Self { genome, study, model, spool, spooled, evidence, suggestions, batch, batch_size }
    }

    /// Genotypes the windows of one block.
    pub fn genotype(
        &mut self,
        block: u32,
        values: &mut Values,
        sink: &mut impl Sink,
    ) -> Result<()> {
        let (blocks, mut current) = (Blocks::new(self.study.samples.len()), None);
        while let Some(pair) = values.next_pair()? {
            let (window, sample) = blocks.locate(block, pair.order);
            if let Some(last) = current.replace(window).filter(|&last| last != window) {
                self.finish_window(last, sink)?;
            }
            self.load(sample, pair.value)?;
            sink.arrivals(window, self.evidence.arrivals);
        }
        current.map_or(Ok(()), |last| self.finish_window(last, sink))?;
        self.call_batch(sink)
    }

    fn load(&mut self, sample: usize, bytes: &[u8]) -> Result<()> {
        self.evidence.decode_sites(bytes)?;
        for (site, allele, decibels) in self.evidence.suggestions() {
            let alleles = self.suggestions.entry((site.offset, site.kind)).or_default();
            let sum = alleles.entry(allele.clone()).or_default();
            *sum = sum.saturating_add(decibels);
        }
        self.spooled.push(sample);
        self.spool.push(bytes)
    }

    fn finish_window(&mut self, window: u32, sink: &mut impl Sink) -> Result<()> {
        let origin = grid::window_start(window);
        let mut censuses = Vec::new();
        for ((offset, kind), alleles) in mem::take(&mut self.suggestions) {
            let locus = self.shortlist(origin + u64::from(offset), kind, alleles);
            censuses.extend(locus.map(|locus| Census::new(locus, self.study)));
            if self.batch.len() + censuses.len() == self.batch_size {
                self.observe(origin, mem::take(&mut censuses))?;
                self.call_batch(sink)?;
            }
        }
        self.observe(origin, censuses)?;
        self.spool.clear();
        self.spooled.clear();
        Ok(())
    }

    /// The locus with every allele that is worth genotyping, strongest first, if any is.
    fn shortlist(&self, position: u64, kind: Kind, all: BTreeMap<Allele, u32>) -> Option<Locus> {
        let mut strong: Vec<_> = all.into_iter().filter(|&(_, sum)| sum >= WORTH_A_LOOK).collect();
        if strong.is_empty() || self.study.targeted(position..position + 1) == 0 {
            return None;
        }
        strong.sort_by_key(|&(_, sum)| Reverse(sum));
        let decibels: f64 = strong.iter().map(|&(_, sum)| f64::from(sum)).sum();
        let alternates = strong.into_iter().map(|(allele, _)| allele);
        let alleles = [Allele::Reference].into_iter().chain(alternates).collect();
        let end = self.genome.contig_at(position).span.end.min(position + Locus::CONTEXT);
        let mut reference = Vec::new();
        self.genome.fetch(position..end, &mut reference);
        let locus = Locus::new(position, kind, alleles, reference);

        // Samples that suggest nothing can only speak against it. In a large cohort, most loci are
        // errors that fail this test before any sample has to be asked.
        let chromosomes = 2 * self.study.samples.len() as u32;
        let is_affordable = |allele| model::price(&locus, allele, chromosomes) < decibels + MARGIN;
        locus.alleles[1..].iter().any(is_affordable).then_some(locus)
    }

    /// Asks each sample about some loci of the window at `origin`, and adds them to the batch.
    fn observe(&mut self, origin: u64, mut censuses: Vec<Census>) -> Result<()> {
        if censuses.is_empty() {
            return Ok(());
        }
        let mut samples = self.spooled.iter();
        self.spool.for_each(|bytes| {
            let &sample = samples.next().context("evidence of no sample")?;
            self.evidence.decode(bytes)?;
            censuses.iter_mut().for_each(|census| census.count(sample, &self.evidence, origin));
            Ok(())
        })?;
        self.batch.extend(censuses.into_iter().map(Census::finish));
        Ok(())
    }

    fn call_batch(&mut self, sink: &mut impl Sink) -> Result<()> {
        let settled = (self.model)(&self.batch, self.study)?;
        let variants = self.batch.drain(..).zip(settled);
        let mut variants = variants.filter_map(|(site, genotypes)| Variant::new(site, genotypes?));
        variants.try_for_each(|variant| sink.variant(&variant))
    }
}

/// Less than this many decibels, over all samples, cannot outweigh the prior against a variant.
const WORTH_A_LOOK: u32 = 8;

/// What strays, which suggest nothing, may yet add to a locus where the depth is low.
const MARGIN: f64 = 5.0;
