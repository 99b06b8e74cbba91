//! Turning records in any order into a run.

mod digest;

use std::cmp::Ordering;

use self::digest::Digester;
use super::{
    MemoryRun, Record, block::MAX_FRAMING_BYTES, builder::MemoryBuilder, record::Prefix,
    slab::prefetch, varint,
};

/// How many records ahead of the one being copied to prefetch.
const LOOK_AHEAD: usize = 12;

/// So few records are sorted by comparing them.
const FEW: usize = 8;

/// A buffer of unsorted records, which its owner empties into a run when it is full.
pub struct Sorter {
    limit: usize,
    ties: Ties,
    records: Records,
    /// While sorting, a word for each record: its index, and above that a digest of its place.
    words: Vec<u64>,
    /// The bytes of all values, which no coding can save.
    value_bytes: usize,
    /// The unit of the latest record, and how often the sorter was emptied since that unit began.
    latest: Option<(u64, u32)>,
}

/// What orders the records of one unit that have the same key and the same order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ties {
    /// They stay as they came, and units must come in ascending order. The sorter gives them the
    /// sequence numbers that cost least: the high half counts how often it was emptied during the
    /// unit, and the low half counts the ties.
    ByArrival,
    /// Their own sequence numbers, and then their values.
    ByContent,
}

#[derive(Default)]
struct Records {
    entries: Vec<Entry>,
    /// For each record: its key's length and whether it is large, its unit, its sequence number,
    /// its key and its value.
    bytes: Vec<u8>,
}

/// What sorting needs of most records.
struct Entry {
    prefix: Prefix,
    order: u64,
    start: u32,
    end: u32,
}

impl Sorter {
    /// A sorter that is full at `limit` bytes. Memory is taken only as it fills.
    pub fn new(limit: usize, ties: Ties) -> Self {
        let (limit, records) = (limit.min(u32::MAX as usize / 2), Records::default());
        Self { limit, ties, records, words: Vec::new(), value_bytes: 0, latest: None }
    }

    /// How it orders ties.
    pub fn ties(&self) -> Ties {
        self.ties
    }

    /// Adds a record that is small enough to lie in a block.
    #[inline]
    pub fn push(&mut self, record: &Record) {
        let (unit, emptied) = match self.latest {
            Some((unit, emptied)) if unit == record.unit => (unit, emptied),
            earlier => {
                let ascends = earlier.is_none_or(|(unit, _)| unit < record.unit);
                assert!(ascends || self.ties == Ties::ByContent, "units came out of order");
                *self.latest.insert((record.unit, 0))
            }
        };
        let sequence = if self.ties == Ties::ByArrival { emptied.into() } else { record.sequence };
        self.records.push(&Record { unit, sequence, ..*record });
        self.value_bytes += record.value.len();
    }

    /// Whether it is time to empty it.
    #[inline]
    pub fn is_full(&self) -> bool {
        let Records { entries, bytes } = &self.records;
        bytes.len() + entries.len() * (size_of::<Entry>() + size_of::<u64>()) >= self.limit
    }

    /// Whether it holds no record.
    pub fn is_empty(&self) -> bool {
        self.records.entries.is_empty()
    }

    /// Forgets its records and their units.
    pub fn clear(&mut self) {
        self.records.entries.clear();
        self.records.bytes.clear();
        (self.value_bytes, self.latest) = (0, None);
    }

    /// Sorts its records into a run. The latest unit may go on afterwards.
    pub fn drain(&mut self) -> MemoryRun {
        let count = self.records.entries.len();
        let index_mask = count.next_power_of_two() as u64 - 1;
        self.words.clear();
        self.words.extend(0..count as u64);
        self.records.sort(&mut self.words, index_mask, self.ties);

        let (unit, emptied) = self.latest.unwrap_or_default();
        let bytes = self.value_bytes + count..self.records.bytes.len() + count * MAX_FRAMING_BYTES;
        let seed = unit.rotate_left(32) ^ u64::from(emptied) ^ (bytes.end as u64) << 8;
        let mut run = MemoryBuilder::new(bytes, seed);
        self.copy_sorted(index_mask, &mut run);
        let latest = self.latest.map(|(unit, emptied)| (unit, emptied + 1));
        self.clear();
        self.latest = latest;
        run.finish()
    }

