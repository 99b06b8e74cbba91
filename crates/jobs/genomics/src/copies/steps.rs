//! Takes the steps out of an event that a library's bias can explain.
//!
//! Viterbi's algorithm takes each bin's error to be its own. But depth also drifts by some percent over many
//! kilobases, and among many copies a few percent are a whole copy. One duplication would so come out as a
//! staircase, and each stair as an event.

use super::segments::{CHANGE, STATES, Segment, Segmentation};

/// The logarithm of the likelihood ratio that a step needs at a breakpoint, which may be another variant's.
const AT_A_BREAKPOINT: f64 = 4.0;

impl Segmentation {
    /// Joins neighbours that do not surely differ, the most alike first, unless one is an event by itself.
    pub fn level_steps(&mut self) {
        let all = std::mem::take(&mut self.segments);
        let mut rest = &all[..];
        while !rest.is_empty() {
            // From one ordinary segment to the next.
            let next = rest[1..].iter().position(|it| it.state == self.ploidy);
            let (stairs, later) = rest.split_at(next.map_or(rest.len(), |it| it + 2));
            let mut stairs = stairs.to_vec();
            let before = self.segments.pop().unwrap_or(stairs[0]);
            stairs[0] = before;
            while self.join_likest(&mut stairs) {}
            self.segments.extend(stairs);
            rest = if later.is_empty() { later } else { &rest[rest.len() - later.len() - 1..] };
        }
    }

    /// The logarithm of the likelihood ratio by which two stretches have different copies, less what it takes
    /// for that to be believed. `is_sharp` says whether breakpoints part them.
    pub fn contrast(&self, pair: [&Segment; 2], is_sharp: bool) -> f64 {
        if pair.iter().any(|it| it.bins() == 0) {
            return f64::MIN;
        }
        // The square root of a count has the same scatter whatever its mean. That of a bias grows with it.
        let [(a, a_variance), (b, b_variance)] = pair.map(|segment| {
            let bins = f64::from(segment.bins());
            let mean = segment.copies() / bins;
            let by_chance = (mean / 2.0).max(1.0) / (self.noise.weight * bins);
            (mean.sqrt(), (by_chance + mean * self.noise.drift * self.noise.drift) / 4.0)
        });
        let needed = if is_sharp { AT_A_BREAKPOINT } else { CHANGE };
        (a - b) * (a - b) / (a_variance + b_variance) / 2.0 - needed
    }

    fn join_likest(&self, stairs: &mut Vec<Segment>) -> bool {
        if stairs.iter().filter(|it| it.state != self.ploidy).count() < 2 {
            return false;
        }
        let contrast = |[a, b]: &[Segment; 2]| self.contrast([a, b], a.ends[1].is_sharp);
        let all = stairs.array_windows().map(contrast).enumerate();
        let Some((index, _)) = all.filter(|it| it.1 < 0.0).min_by(|a, b| a.1.total_cmp(&b.1))
        else {
            return false;
        };
        let (a, b) = (stairs[index], stairs.remove(index + 1));
        let mut joined = Segment { ends: [a.ends[0], b.ends[1]], ..a };
        joined.state = match [a.state, b.state].contains(&self.ploidy) {
            true => self.ploidy,
            false => {
                let mean = joined.copies() / f64::from(joined.bins().max(1));
                let mean = (mean.round() as u8).min(STATES as u8 - 1);
                mean.clamp(a.state.min(b.state), a.state.max(b.state))
            }
        };
        stairs[index] = joined;
        true
    }
}
