//! Some of a region's reads, and the reference under them. Positions count from the region's start.

mod belief;
mod foreign;
mod reference;
mod spelling;
mod strays;

use std::ops::Range;

use anyhow::{Result, ensure};
use logstep_align::Genome;

pub use self::{foreign::Trail, reference::Reference, spelling::Spelling};
use crate::evidence::accumulate;
use crate::read::{
    Envelope, Mate,
    packed::{Body, Call, Gap, Gaps, Marks, PoorMatches},
};

/// A read that was let through, or a part of one.
pub struct Kept<'a> {
    /// From the region's start.
    pub span: Range<i32>,
    /// That of the whole read.
    pub label: Label,
    /// The reads that there were for each like it that was kept.
    pub stands_for: f32,
    /// The most that `stands_for` could have been without its being dropped.
    pub could_stand_for: f32,
    /// Whether it is only a part.
    pub is_cut: bool,
    pub body: &'a [u8],
}

/// What is still needed of a read's [`Envelope`] once the duplicates are gone. It fits a register.
#[derive(Clone, Copy)]
pub struct Label {
    pub length: u16,
    pub mapping_quality: u8,
    mate: Mate,
    fragment: u32,
}

/// Reads by ascending start.
#[derive(Default)]
pub struct Pile {
    pub reads: Vec<Read>,
    /// Reaches well past all reads, once the pile is [settled](Self::settle).
    pub reference: Reference,
    /// The packed parts of all reads.
    bytes: Vec<u8>,
    /// The decibels that its context adds to each mismatch's quality. A read's start where its mismatches
    /// do in `bytes`.
    corrections: Vec<i8>,
    /// The depth at each position of `reference`, counting deleted bases too.
    depths: Vec<i16>,
    /// The most that any read reaches to the left of its start, and to the right.
    reach: [i32; 2],
    /// See [`judge_strays`](Self::judge_strays).
    usual_strays: Option<[usize; 2]>,
    /// The width of the widest batch of reads so far, and its median depth before thinning.
    widest: (usize, f32),
}

/// One read, or two mates merged.
#[derive(Clone)]
pub struct Read {
    pub span: Range<i32>,
    /// The bases clipped from each [`Side`].
    pub clips: [u8; 2],
    /// At least 2.
    pub mapping_quality: u8,
    pub sure: bool,
    pub mate: Mate,
    /// Whether thinning has left only a part of it.
    pub is_cut: bool,
    /// The reads that there were for each like it that thinning has left.
    pub stands_for: f32,
    /// As [`Kept::could_stand_for`].
    pub could_stand_for: f32,
    /// That of a matching base which is not poor.
    pub quality: u8,
    /// The decibels that its number of errors adds to that.
    correction: i8,
    pub probe: u8,
    /// [The number](crate::read::Molecule::fragment) that it shares with its mate, and with exact copies.
    pub fragment: u32,
    /// That of its first poor match.
    poor_quality: u8,
    turn: i16,
    /// Where its gaps, its mismatches and its poor matches start in the pile's bytes, and end.
    parts: [u32; 4],
}

/// One end of a read, as the genome runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Left,
    Right,
}

/// The bit of a fragment's number that says whether it [leaps](Read::leaps).
const LEAP_BIT: u32 = 1 << 31;

impl Side {
    pub fn other(self) -> Self {
        if self == Self::Left { Self::Right } else { Self::Left }
    }

    /// The step by which positions lead away from a read on this side.
    pub fn outwards(self) -> i32 {
        if self == Self::Left { -1 } else { 1 }
    }
}

impl Label {
    #[inline(always)]
    pub fn of(Envelope { molecule, length, mapping_quality, mate }: Envelope) -> Self {
        let leaps = molecule.insert().is_some_and(|it| foreign::LEAPS.contains(&it));
        let fragment = molecule.fragment() & !LEAP_BIT | if leaps { LEAP_BIT } else { 0 };
        Self { length, mapping_quality, mate, fragment }
    }

    /// Whether the read very likely comes from where it was put.
    #[inline]
    pub fn is_sure(self) -> bool {
        self.mapping_quality >= 10
    }
}

impl Pile {
    /// Adds a read that starts no sooner than the last. Gives it if it [has gaps](Read::has_gaps).
    #[inline(always)]
    pub fn add(&mut self, read: Kept) -> Result<Option<&Read>> {
        let Kept { span, label, stands_for, could_stand_for, is_cut, body: bytes } = read;
        let body = Body::parse(bytes)?;
        let lists = [body.gaps.0, body.mismatches.as_bytes(), body.poor_matches.bytes];
        let mut parts = [self.bytes.len() as u32; 4];
        for (index, list) in lists.into_iter().enumerate() {
            parts[index + 1] = parts[index] + list.len() as u32;
        }
        // The lists end the body.
        self.bytes.extend_from_slice(&bytes[bytes.len() - (parts[3] - parts[0]) as usize..]);
        let clips = if lists[0].is_empty() { [0; 2] } else { clips(body.gaps, span.len() as u16)? };
        let right = span.len() as i32 + i32::from(clips[1]);
        self.reach = [self.reach[0].max(clips[0].into()), self.reach[1].max(right)];
        self.reads.push(Read {
            span,
            clips,
            mapping_quality: label.mapping_quality.max(2),
            sure: label.is_sure(),
            mate: label.mate,
            is_cut,
            stands_for,
            could_stand_for,
            quality: body.quality,
            correction: 0,
            probe: body.probe,
            fragment: label.fragment,
            poor_quality: body.poor_matches.quality,
            turn: body.turn,
            parts,
        });
        Ok(self.reads.last().filter(|_| !lists[0].is_empty()))
    }

