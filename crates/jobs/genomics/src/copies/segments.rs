//! Cuts a chromosome's bins into runs of one copy number, by Viterbi's algorithm.
//!
//! A diploid stretch also has states in which only the depth has changed, and the [SNPs](hets) are those of
//! two copies. They are no events. A last state is a loss within such a dip, and needs a breakpoint at each end.
//!
//! Each state keeps its best path as a list of runs, and paths share what they have in common. So memory
//! grows with the events, the heterozygotes, the breakpoints and the gaps between usable bins, and not with the bins.

use std::{ops::Range, rc::Rc};

use super::{
    Border, NO_COPY, bias,
    calibration::Noise,
    hets::{self, Hets, REFUTABLE},
};

/// From no copies up. The last stands for any more.
pub const STATES: usize = 9;

/// The places among a diploid stretch's paths of the dip, and of a loss within it.
const DIP: usize = STATES;
const LOSS_IN_A_DIP: usize = STATES + REFUTABLE.len();

/// What a change of state costs, as a logarithm. Two of them keep chance from making an event anywhere
/// in a genome.
pub const CHANGE: f64 = 9.5;

/// What it costs at a breakpoint that faces the right way.
const CHANGE_AT_A_BORDER: f64 = 1.0;

/// Follows one stretch of one ploidy.
pub struct Segmenter {
    ploidy: u8,
    noise: Noise,
    /// One for each number of copies, then those of a bias, and then [`LOSS_IN_A_DIP`].
    paths: Vec<Path>,
    passed: Totals,
    resumptions: Vec<(u32, u64)>,
    hets: Vec<u32>,
    borders: Vec<(Border, Totals)>,
    long_gaps: Vec<[Totals; 2]>,
    /// The bins up to the last of the `hets`.
    before_gap: Totals,
}

/// The best path through a stretch.
pub struct Segmentation {
    pub ploidy: u8,
    pub noise: Noise,
    pub segments: Vec<Segment>,
    /// The number and the start of the first usable bin, and of each that follows an unusable one.
    pub resumptions: Vec<(u32, u64)>,
    /// The numbers of the usable bins whose heterozygotes refute a loss.
    pub hets: Vec<u32>,
    /// Each breakpoint, with the bins before it.
    pub borders: Vec<(Border, Totals)>,
    /// The bins before each end of each long gap between the `hets`.
    pub long_gaps: Vec<[Totals; 2]>,
    /// The ends of the losses that [breakpoints alone](super::junctions) have set apart, in order.
    pub parted: Vec<u64>,
    /// How many breakpoints of one direction a bin has [by chance](super::junctions).
    pub strays_a_bin: f64,
}

#[derive(Clone)]
struct Path {
    /// The copies that its depth suggests.
    level: u8,
    /// The slope and the intercept of its log-likelihood for a bin.
    line: (f64, f64),
    score: f64,
    last: Run,
}

/// The start of a run. It ends where the next begins.
#[derive(Clone)]
struct Run {
    state: u8,
    is_biased: bool,
    start: Cut,
    previous: Option<Rc<Run>>,
}

/// A run of the best path, or several in a row.
#[derive(Clone, Copy)]
pub struct Segment {
    pub state: u8,
    /// Whether its depth suggests other copies, which its SNPs refute.
    pub is_biased: bool,
    pub ends: [Cut; 2],
}

/// Where the state changes.
#[derive(Clone, Copy)]
pub struct Cut {
    pub position: u64,
    /// Whether that is a breakpoint.
    pub is_sharp: bool,
    /// Those before it and after it.
    pub states: [u8; 2],
    pub before: Totals,
}

/// The bins up to some point.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub end: u64,
    pub bins: u32,
    pub copies: f64,
    /// For each of the [`REFUTABLE`] copies, the log odds by the SNPs that the bins only seem to have them.
    for_bias: [f64; 2],
}

impl Segmenter {
    pub fn new(start: u64, ploidy: u8, noise: Noise) -> Self {
        let passed = Totals::default();
        let start = Cut { position: start, is_sharp: false, states: [ploidy; 2], before: passed };
        let biases = REFUTABLE.into_iter().filter(|_| ploidy == 2).map(|level| (level, ploidy));
        let line = |mean: f64| (noise.weight * libm::log(mean), -noise.weight * mean);
        let path = |(level, state): (u8, u8)| {
            let start = Cut { states: [ploidy, state], ..start };
            let last = Run { state, is_biased: level != state, start, previous: None };
            let score = if level == ploidy { 0.0 } else { -CHANGE - last.rarity() };
            Path { level, line: line(NO_COPY.max(level.into())), score, last }
        };
        let states = (0..STATES as u8).map(|state| (state, state)).chain(biases);
        let loss_in_a_dip = Path { line: line(0.5), score: f64::NEG_INFINITY, ..path((1, 1)) };
        let paths = states.map(path).chain((ploidy == 2).then_some(loss_in_a_dip)).collect();
        let (resumptions, hets, borders, long_gaps, before_gap) = Default::default();
        Self { ploidy, noise, paths, passed, resumptions, hets, borders, long_gaps, before_gap }
    }

