//! The windows that a campaign with targets keeps evidence of.
//!
//! A window's evidence does not depend on the targets. So any that has all the windows of a new campaign
//! will do for it, and only has to lose the others.

use std::ops::Range;

use anyhow::{Context, Result};
use logstep_caller::{
    grid::{WINDOW, window_start},
    haplotype::Window,
};
use serde::{Deserialize, Serialize};

use super::Chunk;
use crate::Intervals;

/// In a manifest it is the number of windows in each gap and in each run, in turn. An exome has some
/// 100,000 runs, which would take a line for each number as an array.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Extent(Intervals);

const SIZE: u64 = WINDOW as u64;

impl Extent {
    /// Each window in which a variant may start that reaches one of the `targets`.
    pub fn of(targets: &Intervals, mitochondrion: Range<u64>) -> Self {
        let windows = |Range { start, end }: Range<u64>| {
            let mut first = start.saturating_sub(Window::LONGEST as u64);
            // A deletion on the mitochondrion may have any length.
            if start < mitochondrion.end && mitochondrion.start < end {
                first = first.min(mitochondrion.start);
            }
            first - first % SIZE..end.next_multiple_of(SIZE)
        };
        Self(targets.iter().map(windows).collect())
    }

    /// Whether any position of `span` is in one of its windows.
    pub fn overlaps(&self, span: Range<u64>) -> bool {
        self.0.within(span).next().is_some()
    }

    /// Whether it has all windows of the `other`.
    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|run| self.0.overlap(run.clone()) == run.end - run.start)
    }

    /// Whether a sample keeps a `window`, if its variants may `reach` so much further than those of reads. That goes by
    /// the place alone, since the others need their genotypes where one has a long deletion.
    pub fn keeps(&self, window: u32, reach: u64) -> bool {
        self.overlaps(window_start(window)..window_start(window + 1) + reach)
    }

    /// Those windows of a chunk that it [keeps](Self::keeps).
    pub fn narrow(&self, chunk: &[u8], reach: u64) -> Result<Chunk> {
        let mut kept = Chunk::default();
        for window in Chunk::windows(chunk) {
            let (number, evidence) = window?;
            if self.keeps(number, reach) {
                kept.push(number, evidence)?;
            }
        }
        Ok(kept)
    }
}

impl From<Extent> for String {
    fn from(Extent(runs): Extent) -> Self {
        let borders = runs.iter().flat_map(|run| [run.start / SIZE, run.end / SIZE]);
        let steps = borders.scan(0, |last, border| Some(border - std::mem::replace(last, border)));
        Vec::from_iter(steps.map(|step| step.to_string())).join(" ")
    }
}

impl TryFrom<String> for Extent {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let (mut borders, mut window) = (Vec::new(), 0u32);
        for step in text.split_ascii_whitespace() {
            window = window.checked_add(step.parse()?).context("no genome is so long")?;
            borders.push(window_start(window));
        }
        Ok(Self(borders.as_chunks().0.iter().map(|&[start, end]| start..end).collect()))
    }
}
