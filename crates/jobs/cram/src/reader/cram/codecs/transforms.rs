//! What CRAM 3.1 wraps round its two entropy coders: stripes, packed symbols and runs.

use std::array::from_fn;

use anyhow::{Context, Result, ensure};

use super::{arithmetic, bunzip, rans};
use crate::reader::{
    CORRUPT,
    allowance::Allowance,
    input::{Input, split},
};

/// The bits of a stream's first byte.
const ORDER_1: u8 = 0x1;
/// For rANS, 32 states. In place of the arithmetic coder, bzip2.
const VARIANT: u8 = 0x4;
const STRIPED: u8 = 0x8;
const NO_SIZE: u8 = 0x10;
const STORED: u8 = 0x20;
const RUNS: u8 = 0x40;
const PACKED: u8 = 0x80;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Coder {
    Rans,
    Arithmetic,
}

/// The size that a stream says it has.
pub fn stated_size(mut input: &[u8]) -> Result<usize> {
    let _flags = input.byte()?;
    input.uint7()
}

pub fn decode(coder: Coder, input: &[u8], out: &mut [u8], allowance: &mut Allowance) -> Result<()> {
    allowance.briefly(|allowance| match input.split_first() {
        Some((flags, input)) if flags & STRIPED != 0 => {
            decode_stripes(coder, input, out, allowance)
        }
        _ => decode_whole(coder, input, out, allowance),
    })
}

/// Byte `i` is in the stream of number `i % count`.
fn decode_stripes(
    coder: Coder,
    mut input: &[u8],
    out: &mut [u8],
    allowance: &mut Allowance,
) -> Result<()> {
    let (size, count) = (input.uint7()?, usize::from(input.byte()?));
    ensure!(size == out.len() && count > 0, CORRUPT);
    let sizes = (0..count).map(|_| input.uint7()).collect::<Result<Vec<_>>>()?;
    let mut buffer = allowance.zeros(size.div_ceil(count))?;
    for (first, packed_bytes) in sizes.into_iter().enumerate() {
        let stripe = &mut buffer[..size.saturating_sub(first).div_ceil(count)];
        let packed = split(&mut input, packed_bytes)?;
        allowance.briefly(|allowance| decode_whole(coder, packed, stripe, allowance))?;
        for (place, &byte) in out.iter_mut().skip(first).step_by(count).zip(&*stripe) {
            *place = byte;
        }
    }
    Ok(())
}

fn decode_whole(
    coder: Coder,
    mut input: &[u8],
    out: &mut [u8],
    allowance: &mut Allowance,
) -> Result<()> {
    let flags = input.byte()?;
    ensure!(flags & STRIPED == 0, CORRUPT);
    ensure!(flags & NO_SIZE != 0 || input.uint7()? == out.len(), CORRUPT);
    if out.is_empty() {
        return Ok(());
    }
    if flags & PACKED == 0 {
        return decode_symbols(coder, flags, input, out, allowance);
    }
    let (bits, alphabet) = match usize::from(input.byte()?) {
        count @ 1..=16 => {
            let bits = [0, 1, 2, 4, 4][count.next_power_of_two().ilog2() as usize];
            (bits, split(&mut input, count)?.to_vec())
        }
        _ => (8, (0..=u8::MAX).collect()),
    };
    let mut packed = allowance.zeros(input.uint7()?)?;
    decode_symbols(coder, flags, input, &mut packed, allowance)?;
    ensure!(packed.len() >= (out.len() * bits).div_ceil(8), CORRUPT);
    match bits {
        0 => out.fill(alphabet[0]),
        1 => unpack::<8>(&packed, &alphabet, out),
        2 => unpack::<4>(&packed, &alphabet, out),
        4 => unpack::<2>(&packed, &alphabet, out),
        _ => unpack::<1>(&packed, &alphabet, out),
    }
    Ok(())
}

/// Each byte has the codes of `N` symbols, the first in its lowest bits.
fn unpack<const N: usize>(packed: &[u8], alphabet: &[u8], out: &mut [u8]) {
    let symbol = |code: usize| alphabet.get(code % (1 << (8 / N))).copied().unwrap_or(0);
    let table: [[u8; N]; 256] = from_fn(|byte| from_fn(|index| symbol(byte >> (index * 8 / N))));
    let (mut symbols, (whole, rest)) =
        (packed.iter().map(|&byte| table[usize::from(byte)]), out.as_chunks_mut());
    whole.iter_mut().zip(symbols.clone()).for_each(|(out, symbols)| *out = symbols);
    rest.copy_from_slice(&symbols.nth(whole.len()).unwrap_or([0; N])[..rest.len()]);
}

fn decode_symbols(
    coder: Coder,
    flags: u8,
    mut input: &[u8],
    out: &mut [u8],
    allowance: &mut Allowance,
) -> Result<()> {
    let has = |flag| flags & flag != 0;
    let states = if has(VARIANT) { 32 } else { 4 };
    match coder {
        _ if out.is_empty() => Ok(()),
        Coder::Rans if has(RUNS) => decode_runs(flags, states, input, out, allowance),
        _ if has(STORED) => input.fill(out),
        Coder::Rans if has(ORDER_1) => rans::decode_nx16_order_1(input, states, out),
        Coder::Rans => rans::decode_nx16_order_0(input, states, out),
        Coder::Arithmetic if has(VARIANT) => bunzip(input, out, allowance),
        Coder::Arithmetic => arithmetic::decode(input, has(ORDER_1), has(RUNS), out),
    }
}

/// A first stream lists the symbols that have runs, and then the lengths. The second has the symbols.
fn decode_runs(
    flags: u8,
    states: usize,
    mut input: &[u8],
    mut out: &mut [u8],
    allowance: &mut Allowance,
) -> Result<()> {
    let (size_and_flag, symbol_count) = (input.uint7()?, input.uint7()?);
    let mut runs = allowance.zeros(size_and_flag / 2)?;
    if size_and_flag % 2 == 1 {
        input.fill(&mut runs)?;
    } else {
        let packed_bytes = input.uint7()?;
        rans::decode_nx16_order_0(split(&mut input, packed_bytes)?, states, &mut runs)?;
    }
    let mut symbols = allowance.zeros(symbol_count)?;
    decode_symbols(Coder::Rans, flags & !RUNS, input, &mut symbols, allowance)?;

    let (mut runs, mut has_runs) = (&runs[..], [false; 256]);
    // Zero stands for 256.
    for _ in 0..=runs.byte()?.wrapping_sub(1) {
        has_runs[usize::from(runs.byte()?)] = true;
    }
    for symbol in symbols {
        let repeats = if has_runs[usize::from(symbol)] { runs.uint7()? } else { 0 };
        out.split_off_mut(..=repeats).context(CORRUPT)?.fill(symbol);
    }
    ensure!(out.is_empty(), CORRUPT);
    Ok(())
}
