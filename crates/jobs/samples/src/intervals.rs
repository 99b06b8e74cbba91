//! Sets of positions in the genome.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Ascending spans that don't touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intervals(Vec<Range<u64>>);

impl Intervals {
    /// Its spans.
    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    /// The parts of `span` that are in the set.
    pub fn within(&self, span: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let first = self.0.partition_point(|own| own.end <= span.start);
        let touching = self.0[first..].iter().take_while(move |own| own.start < span.end);
        touching.map(move |own| own.start.max(span.start)..own.end.min(span.end))
    }

    /// How many positions of `span` are in the set.
    pub fn overlap(&self, span: Range<u64>) -> u64 {
        self.within(span).map(|part| part.end - part.start).sum()
    }

    /// Whether a `position` is in the set.
    pub fn contains(&self, position: u64) -> bool {
        self.within(position..position + 1).next().is_some()
    }
}

impl FromIterator<Range<u64>> for Intervals {
    /// The union of spans in any order.
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(spans: I) -> Self {
        let mut spans: Vec<_> = spans.into_iter().filter(|span| !span.is_empty()).collect();
        spans.sort_unstable_by_key(|span| span.start);
        spans.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            if touches {
                last.end = last.end.max(next.end);
            }
            touches
        });
        Self(spans)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_that_overlap_count_once() {
        let set: Intervals = [30..40, 5..20, 10..12, 20..22, 25..25].into_iter().collect();
        assert_eq!(set.iter().collect::<Vec<_>>(), [5..22, 30..40]);
        assert_eq!(set.overlap(21..33), 4);
        assert_eq!([4, 5, 21, 22].map(|at| set.contains(at)), [false, true, true, false]);
    }
}
