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
    // The four bases and then the reference.
    let mut alleles = [(Support::default(), Weight::default()); 5];
    for (_, read) in pile.over(position..position + 1) {
        let Some((allele, quality)) = shown(pile, read, position) else { continue };
        let (support, weight) = &mut alleles[allele];
        support.add_read(read.is_reverse_at(position), read.mapping_quality);
        *weight += Weight::of(1, calibration.quality(quality).min(read.mapping_quality));
    }
    let seen = BASES.map(Allele::Base).into_iter().zip(alleles).filter(|(_, (it, _))| it.reads > 0);
    let all = [(Allele::Reference, alleles[4])].into_iter().chain(seen);
    let all = all.map(|(allele, (support, weight))| (allele, support, weight));
    let mut site = Site::from_weights(position as u32, Kind::Snp, all);
    site.allow_for_strand_artefacts();
    site.allow_for_imbalance();
    site
}

/// The code of a read's base at `position`, or 4 for the reference's, and its reported quality.
fn shown(pile: &Pile, read: &Read, position: i32) -> Option<(usize, u8)> {
    let mut deletions = pile.gaps(read).map(|(start, gap)| start..start + i32::from(gap.deleted));
    if !read.span.contains(&position) || deletions.any(|span| span.contains(&position)) {
        return None;
    }
    Some(match pile.mismatches(read).find(|it| it.0 == position) {
        Some((_, call)) => (allele::code(call.base()).into(), call.quality()),
        None => {
            let poor = pile.poor_matches(read).find(|it| it.0 == position);
            (4, poor.map_or(read.quality, |(_, quality)| quality))
        }
    })
}
