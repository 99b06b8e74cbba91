//! What a region's batches have shown of further copies so far, and what follows from it.
//!
//! A copy is believed in only where fragments skip from it, as from one exon to the next. At an end that is surely a copy's,
//! the fragments can be told apart, so the sample's own are called from. The rest of such an exon is *contested*.

use std::ops::Range;

use super::{Foreign, depth::TELLING_DEPTH, edge::OVERHANG, end::End, surplus};
use crate::{
    pile::{Pile, Read, Side},
    read::Mate,
};

#[derive(Default)]
pub struct Trail {
    /// Each starts where the last ends.
    legs: Vec<Leg>,
    /// Where a copy may lie, in order.
    copied: Vec<Range<i32>>,
    /// Where foreign fragments have been told from the others.
    sorted: Vec<Range<i32>>,
}

/// A short stretch with no end inside.
pub struct Leg {
    pub span: Range<i32>,
    /// The one at its start.
    pub end: Option<End>,
    /// Whether a contig ends nearby. Its depth fades there, and the next one's may be any.
    pub is_at_border: bool,
    /// Those of the reads that have their middles on it, before thinning.
    bases: f32,
}

/// The length of most legs.
const LEG: i32 = 200;

/// An exon has the first chance of a copy all along it, and the second somewhere. The first is also enough to contest an
/// intron's deletion. From the third on, the fragments that leave at an end are dropped.
const DOUBT: f64 = 0.01;
const LIKELY: f64 = 0.5;
const SURE: f64 = 0.999;

/// Within so many positions of a sure exon a much smaller chance will do, and no skip is needed. Few places are so
/// near one, and a gene has other exons.
const GENE: i32 = 10_000;
const DOUBT_IN_GENE: f64 = 0.0002;

/// A longer stretch of raised depth is a gain, or has two chromosomes in a region that mostly has one.
const LONGEST_EXON: usize = 10_000;

/// The same for what is seen of one that runs out of sight.
const LONGEST_CUT_EXON: usize = 3500;

/// So far from a copy's end, enough of the sample's own fragments reach past it to call from.
const REACH: i32 = 300;

/// Few fragments are longer.
const FRAGMENT: i32 = 400;

impl Trail {
    /// Adds a pile's reads and `ends`. What the last batch saw of its `own` span and beyond is replaced.
    pub(super) fn extend(&mut self, pile: &Pile, ends: Vec<End>, own: &Range<i32>) {
        self.legs.truncate(self.legs.partition_point(|it| it.span.start < own.start));
        let (first, in_sight) = (self.legs.len(), pile.in_sight());
        let mut start = self.legs.last().map_or(in_sight.start, |it| it.span.end);
        let from = start;
        let mut ends = ends.into_iter().filter(|it| it.position >= from).peekable();
        while start < in_sight.end {
            let end = ends.next_if(|it| it.position <= start);
            let next = ends.peek().map_or(in_sight.end, |it| it.position.max(start + 1));
            let last = (start + LEG).min(next).min(in_sight.end);
            let last = if start < own.end { last.min(own.end) } else { last };
            let is_at_border = !pile.reference.is_contiguous(start - FRAGMENT..start + FRAGMENT);
            self.legs.push(Leg { span: start..last, end, is_at_border, bases: 0.0 });
            start = last;
        }
        let (legs, mut index) = (&mut self.legs[first..], 0);
        for read in &pile.reads {
            let Some((middle, bases)) = pile.middle(read) else { continue };
            if (from..start).contains(&middle) {
                while middle >= legs[index].span.end {
                    index += 1;
                }
                while middle < legs[index].span.start {
                    index -= 1;
                }
                legs[index].bases += read.stands_for * bases as f32;
            }
        }
    }

