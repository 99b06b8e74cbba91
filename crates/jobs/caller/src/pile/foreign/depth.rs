//! Weighs the depth beside the edges at which reads leave the reference.
//!
//! If they are a chromosome's own, the other reads have half the usual depth. If they are foreign, they come on top of
//! the usual depth.

use std::ops::Range;

use super::edge::Edge;
use crate::{
    errors::phred,
    pile::{Pile, Read, Side},
    read::packed::Gap,
};

/// A depth before thinning, and the number of fragments that tell it.
#[derive(Clone, Copy)]
pub struct Measure {
    pub mean: f32,
    fragments: usize,
}

/// A read goes straight on at a place if it has so many bases on each side, and no gap as long.
const FLANK: i32 = 12;

/// The distance between the positions at which a depth is taken.
const STEP: usize = 40;

/// It is taken for so many positions beyond an edge.
const SAMPLED: i32 = 240;

/// The standard deviation of a depth's logarithm from that of the usual, beyond chance.
const SPREAD: f64 = 0.12;

/// No depth is rarer than by these decibels, given baits, amplicons and biases of GC.
const UNEVEN: f64 = 12.0;

/// Past this depth, a library's unevenness matters more than chance.
pub const TELLING_DEPTH: f32 = 40.0;

/// With less than this share of the usual depth, at least one chromosome is surely missing.
const LEAST_SHARE: f32 = 0.55;

impl Pile {
    /// The decibels by which the reads that go straight on at an island's `ends` are likelier of two chromosomes than of one.
    pub(super) fn odds_of_both_chromosomes(&self, ends: &[&Edge], usual: f32) -> f64 {
        let across = self.ordinary_depth(ends.iter().map(|it| it.position));
        let beyond = self.ordinary_depth(ends.iter().flat_map(|edge| {
            (0..=SAMPLED).step_by(STEP).map(|it| edge.position + edge.side.outwards() * it)
        }));
        // An exome has few reads beyond its exons, and the edges are then all that there is to go by.
        let depth = if beyond.mean < 0.6 * across.mean { across } else { beyond };
        if depth.mean < LEAST_SHARE * usual {
            return f64::NEG_INFINITY;
        }
        depth.unevenness(usual / 2.0) - depth.unevenness(usual)
    }

    /// That of the reads that go straight on at some `positions`, and never leave the reference.
    pub(super) fn ordinary_depth(&self, positions: impl IntoIterator<Item = i32>) -> Measure {
        let stays = |read: &Read| {
            let is_short = |gap: Gap| gap.inserted.len().max(gap.deleted.into()) < FLANK as usize;
            !self.has_long_clip(read, Side::Left)
                && !self.has_long_clip(read, Side::Right)
                && self.gaps(read).all(|(_, gap)| is_short(gap))
        };
        self.measure(positions, |read, position| {
            let Range { start, end } = read.span;
            // Each also stands for those that end too near.
            let weight = ((end - start) as f32 / (end - start - 2 * FLANK) as f32).min(2.0);
            (start + FLANK <= position && position + FLANK < end && stays(read)).then_some(weight)
        })
    }

    /// From the first read's end to the last one's start. Beyond that, reads may be missing.
    pub(super) fn in_sight(&self) -> Range<i32> {
        let start = self.reads.first().map_or(0, |it| it.span.end);
        let end = self.reads.last().map_or(0, |it| it.span.start) + 1;
        start.min(end - 1)..end
    }

    /// The mean at some `positions` of the reads that have a `weight` there. Those past the pile's ends are left out.
    fn measure(
        &self,
        positions: impl IntoIterator<Item = i32>,
        weight: impl Fn(&Read, i32) -> Option<f32>,
    ) -> Measure {
        let in_sight = self.in_sight();
        let (mut sum, mut count, mut fragments) = (0.0, 0, Vec::new());
        for position in positions.into_iter().filter(|it| in_sight.contains(it)) {
            for (_, read) in self.over(position..position + 1) {
                if let Some(weight) = weight(read, position) {
                    sum += weight * read.stands_for;
                    fragments.push(read.fragment);
                }
            }
            count += 1;
        }
        fragments.sort_unstable();
        fragments.dedup();
        Measure { mean: sum / count.max(1) as f32, fragments: fragments.len() }
    }

    /// That of the region's widest batch so far, since one exon may be most of a narrow one.
    pub(super) fn usual_depth(&mut self) -> f32 {
        if self.in_sight().len() > self.widest.0 {
            self.widest = (self.in_sight().len(), self.median_depth());
        }
        self.widest.1
    }

    /// Before thinning, and without the bare stretches between an exome's targets.
    fn median_depth(&self) -> f32 {
        const PROBES: usize = 255;
        let probe = |Read { span, stands_for, .. }: &Read| {
            let reads = self.depth(span.start.midpoint(span.end)).max(1) as f32;
            Probe { depth: stands_for * reads, bases: span.len() as f32, reads }
        };
        let reads = self.reads.iter().step_by(self.reads.len().div_ceil(PROBES));
        let mut probes = Vec::from_iter(reads.map(probe));
        probes.sort_by(|a, b| a.depth.total_cmp(&b.depth));
        let of_bases = median(&probes, |it| it.bases);
        let covered = &probes[probes.partition_point(|it| it.depth < of_bases / 4.0)..];
        median(covered, |it| it.bases / it.reads)
    }
}

/// The decibels in a natural logarithm of odds.
pub fn nats(logarithm: f64) -> f64 {
    phred(libm::exp(-1.0)) * logarithm
}

impl Measure {
    /// The decibels against its being `expected`, in a library whose depth varies.
    fn unevenness(self, expected: f32) -> f64 {
        let variance = 1.0 / self.fragments.max(1) as f64 + SPREAD * SPREAD;
        let distance = libm::log((self.mean / expected).into());
        nats(distance * distance / (2.0 * variance)).min(UNEVEN)
    }
}

/// The middle of one read.
struct Probe {
    /// Before thinning.
    depth: f32,
    /// The read's own.
    bases: f32,
    /// Those that thinning has left there.
    reads: f32,
}

/// The median depth of some `probes` that are in its order, if each has this `weight`.
fn median(probes: &[Probe], weight: impl Fn(&Probe) -> f32) -> f32 {
    let mut left = probes.iter().map(&weight).sum::<f32>() / 2.0;
    let middle = probes.iter().find(|it| {
        left -= weight(it);
        left < 0.0
    });
    middle.map_or(1.0, |it| it.depth)
}
