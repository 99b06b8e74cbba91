//! Cuts a chromosome's bins into runs of one copy number, by Viterbi's algorithm.
//!
//! Each state keeps its best path as a list of runs, and paths share what they have in common. So memory
//! grows with the events, and not with the bins.

use std::{ops::Range, rc::Rc};

use super::{Border, Event, NO_COPY, log_likelihood};

/// From no copies up. The last stands for any more.
const STATES: usize = 9;

/// What a change of state costs, as a logarithm. Two of them keep chance from making an event anywhere
/// in a genome.
const CHANGE: f64 = 9.5;

/// What it costs at a breakpoint that faces the right way.
const CHANGE_AT_A_BORDER: f64 = 1.0;

/// Shorter events are left out. This leaves room for the error in the length of one of a kilobase.
const SHORTEST: u64 = 750;

/// Two runs may be one event if the gap between them has at most so many fragments for each copy.
const WIDEST_GAP: f64 = 100.0;

/// Follows one stretch of one ploidy.
pub struct Segmenter {
    ploidy: u8,
    weight: f64,
    paths: [Path; STATES],
    /// The slope and the intercept of each state's log-likelihood for a bin.
    lines: [(f64, f64); STATES],
    passed: Totals,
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
struct Segment {
    state: u8,
    ends: [Cut; 2],
}

/// Where the state changes.
#[derive(Clone, Copy)]
struct Cut {
    position: u64,
    /// Whether that is a breakpoint.
    is_sharp: bool,
    before: Totals,
}

/// The bins up to some point.
#[derive(Clone, Copy, Default)]
struct Totals {
    end: u64,
    bins: u32,
    copies: f64,
}

impl Segmenter {
    pub fn new(start: u64, ploidy: u8, weight: f64) -> Self {
        let passed = Totals::default();
        let start = Cut { position: start, is_sharp: false, before: passed };
        let paths = std::array::from_fn(|state| {
            let state = state as u8;
            let last = Run { state, start, previous: None };
            Path { score: if state == ploidy { 0.0 } else { -CHANGE }, last }
        });
        let lines = std::array::from_fn(|state| {
            let mean = NO_COPY.max(state as f64);
            (weight * libm::log(mean), -weight * mean)
        });
        Self { ploidy, weight, paths, lines, passed }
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
        let Totals { bins, copies: sum, .. } = self.passed;
        self.passed = Totals { end: span.end, bins: bins + 1, copies: sum + copies };
    }

    /// Lets the states `to` begin at `start`, after the path of the state `from`, where that beats their own.
    fn branch(&mut self, from: usize, to: Range<usize>, start: u64, is_sharp: bool) {
        let score = self.paths[from].score - if is_sharp { CHANGE_AT_A_BORDER } else { CHANGE };
        let previous = Rc::new(self.paths[from].last.clone());
        let before = if is_sharp { Totals { end: start, ..self.passed } } else { self.passed };
        let start = Cut { position: start, is_sharp, before };
        for path in self.paths[to].iter_mut().filter(|path| path.score < score) {
            let (state, previous) = (path.last.state, Some(previous.clone()));
            *path = Path { score, last: Run { state, start, previous } };
        }
    }

    /// The events of the best path.
    ///
    /// A loss is a stretch with at most some number of copies, and a gain one with at least some. So an
    /// event within another is found too, and does not cut that in two.
    pub fn finish(self) -> Vec<Event> {
        let (segments, mut events) = (self.best_path(), Vec::<Event>::new());
        for level in (0..self.ploidy).rev().chain(self.ploidy + 1..STATES as u8) {
            let is_gain = level > self.ploidy;
            let reaches = |it: &&Segment| it.state == level || (it.state > level) == is_gain;
            let mut runs = Vec::<Segment>::new();
            for mut run in segments.iter().filter(reaches).copied() {
                while let Some(last) = runs.pop_if(|last| last.is_continued_by(&run, self.weight)) {
                    run.ends[0] = last.ends[0];
                }
                runs.push(run);
            }
            events.extend(runs.iter().filter_map(|run| self.event(run, is_gain)));
        }
        events.sort_by_key(|it| (it.span.start, it.span.end));
        events.dedup();
        events
    }

