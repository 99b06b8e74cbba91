//! A read as its differences from the reference, for the built-in caller.
//!
//! Most bases match and are about as good as the rest of their read, so they take no room. The body
//! is the mean quality, the strand, the gaps, the mismatches, then the matches of poor quality.

use anyhow::{Context, Result};
use logstep_align::{Genome, Operation};

use super::{Aligned, Envelope, Written, append, mean_quality};
use crate::allele::{self, Allele, BASES};

/// Packs reads.
pub struct Packer<'a> {
    genome: &'a Genome,
    reference: Vec<u8>,
    /// Bases and qualities, first as in the read and then one for each position of `reference`.
    as_read: [Vec<u8>; 2],
    facing: [Vec<u8>; 2],
    gaps: Vec<(usize, Allele)>,
    marks: [Vec<u8>; 2],
}

/// A packed read's body. Offsets count from its start.
pub struct Body<'a> {
    pub quality: u8,
    pub reverse: bool,
    /// Left-aligned, by their anchors.
    pub gaps: Vec<(u16, Allele)>,
    pub mismatches: Marks<'a>,
    pub poor_matches: Marks<'a>,
}

/// Some single bases of a read.
#[derive(Clone, Copy)]
pub struct Marks<'a> {
    bytes: &'a [u8],
    offset: u16,
}

/// One base of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub offset: u16,
    pub base: u8,
    pub quality: u8,
}

impl<'a> Packer<'a> {
    pub fn new(genome: &'a Genome) -> Self {
        let (reference, as_read, facing, gaps, marks) = Default::default();
        Self { genome, reference, as_read, facing, gaps, marks }
    }

    /// Appends `read` to `out`, unless its mate says all that it does.
    pub fn pack(&mut self, read: &Aligned, out: &mut Vec<u8>) -> Result<Option<Written>> {
        let hit = &read.hit;
        let span = start_past_mate(read)..hit.end;
        if span.is_empty() {
            return Ok(None);
        }
        let skipped = (span.start - hit.start) as usize;
        self.genome.fetch(hit.start..hit.end, &mut self.reference);
        self.face(read);
        self.gaps.retain(|&(anchor, _)| anchor >= skipped);
        let quality = mean_quality(read.read.qualities);
        self.mark(skipped, quality);

        let stray = read.number.is_some() && !hit.proper;
        let mapping_quality = hit.quality.min(if stray { STRAY_MAPPING_QUALITY } else { u8::MAX });
        let length = (span.end - span.start) as u16;
        let envelope = Envelope { molecule: read.molecule(), length, mapping_quality };
        append(&(envelope, quality, hit.reverse, self.gaps.len(), self.marks[0].len()), out)?;
        for (anchor, gap) in &self.gaps {
            append(&((anchor - skipped) as u16, gap.deleted() as u32, gap.inserted()), out)?;
        }
        self.marks.iter().for_each(|marks| out.extend_from_slice(marks));
        Ok(Some(Written { span, mean_quality: quality }))
    }

    /// Lines the read up with the reference, and takes out its gaps.
    fn face(&mut self, read: &Aligned) {
        let [bases, qualities] = &mut self.as_read;
        read.orient(bases, qualities);
        let [facing_bases, facing_qualities] = &mut self.facing;
        facing_bases.clear();
        facing_qualities.clear();
        self.gaps.clear();
        let mut at = read.hit.clipped[0] as usize;
        for &operation in read.hit.cigar {
            let offset = facing_bases.len();
            let mut gap = match operation {
                Operation::Match(length) => {
                    let next = at + length as usize;
                    facing_bases.extend_from_slice(&bases[at..next]);
                    facing_qualities.extend_from_slice(&qualities[at..next]);
                    at = next;
                    continue;
                }
                Operation::Deletion(length) => {
                    facing_bases.extend_from_slice(&self.reference[offset..][..length as usize]);
                    facing_qualities.resize(facing_bases.len(), b'~');
                    Allele::Deletion(length)
                }
                Operation::Insertion(length) => {
                    at += length as usize;
                    Allele::Insertion(bases[at - length as usize..at].to_vec())
                }
            };
            let anchor = offset.checked_sub(1).and_then(|old| gap.left_align(&self.reference, old));
            if let Some(anchor) = anchor
                && gap.inserted().iter().all(|&base| allele::is_base(base))
            {
                self.gaps.push((anchor, gap));
            }
        }
    }

