//! The records of one stretch of the genome, compressed apart from all others.

use std::{iter::Peekable, ops::Range};

use anyhow::Result;
use logstep_align::Simd;
use rustc_hash::FxHashMap;

use super::{
    Subject,
    block::{self, Block, Lines, grade},
    confidence::{Confidence, Confidences},
    record::Record,
};
use crate::{
    evidence::{Depth, Evidence, Site, Stray, Thinning, are_unanimous},
    grid::{self, WINDOW},
    lanes::{self, LANES},
    study::{Inheritance, Ploidy},
    vcf::{Tiles, Writer},
};

pub struct Records<'a> {
    subject: Subject<'a>,
    out: Writer<Vec<u8>>,
    /// What is left of the positions that the file covers, in spans of one contig and one written ploidy.
    stretches: Peekable<Box<dyn Iterator<Item = (Range<u64>, Ploidy)> + 'a>>,
    /// All positions before this one are in a record or in `block`.
    done: u64,
    end: u64,
    block: Option<Block>,
    lines: Lines<'a>,
    /// Of the last window.
    confidences: Box<Confidences>,
    thinning: Thinning,
    /// By the depth and the stray's quality. Those are few, and such positions are many.
    with_one_stray: FxHashMap<(Depth, u8), Confidence>,
}

impl<'a> Records<'a> {
    /// Those of the positions `span`.
    pub fn new(subject: Subject<'a>, span: Range<u64>) -> Self {
        let Subject { sample, study, genome, .. } = subject;
        let stretches = study.stretches(genome, span.clone());
        let stretches =
            stretches.map(move |(span, it)| (span, subject.written(it.ploidy(sample.sex))));
        let stretches: Box<dyn Iterator<Item = _>> =
            Box::new(stretches.filter(|&(_, ploidy)| ploidy != Ploidy::Absent));
        let (out, stretches) = (Writer::new(Vec::new()), stretches.peekable());
        let (block, thinning, with_one_stray) = Default::default();
        let (lines, confidences) = (Lines::new(genome), Confidences::new());
        Self {
            subject,
            out,
            stretches,
            done: span.start,
            end: span.end,
            block,
            lines,
            confidences,
            thinning,
            with_one_stray,
        }
    }

    /// Takes the windows that have reads, in order.
    pub fn add(&mut self, window: u32, evidence: &Evidence) -> Result<()> {
        let origin = grid::window_start(window);
        self.add_bare(origin)?;
        Simd::detect().run(
            #[inline(always)]
            || self.confidences.load(evidence),
        );
        self.thinning.clone_from(&evidence.thinning);
        self.allow_for_doubts(origin, evidence);
        self.allow_for_strays(origin, evidence);
        if evidence.is_in_array {
            self.confidences.against = [[0; WINDOW]; 2];
        }
        evidence.contested.iter().for_each(|span| self.confidences.disown(span));
        for sites in evidence.sites.chunk_by(|a, b| a.offset == b.offset) {
            self.add_sites(origin, sites, evidence)?;
        }
        self.add_blocks(origin, origin + WINDOW as u64)
    }

    /// Gives whole BGZF blocks, and where the records lie in them.
    pub fn finish(mut self) -> Result<(Vec<u8>, Tiles)> {
        self.add_bare(self.end)?;
        self.end_block()?;
        self.out.finish()
    }

    fn allow_for_doubts(&mut self, origin: u64, evidence: &Evidence) {
        let mitochondrion = self.subject.study.karyotype.mitochondrion();
        for borders in evidence.doubt_borders.chunks(2) {
            for offset in borders[0]..borders.get(1).copied().unwrap_or(WINDOW as u32) {
                self.confidences
                    .doubt(offset as usize, mitochondrion.contains(&(origin + u64::from(offset))));
            }
        }
        evidence.doubt_borders.iter().for_each(|&offset| self.weigh_anew(origin, offset, evidence));
    }

