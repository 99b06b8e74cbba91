//! Decodes stretches of a file before the text that precedes them is known.

use std::{cell::Cell, ops::Range};

use anyhow::{Result, ensure};
use memchr::memchr_iter;

use super::{Skim, Text};
use crate::{
    blind::{self, Guess, Indexed, Legend, Outline, Place},
    bookmark::{Block, State},
    inflater::header::HEADER_BYTES,
    input::Input,
};

/// A stretch is of no use if the slice starts or ends within it, so there are shorter ones near the
/// ends. They are cut this far from each.
const CUTS: [u64; 2] = [2 << 20, 256 << 10];

/// Fewer bytes than this take the walk no longer than a leap would.
const LEAST_EXTENSION: u64 = 64 << 10;

/// Placeholders usually [suffice](blind::settle) after a tenth of this. They never do if the same few
/// reads come again and again.
const LONGEST_INDEXED: u64 = 4 << 20;

/// A stretch ends when there is less room than this for its text, so that what it has can be kept.
const BLOCK_TEXT_BYTES: usize = 1 << 20;

/// So much is tallied between two looks at whether that is still worth while.
const TALLY_BYTES: usize = 256 << 10;

/// Compressors write shorter blocks than this. Where they do not, scouting gives up.
const LONGEST_BLOCK: u64 = 1 << 20;

/// How many guesses may turn out wrong before scouting gives up. Few do, unless the file is damaged.
const WRONG_GUESSES: u32 = 8;

/// Whole blocks that have been decoded.
pub struct Stretch {
    /// They all start before this file offset.
    pub limit: u64,
    /// Where their text is stored, if there was room.
    pub kept: Option<Range<usize>>,
    kind: Kind,
}

enum Kind {
    /// They go back to the start of a gzip member, or are plain, so that their text is known. Text
    /// offsets count from `first`.
    Known {
        first: State,
        leap: Leap,
    },
    Indexed(Indexed),
    Blind(Outline),
}

/// What a stretch comes to.
#[derive(Clone)]
pub struct Leap {
    /// The block after it.
    pub next: Block,
    pub newlines: u64,
    pub last_byte: Option<u8>,
}

/// Where a stretch may start.
pub enum Start {
    Known(Block),
    Blind(Place),
    /// At this bit of the file, where a block seems to start.
    Guessed(u64),
    /// At a bit that has to be found, this one or later.
    Unknown(u64),
}

impl Stretch {
    /// Gives nothing unless it truly starts with `block`. There is a legend if it has placeholders.
    pub fn leap(&mut self, block: &Block, text: &mut Text) -> Option<(Leap, Option<Legend>)> {
        let (mut leap, legend) = match &self.kind {
            Kind::Known { first, leap } => {
                let is_between = |state| matches!(state, &State::BetweenMembers { .. });
                let fits = *first == block.state || is_between(first) && is_between(&block.state);
                fits.then(|| (leap.clone(), None))?
            }
            Kind::Indexed(indexed) => {
                let kept = self.kept.as_mut()?;
                let next = indexed.spell(block, text.stored_mut(kept.clone()))?;
                kept.end = kept.start + next.text_offset as usize;
                let newlines = memchr_iter(b'\n', text.stored(kept.clone())).count() as u64;
                let leap = Leap::in_member(next, newlines);
                self.kind = Kind::Known { first: block.state.clone(), leap: leap.clone() };
                (leap, None)
            }
            Kind::Blind(outline) => {
                let (legend, rest) = (outline.legend(block)?, untallied(outline, &self.kept, text));
                let (next, newlines) = outline.resolve(block, &legend, rest)?;
                (Leap::in_member(next, newlines), Some(legend))
            }
        };
        leap.next.text_offset += block.text_offset;
        Some((leap, legend))
    }
}

impl Leap {
    fn in_member(next: Block, newlines: u64) -> Self {
        let last_byte = next.state.window().last().copied().filter(|_| next.text_offset > 0);
        Self { next, newlines, last_byte }
    }
}

/// Text that is not kept has all been tallied.
fn untallied<'t>(outline: &Outline, kept: &Option<Range<usize>>, text: &'t Text) -> &'t [u8] {
    kept.clone().map_or(&[], |kept| &text.stored(kept)[outline.tally.bytes as usize..])
}

