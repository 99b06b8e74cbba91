//! Pairs in a vector.

use std::ops::Range;

use anyhow::Result;
use logstep_api::{Emit, Pair, PairSource, chained_sequence};

/// Pairs as they were emitted, until sorted.
#[derive(Default)]
pub struct Heap {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    /// The task or group that is emitting.
    unit: u64,
    chained: bool,
}

pub struct Reader<'a> {
    heap: &'a Heap,
    advanced: usize,
}

struct Entry {
    key: Range<usize>,
    value_end: usize,
    /// The job's order, the unit, and the place within the unit.
    place: (u64, u64, u64),
}

impl Heap {
    pub fn for_task(task: u64) -> Self {
        Self { unit: task, ..Self::default() }
    }

    pub fn for_group(group: u64) -> Self {
        Self { unit: group, chained: true, ..Self::default() }
    }

    /// All their pairs, in the order that [`Emit`] promises.
    pub fn sorted(heaps: Vec<Self>) -> Self {
        let mut all = Self::default();
        heaps.into_iter().for_each(|heap| all.append(heap));
        let bytes = &all.bytes;
        let rank = |e: &Entry| (&bytes[e.key.clone()], e.place, &bytes[e.key.end..e.value_end]);
        all.entries.sort_unstable_by(|a, b| rank(a).cmp(&rank(b)));
        all
    }

    pub fn append(&mut self, other: Self) {
        let shift = self.bytes.len();
        self.bytes.extend(other.bytes);
        self.entries.extend(other.entries.into_iter().map(|Entry { key, value_end, place }| {
            Entry { key: key.start + shift..key.end + shift, value_end: value_end + shift, place }
        }));
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader { heap: self, advanced: 0 }
    }
}

impl Emit for Heap {
    fn emit_ordered(&mut self, key: &[u8], order: u64, value: &[u8]) -> Result<()> {
        let sequence =
            if self.chained { chained_sequence(key, value) } else { self.entries.len() as u64 };
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        let (key, value_end) = (start..start + key.len(), self.bytes.len());
        self.entries.push(Entry { key, value_end, place: (order, self.unit, sequence) });
        Ok(())
    }
}

impl PairSource for Reader<'_> {
    fn advance(&mut self) -> Result<()> {
        self.advanced += 1;
        Ok(())
    }

    fn current(&self) -> Option<Pair<'_>> {
        let Entry { key, value_end, place } =
            self.heap.entries.get(self.advanced.checked_sub(1)?)?;
        let bytes = &self.heap.bytes;
        Some(Pair { key: &bytes[key.clone()], order: place.0, value: &bytes[key.end..*value_end] })
    }
}
