//! Turns tokens into text, in a buffer that stays in the processor's cache.

use std::hint::cold_path;

use super::{
    code::{LITERAL, NO_TEXT},
    tokens::{LANE_TOKENS, Tokens},
    with_avx2,
};

/// How far back deflate can copy from.
pub const WINDOW_BYTES: usize = 32 << 10;

const LONGEST_COPY: usize = 258;

/// Text is given out in *pieces* of at most so many symbols.
const PIECE: usize = 64 << 10;

/// A copy always takes so many symbols, or a multiple. The next token overwrites any that are too many.
const STRIDE: usize = 32;

/// Longer copies take at least so many. Most are of a read's qualities, and then need no loop.
const LONG_STRIDE: usize = 5 * STRIDE;

/// No text lies beyond this. The window then moves back to the start.
const CAPACITY: usize = WINDOW_BYTES + 2 * PIECE;

/// Here the buffer has the symbol of each literal, so that a literal is a copy too.
const LITERALS: usize = CAPACITY + LONGEST_COPY + STRIDE;
const SIZE: usize = LITERALS + 256 + STRIDE;

/// Is added to the source of any copy that one stride will not do, which puts it outside the buffer.
const UNUSUAL: u32 = 1 << 30;

pub struct Window<const N: usize> {
    buffer: Box<[[u8; N]; SIZE]>,
    /// Where the piece starts.
    piece: usize,
    end: usize,
    copies: Box<Copies>,
}

/// Some tokens, as copies within the buffer.
struct Copies {
    lengths: [u32; LANE_TOKENS],
    /// A copy starts at `end & mask`, plus its source: minus the distance, or the place of the literal.
    masks: [u32; LANE_TOKENS],
    sources: [u32; LANE_TOKENS],
}

impl<const N: usize> Window<N> {
    pub fn new() -> Self {
        let mut buffer = vec![[0; N]; SIZE];
        let literals = (0..=u8::MAX).zip(&mut buffer[LITERALS..]);
        literals.for_each(|(literal, symbol)| *symbol = [literal; N]);
        let copies = Box::new(Copies { lengths: [0; _], masks: [0; _], sources: [0; _] });
        Self {
            buffer: buffer.try_into().expect("the sizes are the same"),
            piece: 0,
            end: 0,
            copies,
        }
    }

    /// Forgets all text but this, of which it keeps a window's worth.
    pub fn reset(&mut self, text: &[[u8; N]]) {
        self.end = text.len().min(WINDOW_BYTES);
        self.piece = self.end;
        self.buffer[..self.end].copy_from_slice(&text[text.len() - self.end..]);
    }

    /// The latest text, as far back as a copy may reach.
    pub fn latest(&self) -> &[[u8; N]] {
        &self.buffer[self.end.saturating_sub(WINDOW_BYTES)..self.end]
    }

    pub fn begin_piece(&mut self) {
        if self.end + PIECE > CAPACITY {
            self.buffer.copy_within(self.end - WINDOW_BYTES..self.end, 0);
            self.end = WINDOW_BYTES;
        }
        self.piece = self.end;
    }

    pub fn piece(&self) -> &[[u8; N]] {
        &self.buffer[self.piece..self.end]
    }

    pub fn is_piece_full(&self) -> bool {
        self.end >= self.piece + PIECE - LONGEST_COPY
    }

    /// Adds text that fits in the piece.
    pub fn push_literals(&mut self, text: &[u8]) {
        self.buffer[self.end..].iter_mut().zip(text).for_each(|(to, &byte)| *to = [byte; N]);
        self.end += text.len();
    }

    /// Adds the text of tokens, and says of how many. It stops once the piece is full, and at a token that
    /// is neither a literal nor a copy of text that there is.
    pub fn expand(&mut self, tokens: &Tokens) -> usize {
        with_avx2(
            #[inline(always)]
            || {
                let count = self.copies.fill(tokens);
                self.make_copies(count)
            },
        )
    }

    #[inline(always)]
    fn make_copies(&mut self, count: usize) -> usize {
        let (buffer, Copies { lengths, masks, sources }) = (&mut *self.buffer, &*self.copies);
        let full = (self.piece + PIECE - LONGEST_COPY).min(CAPACITY);
        let (mut done, mut end) = (0, self.end);
        while done < count && end < full {
            let from = (end as u32 & masks[done]).wrapping_add(sources[done]) as usize;
            let length = lengths[done] as usize;
            if from + STRIDE <= SIZE {
                copy_stride(buffer, from, end);
            } else if from.wrapping_sub(UNUSUAL as usize) < end {
                cold_path();
                copy_any(buffer, from - UNUSUAL as usize, end, length);
            } else {
                break;
            }
            (done, end) = (done + 1, end + length);
        }
        self.end = end;
        done
    }
}

impl Copies {
    /// Takes these tokens, and says how many they are. The loop compiles to vector instructions.
    #[inline(always)]
    fn fill(&mut self, Tokens { meanings, inputs }: &Tokens) -> usize {
        let count = meanings.len().min(LANE_TOKENS);
        let (firsts, seconds) = (&inputs[0][..count], &inputs[1][..count]);
        for (index, meaning) in meanings[..count].iter().enumerate() {
            let (value, distance) =
                (meaning.value(firsts[index]), meaning.distance(seconds[index]));
            let unusual = if value + 3 > distance.min(STRIDE as u32) { UNUSUAL } else { 0 };
            (self.lengths[index], self.masks[index], self.sources[index]) =
                match meaning.distance_symbol() {
                    ..LITERAL => (value + 3, u32::MAX, unusual.wrapping_sub(distance)),
                    // Without text, the source lies far outside the buffer.
                    other => (1, 0, LITERALS as u32 + value + (u32::from(other == NO_TEXT) << 31)),
                };
        }
        count
    }
}

/// `copy_within` is not always inlined, and then calls `memmove`.
#[inline(always)]
fn copy_stride<T: Copy>(buffer: &mut [T; SIZE], from: usize, to: usize) {
    let stride: [T; STRIDE] = *buffer[from..].first_chunk().expect("the buffer has a margin");
    *buffer[to..].first_chunk_mut().expect("the buffer has a margin") = stride;
}

/// Copies as deflate does: what has been copied may be copied again.
#[inline(always)]
fn copy_any<T: Copy>(buffer: &mut [T; SIZE], from: usize, to: usize, length: usize) {
    let (mut done, step) = (0, (to - from).min(STRIDE));
    if step == 1 {
        let run = [buffer[from]; LONG_STRIDE];
        buffer[to..][..LONG_STRIDE].copy_from_slice(&run);
        if length > LONG_STRIDE {
            buffer[to + length - LONG_STRIDE..][..LONG_STRIDE].copy_from_slice(&run);
        }
        return;
    }
    while step == STRIDE && done < LONG_STRIDE {
        copy_stride(buffer, from + done, to + done);
        done += STRIDE;
    }
    while done < length {
        copy_stride(buffer, from + done, to + done);
        done += step;
    }
}
