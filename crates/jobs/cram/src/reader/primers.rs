//! Leaves out the primers that a trimmer has only soft-clipped.
//!
//! A primer's bases are the reference's, whatever the sample has. Other soft clips are the sample's own, and
//! the caller needs them for long indels. See `journal/inputs-as-people-have-them.md`.

use std::ops::Range;

use super::{StoredRead, cram::genome::Genome};
use crate::flags;

/// What a file's soft clips may be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clips {
    /// Bases like any other.
    Bases,
    /// A clip is a primer if it matches the reference, since no aligner would have clipped that.
    MayBePrimers {
        /// Whether logstep has aligned the reads, since it may clip the end of a long one.
        has_logstep: bool,
    },
    /// A trimmer has been at work, so any clip is a primer where the sequencer began, or where the
    /// reference is unknown.
    ArePrimers,
}

/// Where a read is aligned.
pub struct Alignment {
    pub contig: i32,
    pub span: Range<u64>,
    /// The soft-clipped bases before that, and after it.
    pub clipped: [usize; 2],
}

/// A clip matches if so many more of its innermost bases do than its mismatches cost, or else all.
const MATCHING: usize = 8;
const MISMATCH_COST: isize = 4;

/// No primer is longer. Beyond it, a clip may go on with an adapter.
const COMPARED: usize = 32;

/// No primer is shorter.
const SHORTEST: usize = 15;

/// Without minibwa, logstep aligns no more of a read.
const LONGEST_ALIGNED: usize = 256;

impl Clips {
    /// The `read` without its primers.
    pub fn trim<'r>(self, read: StoredRead<'r>, at: &Alignment, genome: &Genome) -> StoredRead<'r> {
        let [before, after] = at.clipped;
        if self == Self::Bases || before + after == 0 || before + after > read.bases() {
            return read;
        }
        let first = usize::from(read.flags & flags::REVERSE != 0);
        let is_primer = [0, 1].map(|side| match self {
            Self::ArePrimers => {
                Some(side == first || matches(&read, at, side, genome).unwrap_or(true))
            }
            Self::MayBePrimers { has_logstep: true }
                if side != first && read.bases() > LONGEST_ALIGNED =>
            {
                Some(false)
            }
            _ => matches(&read, at, side, genome),
        });
        let [before, after] =
            [0, 1].map(|side| if is_primer[side] == Some(true) { at.clipped[side] } else { 0 });
        let kept = before..read.bases() - after;
        StoredRead {
            may_have_primer: is_primer[first].is_none() && at.clipped[first] >= SHORTEST,
            ..read.part(kept)
        }
    }
}

/// Whether the clip on one `side` goes on as the reference does, if that is known.
fn matches(read: &StoredRead, at: &Alignment, side: usize, genome: &Genome) -> Option<bool> {
    let (clip, mut room) = (at.clipped[side], [0; COMPARED]);
    let length =
        clip.min(COMPARED).min(if side == 0 { at.span.start as usize } else { usize::MAX });
    let (start, bases) = match side {
        0 => (at.span.start - length as u64, &read.letters[clip - length..clip]),
        _ => (at.span.end, &read.letters[read.bases() - clip..][..length]),
    };
    let letters = &mut room[..length];
    genome.peek(at.contig, start, letters)?;
    let outwards = (0..length).map(|step| if side == 0 { length - 1 - step } else { step });
    let mut scores = outwards.scan(0, |score, index| {
        // An aligner does clip unknown bases, even where the reference has them too.
        let is_match = bases[index] == letters[index] && b"ACGT".contains(&bases[index]);
        *score += if is_match { 1 } else { -MISMATCH_COST };
        Some(*score)
    });
    Some(scores.any(|score| score >= clip.min(MATCHING) as isize))
}