    fn copy_sorted(&self, index_mask: u64, run: &mut MemoryBuilder) {
        let Records { entries, bytes } = &self.records;
        let index_at = |at: usize| self.words.get(at).map(|word| (word & index_mask) as usize);
        let (mut before, mut tie) = (None::<(&Entry, Record)>, 0);
        for (at, word) in self.words.iter().enumerate() {
            if let Some(later) = index_at(at + 2 * LOOK_AHEAD) {
                prefetch(entries, later);
            }
            if let Some(&Entry { start, end, .. }) =
                index_at(at + LOOK_AHEAD).map(|it| &entries[it])
            {
                [start, start + 64, end - 1].iter().for_each(|&at| prefetch(bytes, at as usize));
            }
            let entry = &entries[(word & index_mask) as usize];
            let mut record = self.records.get(entry);
            if self.ties == Ties::ByArrival {
                let is_tie = before.replace((entry, record)).is_some_and(|(other, before)| {
                    (other.prefix, other.order, before.unit)
                        == (entry.prefix, entry.order, record.unit)
                        && (entry.prefix.is_whole_key() || before.key == record.key)
                });
                tie = if is_tie { tie + 1 } else { 0 };
                record.sequence = record.sequence << 32 | tie;
            }
            run.push(&record);
        }
    }
}

impl Records {
    #[inline]
    fn push(&mut self, record: &Record) {
        let start = self.bytes.len() as u32;
        varint::put(&mut self.bytes, (record.key.len() as u64) << 1 | u64::from(record.large));
        varint::put(&mut self.bytes, record.unit);
        varint::put(&mut self.bytes, record.sequence);
        self.bytes.extend_from_slice(record.key);
        self.bytes.extend_from_slice(record.value);
        let (prefix, end) = (Prefix::of(record.key), self.bytes.len() as u32);
        self.entries.push(Entry { prefix, order: record.order, start, end });
    }

    #[inline]
    fn get(&self, entry: &Entry) -> Record<'_> {
        let mut rest = &self.bytes[entry.start as usize..entry.end as usize];
        let mut number = || varint::get(&mut rest).expect("the sorter wrote it");
        let (tagged, unit, sequence) = (number(), number(), number());
        let (key, value) = rest.split_at((tagged >> 1) as usize);
        Record { key, order: entry.order, unit, sequence, large: tagged & 1 == 1, value }
    }

    /// Sorts words, whose indexes must ascend, by their records.
    ///
    /// Sorting plain words is several times as fast as comparing entries. So the words are sorted
    /// by digests, and then each group that has the same digest is sorted likewise by finer ones.
    fn sort(&self, words: &mut [u64], index_mask: u64, ties: Ties) {
        let entry = |word: u64| &self.entries[(word & index_mask) as usize];
        let entries = || words.iter().map(|&word| entry(word));
        let Some(digester) = (words.len() > FEW).then(|| Digester::new(entries())).flatten() else {
            return words.sort_unstable_by(|&a, &b| {
                let by_index = (a & index_mask).cmp(&(b & index_mask));
                self.compare(entry(a), entry(b), ties).then(by_index)
            });
        };
        for word in &mut *words {
            *word = digester.digest(entry(*word)) & !index_mask | *word & index_mask;
        }
        words.sort_unstable();
        let groups = words.chunk_by_mut(|a, b| a ^ b <= index_mask);
        groups.filter(|group| group.len() > 1).for_each(|group| self.sort(group, index_mask, ties));
    }

    #[inline]
    fn compare(&self, a: &Entry, b: &Entry, ties: Ties) -> Ordering {
        a.prefix.cmp(&b.prefix).then_with(|| match ties {
            Ties::ByArrival if a.prefix.is_whole_key() => a.order.cmp(&b.order),
            Ties::ByArrival => (self.get(a).key, a.order).cmp(&(self.get(b).key, b.order)),
            Ties::ByContent => self.get(a).cmp(&self.get(b)),
        })
    }
}