impl Skim<'_> {
    /// Decodes the blocks that start in these bytes, other than those that it has looked at before.
    /// It is worth doing only for bytes that very likely belong to the slice.
    ///
    /// Inflating blind is more work than walking. So it stops at the next block once `can_walk`
    /// says that the slice's start is known, and nothing more may be scouted after that.
    pub fn scout(&mut self, bytes: Range<u64>, can_walk: &mut dyn FnMut() -> bool) -> Result<()> {
        let bytes = bytes.start..bytes.end.min(self.size);
        if bytes.is_empty() || self.most_stretches == 0 {
            return Ok(());
        }
        // Its own bytes tell the format well enough, which spares a request for the file's first.
        self.decoder.input.expected_end = bytes.end;
        self.decoder.input.seek(bytes.start, (0, 0));
        let first = match self.decoder.input.peek(4 << 10)?.contains(&0) {
            true => Start::Unknown((8 * bytes.start).saturating_sub(7)),
            false => Start::known(bytes.start, State::Plain),
        };
        let Some(mut done) = self.scouted.clone().filter(|done| bytes.start <= done.end) else {
            self.frontier = Some(self.scout_new(first, bytes.clone(), can_walk)?);
            self.scouted = Some(bytes);
            return Ok(());
        };
        let first_stretch = self.stretches.range(done.start..).next();
        let before = bytes.start..first_stretch.map_or(done.start, |(&at, _)| at).min(bytes.end);
        if bytes.start + LEAST_EXTENSION <= done.start.min(before.end) {
            self.scout_new(first, before, can_walk)?;
            done.start = bytes.start;
        }
        if let Some(next) = self.frontier.take_if(|_| done.end + LEAST_EXTENSION <= bytes.end) {
            self.frontier = Some(self.scout_new(next, done.end..bytes.end, can_walk)?);
            done.end = bytes.end;
        }
        self.scouted = Some(done);
        Ok(())
    }

    /// Shortens the walk, for as long as the slice's start is not known.
    ///
    /// A walk has to count the lines of what was inflated blind, and take its checksum. A tally does that
    /// beforehand, but is several times the work. So it is made only in time that would be spent waiting.
    pub fn tally(&mut self, can_walk: &mut dyn FnMut() -> bool) -> Result<()> {
        for Stretch { kept, kind, .. } in self.stretches.values_mut() {
            let Kind::Blind(outline) = kind else { continue };
            for symbols in untallied(outline, kept, &self.text).chunks(TALLY_BYTES) {
                if can_walk() {
                    return Ok(());
                }
                (self.check_wanted)()?;
                outline.tally.add(symbols);
            }
        }
        Ok(())
    }

    /// Scouts from `start` to the end of `bytes`, and says where to go on.
    fn scout_new(
        &mut self,
        mut start: Start,
        bytes: Range<u64>,
        can_walk: &mut dyn FnMut() -> bool,
    ) -> Result<Start> {
        let spare = self.most_stretches.saturating_sub(self.stretches.len());
        let cuts = CUTS.into_iter().filter(|cut| 4 * cut < bytes.end - bytes.start).take(spare / 4);
        let mut limits: Vec<_> =
            cuts.flat_map(|cut| [bytes.start + cut, bytes.end - cut]).collect();
        limits.push(bytes.end);
        limits.sort_unstable();

        let mut wrong_guesses = 0;
        for limit in limits {
            self.decoder.input.expected_end = limit;
            while start.file_offset() < limit
                && self.stretches.len() < self.most_stretches
                && wrong_guesses < WRONG_GUESSES
                && !can_walk()
            {
                let (after, mark) = (Start::Unknown(start.bit() + 1), self.text.mark());
                let next = match start {
                    Start::Known(first) => self.decode_known(first, limit),
                    Start::Blind(place) => self.inflate_blind(place, limit, can_walk),
                    Start::Guessed(bit) => self.settle(bit, bytes.end, can_walk),
                    Start::Unknown(bit) => search(&mut self.decoder.input, bit, bytes.end),
                };
                (self.check_wanted)()?;
                start = next.unwrap_or_else(|_| {
                    self.text.forget_since(mark);
                    wrong_guesses += 1;
                    after
                });
            }
        }
        Ok(start)
    }

    fn decode_known(&mut self, first: Block, limit: u64) -> Result<Start> {
        let (offset, state) = (first.file_offset, first.state.clone());
        self.decoder.restart(first)?;
        let (mut newlines, mut last_byte, mut kept) = (0, None, Some(self.text.mark()));
        let next = loop {
            check_progress(self.check_wanted, self.decoder.input.offset(), limit)?;
            if self.decoder.input.offset() >= limit
                && let Some(next) = self.decoder.block_here()
            {
                break next;
            }
            if !self.decoder.decode()? {
                break self.decoder.block.clone();
            }
            let text = self.decoder.text();
            newlines += memchr_iter(b'\n', text).count() as u64;
            last_byte = text.last().copied().or(last_byte);
            kept = kept.and_then(|mark| self.text.keep_since(mark, text));
        };
        let start = Start::known(next.file_offset, next.state.clone());
        let kind = Kind::Known { first: state, leap: Leap { next, newlines, last_byte } };
        let kept = kept.map(|mark| mark..self.text.mark());
        self.stretches.insert(offset, Stretch { limit, kept, kind });
        Ok(start)
    }

    /// Goes from the block at `bit` to where placeholders suffice.
    fn settle(&mut self, bit: u64, end: u64, can_walk: &mut dyn FnMut() -> bool) -> Result<Start> {
        let (limit, mut kept) = (end.min(bit / 8 + LONGEST_INDEXED), Some(self.text.mark()));
        let is_end = |offset| offset >= limit || can_walk();
        self.decoder.input.seek_bit(bit)?;
        let indexed = blind::settle(&mut self.decoder.input, is_end, |symbols, offset| {
            kept = kept.and_then(|mark| self.text.keep_since(mark, symbols));
            check_progress(self.check_wanted, offset, limit)
        })?;
        let next = match indexed.end.bit {
            _ if indexed.has_settled => Start::Blind(indexed.end.clone()),
            stop if stop.div_ceil(8) < limit => Start::Unknown(stop + 1),
            stop => Start::Guessed(stop),
        };
        if let Some(mark) = kept.filter(|_| indexed.end.bit > bit) {
            let (limit, kept) = (limit.min(next.file_offset() + 1), Some(mark..self.text.mark()));
            let stretch = Stretch { limit, kept, kind: Kind::Indexed(indexed) };
            self.stretches.insert(bit.div_ceil(8), stretch);
        }
        Ok(next)
    }

    fn inflate_blind(
        &mut self,
        start: Place,
        limit: u64,
        can_walk: &mut dyn FnMut() -> bool,
    ) -> Result<Start> {
        let (mut outline, is_filled) = (Outline::at(start.clone()), Cell::new(false));
        let mut kept = (self.text.room() >= BLOCK_TEXT_BYTES).then(|| self.text.mark());
        let is_end = |offset| offset >= limit || is_filled.get() || can_walk();
        outline.end =
            blind::inflate(&mut self.decoder.input, &start, is_end, |symbols, offset| {
                if let Some(mark) = kept.take_if(|_| symbols.len() > self.text.room()) {
                    outline.tally.add(self.text.stored(mark..self.text.mark()));
                    self.text.forget_since(mark);
                }
                match kept {
                    Some(mark) => kept = self.text.keep_since(mark, symbols),
                    None => outline.tally.add(symbols),
                }
                is_filled.set(kept.is_some() && self.text.room() < BLOCK_TEXT_BYTES);
                check_progress(self.check_wanted, offset, limit)
            })?;
        let (start, end) = (outline.start.bit, outline.end.clone());
        if end.bit > start {
            let kept = kept.map(|mark| mark..self.text.mark());
            let stretch = Stretch { limit, kept, kind: Kind::Blind(outline) };
            self.stretches.insert(start.div_ceil(8), stretch);
        }
        // Otherwise it has been stopped, or has met a member's last block, which is left to the walk.
        let goes_on = is_filled.get() || end.bit.div_ceil(8) >= limit;
        Ok(if goes_on { Start::Blind(end.renumbered()) } else { Start::Unknown(end.bit + 1) })
    }
}

