//! Aligns the sides of a place with gaps, one gap at a time.
//!
//! The best single gap is found exactly, with each diagonal that it might lead to in a lane of a
//! vector. No lane depends on another, which makes this far quicker than a full dynamic program.
//! A second pass looks for a detour on the way to the best diagonal, which finds two close gaps.

use std::ops::Range;

use super::{
    penalty::{self, CLIP, MATCH, MISMATCH, SHORTEST_GAP},
    place::{Place, Side},
    planes::{Bits, LONGEST_READ, Strand, codes},
    reference::Reference,
};
use crate::Operation::{self, Deletion, Insertion, Match};

/// Only shorter gaps are found.
pub const WIDEST_GAP: usize = 64;

/// How many gaps one side may have.
const MOST_GAPS: usize = 6;

/// The room that one thread's extensions need.
#[derive(Default)]
pub struct Extender {
    /// The path of each side, from the anchor to the read's end.
    paths: [Vec<Operation>; 2],
    scores: Scores,
}

/// A number for each diagonal: those that insertions lead to, and from lane [`WIDEST_GAP`] on the
/// path's own and those of deletions.
type Lanes = [[u8; WIDEST_GAP]; 2];

/// What is known of a [`Rest`]. To fit in bytes, scores are counted in matches.
#[repr(C, align(64))]
struct Scores {
    /// How far the path falls short of its [`End`] before each base, after [`WIDEST_GAP`] of padding.
    deficits: [u8; WIDEST_GAP + LONGEST_READ],
    /// The best score from each base on, which is 0 where the read had better be clipped.
    onwards: [Lanes; LONGEST_READ],
}

impl Default for Scores {
    fn default() -> Self {
        Self { deficits: [u8::MAX; _], onwards: [[[0; _]; _]; _] }
    }
}

/// What is left to align of one side, from the anchor outwards.
#[derive(Clone, Copy)]
struct Rest<'a> {
    read: &'a [u8],
    /// It starts [`WIDEST_GAP`] bases before the one that faces the read's first.
    genome: &'a [u8],
}

/// Where a path is best ended without another gap.
#[derive(Clone, Copy)]
struct End {
    matched: usize,
    penalty: i32,
}

/// The way to another diagonal.
#[derive(Clone, Copy)]
struct Jump {
    /// The bases before the gap.
    matched: usize,
    lane: usize,
    /// How much better it is than the [`End`].
    gain: i32,
}

impl Extender {
    /// Replaces each side of `place` that gaps might improve. If they do, its CIGAR is appended to
    /// `cigars`.
    #[inline(never)]
    pub fn extend(
        &mut self,
        place: &mut Place,
        read: &Strand,
        reference: &Reference,
        cigars: &mut Vec<Operation>,
    ) {
        reference.simd.run(
            #[inline(always)]
            || {
                self.extend_sides(place, read, reference);
                if self.paths.iter().any(|path| path.len() > 1) {
                    self.join(place, read, reference, cigars);
                }
            },
        );
    }

    #[inline(always)]
    fn extend_sides(&mut self, place: &mut Place, read: &Strand, reference: &Reference) {
        let mut bases = read.codes();
        for (end, side) in place.sides.iter_mut().enumerate() {
            let (anchor, path, is_left) = (&place.anchor, &mut self.paths[end], end == 0);
            let part =
                if is_left { 0..anchor.start as usize } else { anchor.end as usize..read.len };
            path.clear();
            if side.hope == side.penalty {
                path.push(Match(part.len() as u32 - side.clipped as u32));
                continue;
            }
            let edge = place.origins[0] + if is_left { part.end } else { part.start } as i64;
            let mut genome =
                [[u8::MAX; 64]; (2 * LONGEST_READ + (MOST_GAPS + 2) * WIDEST_GAP) / 64];
            for (number, block) in (0..).zip(&mut genome[1..part.len().div_ceil(64) + 2]) {
                let distance = 64 * if is_left { -number - 1 } else { number };
                *block = codes(reference.table.planes::<1>(edge + distance)[0]);
                if is_left {
                    block.reverse();
                }
            }
            if is_left {
                bases[part.clone()].reverse();
            }
            let rest = Rest { read: &bases[part], genome: genome.as_flattened() };
            *side = self.scores.align(rest, path);
        }
    }

