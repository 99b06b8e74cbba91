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
    /// Each one's lot, of which the lowest win, and its place.
    candidates: Vec<(u64, Place)>,
    end: Place,
    /// No record with a higher lot can win any more.
    limit: Option<u64>,
}

/// What lies before a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub offset: u64,
    /// The sum of those records' checksums. It tells them from the sound records of another run.
    pub sum: u32,
}

impl Place {
    fn plus(self, next: Self) -> Self {
        Self { offset: self.offset + next.offset, sum: self.sum.wrapping_add(next.sum) }
    }
}

impl Borders {
    /// Takes the next record.
    pub fn add(&mut self, key: &[u8], bytes: u64, checksum: u32) {
        let lot = xxh3_64(key) / bytes;
        if self.limit.is_none_or(|limit| lot <= limit) {
            self.candidates.push((lot, self.end));
            if self.candidates.len().is_multiple_of(16 * LEAST_TASKS) {
                self.thin();
            }
        }
        self.end = self.end.plus(Place { offset: bytes, sum: checksum });
    }

    /// Takes the stretch that follows.
    pub fn append(&mut self, next: Self) {
        self.candidates.extend(next.candidates.iter().map(|&(lot, at)| (lot, self.end.plus(at))));
        self.end = self.end.plus(next.end);
    }

    /// Without the records that cannot win, whatever other stretches hold.
    pub fn thinned(mut self) -> Self {
        self.thin();
        self
    }

    /// The place of each task's first record, ascending, and then the end.
    pub fn of_tasks(self) -> Vec<Place> {
        let ends = [Place::default(), self.end];
        let winners = self.thinned().candidates.into_iter().map(|(_, place)| place);
        let mut places: Vec<_> = winners.chain(ends).collect();
        places.sort_unstable();
        places.dedup();
        places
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

    fn starts(records: u32, record_bytes: u64, per_part: usize) -> Vec<Place> {
        let mut all = Borders::default();
        for keys in (0..records).collect::<Vec<_>>().chunks(per_part) {
            let mut part = Borders::default();
            keys.iter().for_each(|key| part.add(&key.to_le_bytes(), record_bytes, *key));
            all.append(part.thinned());
        }
        let mut places = all.of_tasks();
        places.pop();
        places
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