    /// Lists the bases that differ from the reference or are poor, looking at eight at a time.
    fn mark(&mut self, skipped: usize, mean_quality: u8) {
        let poor_below = b'!' + POOR_QUALITY.min(mean_quality.saturating_sub(6));
        let [bases, qualities] = &mut self.facing;
        let padded = skipped + (bases.len() - skipped).next_multiple_of(8);
        for text in [&mut *bases, qualities, &mut self.reference] {
            text.resize(padded, b'~');
        }
        let texts = [&*bases, qualities, &self.reference].map(|text| &text[skipped..]);
        let [bases, qualities, reference] = texts;
        let word = |text: &[u8], index: usize| u64::from_le_bytes(text.as_chunks().0[index]);
        let each = |byte: u8| u64::from_le_bytes([byte; 8]);

        self.marks.iter_mut().for_each(Vec::clear);
        let mut last = [0; 2];
        for index in 0..bases.len() / 8 {
            // All bytes are ASCII, so no sum carries into the next.
            let differs = (word(bases, index) ^ word(reference, index)) + each(0x7f);
            let poor = !(word(qualities, index) + each(0x80 - poor_below));
            let mut notable = (differs | poor) & each(0x80);
            while notable != 0 {
                let at = index * 8 + notable.trailing_zeros() as usize / 8;
                notable &= notable - 1;
                let (base, quality) = match (bases[at], reference[at]) {
                    (_, b'N') => continue,
                    (base, _) if allele::is_base(base) => (base, qualities[at] - b'!'),
                    (_, reference) => (reference, 0),
                };
                let list = usize::from(base == reference[at]);
                push_mark(&mut self.marks[list], at - last[list], base, quality);
                last[list] = at;
            }
        }
    }
}

impl<'a> Body<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        let ((quality, reverse, gap_count, mismatch_bytes), mut rest): (
            (u8, bool, usize, usize),
            _,
        ) = postcard::take_from_bytes(bytes)?;
        let mut gaps = Vec::new();
        for _ in 0..gap_count {
            let (anchor, deleted, inserted): (u16, u32, &[u8]);
            ((anchor, deleted, inserted), rest) = postcard::take_from_bytes(rest)?;
            gaps.push(match deleted {
                0 => (anchor, Allele::Insertion(inserted.to_vec())),
                _ => (anchor, Allele::Deletion(deleted)),
            });
        }
        let (wrong, poor) = rest.split_at_checked(mismatch_bytes).context("a read is cut short")?;
        Ok(Self {
            quality,
            reverse,
            gaps,
            mismatches: Marks::new(wrong),
            poor_matches: Marks::new(poor),
        })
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
    type Item = Mark;

    fn next(&mut self) -> Option<Mark> {
        while let [u8::MAX, rest @ ..] = self.bytes {
            (self.offset, self.bytes) = (self.offset.wrapping_add(u8::MAX.into()), rest);
        }
        let (&[step, both], rest) = self.bytes.split_first_chunk()?;
        (self.offset, self.bytes) = (self.offset.wrapping_add(step.into()), rest);
        Some(Mark { offset: self.offset, base: BASES[usize::from(both & 3)], quality: both >> 2 })
    }
}

/// Below this, a matching base is too likely an error to pass for its read's mean.
const POOR_QUALITY: u8 = 15;

/// The most that a read is trusted if its mate is not where it should be.
const STRAY_MAPPING_QUALITY: u8 = 15;

/// Where mates overlap they read one molecule, which must count once. The later mate gives way.
fn start_past_mate(read: &Aligned) -> u64 {
    let (hit, Some(mate)) = (&read.hit, &read.mate) else { return read.hit.start };
    let later = (mate.start, mate.reverse) < (hit.start, hit.reverse);
    if later { hit.start.max(mate.end) } else { hit.start }
}

fn push_mark(marks: &mut Vec<u8>, mut step: usize, base: u8, quality: u8) {
    while step >= u8::MAX.into() {
        marks.push(u8::MAX);
        step -= usize::from(u8::MAX);
    }
    marks.extend_from_slice(&[step as u8, quality.min(63) << 2 | allele::code(base)]);
}
