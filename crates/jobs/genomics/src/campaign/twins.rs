//! Finds two lanes of a sample that have the same reads.
//!
//! Equal sums show a copy in any order or format. Equal openings show one that was cut short or
//! added to. They are proof for lanes of any size and kind. [Witnesses](crate::witnesses) find other overlaps.
//!
//! A sample may have millions of lanes, and most are then read by one task each. Those send each hash as a [`Mark`],
//! which the shuffle puts in order. So only the [`Note`]s of the other lanes are held in memory.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// What one of a lane's tasks says of its reads. See [`Hashes`](crate::align::Hashes).
#[derive(Serialize, Deserialize)]
pub struct Note {
    /// The path of its lane's first file.
    pub lane: String,
    /// Only a lane's first task has one.
    pub opening: Option<u64>,
    pub sum: u64,
}

/// The opening or the sum of a whole lane.
#[derive(Serialize, Deserialize)]
pub struct Mark {
    pub lane: String,
    pub hash: u64,
}

/// Takes all notes of a sample, and then its marks in their order.
#[derive(Default)]
pub struct Lanes {
    /// The sum of each lane that has sent notes, until the first mark comes.
    sums: BTreeMap<String, u64>,
    /// The first two lanes of each hash that may yet come again, by its [rank](Mark::rank).
    open: BTreeMap<u64, BTreeSet<String>>,
    /// The rank of the last mark.
    last: Option<u64>,
    /// The later lane comes first.
    twins: Option<[String; 2]>,
}

impl Mark {
    /// Orders them, and leaves the top bit free.
    pub fn rank(&self) -> u64 {
        self.hash >> 1
    }
}

impl Lanes {
    pub fn add_note(&mut self, Note { lane, opening, sum }: Note) {
        opening.into_iter().for_each(|hash| self.hold(Mark { lane: lane.clone(), hash }));
        let all = self.sums.entry(lane).or_default();
        *all = all.wrapping_add(sum);
    }

    pub fn add_mark(&mut self, mark: Mark) {
        self.end_notes();
        let rank = mark.rank();
        if let Some(last) = self.last.replace(rank).filter(|&last| last != rank) {
            let lanes = self.open.remove(&last).unwrap_or_default();
            self.close(lanes);
        }
        self.hold(mark);
    }

    /// The first two that share a hash, by their paths.
    pub fn twins(mut self) -> Option<[String; 2]> {
        self.end_notes();
        std::mem::take(&mut self.open).into_values().for_each(|lanes| self.close(lanes));
        self.twins.map(|[later, earlier]| [earlier, later])
    }

    fn end_notes(&mut self) {
        std::mem::take(&mut self.sums)
            .into_iter()
            .for_each(|(lane, hash)| self.hold(Mark { lane, hash }));
    }

    fn hold(&mut self, mark: Mark) {
        let lanes = self.open.entry(mark.rank()).or_default();
        lanes.insert(mark.lane);
        if lanes.len() > 2 {
            lanes.pop_last();
        }
    }

    /// Takes the `lanes` of a hash that will not come again.
    fn close(&mut self, lanes: BTreeSet<String>) {
        let pair = <[String; 2]>::try_from(Vec::from_iter(lanes.into_iter().rev())).ok();
        self.twins = self.twins.take().into_iter().chain(pair).min();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twins_are_the_same_whichever_lanes_are_read_in_slices() {
        let rng = &mut fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let lanes = Vec::from_iter(
                (0..6).map(|it| (it.to_string(), 2 * rng.u64(..40), 2 * rng.u64(..40))),
            );
            let share = |a: &(_, u64, u64), b: &(_, u64, u64)| {
                [a.1, a.2].iter().any(|it| [b.1, b.2].contains(it))
            };
            let pairs = (0..6).flat_map(|later| (0..later).map(move |earlier| [earlier, later]));
            let expected = pairs.into_iter().find(|&[a, b]| share(&lanes[a], &lanes[b]));

            let (mut found, mut marks) = (Lanes::default(), Vec::new());
            for (lane, opening, sum) in lanes.iter().cloned() {
                if rng.bool() {
                    marks.extend([opening, sum].map(|hash| Mark { lane: lane.clone(), hash }));
                } else {
                    found.add_note(Note { lane: lane.clone(), opening: Some(opening), sum: 7 });
                    found.add_note(Note { lane, opening: None, sum: sum.wrapping_sub(7) });
                }
            }
            marks.sort_by_key(Mark::rank);
            marks.into_iter().for_each(|mark| found.add_mark(mark));
            assert_eq!(found.twins(), expected.map(|pair| pair.map(|it| it.to_string())));
        }
    }
}
