//! Aligns a haplotype to the reference from end to end.
//!
//! This is done once for each candidate haplotype, and never for a read.

use std::{mem, ops::Range};

use crate::allele;

/// Bases that only one side has, before `position` of the reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub position: usize,
    pub deleted: usize,
    pub inserted: usize,
}

/// The gaps of the likeliest alignment, each as far left as it can go. Nothing if the two differ
/// over too long a stretch.
pub fn gaps(reference: &[u8], bases: &[u8]) -> Option<Vec<Gap>> {
    let (start, [theirs, ours]) = differing(reference, bases);
    let mismatches = || theirs.iter().zip(ours).filter(|(a, b)| a != b).count();
    let mut gaps = if theirs.len() == ours.len() && mismatches() <= 2 {
        Vec::new()
    } else if theirs.is_empty() || ours.is_empty() {
        vec![Gap { position: 0, deleted: theirs.len(), inserted: ours.len() }]
    } else if (theirs.len() + 1) * Band::new(theirs.len(), ours.len()).width <= MOST_CELLS {
        gotoh(theirs, ours)
    } else {
        return None;
    };

    // A gap keeps one base before it as its anchor.
    let (mut least, mut shift) = (1, 0isize);
    for gap in &mut gaps {
        gap.position += start;
        let can_move = |position: usize| match gap.deleted {
            0 => {
                let before = position.wrapping_add_signed(shift) - 1;
                bases[before] == bases[before + gap.inserted]
            }
            _ => reference[position - 1] == reference[position - 1 + gap.deleted],
        };
        gap.position -= (least + 1..=gap.position).rev().take_while(|&it| can_move(it)).count();
        least = gap.position + gap.deleted + 1;
        shift += gap.inserted as isize - gap.deleted as isize;
    }
    Some(gaps)
}

/// What is left of two sequences without their common end and then their common start, and the
/// length of that start. A lone gap so comes out left-aligned.
pub fn differing<'a>(a: &'a [u8], b: &'a [u8]) -> (usize, [&'a [u8]; 2]) {
    let end = a.iter().rev().zip(b.iter().rev()).take_while(|(a, b)| a == b).count();
    let (a, b) = (&a[..a.len() - end], &b[..b.len() - end]);
    let start = a.iter().zip(b).take_while(|(a, b)| a == b).count();
    (start, [&a[start..], &b[start..]])
}

/// Roughly the odds against each difference in decibels, given that there is another nearby.
const TRANSITION: u32 = 16;
const TRANSVERSION: u32 = 21;
const GAP_OPENING: u32 = 26;
const DELETED_BASE: u32 = 3;
/// It costs more, since it could have been any of four.
const INSERTED_BASE: u32 = 9;

fn substitution(old: u8, new: u8) -> u32 {
    let is_transition = allele::code(old) ^ allele::code(new) == 3;
    u32::from(old != new) * if is_transition { TRANSITION } else { TRANSVERSION }
}

const MOST_CELLS: usize = 1 << 17;

/// The cells of each row that an alignment may pass through: those between the diagonals on which
/// it starts and ends, and some on either side.
#[derive(Clone, Copy)]
struct Band {
    /// How far left of the main diagonal a row starts, unless the matrix does.
    left: usize,
    width: usize,
    columns: usize,
}

impl Band {
    const SLACK: usize = 32;

    fn new(reference: usize, bases: usize) -> Self {
        let width = (reference.abs_diff(bases) + 2 * Self::SLACK).min(bases) + 1;
        Self { left: reference.saturating_sub(bases) + Self::SLACK, width, columns: bases + 1 }
    }

    fn row(self, row: usize) -> Range<usize> {
        let start = row.saturating_sub(self.left).min(self.columns - self.width);
        start..start + self.width
    }
}

/// The states of an alignment, by its last step.
const MATCH: usize = 0;
const DELETION: usize = 1;
const INSERTION: usize = 2;

