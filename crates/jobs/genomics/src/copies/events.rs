//! Turns one sample's segments into its events.
//!
//! A loss is a stretch with at most some number of copies, and a gain one with at least some. So an
//! event within another is found too, and does not cut that in two.

use std::{
    cmp::Reverse,
    ops::{Range, RangeInclusive},
};

use super::{
    BIN, Count, Event, NO_COPY,
    bias::Signs,
    count::FOR_A_BORDER,
    log_likelihood,
    segments::{Cut, STATES, Segment, Segmentation},
};

/// Shorter events are left out. This leaves room for the error in the length of one of a kilobase.
pub const SHORTEST: u64 = 750;

/// Two runs may be one event if the gap between them has at most so many fragments for each copy.
pub const WIDEST_GAP: f64 = 100.0;

/// A breakpoint lies within so many positions of the junction.
const NEAR: u64 = 125;

/// The log odds against an end that is known from depth alone lying further off than is stated.
const CONFIDENCE: f64 = 5.0;

impl Segmentation {
    /// In order, with each before those within it. The reference says whether one `is_between_repeats`.
    pub fn events(mut self, is_between_repeats: impl Fn(&Event) -> bool) -> Vec<Event> {
        // Nobody lacks both copies of a chromosome. This is a decoy, or a virus.
        if self.ploidy == 2 && self.segments.iter().all(|it| it.state == 0 || it.bins() == 0) {
            return Vec::new();
        }
        self.part_losses_from_dips(&is_between_repeats);
        let (stretches, mut events) = (self.stretches(), Vec::new());
        let mut around = Vec::<Event>::new();
        for (index, (run, event)) in stretches.iter().enumerate() {
            let (mut bins, mut copies, mut passed) = (run.bins(), run.copies(), 0);
            let later = stretches[index + 1..].iter().map(|(run, _)| run);
            for inner in later.take_while(|it| it.span().start < event.span.end) {
                if passed <= inner.span().start && inner.span().end <= event.span.end {
                    (bins, copies) = (bins - inner.bins(), copies - inner.copies());
                    passed = inner.span().end;
                }
            }
            around.retain(|it| it.span.end >= event.span.end);
            let background = around.last().map_or(self.ploidy, |it| it.count.copies);
            let worth = f64::from(bins) * self.share_of_usual_depth(run).unwrap_or(1.0);
            let (mean, weight) = (copies / worth, self.noise.weight * worth);
            let for_change = FOR_A_BORDER * f64::from(event.sharp_ends);
            let count = Count::of(mean, weight, background, for_change);
            if bins > 0 && count.copies != background {
                let has_snps = (self.ploidy, background) == (2, 2);
                let is_between_repeats = event.sharp_ends < 2 && is_between_repeats(event);
                let by_snps = match (has_snps, count.copies) {
                    (false, _) => 0.0,
                    (true, 1) => {
                        let doubt = self.against_its_junction(run, is_between_repeats);
                        run.for_bias(1) + (self.for_bias_by_homozygosity(run) + doubt).min(0.0)
                    }
                    (true, copies) => run.for_bias(copies),
                };
                let (length, sharp_ends) = (event.length(), event.sharp_ends);
                let signs = Signs { mean, weight, length, sharp_ends, is_between_repeats, by_snps };
                let for_bias = signs.for_bias(count.copies, background);
                let count = count.doubted(for_bias);
                around.push(Event { count, background, for_bias, ..event.clone() });
                events.extend(around.last().cloned());
            }
        }
        events
    }

    /// The log odds against a loss of a `run` showing no more breakpoints than that has.
    fn against_its_junction(&self, run: &Segment, is_between_repeats: bool) -> f64 {
        // Beside a dip, only the heterozygotes have placed the other end, so they cannot confirm it.
        let is_placed =
            || self.believes_a_lone_breakpoint() && !self.beside(run).any(Segment::is_a_dip);
        // A chromosome that is lost up to its end has no junction.
        let Range { start, end } = run.bin_numbers();
        let is_terminal = start == 0 || end == self.usable_bins();
        match run.ends.map(|it| it.is_sharp) {
            [true, true] => 0.0,
            _ if is_between_repeats || is_terminal => 0.0,
            [true, false] | [false, true] if is_placed() => FOR_A_BORDER,
            _ => f64::INFINITY,
        }
    }

