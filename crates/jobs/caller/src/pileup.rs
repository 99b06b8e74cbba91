//! The built-in caller's first half: turns one sample's reads in one region into evidence.
//!
//! There is no walk over every base of every read. Depth comes from the reads' ends, and candidates
//! from their differences. The error rates are learnt from those differences (`training`). Then a
//! SNP that stands alone is weighed in its column (`snp`), and anything harder in a window of
//! haplotypes (`windows`). What is left is saved as strays. Last come the links between heterozygotes
//! (`phasing`), the mitochondrion's long deletions (`junctions`), and the stretches where a chromosome
//! may be unseen (`shadows`).

mod breakpoints;
mod indel;
mod junctions;
mod phasing;
mod shadows;
mod snp;
mod training;
mod windows;

use std::ops::Range;

use anyhow::Result;
use logstep_align::Genome;

use self::{
    breakpoints::Breakpoints,
    indel::Indel,
    junctions::Junctions,
    phasing::Phasing,
    shadows::Shadows,
    snp::{Column, Columns},
    training::Training,
};
use crate::{
    allele::{Allele, Kind},
    errors::ErrorModel,
    evidence::{Findings, Sighting, Site, Stray, StrayGap, Thinning},
    grid::{Regions, counted_from},
    haplotype::{Event, Verdict},
    pile::{Kept, Pile, Trail},
};

/// Large enough to learn error rates from, and small enough that many reducers share a sample. The
/// padding lets a region see all the reads of a window that crosses its border, even those at the far
/// end of a deletion of 300 bases.
pub const REGIONS: Regions = Regions { size: 1 << 16, padding: 384 };

/// Weighs one region after another. Positions count from the region's start.
pub struct Pileup<'a> {
    genome: &'a Genome,
    origin: u64,
    /// The reads that have not been weighed, and those before them that may still matter.
    pile: Pile,
    trail: Trail,
    /// Everything before this position has been weighed.
    done: i32,
    training: Training,
    columns: Columns,
    shadows: Shadows,
    breakpoints: Breakpoints,
    phasing: Phasing,
    /// In a region that has some of the mitochondrion.
    junctions: Option<Junctions>,
    /// Whether that lies in this region or a neighbour.
    is_near_mitochondrion: bool,
}

impl<'a> Pileup<'a> {
    pub fn new(genome: &'a Genome) -> Self {
        let (origin, pile, done, training, columns, shadows, breakpoints, phasing) =
            Default::default();
        Self {
            genome,
            origin,
            pile,
            trail: Trail::default(),
            done,
            training,
            columns,
            shadows,
            breakpoints,
            phasing,
            junctions: None,
            is_near_mitochondrion: false,
        }
    }

    /// Weighs the region at `origin`, whose reads `sift` hands over. Those that touch one of the `arrays` of
    /// satellite count only towards the depth.
    pub fn weigh(
        &mut self,
        origin: u64,
        arrays: &[Range<u64>],
        findings: &mut Findings,
        sift: impl FnOnce(&mut dyn FnMut(Kept) -> Result<()>) -> Result<Thinning>,
    ) -> Result<()> {
        (self.origin, self.done, self.training) = (origin, 0, Training::default());
        let mitochondrion = findings.mitochondrion_from(origin);
        let size = REGIONS.size as i32;
        let meets = |span: Range<i32>| {
            mitochondrion.start.max(span.start) < mitochondrion.end.min(span.end)
        };
        self.is_near_mitochondrion = meets(-size..2 * size);
        self.junctions = meets(0..size).then(|| Junctions::new(self.genome, origin, mitochondrion));
        findings.arrays = arrays.iter().map(|array| counted_from(origin, array)).collect();
        for array in &findings.arrays {
            self.shadows.cover(array.start - PADDING..array.end + PADDING);
        }
        let thinning = sift(&mut |read| self.add(read, findings))?;
        self.weigh_until(REGIONS.size as i32, findings);
        self.clear_pile(findings);
        self.phasing.finish(&mut findings.sites);
        if let Some(junctions) = self.junctions.take() {
            junctions.finish(&mut findings.sites).into_iter().for_each(|it| self.shadows.cover(it));
        }
        findings.coverage.settle(thinning);
        findings.breakpoints = self.breakpoints.finish(&findings.coverage);
        findings.doubts = self.shadows.doubts(&findings.coverage);
        Ok(())
    }

