//! One sample's number of copies in a stretch, from its mean depth there.

use std::array;

use serde::{Deserialize, Serialize};

use super::log_likelihood;

/// From no copies up. The last stands for any more.
const COPIES: usize = 16;

/// Biases keep a mean from being surer than this weight makes it: to about 3% of two copies.
const MOST_WEIGHT: f64 = 500.0;

/// The log odds against each copy by which a stretch differs from what is around it.
const AGAINST_A_COPY: f64 = 1.9;

/// The log odds that it differs at all, for each of its ends at which the sample has a breakpoint.
pub const FOR_A_BORDER: f64 = 4.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub copies: u8,
    /// The Phred-scaled chance that it is wrong, up to 99.
    pub quality: u8,
}

/// What a `weight` of independent fragments is worth, given the small biases that every library has.
pub fn tempered(weight: f64) -> f64 {
    1.0 / (1.0 / weight + 1.0 / MOST_WEIGHT)
}

impl Count {
    /// The likeliest, given a `mean` that rests on a `weight` of independent fragments for each copy.
    /// `for_change` is the log odds, on other grounds, that they differ from the `background`.
    pub fn of(mean: f64, weight: f64, background: u8, for_change: f64) -> Self {
        let weight = tempered(weight);
        let logs: [f64; COPIES] = array::from_fn(|copies| {
            let change = f64::from(background.abs_diff(copies as u8));
            let prior = for_change * change.min(1.0) - AGAINST_A_COPY * change;
            weight * log_likelihood(mean, copies as f64) + prior
        });
        let logs = (0..).zip(logs);
        let (copies, best) = logs.clone().max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
        let against: f64 = logs.filter(|it| it.0 != copies).map(|it| libm::exp(it.1 - best)).sum();
        Self::by_odds(copies, against)
    }

    /// So many `copies`, with these odds `against` them.
    pub fn by_odds(copies: u8, against: f64) -> Self {
        let quality = (-10.0 * libm::log10(against / (1.0 + against))).min(99.0) as u8;
        Self { copies, quality }
    }
}
