//! Extends a place from its anchor to both ends of the read, with [gaps](super::gaps).

use super::{
    gaps::{Flank, Scores, WIDEST_GAP},
    place::Place,
    planes::{Bits, LONGEST_READ, Strand, codes},
    reference::Reference,
};
use crate::Operation::{self, Deletion, Insertion, Match};

/// The room that one thread's extensions need.
#[derive(Default)]
pub struct Extender {
    /// The path of each side, from the anchor to the read's end.
    paths: [Vec<Operation>; 2],
    scores: Scores,
}

impl Extender {
    /// Replaces each side of `place` that gaps might improve. If they do, its CIGAR is appended to
    /// `cigars`. Little effort goes into an alignment whose penalty must be `limit` or more.
    #[inline(never)]
    pub fn extend(
        &mut self,
        place: &mut Place,
        limit: i32,
        read: &Strand,
        reference: &Reference,
        cigars: &mut Vec<Operation>,
    ) {
        reference.simd.specialize(
            #[inline(always)]
            |simd| {
                self.extend_sides(place, limit, read, &Reference { simd, ..*reference });
                if self.paths.iter().any(|path| path.len() > 1) {
                    self.join(place, read, reference, cigars);
                }
            },
        );
    }

    #[inline(always)]
    fn extend_sides(
        &mut self,
        place: &mut Place,
        limit: i32,
        read: &Strand,
        reference: &Reference,
    ) {
        let mut bases = read.codes();
        for end in 0..2 {
            let (others, side) = (place.sides[1 - end].hope, &mut place.sides[end]);
            let (anchor, path, is_left) = (&place.anchor, &mut self.paths[end], end == 0);
            let part =
                if is_left { 0..anchor.start as usize } else { anchor.end as usize..read.len };
            path.clear();
            if side.hope == side.penalty {
                path.push(Match(part.len() as u32 - side.clipped as u32));
                continue;
            }
            let edge = place.origins[0] + if is_left { part.end } else { part.start } as i64;
            let mut genome = [[u8::MAX; 64]; (LONGEST_READ + 2 * WIDEST_GAP) / 64];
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
            let flank = Flank { read: &bases[part], genome: genome.as_flattened() };
            let room = limit - others;
            *side = self.scores.align(flank, room, reference.simd, path);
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
