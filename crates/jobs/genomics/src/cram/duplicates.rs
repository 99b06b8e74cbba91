//! Flagging duplicates, so that both mates of a pair get the same flag.
//!
//! As in Picard, pairs are duplicates if their two 5' ends lie at the same places, clips undone, and
//! the one of the best [`Rank`] is left unflagged. The mates may lie in different regions. But each
//! carries its pair's score and meets the same rivals, so both regions reach the same verdict.
//!
//! As the CCDG standard asks, a read with no mate aligned is a duplicate of any pair that starts as it
//! does, and a duplicate's unmapped mate and supplementary records are flagged with it. For that, a
//! fragment loses only to one that has all its [`Junctions`], and one with more goes first, whatever its qualities.

use std::{collections::VecDeque, ops::RangeInclusive};

use logstep_caller::duplicates::{Memory, Recent};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    junctions::{Junctions, SplitRivals},
    value::{Placement, Records},
};
use crate::{read::Rank, sheet::Library};

/// A read that starts further than this from its 5' end is never flagged.
const REACH: u64 = 1000;

/// A forward read waits for rivals that have up to so many bases clipped.
const USUAL_CLIP: u64 = 32;

/// No read waits for a rival that starts more than this after it.
pub const LONGEST_WAIT: u64 = REACH + USUAL_CLIP;

/// A pair that travels whole bids from its first mate's start, and that may be far from the second's end.
pub const MEMORY: Memory = Memory { bases: (REACH + LONGEST_WAIT) as i32, molecules: 30_000 };

/// Bids are forgotten so many at a time.
const BULK: usize = 64;

/// One read's bid to stand for its molecule.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Candidate {
    /// A hash of its library and its ends. Among the few thousand that are near, none is alike by chance.
    molecule: u64,
    /// What that would be if it had no mate.
    alone: u64,
    /// The highest wins.
    score: u64,
    junctions: Junctions,
}

/// The bids of the last few thousand bases.
pub struct Rivals {
    best_scores: Recent<u64>,
    /// The offset of each that has a mate, and its molecule without that. Few reads have to search these.
    mated: VecDeque<(i32, u64)>,
    split: SplitRivals,
    /// How far into its bin the last read starts.
    pub offset: i32,
}

/// Where the sequencer began a read.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct End {
    /// Counted from [`REACH`] before the genome, since a clip may hang over its start.
    position: u64,
    is_reverse: bool,
}

impl Candidate {
    /// That of the first of `records`, or of the second. Gives nothing if it can be no duplicate.
    #[inline(always)]
    pub fn of(records: &Records, which: usize, rank: Rank) -> Option<Self> {
        let Records { template, split, placements, .. } = records;
        let (own, mate) = (&placements[which], &placements[which ^ 1]);
        let end = End::of_record(records, which)?;
        let mut alone = end.hash(template.library);
        if split.is_supplementary {
            alone = alone.rotate_left(1) ^ split.primary_end?.hash(template.library);
        }
        let molecule = match own.is_mapped() && mate.is_mapped() {
            true => alone.wrapping_add(End::of(mate)?.hash(template.library)),
            false => alone,
        };
        let merit = (template.junctions.count() as u64) << 21 | u64::from(rank.0);
        let (name, number) =
            (xxh3_64_with_seed(template.name.0, 0) >> 40, u64::from(template.number));
        let score = merit << 40 | name << 16 | u64::from(template.read_group & 255) << 8 | number;
        Some(Self { molecule, alone, score, junctions: template.junctions })
    }
}

impl Default for Rivals {
    fn default() -> Self {
        let (mated, split) = Default::default();
        Self { best_scores: Recent::new(MEMORY), mated, split, offset: 0 }
    }
}

impl Rivals {
    pub fn clear(&mut self) {
        self.best_scores.clear();
        self.mated.clear();
        self.split = SplitRivals::default();
        self.offset = 0;
    }

    /// Takes the bid of a read, which is also its mate's if its value `has_both`.
    #[inline(always)]
    pub fn add(&mut self, candidate: Candidate, has_both: bool) {
        let Candidate { molecule, alone, score, junctions } = candidate;
        let (_, best) = self.best_scores.meet(self.offset, molecule);
        *best = score.max(*best);
        if !junctions.is_empty() {
            self.split.add(self.offset, molecule, junctions, score);
            if molecule != alone {
                self.split.add(self.offset, alone, junctions, u64::MAX);
            }
        }
        if molecule != alone {
            self.mated.push_back((self.offset, alone));
            self.mated.extend(has_both.then_some((self.offset, molecule.wrapping_sub(alone))));
        }
        if self.mated.get(BULK).is_some_and(|&(offset, _)| offset + MEMORY.bases < self.offset)
            || self.mated.len() > MEMORY.molecules
        {
            self.mated.drain(..BULK);
        }
    }

    /// Whether another read of its molecule has a better score, or has a mate where it has none.
    #[inline(always)]
    pub fn have_beaten(
        &mut self,
        Candidate { molecule, alone, score, junctions }: Candidate,
    ) -> bool {
        if !junctions.is_empty() {
            return self.split.have_beaten(molecule, junctions, score);
        }
        *self.best_scores.meet(self.offset, molecule).1 > score
            || molecule == alone && self.mated.iter().any(|&(_, other)| other == alone)
    }
}

impl End {
    /// Gives nothing if that is out of reach.
    #[inline(always)]
    pub fn of(read: &Placement) -> Option<Self> {
        let (is_reverse, clipped) = (read.is_reverse(), u64::from(read.clipped));
        let distance = clipped + if is_reverse { read.span.into() } else { 0 };
        let step = if is_reverse { distance } else { distance.wrapping_neg() };
        let position = (read.start + REACH).wrapping_add(step);
        (read.is_mapped() && distance <= REACH).then_some(Self { position, is_reverse })
    }

    /// That by which one of `records` is judged. An unmapped read lies with its mate, and shares its fate.
    #[inline(always)]
    pub fn of_record(Records { placements, .. }: &Records, which: usize) -> Option<Self> {
        Self::of(&placements[which ^ usize::from(!placements[which].is_mapped())])
    }

    /// The last start at which its reads wait for a rival. One that comes later sends its candidate
    /// ahead.
    #[inline(always)]
    pub fn deadline(self) -> u64 {
        (self.position + if self.is_reverse { 0 } else { USUAL_CLIP }).saturating_sub(REACH)
    }

    /// The positions at which its reads can start.
    #[inline(always)]
    pub fn starts(self) -> RangeInclusive<u64> {
        let last = self.position.saturating_sub(if self.is_reverse { REACH } else { 0 });
        last.saturating_sub(REACH)..=last
    }

    #[inline(always)]
    pub fn hash(self, library: Library) -> u64 {
        let number = self.position << 1 | u64::from(self.is_reverse);
        xxh3_64_with_seed(&(number << Library::BITS | u64::from(library.0)).to_le_bytes(), 0)
    }
}
