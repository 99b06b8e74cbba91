//! Gathers all samples' events into loci, and says what every sample has at each.
//!
//! From the best event down, each joins the first locus that may have the same ends, or else becomes one.
//! So a sample carries one locus for each of its own events, with that event's copies, and no other.
//! A tract sees the events around it too, and calls those loci that start in it.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};

use anyhow::Result;
use logstep_api::Values;

use super::{
    BIN, Count, Depths, Event, MARGIN, Message, TRACT, bias, count::FOR_A_BORDER, hets, ploidy,
};
use crate::study::Study;

/// The log odds against a change in a sample that has no event of its own there.
const AGAINST_A_MISSED_EVENT: f64 = 3.0;

/// One record of the output.
pub struct Locus {
    pub span: Range<u64>,
    pub is_gain: bool,
    /// Where its start and its end may really be, unless both are at breakpoints.
    pub imprecise_ends: Option<[RangeInclusive<u64>; 2]>,
    /// Whether it rests on depth alone, among many unusable bins. Its reads may have gone to a repeat.
    pub is_unreliable: bool,
    /// Whether a bias of the library could explain its carriers' depths.
    pub is_unconfirmed: bool,
    /// Each sample's, if it has one.
    pub calls: Vec<Option<Call>>,
}

/// What one sample has at a locus.
#[derive(Clone, Copy)]
pub struct Call {
    pub ploidy: u8,
    /// How many of its chromosomes have the locus's allele, if none has it twice while another lacks it.
    /// That is unknown if its depth hints at an event that is too faint to be found.
    pub alleles: Option<u8>,
    /// There is none if its copies change along the locus.
    pub count: Option<Count>,
}

/// An event of the sample in a `column`.
struct Finding {
    column: usize,
    event: Event,
}

/// A locus, while the samples are called.
struct Candidate {
    /// The best of its carriers'.
    event: Event,
    /// By column.
    carriers: BTreeMap<usize, Carrier>,
    /// By column.
    calls: Vec<Option<Call>>,
    /// Whether some carrier has few unusable bins in it and beside it.
    is_reliable: bool,
}

/// What a sample's own event says of a locus.
#[derive(Clone, Copy)]
struct Carrier {
    count: Count,
    /// By how many it changes the copies.
    change: u8,
    for_bias: f64,
}

/// Calls the loci that start in a `tract`, in order.
pub fn call_tract(tract: u32, values: &mut Values, study: &Study) -> Result<Vec<Locus>> {
    let (origin, samples) = (u64::from(tract) * TRACT, study.samples.len());
    let (mut findings, mut candidates) = (Vec::new(), None);
    while let Some(pair) = values.next_pair()? {
        let column = pair.order as usize % samples;
        match postcard::from_bytes(pair.value)? {
            Message::Event(event) => findings.push(Finding { column, event }),
            Message::Depths(depths) => {
                let own = &findings[findings.partition_point(|it| it.column < column)..];
                let own = &own[..own.partition_point(|it| it.column == column)];
                let sample = Sample { own, origin, depths };
                for candidate in candidates.get_or_insert_with(|| choose(&findings, origin)) {
                    let start = candidate.event.span.start;
                    if let Some(ploidy) = ploidy(study, study.samples[column].sex, start) {
                        candidate.add(column, ploidy, &sample);
                    }
                }
            }
        }
    }
    Ok(candidates.into_iter().flatten().map(|it| it.finish(samples)).collect())
}

/// The loci that start in the tract at `origin`.
fn choose(findings: &[Finding], origin: u64) -> Vec<Candidate> {
    let mut ranked = Vec::from_iter(findings);
    ranked.sort_by(|a, b| a.event.by_merit(&b.event));
    let mut chosen = Vec::<Candidate>::new();
    for Finding { column, event } in ranked {
        let takes_it = |it: &Candidate| {
            it.event.is_gain() == event.is_gain()
                && it.event.coincides_with(event)
                && !it.carriers.contains_key(column)
        };
        let place = chosen.iter().position(takes_it).unwrap_or_else(|| {
            let (carriers, calls, is_reliable) = Default::default();
            let event = event.clone();
            chosen.push(Candidate { event, carriers, calls, is_reliable });
            chosen.len() - 1
        });
        let Event { count, background, for_bias, .. } = *event;
        let change = count.copies.abs_diff(background);
        chosen[place].carriers.insert(*column, Carrier { count, change, for_bias });
    }
    chosen.retain(|it| it.event.span.start / TRACT == origin / TRACT);
    chosen.sort_by_key(|it| (it.event.span.start, it.event.span.end));
    chosen
}

impl Candidate {
    fn add(&mut self, column: usize, ploidy: u8, sample: &Sample) {
        self.calls.resize(column, None);
        self.calls.push(match self.carriers.get(&column) {
            Some(&Carrier { count, change, .. }) => {
                self.is_reliable |= sample.is_usable_around(&self.event);
                Some(Call { ploidy, alleles: Some(change.min(ploidy)), count: Some(count) })
            }
            None => sample.call_at_others(&self.event, ploidy),
        });
    }

