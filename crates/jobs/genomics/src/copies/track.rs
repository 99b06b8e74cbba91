//! One sample's depth along the genome, from its evidence to what it sends each tract.
//!
//! Depths become copies only once all have been seen. So they are binned and kept, and read twice more:
//! for their scatter, and for their segments.

use std::ops::Range;

use anyhow::Result;
use logstep_align::Genome;
use logstep_api::{Context, Emit};
use serde::{Deserialize, Serialize};

use super::{
    BIN, Border, Depths, Event, Hets, MARGIN, Message, TRACT,
    calibration::{DepthsOfACopy, GC_CLASSES, GcCurve, Noise, Scatter},
    ploidy, repeats,
    segments::Segmenter,
};
use crate::{
    evidence::{Depth, Evidence},
    grid::{EvidenceKey, WINDOW, window_start},
    spool::Spool,
    study::{Inheritance, Study},
};

const BINS_A_WINDOW: usize = WINDOW / BIN as usize;
const BINS_A_TRACT: usize = (TRACT / BIN) as usize;

/// Takes one sample's windows, in the genome's order.
pub struct Track<'a> {
    genome: &'a Genome,
    study: &'a Study,
    column: u32,
    curve: GcCurve,
    /// The tracts before `open`, and how many they are.
    closed: Spool<'a>,
    tracts: usize,
    open: Tract,
}

/// What is needed of one window's evidence.
#[derive(Serialize, Deserialize)]
pub struct Window {
    start: u64,
    bins: [Bin; BINS_A_WINDOW],
    borders: Vec<Border>,
}

#[derive(Default, Serialize, Deserialize)]
struct Tract {
    bins: Vec<Bin>,
    borders: Vec<Border>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Bin {
    depth: f32,
    gc_class: u8,
    is_unusable: bool,
    hets: Option<Hets>,
}

impl<'a> Track<'a> {
    pub fn new(genome: &'a Genome, study: &'a Study, column: u32, cx: &'a Context) -> Self {
        let closed = Spool::new(cx.scratch_bytes() / 2, cx.scratch_dir());
        let (curve, open) = (GcCurve::new(), Tract::default());
        Self { genome, study, column, curve, closed, tracts: 0, open }
    }

    /// Bins a window. Any thread may do this.
    pub fn bin(window: u32, evidence: &Evidence) -> Window {
        let mut bins = std::array::from_fn(|bin| {
            let first = bin as u32 * BIN as u32;
            let Depth { sure, unsure } = evidence.depths.sum(first..first + BIN as u32);
            let depth = evidence.thinning.undo(first + BIN as u32 / 2, sure + unsure) / BIN as f64;
            // Reads that fit other places as well tell of all those places' copies together.
            Bin { depth: depth as f32, is_unusable: 3 * unsure > sure, ..Bin::default() }
        });
        if let Some((offset, hets)) = Hets::of(evidence) {
            bins[offset as usize / BIN as usize].hets = Some(hets);
        }
        let start = window_start(window);
        let borders = evidence.breakpoints.iter();
        let borders =
            borders.map(|it| Border { position: start + u64::from(it.offset), rises: it.rises });
        Window { start, bins, borders: borders.collect() }
    }

    pub fn add(&mut self, window: Window) -> Result<()> {
        self.close_until(window.start / TRACT)?;
        self.open.bins.resize((window.start % TRACT / BIN) as usize, Bin::default());
        self.open.bins.extend(window.bins);
        self.open.borders.extend(window.borders);
        Ok(())
    }

    /// Sends the sample's events and depths to the tracts. It gives false, and sends nothing, if its
    /// coverage cannot support copy numbers.
    pub fn finish(mut self, out: &mut dyn Emit) -> Result<bool> {
        self.close_until(self.genome.size().div_ceil(TRACT))?;
        let of_a_copy = self.curve.depths_of_a_copy();
        let Some((correction, noise)) = self.scatter(&of_a_copy)?.correction_and_noise() else {
            return Ok(false);
        };
        let of_a_copy = of_a_copy.map(|depth| Some(depth? / correction));
        let Self { genome, study, column, .. } = self;
        let (stretch, borders, previous) = Default::default();
        let mut sender = Sender { genome, study, column, noise, stretch, borders, previous, out };
        self.closed.for_each(0..self.tracts, |number, bytes| {
            sender.add(number as u64, &postcard::from_bytes(bytes)?, &of_a_copy)
        })?;
        sender.end_stretch()?;
        sender.send_previous(self.tracts as u64, None)?;
        Ok(true)
    }

