//! Flagging duplicates, so that both mates of a pair get the same flag.
//!
//! As in Picard, pairs are duplicates if their two 5' ends lie at the same places, clips undone, and
//! the one with the best qualities is left unflagged. The mates may lie in different regions. But each
//! carries its pair's score and meets the same rivals, so both regions reach the same verdict.
//!
//! As the CCDG standard asks, a read with no mate aligned is a duplicate of any pair that starts as it
//! does, and a duplicate's unmapped mate and supplementary records are flagged with it. Those records
//! meet their own rivals, so a split pair goes before all that are not, whatever its qualities.

use std::{
    collections::BTreeMap,
    ops::{Bound, RangeInclusive},
};

use logstep_align::Hit;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::whole::Whole;
use crate::{fastq, sheet::Library};

/// A read that starts further than this from its 5' end is never flagged.
const REACH: u64 = 1000;

/// A forward read waits for rivals that have up to so many bases clipped.
const USUAL_CLIP: u64 = 32;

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
    library: Library,
    /// That of its read's primary record, if this is a supplementary one.
    primary: Option<End>,
    mate: Option<End>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct End {
    position: u64,
    reverse: bool,
}

/// Picard's sum of a fragment's qualities from 15 up, after the number of its `splits`. Its `index` in
/// its batch breaks ties between fragments of the same name.
pub fn merit(fragment: &[fastq::Read], splits: usize, index: usize) -> u32 {
    let good = |&quality: &u8| if quality >= b'!' + 15 { u32::from(quality - b'!') } else { 0 };
    let sum: u32 = fragment.iter().map(|read| read.qualities.iter().map(good).sum::<u32>()).sum();
    (splits.min(3) as u32) << 30
        | sum.min((1 << 22) - 1) << 8
        | (index / fragment.len()) as u32 & 255
}

impl Candidate {
    /// Gives nothing for a record that can be no duplicate.
    pub fn of(whole: &Whole) -> Option<Self> {
        let optional = |hit: Option<Hit>| hit.map_or(Some(None), |hit| End::of(&hit).map(Some));
        // An unmapped read lies with its mate, and shares its fate.
        let (own, mate) = (whole.hit.or(whole.mate)?, whole.hit.and(whole.mate));
        let molecule = Molecule {
            own: End::of(&own)?,
            library: whole.read.library,
            primary: optional(whole.splits[0].filter(|_| !whole.is_primary))?,
            mate: optional(mate)?,
        };
        let hash = xxh3_64_with_seed(whole.read.name.to_bytes(), whole.read_group.into());
        Some(Self { molecule, score: u64::from(whole.merit?) << 32 | hash >> 32 })
    }

    /// The last start at which its read waits for a rival. One that starts later sends its candidate
    /// ahead.
    pub fn deadline(&self) -> u64 {
        let End { position, reverse } = self.molecule.own;
        (position + if reverse { 0 } else { USUAL_CLIP }).saturating_sub(REACH)
    }

    /// The positions at which its rivals can start.
    pub fn rivals(&self) -> RangeInclusive<u64> {
        let End { position, reverse } = self.molecule.own;
        let last = position.saturating_sub(if reverse { REACH } else { 0 });
        last.saturating_sub(REACH)..=last
    }
}

impl Duplicates {
    /// Drops the molecules that have no read from this `start` on.
    pub fn forget_before(&mut self, start: u64) {
        while let Some(oldest) = self.0.first_entry().filter(|it| it.key().own.position < start) {
            oldest.remove();
        }
    }

    pub fn add(&mut self, Candidate { molecule, score }: Candidate) {
        if self.0.len() < MOST_MOLECULES || self.0.contains_key(&molecule) {
            let best = self.0.entry(molecule).or_default();
            *best = score.max(*best);
        }
    }

    /// Whether another read of its molecule has a better score, or has a mate where it has none.
    pub fn is_duplicate(&self, &Candidate { molecule, score }: &Candidate) -> bool {
        let next = self.0.range((Bound::Excluded(molecule), Bound::Unbounded)).next();
        next.is_some_and(|(&pair, _)| Molecule { mate: None, ..pair } == molecule)
            || self.0.get(&molecule).is_some_and(|&best| best > score)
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
