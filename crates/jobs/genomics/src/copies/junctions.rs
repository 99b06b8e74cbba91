//! Finds the losses whose ends show in the breakpoints, and not in the depth.
//!
//! Viterbi's algorithm changes its state only where the depth or the SNPs do. A loss that adjoins a dip of its own
//! depth so becomes part of the dip. But it still lies between two breakpoints that face each other, and has no
//! heterozygote. If the breakpoints are missed, a long gap between heterozygotes is all that is left of it.
//!
//! Chimeras make breakpoints too, above all where the depth is low. So one at which the depth does not change is
//! believed only if the sample has few *strays*: breakpoints that belong to no event.

use std::{cmp, ops::Range};

use super::{
    Event,
    events::{SHORTEST, WIDEST_GAP},
    log_likelihood,
    segments::{CHANGE, Cut, Segment, Segmentation, Totals},
};

/// A breakpoint is believed if a stray is less likely than this to lie where it could.
const RARE: f64 = 0.02;

/// The depth changes at a breakpoint if it does within so many bins.
const NEAR_BINS: u32 = 8;

impl Segmentation {
    /// Gives each such loss a segment of its own, unless it lies in an event that may be whole: one whose ends are
    /// breakpoints, one that `is_between_repeats`, or any if the loss's own breakpoints are in doubt.
    pub fn part_losses_from_dips(&mut self, is_between_repeats: impl Fn(&Event) -> bool) {
        if self.ploidy != 2 {
            return;
        }
        let facing = self.borders.array_windows().filter(|[a, b]| !a.0.rises && b.0.rises);
        let losses = facing.map(|&[start, end]| {
            let ends = [(start, [2, 1]), (end, [1, 2])].map(|((border, before), states)| Cut {
                position: border.position,
                is_sharp: true,
                states,
                before,
            });
            Segment { state: 1, is_biased: false, ends }
        });
        let mut losses = Vec::from_iter(losses.filter(|it| self.has_one_copy(it)));
        self.strays_a_bin = self.count_strays(&losses);
        losses.iter_mut().for_each(|it| self.doubt_level_ends(it));
        let runs = self.runs(1);
        losses.retain(|loss| {
            let earlier = &runs[..runs.partition_point(|it| it.span().start <= loss.span().start)];
            earlier.last().filter(|it| it.span().end >= loss.span().end).is_none_or(|run| {
                let event = self.outline(run);
                loss.ends.iter().all(|it| it.is_sharp)
                    && event.sharp_ends < 2
                    && !is_between_repeats(&event)
            })
        });
        for loss in losses {
            self.splice(loss);
            self.parted.extend(loss.ends.map(|it| it.position));
        }
        std::mem::take(&mut self.long_gaps).into_iter().for_each(|it| self.suspect_dips_in(it));
    }

    /// Takes for a loss what a long `gap` between heterozygotes has of any dip, in case its junction was not seen.
    fn suspect_dips_in(&mut self, gap: [Totals; 2]) {
        let cut =
            |before: Totals, states| Cut { position: before.end, is_sharp: false, states, before };
        let ends = [cut(gap[0], [2, 1]), cut(gap[1], [1, 2])];
        let gap = Segment { state: 1, is_biased: false, ends };
        let dips = self.segments[self.overlapping(&gap)].iter().filter(|it| it.is_a_dip());
        let within = dips.map(|dip| {
            let start = cmp::max_by_key(dip.ends[0], ends[0], |it| it.before.bins);
            let end = cmp::min_by_key(ends[1], dip.ends[1], |it| it.before.bins);
            let ends = [(start, [2, 1]), (end, [1, 2])];
            Segment { ends: ends.map(|(it, states)| Cut { is_sharp: false, states, ..it }), ..gap }
        });
        let is_suspect =
            |it: &Segment| self.has_one_copy(it) && self.noise.is_a_long_gap(it.bins());
        Vec::from_iter(within.filter(is_suspect)).into_iter().for_each(|it| self.splice(it));
    }

    /// Whether a breakpoint at which the depth changes is unlikely to be a stray.
    pub fn believes_a_lone_breakpoint(&self) -> bool {
        self.strays_a_bin * f64::from(2 * NEAR_BINS) < RARE
    }

    /// Those of one direction in a bin: among all bins, or among those of low depth if they have more.
    fn count_strays(&self, losses: &[Segment]) -> f64 {
        let cuts = self.segments.iter().chain(losses).flat_map(|it| it.ends);
        let mut used = Vec::from_iter(cuts.filter(|it| it.is_sharp).map(|it| it.position));
        used.sort_unstable();
        let strays = self.borders.iter().filter(|it| used.binary_search(&it.0.position).is_err());
        let strays = Vec::from_iter(strays.map(|it| it.1.bins));
        let rate = |counts: fn(&&Segment) -> bool| {
            let (mut found, mut bins) = (0, 0);
            for segment in self.segments.iter().filter(counts) {
                found += count_within(&strays, segment.bin_numbers());
                bins += segment.bins();
            }
            found as f64 / f64::from(2 * bins.max(1))
        };
        rate(|_| true).max(rate(|it| it.is_low()))
    }

