//! Gathers all samples' events into loci, and measures every sample at each.
//!
//! From the best event down, each is a locus unless one is much like it already. A tract sees the events
//! around it too, and calls those loci that start in it.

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

/// An event covers a locus if it has this share of it. The rest would be too little to measure.
const COVERING: f64 = 0.75;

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
    /// By column.
    measures: Vec<Option<Measure>>,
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
    let mut chosen = Vec::<Candidate>::new();
    for event in ranked {
        if !chosen.iter().any(|it| it.event.is_like(event)) {
            let (event, measures) = (event.clone(), Vec::new());
            chosen.push(Candidate { event, measures, bins: 0, unusable: 0 });
        }
    }
    chosen.retain(|it| it.event.span.start / TRACT == origin / TRACT);
    chosen.sort_by_key(|it| (it.event.span.start, it.event.span.end));
    chosen
}

impl Event {
    /// The share of `span` that it covers.
    fn share_of(&self, span: &Range<u64>) -> f64 {
        let shared = self.span.end.min(span.end).saturating_sub(self.span.start.max(span.start));
        shared as f64 / (span.end - span.start) as f64
    }

    fn is_like(&self, other: &Self) -> bool {
        self.is_gain == other.is_gain
            && self.share_of(&other.span).min(other.share_of(&self.span)) >= 0.5
    }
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
        // Each with its middle.
        let bins_of = |span: Range<u64>| {
            let bin = |it: u64| (it.saturating_sub(origin) + BIN / 2) / BIN;
            let with_middle =
                |bin| Some((origin + bin * BIN + BIN / 2, *depths.bins.get(bin as usize)?));
            (bin(span.start)..bin(span.end)).map_while(with_middle)
        };
        let flank = (span.end - span.start) / 2;
        for (_, depth) in bins_of(span.start.saturating_sub(flank)..span.end + flank) {
            self.bins += 1;
            self.unusable += usize::from(depth == Depths::UNUSABLE);
        }

        // An event that is unlike the locus is another allele, unless it may be a part of it whose ends were
        // missed. If it covers the locus, changes count from its copies. Otherwise its bins are left out.
        let own = own.iter().map(|(_, event)| event);
        let is_part = |it: &Event| it.sharp_ends < 2 && self.event.share_of(&it.span) >= 0.5;
        let others = own
            .clone()
            .filter(|it| it.share_of(span) > 0.0 && !it.is_like(&self.event) && !is_part(it));
        let (around, beside): (Vec<_>, Vec<_>) =
            others.partition(|it| it.share_of(span) >= COVERING);
        let length = |it: &&Event| it.span.end - it.span.start;
        let background = around.into_iter().min_by_key(length).map_or(ploidy, |it| it.copies);

        let (copies, bins) = if span.end - span.start > MARGIN {
            // The tract lacks most of its depths. But no sample misses an event of this length by itself.
            let event = own.filter(|it| it.is_like(&self.event));
            (
                event.max_by_key(length).map_or(background, |it| it.copies).into(),
                (MARGIN / BIN) as f32,
            )
        } else {
            let usable = bins_of(span.clone()).filter(|(middle, depth)| {
                *depth != Depths::UNUSABLE && !beside.iter().any(|it| it.span.contains(middle))
            });
            let bins = usable.clone().count() as f32;
            (usable.map(|(_, it)| f32::from(it)).sum::<f32>() / Depths::UNITS as f32 / bins, bins)
        };
        let has_border = |position: u64, rises: bool| {
            depths
                .borders
                .iter()
                .any(|it| it.rises == rises && it.position.abs_diff(position) < NEAR)
        };
        let borders =
            u8::from(has_border(span.start, is_gain)) + u8::from(has_border(span.end, !is_gain));
        let (weight, missing_borders) =
            (depths.weight as f32 * bins, sharp_ends.saturating_sub(borders));
        let measure = Measure { ploidy, background, copies, weight, borders, missing_borders };
        self.measures.resize(column, None);
        self.measures.push((bins > 0.0).then_some(measure));
    }

    /// It is no locus if nobody turns out to carry it.
    fn call(mut self, samples: usize) -> Option<Locus> {
        let Event { span, is_gain, sharp_ends, .. } = self.event;
        self.measures.resize(samples, None);
        let calls = mixture::genotype(&self.measures, is_gain);
        calls.iter().flatten().find(|call| call.alleles > 0)?;
        let is_precise = sharp_ends == 2;
        let is_unreliable = !is_precise && 4 * self.unusable > self.bins;
        Some(Locus { span, is_gain, is_precise, is_unreliable, calls })
    }
}
