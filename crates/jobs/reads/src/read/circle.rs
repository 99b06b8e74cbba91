//! The mitochondrion is a circle, which the reference cuts open at its origin.
//!
//! The aligner clips a read there, and takes mates on either side for an improper pair. So a fragment
//! near the origin is unrolled: what lies at the contig's start is moved to just past its end, where
//! reads can run on and mates can meet. The segments that result are then cut at the origin again.
//! Each part keeps the other as a clip, which the caller lays on a reference that runs on round the circle.

use std::ops::Range;

use logstep_align::{Genome, Hit, Operation};

use super::{
    Aligned, Envelope, Fragment, Mate,
    segment::{Block, Segment},
};

/// A circular contig.
pub struct Circle<'a> {
    genome: &'a Genome,
    /// Empty if the genome has none. Its end is the origin of whatever is unrolled.
    span: Range<u64>,
}

/// Mates that face each other across the origin are proper if their fragment is no longer than this.
const LONGEST_FRAGMENT: u64 = 1000;

/// An alignment that stops this near the origin may have stopped for an indel on its far side.
const CLOSE: u64 = 8;

/// As an aligner scores them: a match earns 1.
const MISMATCH: i32 = -4;
const UNCLIPPED: i32 = 5;

impl<'a> Circle<'a> {
    pub fn new(genome: &'a Genome, span: Range<u64>) -> Self {
        Self { genome, span }
    }

    /// Whether a fragment's reads all lie on the circle, and one is near the origin.
    #[inline(always)]
    pub fn is_near_origin(&self, reads: [Option<&Aligned>; 2]) -> bool {
        let Range { start, end } = self.span;
        let hits = || reads.iter().flatten().map(|read| &read.hit);
        hits().all(|hit| self.span.contains(&hit.start))
            && hits().any(|hit| (hit.start - start).min(end - hit.end) < LONGEST_FRAGMENT)
    }

    /// The segments of a fragment that is near the origin. None of them crosses it.
    #[cold]
    pub fn segments(
        &self,
        reads: [Option<&Aligned>; 2],
        fragment: &mut Fragment,
    ) -> Vec<(Segment, Envelope)> {
        let mut cigars = [Vec::new(), Vec::new()];
        let mut unrolled: Vec<Aligned> = Vec::new();
        for (read, cigar) in reads.into_iter().flatten().zip(&mut cigars) {
            // Proper mates stay together, even half way round.
            let leader = reads[0].filter(|_| read.hit.proper).unwrap_or(read);
            let is_early = leader.hit.start < self.span.start.midpoint(self.span.end);
            let by = if is_early { self.length() } else { 0 };
            let hit = Hit { start: read.hit.start + by, end: read.hit.end + by, ..read.hit };
            unrolled.push(self.unclip(Aligned { hit, ..*read }, cigar));
        }
        let segments = match &mut unrolled[..] {
            [first, second] => {
                let proper = first.hit.proper || first.hit.faces(&second.hit, LONGEST_FRAGMENT);
                (first.hit.proper, second.hit.proper) = (proper, proper);
                (first.mate, second.mate) = (Some(second.hit), Some(first.hit));
                fragment.pair([first, second])
            }
            [read] => [Some(fragment.single(read)), None],
            _ => [None, None],
        };
        segments.into_iter().flatten().flat_map(|(it, envelope)| self.cut(it, envelope)).collect()
    }

    fn length(&self) -> u64 {
        self.span.end - self.span.start
    }