/// Global alignment with affine gaps, no two of which touch.
fn gotoh(reference: &[u8], bases: &[u8]) -> Vec<Gap> {
    const NEVER: u32 = u32::MAX / 16;
    let band = Band::new(reference.len(), bases.len());
    // For each cell, two bits for each state: the state before it.
    let mut trace = vec![0u8; (reference.len() + 1) * band.width];
    let mut row = vec![[NEVER; 3]; band.columns];
    // A cost and the state that has it are one number, so that choosing takes no branch.
    let way = |cost: u32, state: usize| cost << 2 | state as u32;
    let cheapest = |[a, b, c]: [u32; 3]| way(a, MATCH).min(way(b, DELETION)).min(way(c, INSERTION));
    let gap = |from: [u32; 3], state: usize, each: u32| {
        way(from[MATCH] + GAP_OPENING + each, MATCH).min(way(from[state] + each, state))
    };
    for (i, trace) in trace.chunks_mut(band.width).enumerate() {
        let columns = band.row(i);
        // The cell that the band has just left is used once more.
        let passed = row.get_mut(columns.start.wrapping_sub(1));
        let mut diagonal = passed.map_or([NEVER; 3], |cell| mem::replace(cell, [NEVER; 3]));
        let mut left = [NEVER; 3];
        let old = reference.get(i.wrapping_sub(1)).copied().unwrap_or(0);
        for (j, (cell, trace)) in columns.clone().zip(row[columns].iter_mut().zip(trace)) {
            let new = bases.get(j.wrapping_sub(1)).copied().unwrap_or(0);
            let ways = [
                if i + j == 0 { 0 } else { cheapest(diagonal) + (substitution(old, new) << 2) },
                gap(*cell, DELETION, DELETED_BASE),
                gap(left, INSERTION, INSERTED_BASE),
            ];
            *trace = (ways[0] & 3 | (ways[1] & 3) << 2 | (ways[2] & 3) << 4) as u8;
            (diagonal, left) = (*cell, ways.map(|way| way >> 2));
            *cell = left;
        }
    }

    let (mut i, mut j) = (reference.len(), bases.len());
    let mut state = cheapest(row[bases.len()]) as usize & 3;
    let (mut gaps, mut later) = (Vec::<Gap>::new(), MATCH);
    while i + j > 0 {
        let before = usize::from(trace[i * band.width + j - band.row(i).start] >> (2 * state) & 3);
        (i, j) = (i - usize::from(state != INSERTION), j - usize::from(state != DELETION));
        if state != MATCH && state != later {
            gaps.push(Gap { position: i, deleted: 0, inserted: 0 });
        }
        if let Some(gap) = gaps.last_mut().filter(|_| state != MATCH) {
            gap.position = i;
            gap.deleted += usize::from(state == DELETION);
            gap.inserted += usize::from(state == INSERTION);
        }
        (later, state) = (state, before);
    }
    gaps.reverse();
    gaps
}

#[cfg(test)]
mod tests {
    use super::*;

    fn brief(reference: &str, bases: &str) -> Vec<(usize, usize, usize)> {
        let gaps = gaps(reference.as_bytes(), bases.as_bytes()).unwrap();
        gaps.iter().map(|gap| (gap.position, gap.deleted, gap.inserted)).collect()
    }

    #[test]
    fn gaps_move_to_the_start_of_their_repeats() {
        assert_eq!(brief("GTCACACAGG", "GTCACAGG"), [(2, 2, 0)]);
        assert_eq!(brief("GTCACACAGGATTTTC", "GTCACAGGATTTTTC"), [(2, 2, 0), (11, 0, 1)]);
    }

    #[test]
    fn a_snp_in_a_repeat_does_not_hold_a_gap_back() {
        assert_eq!(brief("GCTTTTTTTTGA", "GCTTTATTTGA"), [(2, 1, 0)]);
        assert_eq!(brief("GCTTTTTTTTGA", "GCTTTATTTTGA"), []);
    }
}
