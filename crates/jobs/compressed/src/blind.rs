//! Inflates deflate blocks *blind*: before the window of text that precedes them is known.
//!
//! Whatever is copied from that window is copied again and again, or else dies out. Within a megabyte
//! of FASTQ, all unknown bytes descend from at most 128. Those become *placeholders*, the bytes that
//! ASCII does not use, and from there on it is inflated as usual. Once the true window at the start of
//! any later block is known, a glance at the two tells what each placeholder stands for.
//! Up to there a symbol takes two bytes: see [`Indexed`].

mod crc;
mod finder;
mod legend;
mod tally;

use anyhow::{Context, Result};
use crc32fast::Hasher;
use memchr::memchr_iter;

use self::tally::Tally;
pub use self::{
    finder::{Guess, find},
    legend::Legend,
};
use crate::{
    bookmark::{Block, State},
    inflater::{Inflater, Next, TRUNCATED, WINDOW_BYTES},
    input::Input,
};

const FIRST_PLACEHOLDER: u8 = 128;

/// The start of a block, after text that may hold placeholders.
#[derive(Clone)]
pub struct Place {
    pub bit: u64,
    /// As [`State::InMember`] has them.
    spare_bits: (u8, u8),
    window: Vec<u8>,
}

/// Inflates from the block at which `input` is, until so few unknown bytes are left that each can have a
/// placeholder, or until [`inflate`] would stop. `keep` gets [`Indexed`] symbols.
pub fn settle(
    input: &mut Input,
    mut is_end: impl FnMut(u64) -> bool,
    mut keep: impl FnMut(&[u8], u64) -> Result<()>,
) -> Result<Indexed> {
    let (start, mut inflater) = (input.bit(), Inflater::new().only_ascii());
    let unknown = |index| (index as u16 | u16::from(FIRST_PLACEHOLDER) << 8).to_le_bytes();
    inflater.restart(&Vec::from_iter((0..WINDOW_BYTES).map(unknown)));
    let mut window = None;
    while window.is_none() && !is_end(input.offset()) && !is_at_last_block(input)? {
        inflate_block(&mut inflater, input, &mut keep)?;
        window = with_placeholders(inflater.window());
    }
    let has_settled = window.is_some();
    Ok(Indexed { start, end: Place::of(input, window.unwrap_or_default()), has_settled })
}

/// Inflates from `start` up to the member's last block, or the first at whose file offset `is_end` is true.
/// `keep` gets the text, and the file offset that has been reached.
///
/// It fails on text that is not ASCII, which would be taken for placeholders.
pub fn inflate(
    input: &mut Input,
    start: &Place,
    mut is_end: impl FnMut(u64) -> bool,
    mut keep: impl FnMut(&[u8], u64) -> Result<()>,
) -> Result<Place> {
    let mut inflater = Inflater::<1>::new().only_ascii();
    inflater.restart(start.window.as_chunks().0);
    input.seek(start.bit.div_ceil(8), start.spare_bits);
    while !is_end(input.offset()) && !is_at_last_block(input)? {
        inflate_block(&mut inflater, input, &mut keep)?;
    }
    Ok(Place::of(input, inflater.window().as_flattened().to_vec()))
}

fn is_at_last_block(input: &mut Input) -> Result<bool> {
    let (bytes, bit) = input.peek_bits(1)?;
    Ok(bytes.first().context(TRUNCATED)? >> bit & 1 == 1)
}

fn inflate_block<const N: usize>(
    inflater: &mut Inflater<N>,
    input: &mut Input,
    mut keep: impl FnMut(&[u8], u64) -> Result<()>,
) -> Result<()> {
    loop {
        keep(inflater.inflate(input)?, input.offset())?;
        if inflater.next() == Next::Block {
            return Ok(());
        }
    }
}

/// A `window` with one of the first placeholders for each unknown byte, if there are enough.
fn with_placeholders<const N: usize>(window: &[[u8; N]]) -> Option<Vec<u8>> {
    let (mut given, mut free) = (vec![None; 1 << (8 * N)], FIRST_PLACEHOLDER..=u8::MAX);
    let mut bytes = vec![0; window.len()];
    for (byte, symbol) in bytes.iter_mut().zip(window) {
        let given = &mut given[symbol.iter().rfold(0, |all, &it| all << 8 | usize::from(it))];
        if given.is_none() {
            *given = Some(symbol[N - 1]).filter(u8::is_ascii).or_else(|| free.next());
        }
        *byte = (*given)?;
    }
    Some(bytes)
}

