//! How deep a sample usually is, for a last stage that sees only one block of the genome at a time.
//!
//! No reducer of that stage sees a whole sample. So the stage before counts each region's windows by their
//! depth, and sends the counts to every block within a megabase. A block also gets the depths along itself.
//!
//! A block hears from only a few samples, its *witnesses*, so this costs little in a large cohort.

use std::{borrow::Cow, collections::BTreeMap};

use anyhow::Result;
use logstep_api::Emit;
use serde::{Deserialize, Serialize};

use crate::{
    evidence::{Evidence, PROBES},
    grid::{self, Blocks, WINDOW},
    study::{Inheritance, Study},
};

/// The windows that are counted together.
const REGION_WINDOWS: u32 = 64;

/// The regions on either side that a block hears of.
const REACH: u32 = 16;

/// The most witnesses of a block.
const WITNESSES: usize = 16;

/// The depth along a block is given in steps of so many positions.
pub const STEP: u64 = WINDOW as u64 / STEPS as u64;
const STEPS: usize = 4;

const BINS_PER_DOUBLING: f64 = 8.0;

/// The number of one sample's windows, by how they are inherited and by their depth before thinning.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<(Inheritance, u8), u32>);

/// The depth of a window before thinning.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Level {
    /// For each step, the sum over its probes.
    steps: [u32; STEPS],
    /// Whether it has reads nearly throughout. An exon's or an amplicon's has not.
    is_covered: bool,
}

/// What a block hears from one witness.
#[derive(Serialize, Deserialize)]
pub struct Report<'a> {
    /// Of the windows within a megabase.
    pub histogram: Cow<'a, Histogram>,
    /// By window, those of the block itself.
    pub levels: Vec<(u32, Level)>,
}

/// Counts one sample's windows, in the genome's order, and tells the blocks that it is a witness of.
pub struct Counter<'a> {
    study: &'a Study,
    sample: u32,
    genome_windows: u32,
    region: u32,
    /// Of the windows of `region` so far.
    counts: Histogram,
    /// By region, what its blocks are yet to be sent.
    unsent: BTreeMap<u32, Histogram>,
    /// By window, the same.
    levels: BTreeMap<u32, Level>,
}

impl Histogram {
    pub fn merge(&mut self, other: &Self) {
        for (&bin, &windows) in &other.0 {
            let sum = self.0.entry(bin).or_default();
            *sum = sum.saturating_add(windows);
        }
    }

    pub fn windows(&self, inheritance: Inheritance) -> u64 {
        self.bins(inheritance).map(|(_, windows)| u64::from(windows)).sum()
    }

    /// The depth that this `share` of the windows with that inheritance lie below, if there are any.
    pub fn quantile(&self, inheritance: Inheritance, share: f64) -> Option<f64> {
        let mut left = share * self.windows(inheritance) as f64;
        self.bins(inheritance).find_map(|(bin, windows)| {
            let within = left / f64::from(windows);
            left -= f64::from(windows);
            let doublings = (f64::from(bin) + within) / BINS_PER_DOUBLING;
            (within <= 1.0).then(|| libm::exp2(doublings) / PROBES as f64)
        })
    }

    fn bins(&self, inheritance: Inheritance) -> impl Iterator<Item = (u8, u32)> {
        let bins = self.0.range((inheritance, 0)..=(inheritance, u8::MAX));
        bins.map(|(&(_, bin), &windows)| (bin, windows))
    }
}

impl Level {
    /// Another caller's gVCF has none.
    pub fn of(evidence: &Evidence) -> Option<Self> {
        let (mut steps, mut bare) = ([0.0; STEPS], 0);
        for probe in 0..PROBES {
            let depth = match &evidence.statement {
                Some(statement) => statement.probed_depths?[probe].into(),
                None => evidence.full_depth_at((probe * WINDOW / PROBES) as u32),
            };
            steps[probe * STEPS / PROBES] += depth;
            bare += usize::from(depth == 0.0);
        }
        Some(Self { steps: steps.map(|sum| sum.round() as u32), is_covered: bare <= PROBES / 8 })
    }

    /// The mean depth of each [`STEP`].
    pub fn depths(self) -> [f64; STEPS] {
        self.steps.map(|sum| f64::from(sum) * STEPS as f64 / PROBES as f64)
    }

    fn bin(self) -> u8 {
        (BINS_PER_DOUBLING * libm::log2(self.steps.into_iter().map(f64::from).sum())) as u8
    }
}

impl<'a> Counter<'a> {
    pub fn new(sample: u32, study: &'a Study, genome_size: u64) -> Self {
        let genome_windows = genome_size.div_ceil(WINDOW as u64) as u32;
        let (region, counts, unsent, levels) = Default::default();
        Self { study, sample, genome_windows, region, counts, unsent, levels }
    }

    pub fn add(&mut self, window: u32, level: Level, out: &mut dyn Emit) -> Result<()> {
        let region = window / REGION_WINDOWS;
        if region != self.region {
            self.end_region();
            self.region = region;
            self.send_before(region.saturating_sub(REACH), out)?;
        }
        let middle = grid::window_start(window) + WINDOW as u64 / 2;
        if level.is_covered {
            *self.counts.0.entry((self.study.karyotype.at(middle), level.bin())).or_default() += 1;
        }
        self.levels.insert(window, level);
        Ok(())
    }

    pub fn finish(&mut self, out: &mut dyn Emit) -> Result<()> {
        self.end_region();
        self.send_before(u32::MAX, out)
    }

    /// Shares the region's counts with its neighbours, if most of it is covered. Scattered piles of
    /// reads say nothing of the usual depth, and would be sent to many blocks that have no reads.
    fn end_region(&mut self) {
        let counts = std::mem::take(&mut self.counts);
        let covered = counts.0.values().sum::<u32>() as usize;
        if covered == 0 || 2 * covered < self.targeted_blocks(self.region, 1).count() {
            return;
        }
        // The witnesses change from region to region, so no one sample decides for the genome.
        let stride = self.study.samples.len().div_ceil(WITNESSES) as u32;
        for region in self.region.saturating_sub(REACH)..=self.region + REACH {
            if (region + self.sample).is_multiple_of(stride) {
                self.unsent.entry(region).or_default().merge(&counts);
            }
        }
    }

    fn send_before(&mut self, end: u32, out: &mut dyn Emit) -> Result<()> {
        let blocks = Blocks::new(self.study.samples.len());
        let later = self.unsent.split_off(&end);
        for (region, histogram) in std::mem::replace(&mut self.unsent, later) {
            for block in self.targeted_blocks(region, blocks.windows()) {
                let levels = self.levels.range(block..block + blocks.windows());
                let levels = levels.map(|(&window, &level)| (window, level)).collect();
                let report = Report { histogram: Cow::Borrowed(&histogram), levels };
                let (key, order) = blocks.place_histogram(block, self.sample);
                out.emit_ordered(&key.encode(), order, &postcard::to_stdvec(&report)?)?;
            }
        }
        self.levels = self.levels.split_off(&end.saturating_mul(REGION_WINDOWS));
        Ok(())
    }

    /// Cuts `region` into blocks of so many `windows`, and gives the first of each that is called.
    fn targeted_blocks(&self, region: u32, windows: u32) -> impl Iterator<Item = u32> {
        let all = region * REGION_WINDOWS..self.genome_windows.min((region + 1) * REGION_WINDOWS);
        all.step_by(windows as usize).filter(move |&first| {
            self.study.targeted(grid::window_start(first)..grid::window_start(first + windows)) > 0
        })
    }
}