    #[inline(always)]
    fn add(&mut self, read: Kept, findings: &mut Findings) -> Result<()> {
        if self.is_near_mitochondrion && !self.cross_borders(read.span.start, findings) {
            return Ok(());
        }
        let complete = (read.span.start - PADDING).min(REGIONS.size as i32);
        if self.pile.bytes() > PILE_BYTES && complete > self.done + 4 * PADDING {
            self.weigh_until(complete, findings);
            self.pile.drop_before(complete - PADDING);
        }
        let within = |it: &Range<i32>| it.start.max(read.span.start)..it.end.min(read.span.end);
        if let Some(span) = findings.arrays.iter().map(within).find(|it| !it.is_empty()) {
            findings.coverage.add(span, false, 1);
            return Ok(());
        }
        findings.coverage.add(read.span.clone(), read.label.is_sure(), 1);
        if let Some(read) = self.pile.add(read)?.cloned() {
            for (start, gap) in self.pile.gaps(&read) {
                findings.coverage.add(start..start + i32::from(gap.deleted), read.sure, -1);
            }
        }
        Ok(())
    }

    /// The mitochondrion is weighed by itself, since its reference runs on round its origin. This ends the
    /// batch at each of its borders up to `position`, and says whether a read that starts there is wanted.
    fn cross_borders(&mut self, position: i32, findings: &mut Findings) -> bool {
        let Range { start, end } = findings.mitochondrion_from(self.origin);
        for border in [start, end].into_iter().filter(|&it| it <= position) {
            if border >= REGIONS.size as i32 {
                return false;
            }
            if border > self.done {
                self.weigh_until(border, findings);
            }
            if self.pile.reads.first().is_some_and(|first| first.span.start < border) {
                self.clear_pile(findings);
            }
        }
        true
    }

    fn clear_pile(&mut self, findings: &mut Findings) {
        self.pile.clear();
        findings.contested.extend(std::mem::take(&mut self.trail).contested());
    }

    fn weigh_until(&mut self, end: i32, findings: &mut Findings) {
        let span = std::mem::replace(&mut self.done, end)..end;
        if self.pile.reads.is_empty() {
            return;
        }
        self.pile.settle(self.genome, self.origin);
        // The sites just beyond the region are weighed for their phase alone.
        let mut sites = span.start..end + if end == REGIONS.size as i32 { PADDING } else { 0 };
        let mitochondrion = findings.mitochondrion_from(self.origin);
        if mitochondrion.contains(&self.pile.reads[0].span.start) {
            self.pile.reference.wrap(self.genome, self.origin, mitochondrion.clone());
            sites = sites.start.max(mitochondrion.start)..sites.end.min(mitochondrion.end);
        } else {
            let place = (self.genome, self.origin);
            let doubts =
                self.pile.drop_foreign_reads(place, &span, &mut self.trail, |pile, read, reads| {
                    findings.coverage.add(read.span.clone(), read.sure, reads);
                    for (start, gap) in pile.gaps(read) {
                        findings.coverage.add(
                            start..start + i32::from(gap.deleted),
                            read.sure,
                            -reads,
                        );
                    }
                });
            doubts.into_iter().for_each(|it| self.shadows.cover(it));
        }
        self.columns.load(&self.pile);
        let indels = Indel::all(&self.pile);
        let model = self.training.learn(&mut self.pile, span.clone(), &self.columns, &indels);
        // Each read casts its shadow in one batch, even if it starts outside the region.
        let is_new = |start| {
            (span.start == 0 || span.start <= start) && (start < end || end == REGIONS.size as i32)
        };
        let batch = Batch {
            pile: &self.pile,
            columns: &self.columns,
            indels,
            model,
            span: sites,
            mitochondrion,
        };
        let explained = batch.weigh(&mut Results { findings, phasing: &mut self.phasing });
        for (index, read) in
            self.pile.reads.iter().enumerate().filter(|(_, it)| is_new(it.span.start))
        {
            if !shadows::fits_well(&self.pile, read) {
                self.shadows.cast(&self.pile, read, explained[index]);
                self.breakpoints.add(&self.pile, read, explained[index]);
            }
            if let Some(junctions) = &mut self.junctions {
                junctions.add(&self.pile, read);
            }
        }
    }
}

const PADDING: i32 = REGIONS.padding as i32;

/// A deep region is weighed in batches of about this size. It is fixed, so that the batches depend
/// on the reads alone.
const PILE_BYTES: usize = 640 << 10;

/// The decibels that make a column worth weighing. Strays still count towards the genotype where
/// other samples have proved a variant.
const PLAUSIBLE: i32 = 10;

/// A stretch of a region, with all that is needed to weigh it.
struct Batch<'a> {
    pile: &'a Pile,
    columns: &'a Columns,
    indels: Vec<Indel>,
    model: ErrorModel,
    span: Range<i32>,
    mitochondrion: Range<i32>,
}

/// Where a batch's results go.
struct Results<'a> {
    findings: &'a mut Findings,
    phasing: &'a mut Phasing,
}

impl Results<'_> {
    fn add_site(&mut self, (site, sightings): (Site, Vec<Sighting>), pile: &Pile) {
        self.phasing.add(self.findings.sites.len(), &site, &sightings, pile);
        self.findings.sites.push(site);
    }
}

