//! What a lack of heterozygotes says for a loss.
//!
//! By itself it says next to nothing, since a dip in depth may lie in a run of homozygosity of any length.
//! What such a run seldom does is to begin and end where the depth changes. Even that happens, so it counts only
//! beside a breakpoint that is no [stray](super::junctions), or where [repeats](super::repeats) or a chromosome's end explain why there is none.
//!
//! The gaps between a person's heterozygotes have a long tail. One is taken to be longer than `x` times their
//! mean with a chance of `1 / (1 + x)²`. Two copies have one gap across the stretch. One copy has a gap that
//! ends at either end of it, and nothing to explain between those.

use std::{iter, ops::Range};

use super::{
    calibration::Noise,
    segments::{Segment, Segmentation},
};

/// From this weight on, which is about 20x, a dip to half the depth leaves most heterozygotes sure.
const SHOWS_MOST: f64 = 2.5;

/// A gap is long from so many times their mean on.
const LONG_GAP: f64 = 4.0;

impl Noise {
    /// Whether a dip would seldom go on for so many `bins` without a sure heterozygote.
    pub fn is_a_long_gap(self, bins: u32) -> bool {
        self.visible() * f64::from(bins) * self.heterozygosity >= LONG_GAP
    }

    /// In a shallow sample's dip few heterozygotes are sure, so their absence says little.
    fn visible(self) -> f64 {
        (self.weight / SHOWS_MOST).powi(2).min(1.0)
    }
}

impl Segmentation {
    /// The log odds, by where the heterozygotes in and beside a `run` are missing, that it has two copies and only
    /// seems to have one. They are never above 0.
    pub fn for_bias_by_homozygosity(&self, run: &Segment) -> f64 {
        let [start, end] = run.ends.map(|it| it.before.bins);
        let Range { start: first, end: last } = self.hets_within(start..end);
        let (before, after) = (self.hets[..first].last(), self.hets.get(last));
        let flanks = [
            start - before.map_or(0, |it| it + 1),
            after.copied().unwrap_or(self.usable_bins()) - end,
        ];
        // One end of a run of homozygosity is near that of a dip too often, so both count as the further.
        let flank = f64::from(flanks[0].max(flanks[1]));
        let visible = self.noise.visible();
        let rarity = |bins: f64| libm::log1p(bins * self.noise.heterozygosity);
        // A flank of many mean gaps shows a run of homozygosity by itself, so flanks get no long tail.
        let of_flank =
            |power: f64, bins| (power * rarity(bins)).max(bins * self.noise.heterozygosity);

        // Each end of a gap: its bin, how far the gap goes on outside the run, and whether a heterozygote ends it.
        let within = self.hets[first..last].iter().map(|&bin| (bin, 0.0, true));
        let ends = iter::once((start, flank, before.is_some())).chain(within).chain([(
            end,
            flank,
            after.is_some(),
        )]);
        let of_gap = |[(from, left, is_left_seen), (to, right, is_right_seen)]: [(u32, f64, bool);
                          2]| {
            let [left_power, right_power] =
                [is_left_seen, is_right_seen].map(|it| 1.0 + f64::from(it));
            let whole = left + visible * f64::from(to - from) + right;
            let as_one_copy = of_flank(left_power, left) + of_flank(right_power, right);
            let as_two = (left_power + right_power - 1.0) * rarity(whole);
            let scale = if is_left_seen && is_right_seen { std::f64::consts::LN_2 } else { 0.0 };
            (scale + as_one_copy - as_two).min(0.0)
        };
        Vec::from_iter(ends).array_windows().copied().map(of_gap).sum()
    }

    /// The places in `hets` of those in some usable `bins`.
    pub fn hets_within(&self, bins: Range<u32>) -> Range<usize> {
        let place = |bin: u32| self.hets.partition_point(|&it| it < bin);
        place(bins.start)..place(bins.end)
    }
}
