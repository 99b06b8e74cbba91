//! The model of a read's errors, reduced to sums.
//!
//! A read shows its chromosome's allele, or with chance `e` one of three others. So the likelihood
//! of any genotype, over any set of alleles, follows from two sums for each allele that was seen.

use std::sync::LazyLock;

use derive_more::{Add, AddAssign};

use super::genotypes;

/// The reads of one sample that show one allele.
///
/// The sums are log-likelihood ratios against a genotype without the allele, in tenths of a decibel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Add, AddAssign)]
pub struct Weight {
    pub reads: u32,
    /// For a genotype with two copies of it.
    pub two_copies: u32,
    /// For a genotype with one.
    pub one_copy: u32,
}

impl Weight {
    /// The units of the sums in a decibel.
    pub const DECIBEL: u32 = 10;

    /// That of `reads` reads, each wrong as often as the Phred score `quality` says.
    #[inline]
    pub fn of(reads: u32, quality: u8) -> Self {
        let [two_copies, one_copy] = WEIGHTS[usize::from(quality.min(BEST_QUALITY))];
        Self { reads, two_copies: reads * two_copies, one_copy: reads * one_copy }
    }

    /// The same for reads of a gap, where `quality` is for that one wrong allele and not for three.
    pub fn of_slips(reads: u32, quality: u8) -> Self {
        Self::of(reads, quality.saturating_sub(5).max(2))
    }

    /// How much likelier a sample's reads are with this allele than with `rival` alone, in decibels.
    #[inline]
    pub fn advantage_over(self, rival: Self) -> i32 {
        let best = self.two_copies.max(self.one_copy + rival.one_copy);
        (best as i32 - rival.two_copies as i32) / Self::DECIBEL as i32
    }
}

/// The likelihoods of a site whose alleles have these `weights`, as [`Site::likelihoods`] has them.
///
/// [`Site::likelihoods`]: super::Site::likelihoods
pub fn likelihoods(weights: &[Weight]) -> impl Iterator<Item = u16> {
    let weight = |allele: usize| weights.get(allele).copied().unwrap_or_default();
    let units = genotypes(weights.len() + 1).map(move |[a, b]| match a == b {
        true => weight(a).two_copies,
        false => weight(a).one_copy + weight(b).one_copy,
    });
    let best = units.clone().max().unwrap_or(0);
    let decibels = move |units| (best - units + Weight::DECIBEL / 2) / Weight::DECIBEL;
    in_16_bits(weights.len(), units.map(move |units| decibels(units).into()))
}

/// The `decibels` of each genotype over so many `alleles` and one more, rounded. Thousands of mitochondrial
/// reads may put several homozygotes too far behind to fit. All are then scaled down, to keep their order.
pub fn in_16_bits(
    alleles: usize,
    decibels: impl Iterator<Item = f64> + Clone,
) -> impl Iterator<Item = u16> {
    let homozygotes = genotypes(alleles).zip(decibels.clone()).filter(|([a, b], _)| a == b);
    let excess = homozygotes.map(|(_, it)| it / f64::from(u16::MAX)).fold(1.0, f64::max);
    decibels.map(move |it| (it / excess).round() as u16)
}

/// No one read is believed more.
const BEST_QUALITY: u8 = 55;

static WEIGHTS: LazyLock<[[u32; 2]; BEST_QUALITY as usize + 1]> = LazyLock::new(|| {
    std::array::from_fn(|quality| {
        let wrong = libm::exp10(quality as f64 / -10.0).min(0.75);
        let odds = (1.0 - wrong) / (wrong / 3.0);
        let units = |ratio: f64| (10.0 * libm::log10(ratio) * f64::from(Weight::DECIBEL)).round();
        [units(odds) as u32, units((odds + 1.0) / 2.0) as u32]
    })
});
