//! Proves the genotype of a duplication that no read spans, by counting. That takes a deep pile.
//!
//! The reads that begin within the copied stretch give the number of further copies. Two of them may
//! also lie on one chromosome. The other is then short enough for more fragments to reach across it.

use std::{collections::BTreeMap, ops::Range};

use crate::{
    pile::{Pile, Read},
    read::Mate,
};

/// A count must lie so many standard deviations from what any rival genotype would give.
const DEVIATIONS: f64 = 2.5;

/// The share of a further copy's reads that are seen. Some are trimmed away as their mates seem to overlap.
const SEEN: f64 = 0.9;

/// Below this depth, one stretch may be a copy deeper than its neighbours by chance.
const LEAST_DEPTH: f64 = 150.0;

/// Depth also wavers by about this share, however many reads there are.
const WAVERING: f64 = 0.02;

/// A fragment reaches across a stretch if it has so many bases more on each side.
const BEYOND: i32 = 10;

/// The usual depth and the lengths of fragments are measured within so many positions.
const NEAR: i32 = 1500;

/// How many reads or fragments there were before thinning.
#[derive(Clone, Copy, Default)]
struct Tally {
    sum: f64,
    variance: f64,
}

impl Tally {
    /// Adds one that `stands_for` so many.
    fn add(&mut self, stands_for: f32) {
        self.sum += f64::from(stands_for);
        self.variance += f64::from(stands_for).powi(2);
    }

    /// By how many standard deviations it is over what is `expected`.
    fn excess(self, expected: f64) -> f64 {
        let thinned_by = if self.sum > 0.0 { self.variance / self.sum } else { 1.0 };
        let typical = expected.midpoint(self.sum);
        (self.sum - expected) / (typical * thinned_by + (WAVERING * typical).powi(2)).sqrt()
    }
}

/// Whether so many chromosomes, the `carriers`, surely have one further copy of `source` each.
pub fn is_proved(pile: &Pile, source: &Range<i32>, carriers: usize) -> bool {
    let mut within = Tally::default();
    for (_, read) in pile.over(source.clone()) {
        origins(read).filter(|it| source.contains(it)).for_each(|_| within.add(read.stands_for));
    }
    let of_a_copy =
        density(pile, source, |it| origins(it).count() as f64) * source.len() as f64 / 2.0;
    let with_one_more = (2.0 + SEEN * (carriers + 1) as f64) * of_a_copy;
    carriers > 0
        && density(pile, source, |read| read.span.len() as f64) >= LEAST_DEPTH
        && within.excess(with_one_more) < -DEVIATIONS
        && (carriers == 1 || lacks_plain_chromosome(pile, source))
}

/// Where the sequencer began a read, or each of two merged mates. Unlike depth, these are not lost where
/// mates from two copies seem to overlap.
fn origins(read: &Read) -> impl Iterator<Item = i32> {
    let (is_merged, is_reverse) = (read.mate == Mate::Merged, read.is_reverse_at(read.span.start));
    let ends =
        [(read.span.start, is_merged || !is_reverse), (read.span.end - 1, is_merged || is_reverse)];
    ends.into_iter().filter_map(|(position, is_origin)| is_origin.then_some(position))
}

/// The `weight` of the reads that started at each position beside `source`, before thinning.
fn density(pile: &Pile, source: &Range<i32>, weight: impl Fn(&Read) -> f64) -> f64 {
    /// A batch has only the longer reads of its first positions.
    const INCOMPLETE: i32 = 300;
    let (Some(first), Some(last)) = (pile.reads.first(), pile.reads.last()) else { return 0.0 };
    let before = (source.start - NEAR).max(first.span.start + INCOMPLETE)..source.start - BEYOND;
    let after = source.end..(source.end + NEAR).min(last.span.start);
    let near = pile.over(source.start - NEAR..source.end + NEAR).map(|(_, read)| read);
    let starting =
        near.filter(|it| before.contains(&it.span.start) || after.contains(&it.span.start));
    let sum: f64 = starting.map(|read| f64::from(read.stands_for) * weight(read)).sum();
    sum / (before.len() + after.len()).max(1) as f64
}

/// Whether fewer fragments reach across `source` than one chromosome with a single copy would give.
fn lacks_plain_chromosome(pile: &Pile, source: &Range<i32>) -> bool {
    let target = source.start - BEYOND..source.end + BEYOND;
    let (mut across, mut beside, mut leeway) = (Tally::default(), 0.0, 0.0);
    for (span, stands_for) in fragments(pile, source.start - NEAR..source.end + NEAR) {
        if span.start <= target.start && target.end <= span.end {
            across.add(stands_for);
        } else if span.end <= source.start || source.end <= span.start {
            beside += f64::from(stands_for);
            leeway += f64::from(stands_for) * span.len().saturating_sub(target.len()) as f64;
        }
    }
    let starting = density(pile, source, |it| if it.mate == Mate::Merged { 1.0 } else { 0.5 });
    leeway > 0.0 && across.excess(starting / 2.0 * leeway / beside) < -DEVIATIONS
}

/// The span of each pair of which both mates are left `within` a stretch, and how many it stands for.
fn fragments(pile: &Pile, within: Range<i32>) -> impl Iterator<Item = (Range<i32>, f32)> {
    let mut first_mates = BTreeMap::<u32, &Read>::new();
    pile.over(within).filter_map(move |(_, read)| match read.mate {
        Mate::Merged => Some((read.span.clone(), read.stands_for)),
        Mate::Astray => None,
        Mate::Apart => {
            let first = first_mates.insert(read.fragment, read)?;
            Some((first.span.start..read.span.end, first.stands_for * read.stands_for))
        }
    })
}
