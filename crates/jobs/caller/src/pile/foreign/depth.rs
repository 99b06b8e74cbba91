//! Weighs the depth beside the edges at which reads leave the reference.
//!
//! If they are a chromosome's own, the stretch that they pass over has half the depth of its flanks. If they
//! are foreign, it has the usual depth, and they come on top of that. A library's depth varies from place to
//! place, so the flanks say more than the usual depth does.

use std::ops::Range;

use crate::{
    errors::phred,
    pile::{Pile, Read, Side},
    read::packed::Gap,
};

/// Where a chromosome is missing if the reads that leave at an edge are its own.
#[derive(Clone, Copy)]
pub struct Absence {
    /// The side on which they leave.
    pub side: Side,
    pub edge: i32,
    /// Unless it does not come back nearby.
    pub length: Option<i32>,
}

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

/// An absence that has no end in sight is measured for so many positions.
const SAMPLED: i32 = 240;

/// The standard deviations of a depth's logarithm, beyond chance: from that of its flanks, from that of
/// the other allele, and from the usual.
const LOCAL_SPREAD: f64 = 0.06;
const ALLELES_SPREAD: f64 = 0.1;
const GENERAL_SPREAD: f64 = 0.12;

/// The same where a stretch has too few reads. A shorter allele may amplify much better than the other.
const SHORTFALL_SPREAD: f64 = 0.25;

/// The share of the reads across a skip that have enough bases beyond it to show that.
const SEEN_TO_SKIP: f32 = 0.93;

/// No depth is rarer than by these decibels, given baits, amplicons and biases of GC.
const UNEVEN: f64 = 12.0;

/// A bait, an amplicon or an island of GC seldom raises the depth further from a place than the first. Beyond
/// that, it is measured for so many positions.
const BAITS_REACH: i32 = 1000;
const PROBE: i32 = 500;

/// Few exons are longer.
pub const LONG_EXON: i32 = 2500;

/// A library is too even to have raised a depth if none of the batch's other stretches of this length comes near it.
const STRETCH: i32 = 1500;

/// The share of the usual depth that a stretch has with one further copy.
const WITH_COPY: f32 = 1.5;

/// The decibels against its having more.
const SEVERAL_COPIES: f64 = 6.0;

/// The depths on both sides of an exon's end are compared for so many positions.
pub const NEAR: i32 = 1200;

/// About the length of a read.
const READ: i32 = 150;

/// Past this depth, a library's unevenness matters more than chance.
pub const TELLING_DEPTH: f32 = 40.0;

/// With less than this share of the usual depth, at least one chromosome is surely missing.
const LEAST_SHARE: f32 = 0.55;

impl Pile {
    /// The decibels that the depth gives for no chromosome's being missing on either side of an island.
    pub(super) fn odds_of_absences(&self, absences: &[Absence], usual: f32) -> f64 {
        let across = self.ordinary_depth(absences.iter().map(|it| it.edge));
        let beyond = self.ordinary_depth(absences.iter().flat_map(|it| it.positions()));
        // The flank may be a short exon, which the median passes over.
        let flank = |absence: &Absence| {
            let length = absence.length?;
            let positions = [100, 175, 250, 325, 400].map(|it| absence.at(length + it));
            let mut depths = positions.map(|it| self.whole_depth([it]).mean);
            depths.sort_by(f32::total_cmp);
            Some(Measure { mean: depths[2], ..self.whole_depth(positions) })
        };
        let flanks = absences.iter().filter_map(flank).reduce(Measure::with);
        // An exome has few reads beyond its exons, and the edges are then all that there is to go by.
        let is_bare = flanks.is_none() && beyond.mean < 0.6 * across.mean;
        let inside = if is_bare { across } else { beyond };
        odds(inside, usual, || match flanks {
            None => inside.unevenness(usual / 2.0),
            Some(flanks) => {
                // A flank that is shallower than usual may lack a chromosome too.
                let flanks = Measure { mean: flanks.mean.max(usual), ..flanks };
                inside.misfit(flanks, 0.5, LOCAL_SPREAD) + flanks.unevenness(usual)
            }
        })
    }

