//! rANS, in both of CRAM's forms: four states that take in bytes, or 4 or 32 that take in 16 bits.
//!
//! In *order 0* all symbols share one table of frequencies. In *order 1* the symbol before picks it.

use std::hint::cold_path;

use anyhow::{Context, Result, bail, ensure};

use crate::reader::{
    CORRUPT,
    input::{Input, split},
};

/// Frequencies add up to two to the power of this, or in order 1 of the later form perhaps less.
const BITS: u32 = 12;
/// A symbol's frequency, and a byte for a run of zeros, for each pair of symbols.
const MOST_TABLE_BYTES: usize = 256 * 257 * 3;

/// Gives each symbol as many *slots* as its frequency.
struct Table {
    slots: [u8; 1 << BITS],
    /// Each symbol's first slot, and their count.
    symbols: [(u16, u16); 256],
}

/// That of each symbol before.
type Tables = [Option<Box<Table>>; 256];

/// The bytes that a decoder's states take in. `WIDE` ones take two at a time.
struct Decoder<'a, const WIDE: bool, const STATES: usize> {
    bits: u32,
    input: &'a [u8],
}

pub fn decode_4x8(mut input: &[u8], out: &mut [u8]) -> Result<()> {
    let (order, _packed_bytes, bytes) = (input.byte()?, input.u32()?, input.u32()?);
    ensure!(bytes as usize == out.len(), CORRUPT);
    let read_table = |input: &mut &[u8]| {
        let mut frequencies = [0; 256];
        for_each_symbol(input, |input, symbol| {
            frequencies[symbol] = match usize::from(input.byte()?) {
                0 if order == 1 => 1 << BITS,
                high @ 0x80.. => (high & 0x7f) << 8 | usize::from(input.byte()?),
                small => small,
            };
            Ok(())
        })?;
        Table::new(&frequencies, BITS)
    };
    match order {
        0 => {
            let table = read_table(&mut input)?;
            Decoder::<false, 4> { input, bits: BITS }.order_0(&table, out)
        }
        1 => {
            let mut tables = [const { None }; _];
            for_each_symbol(&mut input, |input, context| {
                tables[context] = Some(read_table(input)?);
                Ok(())
            })?;
            Decoder::<false, 4> { input, bits: BITS }.order_1(&tables, out)
        }
        _ => bail!(CORRUPT),
    }
}

pub fn decode_nx16_order_0(mut input: &[u8], states: usize, out: &mut [u8]) -> Result<()> {
    let mut frequencies = [0; 256];
    for symbol in read_alphabet(&mut input)? {
        frequencies[symbol] = input.uint7()?;
    }
    let table = Table::scaled(frequencies, BITS)?;
    match states {
        4 => Decoder::<true, 4> { input, bits: BITS }.order_0(&table, out),
        _ => Decoder::<true, 32> { input, bits: BITS }.order_0(&table, out),
    }
}

pub fn decode_nx16_order_1(mut input: &[u8], states: usize, out: &mut [u8]) -> Result<()> {
    let first = input.byte()?;
    let (bits, are_tables_packed) = (u32::from(first >> 4), first & 1 != 0);
    ensure!(bits <= BITS, CORRUPT);
    let tables = if are_tables_packed {
        let (bytes, packed_bytes) = (input.uint7()?, input.uint7()?);
        ensure!(bytes <= MOST_TABLE_BYTES, CORRUPT);
        let mut unpacked = vec![0; bytes];
        decode_nx16_order_0(split(&mut input, packed_bytes)?, 4, &mut unpacked)?;
        read_tables(&mut &unpacked[..], bits)?
    } else {
        read_tables(&mut input, bits)?
    };
    match states {
        4 => Decoder::<true, 4> { input, bits }.order_1(&tables, out),
        _ => Decoder::<true, 32> { input, bits }.order_1(&tables, out),
    }
}

/// A frequency of zero is followed by the count of the zeros after it.
fn read_tables(input: &mut &[u8], bits: u32) -> Result<Tables> {
    let (alphabet, mut tables) = (read_alphabet(input)?, [const { None }; _]);
    for &context in &alphabet {
        let (mut frequencies, mut place) = ([0; 256], 0);
        while let Some(&symbol) = alphabet.get(place) {
            frequencies[symbol] = input.uint7()?;
            place += 1 + if frequencies[symbol] == 0 { usize::from(input.byte()?) } else { 0 };
        }
        tables[context] = Some(Table::scaled(frequencies, bits)?);
    }
    Ok(tables)
}

fn read_alphabet(input: &mut &[u8]) -> Result<Vec<usize>> {
    let mut is_used = [false; 256];
    for_each_symbol(input, |_, symbol| {
        is_used[symbol] = true;
        Ok(())
    })?;
    Ok((0..256).filter(|&symbol| is_used[symbol]).collect())
}