    /// Makes one CIGAR of both paths and the anchor, with each gap as far left as it will go.
    #[inline(always)]
    fn join(
        &self,
        place: &mut Place,
        read: &Strand,
        reference: &Reference,
        cigars: &mut Vec<Operation>,
    ) {
        let shift = |operation: &Operation| match *operation {
            Match(_) => 0,
            Insertion(length) => -i64::from(length),
            Deletion(length) => i64::from(length),
        };
        let mismatches = |origin| read.mismatches(&reference.table.planes(origin));
        let [left, right] = &self.paths;
        let anchor = Match(place.anchor.len() as u32);
        let mut origin = place.origins[0] - left.iter().map(shift).sum::<i64>();
        (place.origins[0], place.differences) = (origin, Bits::default());

        let first = cigars.len();
        let mut run = place.sides[0].clipped as usize..place.sides[0].clipped as usize;
        for operation in left.iter().rev().chain([&anchor]).chain(right) {
            let inserted = match *operation {
                Match(length) => {
                    run.end += length as usize;
                    continue;
                }
                Insertion(length) => length as usize,
                Deletion(_) => 0,
            };
            let (before, after) = (mismatches(origin), mismatches(origin + shift(operation)));
            let next_end = run.end + inserted;
            while run.len() > 1 && before.get(run.end - 1) == after.get(run.end + inserted - 1) {
                run.end -= 1;
            }
            place.differences = place.differences.zip(before.within(run.clone()), |a, b| a | b);
            place.differences.set(run.end);
            cigars.extend((!run.is_empty()).then_some(Match(run.len() as u32)));
            cigars.push(*operation);
            (origin, run) = (origin + shift(operation), run.end + inserted..next_end);
        }
        place.differences =
            place.differences.zip(mismatches(origin).within(run.clone()), |a, b| a | b);
        cigars.push(Match(run.len() as u32));
        (place.origins[1], place.cigar) = (origin, first..cigars.len());
    }
}

impl Rest<'_> {
    /// The penalty of base number `at`.
    #[inline(always)]
    fn penalty(&self, at: usize) -> i32 {
        MISMATCH * i32::from(self.read[at] != self.genome[WIDEST_GAP + at])
    }

    #[inline(always)]
    fn skip(&mut self, bases: usize, faced: usize) {
        (self.read, self.genome) = (&self.read[bases..], &self.genome[faced..]);
    }
}

impl Scores {
    /// Takes gaps for as long as they pay, and puts the steps in `path`.
    #[inline(always)]
    fn align(&mut self, mut rest: Rest, path: &mut Vec<Operation>) -> Side {
        let mut paid = 0;
        loop {
            let end = self.find_end(rest);
            let may_jump = end.penalty >= SHORTEST_GAP && path.len() < 3 * MOST_GAPS;
            let jump = if may_jump { self.find_jump(rest, end) } else { None };
            let Some(Jump { matched, lane, .. }) = jump else {
                path.push(Match(end.matched as u32));
                let (clipped, penalty) = (rest.read.len() - end.matched, paid + end.penalty);
                return Side { clipped: clipped as i32, penalty, hope: penalty };
            };
            let (inserted, deleted) =
                (WIDEST_GAP.saturating_sub(lane), lane.saturating_sub(WIDEST_GAP));
            let gap =
                if inserted > 0 { Insertion(inserted as u32) } else { Deletion(deleted as u32) };
            // The match after it keeps two gaps apart.
            path.extend([Match(matched as u32), gap, Match(1)]);
            paid += (0..matched).map(|at| rest.penalty(at)).sum::<i32>();
            rest.skip(matched + inserted, matched + deleted);
            paid += gap_to(lane) + MATCH * inserted as i32 + rest.penalty(0);
            rest.skip(1, 1);
        }
    }