    /// What the library has of its usual depth along a `run`, if that lies between breakpoints and beside a dip.
    fn share_of_usual_depth(&self, run: &Segment) -> Option<f64> {
        // Where no SNP refutes it, a dip is a loss that lacks the breakpoint.
        let is_parted = run.ends.iter().all(|it| self.is_parted_at(it));
        let dips = self
            .beside(run)
            .filter(|it| it.is_a_dip() || is_parted && it.state == 1 && it.bins() > 0);
        let mean = |it: &Segment| it.copies() / f64::from(it.bins());
        let shares = Vec::from_iter(dips.map(|it| (mean(it) / 2.0).clamp(NO_COPY, 1.0)));
        let has_one_copy = self.segments[self.places_of(run)].iter().all(|it| it.state == 1);
        match shares[..] {
            _ if !run.ends.iter().all(|it| it.is_sharp) => None,
            // A dip may go on over all of it, some of it, or none.
            _ if has_one_copy => Some(mean(run).clamp(shares.into_iter().reduce(f64::min)?, 1.0)),
            [before, after] => Some(before.midpoint(after)),
            _ => None,
        }
    }

    /// Those of the segments that a `run` consists of.
    fn places_of(&self, run: &Segment) -> Range<usize> {
        let [first, next] =
            run.ends.map(|cut| self.segments.partition_point(|it| it.span().start < cut.position));
        first..next
    }

    /// The segments before and after a `run`.
    fn beside(&self, run: &Segment) -> impl Iterator<Item = &Segment> {
        let Range { start, end } = self.places_of(run);
        self.segments[..start].last().into_iter().chain(self.segments.get(end))
    }

    fn is_parted_at(&self, cut: &Cut) -> bool {
        self.parted.binary_search(&cut.position).is_ok()
    }

    /// The runs of all levels in that order, each with its event, whose copies are yet to be counted.
    /// A change by several copies is a run at each level between, and only the best of those is given.
    fn stretches(&self) -> Vec<(Segment, Event)> {
        let levels = (0..STATES as u8).filter(|&level| level != self.ploidy);
        let mut runs = Vec::from_iter(levels.flat_map(|level| self.runs(level)));
        runs.retain(|it| it.bins() > 0 && it.span().start + SHORTEST <= it.span().end);
        runs.sort_by_key(|it| (it.span().start, Reverse(it.span().end)));
        let mut stretches = Vec::<(Segment, Event)>::new();
        for (run, event) in runs.into_iter().map(|run| (run, self.outline(&run))) {
            match stretches.last_mut().filter(|(_, last)| last.coincides_with(&event)) {
                Some(last) if event.by_merit(&last.1).is_lt() => *last = (run, event),
                Some(_) => {}
                None => stretches.push((run, event)),
            }
        }
        stretches
    }

    /// The stretches that are at least as far from the ploidy as this `level`, on its side.
    pub fn runs(&self, level: u8) -> Vec<Segment> {
        let is_gain = level > self.ploidy;
        let reaches = |it: &&Segment| it.state == level || (it.state > level) == is_gain;
        let mut runs = Vec::<Segment>::new();
        for mut run in self.segments.iter().filter(reaches).copied() {
            while let Some(last) = runs.pop_if(|last| self.are_one(last, &run)) {
                run.ends[0] = last.ends[0];
            }
            runs.push(run);
        }
        runs
    }

    pub fn outline(&self, run: &Segment) -> Event {
        let bins = f64::from(run.bins());
        let mean = run.copies() / bins;
        let gain = log_likelihood(mean, mean) - log_likelihood(mean, self.ploidy.into());
        Event {
            span: run.span(),
            ends: run.ends.map(|cut| self.whereabouts(cut)),
            count: Count::default(),
            background: self.ploidy,
            sharp_ends: run.ends.iter().map(|it| u8::from(it.is_sharp)).sum(),
            score: self.noise.weight * bins * gain,
            for_bias: 0.0,
        }
    }

    /// Where the copies may really change. Unusable bins say nothing, so they widen that.
    fn whereabouts(&self, cut: Cut) -> RangeInclusive<u64> {
        if cut.is_sharp {
            return cut.position.saturating_sub(NEAR)..=cut.position + NEAR;
        }
        // Chernoff's bound on the chance that so many bins of one Poisson mean look like the other's.
        let [before, after] = cut.states.map(|state| NO_COPY.max(state.into()).sqrt());
        let bins =
            (2.0 * CONFIDENCE / (self.noise.weight * (before - after).powi(2))).ceil() as u32 + 1;
        self.bin(cut.before.bins.saturating_sub(bins)).start
            ..=self.bin(cut.before.bins + bins - 1).end
    }

    /// The positions of the usable bin of this `number`, or else of the last.
    fn bin(&self, number: u32) -> Range<u64> {
        let number = number.min(self.usable_bins().saturating_sub(1));
        let (first, start) =
            self.resumptions[self.resumptions.partition_point(|it| it.0 <= number) - 1];
        let start = start + u64::from(number - first) * BIN;
        start..start + BIN
    }

