//! Decodes stretches of a file before the text that precedes them is known.

use std::ops::Range;

use anyhow::{Result, ensure};
use memchr::memchr_iter;

use super::{Skim, span, text::Kept};
use crate::{
    Format,
    blind::{self, Guess, HEADER_BYTES, Inflater, Outline},
    bookmark::{Block, State},
    decoder::{Decoder, LEAST_ROOM},
    input::Input,
};

/// A stretch is of no use if the slice starts or ends within it, so there are shorter ones near the
/// ends. They are cut this far from each.
const CUTS: [u64; 3] = [16 << 20, 2 << 20, 256 << 10];

/// Fewer bytes than this take the walk no longer than a leap would.
const LEAST_EXTENSION: u64 = 64 << 10;

/// Compressors write shorter blocks than this. Where they do not, scouting gives up.
const LONGEST_BLOCK: u64 = 1 << 20;

/// How many guesses may turn out wrong before scouting gives up. Few do, unless the file is damaged.
const WRONG_GUESSES: u32 = 8;

/// Whole blocks that have been decoded.
pub struct Stretch {
    /// They all start before this file offset.
    pub limit: u64,
    pub kept: Option<Kept>,
    kind: Kind,
}

enum Kind {
    /// They go back to the start of a gzip member, or are plain, so that their text is known. Text
    /// offsets count from `first`.
    Known {
        first: State,
        leap: Leap,
    },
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
enum Start {
    Known(Block),
    /// At this bit of the file.
    Blind(u64),
    /// At a bit that has to be found, this one or later.
    Unknown(u64),
}

impl Stretch {
    /// Gives nothing unless it truly starts with `block`.
    pub fn leap(&self, block: &Block) -> Option<Leap> {
        match &self.kind {
            Kind::Known { first, leap } => {
                let is_between = |state| matches!(state, &State::BetweenMembers { .. });
                let mut leap = leap.clone();
                leap.next.text_offset += block.text_offset;
                (*first == block.state || is_between(first) && is_between(&block.state))
                    .then_some(leap)
            }
            Kind::Blind(outline) => {
                let (next, newlines) = outline.resolve(block)?;
                let has_text = next.text_offset > block.text_offset;
                let last_byte = next.state.window().last().copied().filter(|_| has_text);
                Some(Leap { next, newlines, last_byte })
            }
        }
    }
}

impl Skim<'_> {
    /// Decodes the blocks that start in these bytes, other than those that it has looked at before.
    /// It is worth doing only for bytes that very likely belong to the slice.
    ///
    /// Inflating blind is twice the work of walking. So it stops at the next block once `can_walk`
    /// says that the slice's start is known, and nothing more may be scouted after that.
    pub fn scout(&mut self, bytes: Range<u64>, can_walk: &mut dyn FnMut() -> bool) -> Result<()> {
        let bytes = bytes.start..bytes.end.min(self.size);
        if bytes.is_empty() || self.most_stretches == 0 {
            return Ok(());
        }
        let format = match self.format {
            Some(format) => format,
            None => {
                let mut head = [0; 4];
                let known = self.file.read_at(&mut head, 0)?;
                *self.format.insert(Format::of(&head[..known]))
            }
        };
        let new = match &self.scouted {
            _ if format == Format::Zstd => Vec::new(),
            None => vec![bytes],
            Some(done) => {
                let sides = [bytes.start..done.start, done.end..bytes.end];
                let sides = sides.map(|side| side.start.max(bytes.start)..side.end.min(bytes.end));
                sides.into_iter().filter(|side| side.start + LEAST_EXTENSION <= side.end).collect()
            }
        };
        for bytes in new {
            self.scout_new(bytes.clone(), format, can_walk)?;
            self.scouted = Some(span(self.scouted.take(), bytes));
        }
        Ok(())
    }

