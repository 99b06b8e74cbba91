//! What depth one copy has in a sample, by the GC content around a bin, and how much that scatters.
//!
//! Both are medians over the autosomes, so the sample's own events hardly move them. No other sample
//! counts: dividing by a cohort's median would hide the events that most people have.

/// Bins are classed by how many of the 384 bases around them are G or C, in steps of 8.
pub const GC_CLASSES: usize = 49;

/// A class with fewer bins than this has no median that can be trusted.
const LEAST_BINS: u64 = 30;

pub type DepthsOfACopy = [Option<f64>; GC_CLASSES];

/// Counts values in cells of equal width, from 0 up.
#[derive(Clone, Default)]
struct Histogram(Vec<u64>);

/// The depths of a sample's autosomal bins, by their class.
pub struct GcCurve(Vec<Histogram>);

/// The mean copies of its autosomal windows, and of runs of those.
#[derive(Default)]
pub struct Scatter {
    windows: Histogram,
    runs: Histogram,
    /// The windows of the next run so far.
    run: Vec<f64>,
    /// The windows that have heterozygotes.
    heterozygous: u64,
}

/// How far a sample's depth strays from its copies, and how often its SNPs check it.
#[derive(Clone, Copy)]
pub struct Noise {
    /// The independent fragments that a bin has for each copy.
    pub weight: f64,
    /// The standard deviation that is left in the mean of a long stretch, as a share of that mean.
    pub drift: f64,
    /// The share of bins whose heterozygotes refute a loss.
    pub heterozygosity: f64,
}

impl Histogram {
    /// `value` is in cells.
    fn add(&mut self, value: f64) {
        let cell = value.round() as usize;
        if self.0.len() <= cell {
            self.0.resize(cell + 1, 0);
        }
        self.0[cell] += 1;
    }

    fn count(&self) -> u64 {
        self.0.iter().sum()
    }

    /// The standard deviation as a share of the median, from the quartiles.
    fn spread(&self) -> f64 {
        const DEVIATIONS_BETWEEN_QUARTILES: f64 = 1.349;
        let [lower, median, upper] = [0.25, 0.5, 0.75].map(|share| self.quantile(share));
        (upper - lower) / median / DEVIATIONS_BETWEEN_QUARTILES
    }

    /// A cell's values are taken to be spread evenly over it. Those of the first count as 0.
    fn quantile(&self, share: f64) -> f64 {
        let mut wanted = share * self.count() as f64;
        for (cell, &count) in self.0.iter().enumerate() {
            if wanted < count as f64 {
                return if cell == 0 { 0.0 } else { cell as f64 - 0.5 + wanted / count as f64 };
            }
            wanted -= count as f64;
        }
        0.0
    }
}

impl GcCurve {
    /// Depths are counted by their square roots, which keeps the histograms short at any depth.
    const CELLS: f64 = 16.0;

    pub fn new() -> Self {
        Self(vec![Histogram::default(); GC_CLASSES])
    }

    pub fn add(&mut self, class: u8, depth: f64) {
        self.0[usize::from(class)].add(depth.sqrt() * Self::CELLS);
    }

    /// The depth of one copy in each class. A class has none if it is rare, or if the library has lost
    /// most of its fragments: the curve is steep there, and a few reads would stand for a copy.
    pub fn depths_of_a_copy(&self) -> DepthsOfACopy {
        let of_a_copy = |class: &Histogram| (class.quantile(0.5) / Self::CELLS).powi(2) / 2.0;
        let usual = self.0.iter().max_by_key(|it| it.count()).map_or(0.0, of_a_copy);
        std::array::from_fn(|class| {
            let depth = of_a_copy(&self.0[class]);
            (self.0[class].count() >= LEAST_BINS && depth > usual / 2.0).then_some(depth)
        })
    }
}

impl Scatter {
    /// The bins in a window.
    pub const BINS: usize = 8;

    const CELLS: f64 = 128.0;

    /// A window's standard deviation, in copies, beyond which depth cannot be trusted. Even reads reach
    /// it at about 3x.
    const MOST: f64 = 0.6;

    /// However deep a sample is, its biases leave about this much.
    const LEAST: f64 = 0.08;

    /// Neighbouring windows share fragments, so long stretches scatter more than one window foretells.
    const OVERLAP: f64 = 1.15;

    /// The windows in a run.
    const RUN: usize = 8;

    /// No library is taken to drift less.
    const LEAST_DRIFT: f64 = 0.02;

    pub fn add(&mut self, copies: f64, is_heterozygous: bool) {
        self.heterozygous += u64::from(is_heterozygous);
        self.windows.add(copies * Self::CELLS);
        self.run.push(copies * Self::CELLS);
        if self.run.len() == Self::RUN {
            self.runs.add(self.run.drain(..).sum::<f64>() / Self::RUN as f64);
        }
    }

    /// The factor that centres the windows on two copies, and their noise. There are none if the depth is
    /// too low or too uneven, or there are few windows.
    pub fn correction_and_noise(&self) -> Option<(f64, Noise)> {
        let (of_windows, of_runs) = (self.windows.spread(), self.runs.spread());
        (self.windows.count() >= 32 && 2.0 * of_windows <= Self::MOST).then(|| {
            let deviation = (2.0 * of_windows).max(Self::LEAST);
            let variance = deviation * deviation * Self::OVERLAP;
            let by_chance = of_windows * of_windows * Self::OVERLAP / Self::RUN as f64;
            let drift = (of_runs * of_runs - by_chance).max(0.0).sqrt().max(Self::LEAST_DRIFT);
            let weight = 2.0 / variance / Self::BINS as f64;
            let bins = self.windows.count() as f64 * Self::BINS as f64;
            let noise = Noise { weight, drift, heterozygosity: self.heterozygous as f64 / bins };
            (2.0 * Self::CELLS / self.windows.quantile(0.5), noise)
        })
    }
}
