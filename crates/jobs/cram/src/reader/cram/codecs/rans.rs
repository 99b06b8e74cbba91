//! rANS, in both of CRAM's forms: four states that take in bytes, or 4 or 32 that take in 16 bits.
//!
//! In *order 0* all symbols share one table of frequencies. In *order 1* the symbol before picks it.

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
#[derive(Default)]
struct Table {
    slots: Vec<u8>,
    /// Each symbol's first slot, and their count.
    symbols: Vec<(u16, u16)>,
}

/// The states of a decoder, and the bytes that they take in. `WIDE` ones take two at a time.
struct States<'a, const WIDE: bool> {
    states: Vec<u32>,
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
            States::<false>::new(input, 4, BITS)?.order_0(&table, out)
        }
        1 => {
            let mut tables = std::array::from_fn(|_| Table::default());
            for_each_symbol(&mut input, |input, context| {
                tables[context] = read_table(input)?;
                Ok(())
            })?;
            States::<false>::new(input, 4, BITS)?.order_1(&tables, out)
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
    States::<true>::new(input, states, BITS)?.order_0(&table, out)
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
    States::<true>::new(input, states, bits)?.order_1(&tables, out)
}

/// A frequency of zero is followed by the count of the zeros after it.
fn read_tables(input: &mut &[u8], bits: u32) -> Result<[Table; 256]> {
    let (alphabet, mut tables) = (read_alphabet(input)?, std::array::from_fn(|_| Table::default()));
    for &context in &alphabet {
        let (mut frequencies, mut place) = ([0; 256], 0);
        while let Some(&symbol) = alphabet.get(place) {
            frequencies[symbol] = input.uint7()?;
            place += 1 + if frequencies[symbol] == 0 { usize::from(input.byte()?) } else { 0 };
        }
        tables[context] = Table::scaled(frequencies, bits)?;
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
    fn new(frequencies: &[usize; 256], bits: u32) -> Result<Self> {
        ensure!(frequencies.iter().sum::<usize>() <= 1 << bits, CORRUPT);
        let mut table = Self { slots: Vec::with_capacity(1 << bits), symbols: Vec::new() };
        for (symbol, &frequency) in (0..=u8::MAX).zip(frequencies) {
            table.symbols.push((table.slots.len() as u16, frequency as u16));
            table.slots.resize(table.slots.len() + frequency, symbol);
        }
        Ok(table)
    }

    /// Doubles the frequencies until they fill the table.
    fn scaled(frequencies: [usize; 256], bits: u32) -> Result<Self> {
        let total = frequencies.iter().sum::<usize>().next_power_of_two();
        let shift = bits.saturating_sub(total.ilog2());
        Self::new(&frequencies.map(|frequency| frequency << shift), bits)
    }
}

impl<'a, const WIDE: bool> States<'a, WIDE> {
    fn new(mut input: &'a [u8], count: usize, bits: u32) -> Result<Self> {
        let states = (0..count).map(|_| input.u32()).collect::<Result<_>>()?;
        Ok(Self { states, bits, input })
    }

    /// The states take turns.
    fn order_0(mut self, table: &Table, out: &mut [u8]) -> Result<()> {
        for round in out.chunks_mut(self.states.len()) {
            for (state, symbol) in round.iter_mut().enumerate() {
                *symbol = self.step(state, table).context(CORRUPT)?;
            }
        }
        Ok(())
    }

    /// Each state has an equal stretch of the output, and the last has the remainder too.
    fn order_1(mut self, tables: &[Table; 256], out: &mut [u8]) -> Result<()> {
        let (count, mut contexts) = (self.states.len(), [0; 32]);
        let stretch = out.len() / count;
        let mut next = |state: usize| {
            contexts[state] = self.step(state, &tables[usize::from(contexts[state])])?;
            Some(contexts[state])
        };
        for offset in 0..stretch {
            for state in 0..count {
                out[state * stretch + offset] = next(state).context(CORRUPT)?;
            }
        }
        for symbol in &mut out[count * stretch..] {
            *symbol = next(count - 1).context(CORRUPT)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn step(&mut self, index: usize, table: &Table) -> Option<u8> {
        let mut state = self.states[index];
        let slot = state & ((1 << self.bits) - 1);
        let symbol = *table.slots.get(slot as usize)?;
        let (first, count) = table.symbols[usize::from(symbol)];
        // This is no more than the state was.
        state = u32::from(count) * (state >> self.bits) + (slot - u32::from(first));
        if WIDE && state < 1 << 15 {
            let (word, rest) = self.input.split_first_chunk()?;
            (state, self.input) = (state << 16 | u32::from(u16::from_le_bytes(*word)), rest);
        }
        while !WIDE && state < 1 << 23 {
            state = state << 8 | u32::from(*self.input.split_off_first()?);
        }
        self.states[index] = state;
        Some(symbol)
    }
}
