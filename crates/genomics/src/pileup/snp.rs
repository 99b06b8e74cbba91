//! Sorts a region's mismatches into sites worth weighing and strays.

use super::{Mismatch, Pileup, REGION, Read};
use crate::{
    allele::{self, Allele, BASES, Kind},
    evidence::{Findings, Site, Stray, Support, Weight},
};

pub fn weigh(pileup: &Pileup, findings: &mut Findings) {
    let counts = |mismatch: &&Mismatch| !mismatch.masked && REGION.contains(&mismatch.offset);
    // Plain numbers sort much faster than structs.
    let pack =
        |m: &Mismatch| u32::from_be_bytes([0, 0, m.base, m.quality]) | (m.offset as u32) << 16;
    let mut sorted: Vec<u32> = pileup.mismatches.iter().filter(counts).map(pack).collect();
    sorted.sort_unstable();

    for column in sorted.chunk_by(|a, b| a >> 16 == b >> 16) {
        let offset = column[0] >> 16;
        let strays =
            column.iter().map(|&m| Stray { offset, base: (m >> 8) as u8, quality: m as u8 });
        let others = findings.coverage.at(offset as usize).sure.saturating_sub(column.len() as u32);
        if is_plausible(strays.clone(), others) {
            findings.sites.push(weigh_column(pileup, offset as i32));
        } else {
            findings.strays.extend(strays);
        }
    }
}

/// Some motifs make a sequencer err again and again, in one direction. So where one strand speaks
/// against an allele, the other's word is worth at most this many decibels.
const STRAND_ARTEFACT: i32 = 70;

/// Whether the mismatches could help to prove a variant, against `others` good reads that match.
/// Strays still count towards the genotype where another sample has proved one.
fn is_plausible(mismatches: impl ExactSizeIterator<Item = Stray>, others: u32) -> bool {
    // Lone errors are many, and only one with little against it can matter.
    let needed = if mismatches.len() == 1 { 30 } else { 5 };
    let mut supports = [Weight::default(); 4];
    for stray in mismatches {
        supports[usize::from(allele::code(stray.base))] += Weight::of(1, stray.quality);
    }
    let reference = Weight::of(others, u8::MAX);
    supports.iter().any(|support| support.advantage_over(reference) >= needed)
}

fn weigh_column(pileup: &Pileup, offset: i32) -> Site {
    // For each strand, the four bases and then the reference.
    let mut strands = [[Weight::default(); 5]; 2];
    let mut supports = [Support::default(); 5];
    for read in pileup.over(offset..offset + 1) {
        let (allele, quality) = match pileup.mismatches(read).iter().find(|m| m.offset == offset) {
            Some(Mismatch { masked: true, .. }) => continue,
            Some(mismatch) => (allele::code(mismatch.base), mismatch.quality),
            None if pileup.gaps(read).iter().any(|gap| gap.deleted().contains(&offset)) => continue,
            None => (4, quality_of_match(pileup, read, offset)),
        };
        strands[usize::from(read.reverse)][usize::from(allele)] += Weight::of(1, quality);
        supports[usize::from(allele)].add_read(read.reverse, read.mapping_quality);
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
    Site::from_weights(offset as u32, Kind::Snp, alleles)
}

fn quality_of_match(pileup: &Pileup, read: &Read, offset: i32) -> u8 {
    let mut poor = pileup.poor_matches(read);
    let mark = poor.find(|mark| read.span.start + i32::from(mark.offset) == offset);
    mark.map_or(read.quality, |mark| mark.quality.min(read.mapping_quality))
}
