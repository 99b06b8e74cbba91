//! Inflates deflate blocks *blind*: before the window of text that precedes them is known.
//!
//! Each byte of the window gets a placeholder, which is copied about like any other symbol. What is
//! left is an [`Outline`], of a size that does not depend on the blocks'. Given the window, it yields
//! their lines, their checksum and the window after them in well under a millisecond.

mod bits;
mod block;
mod crc;
mod finder;
mod huffman;
mod tally;
mod window;

use anyhow::{Context, Result, ensure};

use self::{
    bits::Bits,
    block::{Codes, Header, Pause},
    crc::Polynomial,
    tally::{Tally, Total},
};
pub use self::{
    block::HEADER_BYTES,
    finder::{Guess, find},
    window::{Token, Window},
};
use crate::{
    bookmark::{Block, State},
    input::Input,
    zlib::WINDOW_BYTES,
};

/// The bytes, and then a placeholder for each byte of the window.
const SYMBOLS: usize = 256 + WINDOW_BYTES;

/// So many tokens are handed on at a time.
const BATCH_TOKENS: usize = 4096;

const INVALID: &str = "these are no deflate blocks";

/// What some whole blocks of one member come to.
pub struct Outline {
    /// The file's bits at which they start and end.
    bits: (u64, u64),
    /// The byte in which they end.
    last_byte: u8,
    text_bytes: u64,
    totals: Vec<Total>,
    /// The window after them.
    history: Vec<u16>,
}

/// Inflates blocks. It holds about 3 MB.
pub struct Inflater<'a> {
    input: &'a mut Input,
    /// How many bits of the input's next byte have been read.
    used_bits: usize,
    window: Window<u16>,
    tally: Tally,
    text_bytes: u64,
}

impl<'a> Inflater<'a> {
    /// Starts at this bit of the file.
    pub fn new(input: &'a mut Input, bit: u64) -> Self {
        input.seek(bit / 8);
        let window = Window::new(&(256..SYMBOLS as u16).collect::<Vec<_>>());
        Self { input, used_bits: bit as usize % 8, window, tally: Tally::new(), text_bytes: 0 }
    }

    /// Inflates up to the member's last block, or the first at whose file offset `is_end` is true.
    /// `keep` gets the tokens, and the file offset that has been reached.
    pub fn run(
        mut self,
        mut is_end: impl FnMut(u64) -> bool,
        mut keep: impl FnMut(&[u8], u64) -> Result<()>,
    ) -> Result<Outline> {
        let (start, mut tokens) = (self.bit(), [[0; 4]; BATCH_TOKENS]);
        let (end, last_byte) = loop {
            let here = (self.bit(), *self.input.peek(1)?.first().context(INVALID)?);
            if is_end(here.0.div_ceil(8)) {
                break here;
            }
            let mut header = self.read(HEADER_BYTES, |bits, _| Header::read(bits))?;
            let mut pause = Pause::InBlock;
            while pause == Pause::InBlock {
                if self.window.is_full() {
                    self.end_chunk();
                }
                let count;
                (count, pause) = match &mut header {
                    Header::Last => break,
                    Header::Stored(left) => self.copy(left, &mut tokens)?,
                    Header::Coded(codes) => self.decode(codes, &mut tokens)?,
                };
                keep(tokens[..count].as_flattened(), self.input.offset())?;
            }
            if let Header::Last = header {
                break here;
            }
        };
        self.end_chunk();
        Ok(Outline {
            bits: (start, end),
            last_byte,
            text_bytes: self.text_bytes,
            history: self.window.history().to_vec(),
            totals: self.tally.into_totals(),
        })
    }

    fn bit(&self) -> u64 {
        8 * self.input.offset() + self.used_bits as u64
    }

    /// Lets `read` have the bits of at least `bytes`, unless the file ends first.
    fn read<T>(
        &mut self,
        bytes: usize,
        read: impl FnOnce(&mut Bits, &mut Window<u16>) -> Option<T>,
    ) -> Result<T> {
        let bytes = self.input.peek(bytes)?;
        let mut bits = Bits::new(bytes, self.used_bits);
        let found = read(&mut bits, &mut self.window).context(INVALID)?;
        let position = bits.position();
        ensure!(position <= 8 * bytes.len(), INVALID);
        self.input.consume(position / 8);
        self.used_bits = position % 8;
        Ok(found)
    }

    /// Takes some of a coded block, and says how many tokens that gave.
    fn decode(
        &mut self,
        codes: &Codes,
        tokens: &mut [[u8; 4]; BATCH_TOKENS],
    ) -> Result<(usize, Pause)> {
        self.read(64, |bits, window| {
            let (mut writer, mut count) = (window.writer(), 0);
            let pause = codes.decode(
                bits,
                #[inline(always)]
                |token| {
                    tokens[count % BATCH_TOKENS] = token.to_bytes();
                    count += 1;
                    writer.push(token) && count < BATCH_TOKENS
                },
            )?;
            Some((count, pause))
        })
    }

    /// The same for a stored block, of which so many bytes are `left`.
    fn copy(&mut self, left: &mut usize, tokens: &mut [[u8; 4]]) -> Result<(usize, Pause)> {
        let (bytes, mut writer, mut count) = (self.input.peek(1)?, self.window.writer(), 0);
        ensure!(!bytes.is_empty(), INVALID);
        for (&byte, token) in bytes.iter().zip(tokens).take(*left) {
            *token = Token::literal(byte).to_bytes();
            count += 1;
            if !writer.push(Token::literal(byte)) {
                break;
            }
        }
        self.input.consume(count);
        *left -= count;
        Ok((count, if *left == 0 { Pause::EndOfBlock } else { Pause::InBlock }))
    }

    fn end_chunk(&mut self) {
        self.tally.add(self.window.chunk());
        self.text_bytes += self.window.chunk().len() as u64;
        self.window.slide();
    }
}

impl Outline {
    /// The bit of the file at which the next block starts.
    pub fn end(&self) -> u64 {
        self.bits.1
    }

    /// The block after these, and the newlines in their text. Gives nothing if they do not start at
    /// `first`, or copy from before the start of their member.
    pub fn resolve(&self, first: &Block) -> Option<(Block, u64)> {
        let State::InMember { spare_bits, window, sums } = &first.state else { return None };
        if 8 * first.file_offset - u64::from(spare_bits.0) != self.bits.0 {
            return None;
        }
        let byte = |symbol: u16| match u8::try_from(symbol) {
            Ok(byte) => Some(byte),
            Err(_) => Some(window[window.len().checked_sub(SYMBOLS - usize::from(symbol))?]),
        };
        let (mut weights, mut newlines) = ([Polynomial(0); 256], 0);
        for total in &self.totals {
            let byte = byte(total.symbol)?;
            weights[usize::from(byte)] ^= total.weight;
            newlines += if byte == b'\n' { total.count } else { 0 };
        }
        let terms = (0..).zip(weights).map(|(byte, weight)| Polynomial(byte) * weight);
        let register = terms.fold(Polynomial(!sums.0), |sum, term| sum ^ term);
        let checksum = !(register * Polynomial::shift(self.text_bytes)).0;

        let state = State::InMember {
            spare_bits: State::spare_bits(self.end().wrapping_neg() as u8 % 8, self.last_byte),
            window: self.history.iter().filter_map(|&symbol| byte(symbol)).collect(),
            sums: (checksum, sums.1.wrapping_add(self.text_bytes as u32)),
        };
        let text_offset = first.text_offset + self.text_bytes;
        Some((Block { file_offset: self.end().div_ceil(8), text_offset, state }, newlines))
    }
}
