//! A read as its differences from the reference, for the built-in caller.
//!
//! Most bases match and are about as good as the rest of their read, so they take no room. The body
//! is a `Head`, the bases that face no position, the mismatches, then the matches of poor quality.
//! Every base can be had back from that, so the caller is free to align the read anew.

mod head;
mod packer;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use self::head::Head;
pub use self::packer::{Packer, cut};
use super::CUT_SHORT;
use crate::allele::{self, BASES};

/// A packed read's body. Offsets count from its start.
pub struct Body<'a> {
    /// The mean of its qualities.
    pub quality: u8,
    /// The quality of one base drawn at random. Many reads' probes show how qualities are spread.
    pub probe: u8,
    /// The bases before this offset count as read forwards, and the others as read backwards.
    /// It may lie in a clip, and so before the read's start.
    pub turn: i16,
    pub gaps: Gaps<'a>,
    pub mismatches: Marks<'a>,
    pub poor_matches: PoorMatches<'a>,
}

/// A read's gaps and soft clips, in order.
#[derive(Clone, Copy)]
pub struct Gaps<'a>(pub &'a [u8]);

/// A gap as the aligner placed it, or a soft clip if it lies at either end of the read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap<'a> {
    /// Of the first position after the bases that come before it.
    pub offset: u16,
    pub deleted: u16,
    /// Each is a [`Call`].
    pub inserted: &'a [u8],
}

/// Some single bases of a read, in order. Each is its distance from the one before, and a [`Call`].
#[derive(Clone, Copy)]
pub struct Marks<'a> {
    bytes: &'a [u8],
    offset: u16,
}

/// The bases of a read that match but are poor, in order. Each takes one byte, for its distance from
/// the one before. Sequencers bin their qualities, so a quality is given only where it changes.
#[derive(Clone, Copy)]
pub struct PoorMatches<'a> {
    pub bytes: &'a [u8],
    /// That of the next, unless the bytes set another.
    pub quality: u8,
    offset: u16,
}

/// A base and its quality in one byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call(pub u8);

impl<'a> Body<'a> {
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        let (head, rest) = Head::read(bytes)?;
        let (gaps, rest) = rest.split_at_checked(head.gap_bytes).context(CUT_SHORT)?;
        let (wrong, poor) = rest.split_at_checked(head.mismatch_bytes).context(CUT_SHORT)?;
        Ok(Self {
            quality: head.quality,
            probe: head.probe,
            turn: head.turn,
            gaps: Gaps(gaps),
            mismatches: Marks::new(wrong),
            poor_matches: PoorMatches::new(poor, head.poor_quality),
        })
    }
}

impl<'a> Iterator for Gaps<'a> {
    type Item = Gap<'a>;

    #[inline]
    fn next(&mut self) -> Option<Gap<'a>> {
        if self.0.is_empty() {
            return None;
        }
        let gap;
        (gap, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(gap)
    }
}

impl<'a> Marks<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, offset: 0 }
    }

    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.bytes
    }
}

impl Iterator for Marks<'_> {
    /// An offset, and what was read there.
    type Item = (u16, Call);

    #[inline]
    fn next(&mut self) -> Option<(u16, Call)> {
        while let [u8::MAX, rest @ ..] = self.bytes {
            (self.offset, self.bytes) = (self.offset.wrapping_add(u8::MAX.into()), rest);
        }
        let (&[step, call], rest) = self.bytes.split_first_chunk()?;
        (self.offset, self.bytes) = (self.offset.wrapping_add(step.into()), rest);
        Some((self.offset, Call(call)))
    }
}

impl<'a> PoorMatches<'a> {
    /// A byte that only moves on by as many positions. One above it sets the quality.
    const SKIP: u8 = u8::MAX - POOR_QUALITY;

    #[inline]
    pub fn new(bytes: &'a [u8], quality: u8) -> Self {
        Self { bytes, quality, offset: 0 }
    }
}

impl Iterator for PoorMatches<'_> {
    /// An offset, and the quality there.
    type Item = (u16, u8);

    #[inline]
    fn next(&mut self) -> Option<(u16, u8)> {
        loop {
            let byte = *self.bytes.split_off_first()?;
            if byte > Self::SKIP {
                self.quality = u8::MAX - byte;
                continue;
            }
            self.offset = self.offset.wrapping_add(byte.into());
            if byte < Self::SKIP {
                return Some((self.offset, self.quality));
            }
        }
    }
}

impl Call {
    /// The best quality that fits.
    pub const BEST_QUALITY: u8 = 63;

    /// From the letters of a FASTQ file. An unknown base has a quality of 0.
    #[inline]
    fn of_text(base: u8, quality: u8) -> Self {
        Self::new(base, if allele::is_base(base) { quality.saturating_sub(b'!') } else { 0 })
    }

    #[inline]
    fn new(base: u8, quality: u8) -> Self {
        Self(quality.min(Self::BEST_QUALITY) << 2 | allele::code(base))
    }

    #[inline]
    pub fn base(self) -> u8 {
        BASES[usize::from(self.0 & 3)]
    }

    #[inline]
    pub fn quality(self) -> u8 {
        self.0 >> 2
    }
}

/// Below this, a matching base is too likely an error to pass for its read's mean.
pub const POOR_QUALITY: u8 = 15;
