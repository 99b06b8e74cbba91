//! Sets of numbers that come in stretches, such as the tasks that are done.

use std::{cmp::Reverse, mem, num::NonZeroUsize, ops::Range};

use serde::{Deserialize, Serialize};

/// A set of numbers, whose size in memory and on the wire follows its stretches, not its members.
///
/// The leader's sets have a gap for each running task, and each tick changes a few. So an operation
/// on two sets compares only where they interleave, and copies what lies between in bulk.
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

    /// The lowest member of both.
    pub fn first_within(&self, other: &Self) -> Option<u64> {
        let (mut behind, mut ahead) = (&self.ranges[..], &other.ranges[..]);
        loop {
            let next = ahead.first()?;
            split_while(&mut behind, |range| range.end <= next.start);
            let start = behind.first()?.start;
            if start < next.end {
                return Some(start.max(next.start));
            }
            mem::swap(&mut behind, &mut ahead);
        }
    }

    /// Counts the numbers from `start` on that are not members, and gives the one after the first `n`.
    pub fn nth_missing(&self, mut start: u64, mut n: u64) -> u64 {
        for range in self.touching(&(start..u64::MAX)) {
            match n.checked_sub(range.start.saturating_sub(start)) {
                Some(left) => (start, n) = (range.end, left),
                None => break,
            }
        }
        start.saturating_add(n)
    }

    /// Whether the two share a member.
    pub fn meets(&self, other: &Self) -> bool {
        self.first_within(other).is_some()
    }

    /// Whether every member of `other` is one of ours.
    pub fn covers(&self, other: &Self) -> bool {
        other.minus(self).is_empty()
    }

    /// The members of either.
    #[must_use]
    pub fn plus(&self, other: &Self) -> Self {
        let mut ranges = Vec::with_capacity(self.ranges.len() + other.ranges.len());
        let (mut early, mut late) = (&self.ranges[..], &other.ranges[..]);
        let start = |ranges: &[Range<u64>]| ranges.first().map_or(u64::MAX, |range| range.start);
        while !early.is_empty() || !late.is_empty() {
            let mut next = split_while(&mut early, |range| range.start <= start(late));
            if let Some(Range { end, .. }) = ranges.last_mut() {
                let touching = split_while(&mut next, |range| range.start <= *end);
                *end = touching.last().map_or(*end, |range| range.end.max(*end));
            }
            ranges.extend_from_slice(next);
            mem::swap(&mut early, &mut late);
        }
        Self { ranges }
    }

    /// The members of both.
    #[must_use]
    pub fn within(&self, other: &Self) -> Self {
        let (mut inner, mut outer, mut ranges) = (&self.ranges[..], &other.ranges[..], Vec::new());
        while let (Some(_), Some(frame)) = (inner.first(), outer.first()) {
            split_while(&mut inner, |range| range.end <= frame.start);
            let inside = split_while(&mut inner, |range| range.end <= frame.end);
            extend_from(&mut ranges, inside, frame.start);
            mem::swap(&mut inner, &mut outer);
        }
        Self { ranges }
    }

    /// Our members that `other` lacks.
    #[must_use]
    pub fn minus(&self, other: &Self) -> Self {
        let (mut ours, mut holes, mut from) = (&self.ranges[..], &other.ranges[..], 0);
        let mut ranges = Vec::new();
        while let Some(first) = ours.first() {
            split_while(&mut holes, |hole| hole.end <= first.start.max(from));
            let hole = holes.first().unwrap_or(&(u64::MAX..u64::MAX));
            extend_from(&mut ranges, split_while(&mut ours, |it| it.end <= hole.start), from);
            let cut_short = ours.first().map(|range| range.start.max(from)..hole.start);
            ranges.extend(cut_short.filter(|range| !range.is_empty()));
            from = hole.end;
            split_while(&mut ours, |range| range.end <= from);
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

    fn touching(&self, range: &Range<u64>) -> impl Iterator<Item = &Range<u64>> {
        let first = self.ranges.partition_point(|ours| ours.end <= range.start);
        self.ranges[first..].iter().take_while(|ours| ours.start < range.end)
    }
}

/// Takes the ranges that pass `test` off the front. They must all come before those that fail it. The
/// steps double, so the cost is the logarithm of how many are taken.
#[inline]
pub fn split_while<'a>(
    ranges: &mut &'a [Range<u64>],
    test: impl Fn(&Range<u64>) -> bool,
) -> &'a [Range<u64>] {
    let (mut passed, mut step) = (0, 1);
    while ranges.get(passed + step - 1).is_some_and(&test) {
        (passed, step) = (passed + step, 2 * step);
    }
    let unknown = &ranges[passed..ranges.len().min(passed + step - 1)];
    let (taken, rest) = ranges.split_at(passed + unknown.partition_point(test));
    *ranges = rest;
    taken
}

/// Appends ranges that all end after `from`, less any part before it.
fn extend_from(ranges: &mut Vec<Range<u64>>, more: &[Range<u64>], from: u64) {
    if let Some((first, rest)) = more.split_first() {
        ranges.push(first.start.max(from)..first.end);
        ranges.extend_from_slice(rest);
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
            Some((range.start - mem::replace(end, range.end), range.end - range.start))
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
            prop_assert_eq!(a.first_within(&b), plain_a.intersection(&plain_b).next().copied());
            prop_assert_eq!(a.contains(n), plain_a.contains(&n));
            prop_assert_eq!(Some(a.nth_missing(n, 3)), (n..).filter(|&it| !a.contains(it)).nth(3));
            prop_assert_eq!(RangeSet::try_from(Steps::from(a.clone())), Ok(a.clone()));
            let mut rest = a;
            prop_assert_eq!(rest.take(n), set_of(plain_a.iter().take(n as usize)));
            prop_assert_eq!(rest, set_of(plain_a.iter().skip(n as usize)));
        }
    }
}
