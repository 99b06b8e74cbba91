//! A read as its differences from the reference, for the built-in caller.
//!
//! Most bases match and are about as good as the rest of their read, so they take no room. The body
//! is a [`Head`], the bases that face no position, the mismatches, then the matches of poor quality.
//! Every base can be had back from that, so the caller is free to align the read anew.

use std::ops::Range;

use anyhow::{Context, Result};
use logstep_align::Genome;
use serde::{Deserialize, Serialize};

use super::{Envelope, Written, append, segment::Segment};
use crate::allele::{self, BASES};

/// Packs reads.
pub struct Packer<'a> {
    genome: &'a Genome,
    reference: Vec<u8>,
    /// The gaps, the mismatches and the poor matches.
    lists: [Vec<u8>; 3],
}

/// A packed read's body. Offsets count from its start.
pub struct Body<'a> {
    /// The mean of its qualities.
    pub quality: u8,
    /// The quality of one base drawn at random. Many reads' probes show how qualities are spread.
    pub probe: u8,
    /// The bases before this offset count as read forwards, and the others as read backwards.
    pub turn: u16,
    pub gaps: Gaps<'a>,
    pub mismatches: Marks<'a>,
    pub poor_matches: Marks<'a>,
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

/// Some single bases of a read, in order.
#[derive(Clone, Copy)]
pub struct Marks<'a> {
    bytes: &'a [u8],
    offset: u16,
}

/// A base and its quality in one byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call(pub u8);

#[derive(Serialize, Deserialize)]
struct Head {
    quality: u8,
    probe: u8,
    /// One more than [`Body::turn`], so that a forward read's wraps to 0 and takes one byte.
    turn: u16,
    gap_bytes: usize,
    mismatch_bytes: usize,
}

impl<'a> Packer<'a> {
    pub fn new(genome: &'a Genome) -> Self {
        Self { genome, reference: Vec::new(), lists: Default::default() }
    }

    /// Appends `read` to `out`, unless none of it is aligned. The envelope's length is filled in.
    pub fn pack(
        &mut self,
        read: &Segment,
        envelope: Envelope,
        out: &mut Vec<u8>,
    ) -> Result<Option<Written>> {
        let Some(span) = read.span() else { return Ok(None) };
        let sum: u32 = read.qualities.iter().map(|&quality| u32::from(quality)).sum();
        let quality = ((sum / read.qualities.len() as u32) as u8).saturating_sub(b'!');
        let drawn = (u64::from(sum.wrapping_mul(0x9e37_79b9)) * read.qualities.len() as u64) >> 32;

        self.lists.iter_mut().for_each(Vec::clear);
        self.list_gaps(read, span.start)?;
        self.list_marks(read, span.clone(), quality);
        let turn = read.turn.saturating_sub(span.start).min(u16::MAX.into()) as u16;
        let head = Head {
            quality,
            probe: read.qualities[drawn as usize].saturating_sub(b'!'),
            turn: turn.wrapping_add(1),
            gap_bytes: self.lists[0].len(),
            mismatch_bytes: self.lists[1].len(),
        };
        append(&(Envelope { length: (span.end - span.start) as u16, ..envelope }, head), out)?;
        self.lists.iter().for_each(|list| out.extend_from_slice(list));
        Ok(Some(Written { span, mean_quality: quality }))
    }

    fn list_gaps(&mut self, read: &Segment, start: u64) -> Result<()> {
        let (first, last) = (read.blocks[0], read.blocks[read.blocks.len() - 1]);
        let mut add = |position: u64, deleted: u64, bases: Range<usize>| {
            if deleted == 0 && bases.is_empty() {
                return Ok(());
            }
            let list = &mut self.lists[0];
            // As postcard would write a `Gap`.
            append(&((position - start) as u16, deleted as u16, bases.len()), list)?;
            list.extend(bases.map(|i| Call::of_text(read.bases[i], read.qualities[i]).0));
            anyhow::Ok(())
        };

        // The far end of a clip is worth keeping only as far as it is legible.
        let is_legible = |&index: &usize| read.qualities[index] >= b'!' + LEGIBLE_QUALITY;
        let mut left = first.first.saturating_sub(LONGEST_CLIP)..first.first;
        add(first.start, 0, left.find(is_legible).unwrap_or(first.first)..first.first)?;
        for [before, after] in read.blocks.array_windows() {
            add(before.end(), after.start - before.end(), before.bases().end..after.first)?;
        }
        let aligned = last.bases().end;
        let mut right = aligned..read.bases.len().min(aligned + LONGEST_CLIP);
        add(last.end(), 0, aligned..right.rfind(is_legible).map_or(aligned, |index| index + 1))
    }