impl Batch<'_> {
    /// Also says of each read whether it fits a haplotype with a gap, which explains any clip.
    fn weigh(&self, results: &mut Results) -> Vec<bool> {
        let mut explained = vec![false; self.pile.reads.len()];
        let snps = self.plausible_snps();
        let mut done = self.span.start;
        let slippage = &self.model.slippage;
        for window in windows::find(self.pile, &self.indels, &snps, slippage, &self.mitochondrion) {
            let own = window.span.start.max(done)..window.span.end.min(self.span.end);
            if !own.is_empty() {
                self.weigh_columns(done..own.start, &snps, results);
                let verdict = window.weigh(self.pile, &self.model);
                verdict.explained.iter().for_each(|&read| explained[read] = true);
                self.report(verdict, own.clone(), results);
                done = own.end;
            }
        }
        self.weigh_columns(done..self.span.end, &snps, results);
        explained
    }

    fn plausible_snps(&self) -> Vec<Event> {
        let mut snps = Vec::new();
        for column in self.columns.within(self.span.start - PADDING..self.span.end + PADDING) {
            let position = column.position();
            for base in column.bases() {
                if column.strength(base, self.pile, &self.model.calibration) >= PLAUSIBLE
                    || (self.mitochondrion.contains(&position)
                        && column.is_notable(base, self.pile))
                {
                    snps.push(Event { position, allele: Allele::Base(base) });
                }
            }
        }
        snps
    }

    /// Weighs a stretch that lies in no window.
    fn weigh_columns(&self, span: Range<i32>, snps: &[Event], results: &mut Results) {
        let mut snps = &snps[snps.partition_point(|snp| snp.position < span.start)..];
        for column in self.columns.within(span.clone()) {
            let here = snps.iter().take_while(|snp| snp.position == column.position()).count();
            snps = &snps[here..];
            match here {
                0 => self.add_strays(column, &[], results.findings),
                _ => {
                    let (mut site, sightings) =
                        snp::weigh(self.pile, column.position(), &self.model.calibration);
                    if self.mitochondrion.contains(&column.position()) {
                        site = site.favouring_commonest_allele();
                    }
                    results.add_site((site, sightings), self.pile);
                }
            }
        }
        let first = self.indels.partition_point(|indel| indel.event.position < span.start);
        for indel in self.indels[first..].iter().take_while(|indel| indel.event.position < span.end)
        {
            results.findings.stray_gaps.push(StrayGap {
                offset: indel.event.position as u32,
                change: indel.event.change(),
                reads: indel.reads,
                quality: if indel.sure_reads > 0 { indel.quality(&self.model.slippage) } else { 2 },
            });
        }
    }

    /// Reports the part of a window that is `own`.
    fn report(&self, verdict: Verdict, own: Range<i32>, results: &mut Results) {
        let Verdict { sites, realigned, .. } = verdict;
        for column in self.columns.within(own.clone()) {
            let place = (column.position() as u32, Kind::Snp);
            if !sites.iter().any(|(site, _)| (site.offset, site.kind) == place) {
                self.add_strays(column, &realigned, results.findings);
            }
        }
        for (site, sightings) in sites {
            self.uncover_deleted_bases(&site, &sightings, &own, results.findings);
            if own.contains(&(site.offset as i32)) {
                results.add_site((site, sightings), self.pile);
            }
        }
    }

    /// A read that ends just past a deletion is aligned into it, without a gap. Its depth there would
    /// pass for the reference's allele wherever another sample has a variant.
    fn uncover_deleted_bases(
        &self,
        site: &Site,
        sightings: &[Sighting],
        own: &Range<i32>,
        findings: &mut Findings,
    ) {
        let (first, genotype) = (site.offset as i32 + 1, site.likeliest().unwrap_or_default());
        for sighting in sightings.iter().filter(|it| genotype.contains(&it.allele)) {
            let (read, length) =
                (&self.pile.reads[sighting.read], site.alleles[sighting.allele].0.deleted());
            let start = first.max(read.span.start).max(own.start);
            let end = (first + length as i32).min(read.span.end).min(own.end);
            if start < end && self.pile.gaps(read).all(|(_, gap)| gap.deleted == 0) {
                findings.coverage.add(start..end, read.sure, -1);
            }
        }
    }

    #[inline]
    fn add_strays(&self, column: Column, realigned: &[usize], findings: &mut Findings) {
        for mismatch in column.0.iter().filter(|it| realigned.binary_search(&it.read()).is_err()) {
            findings.strays.push(Stray {
                offset: mismatch.position() as u32,
                base: mismatch.call().base(),
                quality: mismatch.quality(self.pile, &self.model.calibration),
            });
        }
    }
}
