//! A SNP in a long repeat may be the first base of the repeat's flank, come early.
//!
//! Where a chromosome has lost some units, few reads cross all that is left. Those that end just beyond it are
//! aligned with one mismatch, which is cheaper than a long gap. They all agree, and may be all the reads that tell.

use super::Event;
use crate::{allele::Allele, pile::Reference, repeat::Repeat};

/// A shorter repeat is crossed by enough reads, which show the gap.
const SHORTEST_TRACT: i32 = 40;
const LONGEST_TRACT: i32 = 150;

/// The deletions of whole units that would give the reads of a `snp` that base.
pub fn rivals(snp: &Event, reference: &Reference) -> impl Iterator<Item = Event> {
    let (position, at) = (snp.position, |position| reference.at(position));
    // The steps to the first base that breaks the period.
    let to_flank = move |unit: i32, direction: i32| {
        let repeats =
            |step: i32| at(position + direction * step) == at(position + direction * (step - unit));
        (1..LONGEST_TRACT).find(|&step| !repeats(step))
    };
    let tract = (1..=Repeat::LONGEST_UNIT as i32).find_map(|unit| {
        let [left, right] = [to_flank(unit, -1)?, to_flank(unit, 1)?];
        (left + right > SHORTEST_TRACT).then_some((unit, [-left, right]))
    });
    tract.into_iter().flat_map(move |(unit, flanks)| {
        let fits = move |&by: &i32| by % unit == 0 && snp.allele == Allele::Base(at(position + by));
        flanks.into_iter().filter(fits).filter_map(move |by| {
            let allele = Allele::Deletion(by.unsigned_abs());
            Event { position: position + by.min(0) - i32::from(by > 0), allele }
                .left_aligned(reference)
        })
    })
}
