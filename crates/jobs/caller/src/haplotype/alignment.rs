//! Aligns a haplotype to the reference from end to end.
//!
//! This is done once for each candidate haplotype, and never for a read.

use std::{array::from_fn, mem, ops::Range};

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
    } else if theirs.len() + ours.len() <= MOST_BASES {
        gotoh(theirs, ours, Band::widest(theirs.len(), ours.len())?)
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
const TRANSITION: i16 = 16;
const TRANSVERSION: i16 = 21;
const GAP_OPENING: i16 = 26;
const DELETED_BASE: i16 = 3;
/// It costs more, since it could have been any of four.
const INSERTED_BASE: i16 = 9;

#[inline]
fn substitution(old: u8, new: u8) -> i16 {
    let is_transition = allele::code(old) ^ allele::code(new) == 3;
    i16::from(old != new) * if is_transition { TRANSITION } else { TRANSVERSION }
}

/// No alignment of so many costs [`NEVER`].
const MOST_BASES: usize = 2500;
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
    /// The cells on either side. An insertion and a deletion that both exceed them cannot be spelt.
    const SLACKS: [usize; 3] = [128, 64, 32];

    /// The widest that has at most [`MOST_CELLS`].
    fn widest(reference: usize, bases: usize) -> Option<Self> {
        let with = |slack: usize| {
            let width = (reference.abs_diff(bases) + 2 * slack).min(bases) + 1;
            Self { left: reference.saturating_sub(bases) + slack, width, columns: bases + 1 }
        };
        Self::SLACKS.into_iter().map(with).find(|band| (reference + 1) * band.width <= MOST_CELLS)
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

/// The least cost of each cell of a row, for each state. Column `j` is at index `j + 1`.
type Row = [Vec<i16>; 3];

/// More than any alignment costs.
const NEVER: i16 = i16::MAX;

/// Global alignment with affine gaps, no two of which touch.
fn gotoh(reference: &[u8], bases: &[u8], band: Band) -> Vec<Gap> {
    // For each cell, two bits for each state: the state before it.
    let mut trace = vec![0u8; (reference.len() + 1) * band.width];
    let [mut above, mut row]: [Row; 2] = from_fn(|_| from_fn(|_| vec![NEVER; band.columns + 1]));
    // Row 0 and column 0 face a padding that matches itself.
    let [olds, news] = [reference, bases].map(|text| [&[0], text].concat());
    above[MATCH][0] = 0;
    for (i, (trace, &old)) in trace.chunks_mut(band.width).zip(&olds).enumerate() {
        let Range { start, end } = band.row(i);
        let [matched, deleted, inserted] = row.each_mut().map(|costs| {
            costs[start] = NEVER;
            &mut costs[start + 1..=end]
        });
        let from = above.each_ref().map(|costs| &costs[start..=end]);
        step_down(from, old, &news[start..end], [matched, deleted], trace);
        step_right(matched, inserted, trace);
        mem::swap(&mut above, &mut row);
    }

    let (mut i, mut j) = (reference.len(), bases.len());
    let mut state = usize::from(cheapest(above.each_ref().map(|costs| costs[j + 1])).1);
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

/// Fills a row's matches and deletions from the row `above`, which starts one column sooner.
/// No cell depends on another, so this compiles to vector instructions.
fn step_down(
    above: [&[i16]; 3],
    old: u8,
    news: &[u8],
    [matched, deleted]: [&mut [i16]; 2],
    trace: &mut [u8],
) {
    let width = trace.len();
    let [a, b, c] = above.map(|costs| &costs[..width]);
    let (opening, open) = (&above[MATCH][1..=width], &above[DELETION][1..=width]);
    let (news, matched, deleted) = (&news[..width], &mut matched[..width], &mut deleted[..width]);
    for j in 0..width {
        let (cost, before) = cheapest([a[j], b[j], c[j]]);
        matched[j] = cost.saturating_add(substitution(old, news[j]));
        let opened = opening[j].saturating_add(GAP_OPENING);
        deleted[j] = opened.min(open[j]).saturating_add(DELETED_BASE);
        trace[j] = before | (u8::from(open[j] < opened) * DELETION as u8) << 2;
    }
}

/// Fills a row's insertions from its matches.
fn step_right(matched: &[i16], inserted: &mut [i16], trace: &mut [u8]) {
    let (mut opened, mut open) = (i32::from(NEVER), i32::from(NEVER));
    for ((&matched, inserted), trace) in matched.iter().zip(inserted).zip(trace) {
        *trace |= (u8::from(open < opened) * INSERTION as u8) << 4;
        open = opened.min(open) + i32::from(INSERTED_BASE);
        *inserted = open.min(NEVER.into()) as i16;
        opened = i32::from(matched) + i32::from(GAP_OPENING);
    }
}

/// The least of a cell's costs, and the first state that has it.
#[inline]
fn cheapest([matched, deleted, inserted]: [i16; 3]) -> (i16, u8) {
    let least = matched.min(deleted).min(inserted);
    (least, u8::from(matched != least) + u8::from((matched != least) & (deleted != least)))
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
    fn a_long_haplotype_with_many_differences_is_aligned() {
        let mut rng = fastrand::Rng::with_seed(1);
        let reference: Vec<u8> = (0..700).filter_map(|_| rng.choice(*b"ACGT")).collect();
        let mut bases =
            [&reference[..200], &reference[240..500], b"NNN", &reference[500..]].concat();
        bases.iter_mut().step_by(15).for_each(|base| *base = b'N');
        let gaps = gaps(&reference, &bases).unwrap();
        let lengths: Vec<_> = gaps.iter().map(|gap| (gap.deleted, gap.inserted)).collect();
        assert_eq!(lengths, [(40, 0), (0, 3)]);
    }

    #[test]
    fn a_snp_in_a_repeat_does_not_hold_a_gap_back() {
        assert_eq!(brief("GCTTTTTTTTGA", "GCTTTATTTGA"), [(2, 1, 0)]);
        assert_eq!(brief("GCTTTTTTTTGA", "GCTTTATTTTGA"), []);
    }
}
