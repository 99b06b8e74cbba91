//! A packed read written out again, base by base.

use std::ops::Range;

use smallvec::SmallVec;

use super::{Pile, Read};
use crate::read::packed::{Call, Gaps};

/// Bases with their reported qualities.
#[derive(Default)]
pub struct Spelling {
    pub bases: Vec<u8>,
    pub qualities: Vec<u8>,
    /// The decibels that its context adds to each quality.
    pub corrections: Vec<i8>,
    /// The position that base 0 would face, as reckoned from each stretch between the gaps.
    pub diagonals: SmallVec<[i32; 4]>,
}

impl Pile {
    /// Spells the part of `read` that lies in `window`, with its clips laid along the reference.
    pub fn spell(&self, read: &Read, window: Range<i32>, out: &mut Spelling) {
        out.bases.clear();
        out.qualities.clear();
        out.corrections.clear();
        out.diagonals.clear();
        let mut position = read.span.start;
        for gap in Gaps(self.part(read, 0)) {
            let end = read.span.start + i32::from(gap.offset);
            if end == read.span.start {
                let first = end - gap.inserted.len() as i32;
                out.add_clip(first, gap.inserted, &window);
                continue;
            }
            self.spell_block(read, position..end, &window, out);
            position = end + i32::from(gap.deleted);
            if end == read.span.end {
                out.add_clip(end, gap.inserted, &window);
            } else if window.start < end && end < window.end {
                out.add_calls(gap.inserted);
            }
        }
        self.spell_block(read, position..read.span.end, &window, out);
        out.correct_the_rest(read);
    }

    fn spell_block(&self, read: &Read, block: Range<i32>, window: &Range<i32>, out: &mut Spelling) {
        let shown = block.start.max(window.start)..block.end.min(window.end);
        if shown.is_empty() {
            return;
        }
        out.correct_the_rest(read);
        let diagonal = out.note_diagonal(shown.start);
        out.bases.extend_from_slice(self.reference.get(shown.clone()));
        out.qualities.resize(out.bases.len(), read.quality);
        out.corrections.resize(out.bases.len(), read.correction);
        for (number, (position, call)) in self.mismatches(read).enumerate() {
            if shown.contains(&position) {
                let index = (position - diagonal) as usize;
                (out.bases[index], out.qualities[index]) = (call.base(), call.quality());
                out.corrections[index] = self.correction(read, number);
            }
        }
        for (position, quality) in self.poor_matches(read).filter(|it| shown.contains(&it.0)) {
            out.qualities[(position - diagonal) as usize] = quality;
            out.corrections[(position - diagonal) as usize] = 0;
        }
    }
}

impl Spelling {
    /// Gives the bases that face no position the corrections of matches.
    fn correct_the_rest(&mut self, read: &Read) {
        let rest = &self.qualities[self.corrections.len()..];
        self.corrections.extend(rest.iter().map(|&it| read.correction_of_match(it)));
    }

    /// Adds those of a clip's `calls` that lie in `window`, if the first lies at `start`.
    fn add_clip(&mut self, start: i32, calls: &[u8], window: &Range<i32>) {
        let index = |position: i32| (position - start).clamp(0, calls.len() as i32);
        let (first, end) = (index(window.start), index(window.end));
        if first < end {
            self.note_diagonal(start + first);
            self.add_calls(&calls[first as usize..end as usize]);
        }
    }

    fn add_calls(&mut self, calls: &[u8]) {
        self.bases.extend(calls.iter().map(|&call| Call(call).base()));
        self.qualities.extend(calls.iter().map(|&call| Call(call).quality()));
    }

    /// Notes that the next base faces `position`.
    fn note_diagonal(&mut self, position: i32) -> i32 {
        let diagonal = position - self.bases.len() as i32;
        if !self.diagonals.contains(&diagonal) {
            self.diagonals.push(diagonal);
        }
        diagonal
    }
}