    fn scout_new(
        &mut self,
        bytes: Range<u64>,
        format: Format,
        can_walk: &mut dyn FnMut() -> bool,
    ) -> Result<()> {
        let spare = self.most_stretches.saturating_sub(self.stretches.len());
        let cuts = CUTS.into_iter().filter(|cut| 4 * cut < bytes.end - bytes.start).take(spare / 4);
        let mut limits: Vec<_> =
            cuts.flat_map(|cut| [bytes.start + cut, bytes.end - cut]).collect();
        limits.push(bytes.end);
        limits.sort_unstable();

        let mut input = Input::new(self.file.clone(), self.size, bytes.start);
        let mut start = match format {
            Format::Plain => Start::known(bytes.start, State::Plain),
            _ => Start::Unknown((8 * bytes.start).saturating_sub(7)),
        };
        let mut wrong_guesses = 0;
        for limit in limits {
            input.expected_end = limit;
            while start.file_offset() < limit
                && self.stretches.len() < self.most_stretches
                && wrong_guesses < WRONG_GUESSES
                && !can_walk()
            {
                let (after, mark) = (Start::Unknown(start.bit() + 1), self.text.mark());
                let next = match start {
                    Start::Known(first) => self.decode_known(first, limit),
                    Start::Blind(bit) => self.inflate_blind(&mut input, bit, limit, can_walk),
                    Start::Unknown(bit) => search(&mut input, bit, bytes.end),
                };
                (self.check_wanted)()?;
                start = next.unwrap_or_else(|_| {
                    self.text.forget_since(mark);
                    wrong_guesses += if format == Format::Gzip { 1 } else { WRONG_GUESSES };
                    after
                });
            }
        }
        Ok(())
    }

    fn decode_known(&mut self, first: Block, limit: u64) -> Result<Start> {
        let (offset, state) = (first.file_offset, first.state.clone());
        let mut decoder = Decoder::new(self.file.clone(), self.size, first)?;
        decoder.input.expected_end = limit;
        let (mut buffer, mut kept) = (vec![0; 2 * LEAST_ROOM], Some(self.text.mark()));
        let (mut newlines, mut last_byte) = (0, None);
        let next = loop {
            self.check_progress(decoder.input.offset(), limit)?;
            if decoder.input.offset() >= limit
                && let Some(next) = decoder.block_here()
            {
                break next;
            }
            let Some(bytes) = decoder.decode_some(&mut buffer)? else {
                break decoder.block.clone();
            };
            let text = &buffer[..bytes];
            newlines += memchr_iter(b'\n', text).count() as u64;
            last_byte = text.last().copied().or(last_byte);
            kept = kept.and_then(|mark| self.text.keep_since(mark, text));
        };
        let start = Start::known(next.file_offset, next.state.clone());
        let kind = Kind::Known { first: state, leap: Leap { next, newlines, last_byte } };
        let kept = kept.map(|mark| Kept::Text(mark..self.text.mark()));
        self.stretches.insert(offset, Stretch { limit, kept, kind });
        Ok(start)
    }

    fn inflate_blind(
        &mut self,
        input: &mut Input,
        bit: u64,
        limit: u64,
        can_walk: &mut dyn FnMut() -> bool,
    ) -> Result<Start> {
        let mut kept = Some(self.text.mark());
        let is_end = |offset| offset >= limit || can_walk();
        let outline = Inflater::new(input, bit).run(is_end, |tokens, offset| {
            kept = kept.and_then(|mark| self.text.keep_since(mark, tokens));
            self.check_progress(offset, limit)
        })?;
        let end = outline.end();
        if end > bit {
            let kept = kept.map(|mark| Kept::Tokens(mark..self.text.mark()));
            let stretch = Stretch { limit, kept, kind: Kind::Blind(outline) };
            self.stretches.insert(bit.div_ceil(8), stretch);
        }
        // Short of the limit, it has been stopped or has met a member's last block, which is left to the walk.
        Ok(if end.div_ceil(8) < limit { Start::Unknown(end + 1) } else { Start::Blind(end) })
    }

    fn check_progress(&self, offset: u64, limit: u64) -> Result<()> {
        ensure!(offset < limit.saturating_add(LONGEST_BLOCK), "a block is too long");
        (self.check_wanted)()
    }
}

/// The first guess from `bit` on. If there is none soon, it gives the file offset `end`.
fn search(input: &mut Input, bit: u64, end: u64) -> Result<Start> {
    const STEP_BYTES: usize = 16 << 10;
    input.seek(bit / 8);
    while input.offset() < end.min(bit / 8 + LONGEST_BLOCK) {
        let first_bit = 8 * input.offset();
        let bytes = input.peek(STEP_BYTES + HEADER_BYTES)?;
        let step = bytes.len().min(STEP_BYTES);
        match blind::find(bytes, bit.saturating_sub(first_bit) as usize, step) {
            Some((Guess::Block, at)) => return Ok(Start::Blind(first_bit + at as u64)),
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
            Self::Blind(bit) | Self::Unknown(bit) => *bit,
        }
    }

    /// As a [`Block`] has it: that of its first whole byte.
    fn file_offset(&self) -> u64 {
        self.bit().div_ceil(8)
    }
}
