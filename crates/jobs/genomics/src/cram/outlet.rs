//! Under which key and order a task's records go, and whether mates go together.

use anyhow::Result;
use logstep_align::prefetch;
use logstep_api::Emit;

use super::{
    bin::Bin,
    duplicates::{Candidate, End},
    value::{self, Records},
};
use crate::{
    Options,
    grid::{ReadKey, Regions},
    read::Rank,
};

/// Emits one task's records.
pub struct Outlet {
    pub sample: u32,
    /// The bin and the order of the batch's reads that have no position.
    unmapped: (Bin, u64),
    /// That of the fragment whose records are being sent.
    pub rank: Rank,
    regions: Regions,
    flags_duplicates: bool,
    crowding: Crowding,
    waiting: [Waiting; 2],
    value: Vec<u8>,
}

/// Records that may yet travel with one of the caller's values.
#[derive(Default)]
struct Waiting {
    start: Option<u64>,
    /// Where they end, if they are both mates, and mapped.
    end_of_pair: Option<u64>,
    /// Empty once it is emitted.
    value: Vec<u8>,
}

/// Counts the pairs that have travelled whole, by where they start.
///
/// The reducer holds each second mate from its pair's start to its own. At an amplicon that would be
/// all of them, so where a task has many pairs, the rest travel apart.
struct Crowding {
    /// Places share counters, which are cleared long before they could fill by that. They are few, since
    /// aligning a batch drives them from the cache.
    counts: Box<[u8; 1 << 12]>,
    pairs: u32,
}

/// Mates that start further apart than this travel apart.
const FURTHEST_MATE: u64 = 1000;

impl Outlet {
    pub fn new(sample: u32, options: &Options) -> Self {
        let (flags_duplicates, regions) = (options.finds_duplicates(), options.caller.regions());
        let crowding = Crowding { counts: Box::new([0; _]), pairs: 0 };
        let (unmapped, (rank, waiting, value)) = ((Bin::Unmapped(0), 0), Default::default());
        Self { sample, unmapped, rank, regions, flags_duplicates, crowding, waiting, value }
    }

    /// Starts on a batch. No other of its sample should have the same `hash`.
    pub fn begin_batch(&mut self, hash: u64) {
        self.unmapped = (Bin::unmapped(hash), hash);
        self.crowding.counts.chunks(64).for_each(|line| prefetch(line, 0));
    }

    /// Whether all of a fragment's `records`, of which the first starts first, may share a value.
    #[inline(always)]
    pub fn can_carry(&mut self, records: &Records) -> bool {
        let [first, second] = records.placements.each_ref().map(|it| it.start);
        !records.has_both()
            || first == second
            || second - first <= FURTHEST_MATE
                && second < self.regions.span(self.regions.of(first)).end
                && self.crowding.admits(first)
    }

    /// Has `records` wait in one of two places, until the caller's values have come.
    #[inline(always)]
    pub fn hold(&mut self, place: usize, records: &Records, out: &mut dyn Emit) -> Result<()> {
        let [own, mate] = &records.placements;
        let is_pair = records.has_both() && own.is_mapped() && mate.is_mapped();
        self.waiting[place].end_of_pair = is_pair.then(|| own.end().max(mate.end()));
        self.waiting[place].start = start_of(records);
        records.write(&mut self.waiting[place].value)?;
        self.send_candidates(records, out)
    }

    /// Emits `records` by themselves.
    pub fn send(&mut self, records: &Records, out: &mut dyn Emit) -> Result<()> {
        self.value.clear();
        records.write(&mut self.value)?;
        self.send_value(start_of(records), out)?;
        self.send_candidates(records, out)
    }

    /// Emits one of the caller's values, together with any records that wait and start where it does.
    #[inline(always)]
    pub fn send_with(
        &mut self,
        (region, order, start): (u32, u64, u64),
        for_caller: &[u8],
        out: &mut dyn Emit,
    ) -> Result<()> {
        let key = ReadKey::Region { sample: self.sample, region }.encode();
        for waiting in &mut self.waiting {
            if !waiting.value.is_empty()
                && waiting.start == Some(start)
                && self.regions.span(region).contains(&start)
                && value::join(&mut waiting.value, for_caller)
            {
                out.emit_ordered(&key, order, &waiting.value)?;
                waiting.value.clear();
                return Ok(());
            }
        }
        self.value.clear();
        value::join(&mut self.value, for_caller);
        out.emit_ordered(&key, order, &self.value)
    }

