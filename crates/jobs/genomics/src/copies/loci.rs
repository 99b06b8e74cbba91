//! Gathers all samples' events into loci, and measures every sample at each.
//!
//! An event is a locus unless a better one is much like it. That rule looks only at an event's
//! neighbours, so every tract that sees it decides alike, and the one in which it starts calls it.

use std::ops::Range;

use anyhow::Result;
use logstep_api::Values;

use super::{
    BIN, Depths, Event, MARGIN, Message, TRACT,
    mixture::{self, Call, Measure},
    ploidy,
};
use crate::study::Study;

/// A sample's breakpoint is taken for that of a locus if it is this near.
const NEAR: u64 = 250;

/// One record of the output.
pub struct Locus {
    pub span: Range<u64>,
    pub is_gain: bool,
    /// Whether both its ends are at breakpoints.
    pub is_precise: bool,
    /// Whether it rests on depth alone, among many unusable bins. Its reads may have gone to a repeat.
    pub is_unreliable: bool,
    /// Each sample's, if it has one.
    pub calls: Vec<Option<Call>>,
}

/// A locus, while the samples are measured.
struct Candidate {
    event: Event,
    measures: Vec<(usize, Measure)>,
    /// The bins of all samples that lie in it or beside it, and how many of them are unusable.
    bins: usize,
    unusable: usize,
}

/// Calls the loci that start in a `tract`, in order.
pub fn call_tract(tract: u32, values: &mut Values, study: &Study) -> Result<Vec<Locus>> {
    let (origin, samples) = (u64::from(tract) * TRACT, study.samples.len());
    let (mut events, mut candidates) = (Vec::new(), None);
    while let Some(pair) = values.next_pair()? {
        let column = pair.order as usize % samples;
        match postcard::from_bytes(pair.value)? {
            Message::Event(event) => events.push((column, event)),
            Message::Depths(depths) => {
                let candidates = candidates.get_or_insert_with(|| choose(&events, origin));
                let own = &events[events.partition_point(|it| it.0 < column)..];
                let own = &own[..own.partition_point(|it| it.0 == column)];
                for candidate in candidates {
                    candidate.add(column, own, (origin, &depths), study);
                }
            }
        }
    }
    Ok(candidates.into_iter().flatten().filter_map(|it| it.call(samples)).collect())
}

/// The events that start in the tract at `origin`, and are the best of their kind.
fn choose(events: &[(usize, Event)], origin: u64) -> Vec<Candidate> {
    let mut ranked = Vec::from_iter(events.iter().map(|(_, event)| event));
    ranked.sort_by(|a, b| b.sharp_ends.cmp(&a.sharp_ends).then(b.score.total_cmp(&a.score)));
    let mut chosen = Vec::new();
    for (rank, &event) in ranked.iter().enumerate() {
        let is_alike = |other: &&Event| {
            other.is_gain == event.is_gain
                && covers_half(&other.span, &event.span)
                && covers_half(&event.span, &other.span)
        };
        if event.span.start / TRACT == origin / TRACT && !ranked[..rank].iter().any(is_alike) {
            let (event, measures) = (event.clone(), Vec::new());
            chosen.push(Candidate { event, measures, bins: 0, unusable: 0 });
        }
    }
    chosen.sort_by_key(|it| (it.event.span.start, it.event.span.end));
    chosen
}

fn covers_half(cover: &Range<u64>, span: &Range<u64>) -> bool {
    2 * cover.end.min(span.end).saturating_sub(cover.start.max(span.start)) >= span.end - span.start
}

impl Candidate {
    /// Measures the sample in a `column`, which has its `own` events, and these depths from `origin` on.
    fn add(
        &mut self,
        column: usize,
        own: &[(usize, Event)],
        (origin, depths): (u64, &Depths),
        study: &Study,
    ) {
        let Event { ref span, is_gain, sharp_ends, .. } = self.event;
        let Some(ploidy) = ploidy(study, study.samples[column].sex, span.start) else { return };
        let bins_of = |span: Range<u64>| {
            let bin = |it: u64| ((it.saturating_sub(origin) + BIN / 2) / BIN) as usize;
            &depths.bins
                [bin(span.start).min(depths.bins.len())..bin(span.end).min(depths.bins.len())]
        };
        let flank = (span.end - span.start) / 2;
        let around = bins_of(span.start.saturating_sub(flank)..span.end + flank);
        self.bins += around.len();
        self.unusable += around.iter().filter(|&&it| it == Depths::UNUSABLE).count();

        let (copies, bins) = if span.end - span.start > MARGIN {
            // The tract lacks most of its depths. But no sample misses an event of this length by itself.
            let event = own.iter().find(|(_, it)| covers_half(&it.span, span));
            (event.map_or(ploidy, |(_, it)| it.copies).into(), (MARGIN / BIN) as f64)
        } else {
            let usable = bins_of(span.clone()).iter().filter(|&&it| it != Depths::UNUSABLE);
            let bins = usable.clone().count() as f64;
            (usable.map(|&it| f64::from(it)).sum::<f64>() / Depths::UNITS / bins, bins)
        };
        let has_border = |position: u64, rises: bool| {
            depths
                .borders
                .iter()
                .any(|it| it.rises == rises && it.position.abs_diff(position) < NEAR)
        };
        let borders =
            u8::from(has_border(span.start, is_gain)) + u8::from(has_border(span.end, !is_gain));
        let (weight, missing_borders) = (depths.weight * bins, sharp_ends.saturating_sub(borders));
        let measure = Measure { ploidy, copies, weight, borders, missing_borders };
        self.measures.extend((bins > 0.0).then_some((column, measure)));
    }

    /// It is no locus if nobody turns out to carry it.
    fn call(self, samples: usize) -> Option<Locus> {
        let Event { span, is_gain, sharp_ends, .. } = self.event;
        let (columns, measures): (Vec<_>, Vec<_>) = self.measures.into_iter().unzip();
        let found = mixture::genotype(&measures, is_gain);
        let is_carrier = |(it, call): (&Measure, &Call)| it.is_carrier(call.copies, is_gain);
        measures.iter().zip(&found).any(is_carrier).then_some(())?;
        let mut calls = vec![None; samples];
        columns.into_iter().zip(found).for_each(|(column, call)| calls[column] = Some(call));
        let is_precise = sharp_ends == 2;
        let is_unreliable = !is_precise && 4 * self.unusable > self.bins;
        Some(Locus { span, is_gain, is_precise, is_unreliable, calls })
    }
}
