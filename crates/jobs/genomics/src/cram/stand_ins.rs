//! Makes the caller's values of a pair that has crossed the shuffle only as the file's records.
//!
//! Those records hold all that the aligner has said of the pair. So the reducer restores its two reads, and packs
//! them as the map task would have. See `journal/one-value-a-pair.md`.

use std::{cmp::Reverse, collections::BinaryHeap};

use anyhow::{Context, Result};
use logstep_align::{Genome, Hit, Operation};

use super::{
    cigar,
    shelf::Shelf,
    value::{DAMAGED, Placement, Records, features::Restorer},
};
use crate::{
    fastq::Read,
    read::{Aligned, Fragment, packed::Packer},
};

/// If the values that wait for their turn take more than this, they are shelved.
const MOST_BYTES: usize = 1 << 20;

/// Restores one pair after another.
pub struct StandIns<'a> {
    restorer: Restorer<'a>,
    fragment: Fragment,
    packer: Packer<'a>,
    mates: [Mate; 2],
    value: Vec<u8>,
}

/// One restored read.
#[derive(Default)]
struct Mate {
    bases: Vec<u8>,
    qualities: Vec<u8>,
    cigar: Vec<Operation>,
    clipped: [u32; 2],
    mismatches: [u64; 4],
}

/// Values that are made before their turn, as a second mate's is.
pub struct Upcoming<'a> {
    /// The order of each, its number among all that have come, and its place in `values`.
    heap: BinaryHeap<Reverse<(u32, u32, usize)>>,
    values: Vec<Vec<u8>>,
    free: Vec<usize>,
    count: u32,
    bytes: usize,
    /// Bundles of values of one order.
    shelf: Shelf<'a>,
}

impl<'a> StandIns<'a> {
    pub fn new(genome: &'a Genome) -> Self {
        let (fragment, mates, value) = Default::default();
        Self {
            restorer: Restorer::new(genome),
            fragment,
            packer: Packer::new(genome),
            mates,
            value,
        }
    }

    /// Gives `take` the start and the bytes of each of the caller's values for a whole pair of `records`. It
    /// `has_mismatches` if the aligner gave [those](logstep_align::Alignments::mismatches) of both reads.
    #[inline(always)]
    pub fn pack(
        &mut self,
        records: &Records,
        has_mismatches: bool,
        mut take: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let Self { restorer, fragment, packer, mates, value } = self;
        let first = records.number.context(DAMAGED)? & 1;
        for (which, mate) in mates.iter_mut().enumerate() {
            mate.outline(records, which, restorer, has_mismatches)?;
        }
        let reads = aligned(records, mates);
        let reads = [&reads[first], &reads[first ^ 1]];
        if let Some(plain) = fragment.plain(reads).filter(|_| has_mismatches) {
            for (number, envelope) in plain {
                value.clear();
                let mismatches = &mates[number ^ first].mismatches;
                let written = packer.pack_plain(reads[number], mismatches, envelope, value)?;
                take(written.span.start, value)?;
            }
            return Ok(());
        }

        for (which, mate) in mates.iter_mut().enumerate() {
            restorer.restore(records.bodies[which], &records.placements[which], &mut mate.bases)?;
        }
        let reads = aligned(records, mates);
        let segments = fragment.pair([&reads[first], &reads[first ^ 1]]);
        for (segment, envelope) in segments.into_iter().flatten() {
            value.clear();
            if let Some(written) = packer.pack(segment, envelope, value)? {
                take(written.span.start, value)?;
            }
        }
        Ok(())
    }
}

/// The two reads, in the order of their `records`.
#[inline(always)]
fn aligned<'a>(records: &Records, mates: &'a [Mate; 2]) -> [Aligned<'a>; 2] {
    let hits = [mates[0].hit(&records.placements[0]), mates[1].hit(&records.placements[1])];
    let of = |which: usize| {
        let (Mate { bases, qualities, .. }, library) = (&mates[which], records.template.library);
        Aligned {
            read: Read { name: &[], bases, qualities, library, extra_group: 0 },
            hit: hits[which],
            mate: Some(hits[which ^ 1]),
            number: records.number.map(|number| number ^ which),
        }
    };
    [of(0), of(1)]
}