    /// Fetches the reference, whose position 0 is `origin` of the genome, counts the depth, and judges the strays.
    pub fn settle(&mut self, genome: &Genome, origin: u64) {
        let (Some(first), Some(last)) = (self.reads.first(), self.reads.last()) else { return };
        let start = first.span.start - Reference::MARGIN;
        self.reference.load(
            genome,
            origin,
            start..last.span.start + self.reach[1] + Reference::MARGIN,
        );
        self.count_depths();
        self.judge_strays();
    }

    fn count_depths(&mut self) {
        let start = self.reference.span().start;
        self.depths.clear();
        self.depths.resize(self.reference.span().len(), 0);
        for Read { span, .. } in &self.reads {
            self.depths[(span.start - start) as usize] += 1;
            self.depths[(span.end - start) as usize] -= 1;
        }
        accumulate(&mut self.depths);
    }

    /// Takes no matching base to be better than `quality`.
    pub fn limit_quality(&mut self, quality: u8) {
        self.reads.iter_mut().for_each(|read| read.quality = read.quality.min(quality));
    }

    pub fn clear(&mut self) {
        self.reads.clear();
        (self.usual_strays, self.widest) = Default::default();
        self.drop_before(i32::MAX);
    }

    /// Forgets the reads that end before `position`.
    pub fn drop_before(&mut self, position: i32) {
        let mut end = 0;
        self.reads.retain_mut(|read| {
            let stays = read.extent().end >= position;
            if stays {
                let [first, .., last] = read.parts;
                self.bytes.copy_within(first as usize..last as usize, end as usize);
                read.parts = read.parts.map(|part| part - first + end);
                end = read.parts[3];
            }
            stays
        });
        self.bytes.truncate(end as usize);
        self.corrections.clear();
        if self.reads.is_empty() {
            self.reach = [0; 2];
        }
    }

    /// The memory that its reads take.
    #[inline]
    pub fn bytes(&self) -> usize {
        size_of_val(&self.reads[..]) + self.bytes.len()
    }

    #[inline]
    pub fn depth(&self, position: i32) -> u32 {
        let index = position.wrapping_sub(self.reference.span().start) as usize;
        self.depths.get(index).map_or(0, |&depth| depth.max(0) as u32)
    }

    /// The reads whose [extent](Read::extent) meets `span`, with their indexes.
    pub fn over(&self, span: Range<i32>) -> impl Iterator<Item = (usize, &Read)> {
        let first =
            self.reads.partition_point(|read| read.span.start + self.reach[1] <= span.start);
        let end = span.end + self.reach[0];
        let near = (first..).zip(&self.reads[first..]).take_while(move |it| it.1.span.start < end);
        near.filter(move |(_, read)| {
            read.extent().start < span.end && span.start < read.extent().end
        })
    }

    /// A read's gaps without its clips, each with its position.
    #[inline]
    pub fn gaps(&self, read: &Read) -> impl Iterator<Item = (i32, Gap<'_>)> + use<'_> {
        let Range { start, end } = read.span;
        let placed = Gaps(self.part(read, 0)).map(move |gap| (start + i32::from(gap.offset), gap));
        placed.filter(move |&(position, _)| start < position && position < end)
    }

    /// The bases that were clipped from one side of a read, from the aligned ones outwards.
    pub fn clip(&self, read: &Read, side: Side) -> impl Iterator<Item = Call> {
        let offset = read.edge(side) - read.span.start;
        let clip = Gaps(self.part(read, 0)).find(|gap| i32::from(gap.offset) == offset);
        let calls = clip.map_or(&[][..], |gap| gap.inserted);
        (0..calls.len()).map(move |step| match side {
            Side::Left => Call(calls[calls.len() - 1 - step]),
            Side::Right => Call(calls[step]),
        })
    }

    /// Whether a read is surely placed, and enough of the first bases of a clip are good for it to
    /// tell of a variant.
    #[inline(always)]
    pub fn has_telling_clip(&self, read: &Read, side: Side) -> bool {
        read.sure && self.has_good_clip(read, side)
    }

    /// The same, however the read is placed.
    #[inline(always)]
    fn has_good_clip(&self, read: &Read, side: Side) -> bool {
        const GOOD_BASES: usize = 6;
        let good = || self.clip(read, side).take(2 * GOOD_BASES).filter(|it| it.quality() >= 15);
        usize::from(read.clips[side as usize]) >= GOOD_BASES
            && good().count() >= GOOD_BASES
            && !self.runs_round_circle(read, side)
    }

    /// Whether a read is clipped only because it crosses a circle's origin, and fits what lies beyond.
    fn runs_round_circle(&self, read: &Read, side: Side) -> bool {
        /// A gap that lies further on has no bearing on this side.
        const NEAR: i32 = 24;
        let edge = read.edge(side);
        let faced = (0..NEAR).map(|step| match side {
            Side::Left => self.reference.at(edge - 1 - step),
            Side::Right => self.reference.at(edge + step),
        });
        let wrong = self.clip(read, side).zip(faced).filter(|(call, base)| call.base() != *base);
        self.reference.circle_ends().is_some_and(|ends| edge == ends[side as usize])
            && 4 * wrong.count() as i32 <= NEAR.min(read.clips[side as usize].into())
    }

    /// A bound on the number of a read's mismatches, which costs nothing to get.
    #[inline]
    pub fn most_mismatches(&self, read: &Read) -> usize {
        (read.parts[2] - read.parts[1]) as usize / 2
    }

    #[inline]
    pub fn mismatches(&self, read: &Read) -> impl Iterator<Item = (i32, Call)> + use<'_> {
        read.place(Marks::new(self.part(read, 1)))
    }