    /// Takes the next usable bin, and the `borders` between it and the last.
    pub fn add(&mut self, span: Range<u64>, copies: f64, hets: Option<Hets>, borders: &[Border]) {
        let all = 0..self.paths.len().min(LOSS_IN_A_DIP);
        let by_score = |a: &usize, b: &usize| self.paths[*a].score.total_cmp(&self.paths[*b].score);
        let best = all.clone().max_by(by_score).unwrap_or_default();
        self.branch(best, all.clone(), span.start, false);
        for border in borders {
            self.borders.push((*border, Totals { end: border.position, ..self.passed }));
            for from in all.clone() {
                let state = usize::from(self.paths[from].last.state);
                let to = if border.rises { state + 1..STATES } else { 0..state };
                self.branch(from, to, border.position, true);
            }
            if self.ploidy == 2 {
                let [from, to] =
                    if border.rises { [LOSS_IN_A_DIP, DIP] } else { [DIP, LOSS_IN_A_DIP] };
                self.branch(from, to..to + 1, border.position, true);
            }
        }
        for Path { level, line: (slope, intercept), score, last } in &mut self.paths {
            *score += *slope * copies + *intercept;
            if self.ploidy == 2 {
                *score -= hets::costs(hets, *level)[usize::from(last.is_biased)];
            }
        }
        let Totals { bins, copies: sum, end, for_bias } = self.passed;
        if bins == 0 || end != span.start {
            self.resumptions.push((bins, span.start));
        }
        let more = REFUTABLE.map(|copies| hets.map_or(0.0, |it| hets::for_bias(it, copies)));
        let for_bias = [0, 1].map(|it| for_bias[it] + more[it]);
        let passed = Totals { end: span.end, bins: bins + 1, copies: sum + copies, for_bias };
        if hets.is_some_and(Hets::refute_a_loss) {
            self.hets.push(bins);
            self.end_gap(passed);
        }
        self.passed = passed;
    }

    /// Ends the gap between heterozygotes with the bins that have been passed. The `next` begins after some more.
    fn end_gap(&mut self, next: Totals) {
        let start = std::mem::replace(&mut self.before_gap, next);
        if self.noise.is_a_long_gap(self.passed.bins - start.bins) {
            self.long_gaps.push([start, self.passed]);
        }
    }

    /// Lets the states `to` begin at `start`, after the path of the state `from`, where that beats their own.
    fn branch(&mut self, from: usize, to: Range<usize>, start: u64, is_sharp: bool) {
        let score = self.paths[from].score - if is_sharp { CHANGE_AT_A_BORDER } else { CHANGE };
        let previous = Rc::new(self.paths[from].last.clone());
        let before = if is_sharp { Totals { end: start, ..self.passed } } else { self.passed };
        for path in self.paths[to].iter_mut().filter(|it| it.score < score - it.last.rarity()) {
            let states = [previous.state, path.last.state];
            path.score = score - path.last.rarity();
            path.last.start = Cut { position: start, is_sharp, states, before };
            path.last.previous = Some(previous.clone());
        }
    }

    pub fn finish(mut self) -> Segmentation {
        self.end_gap(self.passed);
        let score = |it: &Path| it.score - if it.level == self.ploidy { 0.0 } else { CHANGE };
        let best =
            self.paths.iter().take(LOSS_IN_A_DIP).max_by(|a, b| score(a).total_cmp(&score(b)));
        let states = [best.map_or(self.ploidy, |it| it.last.state), self.ploidy];
        let mut end =
            Cut { position: self.passed.end, is_sharp: false, states, before: self.passed };
        let runs = std::iter::successors(best.map(|it| &it.last), |run| run.previous.as_deref());
        let mut segments = Vec::from_iter(runs.map(|&Run { state, is_biased, start, .. }| {
            Segment { state, is_biased, ends: [start, std::mem::replace(&mut end, start)] }
        }));
        segments.reverse();
        let Self { ploidy, noise, resumptions, hets, borders, long_gaps, .. } = self;
        let mut segmentation = Segmentation {
            ploidy,
            noise,
            segments,
            resumptions,
            hets,
            borders,
            long_gaps,
            parted: Vec::new(),
            strays_a_bin: 0.0,
        };
        segmentation.level_steps();
        segmentation
    }
}

impl Segmentation {
    pub fn usable_bins(&self) -> u32 {
        self.segments.last().map_or(0, |it| it.ends[1].before.bins)
    }
}

impl Run {
    /// What it costs to begin it, beyond the change itself.
    fn rarity(&self) -> f64 {
        if self.is_biased { bias::RARITY } else { 0.0 }
    }
}

impl Segment {
    pub fn span(&self) -> Range<u64> {
        self.ends[0].position..self.ends[1].before.end
    }

    pub fn bins(&self) -> u32 {
        self.ends[1].before.bins - self.ends[0].before.bins
    }

    /// Among the usable bins.
    pub fn bin_numbers(&self) -> Range<u32> {
        self.ends[0].before.bins..self.ends[1].before.bins
    }

    /// The sum over its bins.
    pub fn copies(&self) -> f64 {
        self.ends[1].before.copies - self.ends[0].before.copies
    }

    /// Whether its depth is low, and its SNPs refute a loss.
    pub fn is_a_dip(&self) -> bool {
        self.is_biased && self.copies() < 2.0 * f64::from(self.bins())
    }

    /// Whether it has about the depth of one copy, in a diploid stretch.
    pub fn is_low(&self) -> bool {
        self.state == 1 || self.is_a_dip()
    }

    /// The log odds, by its SNPs, that it has two copies and only seems to have these.
    pub fn for_bias(&self, copies: u8) -> f64 {
        let [start, end] = self.ends.map(|it| it.before.for_bias);
        REFUTABLE.iter().position(|&it| it == copies).map_or(0.0, |it| end[it] - start[it])
    }
}
