//! Turns tokens into text, whose symbols are bytes or may be placeholders too.

use crate::zlib::WINDOW_BYTES;

/// The most text that is made between two slides.
pub const CHUNK_SYMBOLS: usize = 128 << 10;

const LONGEST_COPY: usize = 258;

/// Copies move this many symbols at a time, and so may write past their end.
const STRIDE: usize = 32;

const FULL: usize = WINDOW_BYTES + CHUNK_SYMBOLS - LONGEST_COPY;
const CAPACITY: usize = WINDOW_BYTES + CHUNK_SYMBOLS + STRIDE;

/// A byte of text, or an order to copy earlier text.
#[derive(Clone, Copy)]
pub struct Token(u32);

impl Token {
    #[inline(always)]
    pub fn literal(byte: u8) -> Self {
        Self(byte.into())
    }

    #[inline(always)]
    pub fn copy(length: u32, distance: u32) -> Self {
        Self(length << 16 | distance)
    }

    #[inline(always)]
    pub fn to_bytes(self) -> [u8; 4] {
        self.0.to_ne_bytes()
    }

    #[inline(always)]
    pub fn from_bytes(bytes: [u8; 4]) -> Self {
        Self(u32::from_ne_bytes(bytes))
    }
}

/// The text that tokens may copy from, followed by a chunk of new text.
pub struct Window<T> {
    symbols: Box<[T; CAPACITY]>,
    end: usize,
}

/// Adds to a window. It is a value apart so that its `end` can stay in a register.
pub struct Writer<'a, T> {
    symbols: &'a mut [T; CAPACITY],
    end: usize,
    windows_end: &'a mut usize,
}

impl<T: Copy + From<u8>> Window<T> {
    /// Starts after `history`, which is at most [`WINDOW_BYTES`] long.
    pub fn new(history: &[T]) -> Self {
        let mut symbols = vec![T::from(0); CAPACITY].into_boxed_slice();
        symbols[WINDOW_BYTES - history.len()..WINDOW_BYTES].copy_from_slice(history);
        let Ok(symbols) = symbols.try_into() else { unreachable!("it has that length") };
        Self { symbols, end: WINDOW_BYTES }
    }

    /// Whether it must [`slide`](Self::slide) before the next token.
    pub fn is_full(&self) -> bool {
        self.end > FULL
    }

    /// The text since the last slide.
    pub fn chunk(&self) -> &[T] {
        &self.symbols[WINDOW_BYTES..self.end]
    }

    /// What the next token may copy from.
    pub fn history(&self) -> &[T] {
        &self.symbols[self.end - WINDOW_BYTES..self.end]
    }

    /// Begins a new chunk.
    pub fn slide(&mut self) {
        self.symbols.copy_within(self.end - WINDOW_BYTES..self.end, 0);
        self.end = WINDOW_BYTES;
    }

    pub fn writer(&mut self) -> Writer<'_, T> {
        Writer { symbols: &mut self.symbols, end: self.end, windows_end: &mut self.end }
    }
}

impl<T: Copy + From<u8>> Writer<'_, T> {
    /// Adds a token's text, and says whether there is room for another's.
    #[inline(always)]
    pub fn push(&mut self, Token(token): Token) -> bool {
        let (length, distance, at) = (token as usize >> 16, token as usize & 0xffff, self.end);
        if length == 0 {
            self.symbols[at] = T::from(token as u8);
            self.end += 1;
        } else {
            self.end += length;
            if distance >= length && length <= STRIDE {
                self.copy_stride(at - distance, at);
            } else if distance == 1 {
                let run = [self.symbols[at - 1]; STRIDE];
                for at in (at..self.end).step_by(STRIDE) {
                    self.symbols[at..at + STRIDE].copy_from_slice(&run);
                }
            } else {
                // Of each stride, only what was there before is right.
                let mut at = at;
                while at < self.end {
                    self.copy_stride(at - distance, at);
                    at += distance.min(STRIDE);
                }
            }
        }
        self.end <= FULL
    }

    #[inline(always)]
    fn copy_stride(&mut self, from: usize, to: usize) {
        self.symbols.copy_within(from..from + STRIDE, to);
    }
}

impl<T> Drop for Writer<'_, T> {
    #[inline(always)]
    fn drop(&mut self) {
        *self.windows_end = self.end;
    }
}