    /// A read's base at `position` unless that is the reference's, and its reported quality. Nothing
    /// if it has no base there.
    #[inline]
    pub fn base_at(&self, read: &Read, position: i32) -> Option<(Option<u8>, u8)> {
        let deletes =
            |(start, gap): (i32, Gap)| (start..start + i32::from(gap.deleted)).contains(&position);
        if !read.span.contains(&position) || read.has_gaps() && self.gaps(read).any(deletes) {
            return None;
        }
        Some(match self.mismatches(read).find(|it| it.0 == position) {
            Some((_, call)) => (Some(call.base()), call.quality()),
            None => {
                let poor = self.poor_matches(read).find(|it| it.0 == position);
                (None, poor.map_or(read.quality, |(_, quality)| quality))
            }
        })
    }

    /// The positions and the qualities of a read's poor matches.
    #[inline]
    pub fn poor_matches(&self, read: &Read) -> impl Iterator<Item = (i32, u8)> + use<'_> {
        read.place(PoorMatches::new(self.part(read, 2), read.poor_quality))
    }

    #[inline]
    fn part(&self, read: &Read, part: usize) -> &[u8] {
        &self.bytes[read.parts[part] as usize..read.parts[part + 1] as usize]
    }
}

impl Read {
    /// Clips count too.
    #[inline]
    pub fn has_gaps(&self) -> bool {
        self.parts[0] < self.parts[1]
    }

    /// Whether its mate faces it from too far for a library, but no further than over an intron.
    #[inline]
    pub fn leaps(&self) -> bool {
        self.fragment & LEAP_BIT != 0
    }

    /// Its span with its clips laid along the reference.
    #[inline]
    pub fn extent(&self) -> Range<i32> {
        self.span.start - i32::from(self.clips[0])..self.span.end + i32::from(self.clips[1])
    }

    /// For each side on which it is clipped within `window`, the bases by which that clip leaves it.
    pub fn clips_outside(&self, window: &Range<i32>) -> [i32; 2] {
        let Range { start, end } = self.extent();
        [(self.span.start, window.start - start), (self.span.end, end - window.end)]
            .map(|(edge, bases)| if window.contains(&edge) { bases.max(0) } else { 0 })
    }

    /// Where its aligned bases end on one side.
    pub fn edge(&self, side: Side) -> i32 {
        [self.span.start, self.span.end][side as usize]
    }

    /// About how long each of its mates is, if they were merged.
    ///
    /// The strand turns at one end of the overlap, and mates are nearly always equally long.
    pub fn mate_length(&self) -> Option<usize> {
        let turn = i32::from(self.turn);
        (self.mate == Mate::Merged).then(|| turn.max(self.span.len() as i32 - turn) as usize)
    }

    /// Whether its base at `position` counts as read backwards.
    #[inline]
    pub fn is_reverse_at(&self, position: i32) -> bool {
        position - self.span.start >= self.turn.into()
    }

    /// Turns the offsets of some marks into positions.
    #[inline]
    fn place<T, I>(&self, marks: I) -> impl Iterator<Item = (i32, T)> + use<T, I>
    where
        I: Iterator<Item = (u16, T)>,
    {
        let Range { start, end } = self.span;
        let placed = marks.map(move |(offset, mark)| (start + i32::from(offset), mark));
        placed.take_while(move |&(position, _)| position < end)
    }
}

/// The bases that are clipped from each side of a read of this `length`. It checks all its gaps.
fn clips(gaps: Gaps, length: u16) -> Result<[u8; 2]> {
    let (mut clips, mut passed) = ([0; 2], 0);
    for gap in gaps {
        let end = u32::from(gap.offset) + u32::from(gap.deleted);
        ensure!(passed <= gap.offset.into() && end <= length.into(), "a read's gaps are damaged");
        passed = end;
        if gap.offset == 0 || gap.offset == length {
            clips[usize::from(gap.offset > 0)] = gap.inserted.len().min(255) as u8;
        }
    }
    Ok(clips)
}
