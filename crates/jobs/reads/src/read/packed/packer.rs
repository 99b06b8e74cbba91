//! Writes packed reads. Every base of a campaign passes through here, 64 at a time.

use std::ops::Range;

use anyhow::Result;
use logstep_align::Genome;

use super::{Body, Call, Gap, Head, POOR_QUALITY, PoorMatches};
use crate::{
    allele,
    lanes::{self, LANES, SetLanes, mask, padded, pop_lowest},
    read::{Aligned, Envelope, Written, append, complement, segment::Segment},
};

/// Packs reads.
pub struct Packer<'a> {
    genome: &'a Genome,
    reference: Vec<u8>,
    /// The gaps, the mismatches and the poor matches.
    lists: [Vec<u8>; 3],
}

impl<'a> Packer<'a> {
    pub fn new(genome: &'a Genome) -> Self {
        Self { genome, reference: Vec::new(), lists: Default::default() }
    }

    /// Appends `read` to `out`, unless none of it is aligned. The envelope's length is filled in,
    /// and the segment is of no use afterwards.
    #[inline(always)]
    pub fn pack(
        &mut self,
        read: &mut Segment,
        envelope: Envelope,
        out: &mut Vec<u8>,
    ) -> Result<Option<Written>> {
        let Some(span) = read.span() else { return Ok(None) };
        let sum: u32 = read.qualities.iter().map(|&quality| u32::from(quality)).sum();
        let [quality, probe] = mean_and_probe(sum, read.qualities.len(), |it| read.qualities[it]);

        self.lists.iter_mut().for_each(Vec::clear);
        if read.blocks.len() > 1 || read.blocks[0].length < read.bases.len() {
            self.list_gaps(read, span.start)?;
        }
        // The padding is never looked at, but it lets every comparison be of a whole vector.
        read.bases.extend_from_slice(&[0; LANES]);
        read.qualities.extend_from_slice(&[0; LANES]);
        let poor_quality = self.list_marks(read, span.clone(), quality);
        let turn = match read.turn {
            0 => i16::MIN,
            turn => (i128::from(turn) - i128::from(span.start))
                .clamp(i16::MIN.into(), i16::MAX.into()) as i16,
        };
        let (gap_bytes, mismatch_bytes) = (self.lists[0].len(), self.lists[1].len());
        Envelope { length: (span.end - span.start) as u16, ..envelope }.write(span.start, out)?;
        Head { quality, probe, turn, poor_quality, gap_bytes, mismatch_bytes }.write(out)?;
        self.lists.iter().filter(|list| !list.is_empty()).for_each(|it| out.extend_from_slice(it));
        Ok(Some(Written { span }))
    }

