//! Where a step's result is cut into the next step's tasks.
//!
//! The parts' borders will not do, since they depend on the cluster, and a combiner that rounds
//! would then give another answer. So every record draws a lot from its key, and its chance of
//! starting a task is in proportion to its size.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A large result has a task for about this many bytes.
const TASK_BYTES: u64 = 4 << 20;

/// A small one still has this many, if it has the records, since each may take long.
const LEAST_TASKS: usize = 256;

/// The records of a stretch that may start a task.
#[derive(Default, Serialize, Deserialize)]
pub struct Borders {
    /// Each one's lot, of which the lowest win, and its offset.
    candidates: Vec<(u64, u64)>,
    bytes: u64,
    /// No record with a higher lot can win any more.
    limit: Option<u64>,
}

impl Borders {
    /// Takes the next record.
    pub fn add(&mut self, key: &[u8], bytes: u64) {
        let lot = xxh3_64(key) / bytes;
        if self.limit.is_none_or(|limit| lot <= limit) {
            self.candidates.push((lot, self.bytes));
            if self.candidates.len().is_multiple_of(16 * LEAST_TASKS) {
                self.thin();
            }
        }
        self.bytes += bytes;
    }

    /// Takes the stretch that follows.
    pub fn append(&mut self, next: Self) {
        self.candidates.extend(next.candidates.iter().map(|&(lot, at)| (lot, self.bytes + at)));
        self.bytes += next.bytes;
    }

    /// Without the records that cannot win, whatever other stretches hold.
    pub fn thinned(mut self) -> Self {
        self.thin();
        self
    }

    /// The offset of each task's first record, ascending.
    pub fn task_starts(self) -> Vec<u64> {
        let first = (self.bytes > 0).then_some(0);
        let winners = self.thinned().candidates.into_iter().map(|(_, offset)| offset);
        let mut starts: Vec<_> = winners.chain(first).collect();
        starts.sort_unstable();
        starts.dedup();
        starts
    }

    fn thin(&mut self) {
        self.candidates.sort_unstable();
        if let Some(&(last_needed, _)) = self.candidates.get(LEAST_TASKS - 1) {
            let limit = last_needed.max(u64::MAX / TASK_BYTES);
            self.candidates.retain(|&(lot, _)| lot <= limit);
            self.limit = Some(limit);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn starts(records: u32, record_bytes: u64, per_part: usize) -> Vec<u64> {
        let mut all = Borders::default();
        for keys in (0..records).collect::<Vec<_>>().chunks(per_part) {
            let mut part = Borders::default();
            keys.iter().for_each(|key| part.add(&key.to_le_bytes(), record_bytes));
            all.append(part.thinned());
        }
        all.task_starts()
    }

    #[test]
    fn tasks_do_not_depend_on_the_parts() {
        for (records, bytes, tasks) in
            [(9, 9, 9..10), (50_000, 20, 256..258), (50_000, 1 << 16, 700..860)]
        {
            let whole = starts(records, bytes, usize::MAX);
            assert!(tasks.contains(&whole.len()), "{}", whole.len());
            assert_eq!(starts(records, bytes, 7), whole);
            assert_eq!(starts(records, bytes, 9_999), whole);
        }
    }
}
