//! Inflates deflate blocks (RFC 1951). It can start and stop at any block.
//!
//! Reads compress to short copies, and a usual inflater spends its time waiting: for one look-up to say
//! where the next starts, and to learn whether a literal or a copy comes next. This one first decodes
//! [`tokens`] at several places of a block at once, and then has a [`window`] turn them into text.
//! Neither step branches on the kind of a token. See journal/inflater.md.

mod code;
pub mod header;
mod tokens;
mod window;

use anyhow::{Context, Result, bail, ensure};

pub use self::window::WINDOW_BYTES;
use self::{
    header::{Body, HEADER_BYTES},
    tokens::Tokenizer,
    window::Window,
};
use crate::input::Input;

pub const TRUNCATED: &str = "it is truncated: the gzip data ends too soon";
pub const CORRUPT: &str = "the gzip data is corrupt";

/// Makes a symbol of `N` bytes for each byte of text. A literal's has that byte `N` times.
pub struct Inflater<const N: usize = 1> {
    tokenizer: Box<Tokenizer>,
    window: Window<N>,
    next: Next,
    is_last_block: bool,
    /// Literals from this one on are errors.
    literals: u32,
}

/// What comes next in the input.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Next {
    Block,
    /// So many more bytes of a stored block.
    Stored(usize),
    Tokens,
    /// Whatever follows the last block.
    Trailer,
}

impl<const N: usize> Inflater<N> {
    /// Starts at a block that has no text before it.
    pub fn new() -> Self {
        let (tokenizer, window) = (Tokenizer::new(), Window::new());
        Self { tokenizer, window, next: Next::Block, is_last_block: false, literals: 256 }
    }

    /// Takes any literal that is not ASCII for an error.
    pub fn only_ascii(self) -> Self {
        Self { literals: 128, ..self }
    }

    /// Starts afresh, at a block that comes after this text.
    pub fn restart(&mut self, window: &[[u8; N]]) {
        self.window.reset(window);
        self.next = Next::Block;
    }

    pub fn next(&self) -> Next {
        self.next
    }

    /// The latest text, as far back as the next block may copy from.
    pub fn window(&self) -> &[[u8; N]] {
        self.window.latest()
    }

    /// What [`inflate`](Self::inflate) gave last.
    pub fn text(&self) -> &[u8] {
        self.window.piece().as_flattened()
    }

    /// Gives the next symbols of the current block: at most 65,536, and perhaps none.
    pub fn inflate(&mut self, input: &mut Input) -> Result<&[u8]> {
        self.window.begin_piece();
        match self.next {
            Next::Block => self.read_header(input)?,
            Next::Stored(bytes) => self.copy_stored(bytes, input)?,
            Next::Tokens => self.expand_tokens(input)?,
            Next::Trailer => {}
        }
        Ok(self.text())
    }

    fn read_header(&mut self, input: &mut Input) -> Result<()> {
        let (bytes, first_bit) = input.peek_bits(HEADER_BYTES)?;
        let cause = if bytes.len() < HEADER_BYTES { TRUNCATED } else { CORRUPT };
        let header = header::read(bytes, first_bit).context(cause)?;
        input.consume_to_bit(header.end_bit);
        self.is_last_block = header.is_last;
        self.next = match header.body {
            Body::Stored(bytes) => Next::Stored(bytes),
            Body::Coded { lengths, distances } => {
                self.tokenizer.start_block(&lengths, &distances, self.literals);
                Next::Tokens
            }
        };
        Ok(())
    }

    fn copy_stored(&mut self, left: usize, input: &mut Input) -> Result<()> {
        let bytes = input.peek(1)?;
        ensure!(!bytes.is_empty(), TRUNCATED);
        let text = &bytes[..bytes.len().min(left)];
        ensure!(text.iter().all(|&byte| u32::from(byte) < self.literals), CORRUPT);
        self.window.push_literals(text);
        let copied = text.len();
        input.consume(copied);
        self.next = if copied < left { Next::Stored(left - copied) } else { self.after_block() };
        Ok(())
    }

    fn expand_tokens(&mut self, input: &mut Input) -> Result<()> {
        while !self.window.is_piece_full() {
            let tokens = self.tokenizer.peek(input)?;
            let done = self.window.expand(&tokens);
            match tokens.meanings.get(done) {
                Some(token) if token.ends_block() => {
                    self.tokenizer.consume(done + 1);
                    self.tokenizer.end_round(input);
                    self.next = self.after_block();
                    break;
                }
                Some(_) if !self.window.is_piece_full() => {
                    bail!("{CORRUPT}: a code or a distance is invalid")
                }
                _ => self.tokenizer.consume(done),
            }
        }
        Ok(())
    }

    fn after_block(&self) -> Next {
        if self.is_last_block { Next::Trailer } else { Next::Block }
    }
}

/// Calls `work`. What is inlined into it uses AVX2 and BMI2, if the processor has them.
#[inline(always)]
fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code)]
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2") {
        #[target_feature(enable = "avx2,bmi2")]
        fn call<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: The processor has these instructions.
        return unsafe { call(work) };
    }
    work()
}
