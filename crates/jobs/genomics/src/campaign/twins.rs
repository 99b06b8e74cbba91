//! Finds two lanes of a sample that have the same reads.
//!
//! Equal sums show a copy in any order or format. Equal openings show one that was cut short or
//! added to.

use std::collections::{BTreeMap, HashMap};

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
pub struct Lanes(BTreeMap<String, (Vec<u64>, u64)>);

impl Lanes {
    pub fn add(&mut self, note: Note) {
        let (openings, sum) = self.0.entry(note.lane).or_default();
        openings.extend(note.opening);
        *sum = sum.wrapping_add(note.sum);
    }

    /// The first two that share a hash, by their paths.
    pub fn twins(&self) -> Option<[String; 2]> {
        let mut owners = HashMap::new();
        for (lane, (openings, sum)) in &self.0 {
            let owners =
                openings.iter().chain([sum]).map(|hash| *owners.entry(hash).or_insert(lane));
            if let Some(other) = owners.filter(|&owner| owner != lane).min() {
                return Some([other.clone(), lane.clone()]);
            }
        }
        None
    }
}