    /// The best end without a gap. It works out the deficits too.
    #[inline(always)]
    fn find_end(&mut self, rest: Rest) -> End {
        let len = rest.read.len();
        let (mut scores, mut score, mut best) = ([i16::MIN / 2; LONGEST_READ], 0, 0);
        for (at, before) in scores[..len].iter_mut().enumerate() {
            *before = score as i16;
            best = best.max(score << 8 | i32::from(!(at as u8)));
            score += MATCH - rest.penalty(at);
            if score + MATCH * (len - at) as i32 + CLIP < best >> 8 {
                break;
            }
        }
        let (matched, score) = match score + CLIP >= best >> 8 {
            true => (len, score + CLIP),
            false => (usize::from(!(best as u8)), best >> 8),
        };
        for (deficit, before) in self.deficits[WIDEST_GAP..].iter_mut().zip(&scores) {
            *deficit = ((score as i16).wrapping_sub(*before) / MATCH as i16).clamp(0, 255) as u8;
        }
        End { matched, penalty: MATCH * len as i32 + CLIP - score }
    }

    /// The first gap of the best path that has one or two, if that beats `end`.
    #[inline(always)]
    fn find_jump(&mut self, rest: Rest, end: End) -> Option<Jump> {
        // A gap is preferred to a clip that costs as much.
        let is_clipped = end.matched < rest.read.len();
        let pays = |jump: &Jump| jump.gain >= i32::from(!is_clipped);
        let gains = [self.fill::<0>(rest, None), self.fill::<1>(rest, None)];
        let direct = self.best_jump(gains);

        let (goal, gain) = match direct {
            Some(jump) if pays(&jump) => (jump.lane, jump.gain),
            _ if !is_clipped => (WIDEST_GAP, 0),
            _ => (self.best_lane(end.matched..rest.read.len())?, -1),
        };
        // A second gap must spare at least two mismatches. A way there and back takes two gaps.
        let price = gap_to(goal) + MATCH * WIDEST_GAP.saturating_sub(goal) as i32;
        if end.penalty - gain - price >= 2 * MISMATCH {
            let goal = Some(&Goal::new(goal, &self.onwards[..rest.read.len()]));
            let gains = [self.fill::<0>(rest, goal), self.fill::<1>(rest, goal)];
            if let Some(detour) = self.best_jump(gains).filter(|it| it.gain > gain) {
                return Some(detour);
            }
        }
        direct.filter(pays)
    }

    /// Fills one `HALF` of the lanes, from which a second gap may lead on to the `goal`. Returns how
    /// many matches a gap to each would gain, if it were free.
    #[inline(always)]
    fn fill<const HALF: usize>(&mut self, rest: Rest, goal: Option<&Goal>) -> [u8; WIDEST_GAP] {
        const LOSS: u8 = (MISMATCH / MATCH) as u8;
        let genome = &rest.genome[HALF * WIDEST_GAP..][..LONGEST_READ + WIDEST_GAP];
        let (mut onwards, mut gains) = ([(CLIP / MATCH) as u8; WIDEST_GAP], [0; WIDEST_GAP]);
        for at in (0..rest.read.len().min(LONGEST_READ)).rev() {
            if let Some(Goal { lane, onwards: theirs, deletions, insertions }) = goal {
                let (level, ahead) =
                    (theirs[lane + at + 1], lanes(theirs, HALF * WIDEST_GAP + at + 1));
                onwards =
                    zip(onwards, zip([level; _], deletions[HALF], u8::saturating_sub), u8::max);
                onwards = zip(onwards, zip(ahead, insertions[HALF], u8::saturating_sub), u8::max);
            }
            let losses = zip(lanes(genome, at), [rest.read[at]; _], |a, b| (a ^ b).min(LOSS));
            onwards = zip(onwards, losses, |a, b| a.saturating_add(1).saturating_sub(b));
            self.onwards[at][HALF] = onwards;
            let deficits = match HALF {
                0 => lanes(&self.deficits, at),
                _ => [self.deficits[WIDEST_GAP + at]; _],
            };
            gains = zip(gains, zip(onwards, deficits, u8::saturating_sub), u8::max);
        }
        gains
    }

