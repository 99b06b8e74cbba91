//! Flagging duplicates, so that both mates of a pair get the same flag.
//!
//! As in Picard, pairs are duplicates if their two 5' ends lie at the same places, clips undone, and
//! the one with the best qualities is left unflagged. The mates may lie in different bins. But each
//! carries its pair's score and meets the same rivals, so both bins reach the same verdict.

use std::{collections::BTreeMap, ops::RangeInclusive};

use logstep_align::Hit;
use serde::{Deserialize, Serialize};

/// A read that starts further than this from its 5' end is never flagged.
const REACH: u64 = 1000;

/// Bounds the memory in a pile of satellite reads. Molecules beyond it are left unflagged.
const MOST_MOLECULES: usize = 1 << 16;

/// One read's bid to stand for its end of its molecule.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Candidate {
    molecule: Molecule,
    /// The highest wins.
    #[serde(with = "postcard::fixint::le")]
    score: u64,
}

/// The best score of each molecule whose reads may still come.
#[derive(Default)]
pub struct Duplicates(BTreeMap<Molecule, u64>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Molecule {
    own: End,
    mate: Option<End>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct End {
    position: u64,
    reverse: bool,
}

impl Candidate {
    /// `score` is the pair's, and differs from every other pair's.
    pub fn new(hit: &Hit, mate: Option<&Hit>, score: u64) -> Option<Self> {
        let mate = match mate {
            Some(mate) => Some(End::of(mate)?),
            None => None,
        };
        Some(Self { molecule: Molecule { own: End::of(hit)?, mate }, score })
    }

    /// The positions at which its rivals can start.
    pub fn rivals(&self) -> RangeInclusive<u64> {
        let last = self.molecule.own.position;
        last.saturating_sub(2 * REACH)..=last
    }
}

impl Duplicates {
    /// Takes a candidate. It comes before all reads that start among its rivals' positions.
    pub fn add(&mut self, Candidate { molecule, score }: Candidate) {
        let is_past = |old: &Molecule| old.own.position + 2 * REACH < molecule.own.position;
        while let Some(oldest) = self.0.first_entry().filter(|entry| is_past(entry.key())) {
            oldest.remove();
        }
        if self.0.len() < MOST_MOLECULES || self.0.contains_key(&molecule) {
            let best = self.0.entry(molecule).or_default();
            *best = score.max(*best);
        }
    }

    /// Whether another read of its molecule has a better score.
    pub fn is_duplicate(&self, candidate: &Candidate) -> bool {
        self.0.get(&candidate.molecule).is_some_and(|&best| best > candidate.score)
    }
}

impl End {
    fn of(hit: &Hit) -> Option<Self> {
        // Counted from `REACH` before the genome, since a clip may hang over its start.
        let position = match hit.reverse {
            false => (hit.start + REACH).checked_sub(hit.clipped[0].into())?,
            true => hit.end + REACH + u64::from(hit.clipped[1]),
        };
        let is_near = position.abs_diff(hit.start + REACH) <= REACH;
        is_near.then_some(Self { position, reverse: hit.reverse })
    }
}
