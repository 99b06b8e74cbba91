//! Thins deep piles so that all reads over a site have about the same chance to stay.
//!
//! Keeping the first reads to arrive would be unfair. An amplicon's reads all start together, except
//! that those with a deletion may start a few bases sooner, and they would take every place. So a
//! read waits until the depth along it is known, and then stays with a chance of the limit over that
//! depth. Depth only grows, so a read that has lost its lottery already need not wait.
//!
//! No one chance is fair to a read that runs from a deep pile into a shallow one. The deep one's
//! would starve the shallow one, and the shallow one's would favour the deep one's odd reads. Such a
//! read takes its chance at each position, and is cut to the parts where it wins.

use std::{collections::VecDeque, ops::Range};

use anyhow::Result;
use logstep_align::Simd;

use crate::{
    evidence::{Thinning, heteroplasmy},
    pile::{Kept, Label},
    read::Envelope,
};

/// The depth that is let through. More says nothing new about two chromosomes.
const DEPTH_LIMIT: u32 = 250;

/// A read is judged by the depth along this many of its first bases.
const HORIZON: i32 = 512;

/// A read is judged as a whole unless the depth along it varies by more than this factor.
const UNEVEN: u32 = 3;

/// A part reaches so far beyond where it has won, to cross an indel at the edge of a deep pile. A
/// short one reaches only half its length, since it may owe all of that to a deletion of its own.
const OVERHANG: usize = 32;

/// Enough reads, or positions, to make a pass over the waiting reads worth while.
const BATCH: usize = 512;
const BATCH_POSITIONS: i32 = 4096;

/// Gives what a read's body has within some offsets: the offsets that this covers, and its body.
pub type Cut = fn(&[u8], Range<u16>) -> Result<Option<(Range<u16>, Vec<u8>)>>;

/// Takes one region's reads by ascending start.
pub struct Downsampler {
    /// Its positions in the region. Many more of its reads are let through.
    pub mitochondrion: Range<i32>,
    cut: Cut,
    waiting: Vec<Waiting>,
    /// The bodies of the waiting reads.
    bodies: Vec<u8>,
    /// How many were left waiting by the last pass.
    held_over: usize,
    /// The parts that have won, by start. They wait for the reads that start before them.
    parts: VecDeque<Part>,
    depths: Depths,
    /// Steps by the golden ratio, so that any run of reads draws tickets evenly.
    ticket: u32,
}

struct Waiting {
    start: i32,
    label: Label,
    /// It loses where the depth is over this.
    tolerance: u32,
    body: Range<usize>,
}

struct Part {
    span: Range<i32>,
    label: Label,
    stands_for: f32,
    could_stand_for: f32,
    body: Vec<u8>,
}

/// The depth from `first` on, before thinning and after.
#[derive(Default)]
struct Depths {
    first: i32,
    /// How much each of the two changes at each position.
    changes: [Vec<i32>; 2],
    /// The highest depth before thinning, as of the last [`count`](Self::count). Up to the limit it may be a
    /// mere bound, and the next three are then not worked out.
    peak: u32,
    /// Each of those depths, the sum of all before it, and the lowest that is final.
    counted: Vec<u32>,
    sums: Vec<u64>,
    floor: u32,
    /// What was done before `first`.
    thinning: Thinning,
}

const BEFORE: usize = 0;
const AFTER: usize = 1;

/// The depths grow by so many positions at a time.
const GROWTH: usize = 256;

impl Downsampler {
    pub fn new(cut: Cut) -> Self {
        let (waiting, bodies, held_over, parts, depths, ticket) = Default::default();
        Self { mitochondrion: 0..0, cut, waiting, bodies, held_over, parts, depths, ticket }
    }

    /// Takes the next read, and may hand `keep` some earlier ones.
    #[inline(always)]
    pub fn add(
        &mut self,
        start: i32,
        envelope: Envelope,
        body: &[u8],
        keep: &mut impl FnMut(Kept) -> Result<()>,
    ) -> Result<()> {
        if self.waiting.len() >= 2 * self.held_over + BATCH
            || start > self.depths.first + BATCH_POSITIONS
        {
            self.release(start - HORIZON, keep)?;
        }
        if self.depths.changes[BEFORE].is_empty() {
            self.depths.first = start;
        }
        let label = Label::of(envelope);
        self.depths.add(BEFORE, start..start + i32::from(label.length));

        self.ticket = self.ticket.wrapping_add(0x9e37_79b9);
        let tolerance = (u64::from(self.limit_at(start)) << 32) / u64::from(self.ticket.max(1));
        let tolerance = u32::try_from(tolerance).unwrap_or(u32::MAX);
        let place = self.bodies.len()..self.bodies.len() + body.len();
        self.bodies.extend_from_slice(body);
        self.waiting.push(Waiting { start, label, tolerance, body: place });
        Ok(())
    }