/// Reads a list of symbols, each of which may have data after it. A symbol that is the last plus one
/// comes with a count of further such, which are left out. A zero ends the list, unless it starts it.
fn for_each_symbol(
    input: &mut &[u8],
    mut read_data: impl FnMut(&mut &[u8], usize) -> Result<()>,
) -> Result<()> {
    let (mut first, mut more) = (usize::from(input.byte()?), 0);
    loop {
        let last = first + more;
        ensure!(last < 256, CORRUPT);
        (first..=last).try_for_each(|symbol| read_data(input, symbol))?;
        first = input.byte()?.into();
        if first == 0 {
            return Ok(());
        }
        more = if first == last + 1 { input.byte()?.into() } else { 0 };
    }
}

impl Table {
    /// A slot that no symbol has gives nonsense, as would any other change to a file that has its checksums
    /// in order.
    const EMPTY: Self = Self { slots: [0; _], symbols: [(0, 0); _] };

    fn new(frequencies: &[usize; 256], bits: u32) -> Result<Box<Self>> {
        ensure!(frequencies.iter().sum::<usize>() <= 1 << bits, CORRUPT);
        let (mut table, mut first) = (Box::new(Self::EMPTY), 0);
        for (symbol, &frequency) in frequencies.iter().enumerate().filter(|it| *it.1 > 0) {
            table.symbols[symbol] = (first as u16, frequency as u16);
            table.slots[first..first + frequency].fill(symbol as u8);
            first += frequency;
        }
        Ok(table)
    }

    /// Doubles the frequencies until they fill the table.
    fn scaled(frequencies: [usize; 256], bits: u32) -> Result<Box<Self>> {
        let total = frequencies.iter().sum::<usize>().next_power_of_two();
        let shift = bits.saturating_sub(total.ilog2());
        Self::new(&frequencies.map(|frequency| frequency << shift), bits)
    }
}

impl<const WIDE: bool, const STATES: usize> Decoder<'_, WIDE, STATES> {
    /// The states take turns.
    #[inline(always)]
    fn order_0(mut self, table: &Table, out: &mut [u8]) -> Result<()> {
        let (mut states, (rounds, rest)) = (self.states()?, out.as_chunks_mut::<STATES>());
        for round in rounds {
            for (state, symbol) in states.iter_mut().zip(round) {
                *symbol = self.step(state, table).context(CORRUPT)?;
            }
        }
        for (mut state, symbol) in states.into_iter().zip(rest) {
            *symbol = self.step(&mut state, table).context(CORRUPT)?;
        }
        Ok(())
    }

    /// Each state has an equal stretch of the output, and the last has the remainder too.
    #[inline(always)]
    fn order_1(mut self, tables: &Tables, out: &mut [u8]) -> Result<()> {
        let tables = tables.each_ref().map(|table| table.as_deref().unwrap_or(&Table::EMPTY));
        let (mut states, stretch) = (self.states()?.map(|it| (it, 0)), out.len() / STATES);
        for offset in 0..stretch {
            for (number, (state, latest)) in states.iter_mut().enumerate() {
                *latest = self.step(state, tables[usize::from(*latest)]).context(CORRUPT)?;
                out[number * stretch + offset] = *latest;
            }
        }
        let (mut state, mut latest) = states[STATES - 1];
        for symbol in &mut out[STATES * stretch..] {
            latest = self.step(&mut state, tables[usize::from(latest)]).context(CORRUPT)?;
            *symbol = latest;
        }
        Ok(())
    }

    /// They have 32 bits, but then the compiler puts two in a register, and each waits for the other.
    #[inline(always)]
    fn states(&mut self) -> Result<[u64; STATES]> {
        let words = split(&mut self.input, 4 * STATES)?.as_chunks().0;
        Ok(std::array::from_fn(|state| u32::from_le_bytes(words[state]).into()))
    }

    #[inline(always)]
    fn step(&mut self, state: &mut u64, table: &Table) -> Option<u8> {
        let slot = *state & ((1 << self.bits) - 1);
        let symbol = table.slots[slot as usize % (1 << BITS)];
        let (first, count) = table.symbols[usize::from(symbol)];
        // This is no more than the state was.
        *state = u64::from(count) * (*state >> self.bits) + (slot - u64::from(first));
        if WIDE && *state < 1 << 15 {
            cold_path();
            let (word, rest) = self.input.split_first_chunk()?;
            (*state, self.input) = (*state << 16 | u64::from(u16::from_le_bytes(*word)), rest);
        }
        while !WIDE && *state < 1 << 23 {
            cold_path();
            *state = *state << 8 | u64::from(*self.input.split_off_first()?);
        }
        Some(symbol)
    }
}
