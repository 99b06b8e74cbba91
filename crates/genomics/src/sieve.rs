//! Drops duplicates and thins deep piles, in one pass and in bounded memory.
//!
//! What it keeps depends only on the order of a region's reads, which depends only on the input.

use std::{
    collections::HashSet,
    hash::{BuildHasherDefault, Hasher},
    ops::Range,
};

use anyhow::Result;
use logstep_engine::job::Values;

use crate::{
    grid::{Regions, WINDOW},
    read::Envelope,
    summary::Tally,
};

/// The mean depth that is let through. More says nothing new about two chromosomes.
pub const DEPTH_LIMIT: u64 = 250;

/// Sifts one region after another.
pub struct Sieve {
    regions: Regions,
    /// The molecules seen lately, and those seen before them.
    molecules: [Molecules; 2],
    /// The reads that start in each window of the last region, sifted out or not.
    pub arrivals: Vec<u32>,
    /// The counts of all regions so far.
    pub tally: Tally,
}

/// A read that was let through.
pub struct Kept<'a> {
    /// From the region's start.
    pub span: Range<i32>,
    pub envelope: Envelope,
    pub body: &'a [u8],
}

impl Sieve {
    pub fn new(regions: Regions) -> Self {
        let arrivals = vec![0; regions.size as usize / WINDOW];
        Self { regions, molecules: Default::default(), arrivals, tally: Tally::default() }
    }

    /// Hands `keep` the reads of `region` that count, by ascending start.
    pub fn sift(
        &mut self,
        region: u32,
        reads: &mut Values,
        mut keep: impl FnMut(Kept) -> Result<()>,
    ) -> Result<()> {
        self.molecules.iter_mut().for_each(HashSet::clear);
        self.arrivals.fill(0);
        let origin = self.regions.span(region).start;
        let (mut allowance, mut forgot_at) = (Allowance::default(), 0);
        while let Some(pair) = reads.next_pair()? {
            let start = self.regions.start(region, pair.order);
            let (envelope, body) = Envelope::open(pair.value)?;
            if start > forgot_at + MEMORY_BASES || self.molecules[0].len() >= MEMORY_READS {
                self.molecules.swap(0, 1);
                self.molecules[0].clear();
                forgot_at = start;
            }
            let molecule = u32::from_le_bytes(envelope.molecule);
            let new = self.molecules[0].insert(molecule) && !self.molecules[1].contains(&molecule);

            // A read that was sent to two regions counts in the one where it starts.
            let window = start.checked_sub(origin).map(|offset| offset as usize / WINDOW);
            if let Some(arrivals) = window.and_then(|window| self.arrivals.get_mut(window)) {
                *arrivals = arrivals.saturating_add(1);
                self.tally.sifted += 1;
                self.tally.duplicates += u64::from(!new);
                self.tally.aligned_bases += u64::from(new) * u64::from(envelope.length);
            }
            if new && allowance.spend(start, envelope.length) {
                let offset = start.wrapping_sub(origin) as i32;
                keep(Kept { span: offset..offset + i32::from(envelope.length), envelope, body })?;
            }
        }
        Ok(())
    }
}

/// Duplicates start apart by what was trimmed or clipped from them, which is less than this.
const MEMORY_BASES: u64 = 300;
const MEMORY_READS: usize = 14_000;

type Molecules = HashSet<u32, BuildHasherDefault<Spread>>;

/// A token bucket of bases, which fills as the position advances.
#[derive(Default)]
struct Allowance {
    owed: u64,
    position: u64,
}

impl Allowance {
    /// Small, so that kept reads start evenly rather than in bunches.
    const BURST: u64 = 32 * DEPTH_LIMIT;

    fn spend(&mut self, start: u64, bases: u16) -> bool {
        self.owed = self.owed.saturating_sub(start.saturating_sub(self.position) * DEPTH_LIMIT);
        self.position = start;
        let allowed = self.owed < Self::BURST;
        self.owed += u64::from(allowed) * u64::from(bases);
        allowed
    }
}

/// Molecules are hashes already, and need only reach the high bits.
#[derive(Default)]
struct Spread(u64);

impl Hasher for Spread {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_u32(byte.into()));
    }

    fn write_u32(&mut self, word: u32) {
        self.0 = (self.0 ^ u64::from(word)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
