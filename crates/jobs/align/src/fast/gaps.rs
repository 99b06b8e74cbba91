//! Aligns one flank of an anchor with gaps, with each diagonal in a lane of a vector.
//!
//! The best single gap is found first. For that no lane depends on another, which makes it far quicker
//! than a full dynamic program. Only a flank that one gap does not explain gets the full one.

use std::ops::Range;

use super::{
    penalty::{self, CLIP, GAPS, MATCH, MISMATCH, SHORTEST_GAP},
    place::Side,
    planes::{LONGEST_READ, ones},
};
use crate::{
    Operation::{self, Deletion, Insertion, Match},
    Simd,
};

/// No path strays so far from the anchor's diagonal.
pub const WIDEST_GAP: usize = 64;

const LANES: usize = 2 * WIDEST_GAP;

/// A way to another diagonal and back is only worth finding if it can spare so many mismatches.
const DETOUR: u8 = 4;

/// Further gaps seldom gain more than this, so a rival that is further behind is not tried with them.
const MOST_GAINED: i32 = 6 * MISMATCH;

/// A number for each diagonal: those that insertions lead to, and from lane [`WIDEST_GAP`] on the
/// anchor's own and those of deletions.
type Lanes = [[u8; WIDEST_GAP]; 2];

/// What is known of a [`Flank`]. To fit in bytes, scores are counted in matches.
#[repr(C, align(64))]
pub struct Scores {
    /// How far the path falls short of its [`End`] before each base, after [`WIDEST_GAP`] of padding.
    deficits: [u8; WIDEST_GAP + LONGEST_READ],
    /// The best score from each base on, which is 0 where the read had better be clipped.
    onwards: [Lanes; LONGEST_READ + 1],
}

impl Default for Scores {
    fn default() -> Self {
        Self { deficits: [u8::MAX; _], onwards: [[[0; _]; _]; _] }
    }
}

/// One side of a read, from the anchor outwards.
#[derive(Clone, Copy)]
pub struct Flank<'a> {
    pub read: &'a [u8],
    /// It starts [`WIDEST_GAP`] bases before the one that faces the read's first.
    pub genome: &'a [u8],
}

/// Where a path is best ended without a gap.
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

impl Flank<'_> {
    /// The penalty of base number `at`, on the diagonal of `lane`.
    #[inline(always)]
    fn penalty(&self, at: usize, lane: usize) -> i32 {
        MISMATCH * i32::from(self.read[at] != self.genome[lane + at])
    }

    /// What is left from base number `at` on, on the diagonal of `lane`.
    #[inline(always)]
    fn after(self, at: usize, lane: usize) -> Self {
        Self { read: &self.read[at..], genome: &self.genome[at + lane - WIDEST_GAP..] }
    }

    /// The most mismatches that a stretch of a path would lose on some diagonal nearby. The path has
    /// these `runs` of bases, each in its lane.
    #[inline(always)]
    fn most_spared(&self, runs: &[(Range<usize>, usize)]) -> u8 {
        let first_lane = runs[runs.len() - 1].1 / 2;
        let (mut spared, mut most) = ([0; WIDEST_GAP], [0; WIDEST_GAP]);
        for (run, lane) in runs {
            for at in run.clone() {
                let ours = u8::from(self.penalty(at, *lane) > 0);
                let theirs =
                    zip(lanes(self.genome, first_lane + at), [self.read[at]; _], |a, b| {
                        (a ^ b).min(1)
                    });
                spared = zip(spared, theirs, |spared, theirs| {
                    spared.saturating_add(ours).saturating_sub(theirs)
                });
                most = zip(most, spared, u8::max);
            }
        }
        most.into_iter().fold(0, u8::max)
    }

    /// The scores from base number `at` on in one `half` of the lanes, given those `after` it.
    #[inline(always)]
    fn step_back(&self, at: usize, half: usize, after: [u8; WIDEST_GAP]) -> [u8; WIDEST_GAP] {
        const LOSS: u8 = (MISMATCH / MATCH) as u8;
        let faced = lanes(self.genome, half * WIDEST_GAP + at);
        let losses = zip(faced, [self.read[at]; _], |a, b| (a ^ b).min(LOSS));
        zip(after, losses, |a, b| a.saturating_add(1).saturating_sub(b))
    }
}

