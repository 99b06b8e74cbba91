//! Cutting keys into waves and into reducers' ranges, by weight.

use logstep_collective::view::Rank;
use logstep_store::run::Sketch;

/// The first key that no longer fits a wave of `capacity` bytes, if there is one.
///
/// A key heavier than `heavy` will be spilled in any case, so its weight counts as only `heavy`.
pub fn wave_end(sketch: &Sketch, capacity: u64, heavy: u64) -> Option<Vec<u8>> {
    let (mut samples, mut taken) = (sketch.reader(), 0u64);
    while let Some(weight) = samples.advance() {
        let with_this = taken.saturating_add(weight.min(heavy));
        if with_this > capacity && taken > 0 {
            return Some(samples.key().to_vec());
        }
        taken = with_this;
    }
    None
}

/// The keys that weigh more than `bytes`.
pub fn heavier_than(sketch: &Sketch, bytes: u64) -> Vec<Vec<u8>> {
    let (mut samples, mut keys) = (sketch.reader(), Vec::new());
    while let Some(weight) = samples.advance() {
        keys.extend((weight > bytes).then(|| samples.key().to_vec()));
    }
    keys
}

/// The first key of each range from `from` on, with the rank that reduces it.
///
/// A key is never split, so a heavy one gets a range to itself. A binary search makes the heaviest
/// of the other ranges as light as possible.
pub fn ranges(sketch: &Sketch, from: &[u8], reducers: &[Rank]) -> Vec<(Vec<u8>, Rank)> {
    let mut samples = sketch.reader();
    let weights: Vec<u64> = std::iter::from_fn(|| samples.advance()).collect();
    let (mut too_light, mut limit) = (0, sketch.weight());
    while too_light + 1 < limit {
        let middle = too_light + (limit - too_light) / 2;
        match openings(&weights, middle).count() < reducers.len() {
            true => limit = middle,
            false => too_light = middle,
        }
    }

    let count = openings(&weights, limit).count() + 1;
    let rank = |range: usize| reducers[range * reducers.len() / count];
    let (mut samples, mut passed) = (sketch.reader(), 0);
    let later = openings(&weights, limit).zip(1..).map(|(opening, range)| {
        (passed..=opening).for_each(|_| _ = samples.advance());
        passed = opening + 1;
        (samples.key().to_vec(), rank(range))
    });
    std::iter::once((from.to_vec(), rank(0))).chain(later).collect()
}

/// The indexes of the samples that start the second and later ranges, if each range is filled up to
/// `limit`.
fn openings(weights: &[u64], limit: u64) -> impl Iterator<Item = usize> {
    let mut load = 0u64;
    (0..weights.len()).filter(move |&at| {
        let opens = load > 0 && load.saturating_add(weights[at]) > limit;
        load = if opens { weights[at] } else { load.saturating_add(weights[at]) };
        opens
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sketch(weights: &[u64]) -> Sketch {
        weights.iter().zip(1u8..).map(|(&weight, key)| ([key], weight)).collect()
    }

    fn splitters(weights: &[u64], reducers: u32) -> Vec<(Vec<u8>, u32)> {
        let list = ranges(&sketch(weights), &[], &(0..reducers).map(Rank).collect::<Vec<_>>());
        list.into_iter().map(|(key, rank)| (key, rank.0)).collect()
    }

    #[test]
    fn a_giant_key_gets_a_reducer_to_itself_and_the_rest_are_even() {
        let expected = [(vec![], 0), (vec![3], 1), (vec![4], 2), (vec![6], 3)];
        assert_eq!(splitters(&[5, 5, 500, 5, 5, 5, 5], 4), expected);
    }

    #[test]
    fn a_few_keys_are_spread_over_the_cluster() {
        assert_eq!(splitters(&[7, 7], 8), [(vec![], 0), (vec![2], 4)]);
        assert_eq!(splitters(&[], 8), [(vec![], 0)]);
    }

    #[test]
    fn a_wave_takes_at_least_one_key() {
        assert_eq!(wave_end(&sketch(&[100, 1]), 10, u64::MAX), Some(vec![2]));
        assert_eq!(wave_end(&sketch(&[100, 1]), 10, 5), None);
    }
}