    /// The same for a [plain](crate::read::Fragment::plain) read, without a copy of it or a look at the
    /// reference. The aligner has found its [`mismatches`](logstep_align::Alignments::mismatches).
    #[inline(always)]
    pub fn pack_plain(
        &mut self,
        Aligned { read, hit, .. }: &Aligned,
        mismatches: &[u64; 4],
        envelope: Envelope,
        out: &mut Vec<u8>,
    ) -> Result<Written> {
        let (length, qualities) = (read.qualities.len(), read.qualities);
        let index = |offset: usize| if hit.reverse { length - 1 - offset } else { offset };
        let [quality, probe] =
            mean_and_probe(lanes::sum(qualities), length, |it| qualities[index(it)]);

        let (mut poor, poor_below) = ([0; 4], poor_below(quality) as i8);
        for (number, (poor, wrong)) in poor.iter_mut().zip(mismatches).enumerate() {
            if number * LANES < length {
                // The last vector overlaps the one before it.
                let first = (number * LANES).min(length - LANES);
                let letters = padded(qualities, index(first).min(index(first + LANES - 1)));
                let low = mask(|i| (letters[i] as i8) < poor_below);
                let low = if hit.reverse { low.reverse_bits() } else { low };
                *poor = low >> (number * LANES - first) & !wrong;
            }
        }

        // The lists go straight after the head, so it is made first.
        let quality_at = |offset| qualities[index(offset)].saturating_sub(b'!');
        let poor_quality = SetLanes::of(poor).next().map_or(0, quality_at);
        let [a, b, c, d] = mismatches;
        let marks = a.count_ones() + b.count_ones() + c.count_ones() + d.count_ones();
        let (turn, mismatch_bytes) =
            (if hit.reverse { i16::MIN } else { i16::MAX }, 2 * marks as usize);
        envelope.write(hit.start, out)?;
        Head { quality, probe, turn, poor_quality, gap_bytes: 0, mismatch_bytes }.write(out)?;
        let mut marks = MarkList { bytes: out, offset: 0 };
        for offset in SetLanes::of(*mismatches) {
            let at = index(offset);
            let base = if hit.reverse { complement(read.bases[at]) } else { read.bases[at] };
            marks.push(offset, Call::of_text(base, qualities[at]));
        }
        let mut poor_matches =
            PoorList { bytes: out, offset: 0, qualities: Some([poor_quality; 2]) };
        for offset in SetLanes::of(poor) {
            poor_matches.push(offset, quality_at(offset));
        }
        Ok(Written { span: hit.start..hit.end })
    }