impl Mate {
    /// Becomes one of `records`, but for its bases. Of those it gets only the mismatches, if it `has_mismatches`.
    #[inline(always)]
    fn outline(
        &mut self,
        records: &Records,
        which: usize,
        restorer: &mut Restorer,
        has_mismatches: bool,
    ) -> Result<()> {
        let (placement, body) = (&records.placements[which], records.bodies[which]);
        let length = placement.length as usize;
        self.clipped = cigar::read(placement, &mut self.cigar).context(DAMAGED)?;
        self.bases.resize(length, 0);
        self.mismatches = [0; 4];
        let listed = has_mismatches.then_some((&mut self.mismatches, &mut self.bases[..]));
        let qualities = restorer.skim(body, placement, listed)?;
        self.qualities.clear();
        let code = records.template.code;
        code.read(qualities, length, false, &mut self.qualities).context(DAMAGED)?;
        for score in &mut self.qualities {
            *score = score.wrapping_add(b'!');
        }
        Ok(())
    }

    #[inline(always)]
    fn hit(&self, placement: &Placement) -> Hit<'_> {
        Hit {
            start: placement.start,
            end: placement.end(),
            clipped: self.clipped,
            reverse: placement.is_reverse(),
            proper: placement.is_proper(),
            quality: placement.quality,
            cigar: &self.cigar,
        }
    }
}

impl<'a> Upcoming<'a> {
    pub fn new(shelf: Shelf<'a>) -> Self {
        let (heap, values, free, count, bytes) = Default::default();
        Self { heap, values, free, count, bytes, shelf }
    }

    /// Takes a value whose `order` is that of a region.
    #[inline(always)]
    pub fn push(&mut self, order: u64, value: &[u8]) -> Result<()> {
        let place = self.free.pop().unwrap_or_else(|| {
            self.values.push(Vec::new());
            self.values.len() - 1
        });
        value.clone_into(&mut self.values[place]);
        self.heap.push(Reverse((u32::try_from(order)?, self.count, place)));
        self.count = self.count.wrapping_add(1);
        self.bytes += value.len() + size_of::<Vec<u8>>();
        if self.bytes > MOST_BYTES { self.shelve() } else { Ok(()) }
    }

    /// Gives `take` one or more values of the first order, unless that is after `last`. Says whether it has.
    #[inline(always)]
    pub fn release(&mut self, last: u64, mut take: impl FnMut(u64, &[u8])) -> Result<bool> {
        let held = self.heap.peek().map(|&Reverse((order, ..))| u64::from(order));
        let is_first = |&order: &u64| order <= last && held.is_none_or(|held| order <= held);
        if let Some(order) = self.shelf.first_key().filter(is_first) {
            self.shelf.take_first(|mut bundle| {
                while !bundle.is_empty() {
                    let value;
                    (value, bundle) = postcard::take_from_bytes(bundle)?;
                    take(order, value);
                }
                Ok(())
            })?;
            return Ok(true);
        }
        let due = held.filter(|&order| order <= last).and_then(|_| self.heap.pop());
        let Some(Reverse((order, _, place))) = due else { return Ok(false) };
        take(order.into(), &self.values[place]);
        self.bytes -= self.values[place].len() + size_of::<Vec<u8>>();
        self.free.push(place);
        Ok(true)
    }

    #[cold]
    fn shelve(&mut self) -> Result<()> {
        let mut all = Vec::from_iter(self.heap.drain().map(|Reverse(it)| it));
        all.sort_unstable();
        for alike in all.chunk_by(|a, b| a.0 == b.0) {
            let mut values = alike.iter().map(|&(.., place)| &self.values[place][..]);
            let bundle = values.try_fold(Vec::new(), |all, it| postcard::to_extend(it, all))?;
            self.shelf.put(alike[0].0.into(), &bundle)?;
        }
        (self.values, self.free, self.bytes) = Default::default();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_come_by_their_orders_and_none_early_however_many_wait() {
        let (folder, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let mut upcoming = Upcoming::new(Shelf::new(1000, folder.path()));
        let (mut pushed, mut released) = (Vec::new(), Vec::new());
        for now in (0..40).chain([u64::MAX]) {
            while upcoming.release(now, |order, it| released.push((order, it.to_vec()))).unwrap() {}
            assert_eq!(released.len(), pushed.iter().filter(|(order, _)| *order <= now).count());
            for _ in 0..if now < 40 { 4000 } else { 0 } {
                let value = Vec::from_iter((0..rng.usize(1..60)).map(|_| rng.u8(..)));
                let order = now + rng.u64(1..20);
                upcoming.push(order, &value).unwrap();
                pushed.push((order, value));
                assert!(upcoming.bytes <= MOST_BYTES);
            }
        }
        pushed.sort_by_key(|(order, _)| *order);
        assert!(released == pushed);
    }
}
