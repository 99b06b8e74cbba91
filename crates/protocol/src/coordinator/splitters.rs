//! Cutting keys into waves and into reducers' ranges, by weight.

use std::collections::BTreeMap;

use logstep_collective::view::Rank;
use logstep_store::run::Sketch;

use crate::{message::splitters::cut, shape::prefix};

/// A group that has next to no bytes has next to no keys either, and so little of the overhead.
const MOST_COST_A_BYTE: f64 = 8.0;

/// One in so many of a group's bytes is not worth another node.
const NEGLIGIBLE_SHARE: u64 = 16;

/// Ascending keys, with their weights.
type Samples = Vec<(Vec<u8>, u64)>;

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

/// The same keys by their cost, if each group costs an `overhead` beyond its bytes. Nodes then get
/// uneven bytes, so the overheads together are kept to the memory that is to `spare`.
pub fn by_cost(
    sketch: &Sketch,
    (overhead, spare): (u64, u64),
    group_of: impl Fn(&[u8]) -> u64,
) -> Sketch {
    let mut groups = by_group(sketch, group_of);
    let overhead = overhead.min(spare / groups.len().max(1) as u64);
    for samples in groups.values_mut() {
        let bytes: f64 = samples.iter().map(|&(_, weight)| weight as f64).sum();
        let factor = (1.0 + overhead as f64 / bytes).min(MOST_COST_A_BYTE);
        samples.iter_mut().for_each(|(_, weight)| *weight = (*weight as f64 * factor) as u64);
    }
    groups.into_values().flatten().collect()
}

/// The same keys, but a group that is nearly all one key has only its prefix. To cut it would gain nothing, and
/// a node whose range starts with the group can write its files as it reduces.
pub fn without_idle_cuts(sketch: &Sketch, group_of: impl Fn(&[u8]) -> u64) -> Sketch {
    let simplify = |(group, samples): (u64, Samples)| {
        let weights = samples.iter().map(|&(_, weight)| weight);
        let all = weights.clone().fold(0, u64::saturating_add);
        let is_one_key = weights.max() >= Some(all - all / NEGLIGIBLE_SHARE);
        if is_one_key { vec![(prefix(group).to_vec(), all)] } else { samples }
    };
    by_group(sketch, group_of).into_iter().flat_map(simplify).collect()
}

fn by_group(sketch: &Sketch, group_of: impl Fn(&[u8]) -> u64) -> BTreeMap<u64, Samples> {
    let (mut reader, mut groups) = (sketch.reader(), BTreeMap::<_, Samples>::new());
    while let Some(weight) = reader.advance() {
        groups.entry(group_of(reader.key())).or_default().push((reader.key().to_vec(), weight));
    }
    groups
}

/// The first key of each range from `from` on, with the rank that reduces it. Each of the `reducers`
/// is a rank and its number of threads.
pub fn ranges(sketch: &Sketch, from: &[u8], reducers: &[(Rank, u16)]) -> Vec<(Vec<u8>, Rank)> {
    let threads: Vec<_> = reducers.iter().map(|&(_, threads)| threads).collect();
    let starts = cut(sketch, from, &threads);
    // Fewer ranges than reducers are spread over the cluster, unless they were cut to fit.
    let are_alike = threads.iter().all(|&it| it == threads[0]);
    let (count, room) = (starts.len(), if are_alike { reducers.len() } else { starts.len() });
    let ranks = (0..count).map(|range| reducers[range * room / count].0);
    starts.into_iter().zip(ranks).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sketch(weights: &[u64]) -> Sketch {
        weights.iter().zip(1u8..).map(|(&weight, key)| ([key], weight)).collect()
    }

    fn splitters(weights: &[u64], reducers: u32) -> Vec<(Vec<u8>, u32)> {
        let list =
            ranges(&sketch(weights), &[], &Vec::from_iter((0..reducers).map(|it| (Rank(it), 1))));
        list.into_iter().map(|(key, rank)| (key, rank.0)).collect()
    }

    #[test]
    fn light_groups_cost_more_a_byte_as_far_as_memory_allows() {
        let costs = |spare| {
            let by_cost = by_cost(&sketch(&[10, 10, 100, 100, 1]), (60, spare), |key| {
                (key[0] as u64 - 1) / 2
            });
            Vec::from_iter(by_cost.weights())
        };
        assert_eq!(costs(u64::MAX), [40, 40, 130, 130, 8]);
        assert_eq!(costs(60), [20, 20, 110, 110, 8]);
    }

    #[test]
    fn a_group_that_is_nearly_one_key_is_not_cut() {
        let keys = [(0, 1, 50), (0, 2, 50), (1, 1, 1), (1, 2, 60)];
        let sketch = keys.map(|(group, key, weight)| ([0, 0, 0, group, key], weight));
        let sketch = without_idle_cuts(&sketch.into_iter().collect(), |key| key[3].into());
        let starts = cut(&sketch, &[], &[1; 3]);
        assert_eq!(starts, [vec![], vec![0, 0, 0, 0, 2], prefix(1).to_vec()]);
    }

    #[test]
    fn a_giant_key_gets_a_reducer_to_itself_and_the_rest_are_even() {
        let expected = [(vec![], 0), (vec![3], 1), (vec![4], 2), (vec![6], 3)];
        assert_eq!(splitters(&[5, 5, 500, 5, 5, 5, 5], 4), expected);
    }

    #[test]
    fn a_node_with_more_threads_gets_more() {
        let list = ranges(&sketch(&[5; 8]), &[], &[(Rank(0), 1), (Rank(1), 2), (Rank(2), 1)]);
        assert_eq!(list, [(vec![], Rank(0)), (vec![3], Rank(1)), (vec![7], Rank(2))]);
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