    fn finish(mut self, samples: usize) -> Locus {
        self.calls.resize(samples, None);
        let is_gain = self.event.is_gain();
        let Event { span, ends, sharp_ends, .. } = self.event;
        let imprecise_ends = (sharp_ends < 2).then_some(ends);
        let is_unreliable = imprecise_ends.is_some() && !self.is_reliable;
        let is_unconfirmed = !bias::is_ruled_out(self.carriers.values().map(|it| it.for_bias));
        Locus { span, is_gain, imprecise_ends, is_unreliable, is_unconfirmed, calls: self.calls }
    }
}

/// One sample's `own` events, and its depths from `origin` on.
struct Sample<'a> {
    own: &'a [Finding],
    origin: u64,
    depths: Depths,
}

impl Sample<'_> {
    /// The middle and the depth of each bin of `span` that the tract has.
    fn bins(&self, span: Range<u64>) -> impl Iterator<Item = (u64, u8)> + Clone {
        let bin = |it: u64| (it.saturating_sub(self.origin) + BIN / 2) / BIN;
        (bin(span.start)..bin(span.end)).map_while(|bin| {
            Some((self.origin + bin * BIN + BIN / 2, *self.depths.bins.get(bin as usize)?))
        })
    }

    fn is_usable_around(&self, locus: &Event) -> bool {
        let flank = locus.length() / 2;
        let bins = self.bins(locus.span.start.saturating_sub(flank)..locus.span.end + flank);
        4 * bins.clone().filter(|&(_, depth)| depth == Depths::UNUSABLE).count() <= bins.count()
    }

    /// The log odds, by its SNPs, that it only seems to have so many `copies` at a `locus`.
    fn for_bias(&self, locus: &Event, copies: u8) -> f64 {
        let of_bin = |(middle, _): (u64, u8)| {
            let bin = ((middle - self.origin) / BIN) as u16;
            let found = self.depths.hets.binary_search_by_key(&bin, |it| it.0).ok();
            found.map_or(0.0, |it| hets::for_bias(self.depths.hets[it].1, copies))
        };
        self.bins(locus.span.clone()).map(of_bin).sum()
    }

    /// Its call at a `locus` that only others carry, unless it has no usable bin there.
    fn call_at_others(&self, locus: &Event, ploidy: u8) -> Option<Call> {
        let covers = |it: &&Event| {
            *it.ends[0].start() <= *locus.ends[0].end()
                && *locus.ends[1].start() <= *it.ends[1].end()
                && 4 * it.overlap(locus) >= 3 * locus.length()
        };
        let own = self.own.iter().map(|it| &it.event).filter(|it| it.overlap(locus) > 0);
        let (around, beside): (Vec<_>, Vec<_>) = own.partition(covers);
        if 4 * beside.iter().map(|it| it.overlap(locus)).sum::<u64>() > locus.length() {
            return Some(Call { ploidy, alleles: Some(0), count: None });
        }
        let nearest = around.into_iter().min_by_key(|it| it.length());
        let expected = nearest.map_or(ploidy, |it| it.count.copies);

        let (mean, bins) = if locus.length() > MARGIN {
            // The tract lacks most of its depths. But no sample misses an event of this length by itself.
            (expected.into(), (MARGIN / BIN) as f64)
        } else {
            let usable = self.bins(locus.span.clone()).filter(|(middle, depth)| {
                *depth != Depths::UNUSABLE && !beside.iter().any(|it| it.span.contains(middle))
            });
            let bins = usable.clone().count() as f64;
            (usable.map(|(_, it)| f64::from(it)).sum::<f64>() / Depths::UNITS / bins, bins)
        };
        let has_border = |end: usize, rises: bool| {
            let mut borders = self.depths.borders.iter();
            borders.any(|it| it.rises == rises && locus.ends[end].contains(&it.position))
        };
        let borders =
            u8::from(has_border(0, locus.is_gain())) + u8::from(has_border(1, !locus.is_gain()));
        let for_change = FOR_A_BORDER * f64::from(borders) - AGAINST_A_MISSED_EVENT;
        (bins > 0.0).then(|| {
            let weight = self.depths.weight * bins;
            let mut count = Count::of(mean, weight, expected, for_change);
            if count.copies != expected {
                let has_snps = (ploidy, expected) == (2, 2);
                let by_snps = if has_snps { self.for_bias(locus, count.copies) } else { 0.0 };
                let signs = bias::Signs {
                    mean,
                    weight,
                    length: locus.length(),
                    sharp_ends: borders,
                    is_between_repeats: false,
                    by_snps,
                };
                count = match by_snps - for_change.max(0.0) {
                    refuted if refuted > 0.0 => Count::by_odds(expected, libm::exp(-refuted)),
                    _ => count.doubted(signs.for_bias(count.copies, expected)),
                };
            }
            let may_carry =
                count.copies != expected && (count.copies > expected) == locus.is_gain();
            Call { ploidy, alleles: (!may_carry).then_some(0), count: Some(count) }
        })
    }
}
