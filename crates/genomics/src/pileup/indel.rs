//! Weighs the reads at each gap that any of them has.
//!
//! An aligner opens no gap near a read's end: it clips the end, or lets it mismatch. So a read with
//! no gap speaks for the reference only if it crosses the indel's whole repeat with room to spare,
//! and the mismatches of one that ends there are not SNPs.

use std::ops::Range;

use logstep_align::Genome;

use super::{Gap, Pileup, REGION, Read};
use crate::{
    allele::{Allele, Kind},
    evidence::{Findings, Site, Support, Weight},
};

pub fn weigh(pileup: &mut Pileup, genome: &Genome, origin: u64, findings: &mut Findings) {
    let mut gaps: Vec<&Gap> = pileup.gaps.iter().collect();
    gaps.sort_unstable();
    gaps.dedup();

    let (mut after, mut artefacts) = (Vec::new(), Vec::new());
    for gaps in gaps.chunk_by(|a, b| a.anchor == b.anchor) {
        let next = origin.wrapping_add_signed(i64::from(gaps[0].anchor) + 1);
        genome.fetch(next..genome.size().min(next + LONGEST_REPEAT), &mut after);
        let locus = Locus::new(gaps, &after);
        let (reference, alternates) = locus.weigh(pileup);
        if alternates.iter().any(|support| support.advantage_over(reference) >= BELIEVED) {
            artefacts.extend(locus.artefacts(pileup));
        }
        // One beyond the border is the next region's to report.
        if REGION.contains(&locus.anchor) {
            let alleles = gaps.iter().map(|gap| gap.allele.clone()).zip(alternates);
            let alleles = [(Allele::Reference, reference)].into_iter().chain(alleles);
            let counted = |reads| Support { reads, ..Support::default() };
            let alleles = alleles.map(|(allele, weight)| (allele, counted(weight.reads), weight));
            findings.sites.push(Site::from_weights(locus.anchor as u32, Kind::Indel, alleles));
        }
    }
    for (index, sure) in artefacts {
        let mismatch = &mut pileup.mismatches[index];
        if !std::mem::replace(&mut mismatch.masked, true) {
            findings.coverage.add(mismatch.offset..mismatch.offset + 1, sure, -1);
        }
    }
}

const LONGEST_REPEAT: u64 = 256;

/// The advantage, in decibels, at which an indel explains the mismatches near it.
const BELIEVED: i32 = 20;

/// A read that ends this near an indel may have it and no gap.
const TAIL: i32 = 15;

/// The bases that a read needs on both sides of the repeat to show that it has no gap.
const FLANK: i32 = 3;

/// The gaps at one anchor.
struct Locus<'a> {
    gaps: &'a [&'a Gap],
    anchor: i32,
    /// The first position past every allele's repeat.
    end: i32,
    /// How seldom a polymerase slips here, as a Phred score.
    quality: u8,
}

impl<'a> Locus<'a> {
    fn new(gaps: &'a [&'a Gap], after: &[u8]) -> Self {
        let (anchor, mut reach, mut repeat) = (gaps[0].anchor, 0, 0);
        for Gap { allele, .. } in gaps {
            let slack = allele.slack(after);
            reach = reach.max(slack + allele.deleted());
            // A run of one base slips about as often as any other repeat of twice its length.
            let one_base = after[..slack].iter().all(|&base| base == after[0]);
            repeat = repeat.max(if one_base { slack } else { slack / 2 });
        }
        let quality = 45usize.saturating_sub(repeat * 5 / 2).max(10) as u8;
        Self { gaps, anchor, end: anchor + 1 + reach as i32, quality }
    }

    fn weigh(&self, pileup: &Pileup) -> (Weight, Vec<Weight>) {
        let (mut reference, mut elsewhere) = (Weight::default(), Weight::default());
        let mut alternates = vec![Weight::default(); self.gaps.len()];
        let near = self.anchor - TAIL..self.end + TAIL;
        for read in pileup.over(self.anchor..self.anchor + 1) {
            let quality = self.quality.min(read.mapping_quality);
            if let Some(index) = self.gap_of(pileup, read) {
                alternates[index] += Weight::of(1, quality);
            } else if let Some(clarity) = self.clarity(pileup, read) {
                let has_another = pileup.gaps(read).iter().any(|gap| near.contains(&gap.anchor));
                let side = if has_another { &mut elsewhere } else { &mut reference };
                *side += Weight::of(1, quality.min(clarity));
            }
        }
        // An error beside an indel can move its gap. A few such reads do not speak against it.
        if 2 * elsewhere.reads > alternates.iter().map(|support| support.reads).sum() {
            reference += elsewhere;
        }
        (reference, alternates)
    }

    fn gap_of(&self, pileup: &Pileup, read: &Read) -> Option<usize> {
        self.gaps.iter().position(|gap| pileup.gaps(read).contains(gap))
    }

    /// How clearly a read without the gap shows the reference, as a Phred score, if it does at all.
    fn clarity(&self, pileup: &Pileup, read: &Read) -> Option<u8> {
        let flank = (self.anchor + 1 - read.span.start).min(read.span.end - self.end);

        let ragged = self.ragged_ends(pileup, read).next().is_some();
        (flank >= FLANK && !ragged).then(|| (3 * flank).min(60) as u8)
    }

    /// The mismatches of reads that end here without the gap, each with whether its read is sure.
    fn artefacts(&self, pileup: &Pileup) -> impl Iterator<Item = (usize, bool)> {
        let reads = pileup.over(self.anchor..self.end + 1);
        let gapless = reads.filter(|read| self.gap_of(pileup, read).is_none());
        gapless.flat_map(|read| self.ragged_ends(pileup, read).map(|index| (index, read.sure)))
    }

    /// The mismatches between the indel and an end of `read` that is near it.
    fn ragged_ends(&self, pileup: &Pileup, read: &Read) -> impl Iterator<Item = usize> {
        let Range { start, end } = read.span;
        let (left, right) = (start > self.anchor - TAIL, end < self.end + TAIL);
        super::widen(&read.mismatches).filter(move |&index| {
            let offset = pileup.mismatches[index].offset;
            (left && offset < self.end) || (right && offset > self.anchor)
        })
    }
}
