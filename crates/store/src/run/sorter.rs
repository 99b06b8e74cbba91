//! Turning records in any order into a run.

use std::{cmp::Ordering, ops::Range};

use super::{Record, Reservation, Run, builder::MemoryBuilder, record::Prefix, slab::prefetch};

/// How many records ahead of the one being copied to prefetch.
const LOOK_AHEAD: usize = 12;

/// A buffer of unsorted records, which its owner empties into a run when it is full.
pub struct Sorter {
    limit: usize,
    records: Vec<u8>,
    entries: Vec<Entry>,
    /// The unit and sequence of the latest record.
    latest: (u64, u64),
    /// Whether those have only risen, so that a record's place in the buffer can stand for them.
    in_order: bool,
}

/// What sorting moves about in place of a record.
#[derive(Clone, Copy)]
struct Entry {
    prefix: Prefix,
    order: u64,
    start: u32,
    end: u32,
}

impl Sorter {
    /// A sorter that is full at `limit` bytes. Memory is taken only as it fills.
    pub fn new(limit: usize) -> Self {
        let limit = limit.min(u32::MAX as usize / 2);
        Self { limit, records: Vec::new(), entries: Vec::new(), latest: (0, 0), in_order: true }
    }

    /// Adds a record that is small enough to lie in a block.
    #[inline]
    pub fn push(&mut self, record: &Record) {
        let place = (record.unit, record.sequence);
        self.in_order = self.entries.is_empty() || self.in_order && self.latest < place;
        self.latest = place;
        let start = self.records.len() as u32;
        record.encode(&mut self.records);
        let end = self.records.len() as u32;
        self.entries.push(Entry {
            prefix: Prefix::of(record.key),
            order: record.order,
            start,
            end,
        });
    }

    /// Whether it is time to empty it.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.records.len() + size_of_val(&*self.entries) >= self.limit
    }

    /// Whether it holds no record.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The memory that its records would take as a run, with the sketch and the handles.
    pub fn run_bytes(&self) -> usize {
        self.records.len() + self.records.len() / 48 + 1024
    }

    /// Forgets its records.
    pub fn clear(&mut self) {
        self.records.clear();
        self.entries.clear();
    }

    /// Sorts its records into a run in memory, under a reservation of
    /// [`run_bytes`](Self::run_bytes).
    pub fn drain(&mut self, reservation: Reservation) -> Run {
        let mut run = MemoryBuilder::new(self.records.len(), self.seed());
        self.sorted().for_each(|(key, record)| run.push(key, record));
        self.clear();
        run.finish(reservation)
    }

    fn seed(&self) -> u64 {
        self.latest.0.rotate_left(32) ^ self.latest.1 ^ self.records.len() as u64
    }

    /// Each record's key and bytes, in order.
    fn sorted(&mut self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let (records, in_order) = (&self.records, self.in_order);
        let decode = |entry: &Entry| Record::decode(&mut &records[entry.span()]);
        self.entries.sort_unstable_by(|a, b| match a.prefix.cmp(&b.prefix) {
            Ordering::Equal if in_order && a.prefix.is_whole_key() => {
                (a.order, a.start).cmp(&(b.order, b.start))
            }
            Ordering::Equal => decode(a).cmp(&decode(b)),
            settled => settled,
        });
        let entries = &self.entries;
        entries.iter().enumerate().filter_map(move |(at, entry)| {
            if let Some(soon) = entries.get(at + LOOK_AHEAD) {
                let Range { start, end } = soon.span();
                [start, start + 64, end - 1].into_iter().for_each(|at| prefetch(records, at));
            }
            Some((decode(entry)?.key, &records[entry.span()]))
        })
    }
}

impl Entry {
    #[inline]
    fn span(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}
