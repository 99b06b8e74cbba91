//! The start of a packed read's body: two bytes, and a third for most reads that have lists.

use anyhow::{Context, Result};

use super::Call;
use crate::read::{CUT_SHORT, append, take};

/// What a [`Body`](super::Body) says of the whole read, and where its lists end.
///
/// From the lowest bit up, the first two bytes hold the quality and the probe in 6 bits each, the
/// kind of turn in 2, and whether a third byte follows. That holds the poor quality in 4 bits,
/// the mismatches' bytes in 3, and whether there are gaps. What does not fit follows as a varint.
#[derive(Clone, Copy, Debug)]
pub(super) struct Head {
    pub quality: u8,
    pub probe: u8,
    pub turn: i16,
    /// That of the first poor match.
    pub poor_quality: u8,
    pub gap_bytes: usize,
    pub mismatch_bytes: usize,
}

/// The turns of a read that runs forwards, and of one that runs backwards.
const USUAL_TURNS: [i16; 2] = [i16::MAX, i16::MIN];

const HAS_LISTS: u16 = 1 << 14;
const HAS_GAPS: u8 = 1 << 7;

/// In place of the mismatches' bytes, this means that their number follows.
const MANY: usize = 7;

impl Head {
    #[inline(always)]
    pub fn write(self, out: &mut Vec<u8>) -> Result<()> {
        let Self { turn, poor_quality, gap_bytes, mismatch_bytes, .. } = self;
        let [quality, probe] =
            [self.quality, self.probe].map(|it| u16::from(it.min(Call::BEST_QUALITY)));
        let kind = USUAL_TURNS.iter().position(|&usual| usual == turn).unwrap_or(2) as u16;
        let has_gaps = if gap_bytes > 0 { HAS_GAPS } else { 0 };
        let lists = poor_quality | (mismatch_bytes.min(MANY) as u8) << 4 | has_gaps;
        let has_lists = if lists > 0 { HAS_LISTS } else { 0 };
        let [low, high] = (quality | probe << 6 | kind << 12 | has_lists).to_le_bytes();
        // This spares a branch that could not be predicted.
        out.extend_from_slice(&[low, high, lists]);
        out.truncate(out.len() - usize::from(lists == 0));
        if kind == 2 {
            append(&turn, out)?;
        }
        if gap_bytes > 0 {
            append(&gap_bytes, out)?;
        }
        if mismatch_bytes >= MANY {
            append(&mismatch_bytes, out)?;
        }
        Ok(())
    }

    /// Gives the head, and the bytes after it.
    #[inline(always)]
    pub fn read(bytes: &[u8]) -> Result<(Self, &[u8])> {
        let bits = u16::from_le_bytes(*bytes.first_chunk().context(CUT_SHORT)?);
        // Whether there are lists is as good as random, so no branch depends on it.
        let third = usize::from(bits & HAS_LISTS != 0);
        let (head, mut rest) = bytes.split_at_checked(2 + third).context(CUT_SHORT)?;
        let lists = head[1 + third] * third as u8;
        let turn = match USUAL_TURNS.get(usize::from(bits >> 12 & 3)) {
            Some(&usual) => usual,
            None => take(&mut rest)?,
        };
        let gap_bytes = if lists & HAS_GAPS != 0 { take(&mut rest)? } else { 0 };
        let mismatch_bytes = match usize::from(lists >> 4) & MANY {
            MANY => take(&mut rest)?,
            few => few,
        };
        let [quality, probe] = [bits, bits >> 6].map(|it| it as u8 & Call::BEST_QUALITY);
        let poor_quality = lists & 15;
        Ok((Self { quality, probe, turn, poor_quality, gap_bytes, mismatch_bytes }, rest))
    }
}
