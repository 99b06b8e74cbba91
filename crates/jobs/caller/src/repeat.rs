//! Tandem repeats, where polymerases slip: in the library, and in people's ancestors.

use std::ops::Range;

use crate::{
    allele::Allele,
    lanes::{self, LANES},
};

/// The repeat of which an indel adds or removes whole units. Most indels' has one unit or none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Repeat {
    /// The length of its unit.
    pub unit: usize,
    /// Its length before the change. Only a read that crosses all of it can show the indel.
    pub tract: usize,
}

impl Repeat {
    /// The longest unit of a short tandem repeat.
    pub const LONGEST_UNIT: usize = 6;

    /// That of a left-aligned indel, given the bases `after` its anchor.
    pub fn of(allele: &Allele, after: &[u8]) -> Self {
        match allele {
            Allele::Insertion(bases) => Self::of_gap(bases, after),
            _ => Self::of_gap(&after[..allele.deleted().min(after.len())], after),
        }
    }

    /// The same, given the bases that come or go.
    pub fn of_gap(gap: &[u8], after: &[u8]) -> Self {
        let is_period = |&unit: &usize| {
            gap.len().is_multiple_of(unit) && gap[unit..] == gap[..gap.len() - unit]
        };
        let unit = (1..gap.len()).find(is_period).unwrap_or(gap.len());
        let tract = after.iter().zip(gap.iter().cycle()).take_while(|(a, b)| a == b).count();
        Self { unit: unit.max(1), tract }
    }

    /// Whether it is a short tandem repeat that is long enough to slip more than other sequence.
    pub fn is_tandem(self) -> bool {
        self.unit <= Self::LONGEST_UNIT && self.tract >= shortest_tract(self.unit)
    }

    /// Hands `found` each repeat that [is tandem](Self::is_tandem), with the index of its start.
    pub fn scan(bases: &[u8], mut found: impl FnMut(usize, Self)) {
        for unit in 1..=Self::LONGEST_UNIT {
            let mut from = 0;
            while let Some(index) = find_period(bases, from, unit) {
                let Range { start, end } = run_around(bases, index, unit);
                let repeat = Self::of_gap(&bases[start..start + unit], &bases[start..end]);
                if repeat.unit == unit && repeat.is_tandem() && bases[start] != b'N' {
                    found(start, repeat);
                }
                from = end - unit + 1;
            }
        }
    }
}

/// The length of the best run of matches, if a mismatch cancels three.
pub fn resemblance(matches: impl Fn(i32) -> bool) -> i32 {
    const FARTHEST: i32 = 100;
    let (mut score, mut best, mut length) = (0, 0, 0);
    for step in 0..FARTHEST {
        score += if matches(step) { 1 } else { -3 };
        if score > best {
            (best, length) = (score, step + 1);
        } else if score < best - 9 {
            break;
        }
    }
    length
}

fn shortest_tract(unit: usize) -> usize {
    if unit == 1 { 6 } else { unit + 7 }
}

/// The first index, `from` this one on, at which the [`shortest_tract`] has a period of `unit`.
#[inline]
fn find_period(bases: &[u8], mut from: usize, unit: usize) -> Option<usize> {
    // So many bases in a row must equal those a unit further on. They are 5 to 8.
    let matches = shortest_tract(unit) - unit;
    while let Some(text) = bases.get(from..from + unit + LANES) {
        let (here, later) = (lanes::padded(text, 0), lanes::padded(text, unit));
        let one = lanes::mask(|lane| here[lane] == later[lane]);
        let two = one & one >> 1;
        let four = two & two >> 2;
        if let Some(lane) = lanes::pop_lowest(&mut (four & four >> (matches - 4))) {
            return Some(from + lane);
        }
        from += LANES + 1 - matches;
    }
    let mut tracts = bases.get(from..)?.windows(unit + matches);
    tracts.position(|tract| tract[..matches] == tract[unit..]).map(|index| from + index)
}

/// The longest stretch with a period of `unit` that holds the unit at `index`.
fn run_around(bases: &[u8], index: usize, unit: usize) -> Range<usize> {
    let repeats = |&index: &usize| bases[index] == bases[index + unit];
    let before = (0..index).rev().take_while(repeats).count();
    index - before..index + unit + (index..bases.len() - unit).take_while(repeats).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_indels_repeat_has_the_shortest_unit_that_spells_it() {
        let of = |allele| Repeat::of(&allele, b"CACACACGG");
        assert_eq!(of(Allele::Deletion(4)), Repeat { unit: 2, tract: 7 });
        assert_eq!(of(Allele::Insertion(b"CA".to_vec())), Repeat { unit: 2, tract: 7 });
        assert_eq!(of(Allele::Deletion(3)), Repeat { unit: 3, tract: 3 });
        assert_eq!(of(Allele::Insertion(b"TT".to_vec())), Repeat { unit: 1, tract: 0 });
    }

    #[test]
    fn the_shortest_tandem_repeats_are_found_once_wherever_they_start() {
        for start in 1..9 {
            let bases = format!("{}AAAAAAGCTCTCTCTCGAAAAATNNNNNNNNNNNN", &"GTCGCTGC"[..start]);
            let mut found = Vec::new();
            Repeat::scan(bases.as_bytes(), |at, it| found.push((at - start, it.unit, it.tract)));
            assert_eq!(found, [(0, 1, 6), (7, 2, 9)]);
        }
    }
}