impl Scores {
    /// Puts the steps of the best path in `path`. It has several gaps only if its penalty could
    /// then be under `limit`.
    #[inline(always)]
    pub fn align(
        &mut self,
        flank: Flank,
        limit: i32,
        simd: Simd,
        path: &mut Vec<Operation>,
    ) -> Side {
        let end = self.find_end(flank);
        let gains = [self.fill::<0>(flank), self.fill::<1>(flank)];
        // A gap is preferred to a clip that costs as much.
        let clipped = end.matched..flank.read.len();
        let pays = |jump: &Jump| jump.gain >= i32::from(clipped.is_empty());
        let (mut penalty, is_unexplained) = match self.best_jump(gains).filter(pays) {
            Some(Jump { matched, lane, gain }) => {
                let (gap, inserted, price) = gap_between(WIDEST_GAP, lane);
                let after = matched + inserted..flank.read.len();
                let rest = self.find_end(flank.after(after.start, lane)).matched;
                path.extend([Match(matched as u32), gap, Match(rest as u32)]);
                let is_unexplained = end.penalty - gain - price >= SHORTEST_GAP
                    && (rest < after.len()
                        || flank.most_spared(&[(0..matched, WIDEST_GAP), (after, lane)]) >= 2);
                (end.penalty - gain, is_unexplained)
            }
            None => {
                path.push(Match(end.matched as u32));
                let has_detour = flank.most_spared(&[(0..end.matched, WIDEST_GAP)]) >= DETOUR;
                (end.penalty, has_detour || self.matches_beyond_chance(clipped))
            }
        };
        if is_unexplained && penalty.min(limit) >= 2 * SHORTEST_GAP && penalty < limit + MOST_GAINED
        {
            self.fill_with_gaps(flank, simd);
            let known = path.len();
            match self.trace(flank, path) {
                less if less < penalty => {
                    path.drain(..known);
                    penalty = less;
                }
                _ => path.truncate(known),
            }
        }
        Side { clipped: (flank.read.len() - aligned_bases(path)) as i32, penalty, hope: penalty }
    }