    fn allow_for_strays(&mut self, origin: u64, evidence: &Evidence) {
        for strays in evidence.strays.chunk_by(|a, b| a.offset == b.offset) {
            let Stray { offset, quality, .. } = strays[0];
            if strays.len() > 1 || evidence.is_doubtful(offset) {
                self.weigh_anew(origin, offset, evidence);
            } else if evidence.sites.iter().all(|site| site.offset != offset) {
                let known = self.with_one_stray.entry((evidence.depths.at(offset), quality));
                let confidence = *known.or_insert_with(|| Confidence::at(evidence, offset));
                self.confidences.set(offset as usize, confidence);
            }
        }
    }

    /// Works out the confidence of a position where some read differs from the reference, or where doubt starts or ends.
    fn weigh_anew(&mut self, origin: u64, offset: u32, evidence: &Evidence) {
        let Subject { sample, study, .. } = self.subject;
        let inheritance = study.karyotype.at(origin + u64::from(offset));
        let ploidy = self.subject.written(inheritance.ploidy(sample.sex));
        // Mixed reads fit no haploid genotype, however far they favour the reference's over another.
        let is_mixed = |site: &Site| site.mixed_reads().is_some();
        let may_differ = (inheritance == Inheritance::Mitochondrial
            && evidence.is_doubtful(offset))
            || (ploidy == Ploidy::Haploid && evidence.sites_at(offset).iter().any(is_mixed));
        let confidence = Confidence::at(evidence, offset).allowing_for_mixture(may_differ);
        self.confidences.set(offset as usize, confidence);
    }

    /// Takes those of one position. If they make a record, it writes that and the blocks before it.
    fn add_sites(&mut self, origin: u64, sites: &[Site], evidence: &Evidence) -> Result<()> {
        let position = origin + u64::from(sites[0].offset);
        let Subject { sample, study, genome, .. } = self.subject;
        let inheritance = study.karyotype.at(position);
        let ploidy = inheritance.ploidy(sample.sex);
        let is_mitochondrial = inheritance == Inheritance::Mitochondrial;
        let contested = evidence.contested.iter().find(|it| it.contains(&sites[0].offset));
        let record_of = |is_withheld: bool| {
            let present = sites.iter().filter(|_| ploidy != Ploidy::Absent);
            let present = present
                .filter(|it| is_withheld || contested.is_none() || are_unanimous(&it.alleles));
            let records =
                present.filter_map(|it| Record::of(it, ploidy, is_mitochondrial, is_withheld));
            records.reduce(Record::merge)
        };
        let is_a_target = || study.targeted(position..position + 1) > 0;
        let claimed = record_of(false)
            .filter(|it| is_a_target() || study.targeted(it.locus(genome, position).extent()) > 0);
        let withheld =
            contested.filter(|_| claimed.is_none() && self.done <= position && is_a_target());
        let Some(record) = claimed.or_else(|| withheld.and_then(|_| record_of(true))) else {
            if contested.is_none() {
                self.weigh_anew(origin, sites[0].offset, evidence);
            }
            return Ok(());
        };
        self.add_blocks(origin, position)?;
        self.end_block()?;
        let full_depth = self.thinning.undo(sites[0].offset, record.depth).round() as u32;
        let ploidy = self.subject.written(ploidy);
        if let Some(Range { start, end }) = withheld {
            let stretch = origin + u64::from(*start)..origin + u64::from(*end);
            self.done = position + 1;
            return Ok(record.withhold(
                (position, stretch),
                ploidy,
                full_depth,
                genome,
                &mut self.out,
            )?);
        }
        let end = record.write(position, ploidy, full_depth, genome, &mut self.out)?;
        // As in GATK, no block starts within a deletion.
        self.done = self.done.max(end);
        Ok(())
    }