    /// What [`pack_plain`](Self::pack_plain) must equal.
    pub fn pack_as_segment(&mut self, read: &Aligned, envelope: Envelope) -> Result<Vec<u8>> {
        let (mut segment, mut value) = (Segment::default(), Vec::new());
        segment.load(read);
        self.pack(&mut segment, envelope, &mut value).map(|_| value)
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

    /// Lists the bases that differ from the reference or are poor, and gives the quality of the
    /// first poor one.
    #[inline(always)]
    fn list_marks(&mut self, read: &Segment, span: Range<u64>, mean_quality: u8) -> u8 {
        // From a whole byte of the packed genome on, which spares moving the bases.
        let origin = span.start & !3;
        self.genome.fetch(origin..span.end, &mut self.reference);
        self.reference.extend_from_slice(&[0; LANES]);
        let poor_below = poor_below(mean_quality);
        let [_, mismatches, poor_matches] = &mut self.lists;
        let mut mismatches = MarkList { bytes: mismatches, offset: 0 };
        let mut poor_matches = PoorList { bytes: poor_matches, offset: 0, qualities: None };
        for block in &read.blocks {
            for done in (0..block.length).step_by(LANES) {
                let position = block.start + done as u64;
                let reference = padded(&self.reference, (position - origin) as usize);
                let bases = padded(&read.bases, block.first + done);
                let qualities = padded(&read.qualities, block.first + done);
                let known = (u64::MAX >> LANES.saturating_sub(block.length - done))
                    & mask(|i| reference[i] != b'N');
                let mut wrong = known & mask(|i| bases[i] != reference[i]);
                let mut poor = known & !wrong & mask(|i| qualities[i] < poor_below);

                let offset = (position - span.start) as usize;
                while let Some(i) = pop_lowest(&mut wrong) {
                    match allele::is_base(bases[i]) {
                        true => mismatches.push(offset + i, Call::of_text(bases[i], qualities[i])),
                        false => poor |= 1 << i,
                    }
                }
                while let Some(i) = pop_lowest(&mut poor) {
                    let quality = if bases[i] == reference[i] { qualities[i] } else { b'!' };
                    poor_matches.push(offset + i, quality.saturating_sub(b'!'));
                }
            }
        }
        poor_matches.qualities.map_or(0, |[first, _]| first)
    }
}

/// The [quality](Body::quality) and the [probe](Body::probe) of a read whose letters have this `sum`.
#[inline(always)]
fn mean_and_probe(sum: u32, length: usize, letter: impl Fn(usize) -> u8) -> [u8; 2] {
    let drawn = (u64::from(sum.wrapping_mul(0x9e37_79b9)) * length as u64) >> 32;
    [(sum / length as u32) as u8, letter(drawn as usize)].map(|it| it.saturating_sub(b'!'))
}

/// The least letter of a quality that is not poor in a read of this mean.
#[inline(always)]
fn poor_below(mean_quality: u8) -> u8 {
    b'!' + POOR_QUALITY.min(mean_quality.saturating_sub(6))
}

/// What the packed `body` has within `part`: the offsets that this covers, and a body of its own.
/// It neither starts nor ends with a deletion, so there may be nothing.
pub fn cut(body: &[u8], mut part: Range<u16>) -> Result<Option<(Range<u16>, Vec<u8>)>> {
    let Body { quality, probe, turn, gaps, mismatches, poor_matches } = Body::parse(body)?;
    let deleted = |gap: &Gap| gap.offset..gap.offset.saturating_add(gap.deleted);
    for deleted in gaps.map(|gap| deleted(&gap)) {
        if deleted.contains(&part.start) {
            part.start = deleted.end;
        }
        if deleted.start < part.end && part.end <= deleted.end {
            part.end = deleted.start;
        }
    }
    if part.is_empty() {
        return Ok(None);
    }

    let mut lists: [Vec<u8>; 3] = Default::default();
    // An insertion at which the read is cut becomes a clip.
    for gap in gaps.filter(|gap| part.start <= gap.offset && deleted(gap).end <= part.end) {
        append(&Gap { offset: gap.offset - part.start, ..gap }, &mut lists[0])?;
    }
    let mut marks = MarkList { bytes: &mut lists[1], offset: part.start.into() };
    for (offset, call) in mismatches.filter(|(offset, _)| part.contains(offset)) {
        marks.push(offset.into(), call);
    }
    let mut poor = PoorList { bytes: &mut lists[2], offset: part.start.into(), qualities: None };
    for (offset, quality) in poor_matches.filter(|(offset, _)| part.contains(offset)) {
        poor.push(offset.into(), quality);
    }
    let head = Head {
        quality,
        probe,
        turn: turn.saturating_sub_unsigned(part.start),
        poor_quality: poor.qualities.map_or(0, |[first, _]| first),
        gap_bytes: lists[0].len(),
        mismatch_bytes: lists[1].len(),
    };
    let mut out = Vec::new();
    head.write(&mut out)?;
    out.extend(lists.concat());
    Ok(Some((part, out)))
}

const LEGIBLE_QUALITY: u8 = 8;
const LONGEST_CLIP: usize = 250;

/// Writes what [`Marks`](super::Marks) reads.
struct MarkList<'a> {
    bytes: &'a mut Vec<u8>,
    offset: usize,
}

/// Writes what [`PoorMatches`] reads.
struct PoorList<'a> {
    bytes: &'a mut Vec<u8>,
    offset: usize,
    /// That of the first, and that of the latest.
    qualities: Option<[u8; 2]>,
}

impl MarkList<'_> {
    #[inline(always)]
    fn push(&mut self, offset: usize, call: Call) {
        let mut step = offset - std::mem::replace(&mut self.offset, offset);
        while step >= u8::MAX.into() {
            self.bytes.push(u8::MAX);
            step -= usize::from(u8::MAX);
        }
        self.bytes.extend_from_slice(&[step as u8, call.0]);
    }
}

impl PoorList<'_> {
    #[inline(always)]
    fn push(&mut self, offset: usize, quality: u8) {
        let [_, latest] = self.qualities.get_or_insert([quality; 2]);
        if std::mem::replace(latest, quality) != quality {
            self.bytes.push(u8::MAX - quality);
        }
        let mut step = offset - std::mem::replace(&mut self.offset, offset);
        while step >= PoorMatches::SKIP.into() {
            self.bytes.push(PoorMatches::SKIP);
            step -= usize::from(PoorMatches::SKIP);
        }
        self.bytes.push(step as u8);
    }
}