    /// The best end without a gap. It works out the deficits too.
    #[inline(always)]
    fn find_end(&mut self, flank: Flank) -> End {
        let len = flank.read.len();
        let (mut scores, mut score, mut best) = ([i16::MIN / 2; LONGEST_READ], 0, 0);
        for (at, before) in scores[..len].iter_mut().enumerate() {
            *before = score as i16;
            best = best.max(score << 8 | i32::from(!(at as u8)));
            score += MATCH - flank.penalty(at, WIDEST_GAP);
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

    /// Fills one `HALF` of the lanes, for paths that stay in theirs. Returns how many matches a gap
    /// to each would gain, if it were free.
    #[inline(always)]
    fn fill<const HALF: usize>(&mut self, flank: Flank) -> [u8; WIDEST_GAP] {
        let (mut onwards, mut gains) = (AT_THE_END[HALF], [0; WIDEST_GAP]);
        for at in (0..flank.read.len().min(LONGEST_READ)).rev() {
            onwards = flank.step_back(at, HALF, onwards);
            self.onwards[at][HALF] = onwards;
            let deficits = match HALF {
                0 => lanes(&self.deficits, at),
                _ => [self.deficits[WIDEST_GAP + at]; _],
            };
            gains = zip(gains, zip(onwards, deficits, u8::saturating_sub), u8::max);
        }
        gains
    }

    /// Whether some of these `bases` match on some diagonal, as those of an adapter or of noise do not.
    #[inline(always)]
    fn matches_beyond_chance(&self, bases: Range<usize>) -> bool {
        const BEYOND_CHANCE: u8 = 12;
        let mut peaks = [0; WIDEST_GAP];
        for onwards in self.onwards[bases].as_flattened() {
            peaks = zip(peaks, *onwards, u8::max);
        }
        peaks.into_iter().fold(0, u8::max) >= BEYOND_CHANCE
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

    /// Fills all lanes, for paths with any number of gaps.
    #[inline(always)]
    fn fill_with_gaps(&mut self, flank: Flank, simd: Simd) {
        /// A deletion to a lane is of use only if that beats its own gaps by more than this, which is
        /// a little less than it costs to open one.
        const LEAD: u8 = 4;
        let len = flank.read.len().min(LONGEST_READ);
        let (mut insertions, mut leader) = (Insertions([[0; _]; _]), WIDEST_GAP);
        let mut onwards = AT_THE_END;
        for at in (0..len).rev() {
            self.onwards[at + 1] = onwards;
            let matched = [flank.step_back(at, 0, onwards[0]), flank.step_back(at, 1, onwards[1])];
            let score = |lane: usize| matched.as_flattened()[lane % LANES];
            let mut gapped = [
                insertions.step_back(at, matched[0]),
                insertions.step_back(WIDEST_GAP + at, matched[1]),
            ];
            // Outside tandem repeats, the last base's best lane seldom leaves another with a lead.
            allow_deletions(&mut gapped, leader, score(leader));
            let (done, mut best) = (1u128 << leader, usize::from(score(leader)) * LANES + leader);
            for half in 0..2 {
                let rivals = zip(gapped[half], [(SHORTEST_GAP / MATCH) as u8 - LEAD; _], u8::max);
                let lead = minus(zip(matched[half], rivals, u8::saturating_sub), LEAD);
                let leading = !simd.equal(&lead, &[0; _]) & !(done >> (half * WIDEST_GAP)) as u64;
                for lane in ones(leading).map(|lane| half * WIDEST_GAP + lane) {
                    allow_deletions(&mut gapped, lane, score(lane));
                    best = best.max(usize::from(score(lane)) * LANES + lane);
                }
            }
            leader = best % LANES;
            onwards = [zip(matched[0], gapped[0], u8::max), zip(matched[1], gapped[1], u8::max)];
        }
        self.onwards[0] = onwards;
    }

    /// Appends the best `path` after [`fill_with_gaps`](Self::fill_with_gaps), and returns its penalty.
    #[inline(always)]
    fn trace(&self, flank: Flank, path: &mut Vec<Operation>) -> i32 {
        let best =
            |at: usize, lane: usize| MATCH * i32::from(self.onwards[at].as_flattened()[lane]);
        let by_match = |at, lane| MATCH - flank.penalty(at, lane) + best(at + 1, lane);
        let (len, mut at, mut lane, mut run, mut paid) = (flank.read.len(), 0, WIDEST_GAP, 0, 0);
        while at < len {
            if by_match(at, lane) < best(at, lane) {
                if best(at, lane) == 0 {
                    break;
                }
                // The price of a long gap was rounded, up or down.
                let leads_on = |&to: &usize| {
                    let next = at + lane.saturating_sub(to);
                    to < LANES
                        && next < len
                        && by_match(next, to) - penalty::gap(to.abs_diff(lane) as i32) + 1
                            >= best(at, lane)
                };
                let mut nearest_first =
                    (1..LANES).flat_map(|it| [lane + it, lane.wrapping_sub(it)]);
                let Some(to) = nearest_first.find(leads_on) else { break };
                let (gap, inserted, price) = gap_between(lane, to);
                path.extend([Match(run), gap]);
                (paid, at, lane, run) = (paid + price, at + inserted, to, 0);
            }
            (paid, at, run) = (paid + flank.penalty(at, lane), at + 1, run + 1);
        }
        path.push(Match(run));
        paid + penalty::clip((len - at) as i32)
    }
}

/// The best score that starts with an insertion before each base of the genome, at each of [`GAPS`].
struct Insertions([[u8; LONGEST_READ + LANES]; 2]);

impl Insertions {
    /// Returns those from index `first` on. For the read's previous base, they may end at these `matched`.
    #[inline(always)]
    fn step_back(&mut self, first: usize, matched: [u8; WIDEST_GAP]) -> [u8; WIDEST_GAP] {
        let mut best = [0; WIDEST_GAP];
        for (scores, (open, extend)) in self.0.iter_mut().zip(GAPS) {
            let scores = &mut scores[first..].as_chunks_mut().0[0];
            best = zip(best, *scores, u8::max);
            // Half a match is paid as a whole one at every second base.
            let longer = minus(*scores, ((extend + first as i32 % 2) / MATCH) as u8);
            *scores = zip(longer, minus(matched, ((open + extend) / MATCH) as u8), u8::max);
        }
        best
    }
}

/// Lets the lanes below `lane` reach its `score` by a deletion.
#[inline(always)]
fn allow_deletions(scores: &mut Lanes, lane: usize, score: u8) {
    for (half, scores) in scores.iter_mut().enumerate() {
        let prices = lanes(&DELETIONS, LANES - lane % LANES + half * WIDEST_GAP);
        *scores = zip(*scores, zip([score; _], prices, u8::saturating_sub), u8::max);
    }
}

/// The gap from one lane to another, how many bases of the read it takes, and its penalty.
#[inline(always)]
fn gap_between(from: usize, to: usize) -> (Operation, usize, i32) {
    let (length, inserted) = (from.abs_diff(to) as u32, from.saturating_sub(to));
    let gap = if inserted > 0 { Insertion(length) } else { Deletion(length) };
    (gap, inserted, penalty::gap(length as i32) + MATCH * inserted as i32)
}

/// How many bases of the read `path` takes.
#[inline(always)]
fn aligned_bases(path: &[Operation]) -> usize {
    let bases = |step: &Operation| match *step {
        Match(length) | Insertion(length) => length as usize,
        Deletion(_) => 0,
    };
    path.iter().map(bases).sum()
}

/// A path that reaches the read's end is spared a clip.
const AT_THE_END: Lanes = [[(CLIP / MATCH) as u8; WIDEST_GAP]; 2];

/// The price in matches of a deletion from each index to [`LANES`].
static DELETIONS: [u8; 2 * LANES] = {
    let (mut prices, mut length) = ([u8::MAX; 2 * LANES], 1);
    while length <= LANES {
        prices[LANES - length] = ((penalty::gap(length as i32) + 1) / MATCH) as u8;
        length += 1;
    }
    prices
};

/// For each lane: minus the price of its gap, a byte for how short that is, and one for the lane.
static RANKS: [i32; LANES] = {
    let (mut ranks, mut lane) = ([i32::MIN; LANES], 1);
    while lane < LANES {
        let length = lane.abs_diff(WIDEST_GAP);
        ranks[lane] =
            -penalty::gap(length as i32) << 16 | ((WIDEST_GAP - length) << 8 | lane) as i32;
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

#[inline(always)]
fn minus(scores: [u8; WIDEST_GAP], price: u8) -> [u8; WIDEST_GAP] {
    zip(scores, [price; _], u8::saturating_sub)
}
