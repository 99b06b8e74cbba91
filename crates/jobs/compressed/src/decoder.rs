//! Turns a file's bytes into text, a piece of one block at a time.

use anyhow::{Context, Result, ensure};
use libdeflater::Decompressor;
use zstd::stream::raw::{self, Operation};

use crate::{
    Format,
    bookmark::{Block, State},
    gzip::{self, Member},
    input::{File, Input},
};

/// The room that [`Decoder::decode`] needs: the text of one BGZF block.
pub const LEAST_ROOM: usize = 64 << 10;

pub struct Decoder {
    pub input: Input,
    /// The block that the latest text came from.
    pub block: Block,
    /// How much text lies before the next that is decoded.
    pub text_offset: u64,
    /// Whether it has met the end of a BGZF file that has no end-of-file block.
    pub lacks_end: bool,
    stage: Stage,
    bgzf: Decompressor,
}

enum Stage {
    Plain,
    /// BGZF is known to be whole only after an empty member.
    BetweenMembers {
        may_end: bool,
    },
    InMember(Member),
    BetweenFrames,
    InFrame(raw::Decoder<'static>),
}

impl Stage {
    fn at(block: &Block) -> Result<Self> {
        Ok(match block.state {
            State::Start | State::Plain => Self::Plain,
            State::BetweenFrames => Self::BetweenFrames,
            State::BetweenMembers { may_end } => Self::BetweenMembers { may_end },
            State::InMember { spare_bits, ref window, sums } => {
                Self::InMember(Member::resume(spare_bits, window, sums)?)
            }
        })
    }
}

impl Decoder {
    pub fn new(file: File, size: u64, mut block: Block) -> Result<Self> {
        let mut input = Input::new(file, size, block.file_offset);
        if block.state == State::Start {
            block.state = match Format::of(input.peek(4)?) {
                Format::Plain => State::Plain,
                Format::Gzip => State::BetweenMembers { may_end: true },
                Format::Zstd => State::BetweenFrames,
            };
        }
        let stage = Stage::at(&block)?;
        Ok(Self {
            input,
            text_offset: block.text_offset,
            block,
            lacks_end: false,
            stage,
            bgzf: Decompressor::new(),
        })
    }

    /// Goes on from another block of the file.
    pub fn restart(&mut self, block: Block) -> Result<()> {
        self.input.seek(block.file_offset);
        (self.stage, self.text_offset) = (Stage::at(&block)?, block.text_offset);
        self.block = block;
        Ok(())
    }

    pub fn format(&self) -> Format {
        match self.stage {
            Stage::Plain => Format::Plain,
            Stage::BetweenMembers { .. } | Stage::InMember(_) => Format::Gzip,
            Stage::BetweenFrames | Stage::InFrame(_) => Format::Zstd,
        }
    }

    /// Puts text of one block into `out`, and says how much: 0 only at the end.
    pub fn decode(&mut self, out: &mut [u8]) -> Result<usize> {
        loop {
            match self.decode_some(out)? {
                Some(0) => {}
                bytes => return Ok(bytes.unwrap_or(0)),
            }
        }
    }

    /// The same, but it stops wherever a block starts, so it may give no text. Gives nothing at the
    /// end.
    pub fn decode_some(&mut self, out: &mut [u8]) -> Result<Option<usize>> {
        if let Some(block) = self.block_here() {
            self.block = block;
        }
        Ok(self.step(out)?.inspect(|&bytes| self.text_offset += bytes as u64))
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
            Stage::InMember(ref member) => member.state(),
            Stage::BetweenFrames => Some(State::BetweenFrames),
            Stage::InFrame(_) => None,
        }
    }

    /// Makes some progress, and says how much text that gave. Gives nothing at the end.
    fn step(&mut self, out: &mut [u8]) -> Result<Option<usize>> {
        let at_end = self.input.peek(1)?.is_empty();
        let bytes = match &mut self.stage {
            Stage::Plain | Stage::BetweenFrames if at_end => return Ok(None),
            Stage::BetweenMembers { may_end } if at_end => {
                self.lacks_end = !*may_end;
                return Ok(None);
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
                    None => self.stage = Stage::InMember(Member::start(&mut self.input)?),
                }
                block.unwrap_or(0)
            }
            Stage::InMember(member) => {
                let bytes = member.inflate(&mut self.input, out)?;
                if member.has_ended() {
                    self.stage = Stage::BetweenMembers { may_end: true };
                }
                bytes
            }
            Stage::BetweenFrames => {
                self.stage = Stage::InFrame(raw::Decoder::new()?);
                0
            }
            Stage::InFrame(frame) => {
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
        Ok(Some(bytes))
    }
}
