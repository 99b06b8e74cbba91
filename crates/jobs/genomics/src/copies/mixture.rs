//! All samples' copy numbers at one locus.
//!
//! Two things are learnt from the samples together, by expectation and maximisation: how common each
//! change of copies is, and the bias that the place has in everybody's depth.

use std::array;

use super::NO_COPY;

/// From no copies up. The last stands for any more.
const COPIES: usize = 16;

/// A change is from so many copies fewer to so many more.
const CHANGES: usize = 2 * COPIES + 1;

const ROUNDS: usize = 8;

/// Biases keep a mean from being surer than this weight makes it: to about 3% of two copies.
const MOST_WEIGHT: f64 = 500.0;

/// The belief that a place has no bias counts for so many fragments.
const WEIGHT_OF_NO_BIAS: f64 = 300.0;

/// The log odds that a sample is a carrier, for each of the locus's breakpoints that it has, or lacks.
const FOR_A_BORDER: f64 = 4.0;
const FOR_A_MISSING_BORDER: f64 = -1.5;

/// What one sample shows at a locus.
#[derive(Clone, Copy, Default)]
pub struct Measure {
    pub ploidy: u8,
    /// The copies that it would have without the locus's allele.
    pub background: u8,
    /// By its mean depth.
    pub copies: f32,
    /// The independent fragments that this rests on, for each copy.
    pub weight: f32,
    /// At how many of the locus's ends it has a breakpoint, and at how many more the locus does.
    pub borders: u8,
    pub missing_borders: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    pub copies: u8,
    /// The Phred-scaled chance that it is wrong, up to 99.
    pub quality: u8,
    /// How many of its chromosomes have the locus's allele, if none has it twice while another lacks it.
    pub alleles: u8,
    pub ploidy: u8,
}

/// What has been learnt of a locus so far.
struct Model {
    is_gain: bool,
    /// The logarithm of each change's share.
    log_shares: [f64; CHANGES],
    /// The depth that each number of copies has there, and its logarithm.
    means: [(f64, f64); COPIES],
}

/// A call for each sample that has a measure.
pub fn genotype(measures: &[Option<Measure>], is_gain: bool) -> Vec<Option<Call>> {
    // As if there were one more sample, which mostly has no change.
    let beliefs = array::from_fn(|change| 0.7 * libm::pow(0.15, change.abs_diff(COPIES) as f64));
    let mut model = Model::new(is_gain, beliefs, 1.0);
    for _ in 0..ROUNDS {
        let (mut counts, mut seen, mut expected) = (beliefs, WEIGHT_OF_NO_BIAS, WEIGHT_OF_NO_BIAS);
        for measure in measures.iter().flatten() {
            let weight = measure.trusted_weight();
            seen += weight * f64::from(measure.copies);
            for (copies, chance) in (0..).zip(model.chances(measure)) {
                counts[measure.change(copies)] += chance;
                expected += weight * chance * f64::from(copies);
            }
        }
        model = Model::new(is_gain, counts, seen / expected);
    }
    let call = |measure @ Measure { ploidy, .. }| {
        let chances = (0..).zip(model.chances(&measure));
        let (copies, _) = chances.clone().max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
        let wrong = chances.filter(|it| it.0 != copies).map(|it| it.1).sum();
        let quality = (-10.0 * libm::log10(wrong)).min(99.0) as u8;
        Call { copies, quality, alleles: measure.alleles(copies, is_gain), ploidy }
    };
    measures.iter().map(|measure| measure.map(call)).collect()
}

impl Measure {
    /// See [`Call::alleles`]. The locus is a gain, or else a loss.
    fn alleles(&self, copies: u8, is_gain: bool) -> u8 {
        let [less, more] =
            if is_gain { [self.background, copies] } else { [copies, self.background] };
        more.saturating_sub(less).min(self.ploidy)
    }

    fn change(&self, copies: u8) -> usize {
        (COPIES + usize::from(copies)).saturating_sub(self.background.into())
    }

    fn trusted_weight(&self) -> f64 {
        1.0 / (1.0 / f64::from(self.weight) + 1.0 / MOST_WEIGHT)
    }
}

impl Model {
    fn new(is_gain: bool, shares: [f64; CHANGES], bias: f64) -> Self {
        let means = array::from_fn(|copies| NO_COPY.max(bias * copies as f64));
        Self {
            is_gain,
            log_shares: shares.map(libm::log),
            means: means.map(|it| (it, libm::log(it))),
        }
    }

    /// The chance of each number of copies.
    fn chances(&self, measure: &Measure) -> [f64; COPIES] {
        /// Odds with a lower logarithm change no quality, and most have one.
        const NEGLIGIBLE: f64 = -30.0;
        let (weight, seen) = (measure.trusted_weight(), f64::from(measure.copies));
        let for_carrier = FOR_A_BORDER * f64::from(measure.borders)
            + FOR_A_MISSING_BORDER * f64::from(measure.missing_borders);
        let logs: [f64; COPIES] = array::from_fn(|copies| {
            let ((mean, log_mean), copies) = (self.means[copies], copies as u8);
            weight * (seen * log_mean - mean)
                + self.log_shares[measure.change(copies)]
                + if measure.alleles(copies, self.is_gain) > 0 { for_carrier } else { 0.0 }
        });
        let best = logs.into_iter().fold(f64::MIN, f64::max);
        let odds = logs.map(|it| if it - best < NEGLIGIBLE { 0.0 } else { libm::exp(it - best) });
        let sum: f64 = odds.iter().sum();
        odds.map(|it| it / sum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn calls(copies: &[f32]) -> Vec<u8> {
        let usual = Measure { ploidy: 2, background: 2, weight: 200.0, ..Measure::default() };
        let measures =
            Vec::from_iter(copies.iter().map(|&copies| Some(Measure { copies, ..usual })));
        genotype(&measures, false).iter().flatten().map(|it| it.copies).collect()
    }

    #[test]
    fn a_deletion_that_most_have_is_told_from_a_bias_that_all_have() {
        assert_eq!(calls(&[1.0, 0.0, 1.1, 0.9, 0.05, 2.0]), [1, 0, 1, 1, 0, 2]);
        assert_eq!(calls(&[1.6, 1.5, 1.55, 1.65, 1.38, 0.8]), [2, 2, 2, 2, 2, 1]);
    }
}
