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

use crate::{evidence::Thinning, pile::Kept, read::Envelope};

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
    envelope: Envelope,
    /// It loses where the depth is over this.
    tolerance: u32,
    body: Range<usize>,
}

struct Part {
    span: Range<i32>,
    envelope: Envelope,
    stands_for: f32,
    could_stand_for: f32,
    body: Vec<u8>,
}

/// The depth from `first` on, before thinning and after.
#[derive(Default)]
struct Depths {
    first: i32,
    /// How much each of the two changes at each position.
    changes: Vec<[i32; 2]>,
    /// The depth before thinning, as of the last [`count`](Self::count).
    counted: Vec<u32>,
    /// What was done before `first`.
    thinning: Thinning,
}

const BEFORE: usize = 0;
const AFTER: usize = 1;

impl Downsampler {
    pub fn new(cut: Cut) -> Self {
        let (waiting, bodies, held_over, parts, depths, ticket) = Default::default();
        Self { cut, waiting, bodies, held_over, parts, depths, ticket }
    }

    /// Takes the next read, and may hand `keep` some earlier ones.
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
        if self.depths.changes.is_empty() {
            self.depths.first = start;
        }
        self.depths.add(BEFORE, start..start + i32::from(envelope.length));

        self.ticket = self.ticket.wrapping_add(0x9e37_79b9);
        let tolerance = (u64::from(DEPTH_LIMIT) << 32) / u64::from(self.ticket.max(1));
        let tolerance = u32::try_from(tolerance).unwrap_or(u32::MAX);
        let place = self.bodies.len()..self.bodies.len() + body.len();
        self.bodies.extend_from_slice(body);
        self.waiting.push(Waiting { start, envelope, tolerance, body: place });
        Ok(())
    }

    /// Hands `keep` the last reads, says how far the region was thinned, and makes ready for the next.
    pub fn finish(&mut self, keep: &mut impl FnMut(Kept) -> Result<()>) -> Result<Thinning> {
        self.release(i32::MAX, keep)?;
        self.ticket = 0;
        Ok(std::mem::take(&mut self.depths.thinning))
    }

    /// Drops the reads that have lost, and hands over the others that start before `border`.
    fn release(&mut self, border: i32, keep: &mut impl FnMut(Kept) -> Result<()>) -> Result<()> {
        let peak = self.depths.count();
        let (mut reads, mut bytes) = (0, 0);
        for index in 0..self.waiting.len() {
            let Waiting { start, envelope, tolerance, ref body } = self.waiting[index];
            if start < border {
                self.release_parts(start, keep)?;
                self.judge(index, peak, keep)?;
            } else if self.depths.along(start, envelope).iter().rev().any(|&it| it <= tolerance) {
                let moved = bytes..bytes + body.len();
                self.bodies.copy_within(body.clone(), bytes);
                bytes = moved.end;
                self.waiting[reads] = Waiting { start, envelope, tolerance, body: moved };
                reads += 1;
            }
        }
        self.waiting.truncate(reads);
        self.bodies.truncate(bytes);
        self.held_over = reads;
        self.depths.retire(border, peak);
        self.release_parts(border, keep)
    }

    /// Settles the fate of a waiting read, along which the depth is final, and at most `peak`.
    fn judge(
        &mut self,
        index: usize,
        peak: u32,
        keep: &mut impl FnMut(Kept) -> Result<()>,
    ) -> Result<()> {
        let Waiting { start, envelope, tolerance, ref body } = self.waiting[index];
        let (body, length) = (&self.bodies[body.clone()], envelope.length);
        let depths = self.depths.along(start, envelope);
        let (depth, is_even) = match peak {
            ..=DEPTH_LIMIT => (peak, true),
            _ => Simd::detect().run(
                #[inline(always)]
                || (mean(depths), is_even(depths)),
            ),
        };
        let could_stand_for = stands_for(tolerance);
        if peak <= tolerance || is_even {
            if depth <= tolerance {
                let span = start..start + i32::from(length);
                self.depths.add(AFTER, span.clone());
                keep(Kept {
                    span,
                    envelope,
                    stands_for: stands_for(depth),
                    could_stand_for,
                    is_cut: false,
                    body,
                })?;
            }
            return Ok(());
        }
        for (won, depth) in winning_parts(depths, tolerance) {
            // What lies beyond the horizon shares the fate of the last position before it.
            let end = if won.end == HORIZON as usize { length } else { won.end as u16 };
            let Some((offsets, body)) = (self.cut)(body, won.start as u16..end)? else { continue };
            let span = start + i32::from(offsets.start)..start + i32::from(offsets.end);
            self.depths.add(AFTER, span.clone());
            let place = self.parts.partition_point(|part| part.span.start <= span.start);
            self.parts.insert(
                place,
                Part { span, envelope, stands_for: stands_for(depth), could_stand_for, body },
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
            let Part { span, envelope, stands_for, could_stand_for, body } = part;
            let is_cut = span.len() < envelope.length.into();
            keep(Kept { span, envelope, stands_for, could_stand_for, is_cut, body: &body })?;
        }
        Ok(())
    }
}

impl Depths {
    fn add(&mut self, which: usize, span: Range<i32>) {
        let [start, end] = [span.start, span.end].map(|position| (position - self.first) as usize);
        if self.changes.len() <= end {
            self.changes.resize(end + 64, [0; 2]);
        }
        self.changes[start][which] += 1;
        self.changes[end][which] -= 1;
    }

    /// Counts the depth wherever a waiting read may be judged by it, and gives the highest.
    fn count(&mut self) -> u32 {
        let mut depth = 0u32;
        let changes = self.changes.iter().take((BATCH_POSITIONS + HORIZON) as usize);
        self.counted.clear();
        self.counted.extend(changes.map(|change| {
            depth = depth.wrapping_add_signed(change[BEFORE]);
            depth
        }));
        self.counted.iter().copied().max().unwrap_or(0)
    }

    /// The depths that a read is judged by.
    fn along(&self, start: i32, envelope: Envelope) -> &[u32] {
        let length = i32::from(envelope.length).clamp(1, HORIZON);
        &self.counted[(start - self.first) as usize..][..length as usize]
    }

    /// Notes how far the positions before `border` were thinned, and forgets them. All reads over
    /// them have been judged.
    fn retire(&mut self, border: i32, peak: u32) {
        let passed = (border.saturating_sub(self.first).max(0) as usize).min(self.changes.len());
        let mut depths = [0; 2];
        for (position, change) in (self.first..).zip(self.changes.drain(..passed)) {
            depths = [depths[BEFORE] + change[BEFORE], depths[AFTER] + change[AFTER]];
            if peak > DEPTH_LIMIT || !self.thinning.is_empty() {
                self.thinning.note(position, depths[BEFORE] as u32, depths[AFTER] as u32);
            }
        }
        self.first += passed as i32;
        if let Some(next) = self.changes.first_mut() {
            *next = [next[BEFORE] + depths[BEFORE], next[AFTER] + depths[AFTER]];
        }
    }
}

#[inline(always)]
fn mean(depths: &[u32]) -> u32 {
    (depths.iter().map(|&depth| u64::from(depth)).sum::<u64>() / depths.len() as u64) as u32
}

#[inline(always)]
fn is_even(depths: &[u32]) -> bool {
    let (least, most) = depths.iter().fold((u32::MAX, 0), |(a, b), &it| (a.min(it), b.max(it)));
    most <= least.saturating_mul(UNEVEN)
}

/// The reads that one which stays at this `depth` stands for.
fn stands_for(depth: u32) -> f32 {
    (depth as f32 / DEPTH_LIMIT as f32).max(1.0)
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
