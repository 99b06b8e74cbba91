//! Where a read lies: all that its own record and its mate's need to know, in four bytes for most pairs.

use logstep_align::{Hit, Operation};

use super::{read_number, take, write_number};
use crate::cram::cigar;

/// A read's alignment, or its lack of one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Placement<'a> {
    /// An unmapped read lies with its mate, or else at 0.
    pub start: u64,
    /// The positions that it covers.
    pub span: u32,
    /// The read's bases.
    pub length: u32,
    /// Those that are clipped where the sequencer began.
    pub clipped: u32,
    pub quality: u8,
    bits: u8,
    /// As text. It is empty if the whole read faces the reference without a gap, or is unmapped.
    pub cigar: &'a [u8],
}

const IS_MAPPED: u8 = 1;
const IS_REVERSE: u8 = 2;
const IS_PROPER: u8 = 4;
const HAS_CIGAR: u8 = 8;

/// The bits of the two reads of a usual pair, and their mapping quality.
const USUAL_BITS: [u8; 2] = [IS_MAPPED | IS_PROPER, IS_MAPPED | IS_PROPER | IS_REVERSE];
const USUAL_QUALITY: u8 = 60;

impl<'a> Placement<'a> {
    /// That of a read of this `length`. Its CIGAR goes into `text`.
    #[inline(always)]
    pub fn of(hit: &Hit, length: u32, text: &'a mut Vec<u8>) -> Self {
        text.clear();
        let has_cigar = hit.cigar != [Operation::Match(length)];
        if has_cigar {
            cigar::write(hit, text);
        }
        let bits = IS_MAPPED
            | (IS_REVERSE * u8::from(hit.reverse))
            | (IS_PROPER * u8::from(hit.proper))
            | (HAS_CIGAR * u8::from(has_cigar));
        let (span, clipped) = ((hit.end - hit.start) as u32, hit.clipped[usize::from(hit.reverse)]);
        Self { start: hit.start, span, length, clipped, quality: hit.quality, bits, cigar: text }
    }

    pub fn unmapped(start: u64, length: u32) -> Self {
        Self { start, length, ..Self::default() }
    }

    pub fn is_mapped(&self) -> bool {
        self.bits & IS_MAPPED != 0
    }

    pub fn is_reverse(&self) -> bool {
        self.bits & IS_REVERSE != 0
    }

    pub fn is_proper(&self) -> bool {
        self.bits & IS_PROPER != 0
    }

    pub fn end(&self) -> u64 {
        self.start + u64::from(self.span)
    }

    /// The lengths of a `pair` and the distance between its starts, if it has nothing else to tell.
    #[inline(always)]
    pub(super) fn usual_pair([left, right]: &[Self; 2]) -> Option<[u8; 4]> {
        let [low, high] = u16::try_from(right.start.wrapping_sub(left.start)).ok()?.to_le_bytes();
        let bytes = [left.length.try_into().ok()?, right.length.try_into().ok()?, low, high];
        let is_sure = [left.quality, right.quality] == [USUAL_QUALITY; 2];
        (is_sure && [left.bits, right.bits] == USUAL_BITS).then_some(bytes)
    }

    #[inline(always)]
    pub(super) fn of_usual_pair([left, right, low, high]: [u8; 4], start: u64) -> [Self; 2] {
        let of = |start, length: u8, bits| {
            let (length, quality) = (length.into(), USUAL_QUALITY);
            Self { start, span: length, length, clipped: 0, quality, bits, cigar: &[] }
        };
        let mates_start = start + u64::from(u16::from_le_bytes([low, high]));
        [of(start, left, USUAL_BITS[0]), of(mates_start, right, USUAL_BITS[1])]
    }

    /// Appends all but its start.
    #[inline(always)]
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&[self.bits, self.quality]);
        write_number(self.length, out);
        if self.bits & HAS_CIGAR != 0 {
            for number in [self.span, self.clipped, self.cigar.len() as u32] {
                write_number(number, out);
            }
            out.extend_from_slice(self.cigar);
        }
    }

    #[inline(always)]
    pub(super) fn read(bytes: &mut &'a [u8], start: u64) -> Option<Self> {
        let ([bits, quality], length) = (take(bytes)?, read_number(bytes)?);
        let span = if bits & IS_MAPPED != 0 { length } else { 0 };
        let plain = Self { start, span, length, clipped: 0, quality, bits, cigar: &[] };
        if bits & HAS_CIGAR == 0 {
            return Some(plain);
        }
        let (span, clipped, text_bytes) =
            (read_number(bytes)?, read_number(bytes)?, read_number(bytes)?);
        Some(Self { span, clipped, cigar: bytes.split_off(..text_bytes as usize)?, ..plain })
    }
}
