//! Cuts a chromosome's bins into runs of one copy number, by Viterbi's algorithm.
//!
//! Each state keeps its best path as a list of runs, and paths share what they have in common. So memory
//! grows with the events and the gaps between usable bins, and not with the bins.

use std::{ops::Range, rc::Rc};

use super::{Border, NO_COPY};

/// From no copies up. The last stands for any more.
pub const STATES: usize = 9;

/// What a change of state costs, as a logarithm. Two of them keep chance from making an event anywhere
/// in a genome.
const CHANGE: f64 = 9.5;

/// What it costs at a breakpoint that faces the right way.
const CHANGE_AT_A_BORDER: f64 = 1.0;

/// Follows one stretch of one ploidy.
pub struct Segmenter {
    ploidy: u8,
    weight: f64,
    paths: [Path; STATES],
    /// The slope and the intercept of each state's log-likelihood for a bin.
    lines: [(f64, f64); STATES],
    passed: Totals,
    resumptions: Vec<(u32, u64)>,
}

/// The best path through a stretch.
pub struct Segmentation {
    pub ploidy: u8,
    /// The independent fragments that a bin has for each copy.
    pub weight: f64,
    pub segments: Vec<Segment>,
    /// The number and the start of the first usable bin, and of each that follows an unusable one.
    pub resumptions: Vec<(u32, u64)>,
}

#[derive(Clone)]
struct Path {
    score: f64,
    last: Run,
}

/// The start of a run. It ends where the next begins.
#[derive(Clone)]
struct Run {
    state: u8,
    start: Cut,
    previous: Option<Rc<Run>>,
}

/// A run of the best path, or several in a row.
#[derive(Clone, Copy)]
pub struct Segment {
    pub state: u8,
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
}

impl Segmenter {
    pub fn new(start: u64, ploidy: u8, weight: f64) -> Self {
        let passed = Totals::default();
        let start = Cut { position: start, is_sharp: false, states: [ploidy; 2], before: passed };
        let paths = std::array::from_fn(|state| {
            let state = state as u8;
            let start = Cut { states: [ploidy, state], ..start };
            let last = Run { state, start, previous: None };
            Path { score: if state == ploidy { 0.0 } else { -CHANGE }, last }
        });
        let lines = std::array::from_fn(|state| {
            let mean = NO_COPY.max(state as f64);
            (weight * libm::log(mean), -weight * mean)
        });
        Self { ploidy, weight, paths, lines, passed, resumptions: Vec::new() }
    }

    /// Takes the next usable bin, and the `borders` between it and the last.
    pub fn add(&mut self, span: Range<u64>, copies: f64, borders: &[Border]) {
        let by_score = |a: &usize, b: &usize| self.paths[*a].score.total_cmp(&self.paths[*b].score);
        let best = (0..STATES).max_by(by_score).unwrap_or_default();
        self.branch(best, 0..STATES, span.start, false);
        for border in borders {
            for from in 0..STATES {
                let to = if border.rises { from + 1..STATES } else { 0..from };
                self.branch(from, to, border.position, true);
            }
        }
        for (path, (slope, intercept)) in self.paths.iter_mut().zip(self.lines) {
            path.score += slope * copies + intercept;
        }
        let Totals { bins, copies: sum, end } = self.passed;
        if bins == 0 || end != span.start {
            self.resumptions.push((bins, span.start));
        }
        self.passed = Totals { end: span.end, bins: bins + 1, copies: sum + copies };
    }

    /// Lets the states `to` begin at `start`, after the path of the state `from`, where that beats their own.
    fn branch(&mut self, from: usize, to: Range<usize>, start: u64, is_sharp: bool) {
        let score = self.paths[from].score - if is_sharp { CHANGE_AT_A_BORDER } else { CHANGE };
        let previous = Rc::new(self.paths[from].last.clone());
        let before = if is_sharp { Totals { end: start, ..self.passed } } else { self.passed };
        for path in self.paths[to].iter_mut().filter(|path| path.score < score) {
            let (state, previous) = (path.last.state, Some(previous.clone()));
            let start = Cut { position: start, is_sharp, states: [from as u8, state], before };
            *path = Path { score, last: Run { state, start, previous } };
        }
    }

    pub fn finish(self) -> Segmentation {
        let score = |it: &Path| it.score - if it.last.state == self.ploidy { 0.0 } else { CHANGE };
        let best = self.paths.iter().max_by(|a, b| score(a).total_cmp(&score(b)));
        let states = [best.map_or(self.ploidy, |it| it.last.state), self.ploidy];
        let mut end =
            Cut { position: self.passed.end, is_sharp: false, states, before: self.passed };
        let runs = std::iter::successors(best.map(|it| &it.last), |run| run.previous.as_deref());
        let mut segments = Vec::from_iter(runs.map(|&Run { state, start, .. }| Segment {
            state,
            ends: [start, std::mem::replace(&mut end, start)],
        }));
        segments.reverse();
        let Self { ploidy, weight, resumptions, .. } = self;
        Segmentation { ploidy, weight, segments, resumptions }
    }
}