    /// The diagonal on which most of these `bases` match, unless they are an adapter or noise.
    #[inline(always)]
    fn best_lane(&self, bases: Range<usize>) -> Option<usize> {
        const BEYOND_CHANCE: u8 = 12;
        let mut peaks = [[0; WIDEST_GAP]; 2];
        for onwards in &self.onwards[bases] {
            peaks = [zip(peaks[0], onwards[0], u8::max), zip(peaks[1], onwards[1], u8::max)];
        }
        let peaks = peaks.as_flattened();
        let highest = peaks.iter().copied().max().filter(|&it| it >= BEYOND_CHANCE)?;
        peaks.iter().position(|&peak| peak == highest)
    }

    /// The gap that makes most of these `gains`. Of equals, it is the shortest and the first.
    #[inline(always)]
    fn best_jump(&self, gains: Lanes) -> Option<Jump> {
        let (gains, mut best) = (gains.as_flattened(), i32::MIN);
        for (&gain, rank) in gains.iter().zip(&RANKS) {
            best = best.max(((MATCH * i32::from(gain)) << 16).wrapping_add(*rank));
        }
        let lane = usize::from(best as u8);
        let rows = self.onwards[WIDEST_GAP.saturating_sub(lane)..].iter();
        let mut places = rows.zip(&self.deficits[WIDEST_GAP..]);
        if gains[lane] == 0 {
            return None;
        }
        let matched = places.position(|(onwards, &deficit)| {
            onwards.as_flattened()[lane].saturating_sub(deficit) == gains[lane]
        })?;
        Some(Jump { matched, lane, gain: best >> 16 })
    }
}

/// The diagonal that a detour ends on.
struct Goal {
    lane: usize,
    /// Its best score from each base on, after as much padding as its lane's number.
    onwards: [u8; LONGEST_READ + 2 * WIDEST_GAP],
    /// What it costs to get there from each lane.
    deletions: Lanes,
    insertions: Lanes,
}

impl Goal {
    #[inline(always)]
    fn new(lane: usize, all: &[Lanes]) -> Self {
        let mut goal =
            Self { lane, onwards: [0; _], deletions: [[0; _]; _], insertions: [[0; _]; _] };
        for (onwards, lanes) in goal.onwards[lane..].iter_mut().zip(all) {
            *onwards = lanes.as_flattened()[lane];
        }
        let price = |length: i32| match length > 0 && length < WIDEST_GAP as i32 {
            true => ((penalty::gap(length) + 1) >> 1) as u8,
            false => u8::MAX,
        };
        for from in 0..2 * WIDEST_GAP {
            goal.deletions.as_flattened_mut()[from] = price(lane as i32 - from as i32);
            goal.insertions.as_flattened_mut()[from] = price(from as i32 - lane as i32);
        }
        goal
    }
}

/// What the gap costs that leads to `lane`.
const fn gap_to(lane: usize) -> i32 {
    penalty::gap(lane.abs_diff(WIDEST_GAP) as i32)
}

/// For each lane: minus the price of its gap, a byte for how short that is, and one for the lane.
static RANKS: [i32; 2 * WIDEST_GAP] = {
    let (mut ranks, mut lane) = ([i32::MIN; 2 * WIDEST_GAP], 1);
    while lane < 2 * WIDEST_GAP {
        let shortness = WIDEST_GAP - lane.abs_diff(WIDEST_GAP);
        ranks[lane] = -gap_to(lane) << 16 | (shortness << 8 | lane) as i32;
        lane += 1 + (lane + 1 == WIDEST_GAP) as usize;
    }
    ranks
};

#[inline(always)]
fn lanes(bytes: &[u8], at: usize) -> [u8; WIDEST_GAP] {
    bytes[at..][..WIDEST_GAP].as_chunks().0[0]
}

#[inline(always)]
fn zip<const N: usize>(
    mut ours: [u8; N],
    theirs: [u8; N],
    combine: impl Fn(u8, u8) -> u8,
) -> [u8; N] {
    for lane in 0..N {
        ours[lane] = combine(ours[lane], theirs[lane]);
    }
    ours
}
