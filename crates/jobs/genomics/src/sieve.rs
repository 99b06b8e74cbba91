//! Drops duplicates and thins deep piles, in one pass and in bounded memory.
//!
//! What it keeps depends on what a region's reads are, and not on their order in the input.

mod ties;

use std::ops::Range;

use anyhow::Result;
use logstep_api::Values;
use logstep_caller::{
    downsampler::{Cut, Downsampler},
    duplicates::{Duplicates, Standing},
    grid::counted_from,
};

use self::ties::Ties;
use crate::{
    Caller,
    evidence::Thinning,
    grid::{Regions, WINDOW},
    pile::Kept,
    qc::Tally,
    read::{Envelope, packed, plain},
};

/// Sifts one region after another.
pub struct Sieve {
    regions: Regions,
    mitochondrion: Range<u64>,
    ties: Ties,
    /// Nothing under `--keep-duplicates`.
    duplicates: Option<Duplicates>,
    downsampler: Downsampler,
    /// The reads that start in each window of the last region, sifted out or not.
    pub arrivals: Vec<u32>,
    /// The counts of all regions so far.
    pub tally: Tally,
}

/// The reads of one region, by ascending order.
pub trait RegionReads {
    /// The order and the value of the next.
    fn next_read(&mut self) -> Result<Option<(u64, &[u8])>>;
}

impl RegionReads for Values<'_, '_> {
    #[inline]
    fn next_read(&mut self) -> Result<Option<(u64, &[u8])>> {
        Ok(self.next_pair()?.map(|pair| (pair.order, pair.value)))
    }
}

impl Sieve {
    pub fn new(caller: Caller, keep_duplicates: bool, mitochondrion: Range<u64>) -> Self {
        let regions = caller.regions();
        let (cut, name_bytes): (Cut, _) = match caller {
            Caller::Builtin => (packed::cut, 0),
            Caller::Bcftools => (plain::cut, plain::NAME_BYTES),
        };
        Self {
            regions,
            mitochondrion,
            ties: Ties::new(name_bytes),
            duplicates: (!keep_duplicates).then(Duplicates::default),
            downsampler: Downsampler::new(cut),
            arrivals: vec![0; regions.size as usize / WINDOW],
            tally: Tally::default(),
        }
    }

    pub fn keeps_duplicates(&self) -> bool {
        self.duplicates.is_none()
    }

    /// Hands `keep` the reads of `region` that count, by ascending start, and says how far it has
    /// thinned them.
    pub fn sift(
        &mut self,
        region: u32,
        reads: &mut (impl RegionReads + ?Sized),
        mut keep: impl FnMut(Kept) -> Result<()>,
    ) -> Result<Thinning> {
        self.duplicates.iter_mut().for_each(Duplicates::clear);
        self.arrivals.fill(0);
        let origin = self.regions.span(region).start;
        self.downsampler.mitochondrion = counted_from(origin, &self.mitochondrion);
        let mut judge = |order: u64, envelope: Envelope, body: &[u8]| {
            let start = self.regions.start(region, order).wrapping_sub(origin) as i32;
            let rank = Regions::rank(order);
            let standing = self
                .duplicates
                .as_mut()
                .map_or(Standing::New, |it| it.judge(start, envelope, rank));

            // A read that was sent to two regions counts in the one where it starts.
            let window = usize::try_from(start).ok().map(|start| start / WINDOW);
            if let Some(arrivals) = window.and_then(|window| self.arrivals.get_mut(window)) {
                *arrivals = arrivals.saturating_add(envelope.reads().into());
                self.tally.sifted += u64::from(envelope.reads());
                self.tally.duplicates +=
                    u64::from(standing == Standing::Duplicate) * u64::from(envelope.reads());
            }
            if standing == Standing::New {
                self.downsampler.add(start, envelope, body, &mut keep)
            } else {
                Ok(())
            }
        };
        let mut held = 0;
        while let Some((order, value)) = reads.next_read()? {
            if order != held || self.ties.is_full() {
                self.ties.drain(|envelope, body| judge(held, envelope, body))?;
                held = order;
            }
            let (envelope, body) = Envelope::open(value, self.regions.start(region, order))?;
            self.ties.add(envelope, body);
        }
        self.ties.drain(|envelope, body| judge(held, envelope, body))?;
        self.downsampler.finish(&mut keep)
    }
}
