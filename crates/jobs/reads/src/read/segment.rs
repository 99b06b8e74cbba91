//! A read, or two mates merged, turned to run as the genome does.

use std::ops::Range;

use logstep_align::Operation;

use super::Aligned;

/// Bases and their alignment. Those before the first block and after the last are soft-clipped.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Segment {
    pub bases: Vec<u8>,
    /// Phred scores plus 33.
    pub qualities: Vec<u8>,
    /// Ascending, with a gap between each two.
    pub blocks: Vec<Block>,
    /// The bases before this position count as read forwards, and the others as read backwards.
    pub turn: u64,
}

/// Bases that face the reference one to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Block {
    /// The index of its first base.
    pub first: usize,
    /// The position that this base faces.
    pub start: u64,
    pub length: usize,
}

impl Segment {
    /// Becomes `read`.
    #[inline(always)]
    pub fn load(&mut self, read: &Aligned) {
        read.orient(&mut self.bases, &mut self.qualities);
        self.turn = if read.hit.reverse { 0 } else { u64::MAX };
        self.blocks.clear();
        let (mut first, mut start) = (read.hit.clipped[0] as usize, read.hit.start);
        for &operation in read.hit.cigar {
            match operation {
                Operation::Match(length) => {
                    self.push(Block { first, start, length: length as usize });
                    (first, start) = (first + length as usize, start + u64::from(length));
                }
                Operation::Insertion(length) => first += length as usize,
                Operation::Deletion(length) => start += u64::from(length),
            }
        }
    }

    /// Adds the next block, or lengthens the last if there is no gap between them.
    pub fn push(&mut self, block: Block) {
        match self.blocks.last_mut() {
            Some(last) if (last.bases().end, last.end()) == (block.first, block.start) => {
                last.length += block.length;
            }
            _ => self.blocks.push(block),
        }
    }

    /// The positions from its first aligned base to its last, unless none is left.
    pub fn span(&self) -> Option<Range<u64>> {
        Some(self.blocks.first()?.start..self.blocks.last()?.end())
    }

    /// How many of its bases come before `position`, if its clips ran on without gaps.
    pub fn bases_before(&self, position: u64) -> usize {
        let next = self.blocks.iter().position(|block| block.end() > position);
        let Some(block) = next.map(|next| &self.blocks[next]).or(self.blocks.last()) else {
            return 0;
        };
        let steps = position as i64 - block.start as i64;
        let steps = if next.is_some_and(|next| next > 0) { steps.max(0) } else { steps };
        (block.first as i64 + steps).clamp(0, self.bases.len() as i64) as usize
    }

    /// Drops all bases but these.
    pub fn keep(&mut self, bases: Range<usize>) {
        for text in [&mut self.bases, &mut self.qualities] {
            text.truncate(bases.end);
            text.drain(..bases.start);
        }
        self.blocks.retain_mut(|block| {
            let is_left = block.narrow(bases.clone());
            block.first -= bases.start;
            is_left
        });
    }
}

impl Block {
    /// The indexes of its bases.
    pub fn bases(self) -> Range<usize> {
        self.first..self.first + self.length
    }

    /// Keeps only those of its bases that are among these, and says whether any are.
    pub fn narrow(&mut self, bases: Range<usize>) -> bool {
        let (first, end) = (self.first.max(bases.start), self.bases().end.min(bases.end));
        let start = self.start + (first - self.first) as u64;
        *self = Self { first, start, length: end.saturating_sub(first) };
        self.length > 0
    }

    /// One past its last position.
    pub fn end(self) -> u64 {
        self.start + self.length as u64
    }

    /// The position that base 0 would face, had the segment no gaps before this block.
    pub fn diagonal(self) -> i64 {
        self.start as i64 - self.first as i64
    }
}
