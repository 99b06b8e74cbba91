//! Sorts a region's mismatches into sites worth weighing and strays.

use super::{Mismatch, Pileup, REGION, Read};
use crate::{
    allele::{self, Allele, BASES, Kind},
    evidence::{Findings, Site, Stray, Support},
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

/// Whether the mismatches could help to prove a variant, against `others` good reads that match.
/// Strays still count towards the genotype where another sample has proved one.
fn is_plausible(mismatches: impl ExactSizeIterator<Item = Stray>, others: u32) -> bool {
    // Lone errors are many, and only one with little against it can matter.
    let needed = if mismatches.len() == 1 { 30 } else { 5 };
    let mut supports = [Support::default(); 4];
    for stray in mismatches {
        supports[usize::from(allele::code(stray.base))] += Support::of(1, stray.quality);
    }
    let reference = Support::of(others, u8::MAX);
    supports.iter().any(|support| support.advantage_over(reference) >= needed)
}

fn weigh_column(pileup: &Pileup, offset: i32) -> Site {
    let (mut reference, mut bases) = (Support::default(), [Support::default(); 4]);
    for read in pileup.over(offset..offset + 1) {
        match pileup.mismatches(read).iter().find(|mismatch| mismatch.offset == offset) {
            Some(Mismatch { masked: true, .. }) => {}
            Some(&Mismatch { base, quality, .. }) => {
                bases[usize::from(allele::code(base))] += Support::of(1, quality);
            }
            None if pileup.gaps(read).iter().any(|gap| gap.deleted().contains(&offset)) => {}
            None => reference += Support::of(1, quality_of_match(pileup, read, offset)),
        }
    }
    let alleles =
        BASES.map(Allele::Base).into_iter().zip(bases).chain([(Allele::Reference, reference)]);
    let alleles = alleles.filter(|(_, support)| support.reads > 0).collect();
    Site { offset: offset as u32, kind: Kind::Snp, alleles, verdict: None }
}

fn quality_of_match(pileup: &Pileup, read: &Read, offset: i32) -> u8 {
    let mut poor = pileup.poor_matches(read);
    let mark = poor.find(|mark| read.span.start + i32::from(mark.offset) == offset);
    mark.map_or(read.quality, |mark| mark.quality.min(read.mapping_quality))
}
