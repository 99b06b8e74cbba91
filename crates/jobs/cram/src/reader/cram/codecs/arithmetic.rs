//! A range coder, whose models learn the symbols' frequencies as they go.

use anyhow::{Context, Result};

use crate::reader::{CORRUPT, input::Input};

/// What a symbol gains each time that it is seen.
const STEP: u16 = 16;
/// Beyond this total, all frequencies are halved.
const MOST_TOTAL: u32 = (1 << 16) - 17;
/// A run's length is a sum of parts. Only a part of this size has another after it.
const LONGEST_PART: u8 = 3;

pub struct RangeDecoder<'a> {
    range: u32,
    code: u32,
    input: &'a [u8],
}

#[derive(Clone)]
pub struct Model {
    total: u32,
    /// Frequencies and symbols, with the most frequent drifting to the front.
    entries: Box<[(u16, u8)]>,
}

impl Model {
    /// For the symbols from 0 to `last`.
    pub fn new(last: u8) -> Self {
        Self { total: u32::from(last) + 1, entries: (0..=last).map(|symbol| (1, symbol)).collect() }
    }

    /// The memory that [`new`](Self::new) allocates.
    pub fn bytes(last: u8) -> usize {
        (usize::from(last) + 1) * size_of::<(u16, u8)>() + 16
    }

    fn learn(&mut self, index: usize) {
        self.entries[index].0 += STEP;
        self.total += u32::from(STEP);
        if self.total > MOST_TOTAL {
            self.entries.iter_mut().for_each(|entry| entry.0 = entry.0.div_ceil(2));
            self.total = self.entries.iter().map(|entry| u32::from(entry.0)).sum();
        }
        if index > 0 && self.entries[index].0 > self.entries[index - 1].0 {
            self.entries.swap(index, index - 1);
        }
    }
}

impl<'a> RangeDecoder<'a> {
    pub fn new(mut input: &'a [u8]) -> Result<Self> {
        let [_carry, code @ ..] = input.array::<5>()?;
        Ok(Self { range: u32::MAX, code: u32::from_be_bytes(code), input })
    }

    pub fn symbol(&mut self, model: &mut Model) -> Result<u8> {
        // The range has at least 24 bits, and the total at most 16.
        let unit = self.range / model.total;
        let (target, mut end) = (self.code / unit, 0);
        let index = model.entries.iter().position(|&(frequency, _)| {
            end += u32::from(frequency);
            end > target
        });
        let index = index.context(CORRUPT)?;
        let (frequency, symbol) = model.entries[index];
        self.code -= (end - u32::from(frequency)) * unit;
        self.range = u32::from(frequency) * unit;
        while self.range < 1 << 24 {
            self.code = self.code << 8 | u32::from(self.input.byte()?);
            self.range <<= 8;
        }
        model.learn(index);
        Ok(symbol)
    }
}

/// In order 1, each symbol picks the model of the next.
pub fn decode(
    mut input: &[u8],
    is_order_1: bool,
    has_runs: bool,
    mut out: &mut [u8],
) -> Result<()> {
    // An alphabet of zero stands for 256.
    let last = input.byte()?.wrapping_sub(1);
    let mut models = vec![Model::new(last); if is_order_1 { usize::from(last) + 1 } else { 1 }];
    // One for the first part of each symbol's runs, one for all second parts, and one for the rest.
    let mut run_models = vec![Model::new(LONGEST_PART); if has_runs { 258 } else { 0 }];
    let (mut decoder, mut symbol) = (RangeDecoder::new(input)?, 0);
    while !out.is_empty() {
        symbol = decoder.symbol(&mut models[if is_order_1 { symbol.into() } else { 0 }])?;
        let (mut length, mut context, mut goes_on) = (1, usize::from(symbol), has_runs);
        while goes_on && length <= out.len() {
            let part = decoder.symbol(&mut run_models[context])?;
            length += usize::from(part);
            (context, goes_on) = (if context < 256 { 256 } else { 257 }, part == LONGEST_PART);
        }
        out.split_off_mut(..length).context(CORRUPT)?.fill(symbol);
    }
    Ok(())
}