    /// Weighs all legs anew, and gives the ends that are surely a copy's, as far as they bear on a batch's `own` span.
    pub(super) fn judge(&mut self, pile: &Pile, usual: f32, own: &Range<i32>) -> Vec<Foreign> {
        self.copied.clear();
        if !self.legs.iter().filter_map(|it| it.end.as_ref()).any(|it| it.is_skip) {
            return Vec::new();
        }
        let usual = self.commonest_depth(self.commonest_depth(usual));
        // A deep pile's counts are not left to chance.
        let scale = f64::from((TELLING_DEPTH / usual).min(1.0) / pile.bases_per_fragment());
        let fragments = |leg: &Leg| [leg.bases, usual * leg.span.len() as f32];
        let is_cut =
            [self.legs.first().is_some_and(|it| it.span.start < 0), pile.in_sight().end >= own.end];
        let chances = surplus::chances(&self.legs, is_cut, |it| {
            fragments(it).map(|it| scale * f64::from(it))
        });
        let has_copy = self.copies(&chances);
        let mut foreign = Vec::new();
        for (index, Leg { span, end, .. }) in self.legs.iter().enumerate() {
            if has_copy[index] {
                let [before, after] = [0, self.legs.len() - 1]
                    .map(|it| if it == index { FRAGMENT } else { OVERHANG });
                self.copied.push(span.start - before..span.end + after);
            }
            let Some(end) = end.as_ref().filter(|_| index > 0) else { continue };
            let (inside, outside) = match end.side {
                Side::Left => (index, index - 1),
                Side::Right => (index - 1, index),
            };
            let is_sure = has_copy[inside] && chances[inside] >= SURE && chances[outside] < LIKELY;
            if is_sure && end.position < own.end - FRAGMENT {
                let [a, b] =
                    [-REACH, 2 * OVERHANG].map(|it| end.position + end.side.outwards() * it);
                // The next batch must find the signs of its own ends as they were.
                let sorted = a.min(b).max(own.start)..a.max(b).min(own.end - FRAGMENT);
                let (edges, fragments) = (end.edges.clone(), end.fragments.clone());
                if !sorted.is_empty() {
                    foreign.push(Foreign { sorted, edges, fragments });
                }
            } else if has_copy[inside] || end.way.is_intron() && chances[inside] > DOUBT {
                // What its reads skip may be an intron or a deletion, whose record lies before it.
                let skip = |it: i32| it.min(end.position) - OVERHANG..it.max(end.position);
                self.copied.extend(end.edges.iter().map(|it| skip(it.1)));
            }
        }
        self.copied = joined(std::mem::take(&mut self.copied));
        foreign
    }

    /// For each leg, whether it is taken to have a copy, given its chance of one.
    fn copies(&self, chances: &[f64]) -> Vec<bool> {
        let doubted = Vec::from_iter((0..chances.len()).filter(|&it| chances[it] > DOUBT));
        let runs = doubted.chunk_by(|a, b| a + 1 == *b).map(|it| it[0]..it[it.len() - 1] + 1);
        let span =
            |run: &Range<usize>| self.legs[run.start].span.start..self.legs[run.end - 1].span.end;
        let best = |run: &Range<usize>| chances[run.clone()].iter().copied().fold(0.0, f64::max);
        let is_too_long = |run: &Range<usize>| {
            let is_cut = run.start == 0 || run.end == self.legs.len();
            span(run).len() > if is_cut { LONGEST_CUT_EXON } else { LONGEST_EXON }
        };
        let (too_long, mut exons): (Vec<_>, Vec<_>) = runs.partition(is_too_long);
        exons.retain(|run| best(run) >= LIKELY && self.has_an_exons_ends(run));
        let sure = exons.iter().filter(|run| best(run) >= SURE).map(span);
        let genes = Vec::from_iter(sure.map(|it| it.start - GENE..it.end + GENE));
        let is_in_gene = |leg: &Leg| genes.iter().any(|it| it.contains(&leg.span.start));
        let legs = self.legs.iter().zip(chances);
        let mut has_copy =
            Vec::from_iter(legs.map(|(leg, &chance)| chance > DOUBT_IN_GENE && is_in_gene(leg)));
        exons.into_iter().for_each(|run| has_copy[run].fill(true));
        too_long.into_iter().for_each(|run| has_copy[run].fill(false));
        has_copy
    }

