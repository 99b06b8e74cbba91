//! Whether an event may be no more than a stretch in which the library is deeper or thinner than usual.
//!
//! Depth cannot tell a rise by half from a third copy, however many reads there are. Only breakpoints and SNPs
//! can, and a short or homozygous stretch has too few SNPs. Nor can it tell a dip by half from a loss.

use std::ops::RangeInclusive;

use super::{
    count::{Count, FOR_A_BORDER, tempered},
    log_likelihood,
};

/// The log odds against a bias, beside an event of the same depth.
pub const RARITY: f64 = 2.0;

/// By how much a bias may change the depth.
const FACTORS: RangeInclusive<f64> = 0.2..=1.6;

/// The log odds against a bias, by how many ends are at breakpoints. A junction shows at both. A lone breakpoint
/// may be another variant's, and confirms nothing by itself.
const BY_SHARP_ENDS: [f64; 3] = [0.0, FOR_A_BORDER / 2.0, 2.0 * FOR_A_BORDER];

/// The same if its ends lie in two copies of one repeat. Those of most events without a junction do, and hardly a bias's.
const BETWEEN_REPEATS: f64 = 4.6;

/// The longest stretch over which a library's depth readily dips. Each further one of this length counts 1 against a dip.
const LONGEST_DIP: f64 = 100_000.0;

/// A locus is confirmed by such odds against a bias.
const RULED_OUT: f64 = 100.0;

/// Whether a locus is no bias, given each carrier's log odds for one. Their mean odds decide and not the best,
/// since libraries share their dips, and among thousands of samples chance confirms some.
pub fn is_ruled_out(for_bias: impl ExactSizeIterator<Item = f64>) -> bool {
    let carriers = for_bias.len() as f64;
    for_bias.map(|it| libm::exp(-it)).sum::<f64>() > RULED_OUT * carriers
}

/// What speaks for and against one event.
pub struct Signs {
    /// The copies that its depth suggests, which rest on a `weight` of independent fragments for each.
    pub mean: f64,
    pub weight: f64,
    pub length: u64,
    pub sharp_ends: u8,
    pub is_between_repeats: bool,
    /// The log odds for a bias by its [SNPs](super::hets).
    pub by_snps: f64,
}

impl Count {
    /// The same, but no surer than these log odds `for_bias` allow.
    pub fn doubted(self, for_bias: f64) -> Self {
        let by_bias = Self::by_odds(self.copies, libm::exp(for_bias.min(0.0)));
        Self { quality: self.quality.min(by_bias.quality), ..self }
    }
}

impl Signs {
    /// The log odds that the stretch has the copies of its `background`, and only seems to have these `copies`.
    pub fn for_bias(&self, copies: u8, background: u8) -> f64 {
        let [least, most] = [FACTORS.start(), FACTORS.end()].map(|it| it * f64::from(background));
        let by_depth = log_likelihood(self.mean, self.mean.clamp(least, most))
            - log_likelihood(self.mean, copies.into());
        let by_repeats = if self.is_between_repeats { BETWEEN_REPEATS } else { 0.0 };
        let dips = if copies < background { self.length as f64 / LONGEST_DIP } else { 0.0 };
        let by_shape = BY_SHARP_ENDS[usize::from(self.sharp_ends)].max(by_repeats).max(dips - 1.0);
        tempered(self.weight) * by_depth + self.by_snps - by_shape - RARITY
    }
}