    /// Aligns as much as fits of any clip that reaches across the origin, without gaps.
    fn unclip<'r>(&self, read: Aligned<'r>, cigar: &'r mut Vec<Operation>) -> Aligned<'r> {
        let (Hit { start, end, clipped: [left, right], .. }, origin) = (read.hit, self.span.end);
        let (mut bases, mut qualities) = (Vec::new(), Vec::new());
        read.orient(&mut bases, &mut qualities);
        let mut gained = [0; 2];
        if (origin..origin + u64::from(left)).contains(&start) {
            gained[0] = self.fit(bases[..left as usize].iter().rev().zip((0..start).rev()));
        }
        if (end..end + u64::from(right)).contains(&origin) {
            gained[1] = self.fit(bases[bases.len() - right as usize..].iter().zip(end..));
        }
        let [before, after] = gained.map(|length| (length > 0).then_some(Operation::Match(length)));
        cigar.extend(before.into_iter().chain(read.hit.cigar.iter().copied()).chain(after));
        let hit = Hit {
            start: start - u64::from(gained[0]),
            end: end + u64::from(gained[1]),
            clipped: [left - gained[0], right - gained[1]],
            cigar,
            ..read.hit
        };
        Aligned { hit, ..read }
    }

    /// How many of a clip's bases are best aligned. Each comes with the unrolled position that it faces.
    fn fit<'b>(&self, clip: impl Iterator<Item = (&'b u8, u64)>) -> u32 {
        let (mut score, mut length, mut best) = (0, 0, (0, 0));
        for (&base, position) in clip.take_while(|it| it.1 >= self.span.start) {
            score += if self.matches(base, position) { 1 } else { MISMATCH };
            length += 1;
            best = best.max((score, length));
        }
        best.max((score + UNCLIPPED, length)).1
    }

    /// Whether `base` is that of an unrolled `position`.
    fn matches(&self, base: u8, position: u64) -> bool {
        let position = self.span.start + (position - self.span.start) % self.length();
        let mut faced = Vec::new();
        self.genome.fetch(position..position + 1, &mut faced);
        faced == [base]
    }

    /// A block of the first of some bases, given by their indexes, that matches the position it faces.
    ///
    /// A clip that crosses the origin may not fit because of an indel on the far side. One aligned base
    /// takes it to that side's pile. Without it, the indel would have only half its share of the reads.
    fn first_match(
        &self,
        segment: &Segment,
        mut faced: impl Iterator<Item = (usize, u64)>,
    ) -> Option<Block> {
        let (first, start) = faced.find(|&(index, at)| self.matches(segment.bases[index], at))?;
        Some(Block { first, start, length: 1 })
    }

    /// The parts of an unrolled segment before the origin and after it, each where the genome has it.
    fn cut(&self, segment: &Segment, envelope: Envelope) -> Vec<(Segment, Envelope)> {
        let border = segment.bases_before(self.span.end);
        let [mut before, mut after] = [segment.clone(), segment.clone()];
        before.blocks.retain_mut(|block| block.narrow(0..border));
        after.blocks.retain_mut(|block| block.narrow(border..segment.bases.len()));
        let is_close = |part: &Segment| {
            let mut ends = part.span().into_iter().flat_map(|span| [span.start, span.end]);
            ends.any(|end| end.abs_diff(self.span.end) <= CLOSE)
        };
        if after.blocks.is_empty() && is_close(&before) {
            let faced = (border..segment.bases.len()).zip(self.span.end..);
            after.blocks.extend(self.first_match(segment, faced));
        } else if before.blocks.is_empty() && is_close(&after) {
            let faced = (0..border).rev().zip(self.span.clone().rev());
            before.blocks.extend(self.first_match(segment, faced));
        }
        after.blocks.iter_mut().for_each(|block| block.start -= self.length());
        after.turn = after.turn.saturating_sub(self.length());
        // A part of two merged mates no longer tells where they overlapped.
        let is_cut = !before.blocks.is_empty() && !after.blocks.is_empty();
        let mate =
            if is_cut && envelope.mate == Mate::Merged { Mate::Apart } else { envelope.mate };
        let molecule = envelope.molecule.moved(-(self.length() as i64));
        let parts = [
            (before, Envelope { mate, ..envelope }),
            (after, Envelope { mate, molecule, ..envelope }),
        ];
        parts
            .into_iter()
            .filter(|(part, _)| part.span().is_some_and(|it| it.end <= self.span.end))
            .collect()
    }
}
