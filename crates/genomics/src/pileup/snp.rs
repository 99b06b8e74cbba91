//! The cheap path: mismatches by column, and the weighing of a column that stands alone.

use std::ops::Range;

use crate::{
    allele::{self, Allele, BASES, Kind},
    errors::Calibration,
    evidence::{Site, Support, Weight},
    pile::{Pile, Read},
    read::packed::Call,
};

/// A pile's mismatches by position.
#[derive(Default)]
pub struct Columns(Vec<Mismatch>);

/// The mismatches at one position.
#[derive(Clone, Copy)]
pub struct Column<'a>(pub &'a [Mismatch]);

/// A position, a call and a read's index in one number, since those sort much faster than structs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mismatch(i64);

impl Columns {
    pub fn load(&mut self, pile: &Pile) {
        self.0.clear();
        for (index, read) in (0..).zip(&pile.reads) {
            self.0.extend(pile.mismatches(read).map(|(position, call)| {
                Mismatch(i64::from(position) << 32 | index << 8 | i64::from(call.0))
            }));
        }
        self.0.sort_unstable();
    }

    pub fn within(&self, span: Range<i32>) -> impl Iterator<Item = Column<'_>> {
        let index = |position| self.0.partition_point(|it| it.position() < position);
        let mismatches = &self.0[index(span.start)..index(span.end)];
        mismatches.chunk_by(|a, b| a.position() == b.position()).map(Column)
    }
}

impl Mismatch {
    pub fn position(self) -> i32 {
        (self.0 >> 32) as i32
    }

    pub fn read(self) -> usize {
        (self.0 as u32 >> 8) as usize
    }

    pub fn call(self) -> Call {
        Call(self.0 as u8)
    }

    /// How far it is believed, as a Phred score.
    pub fn quality(self, pile: &Pile, calibration: &Calibration) -> u8 {
        calibration.quality(self.call().quality()).min(pile.reads[self.read()].mapping_quality)
    }
}

impl Column<'_> {
    pub fn position(self) -> i32 {
        self.0[0].position()
    }

    /// For each of [`BASES`], about how many decibels speak for the sample's having it.
    pub fn strengths(self, pile: &Pile, calibration: &Calibration) -> [i32; 4] {
        let mut weights = [Weight::default(); 4];
        for mismatch in self.0 {
            weights[usize::from(allele::code(mismatch.call().base()))] +=
                Weight::of(1, mismatch.quality(pile, calibration));
        }
        let matching = pile.depth(self.position()).saturating_sub(self.0.len() as u32);
        weights.map(|weight| match weight.reads {
            0 => i32::MIN,
            _ => weight.advantage_over(Weight::of(matching, u8::MAX)),
        })
    }
}

/// Weighs the reads at `position` one by one.
pub fn weigh(pile: &Pile, position: i32, calibration: &Calibration) -> Site {
    // For each strand, the four bases and then the reference.
    let mut strands = [[Weight::default(); 5]; 2];
    let mut supports = [Support::default(); 5];
    for (_, read) in pile.over(position..position + 1) {
        let Some((allele, quality)) = shown(pile, read, position) else { continue };
        let (quality, reverse) = (calibration.quality(quality), read.is_reverse_at(position));
        strands[usize::from(reverse)][allele] += Weight::of(1, quality.min(read.mapping_quality));
        supports[allele].add_read(reverse, read.mapping_quality);
    }
    let both = |allele: usize| strands[0][allele] + strands[1][allele];
    let bases = BASES.into_iter().enumerate().map(|(allele, base)| {
        let [forward, reverse] = strands.map(|strand| strand[allele].advantage_over(strand[4]));
        let excess = match forward.min(reverse) {
            weaker @ ..0 => both(allele).advantage_over(both(4)) - (weaker + STRAND_ARTEFACT),
            _ => 0,
        };
        (Allele::Base(base), supports[allele], both(allele).less(excess.max(0) as u32))
    });
    let seen = bases.filter(|(_, support, _)| support.reads > 0);
    let alleles = [(Allele::Reference, supports[4], both(4))].into_iter().chain(seen);
    Site::from_weights(position as u32, Kind::Snp, alleles)
}

/// Some motifs make a sequencer err again and again, in one direction. So where one strand speaks
/// against an allele, the other's word is worth at most this many decibels.
const STRAND_ARTEFACT: i32 = 70;

/// The code of a read's base at `position`, or 4 for the reference's, and its reported quality.
fn shown(pile: &Pile, read: &Read, position: i32) -> Option<(usize, u8)> {
    let mut deletions = pile.gaps(read).map(|(start, gap)| start..start + i32::from(gap.deleted));
    if !read.span.contains(&position) || deletions.any(|span| span.contains(&position)) {
        return None;
    }
    let is_here = |&(at, _): &(i32, Call)| at == position;
    Some(match pile.mismatches(read).find(is_here) {
        Some((_, call)) => (allele::code(call.base()).into(), call.quality()),
        None => {
            (4, pile.poor_matches(read).find(is_here).map_or(read.quality, |it| it.1.quality()))
        }
    })
}
