//! Aligns a haplotype to the reference from end to end.
//!
//! This is done once for each candidate haplotype, and never for a read.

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
    } else if theirs.len() * ours.len() <= MOST_CELLS {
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
const MISMATCH: u32 = 22;
const GAP_OPENING: u32 = 36;
const GAP_EXTENSION: u32 = 3;

const MOST_CELLS: usize = 1 << 17;

/// The states of an alignment, by its last step.
const MATCH: usize = 0;
const DELETION: usize = 1;
const INSERTION: usize = 2;

/// Global alignment with affine gaps, no two of which touch.
fn gotoh(reference: &[u8], bases: &[u8]) -> Vec<Gap> {
    const NEVER: u32 = u32::MAX / 2;
    let width = bases.len() + 1;
    // For each cell, two bits for each state: the state before it.
    let mut trace = vec![0u8; (reference.len() + 1) * width];
    let mut row = vec![[NEVER; 3]; width];
    let cheapest =
        |costs: [u32; 3]| (0..3).map(|state| (costs[state], state)).min().unwrap_or_default();
    let gap = |from: [u32; 3], state: usize| {
        let (cost, before) = (from[MATCH] + GAP_OPENING, MATCH).min((from[state], state));
        (cost + GAP_EXTENSION, before)
    };
    for (i, trace) in trace.chunks_mut(width).enumerate() {
        let (mut diagonal, mut left) = ([NEVER; 3], [NEVER; 3]);
        for (j, (cell, trace)) in row.iter_mut().zip(trace).enumerate() {
            let (cost, before) = if i + j == 0 { (0, MATCH) } else { cheapest(diagonal) };
            let differ = i > 0 && j > 0 && reference[i - 1] != bases[j - 1];
            let steps = [
                (cost + MISMATCH * u32::from(differ), before),
                gap(*cell, DELETION),
                gap(left, INSERTION),
            ];
            *trace = (steps[0].1 | steps[1].1 << 2 | steps[2].1 << 4) as u8;
            (diagonal, left) = (*cell, steps.map(|(cost, _)| cost));
            *cell = left;
        }
    }

    let (mut i, mut j, mut state) = (reference.len(), bases.len(), cheapest(row[bases.len()]).1);
    let (mut gaps, mut later) = (Vec::<Gap>::new(), MATCH);
    while i + j > 0 {
        let before = usize::from(trace[i * width + j] >> (2 * state) & 3);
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