    /// Whether what lies between two runs is more likely a few misplaced reads, or a drift in depth, than the
    /// end of an event.
    fn are_one(&self, run: &Segment, next: &Segment) -> bool {
        let gap = Segment { ends: [run.ends[1], next.ends[0]], ..*run };
        let is_sharp = gap.ends.iter().all(|end| end.is_sharp);
        let is_clear = is_sharp && gap.span().count() >= SHORTEST as usize;
        let is_faint = !is_clear && f64::from(gap.bins()) * self.noise.weight <= WIDEST_GAP;
        // A loss between two breakpoints is whole, however much the depth drifts beside it.
        let is_whole =
            |it: &Segment| it.state < self.ploidy && it.ends.iter().all(|end| end.is_sharp);
        let may_go_on = |it: &Segment| !is_whole(it) && self.contrast([it, &gap], is_sharp) < 0.0;
        let is_drift = || may_go_on(run) && may_go_on(next);
        let first = self.segments.partition_point(|it| it.span().start < gap.span().start);
        let mut within =
            self.segments[first..].iter().take_while(|it| it.span().start < next.span().start);
        gap.bins() <= run.bins().max(next.bins())
            && (is_faint && 2 * gap.bins() <= run.bins().min(next.bins()) || is_drift())
            && !within.any(|it| it.is_biased)
            && !gap.ends.iter().any(|it| self.is_parted_at(it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copies::{Border, Hets, bias, calibration::Noise, segments::Segmenter};

    /// The events of 1,000 bins, each with its span, its copies and its sharp ends.
    fn events(
        weight: f64,
        copies: impl Fn(u64) -> f64,
        borders: &[Border],
    ) -> Vec<(Range<u64>, u8, u8)> {
        let events = found(weight, copies, borders).into_iter();
        events.map(|it| (it.span, it.count.copies, it.sharp_ends)).collect()
    }

    fn found(weight: f64, copies: impl Fn(u64) -> f64, borders: &[Border]) -> Vec<Event> {
        let mut segmenter =
            Segmenter::new(0, 2, Noise { weight, drift: 0.04, heterozygosity: 0.0 });
        for bin in 0..1000 {
            let here =
                Vec::from_iter(borders.iter().copied().filter(|it| it.position / BIN == bin));
            segmenter.add(bin * BIN..(bin + 1) * BIN, copies(bin), None, &here);
        }
        segmenter.finish().events(|_| false)
    }

    #[test]
    fn neither_a_few_stray_reads_nor_a_deeper_loss_cut_an_event_in_two() {
        let copies = |bin| match bin {
            300..304 => 4.0,
            500..520 => 0.0,
            100..900 => 1.0,
            _ => 2.0,
        };
        let expected = [(100 * BIN..900 * BIN, 1, 0), (500 * BIN..520 * BIN, 0, 0)];
        assert_eq!(events(9.0, copies, &[]), expected);
    }

    #[test]
    fn a_faint_event_is_found_only_between_breakpoints_that_face_its_way() {
        let (start, end) = (400 * BIN + 10, 412 * BIN + 20);
        let borders = |rises: bool| {
            [Border { position: start, rises }, Border { position: end, rises: !rises }]
        };
        let events = |copies, borders: &[Border]| {
            events(3.0, |bin| if (400..412).contains(&bin) { copies } else { 2.0 }, borders)
        };
        assert_eq!(events(0.0, &[]), [(400 * BIN..412 * BIN, 0, 0)]);
        assert_eq!(events(3.0, &[]), []);
        assert_eq!(events(3.0, &borders(true)), [(start..end, 3, 2)]);
        assert_eq!(events(3.0, &borders(false)), []);
        assert_eq!(events(2.0, &borders(true)), []);
    }

    #[test]
    fn one_breakpoint_does_not_rule_out_a_dip_and_two_do() {
        let borders =
            [(400, false), (500, true)].map(|(bin, rises)| Border { position: bin * BIN, rises });
        let is_confirmed = |borders| {
            let events =
                found(4.0, |bin| if (400..500).contains(&bin) { 1.0 } else { 2.0 }, borders);
            bias::is_ruled_out(events.iter().map(|it| it.for_bias))
        };
        assert_eq!([0, 1, 2].map(|count| is_confirmed(&borders[..count])), [false, false, true]);
    }

    #[test]
    fn a_long_dip_is_not_confirmed_by_a_run_of_homozygosity_that_is_plainly_longer() {
        let is_confirmed = |flank: u32| {
            let noise = Noise { weight: 4.0, drift: 0.04, heterozygosity: 1.0 / 16.0 };
            let mut segmenter = Segmenter::new(0, 2, noise);
            for bin in 0..6000 {
                let copies = if (2000..4000).contains(&bin) { 1.0 } else { 2.0 };
                let border = (bin == 2000).then_some(Border { position: bin * BIN, rises: false });
                segmenter.add(bin * BIN..(bin + 1) * BIN, copies, None, border.as_slice());
            }
            let hets = vec![2000 - flank, 4000 + flank];
            let events = Segmentation { hets, ..segmenter.finish() }.events(|_| false);
            bias::is_ruled_out(events.iter().map(|it| it.for_bias))
        };
        assert_eq!([30, 160].map(is_confirmed), [true, false]);
    }

    #[test]
    fn a_loss_between_breakpoints_is_not_joined_to_a_dip_beside_it_however_depth_drifts() {
        let mut segmenter =
            Segmenter::new(0, 2, Noise { weight: 4.0, drift: 0.2, heterozygosity: 0.0 });
        for bin in 0..1000 {
            let is_low = (200..400).contains(&bin) || (500..560).contains(&bin);
            let border = Border { position: bin * BIN, rises: bin == 560 };
            let borders = Vec::from_iter([500, 560].contains(&bin).then_some(border));
            segmenter.add(
                bin * BIN..(bin + 1) * BIN,
                if is_low { 1.0 } else { 2.0 },
                None,
                &borders,
            );
        }
        let spans =
            Vec::from_iter(segmenter.finish().events(|_| false).into_iter().map(|it| it.span));
        assert_eq!(spans, [200 * BIN..400 * BIN, 500 * BIN..560 * BIN]);
    }

    #[test]
    fn a_loss_is_parted_from_dips_without_snps_but_other_variants_do_not_cut_a_whole_one() {
        let events = |borders: &[(u64, bool)]| {
            let borders = borders.iter().map(|&(bin, rises)| Border { position: bin * BIN, rises });
            let copies = |bin| if (200..600).contains(&bin) { 1.0 } else { 2.0 };
            let events = events(4.0, copies, &Vec::from_iter(borders)).into_iter();
            Vec::from_iter(events.map(|(span, _, sharp)| (span.start / BIN..span.end / BIN, sharp)))
        };
        let (start, end) = ((300, false), (330, true));
        assert_eq!(events(&[start, end]), [(200..300, 0), (300..330, 2), (330..600, 0)]);
        assert_eq!(events(&[(200, false), end]), [(200..330, 2), (330..600, 0)]);
        assert_eq!(events(&[(200, false), start, end, (600, true)]), [(200..600, 2)]);
        let strays = [(700, true), (800, false), (900, true)];
        assert_eq!(events(&[&[(200, false), end][..], &strays].concat()), [(200..600, 1)]);
    }

    #[test]
    fn a_lone_breakpoint_does_not_confirm_a_loss_whose_other_end_is_lost_in_a_dip() {
        let is_confirmed = |dip: Range<u64>| {
            let noise = Noise { weight: 4.0, drift: 0.04, heterozygosity: 1.0 / 16.0 };
            let mut segmenter = Segmenter::new(0, 2, noise);
            for bin in 0..2000 {
                let is_lost = (900..1100).contains(&bin);
                let copies = if is_lost || dip.contains(&bin) { 1.0 } else { 2.0 };
                let hets = (!is_lost && bin % 16 == 0).then_some(Hets::BALANCED);
                let border = (bin == 1100).then_some(Border { position: bin * BIN, rises: true });
                segmenter.add(bin * BIN..(bin + 1) * BIN, copies, hets, border.as_slice());
            }
            let events = segmenter.finish().events(|_| false);
            assert_eq!(events.len(), 1);
            bias::is_ruled_out(events.iter().map(|it| it.for_bias))
        };
        assert_eq!([0..0, 600..900].map(is_confirmed), [true, false]);
    }

    #[test]
    fn a_loss_that_is_far_longer_than_any_dip_needs_nothing_to_confirm_it() {
        let is_confirmed = |length: u64| {
            let noise = Noise { weight: 4.0, drift: 0.04, heterozygosity: 0.0 };
            let mut segmenter = Segmenter::new(0, 2, noise);
            for bin in 0..6000 {
                let copies = if (1000..1000 + length / BIN).contains(&bin) { 1.0 } else { 2.0 };
                segmenter.add(bin * BIN..(bin + 1) * BIN, copies, None, &[]);
            }
            bias::is_ruled_out(segmenter.finish().events(|_| false).iter().map(|it| it.for_bias))
        };
        assert_eq!([150_000, 500_000].map(is_confirmed), [false, true]);
    }

    #[test]
    fn a_contig_without_reads_is_no_deletion() {
        assert_eq!(events(6.0, |_| 0.0, &[]), []);
    }
}