    /// The same for a `span` that some reads skip. If those are a chromosome's, they are as many as the others.
    pub(super) fn odds_of_intron(&self, span: Range<i32>, usual: f32) -> f64 {
        let length = Some(span.len() as i32);
        let inside = self
            .ordinary_depth(Absence { side: Side::Right, edge: span.start, length }.positions());
        let skips = |read: &Read| {
            self.leaves(read, Side::Right, span.start) || self.leaves(read, Side::Left, span.end)
        };
        let reads = self.over(span.start - 1..span.end + 1).map(|(_, read)| read);
        let reads = Vec::from_iter(reads.filter(|it| skips(it)));
        let mean = reads.iter().map(|it| it.stands_for).sum::<f32>() / SEEN_TO_SKIP;
        let skipping = Measure { mean, fragments: reads.len() };
        let both = inside.with(skipping);
        odds(inside, usual, || {
            inside.misfit(skipping, 1.0, ALLELES_SPREAD)
                + both.unevenness(usual / 2.0)
                + self.odds_of_long_exons(&span, usual)
        })
    }

    /// The decibels against a library's own unevenness, if the depth is still raised far from both ends of an
    /// `intron`. Short exons are known by their other ends, so this is what the copy of a lone one looks like.
    fn odds_of_long_exons(&self, intron: &Range<i32>, usual: f32) -> f64 {
        let depth =
            |start: i32, length| self.whole_depth((start..start + length).step_by(3 * STEP));
        let sides = [intron.start - BAITS_REACH - PROBE, intron.end + BAITS_REACH];
        let sides = sides.into_iter().map(|it| depth(it, PROBE)).filter(|it| it.fragments > 0);
        let lower = sides.min_by(|a, b| a.mean.total_cmp(&b.mean));
        let Some(lower) = lower.filter(|it| it.mean > usual) else { return 0.0 };
        let Range { start, end } = self.in_sight();
        let exons = intron.start - LONG_EXON - STRETCH..intron.end + LONG_EXON;
        let others = (start..end - STRETCH).step_by(STRETCH as usize);
        let others = others.filter(|it| !exons.contains(it)).map(|it| depth(it, STRETCH));
        let deepest = others.filter(|it| it.fragments > 0).map(|it| it.mean).reduce(f32::max);
        let is_even = deepest.is_some_and(|it| it < lower.mean.midpoint(usual));
        if is_even { lower.unevenness(usual) } else { 0.0 }
    }

    /// The decibels that the depths in an exon's `span` and `beyond` its `ends` give for its having a further copy.
    /// The first are against a chromosome's being missing beyond, and the second against there being nothing amiss.
    pub(super) fn odds_of_copy(
        &self,
        span: &Range<i32>,
        ends: &[i32],
        beyond: impl IntoIterator<Item = i32>,
        usual: f32,
    ) -> [f64; 2] {
        // Further in, the library's depth may be another.
        let is_near = |position: &i32| ends.iter().any(|it| (it - position).abs() <= NEAR);
        let inside =
            self.whole_depth(span.clone().step_by(STEP.min(span.len() / 4 + 1)).filter(is_near));
        let (across, beyond) =
            (self.ordinary_depth(ends.iter().copied()), self.ordinary_depth(beyond));
        // An exome has few reads beyond its exons.
        let outside = if beyond.mean < 0.6 * across.mean { across } else { beyond };
        if outside.mean < LEAST_SHARE / 2.0 * usual || inside.fragments == 0 {
            return [f64::NEG_INFINITY; 2];
        }
        // The decibels against a place whose two depths are these shares of its own, and that depth.
        let against = |inside_share: f32, outside_share: f32| {
            let (inside, outside) = (inside.over(inside_share), outside.over(outside_share));
            let variance = inside.variance() + outside.variance() + LOCAL_SPREAD * LOCAL_SPREAD;
            (misfit(outside.mean / inside.mean, variance), inside.pooled(outside))
        };
        // A copy's reads raise the depth, so a shallow place gets no benefit of the doubt.
        let against_copy = |share: f32| {
            let (misfit, level) = against(share, 1.0);
            misfit
                + if level.mean < usual { level.surprise(usual) } else { level.unevenness(usual) }
        };
        let several = (inside.mean / outside.mean).max(2.0);
        let against_copy = against_copy(WITH_COPY).min(against_copy(several) + SEVERAL_COPIES);
        [0.5, 1.0].map(|share| {
            let (misfit, level) = against(1.0, share);
            misfit + level.unevenness(usual) - against_copy
        })
    }