    /// Hands `keep` the last reads, says how far the region was thinned, and makes ready for the next.
    pub fn finish(&mut self, keep: &mut impl FnMut(Kept) -> Result<()>) -> Result<Thinning> {
        self.release(i32::MAX, keep)?;
        self.ticket = 0;
        Ok(std::mem::take(&mut self.depths.thinning))
    }

    /// The depth that is let through where a read has this `start`.
    #[inline(always)]
    fn limit_at(&self, start: i32) -> u32 {
        if self.mitochondrion.contains(&start) { heteroplasmy::DEPTH_LIMIT } else { DEPTH_LIMIT }
    }

    /// Drops the reads that have lost, and hands over the others that start before `border`.
    fn release(&mut self, border: i32, keep: &mut impl FnMut(Kept) -> Result<()>) -> Result<()> {
        self.depths.count(border);
        let judged = self.waiting.partition_point(|read| read.start < border);
        for index in 0..judged {
            if !self.parts.is_empty() {
                self.release_parts(self.waiting[index].start, keep)?;
            }
            self.judge(index, keep)?;
        }
        let Self { waiting, bodies, depths, .. } = self;
        waiting.drain(..judged);
        waiting.retain(|&Waiting { start, label, tolerance, .. }| {
            depths.peak <= tolerance
                || depths.along(start, label).iter().rev().any(|&it| it <= tolerance)
        });
        let mut bytes = 0;
        for run in waiting.chunk_by_mut(|a, b| a.body.end == b.body.start) {
            let old = run[0].body.start..run[run.len() - 1].body.end;
            let shift = old.start - bytes;
            run.iter_mut().for_each(|it| it.body = it.body.start - shift..it.body.end - shift);
            bodies.copy_within(old.clone(), bytes);
            bytes += old.len();
        }
        bodies.truncate(bytes);
        self.held_over = waiting.len();
        self.depths.retire(border);
        self.release_parts(border, keep)
    }

    /// Settles the fate of a waiting read, along which the depth is final.
    #[inline(always)]
    fn judge(&mut self, index: usize, keep: &mut impl FnMut(Kept) -> Result<()>) -> Result<()> {
        let Waiting { start, label, tolerance, ref body } = self.waiting[index];
        let (body, length) = (&self.bodies[body.clone()], label.length);
        let limit = self.limit_at(start);
        // The reads that one which stays at this depth stands for.
        let stands_for = |depth: u32| depth.max(limit) as f32 / limit as f32;
        let could_stand_for = stands_for(tolerance);
        if self.depths.peak <= tolerance || self.depths.is_even(start, label) {
            let depth = self.depths.mean(start, label);
            if depth <= tolerance {
                let span = start..start + i32::from(length);
                self.depths.add(AFTER, span.clone());
                keep(Kept {
                    span,
                    label,
                    stands_for: stands_for(depth),
                    could_stand_for,
                    is_cut: false,
                    body,
                })?;
            }
            return Ok(());
        }
        for (won, depth) in winning_parts(self.depths.along(start, label), tolerance) {
            // What lies beyond the horizon shares the fate of the last position before it.
            let end = if won.end == HORIZON as usize { length } else { won.end as u16 };
            let Some((offsets, body)) = (self.cut)(body, won.start as u16..end)? else { continue };
            let span = start + i32::from(offsets.start)..start + i32::from(offsets.end);
            self.depths.add(AFTER, span.clone());
            let place = self.parts.partition_point(|part| part.span.start <= span.start);
            self.parts.insert(
                place,
                Part { span, label, stands_for: stands_for(depth), could_stand_for, body },
            );
        }
        Ok(())
    }

    /// Hands over the parts that start before `border`.
    fn release_parts(
        &mut self,
        border: i32,
        keep: &mut impl FnMut(Kept) -> Result<()>,
    ) -> Result<()> {
        while let Some(part) = self.parts.pop_front_if(|part| part.span.start < border) {
            let Part { span, label, stands_for, could_stand_for, body } = part;
            let is_cut = span.len() < label.length.into();
            keep(Kept { span, label, stands_for, could_stand_for, is_cut, body: &body })?;
        }
        Ok(())
    }
}

impl Depths {
    #[inline(always)]
    fn add(&mut self, which: usize, span: Range<i32>) {
        let [start, end] = [span.start, span.end].map(|position| (position - self.first) as usize);
        if self.changes[which].len() <= end {
            self.changes.iter_mut().for_each(|changes| changes.resize(end + GROWTH, 0));
        }
        self.changes[which][start] += 1;
        self.changes[which][end] -= 1;
    }