    /// Emits the whole pair that waits, for the reducer to [restore](super::stand_ins) the caller's values from.
    /// Says whether it could: no other region may need those.
    #[inline(always)]
    pub fn stand_in(&mut self, has_mismatches: bool, out: &mut dyn Emit) -> Result<bool> {
        let Waiting { start: Some(start), end_of_pair: Some(end), ref mut value } = self.waiting[0]
        else {
            return Ok(false);
        };
        let (region, last) = self.regions.needing(&(start..end)).into_inner();
        if value.is_empty() || region != last {
            return Ok(false);
        }
        value::end_stand_in(value, has_mismatches);
        let key = ReadKey::Region { sample: self.sample, region }.encode();
        out.emit_ordered(&key, self.regions.order(region, start, self.rank), value)?;
        value.clear();
        Ok(true)
    }

    /// Emits the records that still wait.
    #[inline(always)]
    pub fn flush(&mut self, out: &mut dyn Emit) -> Result<()> {
        for place in 0..self.waiting.len() {
            let Waiting { start, ref mut value, .. } = self.waiting[place];
            if !value.is_empty() {
                std::mem::swap(&mut self.value, value);
                value.clear();
                self.send_value(start, out)?;
            }
        }
        Ok(())
    }

    /// Sends a read's candidate ahead to those of its rivals that would not wait for the read itself.
    #[inline(always)]
    fn send_candidates(&mut self, records: &Records, out: &mut dyn Emit) -> Result<()> {
        if !self.flags_duplicates {
            return Ok(());
        }
        let start = records.placements[0].start;
        let home = self.regions.of(start);
        for which in 0..1 + usize::from(records.has_both()) {
            let Some(end) = End::of_record(records, which) else { continue };
            let ((first, last), span) = (end.starts().into_inner(), self.regions.span(home));
            // In a deep pile few reads wait that long, and a split one must have the verdict that its other records do.
            let is_in_time = start <= end.deadline() && records.template.junctions.is_empty();
            if is_in_time && span.contains(&first) && span.contains(&last) {
                continue;
            }
            let Some(candidate) = Candidate::of(records, which, self.rank) else { continue };
            for region in self.regions.of(first)..=self.regions.of(last) {
                if !is_in_time || region != home {
                    self.value.clear();
                    value::write_candidate(&candidate, &mut self.value)?;
                    self.send_to(region, (first, Rank::BEST), out)?;
                }
            }
        }
        Ok(())
    }

    fn send_value(&mut self, start: Option<u64>, out: &mut dyn Emit) -> Result<()> {
        if let Some(start) = start {
            return self.send_to(self.regions.of(start), (start, self.rank), out);
        }
        value::join(&mut self.value, &[]);
        let (bin, order) = self.unmapped;
        out.emit_ordered(&bin.key(self.sample), order, &self.value)
    }

    fn send_to(
        &mut self,
        region: u32,
        (start, rank): (u64, Rank),
        out: &mut dyn Emit,
    ) -> Result<()> {
        value::join(&mut self.value, &[]);
        let key = ReadKey::Region { sample: self.sample, region }.encode();
        out.emit_ordered(&key, self.regions.order(region, start, rank), &self.value)
    }
}

#[inline(always)]
fn start_of(Records { placements: [own, mate], .. }: &Records) -> Option<u64> {
    (own.is_mapped() || mate.is_mapped()).then_some(own.start)
}

impl Crowding {
    /// So many pairs may start in each [`Self::BASES`] positions, of every [`Self::PAIRS`].
    const MOST: u8 = 64;
    const BASES: u64 = 128;
    const PAIRS: u32 = 1 << 17;

    /// Counts a pair, unless there are too many like it.
    #[inline(always)]
    fn admits(&mut self, start: u64) -> bool {
        self.pairs = (self.pairs + 1) % Self::PAIRS;
        if self.pairs == 0 {
            self.counts.fill(0);
        }
        let count = &mut self.counts[(start / Self::BASES) as usize % self.counts.len()];
        *count = count.saturating_add(1);
        *count <= Self::MOST
    }
}
