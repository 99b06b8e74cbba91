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

/// With so many records it is likely to fill up, and reserves its room, up to a limit.
const MANY: usize = 1 << 15;
const MOST_RESERVED: usize = 16 << 20;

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
    /// For each record: its key's length and whether it is large, how its unit differs from the first,
    /// its sequence number, its key unless the entry has all of that, and its value.
    bytes: Vec<u8>,
    first_unit: u64,
}

/// What sorting needs of most records.
struct Entry {
    /// The key's [`Prefix`].
    head: [u8; 16],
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
        if self.records.entries.len() == MANY {
            let Records { entries, bytes, .. } = &mut self.records;
            // Growing by steps would copy them, and leave their starts in small pages.
            entries.reserve(self.limit.min(MOST_RESERVED) / size_of::<Entry>());
            bytes.reserve(self.limit.min(MOST_RESERVED));
        }
    }

    /// Whether it is time to empty it.
    #[inline]
    pub fn is_full(&self) -> bool {
        let Records { entries, bytes, .. } = &self.records;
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

        let (unit, emptied) = self.latest.unwrap_or_default();
        let most = self.records.bytes.len() + count * (MAX_FRAMING_BYTES + size_of::<Prefix>());
        let bytes = self.value_bytes + count..most;
        let seed = unit.rotate_left(32) ^ u64::from(emptied) ^ (bytes.end as u64) << 8;
        let mut run = MemoryBuilder::new(bytes, seed);
        self.copy_sorted(index_mask, &mut run);
        let latest = self.latest.map(|(unit, emptied)| (unit, emptied + 1));
        self.clear();
        self.latest = latest;
        run.finish()
    }

    /// Sorts the words roughly, and each group of them finely just before it is copied. So an entry
    /// misses the cache only once.
    fn copy_sorted(&mut self, index_mask: u64, run: &mut MemoryBuilder) {
        let (Records { entries, bytes, .. }, words) = (&self.records, &mut *self.words);
        let is_rough = self.records.sort_roughly(words, index_mask, self.ties);
        let mut sorted = if is_rough { 0 } else { words.len() };
        let (mut before, mut tie) = (None::<(&Entry, Record)>, 0);
        let index = |word: &u64| (word & index_mask) as usize;
        for at in 0..words.len() {
            if let Some(later) = words.get(at + 8 * LOOK_AHEAD) {
                prefetch(entries, index(later));
            }
            while sorted < words.len().min(at + LOOK_AHEAD + 1) {
                let is_alike = |word: &&u64| *word ^ words[sorted] <= index_mask;
                let alike = 1 + words[sorted + 1..].iter().take_while(is_alike).count();
                if alike > 1 {
                    self.records.sort(&mut words[sorted..][..alike], index_mask, self.ties);
                }
                sorted += alike;
            }
            if let Some(&Entry { start, end, .. }) =
                words.get(at + LOOK_AHEAD).map(|it| &entries[index(it)])
            {
                [start, start + 64, end - 1].iter().for_each(|&at| prefetch(bytes, at as usize));
            }
            let entry = &entries[index(&words[at])];
            let mut record = self.records.get(entry);
            if self.ties == Ties::ByArrival {
                let is_tie = before.replace((entry, record)).is_some_and(|(other, before)| {
                    (other.order, other.head, before.unit) == (entry.order, entry.head, record.unit)
                        && (entry.prefix().is_whole_key() || before.key == record.key)
                });
                tie = if is_tie { tie + 1 } else { 0 };
                record.sequence = record.sequence << 32 | tie;
            }
            run.push(&record);
        }
    }
}

impl Entry {
    #[inline]
    fn prefix(&self) -> Prefix {
        Prefix::from_bytes(self.head)
    }
}

impl Records {
    #[inline]
    fn push(&mut self, record: &Record) {
        let (prefix, start) = (Prefix::of(record.key), self.bytes.len() as u32);
        if start == 0 {
            self.first_unit = record.unit;
        }
        varint::put(&mut self.bytes, (record.key.len() as u64) << 1 | u64::from(record.large));
        varint::put(&mut self.bytes, record.unit ^ self.first_unit);
        varint::put(&mut self.bytes, record.sequence);
        if !prefix.is_whole_key() {
            self.bytes.extend_from_slice(record.key);
        }
        self.bytes.extend_from_slice(record.value);
        let (head, end) = (prefix.to_bytes(), self.bytes.len() as u32);
        self.entries.push(Entry { head, order: record.order, start, end });
    }

    #[inline(always)]
    fn get<'a>(&'a self, entry: &'a Entry) -> Record<'a> {
        let mut rest = &self.bytes[entry.start as usize..entry.end as usize];
        let mut number = || varint::get(&mut rest).expect("the sorter wrote it");
        let (tagged, unit, sequence) = (number(), number() ^ self.first_unit, number());
        let (key, value) = match (tagged >> 1) as usize {
            whole @ ..16 => (&entry.head[..whole], rest),
            long => rest.split_at(long),
        };
        Record { key, order: entry.order, unit, sequence, large: tagged & 1 == 1, value }
    }

    /// Sorts words, whose indexes must ascend, by their records.
    ///
    /// Sorting plain words is several times as fast as comparing entries. So the words are sorted
    /// by digests, and then each group that has the same digest is sorted likewise by finer ones.
    fn sort(&self, words: &mut [u64], index_mask: u64, ties: Ties) {
        if self.sort_roughly(words, index_mask, ties) {
            let groups = words.chunk_by_mut(|a, b| a ^ b <= index_mask);
            groups.filter(|group| group.len() > 1).for_each(|it| self.sort(it, index_mask, ties));
        }
    }

    /// Says whether it has gone only by digests, and not by whole records.
    fn sort_roughly(&self, words: &mut [u64], index_mask: u64, ties: Ties) -> bool {
        let entry = |word: u64| &self.entries[(word & index_mask) as usize];
        let entries = || words.iter().map(|&word| entry(word));
        let Some(digester) = (words.len() > FEW).then(|| Digester::new(entries())).flatten() else {
            words.sort_unstable_by(|&a, &b| {
                let by_index = (a & index_mask).cmp(&(b & index_mask));
                self.compare(entry(a), entry(b), ties).then(by_index)
            });
            return false;
        };
        for word in &mut *words {
            *word = digester.digest(entry(*word)) & !index_mask | *word & index_mask;
        }
        words.sort_unstable();
        true
    }

    #[inline]
    fn compare(&self, a: &Entry, b: &Entry, ties: Ties) -> Ordering {
        a.prefix().cmp(&b.prefix()).then_with(|| match ties {
            Ties::ByArrival if a.prefix().is_whole_key() => a.order.cmp(&b.order),
            Ties::ByArrival => (self.get(a).key, a.order).cmp(&(self.get(b).key, b.order)),
            Ties::ByContent => self.get(a).cmp(&self.get(b)),
        })
    }
}
