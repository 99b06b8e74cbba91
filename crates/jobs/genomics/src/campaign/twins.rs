//! Finds two lanes of a sample that have the same reads.
//!
//! Equal sums show a copy in any order or format. Equal openings show one that was cut short or
//! added to.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// What a task says of its reads. See [`Hashes`](crate::align::Hashes).
#[derive(Serialize, Deserialize)]
pub struct Note {
    /// The path of its lane's first file.
    pub lane: String,
    /// Only a lane's first task has one.
    pub opening: Option<u64>,
    pub sum: u64,
}

/// The openings and the sum of each of a sample's lanes.
#[derive(Default)]
pub struct Lanes {
    /// One after another, since a sample may have very many.
    paths: String,
    /// Each with the place of its path. A lane whose notes have come apart has several.
    sums: Vec<(Range<usize>, u64)>,
    /// Each with its place among the sums.
    openings: Vec<(u64, usize)>,
}

impl Lanes {
    pub fn add(&mut self, Note { lane, opening, sum }: Note) {
        let Self { paths, sums, openings } = self;
        match sums.last_mut().filter(|(last, _)| paths[last.clone()] == lane) {
            Some((_, earlier)) => *earlier = earlier.wrapping_add(sum),
            None => {
                sums.push((paths.len()..paths.len() + lane.len(), sum));
                paths.push_str(&lane);
            }
        }
        openings.extend(opening.map(|hash| (hash, sums.len() - 1)));
    }

    /// The first two that share a hash, by their paths.
    pub fn twins(self) -> Option<[String; 2]> {
        let Self { paths, sums, openings: mut hashes } = self;
        let path = |at: usize| &paths[sums[at].0.clone()];
        let mut places = Vec::from_iter(0..sums.len());
        places.sort_unstable_by_key(|&at| path(at));
        for lane in places.chunk_by(|&a, &b| path(a) == path(b)) {
            hashes.push((lane.iter().map(|&at| sums[at].1).fold(0, u64::wrapping_add), lane[0]));
        }
        hashes.sort_unstable_by_key(|&(hash, at)| (hash, path(at)));
        let pairs = hashes
            .windows(2)
            .filter(|it| it[0].0 == it[1].0)
            .map(|it| [path(it[0].1), path(it[1].1)]);
        let first =
            pairs.filter(|[a, b]| a != b).min_by_key(|&[earlier, later]| (later, earlier))?;
        Some(first.map(str::to_owned))
    }
}