    /// Puts the positions that are not done, up to `end`, into blocks. They have no reads.
    fn add_bare(&mut self, end: u64) -> Result<()> {
        while let Some((span, ploidy)) = self.next_span(end)? {
            let (least, bases, dropped_bases) = Default::default();
            self.add_block(Block { span, ploidy, least, bases, dropped_bases })?;
        }
        Ok(())
    }

    /// The same for positions in the last window, which starts at `origin`.
    fn add_blocks(&mut self, origin: u64, end: u64) -> Result<()> {
        while let Some((span, ploidy)) = self.next_span(end)? {
            let offsets = (span.start - origin) as usize..(span.end - origin) as usize;
            Simd::detect().run(
                #[inline(always)]
                || self.cut_into_blocks(origin, offsets, ploidy),
            )?;
        }
        Ok(())
    }

    #[inline(always)]
    fn cut_into_blocks(
        &mut self,
        origin: u64,
        offsets: Range<usize>,
        ploidy: Ploidy,
    ) -> Result<()> {
        // No position has the band that follows the last.
        let (mut bands, end) = ([u8::MAX; WINDOW + LANES], offsets.end.min(WINDOW));
        for (offset, own) in (offsets.start..end).zip(&mut bands[offsets.start..]) {
            *own = grade(self.confidences.get(offset), ploidy);
        }
        let borders = self.subject.bands;
        for own in &mut bands[offsets.start..end] {
            *own = borders.of_grade(*own);
        }
        let mut from = offsets.start;
        for first in offsets.clone().step_by(LANES) {
            let (own, next) = (lanes::padded(&bands, first), lanes::padded(&bands, first + 1));
            let mut lasts = lanes::mask(|lane| own[lane] != next[lane]);
            while let Some(lane) = lanes::pop_lowest(&mut lasts) {
                let to = first + lane + 1;
                let (least, bases) = self.confidences.summarise(from..to);
                let span = origin + from as u64..origin + to as u64;
                let dropped_bases =
                    if self.thinning.is_empty() { 0 } else { self.dropped_bases(from..to) };
                let block = Block { span, ploidy, least, bases: bases.into(), dropped_bases };
                // Only the outer blocks may run on beyond these offsets.
                if from > offsets.start && to < end {
                    self.lines.write(&block, &mut self.out)?;
                } else {
                    self.add_block(block)?;
                    if to < end {
                        self.end_block()?;
                    }
                }
                from = to;
            }
        }
        Ok(())
    }

    /// Those that thinning has taken from some offsets of the last window.
    #[cold]
    fn dropped_bases(&self, offsets: Range<usize>) -> u64 {
        let runs = self.thinning.runs(offsets.start as u32..offsets.end as u32);
        let dropped = runs.map(|(run, factor)| {
            let (_, kept) = self.confidences.summarise(run.start as usize..run.end as usize);
            (f64::from(kept) * (factor - 1.0)).round() as u64
        });
        dropped.sum()
    }

    /// Takes the next positions before `end` that lie in one stretch and fit in a block. They count as done.
    fn next_span(&mut self, end: u64) -> Result<Option<(Range<u64>, Ploidy)>> {
        while self.stretches.next_if(|(span, _)| span.end <= self.done).is_some() {}
        let Some((stretch, ploidy)) = self.stretches.peek().cloned() else { return Ok(None) };
        let start = stretch.start.max(self.done);
        let span = start..stretch.end.min(end).min(start + block::LONGEST);
        if span.is_empty() {
            return Ok(None);
        }
        if span.start == stretch.start {
            self.end_block()?;
        }
        self.done = span.end;
        Ok(Some((span, ploidy)))
    }

    fn add_block(&mut self, block: Block) -> Result<()> {
        if !self.block.as_mut().is_some_and(|open| open.extend(&block, self.subject.bands)) {
            self.end_block()?;
            self.block = Some(block);
        }
        Ok(())
    }

    fn end_block(&mut self) -> Result<()> {
        Ok(self.block.take().map_or(Ok(()), |block| self.lines.write(&block, &mut self.out))?)
    }
}