    /// An end of a `loss` beyond which the depth stays low is sharp only if a stray is unlikely, and no other
    /// breakpoint lies in the stretch that could be lost.
    fn doubt_level_ends(&self, loss: &mut Segment) {
        let (Range { start, end }, covered) = (loss.bin_numbers(), self.overlapping(loss));
        let before = self.segments[..=covered.start].iter().rev().take_while(|it| it.is_low());
        let after = self.segments[covered.end - 1..].iter().take_while(|it| it.is_low());
        let low = before.last().map_or(start, |it| it.bin_numbers().start.min(start))
            ..after.last().map_or(end, |it| it.bin_numbers().end.max(end));
        let hets = self.hets_within(start + 1..end - 1);
        let room =
            self.hets[..hets.start].last().map_or(low.start, |&it| it.clamp(low.start, start))
                ..self.hets.get(hets.end).map_or(low.end, |&it| it.clamp(end, low.end));
        let [first, next] = [room.start, room.end + 1]
            .map(|bin| self.borders.partition_point(|it| it.1.bins < bin));
        if next - first > 2 || self.strays_a_bin * room.len() as f64 >= RARE {
            loss.ends[0].is_sharp = start - low.start <= NEAR_BINS;
            loss.ends[1].is_sharp = low.end - end <= NEAR_BINS;
        }
    }

    /// Whether the depth and the SNPs of a `stretch` are those of one copy, all along it. In ordinary depth, Viterbi's
    /// verdict stands.
    fn has_one_copy(&self, stretch: &Segment) -> bool {
        let Range { start, end } = stretch.bin_numbers();
        if end < start + 2 || stretch.span().start + SHORTEST > stretch.span().end {
            return false;
        }
        let covered = &self.segments[self.overlapping(stretch)];
        let ordinary = covered.iter().filter(|it| !it.is_low());
        let ordinary = ordinary.map(|it| it.ends.map(|cut| cut.before.bins.clamp(start, end)));
        let ordinary_bins: u32 = ordinary.map(|[from, to]| to.saturating_sub(from)).sum();
        let mean = stretch.copies() / f64::from(stretch.bins());
        let by_depth = log_likelihood(mean, 1.0) - log_likelihood(mean, 2.0);
        // The bins at its ends reach beyond it.
        self.hets_within(start + 1..end - 1).is_empty()
            && covered.iter().all(|it| matches!(it.state, 1 | 2))
            && covered.iter().any(Segment::is_low)
            && f64::from(ordinary_bins) * self.noise.weight <= WIDEST_GAP
            && f64::from(stretch.bins()) * self.noise.weight * by_depth > CHANGE
    }

    /// The places of the segments that have some of a `stretch`.
    fn overlapping(&self, stretch: &Segment) -> Range<usize> {
        let starting_before = |it: u64| self.segments.partition_point(|own| own.span().start < it);
        starting_before(stretch.span().start + 1).saturating_sub(1)
            ..starting_before(stretch.span().end)
    }

    fn splice(&mut self, loss: Segment) {
        let covered = self.overlapping(&loss);
        // What lies between the loss and the first heterozygote of a dip belongs to that.
        let goes_on = |own: usize, side: usize, other: Option<usize>| {
            let is_a_dip =
                other.and_then(|it| self.segments.get(it)).is_some_and(Segment::is_a_dip);
            let Segment { state, ends, .. } = self.segments[own];
            usize::from(state == 1 && !ends[side].is_sharp && is_a_dip)
        };
        let covered = covered.start - goes_on(covered.start, 0, covered.start.checked_sub(1))
            ..covered.end + goes_on(covered.end - 1, 1, Some(covered.end));
        let (mut before, mut after) =
            (self.segments[covered.start], self.segments[covered.end - 1]);
        // The loss's breakpoints say nothing for what is left of the dips.
        before.ends[1] = Cut { is_sharp: false, ..loss.ends[0] };
        after.ends[0] = Cut { is_sharp: false, ..loss.ends[1] };
        let [before, after] = [before, after]
            .map(|it| (it.ends[0].before.bins < it.ends[1].before.bins).then_some(it));
        self.segments.splice(covered, before.into_iter().chain([loss]).chain(after));
    }
}

/// How many of some ascending `numbers` lie in a `range`.
fn count_within(numbers: &[u32], range: Range<u32>) -> usize {
    numbers.partition_point(|&it| it < range.end) - numbers.partition_point(|&it| it < range.start)
}
