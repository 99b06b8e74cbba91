//! The gaps that the aligner gave to reads, left-aligned and counted.

use std::ops::Range;

use crate::{
    allele::Allele,
    errors::{Slippage, phred},
    haplotype::{Event, duplication},
    pile::{Pile, Reference},
    read::packed::{Call, Gap},
    repeat::{Repeat, resemblance},
};

/// One gap, and the reads that have it.
pub struct Indel {
    pub event: Event,
    pub repeat: Repeat,
    pub reads: u32,
    /// Those of them that are surely placed.
    pub sure_reads: u32,
}

impl Indel {
    /// All of a pile's, in order.
    pub fn all(pile: &Pile) -> Vec<Self> {
        let mut gaps = Vec::new();
        for read in pile.reads.iter().filter(|read| read.has_gaps()) {
            let events =
                pile.gaps(read).filter_map(|(at, gap)| left_aligned(&pile.reference, at, gap));
            gaps.extend(events.map(|event| (event, read.sure)));
        }
        gaps.sort_unstable();
        let count = |same: &[(Event, bool)]| {
            let event = same[0].0.clone();
            let repeat = Repeat::of(&event.allele, pile.reference.from(event.position + 1));
            let sure_reads = same.iter().filter(|(_, sure)| *sure).count() as u32;
            Self { event, repeat, reads: same.len() as u32, sure_reads }
        };
        gaps.chunk_by(|a, b| a.0 == b.0).map(count).collect()
    }

    /// How seldom a read has this gap by error, as a Phred score.
    pub fn quality(&self, slippage: &Slippage) -> u8 {
        phred(slippage.chance(self.repeat, self.event.change())) as u8
    }
}

/// The positions over which an aligner may have put `event`, or mismatches in its place.
pub fn ambit(event: &Event, reference: &Reference) -> Range<i32> {
    let (shift, Range { start, end }) = (event.change().abs(), event.impure_repeat(reference));
    // Only what a read has beyond the second copy can tell whether there is a third. No read has enough
    // beyond a longer one.
    let beyond = if shift < duplication::UNCROSSED as i32 { shift.min(60) } else { 0 };
    let copied = duplication::source(event, reference);
    let copied = copied.map_or(start..end, |it| it.start - beyond..it.end + beyond);
    let (start, end) = (start.min(copied.start), end.max(copied.end));

    // A read that ends in a neighbouring repeat cannot show how long that is, nor so where the gap is.
    let repeat_beyond = |edge: i32, direction: i32| {
        let lengths = (1..=Repeat::LONGEST_UNIT as i32).map(|unit| {
            let at = |step: i32| reference.at(edge + direction * step);
            resemblance(|step| at(step) == at(step + unit))
        });
        lengths.max().filter(|&length| length >= 10).unwrap_or(0)
    };
    start - repeat_beyond(start, -1)..end + repeat_beyond(end, 1)
}

fn left_aligned(reference: &Reference, position: i32, gap: Gap) -> Option<Event> {
    let allele = match gap.deleted {
        0 => Allele::Insertion(gap.inserted.iter().map(|&call| Call(call).base()).collect()),
        deleted => Allele::Deletion(deleted.into()),
    };
    Event { position: position - 1, allele }.left_aligned(reference).filter(|it| it.change() != 0)
}