    /// Closes all tracts before this one, those without reads too.
    fn close_until(&mut self, tract: u64) -> Result<()> {
        while (self.tracts as u64) < tract {
            let (start, mut tract) = (self.tracts as u64 * TRACT, std::mem::take(&mut self.open));
            let whole_bins = BINS_A_TRACT.min(((self.genome.size() - start) / BIN) as usize);
            tract.bins.resize(whole_bins, Bin::default());
            self.classify(start, &mut tract.bins);
            tract.drop_balanced_borders();
            self.closed.push(&postcard::to_stdvec(&tract)?)?;
            self.tracts += 1;
        }
        Ok(())
    }

    /// Notes what the reference says of the bins from `start` on, and adds them to the curve.
    fn classify(&mut self, start: u64, bins: &mut [Bin]) {
        let mut letters = Vec::new();
        self.genome.fetch(start..start + bins.len() as u64 * BIN, &mut letters);
        let letters = letters.as_chunks::<{ BIN as usize }>().0;
        let count_gc =
            |bin: &[u8; _]| bin.iter().map(|it| u8::from(b"CG".contains(it))).sum::<u8>();
        let gc = Vec::from_iter(letters.iter().map(count_gc).map(usize::from));
        for (index, bin) in bins.iter_mut().enumerate() {
            let around = &gc[index.saturating_sub(1)..gc.len().min(index + 2)];
            let steps = (GC_CLASSES - 1) * around.iter().sum::<usize>();
            bin.gc_class = (steps / (around.len() * BIN as usize)) as u8;
            let first = start + index as u64 * BIN;
            bin.is_unusable |= letters[index].contains(&b'N')
                || self.genome.contig_at(first).span.end < first + BIN
                || self.study.alt_contigs.contains(first)
                || [first, first + BIN - 1].iter().any(|&it| self.study.alt_contigs.is_masked(it));
            if !bin.is_unusable && self.study.karyotype.at(first) == Inheritance::Autosomal {
                self.curve.add(bin.gc_class, bin.depth.into());
            }
        }
    }

    fn scatter(&mut self, of_a_copy: &DepthsOfACopy) -> Result<Scatter> {
        let mut scatter = Scatter::default();
        self.closed.for_each(0..self.tracts, |number, bytes| {
            let tract: Tract = postcard::from_bytes(bytes)?;
            let starts = (number as u64 * TRACT..).step_by(Scatter::BINS * BIN as usize);
            for (start, bins) in starts.zip(tract.bins.chunks_exact(Scatter::BINS)) {
                if self.study.karyotype.at(start) == Inheritance::Autosomal
                    && let Some(sum) =
                        bins.iter().map(|it| it.copies(of_a_copy)).sum::<Option<f64>>()
                {
                    let mut hets = bins.iter().filter_map(|it| it.hets);
                    scatter.add(sum / Scatter::BINS as f64, hets.any(Hets::refute_a_loss));
                }
            }
            Ok(())
        })?;
        Ok(scatter)
    }
}

impl Tract {
    /// Where reads leave in both directions, as at an insertion or an inversion's end, no copy comes or goes.
    fn drop_balanced_borders(&mut self) {
        const NEAR: u64 = 200;
        let all = self.borders.clone();
        self.borders.retain(|border| {
            let first = all.partition_point(|it| it.position + NEAR < border.position);
            let mut near =
                all[first..].iter().take_while(|it| it.position <= border.position + NEAR);
            near.all(|it| it.rises == border.rises)
        });
    }
}

impl Bin {
    fn copies(self, of_a_copy: &DepthsOfACopy) -> Option<f64> {
        const MOST: f64 = (Depths::UNUSABLE - 1) as f64 / Depths::UNITS;
        let of_a_copy = of_a_copy[usize::from(self.gc_class)]?;
        (!self.is_unusable).then(|| MOST.min(f64::from(self.depth) / of_a_copy))
    }
}

/// The last pass over a sample's tracts.
struct Sender<'a> {
    genome: &'a Genome,
    study: &'a Study,
    column: u32,
    noise: Noise,
    /// The end of the stretch that the last bin was in, and its segmenter. A stretch has one contig and
    /// one ploidy.
    stretch: Option<(u64, Segmenter)>,
    /// Those that the bins have not passed yet.
    borders: Vec<Border>,
    /// The tract before, which still lacks its margin.
    previous: Option<Depths>,
    out: &'a mut dyn Emit,
}

