//! The cheap path: mismatches by column, and the weighing of a column that stands alone.

use std::ops::Range;

use crate::{
    allele::{self, Allele, BASES, Kind},
    errors::Calibration,
    evidence::{Sighting, Site, Support, Weight, heteroplasmy},
    lanes::pop_lowest,
    pile::Pile,
    read::packed::{Call, POOR_QUALITY},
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

/// So many matching reads outweigh a mismatch of any quality. Most columns are settled by that alone.
const OUTVOTING: u32 = 20;

impl Columns {
    pub fn load(&mut self, pile: &Pile) {
        self.0.clear();
        for (index, read) in (0..).zip(&pile.reads) {
            for (position, call) in pile.mismatches(read) {
                self.0.push(Mismatch(i64::from(position) << 32 | index << 8 | i64::from(call.0)));
            }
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
    #[inline]
    pub fn position(self) -> i32 {
        (self.0 >> 32) as i32
    }

    #[inline]
    pub fn read(self) -> usize {
        (self.0 as u32 >> 8) as usize
    }

    #[inline]
    pub fn call(self) -> Call {
        Call(self.0 as u8)
    }

    /// How far it is believed, as a Phred score.
    #[inline]
    pub fn quality(self, pile: &Pile, calibration: &Calibration) -> u8 {
        pile.belief(&pile.reads[self.read()], self.position(), self.call().quality(), calibration)
    }
}

impl Column<'_> {
    #[inline]
    pub fn position(self) -> i32 {
        self.0[0].position()
    }

    /// Whether so many reads show `base` that it is [notable](heteroplasmy) on the mitochondrion. Poor
    /// bases count for half, since some motifs give them in a few percent of all reads.
    pub fn is_notable(self, base: u8, pile: &Pile) -> bool {
        let calls = self.0.iter().map(|it| it.call()).filter(|call| call.base() == base);
        let halves: u32 = calls.map(|call| 1 + u32::from(call.quality() >= POOR_QUALITY)).sum();
        heteroplasmy::is_notable(halves / 2, pile.depth(self.position()))
    }

    /// Those of [`BASES`] that some read shows.
    #[inline]
    pub fn bases(self) -> impl Iterator<Item = u8> {
        let mut codes = self.0.iter().fold(0, |all, it| all | 1 << allele::code(it.call().base()));
        std::iter::from_fn(move || pop_lowest(&mut codes).map(|code| BASES[code]))
    }

    /// About how many decibels speak for the sample's having one of its [`bases`](Self::bases), if any do.
    #[inline(always)]
    pub fn strength(self, base: u8, pile: &Pile, calibration: &Calibration) -> i32 {
        let matching = pile.depth(self.position()).saturating_sub(self.0.len() as u32);
        if matching >= OUTVOTING * self.0.len() as u32 {
            return 0;
        }
        let mut weight = Weight::default();
        for mismatch in self.0.iter().filter(|it| it.call().base() == base) {
            weight += Weight::of(1, mismatch.quality(pile, calibration));
        }
        weight.advantage_over(Weight::of(matching, u8::MAX))
    }
}

/// Weighs the reads at `position` one by one.
pub fn weigh(pile: &Pile, position: i32, calibration: &Calibration) -> (Site, Vec<Sighting>) {
    // The reference, and then the four bases.
    let mut alleles = [(Support::default(), Weight::default()); 5];
    let mut sightings = Vec::with_capacity(pile.depth(position) as usize);
    for (index, read) in pile.over(position..position + 1) {
        let Some((base, quality)) = pile.base_at(read, position) else { continue };
        let allele = base.map_or(0, |base| 1 + usize::from(allele::code(base)));
        let quality = pile.belief(read, position, quality, calibration);
        let (support, weight) = &mut alleles[allele];
        support.add_read(read.is_reverse_at(position), read.mapping_quality);
        *weight += Weight::of(1, quality);
        sightings.push(Sighting { read: index, allele, quality });
    }
    let is_listed = |&allele: &usize| allele == 0 || alleles[allele].0.reads > 0;
    for sighting in &mut sightings {
        sighting.allele = (0..sighting.allele).filter(is_listed).count();
    }
    let listed = (0..alleles.len()).filter(is_listed).map(|index| {
        let allele = index.checked_sub(1).map_or(Allele::Reference, |it| Allele::Base(BASES[it]));
        (allele, alleles[index].0, alleles[index].1)
    });
    let mut site = Site::from_weights(position as u32, Kind::Snp, listed);
    site.allow_for_strand_artefacts();
    site.allow_for_imbalance();
    (site, sightings)
}
