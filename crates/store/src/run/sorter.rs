//! Turning records in any order into a run.

mod digest;

use std::cmp::Ordering;

use self::digest::Digester;
use super::{
    MemoryRun, Record, block::MAX_FRAMING_BYTES, builder::MemoryBuilder, record::Prefix,
    slab::prefetch, varint,
};

/// How many records ahead of the one being copied to prefetch.
const LOOK_AHEAD: usize = 64;

/// So few records are sorted by comparing them.
const FEW: usize = 8;

/// With so many records it is likely to fill up, and reserves its room, up to a limit.
const MANY: usize = 1 << 15;
const MOST_RESERVED: usize = 16 << 20;

/// A buffer of unsorted records, which its owner empties into a run when it is full.
pub struct Sorter {
    limit: usize,
    ties: Ties,
    records: Records,
    /// A word for each record: where it starts and, while sorting, a digest of its place above that.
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
    /// For each record: its [`Entry`]; as varints, its key's length and whether it is large, how its unit differs
    /// from the first, its sequence number and its value's length; its key, unless the entry has all of that; and
    /// its value. They lie together so that they miss the cache only once.
    bytes: Vec<u8>,
    first_unit: u64,
}

/// What sorting needs of most records.
#[derive(Clone, Copy, PartialEq)]
struct Entry {
    prefix: Prefix,
    order: u64,
}

