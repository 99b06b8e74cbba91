//! Thins deep piles so that all reads over a site have about the same chance to stay.
//!
//! Keeping the first reads to arrive would be unfair. An amplicon's reads all start together, except
//! that those with a deletion may start a few bases sooner, and they would take every place. So a
//! read waits until the depth along it is known, and then stays with a chance of the limit over that
//! depth. Depth only grows, so a read that has lost its lottery already need not wait.

use std::ops::Range;

use anyhow::Result;

use super::Kept;
use crate::read::Envelope;

/// The depth that is let through. More says nothing new about two chromosomes.
const DEPTH_LIMIT: u64 = 250;

/// Depth is counted at every multiple of this.
const STRIDE: i32 = 32;

/// A read is judged by the depth along this many of its first bases.
const HORIZON: i32 = 512;

/// Enough reads to make a pass over the waiting ones worth while.
const BATCH: usize = 512;

/// Takes one region's reads by ascending start.
#[derive(Default)]
pub struct Downsampler {
    waiting: Vec<Waiting>,
    /// The bodies of the waiting reads.
    bodies: Vec<u8>,
    /// How many were left waiting by the last pass.
    held_over: usize,
    /// The depth at each stride from `first_stride` on.
    depths: Vec<u32>,
    first_stride: i32,
    /// Steps by the golden ratio, so that any run of reads draws tickets evenly.
    ticket: u32,
}

struct Waiting {
    start: i32,
    envelope: Envelope,
    ticket: u32,
    body: Range<usize>,
}

impl Downsampler {
    /// Takes the next read, and may hand `keep` some earlier ones.
    pub fn add(
        &mut self,
        start: i32,
        envelope: Envelope,
        body: &[u8],
        keep: &mut impl FnMut(Kept) -> Result<()>,
    ) -> Result<()> {
        if self.depths.is_empty() {
            self.first_stride = start.div_euclid(STRIDE);
        }
        let strides = self.strides(start, envelope);
        if self.depths.len() < strides.end {
            self.depths.resize(strides.end + 64, 0);
        }
        self.depths[strides].iter_mut().for_each(|depth| *depth = depth.saturating_add(1));

        self.ticket = self.ticket.wrapping_add(0x9e37_79b9);
        let place = self.bodies.len()..self.bodies.len() + body.len();
        self.bodies.extend_from_slice(body);
        self.waiting.push(Waiting { start, envelope, ticket: self.ticket, body: place });
        if self.waiting.len() >= 2 * self.held_over + BATCH {
            self.release(start - HORIZON - STRIDE, keep)?;
        }
        Ok(())
    }

    /// Hands `keep` the last reads, and makes ready for the next region.
    pub fn finish(&mut self, keep: &mut impl FnMut(Kept) -> Result<()>) -> Result<()> {
        self.release(i32::MAX, keep)?;
        self.depths.clear();
        self.ticket = 0;
        Ok(())
    }

    /// Drops the reads that have lost, and hands over the others that start before `border`.
    fn release(&mut self, border: i32, keep: &mut impl FnMut(Kept) -> Result<()>) -> Result<()> {
        let (mut reads, mut bytes) = (0, 0);
        for index in 0..self.waiting.len() {
            let Waiting { start, envelope, ticket, ref body } = self.waiting[index];
            let depths = &self.depths[self.strides(start, envelope)];
            let depth: u64 = depths.iter().map(|&depth| u64::from(depth)).sum();
            if depth.saturating_mul(ticket.into()) >> 32 >= DEPTH_LIMIT * depths.len() as u64 {
                continue;
            }
            if start < border {
                let span = start..start + i32::from(envelope.length);
                keep(Kept { span, envelope, body: &self.bodies[body.clone()] })?;
            } else {
                let moved = bytes..bytes + body.len();
                self.bodies.copy_within(body.clone(), bytes);
                bytes = moved.end;
                self.waiting[reads] = Waiting { start, envelope, ticket, body: moved };
                reads += 1;
            }
        }
        self.waiting.truncate(reads);
        self.bodies.truncate(bytes);
        self.held_over = reads;
        Ok(())
    }

    /// The entries of `depths` that a read adds to: at least one.
    fn strides(&self, start: i32, envelope: Envelope) -> Range<usize> {
        let end = start + i32::from(envelope.length).clamp(STRIDE, HORIZON);
        let index = |position: i32| (position.div_euclid(STRIDE) - self.first_stride).max(0);
        index(start) as usize..index(end) as usize
    }
}
