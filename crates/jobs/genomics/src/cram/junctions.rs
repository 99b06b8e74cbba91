//! Duplicates among split fragments, whose records may lie anywhere in the genome.
//!
//! A supplementary record meets only the rivals that are split to the same place. So a split fragment loses
//! only to one that has its ends and all its [`Junctions`]. Such a rival has a record beside each of the
//! fragment's own, and so all of them reach the same verdict. See `journal/libraries.md`.

use std::collections::HashMap;

use logstep_align::Hit;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    duplicates::{End, MEMORY},
    value::Placement,
};
use crate::sheet::Library;

/// A hash for each supplementary alignment of a fragment, of where that lies and where its primary one does.
/// The rest are 0. Each end of each read may have one.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Junctions([u32; 4]);

/// The best scores of the split fragments of the last few thousand bases.
///
/// They are kept apart from those of other fragments, which a deep pile would make a region forget.
#[derive(Default)]
pub struct SplitRivals {
    /// By molecule and choice of junctions. The newer have come from offset `since` on.
    newer: HashMap<u64, u64>,
    older: HashMap<u64, u64>,
    since: i32,
}

/// A score is remembered until so many others have come. A pair with one junction has two.
const MOST_SCORES: usize = 200_000;

impl Junctions {
    /// Adds those of the read of this `name` that is split into these `parts`.
    pub fn add<'a>(
        &mut self,
        name: &[u8],
        primary: &Placement,
        parts: impl Iterator<Item = Hit<'a>>,
    ) {
        let mut cigar = Vec::new();
        for (slot, part) in self.0.iter_mut().filter(|it| **it == 0).zip(parts) {
            let part = Placement::of(&part, primary.length, &mut cigar);
            let hash = match End::of(primary).zip(End::of(&part)) {
                Some((first, other)) => {
                    first.hash(Library(0)).rotate_left(1) ^ other.hash(Library(0))
                }
                // That record meets no rival, so no other fragment may have its junction.
                None => xxh3_64(name),
            };
            *slot = (hash as u32).max(1);
        }
    }

    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self.0[0] == 0
    }

    #[inline(always)]
    pub fn count(self) -> usize {
        self.0.iter().filter(|it| **it != 0).count()
    }

    /// Stands for the fragments of a `molecule` that have at least those junctions whose bits are `chosen`.
    fn key(self, molecule: u64, chosen: usize) -> u64 {
        let chosen = (0..).zip(self.0).filter(|(bit, _)| chosen >> bit & 1 == 1);
        chosen.fold(molecule, |key, (_, hash)| key.wrapping_add(hash.into()))
    }
}

impl SplitRivals {
    /// Takes the bid of a fragment of this `molecule`. Offsets must ascend.
    #[cold]
    pub fn add(&mut self, offset: i32, molecule: u64, junctions: Junctions, score: u64) {
        if offset > self.since + MEMORY.bases || self.newer.len() >= MOST_SCORES {
            (self.older, self.since) = (std::mem::take(&mut self.newer), offset);
        }
        for chosen in 1..1 << junctions.count() {
            let best = self.newer.entry(junctions.key(molecule, chosen)).or_default();
            *best = score.max(*best);
        }
    }

    /// Whether a fragment of this `molecule` has all these `junctions`, and a better score.
    #[cold]
    pub fn have_beaten(&self, molecule: u64, junctions: Junctions, score: u64) -> bool {
        let key = junctions.key(molecule, usize::MAX);
        [&self.newer, &self.older].iter().any(|it| it.get(&key).is_some_and(|&best| best > score))
    }
}
