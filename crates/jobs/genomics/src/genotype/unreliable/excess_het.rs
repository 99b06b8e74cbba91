//! The exact test of Hardy-Weinberg equilibrium (Wigginton and others, 2005), on one side.

use crate::genotype::Variant;

/// The score stops here.
const HIGHEST: f64 = 999.0;

/// The Phred-scaled chance of at least as many heterozygotes, if two or more samples are diploid.
/// All alternate alleles count as one.
pub fn of(variant: &Variant) -> Option<f64> {
    let mut genotypes = [0; 3];
    for (class, call) in &variant.classes {
        if let &[low, high] = call.copies() {
            genotypes[usize::from(low > 0) + usize::from(high > 0)] += class.samples;
        }
    }
    (genotypes.iter().sum::<u32>() > 1).then(|| score(genotypes))
}

/// Takes the number of samples with 0, 1 and 2 copies.
fn score(genotypes: [u32; 3]) -> f64 {
    // Two heterozygotes can be traded for a homozygote of each kind. The chances that follow are
    // relative to that of the genotypes seen.
    let [none, one, two] = genotypes.map(f64::from);
    let (mut as_many, mut chance) = (1.0, 1.0);
    for trades in (0..genotypes[0].min(genotypes[2])).map(f64::from) {
        let ones = one + 2.0 * trades;
        chance *= 4.0 * (none - trades) * (two - trades) / ((ones + 1.0) * (ones + 2.0));
        as_many += chance;
    }
    let (mut fewer, mut chance) = (0.0, 1.0);
    for trades in (0..genotypes[1] / 2).map(f64::from) {
        let ones = one - 2.0 * trades;
        chance *= ones * (ones - 1.0) / (4.0 * (none + trades + 1.0) * (two + trades + 1.0));
        fewer += chance;
    }
    // One of the sums may be infinite, but not both.
    (10.0 * libm::log10(1.0 + fewer / as_many)).min(HIGHEST)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_score_is_that_of_the_exact_test() {
        // The chances are 1, 2/3, 2^10 / C(20, 10), 1, and too small to tell.
        let cohorts = [[9, 1, 0], [0, 2, 0], [0, 10, 0], [5000, 0, 5000], [0, 10_000, 0]];
        let scores = cohorts.map(|genotypes| format!("{:.2}", score(genotypes)));
        assert_eq!(scores, ["0.00", "1.76", "22.56", "0.00", "999.00"]);
    }
}