const ENTRY_BYTES: usize = 24;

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
        self.words.push(self.records.bytes.len() as u64);
        self.records.push(&Record { unit, sequence, ..*record });
        self.value_bytes += record.value.len();
        if self.words.len() == MANY {
            // Growing by steps would copy them, and leave their start in small pages.
            self.records.bytes.reserve(self.limit.min(MOST_RESERVED));
        }
    }

    /// Whether it is time to empty it.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.records.bytes.len() + size_of_val(&*self.words) >= self.limit
    }

    /// Whether it holds no record.
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// Forgets its records and their units.
    pub fn clear(&mut self) {
        self.words.clear();
        self.records.bytes.clear();
        (self.value_bytes, self.latest) = (0, None);
    }

    /// Sorts its records into a run. The latest unit may go on afterwards.
    pub fn drain(&mut self) -> MemoryRun {
        let count = self.words.len();
        let (unit, emptied) = self.latest.unwrap_or_default();
        let most = self.records.bytes.len() + count * MAX_FRAMING_BYTES;
        let bytes = self.value_bytes + count..most;
        let seed = unit.rotate_left(32) ^ u64::from(emptied) ^ (bytes.end as u64) << 8;
        let mut run = MemoryBuilder::new(bytes, seed);
        self.copy_sorted(&mut run);
        let latest = self.latest.map(|(unit, emptied)| (unit, emptied + 1));
        self.clear();
        self.latest = latest;
        run.finish()
    }

    /// Sorts the words roughly, and each group of them finely just before it is copied. So a record
    /// misses the cache only once.
    fn copy_sorted(&mut self, run: &mut MemoryBuilder) {
        let Self { records, words, ties, .. } = self;
        let start_mask = records.bytes.len().next_power_of_two() as u64 - 1;
        let is_rough = records.sort_roughly(words, start_mask, *ties);
        let mut sorted = if is_rough { 0 } else { words.len() };
        let usual_bytes = (records.bytes.len() / words.len().max(1)).min(128);
        let (mut before, mut tie) = (None::<(Entry, Record)>, 0);
        for at in 0..words.len() {
            if let Some(later) = words.get(at + LOOK_AHEAD) {
                for offset in [0, usual_bytes / 2, usual_bytes] {
                    prefetch(&records.bytes, (later & start_mask) as usize + offset);
                }
            }
            if at == sorted {
                let is_alike = |word: &&u64| *word ^ words[at] <= start_mask;
                sorted += 1 + words[at + 1..].iter().take_while(is_alike).count();
                if sorted > at + 1 {
                    records.sort(&mut words[at..sorted], start_mask, *ties);
                }
            }
            let start = words[at] & start_mask;
            let (entry, mut record) = (records.entry(start), records.get(start));
            if *ties == Ties::ByArrival {
                let is_tie = before.replace((entry, record)).is_some_and(|(other, before)| {
                    (other, before.unit) == (entry, record.unit)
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
        let (prefix, bytes) = (Prefix::of(record.key), &mut self.bytes);
        if bytes.is_empty() {
            self.first_unit = record.unit;
        }
        bytes.extend_from_slice(&prefix.to_bytes());
        bytes.extend_from_slice(&record.order.to_le_bytes());
        varint::put(bytes, (record.key.len() as u64) << 1 | u64::from(record.large));
        varint::put(bytes, record.unit ^ self.first_unit);
        varint::put(bytes, record.sequence);
        varint::put(bytes, record.value.len() as u64);
        if !prefix.is_whole_key() {
            bytes.extend_from_slice(record.key);
        }
        bytes.extend_from_slice(record.value);
    }

    #[inline]
    fn entry(&self, start: u64) -> Entry {
        let bytes = &self.bytes[start as usize..][..ENTRY_BYTES];
        let (prefix, order) = bytes.first_chunk().zip(bytes.last_chunk()).expect("it has both");
        Entry { prefix: Prefix::from_bytes(*prefix), order: u64::from_le_bytes(*order) }
    }

    #[inline(always)]
    fn get(&self, start: u64) -> Record<'_> {
        let (entry, mut rest) = self.bytes[start as usize..].split_at(ENTRY_BYTES);
        let mut number = || varint::get(&mut rest).expect("the sorter wrote it");
        let (tagged, unit, sequence) = (number(), number() ^ self.first_unit, number());
        let (order, value_len) = (self.entry(start).order, number() as usize);
        let (key, rest) = match (tagged >> 1) as usize {
            whole @ ..16 => (&entry[..whole], rest),
            long => rest.split_at(long),
        };
        Record { key, order, unit, sequence, large: tagged & 1 == 1, value: &rest[..value_len] }
    }

    /// Sorts words, whose starts must ascend, by their records.
    ///
    /// Sorting plain words is several times as fast as comparing entries. So the words are sorted
    /// by digests, and then each group that has the same digest is sorted likewise by finer ones.
    fn sort(&self, words: &mut [u64], start_mask: u64, ties: Ties) {
        if self.sort_roughly(words, start_mask, ties) {
            let groups = words.chunk_by_mut(|a, b| a ^ b <= start_mask);
            groups.filter(|group| group.len() > 1).for_each(|it| self.sort(it, start_mask, ties));
        }
    }

    /// Says whether it has gone only by digests, and not by whole records.
    fn sort_roughly(&self, words: &mut [u64], start_mask: u64, ties: Ties) -> bool {
        let entry = |word: u64| self.entry(word & start_mask);
        let entries = || words.iter().map(|&word| entry(word));
        let Some(digester) = (words.len() > FEW).then(|| Digester::new(entries())).flatten() else {
            words.sort_unstable_by(|&a, &b| {
                let (a, b) = (a & start_mask, b & start_mask);
                self.compare(a, b, ties).then(a.cmp(&b))
            });
            return false;
        };
        for word in &mut *words {
            *word = digester.digest(entry(*word)) & !start_mask | *word & start_mask;
        }
        words.sort_unstable();
        true
    }

    #[inline]
    fn compare(&self, a: u64, b: u64, ties: Ties) -> Ordering {
        let (of_a, of_b) = (self.entry(a), self.entry(b));
        of_a.prefix.cmp(&of_b.prefix).then_with(|| match ties {
            Ties::ByArrival if of_a.prefix.is_whole_key() => of_a.order.cmp(&of_b.order),
            Ties::ByArrival => (self.get(a).key, of_a.order).cmp(&(self.get(b).key, of_b.order)),
            Ties::ByContent => self.get(a).cmp(&self.get(b)),
        })
    }
}