    /// The decibels that each base of `span` adds for its having a further copy, summed. It allows for chance alone.
    pub(super) fn odds_of_extent(&self, span: Range<i32>, usual: f32) -> f64 {
        let index = |position| self.reads.partition_point(|it| it.span.start < position);
        // A read that starts so much sooner has its middle there.
        let reads = &self.reads[index(span.start - READ / 2)..index(span.end - READ / 2)];
        let bases: f32 = reads.iter().map(|it| it.stands_for * it.span.len() as f32).sum();
        let fragments = usual.min(TELLING_DEPTH) * span.len() as f32 / (2 * READ) as f32;
        let share = (bases / (usual * span.len() as f32)).min(WITH_COPY + 0.25);
        nats(f64::from(fragments * (share * libm::logf(WITH_COPY) - (WITH_COPY - 1.0))))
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

    /// That of all reads at some `positions`.
    fn whole_depth(&self, positions: impl IntoIterator<Item = i32>) -> Measure {
        self.measure(positions, |read, position| read.span.contains(&position).then_some(1.0))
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

/// The decibels by which the depth `inside` a stretch is likelier that of both chromosomes, given those
/// `against_one`.
fn odds(inside: Measure, usual: f32, against_one: impl FnOnce() -> f64) -> f64 {
    match inside.mean < LEAST_SHARE * usual {
        true => f64::NEG_INFINITY,
        false => against_one() - inside.unevenness(usual),
    }
}

/// The decibels against a `ratio` whose logarithm should be 0, with this `variance`.
fn misfit(ratio: f32, variance: f64) -> f64 {
    let distance = libm::log(ratio.into());
    nats(1.0) * distance * distance / (2.0 * variance)
}

/// The decibels in a natural logarithm of odds.
pub fn nats(logarithm: f64) -> f64 {
    phred(libm::exp(-1.0)) * logarithm
}

impl Absence {
    /// The position that lies so many `steps` beyond its edge.
    fn at(self, steps: i32) -> i32 {
        if self.side == Side::Left { self.edge - steps } else { self.edge + steps }
    }

    /// Some that are spread over it, from its edge on.
    fn positions(self) -> impl Iterator<Item = i32> {
        let length = self.length.unwrap_or(SAMPLED);
        let steps = (length as usize).div_ceil(STEP) as i32;
        (0..=steps).map(move |step| self.at(step * length / steps))
    }
}

impl Measure {
    /// That of its logarithm, by chance alone.
    fn variance(self) -> f64 {
        1.0 / self.fragments.max(1) as f64
    }

    /// The decibels against its being `expected`, in a library whose depth varies.
    fn unevenness(self, expected: f32) -> f64 {
        self.surprise(expected).min(UNEVEN)
    }

    /// The same in one that has no baits or amplicons.
    fn surprise(self, expected: f32) -> f64 {
        misfit(self.mean / expected, self.variance() + GENERAL_SPREAD * GENERAL_SPREAD)
    }

    /// The decibels against its being this `share` of an `other` nearby, give or take a `spread`.
    fn misfit(self, other: Self, share: f32, spread: f64) -> f64 {
        let ratio = self.mean / (share * other.mean);
        let spread = if ratio < 1.0 { SHORTFALL_SPREAD } else { spread };
        misfit(ratio, self.variance() + other.variance() + spread * spread)
    }

    /// The depth of which it is this `share`.
    fn over(self, share: f32) -> Self {
        Self { mean: self.mean / share, ..self }
    }

    /// The mean of both, each by its fragments.
    fn pooled(self, other: Self) -> Self {
        let fragments = self.fragments + other.fragments;
        let sum = self.mean * self.fragments as f32 + other.mean * other.fragments as f32;
        Self { mean: sum / fragments as f32, fragments }
    }

    /// The mean of both.
    fn with(self, other: Self) -> Self {
        Self { mean: self.mean.midpoint(other.mean), fragments: self.fragments + other.fragments }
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