    /// Whether fragments skip an intron from a `run` of legs. A long skip with other ends will do if they leave it on both sides.
    fn has_an_exons_ends(&self, run: &Range<usize>) -> bool {
        // Its last end starts the next leg.
        let ends =
            || self.legs[run.start..].iter().take(run.len() + 1).filter_map(|it| it.end.as_ref());
        let leave_on = |side| ends().any(|it| it.side == side && it.weight > 0.0);
        let are_enclosed = leave_on(Side::Left) && leave_on(Side::Right);
        ends().any(|it| it.is_skip && (it.way.is_intron() || are_enclosed))
    }

    /// The mean depth of the kilobases that are near a `guess`. Long exons raise a median.
    fn commonest_depth(&self, guess: f32) -> f32 {
        const NEAR: f32 = 0.22;
        let kilobases = self.legs.chunks((1000 / LEG) as usize).map(|legs| {
            let length = legs[legs.len() - 1].span.end - legs[0].span.start;
            [legs.iter().map(|it| it.bases).sum(), length as f32]
        });
        let near =
            kilobases.filter(|[bases, length]| (bases / length - guess).abs() < NEAR * guess);
        let sums = near.reduce(|a, b| [a[0] + b[0], a[1] + b[1]]);
        sums.map_or(guess, |[bases, length]| bases / length)
    }

    pub(super) fn copied(&self) -> &[Range<i32>] {
        &self.copied
    }

    /// What lies before a batch's `own` span has been called already.
    pub(super) fn note_sorted(&mut self, foreign: &[Foreign], own: &Range<i32>) {
        let spans = foreign.iter().map(|it| it.sorted.start.max(own.start)..it.sorted.end);
        self.sorted.extend(spans.filter(|it| !it.is_empty()));
    }

    /// The contested stretches, in order and apart.
    pub fn contested(self) -> Vec<Range<i32>> {
        let (sorted, mut contested) = (joined(self.sorted), Vec::new());
        for Range { mut start, end } in self.copied {
            for gap in sorted.iter().filter(|it| it.start < end) {
                contested.push(start..gap.start);
                start = start.max(gap.end);
            }
            contested.push(start..end);
        }
        contested.retain(|it| !it.is_empty());
        contested
    }
}

impl Pile {
    /// The position of a read's middle base, unless that is clipped, and the number of its bases. An aligner puts a
    /// read with its longer part, so the middles are evenly spread right up to a copy's end.
    #[inline]
    fn middle(&self, read: &Read) -> Option<(i32, i32)> {
        let extent = read.extent();
        let mut bases = extent.end - extent.start;
        let mut middle = extent.start + bases / 2;
        if read.has_gaps() {
            bases -= self.skips(read).map(|it| it.len() as i32).sum::<i32>();
            let pass =
                |at, skip: Range<i32>| if at < skip.start { at } else { at + skip.len() as i32 };
            middle = self.skips(read).fold(extent.start + bases / 2, pass);
        }
        read.span.contains(&middle).then_some((middle, bases))
    }

    /// Mates come together, so it is fragments whose number chance decides.
    fn bases_per_fragment(&self) -> f32 {
        let some = self.reads.iter().step_by(self.reads.len().div_ceil(64));
        let bases = some.clone().map(|it| it.span.len() as f32).sum::<f32>();
        bases / some.map(|it| if it.mate == Mate::Merged { 1.0 } else { 0.5 }).sum::<f32>()
    }
}

/// The same positions as some `spans`, in order and apart.
pub fn joined(mut spans: Vec<Range<i32>>) -> Vec<Range<i32>> {
    spans.sort_by_key(|it| it.start);
    spans.dedup_by(|next, last| {
        let meets = next.start <= last.end;
        if meets {
            last.end = last.end.max(next.end);
        }
        meets
    });
    spans
}