impl Place {
    fn of(input: &Input, window: Vec<u8>) -> Self {
        Self { bit: input.bit(), spare_bits: input.spare_bits(), window }
    }

    /// The same, without the placeholders that have died out. Fewer are quicker to translate.
    pub fn renumbered(self) -> Self {
        Self {
            window: with_placeholders::<1>(self.window.as_chunks().0).unwrap_or(self.window),
            ..self
        }
    }

    /// The block here, after so many `text_bytes` that the length among the `sums` does not count yet.
    /// Its text offset counts only those.
    fn block(&self, text_bytes: u64, window: Vec<u8>, sums: (u32, u32)) -> Block {
        let sums = (sums.0, sums.1.wrapping_add(text_bytes as u32));
        let state = State::InMember { spare_bits: self.spare_bits, window, sums };
        Block { file_offset: self.bit.div_ceil(8), text_offset: text_bytes, state }
    }
}

/// Some whole blocks whose symbols have two bytes each. The second is ASCII if the byte is known.
/// Otherwise the other 15 bits are its index in the window before the blocks.
pub struct Indexed {
    pub start: u64,
    /// Its window is of use only if placeholders suffice from there on.
    pub end: Place,
    pub has_settled: bool,
}

impl Indexed {
    /// If the blocks truly start with `first`, makes the first half of their `symbols` their text. Gives
    /// the block after them.
    pub fn spell(&self, first: &Block, symbols: &mut [u8]) -> Option<Block> {
        let (window, sums) = window_at(self.start, first)?;
        let (length, mut bytes) = (symbols.len() / 2, [0; 1 << 16]);
        (0..FIRST_PLACEHOLDER).for_each(|it| bytes[usize::from(u16::from_le_bytes([it; 2]))] = it);
        bytes[WINDOW_BYTES..].copy_from_slice(window);
        let mut buffer = [0; 1 << 10];
        for start in (0..length).step_by(buffer.len()) {
            let text = &mut buffer[..(length - start).min(1 << 10)];
            for (byte, &symbol) in text.iter_mut().zip(symbols[2 * start..].as_chunks().0) {
                *byte = bytes[usize::from(u16::from_le_bytes(symbol))];
            }
            symbols[start..][..text.len()].copy_from_slice(text);
        }
        let (text, mut checksum) = (&symbols[..length], Hasher::new_with_initial(sums.0));
        checksum.update(text);
        let new = length.min(WINDOW_BYTES);
        let window = [&window[new..], &text[length - new..]].concat();
        Some(self.end.block(length as u64, window, (checksum.finalize(), sums.1)))
    }
}

/// The window and the sums of `block`, if it starts at this `bit`. A short window will not do, since
/// a copy from before it would go unnoticed.
fn window_at(bit: u64, block: &Block) -> Option<(&[u8; WINDOW_BYTES], (u32, u32))> {
    let State::InMember { spare_bits, window, sums } = &block.state else { return None };
    (8 * block.file_offset - u64::from(spare_bits.0) == bit)
        .then_some((window.first_chunk()?, *sums))
}

/// Some whole blocks that have been inflated with placeholders, without their text.
pub struct Outline {
    pub start: Place,
    pub end: Place,
    /// Of as much of the text, from its start, as there has been time or need for.
    pub tally: Tally,
}

impl Outline {
    /// No blocks so far.
    pub fn at(start: Place) -> Self {
        Self { end: start.clone(), start, tally: Tally::new() }
    }

    /// What the placeholders stand for, if the blocks truly start with `first`.
    pub fn legend(&self, first: &Block) -> Option<Legend> {
        Legend::between(&self.start.window, window_at(self.start.bit, first)?.0)
    }

    /// The block after these, and the newlines in their text. `rest` is what has not been tallied.
    pub fn resolve(&self, first: &Block, legend: &Legend, rest: &[u8]) -> Option<(Block, u64)> {
        let (_, sums) = window_at(self.start.bit, first)?;
        let (checksum, mut newlines) = self.tally.resolve(legend, sums.0);
        let (mut checksum, mut buffer) = (Hasher::new_with_initial(checksum), [0; 8 << 10]);
        for symbols in rest.chunks(buffer.len()) {
            let text = &mut buffer[..symbols.len()];
            legend.translate(symbols, text);
            checksum.update(text);
            newlines += memchr_iter(b'\n', text).count() as u64;
        }

        let (text_bytes, mut window) =
            (self.tally.bytes + rest.len() as u64, vec![0; WINDOW_BYTES]);
        legend.translate(&self.end.window, &mut window);
        Some((self.end.block(text_bytes, window, (checksum.finalize(), sums.1)), newlines))
    }
}
