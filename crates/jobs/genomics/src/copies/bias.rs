//! Whether an event may be no more than a stretch in which the library is deeper or thinner than usual.
//!
//! Depth cannot tell a rise by half from a third copy, however many reads there are. Only breakpoints and SNPs
//! can, and a short or homozygous stretch has too few SNPs.

use std::ops::RangeInclusive;

use super::{
    count::{FOR_A_BORDER, tempered},
    log_likelihood,
};

/// The log odds against a bias, beside an event of the same depth.
pub const RARITY: f64 = 2.0;

/// By how much a bias may change the depth.
const FACTORS: RangeInclusive<f64> = 0.5..=1.6;

/// An event is confirmed if the log odds for a bias are below this, which is 1 to 100.
pub const RULED_OUT: f64 = -4.6;

/// What speaks for and against one event.
pub struct Signs {
    /// The copies that its depth suggests, which rest on a `weight` of independent fragments for each.
    pub mean: f64,
    pub weight: f64,
    pub sharp_ends: u8,
    /// The log odds for a bias by its [SNPs](super::hets).
    pub by_snps: f64,
}

impl Signs {
    /// The log odds that the stretch has the copies of its `background`, and only seems to have these `copies`.
    pub fn for_bias(&self, copies: u8, background: u8) -> f64 {
        let [least, most] = [FACTORS.start(), FACTORS.end()].map(|it| it * f64::from(background));
        let by_depth = log_likelihood(self.mean, self.mean.clamp(least, most))
            - log_likelihood(self.mean, copies.into());
        tempered(self.weight) * by_depth + self.by_snps
            - FOR_A_BORDER * f64::from(self.sharp_ends)
            - RARITY
    }
}