impl Sender<'_> {
    fn add(&mut self, number: u64, tract: &Tract, of_a_copy: &DepthsOfACopy) -> Result<()> {
        self.borders.extend(&tract.borders);
        let (mut bins, mut hets) = (Vec::new(), Vec::new());
        for (start, bin) in (number * TRACT..).step_by(BIN as usize).zip(&tract.bins) {
            let copies = bin.copies(of_a_copy);
            copies.map_or(Ok(()), |copies| self.segment(start..start + BIN, copies, bin.hets))?;
            hets.extend(copies.and(bin.hets).map(|it| (bins.len() as u16, it)));
            bins.push(copies.map_or(Depths::UNUSABLE, |it| (it * Depths::UNITS).round() as u8));
        }
        let depths =
            Depths { bins, hets, borders: tract.borders.clone(), weight: self.noise.weight };
        self.send_previous(number, Some(depths))
    }

    fn segment(&mut self, bin: Range<u64>, copies: f64, hets: Option<Hets>) -> Result<()> {
        let sex = self.study.samples[self.column as usize].sex;
        if self.stretch.as_ref().is_none_or(|(end, _)| *end <= bin.start) {
            self.end_stretch()?;
            self.borders.retain(|it| it.position >= bin.start);
            let rest = bin.start..self.genome.contig_at(bin.start).span.end;
            let stretch = self.study.karyotype.split(rest).next();
            self.stretch =
                stretch.zip(ploidy(self.study, sex, bin.start)).map(|((span, _), ploidy)| {
                    (span.end, Segmenter::new(bin.start, ploidy, self.noise))
                });
        }
        let passed = self.borders.iter().take_while(|it| it.position < bin.start + BIN / 2).count();
        if let Some((_, segmenter)) = &mut self.stretch {
            segmenter.add(bin, copies, hets, &self.borders[..passed]);
        }
        self.borders.drain(..passed);
        Ok(())
    }

    fn end_stretch(&mut self) -> Result<()> {
        let Some((_, segmenter)) = self.stretch.take() else { return Ok(()) };
        let events = segmenter.finish().events(|it| repeats::are_at_both_ends(self.genome, it));
        events.into_iter().try_for_each(|event| self.send_event(event))
    }

    /// An event goes to each tract in which a locus may start that it covers a quarter of. With the
    /// margin, neighbouring tracts see the same events at their border, and so choose the same loci.
    fn send_event(&mut self, event: Event) -> Result<()> {
        let Range { start, end } = event.span;
        let bytes = postcard::to_stdvec(&Message::Event(event))?;
        let first = start.saturating_sub(3 * (end - start) + MARGIN);
        let last = (end + MARGIN).min(self.genome.size()) - 1;
        for tract in first / TRACT..=last / TRACT {
            let key = EvidenceKey::Tract(tract as u32).encode();
            self.out.emit_ordered(&key, self.column.into(), &bytes)?;
        }
        Ok(())
    }

    /// Sends the tract before this `number`, with its margin from the `next`.
    fn send_previous(&mut self, number: u64, next: Option<Depths>) -> Result<()> {
        let Some(mut depths) = std::mem::replace(&mut self.previous, next) else { return Ok(()) };
        if let Some(next) = &self.previous {
            let hets = next.hets.iter().take_while(|it| u64::from(it.0) < MARGIN / BIN);
            depths.hets.extend(hets.map(|&(bin, hets)| (bin + BINS_A_TRACT as u16, hets)));
            depths.bins.extend(next.bins.iter().take((MARGIN / BIN) as usize));
            let is_in_margin = |it: &&Border| it.position < number * TRACT + MARGIN;
            depths.borders.extend(next.borders.iter().take_while(is_in_margin));
        }
        let key = EvidenceKey::Tract(number as u32 - 1).encode();
        let order = self.study.samples.len() as u64 + u64::from(self.column);
        self.out.emit_ordered(&key, order, &postcard::to_stdvec(&Message::Depths(depths))?)
    }
}
