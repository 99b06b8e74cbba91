//! "fqzcomp": the range coder, with a model for each *context* of a quality. That is made of the
//! qualities before, the place in the read, how often they have changed, and the read's *selector*.

use std::iter;

use anyhow::{Context, Result, ensure};

use super::arithmetic::{Model, RangeDecoder};
use crate::reader::{
    CORRUPT,
    allowance::Allowance,
    input::{Input, split},
};

const VERSION: u8 = 5;
const CONTEXTS: usize = 1 << 16;

/// The flags of a stream.
const HAS_SEVERAL_RECIPES: u8 = 0x1;
const HAS_SELECTOR_TABLE: u8 = 0x2;
const HAS_REVERSED_READS: u8 = 0x4;

/// The flags of a recipe.
const HAS_DUPLICATES: u8 = 0x2;
const HAS_ONE_LENGTH: u8 = 0x4;
const HAS_SELECTOR: u8 = 0x8;
const HAS_ALPHABET: u8 = 0x10;
const HAS_PLACE_TABLE: u8 = 0x20;
const HAS_CHANGE_TABLE: u8 = 0x40;
const HAS_HISTORY_TABLE: u8 = 0x80;

/// How contexts are made, for the reads whose selector picks this.
struct Recipe<'a> {
    flags: u8,
    first_context: u16,
    last_symbol: u8,
    /// Each symbol's quality, unless it is the same.
    alphabet: Option<&'a [u8]>,
    history_bits: u8,
    history_step: u8,
    history: Part,
    place: Part,
    changes: Part,
    selector_shift: u8,
}

/// One part of a context: a value is looked up, and then shifted.
struct Part {
    table: Vec<u16>,
    shift: u8,
}

/// The models of the contexts. Each is made when it is first needed.
struct Models {
    models: Vec<Option<Model>>,
    last_symbol: u8,
}

pub fn decode(mut input: &[u8], out: &mut [u8], allowance: &mut Allowance) -> Result<()> {
    ensure!(input.uint7()? == out.len() && input.byte()? == VERSION, CORRUPT);
    let flags = input.byte()?;
    let count = if flags & HAS_SEVERAL_RECIPES != 0 { input.byte()? } else { 1 };
    let (last_selector, recipe_of) = match flags & HAS_SELECTOR_TABLE {
        0 => (if count > 1 { count } else { 0 }, (0..256).collect()),
        _ => (input.byte()?, read_table(&mut input, 256)?),
    };
    let recipes = (0..count).map(|_| Recipe::read(&mut input)).collect::<Result<Vec<_>>>()?;
    let last_symbol = recipes.iter().map(|recipe| recipe.last_symbol).max().context(CORRUPT)?;
    let has_selector = count > 1 || recipes[0].has(HAS_SELECTOR);

    allowance.draw(CONTEXTS * size_of::<Option<Model>>())?;
    let mut models = Models { models: vec![None; CONTEXTS], last_symbol };
    let mut length_bytes: [_; 4] = std::array::from_fn(|_| Model::new(u8::MAX));
    let [mut selectors, mut reversals, mut duplicates] = [last_selector, 1, 1].map(Model::new);
    let mut decoder = RangeDecoder::new(input)?;
    let (mut start, mut length, mut reversed) = (0, 0, Vec::new());
    while start < out.len() {
        let selector = if has_selector { decoder.symbol(&mut selectors)? } else { 0 };
        let recipe = recipes.get(usize::from(recipe_of[usize::from(selector)])).context(CORRUPT)?;
        if start == 0 || !recipe.has(HAS_ONE_LENGTH) {
            length = 0;
            for (model, shift) in length_bytes.iter_mut().zip([0, 8, 16, 24]) {
                length |= usize::from(decoder.symbol(model)?) << shift;
            }
        }
        let read = start..start + length;
        ensure!(length > 0 && read.end <= out.len(), CORRUPT);
        if flags & HAS_REVERSED_READS != 0 && decoder.symbol(&mut reversals)? == 1 {
            allowance.draw(2 * size_of_val(&read))?;
            reversed.push(read.clone());
        }
        if recipe.has(HAS_DUPLICATES) && decoder.symbol(&mut duplicates)? == 1 {
            out.copy_within(start.checked_sub(length).context(CORRUPT)?..start, start);
        } else {
            let next = |context| decoder.symbol(models.of(context, allowance)?);
            recipe.decode_read(selector, &mut out[read], next)?;
        }
        start += length;
    }
    reversed.into_iter().for_each(|read| out[read].reverse());
    Ok(())
}