fn check_progress(check_wanted: &dyn Fn() -> Result<()>, offset: u64, limit: u64) -> Result<()> {
    ensure!(offset < limit.saturating_add(LONGEST_BLOCK), "a block is too long");
    check_wanted()
}

/// The first guess from `bit` on. If there is none soon, it gives the file offset `end`.
fn search(input: &mut Input, bit: u64, end: u64) -> Result<Start> {
    const STEP_BYTES: usize = 16 << 10;
    input.seek_bit(bit / 8 * 8)?;
    while input.offset() < end.min(bit / 8 + LONGEST_BLOCK) {
        let first_bit = 8 * input.offset();
        let bytes = input.peek(STEP_BYTES + HEADER_BYTES)?;
        let step = bytes.len().min(STEP_BYTES);
        match blind::find(bytes, bit.saturating_sub(first_bit) as usize, step) {
            Some((Guess::Block, at)) => return Ok(Start::Guessed(first_bit + at as u64)),
            Some((Guess::Member, at)) => {
                let state = State::BetweenMembers { may_end: true };
                return Ok(Start::known((first_bit + at as u64) / 8, state));
            }
            None => input.consume(step),
        }
    }
    Ok(Start::Unknown(8 * end))
}

impl Start {
    fn known(file_offset: u64, state: State) -> Self {
        Self::Known(Block { file_offset, text_offset: 0, state })
    }

    fn bit(&self) -> u64 {
        match self {
            Self::Known(block) => 8 * block.file_offset,
            Self::Blind(Place { bit, .. }) | Self::Guessed(bit) | Self::Unknown(bit) => *bit,
        }
    }

    /// As a [`Block`] has it: that of its first whole byte.
    fn file_offset(&self) -> u64 {
        self.bit().div_ceil(8)
    }
}