    /// Counts the depth wherever a waiting read may be judged by it. It is final along the reads
    /// that start before `border`.
    fn count(&mut self, border: i32) {
        let changes = &self.changes[BEFORE];
        let changes = &changes[..changes.len().min((BATCH_POSITIONS + HORIZON) as usize)];
        self.peak = Simd::detect().run(
            #[inline(always)]
            || bound_on_depth(changes),
        );
        if self.peak <= DEPTH_LIMIT {
            return;
        }
        self.counted.resize(changes.len(), 0);
        self.sums.resize(changes.len() + 1, 0);
        let (mut depth, mut bases) = (0u32, 0);
        for ((counted, sum), &change) in
            self.counted.iter_mut().zip(&mut self.sums[1..]).zip(changes)
        {
            depth = depth.wrapping_add_signed(change);
            bases += u64::from(depth);
            (*counted, *sum) = (depth, bases);
        }
        let settled = border.saturating_sub(self.first).saturating_add(HORIZON) as usize;
        self.floor = self.counted[..settled.min(changes.len())].iter().copied().min().unwrap_or(0);
        self.peak = self.counted.iter().copied().max().unwrap_or(0);
    }

    /// The indexes of the depths that a read is judged by.
    #[inline]
    fn horizon(&self, start: i32, label: Label) -> Range<usize> {
        let start = (start - self.first) as usize;
        start..start + usize::from(label.length).clamp(1, HORIZON as usize)
    }

    #[inline]
    fn along(&self, start: i32, label: Label) -> &[u32] {
        &self.counted[self.horizon(start, label)]
    }

    /// The mean depth along a read. Up to the limit, all depths are alike.
    #[inline]
    fn mean(&self, start: i32, label: Label) -> u32 {
        if self.peak <= DEPTH_LIMIT {
            return DEPTH_LIMIT;
        }
        let Range { start, end } = self.horizon(start, label);
        ((self.sums[end] - self.sums[start]) / (end - start) as u64) as u32
    }

    /// Whether a read in a pile that is over the limit may be judged as a whole.
    fn is_even(&self, start: i32, label: Label) -> bool {
        let is_even = |(least, most): (u32, u32)| most <= least.saturating_mul(UNEVEN);
        let depths = self.along(start, label).iter();
        is_even((self.floor, self.peak))
            || is_even(Simd::detect().run(
                #[inline(always)]
                || depths.fold((u32::MAX, 0), |(a, b), &it| (a.min(it), b.max(it))),
            ))
    }

    /// Notes how far the positions before `border` were thinned, and forgets them. All reads over
    /// them have been judged.
    fn retire(&mut self, border: i32) {
        let passed =
            (border.saturating_sub(self.first).max(0) as usize).min(self.changes[BEFORE].len());
        if self.peak > DEPTH_LIMIT || !self.thinning.is_empty() {
            let (mut before, mut after) = (0, 0);
            for index in 0..passed {
                before += self.changes[BEFORE][index];
                after += self.changes[AFTER][index];
                self.thinning.note(self.first + index as i32, before as u32, after as u32);
            }
        }
        self.first += passed as i32;
        for changes in &mut self.changes {
            let depth: i32 = changes.drain(..passed).as_slice().iter().sum();
            if let Some(next) = changes.first_mut() {
                *next += depth;
            }
        }
    }
}

/// It takes each vector's rises to come before its falls, which spares a running sum.
#[inline(always)]
fn bound_on_depth(changes: &[i32]) -> u32 {
    let rises = |changes: &[i32]| changes.iter().map(|&change| change.max(0)).sum::<i32>();
    let ((vectors, rest), mut depth, mut bound) = (changes.as_chunks::<64>(), 0, 0);
    for vector in vectors {
        bound = bound.max(depth + rises(vector));
        depth += vector.iter().sum::<i32>();
    }
    bound.max(depth + rises(rest)) as u32
}

fn mean(depths: &[u32]) -> u32 {
    (depths.iter().map(|&depth| u64::from(depth)).sum::<u64>() / depths.len() as u64) as u32
}

/// The stretches in which a read of this `tolerance` stays, in order and apart, each with its depth.
fn winning_parts(depths: &[u32], tolerance: u32) -> Vec<(Range<usize>, u32)> {
    let (mut parts, mut end) = (Vec::<(Range<usize>, u32)>::new(), 0);
    for run in depths.chunk_by(|&a, &b| (a <= tolerance) == (b <= tolerance)) {
        let (start, overhang) = (end, OVERHANG.min(run.len() / 2));
        end += run.len();
        let part = start.saturating_sub(overhang)..(end + overhang).min(depths.len());
        match parts.last_mut() {
            _ if run[0] > tolerance => {}
            Some((last, _)) if part.start <= last.end => last.end = last.end.max(part.end),
            _ => parts.push((part, mean(run))),
        }
    }
    parts
}
