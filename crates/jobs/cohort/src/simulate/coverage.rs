//! How many fragments each patient has, and where they fall.

use std::ops::Range;

use fastrand::Rng;

use super::{Options, dice};

/// Depth over the sequenced bases: a gentle wave that all patients share, and a hot region.
pub struct Coverage {
    bases: usize,
    hot: Range<usize>,
    /// The share of all fragments that fall in the hot region.
    hot_share: f64,
    mean_pairs: f64,
    seed: u64,
}

impl Coverage {
    pub fn new(bases: usize, options: &Options) -> Self {
        let hot_bases = ((bases as f64 * options.hot_fraction) as usize).max(1);
        let hot_weight = hot_bases as f64 * options.skew;
        let weight = (bases - hot_bases) as f64 + hot_weight;
        let covered = if options.same_total { bases as f64 } else { weight };
        Self {
            bases,
            hot: bases / 2..bases / 2 + hot_bases,
            hot_share: hot_weight / weight,
            mean_pairs: covered * options.depth / f64::from(2 * options.read_length),
            seed: options.seed,
        }
    }

    pub fn pairs(&self, patient: u32) -> u64 {
        // Neighbours err in opposite directions, which keeps the cohort's mean at --depth.
        let error = 0.15 * dice(self.seed, "yield", [(patient / 2).into()]).f64();
        let factor = if patient.is_multiple_of(2) { 1.0 + error } else { 1.0 - error };
        (self.mean_pairs * factor).ceil() as u64
    }

    /// The sequenced base at the middle of a fragment.
    pub fn draw(&self, rng: &mut Rng) -> usize {
        let hot = rng.f64() < self.hot_share;
        loop {
            let place = rng.usize(if hot { self.hot.clone() } else { 0..self.bases });
            if self.hot.contains(&place) == hot && rng.f64() < self.wave(place) {
                return place;
            }
        }
    }

    /// From 0.4 to 1, straight between random heights. It stands for GC and capture bias.
    fn wave(&self, place: usize) -> f64 {
        const SPACING: usize = 2000;
        let height = |knot: usize| 0.4 + 0.6 * dice(self.seed, "wave", [knot as u64]).f64();
        let (knot, along) = (place / SPACING, (place % SPACING) as f64 / SPACING as f64);
        height(knot) * (1.0 - along) + height(knot + 1) * along
    }
}
