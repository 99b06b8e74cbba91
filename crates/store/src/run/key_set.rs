//! Sets of keys.

use serde::{Deserialize, Serialize};

use super::KeyRange;

/// The keys of some ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySet(Vec<KeyRange>);

impl KeySet {
    /// Whether it holds `key`.
    #[inline]
    pub fn contains(&self, key: &[u8]) -> bool {
        self.ending_after(key).first().is_some_and(|range| *range.from <= *key)
    }

    /// The keys that are in either.
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        self.0.into_iter().chain(other.0).collect()
    }

    /// Adds the keys of some ranges.
    pub fn add(&mut self, ranges: impl Iterator<Item = KeyRange>) {
        let mut ranges = ranges.peekable();
        if ranges.peek().is_some() {
            *self = std::mem::take(&mut self.0).into_iter().chain(ranges).collect();
        }
    }

    /// Its keys that lie in a range.
    #[must_use]
    pub fn within(&self, whole: &KeyRange) -> Self {
        let ranges =
            self.ending_after(&whole.from).iter().take_while(|it| !whole.ends_by(&it.from));
        ranges.filter_map(|range| range.within(whole)).collect()
    }

    /// The narrowest range that holds all its keys, if it has any.
    pub fn span(&self) -> Option<KeyRange> {
        Some(KeyRange { from: self.0.first()?.from.clone(), to: self.0.last()?.to.clone() })
    }

    /// The stretches of a range that it lacks, ascending.
    pub fn gaps_in(&self, whole: &KeyRange) -> Vec<KeyRange> {
        let mut gaps = vec![whole.clone()];
        for range in self.ending_after(&whole.from).iter().take_while(|it| !whole.ends_by(&it.from))
        {
            let rest = gaps.pop();
            gaps.extend(rest.iter().flat_map(|rest| rest.around(range)));
        }
        gaps
    }

    #[inline]
    fn ending_after(&self, key: &[u8]) -> &[KeyRange] {
        &self.0[self.0.partition_point(|range| range.ends_by(key))..]
    }
}

impl FromIterator<KeyRange> for KeySet {
    fn from_iter<T: IntoIterator<Item = KeyRange>>(ranges: T) -> Self {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|it| it.contains(&it.from)));
        ranges.sort_by(|a, b| a.from.cmp(&b.from));
        ranges.dedup_by(|next, kept| {
            let touches = kept.to.as_ref().is_none_or(|end| next.from <= *end);
            if touches {
                kept.to = kept.to.take().zip(next.to.take()).map(|(a, b)| a.max(b));
            }
            touches
        });
        Self(ranges)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_of_a_range_is_in_the_set_or_in_one_gap() {
        let mut dice = fastrand::Rng::with_seed(1);
        let mut range = || KeyRange {
            from: vec![dice.u8(..20)],
            to: (dice.u8(..10) > 0).then(|| vec![dice.u8(..20)]),
        };
        for count in (0..6).cycle().take(2000) {
            let (ranges, whole) = (Vec::from_iter((0..count).map(|_| range())), range());
            let set = KeySet::from_iter(ranges.clone());
            for key in (0..21).map(|key| [key]) {
                let is_in_set = ranges.iter().any(|it| it.contains(&key));
                let gaps = set.gaps_in(&whole).iter().filter(|it| it.contains(&key)).count();
                assert_eq!(set.contains(&key), is_in_set);
                assert_eq!(gaps, usize::from(whole.contains(&key) && !is_in_set));
            }
        }
    }
}