    /// Lists the bases that differ from the reference or are poor.
    fn list_marks(&mut self, read: &Segment, span: Range<u64>, mean_quality: u8) {
        self.genome.fetch(span.clone(), &mut self.reference);
        let poor_below = b'!' + POOR_QUALITY.min(mean_quality.saturating_sub(6));
        let mut last = [0; 2];
        for block in &read.blocks {
            let offset = (block.start - span.start) as usize;
            let reference = &self.reference[offset..][..block.length];
            let (bases, qualities) = (&read.bases[block.bases()], &read.qualities[block.bases()]);
            each_notable([bases, reference, qualities], poor_below, |index| {
                let call = match (bases[index], reference[index]) {
                    (_, b'N') => return,
                    (base, _) if allele::is_base(base) => Call::of_text(base, qualities[index]),
                    (_, reference) => Call::of_text(reference, b'!'),
                };
                let list = usize::from(call.base() == reference[index]);
                push_mark(&mut self.lists[1 + list], offset + index - last[list], call);
                last[list] = offset + index;
            });
        }
    }
}

impl<'a> Body<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        let (head, rest): (Head, _) = postcard::take_from_bytes(bytes)?;
        let (gaps, rest) = rest.split_at_checked(head.gap_bytes).context(CUT_SHORT)?;
        let (wrong, poor) = rest.split_at_checked(head.mismatch_bytes).context(CUT_SHORT)?;
        Ok(Self {
            quality: head.quality,
            probe: head.probe,
            turn: head.turn.wrapping_sub(1),
            gaps: Gaps(gaps),
            mismatches: Marks::new(wrong),
            poor_matches: Marks::new(poor),
        })
    }
}

impl<'a> Iterator for Gaps<'a> {
    type Item = Gap<'a>;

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
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, offset: 0 }
    }

    pub fn as_bytes(self) -> &'a [u8] {
        self.bytes
    }
}

impl Iterator for Marks<'_> {
    /// An offset, and what was read there.
    type Item = (u16, Call);

    fn next(&mut self) -> Option<(u16, Call)> {
        while let [u8::MAX, rest @ ..] = self.bytes {
            (self.offset, self.bytes) = (self.offset.wrapping_add(u8::MAX.into()), rest);
        }
        let (&[step, call], rest) = self.bytes.split_first_chunk()?;
        (self.offset, self.bytes) = (self.offset.wrapping_add(step.into()), rest);
        Some((self.offset, Call(call)))
    }
}

impl Call {
    /// The best quality that fits.
    pub const BEST_QUALITY: u8 = 63;

    /// From the letters of a FASTQ file. An unknown base has a quality of 0.
    fn of_text(base: u8, quality: u8) -> Self {
        let quality = if allele::is_base(base) { quality.saturating_sub(b'!') } else { 0 };
        Self(quality.min(Self::BEST_QUALITY) << 2 | allele::code(base))
    }

    pub fn base(self) -> u8 {
        BASES[usize::from(self.0 & 3)]
    }

    pub fn quality(self) -> u8 {
        self.0 >> 2
    }
}

/// Below this, a matching base is too likely an error to pass for its read's mean.
const POOR_QUALITY: u8 = 18;

const LEGIBLE_QUALITY: u8 = 8;
const LONGEST_CLIP: usize = 250;

const CUT_SHORT: &str = "a read is cut short";

/// Calls `found` with each index at which the bases differ or the quality is low, in order.
fn each_notable(texts: [&[u8]; 3], poor_below: u8, mut found: impl FnMut(usize)) {
    const STEP: usize = 16;
    let [bases, reference, qualities] = texts.map(|text| text.as_chunks::<STEP>().0);
    for (step, ((bases, reference), qualities)) in
        bases.iter().zip(reference).zip(qualities).enumerate()
    {
        // Written so that it compiles to a few vector instructions.
        let flag = |i: usize| u8::from((bases[i] != reference[i]) | (qualities[i] < poor_below));
        let mut flags = u128::from_le_bytes(std::array::from_fn(flag));
        while flags != 0 {
            found(step * STEP + flags.trailing_zeros() as usize / 8);
            flags &= flags - 1;
        }
    }
    let [all, reference, qualities] = texts;
    let rest = bases.len() * STEP..all.len();
    rest.filter(|&i| (all[i] != reference[i]) | (qualities[i] < poor_below)).for_each(found);
}

fn push_mark(marks: &mut Vec<u8>, mut step: usize, call: Call) {
    while step >= u8::MAX.into() {
        marks.push(u8::MAX);
        step -= usize::from(u8::MAX);
    }
    marks.extend_from_slice(&[step as u8, call.0]);
}