impl Models {
    fn of(&mut self, context: u16, allowance: &mut Allowance) -> Result<&mut Model> {
        let model = &mut self.models[usize::from(context)];
        if model.is_none() {
            allowance.draw(Model::bytes(self.last_symbol))?;
        }
        Ok(model.get_or_insert_with(|| Model::new(self.last_symbol)))
    }
}

impl<'a> Recipe<'a> {
    fn read(input: &mut &'a [u8]) -> Result<Self> {
        let (first_context, [flags, last_symbol]) = (input.u16()?, input.array()?);
        let [[history_bits, history_step], [history_shift, selector_shift], [place_shift, shift]] =
            input.array()?.map(|byte| [byte >> 4, byte & 15]);
        let alphabet = (flags & HAS_ALPHABET != 0).then(|| split(input, last_symbol.into()));
        let mut part = |is_stored: bool, size, otherwise, shift| {
            let table = if is_stored { read_table(input, size)? } else { otherwise };
            anyhow::Ok(Part { table, shift })
        };
        let has_history_table = flags & HAS_HISTORY_TABLE != 0 && history_bits > 0;
        Ok(Self {
            flags,
            first_context,
            last_symbol,
            alphabet: alphabet.transpose()?,
            history_bits,
            history_step,
            history: part(has_history_table, 256, (0..256).collect(), history_shift)?,
            place: part(flags & HAS_PLACE_TABLE != 0, 1024, vec![0], place_shift)?,
            changes: part(flags & HAS_CHANGE_TABLE != 0, 256, vec![0], shift)?,
            selector_shift,
        })
    }

    fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// `next` decodes a symbol in a context.
    fn decode_read(
        &self,
        selector: u8,
        out: &mut [u8],
        mut next: impl FnMut(u16) -> Result<u8>,
    ) -> Result<()> {
        let (mut context, mut history, mut changes, mut previous) =
            (self.first_context, 0u16, 0, 0);
        for (left, quality) in (1..=out.len()).rev().zip(out) {
            let symbol = next(context)?;
            *quality = match self.alphabet {
                Some(alphabet) => *alphabet.get(usize::from(symbol)).context(CORRUPT)?,
                None => symbol,
            };
            history = (history << self.history_step).wrapping_add(self.history.of(symbol.into()));
            let parts = [
                (history & ((1 << self.history_bits) - 1)) << self.history.shift,
                self.place.of(left) << self.place.shift,
                self.changes.of(changes) << self.changes.shift,
                u16::from(selector) << self.selector_shift,
            ];
            context = parts.into_iter().fold(0, u16::wrapping_add);
            changes += usize::from(symbol != previous);
            previous = symbol;
        }
        Ok(())
    }
}

impl Part {
    /// The last entry stands for all later ones.
    fn of(&self, value: usize) -> u16 {
        self.table[value.min(self.table.len() - 1)]
    }
}

/// A table counts up from 0, and is stored as how often each value occurs. Each count is a sum of
/// bytes, all but the last 255. A byte that equals the one before is followed by its further repeats.
fn read_table(input: &mut &[u8], size: usize) -> Result<Vec<u16>> {
    let (mut table, mut value, mut previous) = (Vec::new(), 0u16, None);
    while table.len() < size {
        let part = input.byte()?;
        let repeats = if previous == Some(part) { input.byte()? } else { 0 };
        for _ in 0..=repeats {
            table.extend(iter::repeat_n(value, usize::from(part).min(size - table.len())));
            value = value.wrapping_add((part != u8::MAX).into());
        }
        previous = Some(part);
    }
    Ok(table)
}
