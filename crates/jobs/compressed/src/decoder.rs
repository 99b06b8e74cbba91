//! Turns a file's bytes into text, a piece of one block at a time.

use anyhow::{Context, Result, ensure};
use libdeflater::Decompressor;
use zstd::stream::raw::{self, Operation};

use crate::{
    Bookmark, Format,
    bookmark::{Block, State},
    frame::{HEADER_BYTES, Window},
    gzip::{self, Member},
    input::{File, Input},
};

/// Holds the text of any BGZF block.
const BUFFER_BYTES: usize = 64 << 10;

pub struct Decoder {
    pub input: Input,
    /// The block that the latest text came from.
    pub block: Block,
    /// How much text lies before the next that is decoded.
    pub text_offset: u64,
    /// Whether it has met the end of a BGZF file that has no end-of-file block.
    pub lacks_end: bool,
    pub window: Window,
    stage: Stage,
    member: Member,
    bgzf: Decompressor,
    /// The latest text is so many bytes of the buffer, or else the member's.
    buffered: Option<usize>,
    buffer: Box<[u8]>,
}

enum Stage {
    Plain,
    /// BGZF is known to be whole only after an empty member.
    BetweenMembers {
        may_end: bool,
    },
    InMember,
    BetweenFrames,
    InFrame(raw::Decoder<'static>),
}

impl Decoder {
    /// It must be [restarted](Self::restart) before it is used.
    pub fn new(file: File, size: u64) -> Self {
        Self {
            input: Input::new(file, size),
            block: Block::default(),
            text_offset: 0,
            lacks_end: false,
            window: Window::default(),
            stage: Stage::Plain,
            member: Member::new(),
            bgzf: Decompressor::new(),
            buffered: Some(0),
            buffer: vec![0; BUFFER_BYTES].into(),
        }
    }

    /// Goes on from this block of the file.
    pub fn restart(&mut self, mut block: Block) -> Result<()> {
        self.input.seek(block.file_offset, block.state.spare_bits());
        if block.state == State::Start {
            block.state = match Format::of(self.input.peek(4)?) {
                Format::Plain => State::Plain,
                Format::Gzip => State::BetweenMembers { may_end: true },
                Format::Zstd => State::BetweenFrames,
            };
        }
        self.stage = match block.state {
            State::Start | State::Plain => Stage::Plain,
            State::BetweenFrames => Stage::BetweenFrames,
            State::BetweenMembers { may_end } => Stage::BetweenMembers { may_end },
            State::InMember { ref window, sums, .. } => {
                self.member.resume(window, sums);
                Stage::InMember
            }
        };
        (self.text_offset, self.block) = (block.text_offset, block);
        Ok(())
    }

    pub fn format(&self) -> Format {
        match self.stage {
            Stage::Plain => Format::Plain,
            Stage::BetweenMembers { .. } | Stage::InMember => Format::Gzip,
            Stage::BetweenFrames | Stage::InFrame(_) => Format::Zstd,
        }
    }

    /// That of the gzip member's text so far, if it is within one.
    pub fn checksum_of_member(&self) -> Option<u32> {
        matches!(self.stage, Stage::InMember).then(|| self.member.checksum())
    }

    /// What was decoded last.
    pub fn text(&self) -> &[u8] {
        self.buffered.map_or(self.member.text(), |bytes| &self.buffer[..bytes])
    }

    /// Decodes some more [`text`](Self::text), unless it is at the end. It stops wherever a block starts, so
    /// there may be none.
    pub fn decode(&mut self) -> Result<bool> {
        if let Some(block) = self.block_here() {
            self.block = block;
        }
        self.buffered = Some(0);
        let goes_on = self.step()?;
        self.text_offset += self.text().len() as u64;
        Ok(goes_on)
    }

    /// The place at `text_offset`, which lies in the current block.
    pub fn bookmark(&self, text_offset: u64) -> Bookmark {
        let mut block = self.block.clone();
        if self.format() == Format::Plain {
            (block.file_offset, block.text_offset) = (text_offset, text_offset);
        }
        Bookmark::new(block, text_offset)
    }

    /// The block that starts here, if one does.
    pub fn block_here(&self) -> Option<Block> {
        let (file_offset, text_offset) = (self.input.offset(), self.text_offset);
        Some(Block { file_offset, text_offset, state: self.state()? })
    }

    /// What it takes to go on from here, if a block starts here.
    fn state(&self) -> Option<State> {
        match self.stage {
            Stage::Plain => Some(State::Plain),
            Stage::BetweenMembers { may_end } => Some(State::BetweenMembers { may_end }),
            Stage::InMember => self.member.state(&self.input),
            Stage::BetweenFrames => Some(State::BetweenFrames),
            Stage::InFrame(_) => None,
        }
    }

    /// Makes some progress, unless it is at the end.
    fn step(&mut self) -> Result<bool> {
        let (at_end, out) = (self.input.peek_bits(1)?.0.is_empty(), &mut self.buffer[..]);
        let bytes = match &mut self.stage {
            Stage::Plain | Stage::BetweenFrames if at_end => return Ok(false),
            Stage::BetweenMembers { may_end } if at_end => {
                self.lacks_end = !*may_end;
                return Ok(false);
            }
            Stage::Plain => {
                // Every byte starts a block, so it can stop just where it is expected to.
                let ahead = self.input.expected_end.checked_sub(self.input.offset());
                let ahead = ahead.filter(|&ahead| ahead > 0).unwrap_or(u64::MAX);
                let text = self.input.peek(1)?;
                let bytes = (text.len().min(out.len()) as u64).min(ahead) as usize;
                out[..bytes].copy_from_slice(&text[..bytes]);
                self.input.consume(bytes);
                bytes
            }
            // Tapes and some writers pad a file with zeros, which gzip passes over too.
            Stage::BetweenMembers { may_end: true } if self.input.peek(1)?[0] == 0 => {
                let zeros = self.input.peek(1)?.iter().take_while(|&&byte| byte == 0).count();
                self.input.consume(zeros);
                0
            }
            Stage::BetweenMembers { may_end } => {
                let block = gzip::inflate_bgzf(&mut self.input, &mut self.bgzf, out)?;
                match block {
                    Some(bytes) => *may_end = bytes == 0,
                    None => {
                        self.stage = self.member.start(&mut self.input).map(|()| Stage::InMember)?
                    }
                }
                block.unwrap_or(0)
            }
            Stage::InMember => {
                self.member.inflate(&mut self.input)?;
                if self.member.has_ended() {
                    self.stage = Stage::BetweenMembers { may_end: true };
                }
                self.buffered = None;
                return Ok(true);
            }
            Stage::BetweenFrames => {
                self.window.begin_frame(self.input.peek(HEADER_BYTES)?);
                self.stage = Stage::InFrame(raw::Decoder::new()?);
                0
            }
            Stage::InFrame(frame) => {
                self.window.cover(self.text_offset - self.block.text_offset)?;
                let status = frame.run_on_buffers(self.input.peek(1)?, out);
                let status = status.context("the zstd data is corrupt or cannot be decoded")?;
                self.input.consume(status.bytes_read);
                if status.remaining == 0 {
                    self.stage = Stage::BetweenFrames;
                } else {
                    let stuck = at_end && status.bytes_written == 0;
                    ensure!(!stuck, "it is truncated: the zstd data ends too soon");
                }
                status.bytes_written
            }
        };
        self.buffered = Some(bytes);
        Ok(true)
    }
}
