//! How often the bases of each reported quality are wrong.

use super::{chance, phred};
use crate::read::packed::{Call, POOR_QUALITY};

/// Bases and errors, by their reported quality.
#[derive(Clone, Default)]
pub struct BaseCounts {
    bases: [f64; BINS],
    errors: [f64; BINS],
}

/// The observed quality for each reported one.
#[derive(Clone)]
pub struct Calibration {
    observed: [u8; QUALITIES],
    /// The reported quality that errs as often as all bases do that are not poor, taken together.
    /// A packed read has lost their own scores, and the mean of those would flatter them.
    pub usual: u8,
}

impl BaseCounts {
    /// Counts reads of this `length` in all, in each of which a base drawn at random has `quality`.
    pub fn add_reads(&mut self, length: u64, quality: u8) {
        self.bases[bin(quality)] += length as f64;
    }

    /// Counts a mismatch, which is an error rather than a variant with this chance.
    #[inline]
    pub fn add_mismatch(&mut self, quality: u8, chance: f64) {
        self.errors[bin(quality)] += chance;
    }

    /// Corrects each bin by the ratio of its errors to those that its quality foretold.
    pub fn fit(&self) -> Calibration {
        let corrections: [f64; BINS] = std::array::from_fn(|bin| {
            let foretold = self.bases[bin] * chance(trusted((bin * BIN_WIDTH + 1) as u8) + 0.5);
            phred((self.errors[bin] + PRIOR_ERRORS) / (foretold + PRIOR_ERRORS))
        });
        let observed: [u8; QUALITIES] = std::array::from_fn(|quality| match quality as u8 {
            // These mark a base as unusable, whatever its errors.
            quality @ 0..=2 => quality,
            quality => {
                (trusted(quality) + corrections[bin(quality)]).clamp(2.0, 55.0).round() as u8
            }
        });
        let good = bin(POOR_QUALITY + 1)..BINS;
        let [errors, bases] =
            [self.errors, self.bases].map(|all| all[good.clone()].iter().sum::<f64>());
        let overall = phred((errors + 1.0) / (bases + 1.0 / chance(trusted(u8::MAX))));
        // A higher reported quality need not be a better one.
        let no_better = (0..).zip(observed).filter(|&(_, it)| f64::from(it) <= overall);
        let usual = no_better.max_by_key(|&(_, it)| it).map_or(0, |(reported, _)| reported);
        Calibration { observed, usual }
    }
}

impl Calibration {
    #[inline]
    pub fn quality(&self, reported: u8) -> u8 {
        self.observed[usize::from(reported.min(Call::BEST_QUALITY))]
    }

    /// The same, with a `correction` in decibels for its [context](super::Contexts).
    #[inline]
    pub fn in_context(&self, reported: u8, correction: i8) -> u8 {
        match self.quality(reported) {
            unusable @ 0..=2 => unusable,
            quality => {
                quality.saturating_add_signed(correction).clamp(3, quality.max(MOST_TRUSTED))
            }
        }
    }
}

const QUALITIES: usize = Call::BEST_QUALITY as usize + 1;
const BIN_WIDTH: usize = 4;
const BINS: usize = QUALITIES / BIN_WIDTH;

/// The reported qualities are believed as much as this many errors.
const PRIOR_ERRORS: f64 = 3.0;

const MOST_TRUSTED: u8 = 35;

/// A sequencer knows nothing of the errors that were made in the library, so its best scores are
/// believed only once the reads have borne them out.
fn trusted(quality: u8) -> f64 {
    quality.min(MOST_TRUSTED).into()
}

#[inline]
fn bin(quality: u8) -> usize {
    usize::from(quality.min(Call::BEST_QUALITY)) / BIN_WIDTH
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_boastful_quality_is_corrected_and_an_unseen_one_is_left() {
        let mut counts = BaseCounts::default();
        (0..1000).for_each(|_| counts.add_reads(100, 37));
        (0..1000).for_each(|_| counts.add_mismatch(37, 1.0));
        let calibration = counts.fit();
        assert!((20..=21).contains(&calibration.quality(37)));
        assert_eq!([2, 12].map(|quality| calibration.quality(quality)), [2, 12]);
    }

    #[test]
    fn the_usual_quality_is_not_one_that_errs_far_more_often_than_all_bases_do() {
        let mut counts = BaseCounts::default();
        for (quality, bases, errors) in [(37, 950_000, 190), (25, 10_000, 2500)] {
            counts.add_reads(bases, quality);
            (0..errors).for_each(|_| counts.add_mismatch(quality, 1.0));
        }
        let calibration = counts.fit();
        assert!((23..=25).contains(&calibration.quality(calibration.usual)));
    }
}
