//! How far deep piles were thinned. Whatever compares one depth with another must undo that first.

use std::ops::Range;

/// For each position, the reads that were there for each one that was kept, to within a few percent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Thinning(pub(super) Vec<Level>);

/// The thinning from `offset` up to the next level. Before the first there is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Level {
    pub offset: u32,
    /// The factor's logarithm, in steps of [`STEPS_PER_DOUBLING`].
    pub steps: u8,
}

const STEPS_PER_DOUBLING: f64 = 12.0;

/// A new level starts once the last is wrong by this factor, which is about three quarters of a step.
const TOLERANCE: f64 = 1.045;

impl Thinning {
    /// Takes the depth at the next position of a region, `before` thinning and `after` it.
    pub fn note(&mut self, position: i32, before: u32, after: u32) {
        let Ok(offset) = u32::try_from(position) else { return };
        let last = self.0.last().map_or(0, |level| level.steps);
        let exact = f64::from(before.max(1)) / f64::from(after.max(1));
        if !(factor(last) / TOLERANCE..factor(last) * TOLERANCE).contains(&exact) {
            let steps = (STEPS_PER_DOUBLING * libm::log2(exact)).round() as u8;
            self.0.extend((steps != last).then_some(Level { offset, steps }));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What so many `reads` at `offset` stand for.
    pub fn undo(&self, offset: u32, reads: u32) -> f64 {
        f64::from(reads) * factor(self.steps_at(offset))
    }

    /// Cuts `span` into runs that were thinned alike, each with its factor.
    pub fn runs(&self, span: Range<u32>) -> impl Iterator<Item = (Range<u32>, f64)> {
        let starts = self.levels(span.clone());
        let ends = starts.clone().skip(1).map(|level| level.offset).chain([span.end]);
        starts.zip(ends).map(|(level, end)| (level.offset..end, factor(level.steps)))
    }

    /// That of `span` alone, with offsets that count from its start.
    pub fn within(&self, span: Range<u32>) -> Self {
        let levels = self.levels(span.clone()).skip_while(|level| level.steps == 0);
        Self(levels.map(|level| Level { offset: level.offset - span.start, ..level }).collect())
    }

    /// The level at the start of `span`, and those that follow within it.
    fn levels(&self, span: Range<u32>) -> impl Iterator<Item = Level> + Clone {
        let later = self.0[self.passed(span.start)..].iter().copied();
        let first = Level { offset: span.start, steps: self.steps_at(span.start) };
        [first].into_iter().chain(later.take_while(move |level| level.offset < span.end))
    }

    fn steps_at(&self, offset: u32) -> u8 {
        self.0[..self.passed(offset)].last().map_or(0, |level| level.steps)
    }

    fn passed(&self, offset: u32) -> usize {
        self.0.partition_point(|level| level.offset <= offset)
    }
}

fn factor(steps: u8) -> f64 {
    static FACTORS: std::sync::LazyLock<[f64; 256]> = std::sync::LazyLock::new(|| {
        std::array::from_fn(|steps| libm::exp2(steps as f64 / STEPS_PER_DOUBLING))
    });
    FACTORS[usize::from(steps)]
}
