//! The last stage: genotypes all samples of a window together.
//!
//! The evidence stays encoded. One pass over a block finds the candidate loci and the unreliable
//! regions. Further passes over each window gather every sample's reads, for as many loci as fit.
//! Under `--sites`, the loci are the requested ones, and samples only add the alleles that may rival theirs.

mod candidate;
mod census;
mod contest;
mod heteroplasmy;
mod model;
mod stated;
mod unreliable;
mod variant;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
    path::Path,
    slice,
};

use anyhow::Result;
use logstep_align::Genome;
use logstep_api::Values;

pub use self::{
    candidate::{Call, Candidate, Class, Genotypes},
    model::{call_builtin, call_given},
    unreliable::{Bed, Reason, Verdict, surely_mixed_reads},
    variant::Variant,
};
use self::{
    census::{Census, Reading},
    contest::Contests,
    unreliable::Judge,
};
use crate::{
    allele::{Allele, Kind},
    evidence::{Evidence, Locus, NOT_PLAIN, Site},
    given::{Request, Wanted},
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
    /// The window of each further value, which has requests.
    requested: Vec<u32>,
    evidence: Evidence,
    /// Each locus takes several samples at a time, or its memory would leave the cache between them.
    readings: Vec<Reading>,
    /// By position.
    suggestions: BTreeMap<(u64, Kind), Suggestions>,
    contests: Contests,
    /// Those that wait for the model.
    batch: Vec<Candidate>,
    /// Under `--sites`, the requests at each of those, and at the loci that will join them.
    requests: VecDeque<Vec<Request>>,
    /// What those and the loci that will join them take, and how much makes a batch.
    batch_bytes: usize,
    batch_limit: usize,
    /// Whether it has met evidence of a gVCF.
    has_stated: bool,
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
        let (spooled, requested, evidence, suggestions, batch, requests) = Default::default();
        let readings = (0..study.samples.len().min(READINGS)).map(|_| Reading::default()).collect();
        Self {
            genome,
            study,
            model,
            spool,
            spooled,
            requested,
            evidence,
            readings,
            suggestions,
            contests: Contests::default(),
            batch,
            requests,
            batch_bytes,
            batch_limit,
            has_stated: false,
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
            if let Some(window) = Blocks::locate_requests(pair.order) {
                self.requested.push(window);
                self.spool.push(pair.value)?;
                continue;
            }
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

        // A site that nobody has says nothing of its region.
        let mut take = |variant: Variant| {
            let verdict = variant.is_seen().then(|| judge.judge(&variant));
            sink.variant(&variant, verdict.unwrap_or_default())
        };
        let mut windows = match self.study.given_sites {
            Some(_) => self.requested.clone(),
            None => self.spooled.iter().map(|&(window, _)| window).collect(),
        };
        windows.dedup();
        windows.into_iter().try_for_each(|window| self.genotype_window(window, &mut take))?;
        self.call_batch(&mut take)?;
        sink.unreliable(judge.finish());
        self.spool.clear();
        self.spooled.clear();
        self.requested.clear();
        self.suggestions.clear();
        self.contests = Contests::default();
        Ok(())
    }

    fn load(&mut self, window: u32, sample: usize, bytes: &[u8]) -> Result<()> {
        self.evidence.decode_sites(bytes)?;
        self.has_stated |= self.evidence.statement.is_some();
        self.evidence.ignore_deleted_unknown_bases(self.genome, window);
        self.contests.add(sample, grid::window_start(window), &self.evidence);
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

    /// Some of its loci may be left in the batch.
    fn genotype_window(
        &mut self,
        window: u32,
        take: &mut impl FnMut(Variant) -> Result<()>,
    ) -> Result<()> {
        let [first, end] =
            [window, window + 1].map(|it| self.spooled.partition_point(|own| own.0 < it));
        let wanted = match self.study.given_sites {
            Some(_) => self.requested_loci(window)?,
            None => self.suggested_loci(window),
        };
        let mut loci = Vec::new();
        for (locus, may_carry) in wanted {
            let unusual = may_carry + if self.has_stated { stated::KINDS_OF_BLOCK } else { 0 };
            let bytes = Candidate::bytes(self.study.samples.len(), unusual);
            if self.batch_bytes + bytes > self.batch_limit {
                self.observe(first..end, mem::take(&mut loci))?;
                self.call_batch(take)?;
            }
            self.batch_bytes += bytes;
            loci.push(locus);
        }
        self.observe(first..end, loci)
    }

    /// The loci of a window that are worth genotyping, each with the number of samples that may carry it.
    fn suggested_loci(&mut self, window: u32) -> Vec<(Locus, usize)> {
        let (end, mut loci) = (grid::window_start(window + 1), Vec::new());
        while let Some(next) = self.suggestions.first_entry().filter(|next| next.key().0 < end) {
            let ((position, kind), Suggestions { alleles, count }) = next.remove_entry();
            loci.extend(self.shortlist(position, kind, alleles).map(|locus| (locus, count)));
        }
        loci
    }

    /// The same for those that are requested. Their requests join the queue.
    fn requested_loci(&mut self, window: u32) -> Result<Vec<(Locus, usize)>> {
        let number =
            |window| self.spooled.len() + self.requested.partition_point(|&it| it < window);
        let (values, mut all) = (number(window)..number(window + 1), Vec::new());
        self.spool.for_each(values, |_, bytes| Request::decode(bytes, &mut all))?;
        let mut by_locus = BTreeMap::<_, Vec<Request>>::new();
        for request in all {
            let locus = (request.position, request.kind());
            request.join(by_locus.entry(locus).or_default());
        }
        let mut loci = Vec::new();
        for ((position, kind), requests) in by_locus {
            let suggestions = self.suggestions.remove(&(position, kind)).unwrap_or_default();
            let (mut alleles, _) = worth_a_look(suggestions.alleles);
            for Wanted(allele) in requests.iter().flat_map(|it| &it.alleles) {
                if !alleles.contains(allele) {
                    alleles.push(allele.clone());
                }
            }
            let locus = Locus::in_genome(self.genome, position, kind, alleles);
            if self.study.targeted(locus.extent()) > 0 {
                loci.push((locus, suggestions.count));
                self.requests.push_back(requests);
            }
        }
        Ok(loci)
    }

    /// The locus with every allele that is worth genotyping, strongest first, if any is.
    fn shortlist(&self, position: u64, kind: Kind, all: BTreeMap<Allele, u32>) -> Option<Locus> {
        let (alleles, decibels) = worth_a_look(all);
        if alleles.len() == 1 {
            return None;
        }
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
        // The allele that reached a target may have been dropped.
        let mut take = |variant: Variant| match self.study.targeted(variant.locus.extent()) {
            0 => Ok(()),
            _ => take(variant),
        };
        for (candidate, genotypes) in self.batch.drain(..).zip(settled) {
            let requests = self.requests.pop_front();
            let Some(mut variant) = variant_of(candidate, genotypes, self.study) else { continue };
            self.contests.settle(&mut variant, |others| {
                let genotypes = (self.model)(slice::from_ref(&others), self.study)?.pop().flatten();
                Ok(variant_of(others, genotypes, self.study))
            })?;
            match requests {
                Some(all) => all.iter().try_for_each(|it| take(variant.as_requested(it, &all)))?,
                None => variant.in_use().map_or(Ok(()), &mut take)?,
            }
        }
        Ok(())
    }
}

/// The variant of a `candidate`, if it is one, given the `genotypes` that the model has found.
fn variant_of(
    candidate: Candidate,
    genotypes: Option<Genotypes>,
    study: &Study,
) -> Option<Variant> {
    let genotypes = stated::overrule(&candidate, genotypes);
    if study.karyotype.mitochondrion().contains(&candidate.locus.position) {
        return Some(heteroplasmy::variant(candidate, genotypes));
    }
    genotypes.map(|genotypes| Variant::new(candidate, genotypes, Vec::new()))
}

/// The reference's allele and then those of `all` that are worth genotyping, strongest first, with their decibels.
fn worth_a_look(all: BTreeMap<Allele, u32>) -> (Vec<Allele>, f64) {
    let mut strong: Vec<_> = all.into_iter().filter(|&(_, sum)| sum >= WORTH_A_LOOK).collect();
    strong.sort_by_key(|&(_, sum)| Reverse(sum));
    let decibels = strong.iter().map(|&(_, sum)| f64::from(sum)).sum();
    let alternates = strong.into_iter().map(|(allele, _)| allele);
    ([Allele::Reference].into_iter().chain(alternates).collect(), decibels)
}

/// The samples that are counted at a time.
const READINGS: usize = 16;

/// From so many loci in a window on, it pays to sum up all its positions at once.
const MANY_LOCI: usize = 6;

/// Less than this many decibels, over all samples, cannot outweigh the prior against a variant.
const WORTH_A_LOOK: u32 = 8;

/// What strays, which suggest nothing, may yet add to a locus where the depth is low.
const MARGIN: f64 = 5.0;
