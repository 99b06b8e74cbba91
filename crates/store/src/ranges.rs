//! Sets of numbers that come in stretches, such as the tasks that are done.

use std::{cmp::Reverse, num::NonZeroUsize, ops::Range};

use serde::{Deserialize, Serialize};

/// A set of numbers, whose size in memory and on the wire follows its stretches, not its members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Steps", try_from = "Steps")]
pub struct RangeSet {
    /// Ascending, with no range empty and no two touching.
    ranges: Vec<Range<u64>>,
}

impl RangeSet {
    /// Whether it has no members.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// The number of members.
    pub fn len(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    /// Its stretches, ascending.
    pub fn ranges(&self) -> &[Range<u64>] {
        &self.ranges
    }

    /// Its members, ascending.
    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.ranges.iter().cloned().flatten()
    }

    /// The lowest member.
    pub fn first(&self) -> Option<u64> {
        self.ranges.first().map(|range| range.start)
    }

    /// The highest member.
    pub fn last(&self) -> Option<u64> {
        self.ranges.last().map(|range| range.end - 1)
    }

    /// Whether `number` is a member.
    #[inline]
    pub fn contains(&self, number: u64) -> bool {
        let at = self.ranges.partition_point(|range| range.end <= number);
        self.ranges.get(at).is_some_and(|range| range.start <= number)
    }

    /// Whether the two share a member.
    pub fn meets(&self, other: &Self) -> bool {
        self.overlaps(other).next().is_some()
    }

    /// Whether every member of `other` is one of ours.
    pub fn covers(&self, other: &Self) -> bool {
        other.minus(self).is_empty()
    }

    /// The members of either.
    #[must_use]
    pub fn plus(&self, other: &Self) -> Self {
        self.ranges.iter().chain(&other.ranges).cloned().collect()
    }

    /// The members of both.
    #[must_use]
    pub fn within(&self, other: &Self) -> Self {
        Self { ranges: self.overlaps(other).collect() }
    }

    /// Our members that `other` lacks.
    #[must_use]
    pub fn minus(&self, other: &Self) -> Self {
        let mut ranges = Vec::new();
        for range in &self.ranges {
            let mut start = range.start;
            for hole in other.touching(range) {
                if start < hole.start {
                    ranges.push(start..hole.start);
                }
                start = hole.end;
            }
            if start < range.end {
                ranges.push(start..range.end);
            }
        }
        Self { ranges }
    }

    /// The smallest set of at most `stretches` stretches that covers this one.
    #[must_use]
    pub fn coarsened(&self, stretches: NonZeroUsize) -> Self {
        let mut gaps: Vec<_> = self.ranges.windows(2).map(|two| two[0].end..two[1].start).collect();
        gaps.sort_by_key(|gap| Reverse(gap.end - gap.start));
        self.ranges.iter().cloned().chain(gaps.into_iter().skip(stretches.get() - 1)).collect()
    }

    /// Adds the members of `other`.
    pub fn add(&mut self, other: &Self) {
        if !other.is_empty() {
            *self = self.plus(other);
        }
    }

    /// Removes the members of `other`.
    pub fn remove(&mut self, other: &Self) {
        if !other.is_empty() {
            *self = self.minus(other);
        }
    }

    /// Removes and returns the lowest `count` members, or all if there are fewer.
    pub fn take(&mut self, mut count: u64) -> Self {
        let mut ranges = Vec::new();
        for range in &mut self.ranges {
            let taken = count.min(range.end - range.start);
            if taken == 0 {
                break;
            }
            ranges.push(range.start..range.start + taken);
            range.start += taken;
            count -= taken;
        }
        self.ranges.retain(|range| !range.is_empty());
        Self { ranges }
    }

    fn overlaps(&self, other: &Self) -> impl Iterator<Item = Range<u64>> {
        self.ranges.iter().flat_map(move |ours| {
            other
                .touching(ours)
                .map(|theirs| ours.start.max(theirs.start)..ours.end.min(theirs.end))
        })
    }

    fn touching(&self, range: &Range<u64>) -> impl Iterator<Item = &Range<u64>> {
        let first = self.ranges.partition_point(|ours| ours.end <= range.start);
        self.ranges[first..].iter().take_while(|ours| ours.start < range.end)
    }
}

impl From<Range<u64>> for RangeSet {
    fn from(range: Range<u64>) -> Self {
        Self::from_iter([range])
    }
}

impl From<u64> for RangeSet {
    fn from(member: u64) -> Self {
        Self::from(member..member.saturating_add(1))
    }
}

impl FromIterator<Range<u64>> for RangeSet {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        // The stable sort merges sorted stretches in linear time.
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches {
                kept.end = kept.end.max(next.end);
            }
            touches
        });
        Self { ranges }
    }
}

impl<'a> FromIterator<&'a RangeSet> for RangeSet {
    fn from_iter<I: IntoIterator<Item = &'a RangeSet>>(sets: I) -> Self {
        sets.into_iter().flat_map(|set| set.ranges.iter().cloned()).collect()
    }
}

/// Each stretch as the gap before it and its length, which are small numbers.
#[derive(Serialize, Deserialize)]
struct Steps(Vec<(u64, u64)>);

impl From<RangeSet> for Steps {
    fn from(set: RangeSet) -> Self {
        let step = |end: &mut u64, range: Range<u64>| {
            Some((range.start - std::mem::replace(end, range.end), range.end - range.start))
        };
        Self(set.ranges.into_iter().scan(0, step).collect())
    }
}

impl TryFrom<Steps> for RangeSet {
    type Error = &'static str;

    fn try_from(steps: Steps) -> Result<Self, Self::Error> {
        let mut end = 0u64;
        let range = |(gap, length)| {
            let start = end.checked_add(gap)?;
            end = start.checked_add(length)?;
            Some(start..end)
        };
        steps.0.into_iter().map(range).collect::<Option<_>>().ok_or("a range overflows")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn sets() -> impl Strategy<Value = (RangeSet, BTreeSet<u64>)> {
        prop::collection::btree_set(0..40u64, 0..40)
            .prop_map(|plain| (plain.iter().map(|&n| n..n + 1).collect(), plain))
    }

    fn set_of<'a>(members: impl Iterator<Item = &'a u64>) -> RangeSet {
        members.map(|&n| n..n + 1).collect()
    }

    #[test]
    fn coarsening_closes_the_narrowest_gaps() {
        let set: RangeSet = [0..1, 2..3, 10..11, 13..14].into_iter().collect();
        let coarsened = |stretches: usize| set.coarsened(stretches.try_into().unwrap());
        assert_eq!(coarsened(2).ranges(), [0..3, 10..14]);
        assert_eq!(coarsened(4), set);
    }

    proptest! {
        #[test]
        fn agrees_with_a_plain_set((a, plain_a) in sets(), (b, plain_b) in sets(), n in 0..45u64) {
            prop_assert_eq!(a.plus(&b), set_of(plain_a.union(&plain_b)));
            prop_assert_eq!(a.within(&b), set_of(plain_a.intersection(&plain_b)));
            prop_assert_eq!(a.minus(&b), set_of(plain_a.difference(&plain_b)));
            prop_assert_eq!(a.contains(n), plain_a.contains(&n));
            prop_assert_eq!(RangeSet::try_from(Steps::from(a.clone())), Ok(a.clone()));
            let mut rest = a;
            prop_assert_eq!(rest.take(n), set_of(plain_a.iter().take(n as usize)));
            prop_assert_eq!(rest, set_of(plain_a.iter().skip(n as usize)));
        }
    }
}
