//! How often two human chromosomes differ by a given allele, before any read is seen.
//!
//! The figures are round ones from population genetics. They decide only between weakly supported
//! alternatives, so they need be right only to within a few times.

use crate::{allele::Allele, repeat::Repeat};

/// The odds against `allele` in decibels, given the reference from its site on.
pub fn decibels(allele: &Allele, reference: &[u8]) -> f64 {
    let (&site, after) = reference.split_first().unwrap_or((&b'N', &[]));
    match *allele {
        Allele::Reference => 0.0,
        // One base in a thousand differs, and two differences in three are transitions.
        Allele::Base(base) if matches!(&[site, base], b"AG" | b"GA" | b"CT" | b"TC") => 32.0,
        Allele::Base(_) => 38.0,
        Allele::Deletion(_) | Allele::Insertion(_) => {
            let repeat = Repeat::of(allele, after);
            let length = allele.deleted() + allele.inserted().len();
            let copies = repeat.unit <= Repeat::LONGEST_UNIT && repeat.tract > repeat.unit;
            of_repeat(repeat, if copies { length / repeat.unit } else { length })
        }
    }
}

/// The odds in decibels against `repeat`'s being longer or shorter by so many steps.
pub fn of_repeat(repeat @ Repeat { unit, tract }: Repeat, steps: usize) -> f64 {
    // Each further base makes a repeat more mutable, until about a third of all chromosomes differ.
    let relief = match unit {
        1 => 4.3 * tract.saturating_sub(2) as f64,
        2..=Repeat::LONGEST_UNIT => 2.1 * tract.saturating_sub(unit) as f64,
        _ => 0.0,
    };
    // In a tandem repeat, many small steps add up.
    let for_distance = if repeat.is_tandem() { 6.0 } else { 12.0 };
    (46.0 - relief).max(11.0) + for_distance * libm::log10(steps.max(1) as f64)
}

/// The odds in decibels against one length of a repeat, given that another is found there too.
pub fn from_allele(known: &Allele, allele: &Allele, reference: &[u8]) -> Option<f64> {
    let after = reference.get(1..)?;
    let [ours, theirs] = [allele, known].map(|allele| Repeat::of(allele, after));
    let is_related = known.change() != 0 && allele.change() != 0 && ours == theirs;
    is_related.then(|| {
        let repeat =
            Repeat { tract: ours.tract.saturating_add_signed(known.change() as isize), ..ours };
        let steps = allele.change().abs_diff(known.change()) as usize / repeat.unit;
        of_repeat(repeat, steps) - KNOWN_TO_VARY
    })
}

/// A repeat that is known to vary is more mutable than most of its length, by so many decibels.
const KNOWN_TO_VARY: f64 = 3.0;