    fn best_path(&self) -> Vec<Segment> {
        let score = |it: &Path| it.score - if it.last.state == self.ploidy { 0.0 } else { CHANGE };
        let best = self.paths.iter().max_by(|a, b| score(a).total_cmp(&score(b)));
        let mut end = Cut { position: self.passed.end, is_sharp: false, before: self.passed };
        let runs = std::iter::successors(best.map(|it| &it.last), |run| run.previous.as_deref());
        let mut segments = Vec::from_iter(runs.map(|&Run { state, start, .. }| Segment {
            state,
            ends: [start, std::mem::replace(&mut end, start)],
        }));
        segments.reverse();
        segments
    }

    fn event(
        &self,
        run @ Segment { ends: [start, end], .. }: &Segment,
        is_gain: bool,
    ) -> Option<Event> {
        let (span, bins) = (run.span(), f64::from(run.bins()));
        let mean = (end.before.copies - start.before.copies) / bins;
        let gain = log_likelihood(mean, mean) - log_likelihood(mean, self.ploidy.into());
        (bins > 0.0 && span.start + SHORTEST <= span.end).then(|| Event {
            span,
            is_gain,
            copies: mean.round() as u8,
            sharp_ends: u8::from(start.is_sharp) + u8::from(end.is_sharp),
            score: self.weight * bins * gain,
        })
    }
}

impl Segment {
    fn span(&self) -> Range<u64> {
        self.ends[0].position..self.ends[1].before.end
    }

    fn bins(&self) -> u32 {
        self.ends[1].before.bins - self.ends[0].before.bins
    }

    /// Whether what lies between it and the `next` is more likely a few misplaced reads than the end of an event.
    fn is_continued_by(&self, next: &Self, weight: f64) -> bool {
        let gap = Self { state: 0, ends: [self.ends[1], next.ends[0]] };
        let is_clear =
            gap.ends.iter().all(|end| end.is_sharp) && gap.span().count() >= SHORTEST as usize;
        let is_faint = f64::from(gap.bins()) * weight <= WIDEST_GAP;
        !is_clear && is_faint && 2 * gap.bins() <= self.bins().min(next.bins())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The events of 1,000 bins of 100 positions, of which those from 400 to 412 have these `copies`.
    fn events(copies: f64, borders: &[Border]) -> Vec<(Range<u64>, u8, u8)> {
        let mut segmenter = Segmenter::new(0, 2, 3.0);
        for bin in 0..1000 {
            let here =
                Vec::from_iter(borders.iter().copied().filter(|it| it.position / 100 == bin));
            let copies = if (400..412).contains(&bin) { copies } else { 2.0 };
            segmenter.add(bin * 100..bin * 100 + 100, copies, &here);
        }
        segmenter.finish().into_iter().map(|it| (it.span, it.copies, it.sharp_ends)).collect()
    }

    #[test]
    fn neither_a_few_stray_reads_nor_a_deeper_loss_cut_an_event_in_two() {
        let mut segmenter = Segmenter::new(0, 2, 9.0);
        for bin in 0..1000 {
            let copies = match bin {
                300..304 => 4.0,
                500..520 => 0.0,
                100..900 => 1.0,
                _ => 2.0,
            };
            segmenter.add(bin * 100..bin * 100 + 100, copies, &[]);
        }
        let events = Vec::from_iter(segmenter.finish().into_iter().map(|it| (it.span, it.copies)));
        assert_eq!(events, [(10_000..90_000, 1), (50_000..52_000, 0)]);
    }

    #[test]
    fn a_faint_event_is_found_only_between_breakpoints_that_face_its_way() {
        let borders = |rises: bool| {
            [Border { position: 40_010, rises }, Border { position: 41_220, rises: !rises }]
        };
        assert_eq!(events(0.0, &[]), [(40_000..41_200, 0, 0)]);
        assert_eq!(events(3.0, &[]), []);
        assert_eq!(events(3.0, &borders(true)), [(40_010..41_220, 3, 2)]);
        assert_eq!(events(3.0, &borders(false)), []);
        assert_eq!(events(2.0, &borders(true)), []);
    }
}
