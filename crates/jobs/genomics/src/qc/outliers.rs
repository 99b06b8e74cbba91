//! Figures that lie far from those of the other samples.

/// With fewer samples, nobody can say what is usual.
const FEWEST_SAMPLES: usize = 8;

/// In standard deviations. Among 1,000 samples with no fault, one would often reach 3 or 4.
const FAR: f64 = 5.0;

/// The indexes of the outliers among `values`, by the median and the median absolute deviation.
///
/// `slight` says, given the median, how large a difference matters to nobody however rare it is.
pub fn find(values: &[f64], slight: impl Fn(f64) -> f64) -> Vec<usize> {
    let known: Vec<_> = values.iter().copied().filter(|value| value.is_finite()).collect();
    if known.len() < FEWEST_SAMPLES {
        return Vec::new();
    }
    let usual = median(known.clone());
    // For a normal distribution, this is the standard deviation.
    let spread = 1.4826 * median(known.iter().map(|value| (value - usual).abs()).collect());
    let limit = (FAR * spread).max(slight(usual));
    (0..values.len()).filter(|&index| (values[index] - usual).abs() > limit).collect()
}

pub fn median(mut values: Vec<f64>) -> f64 {
    let middle = values.len() / 2;
    *values.select_nth_unstable_by(middle, f64::total_cmp).1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outlier_is_both_rare_and_far() {
        let depths = [30.0, 30.1, 29.9, 30.0, 12.0, 30.2, 33.0, f64::NAN, 29.8];
        assert_eq!(find(&depths, |usual| usual / 3.0), [4]);
        assert_eq!(find(&depths[..7], |usual| usual / 3.0), [0; 0]);
    }
}
