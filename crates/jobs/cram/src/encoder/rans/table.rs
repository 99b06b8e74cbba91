//! The frequencies of one block's symbols.

use logstep_align::{Simd, prefetch};

use super::{FREQUENCY_SHIFT, Order, SLOTS};
use crate::layout::write_itf8;

/// Frequencies are counted in a sample of the stretches of this length.
const STRETCH: usize = 256;

/// More bytes than these would hardly improve them.
const SAMPLE: usize = 64 << 10;

/// By the [`index`] of each symbol and its context: first its count, and then its step.
pub struct Table(Box<[u32; 1 << 16]>);

/// What a [`Table`] has been fitted to.
pub struct Fit {
    /// The symbol that follows itself in most of the block, if there is one.
    pub usual: Option<u8>,
    /// The frequencies, as the block has them.
    pub bytes: Vec<u8>,
    alphabet: Vec<u8>,
    contexts: Vec<u8>,
}

impl Fit {
    fn indexes(&self) -> impl Iterator<Item = usize> {
        self.contexts.iter().flat_map(|&it| self.alphabet.iter().map(move |&to| index(it, to)))
    }
}

impl Table {
    pub fn new() -> Self {
        // Few of its pages are ever touched, and this way the others need not be cleared.
        Self(vec![0; 1 << 16].try_into().expect("it has that length"))
    }

    /// The step of the symbol and context that have this [`index`].
    #[inline(always)]
    pub fn step(&self, index: u16) -> u32 {
        self.0[usize::from(index)]
    }

    /// Fills an empty table with the steps for a `block`.
    pub fn fit(&mut self, simd: Simd, order: Order, block: &[u8]) -> Fit {
        let sampling = match order {
            Order::Zero => 2,
            // A sample's tables must list every pair of symbols, which pays only in a long column.
            Order::One if block.len() < 2 * SAMPLE => 1,
            Order::One => (block.len() / SAMPLE).max(8),
        };
        let alphabet = simd.run(
            #[inline(always)]
            || self.count(order, block, sampling),
        );
        let mut contexts =
            if order == Order::One { [&[0], &alphabet[..]].concat() } else { vec![0] };
        contexts.dedup();
        let mut fit = Fit { usual: None, bytes: Vec::new(), alphabet, contexts };
        let total: u32 = fit.indexes().map(|index| self.0[index]).sum();
        let Fit { usual, bytes, alphabet, contexts } = &mut fit;
        *usual = alphabet.iter().copied().find(|&it| self.0[index(it, it)] > total / 3 * 2);
        let mut write_table = |it, out: &mut _| self.make_steps(it, alphabet, sampling > 1, out);
        match order {
            Order::Zero => write_table(0, bytes),
            Order::One => write_list(contexts, bytes, write_table),
        }
        fit
    }

    /// Empties it of its last `fit`.
    pub fn clear(&mut self, fit: &Fit) {
        fit.indexes().for_each(|index| self.0[index] = 0);
    }

    /// Counts one stretch in so many, and any other with a new symbol. Gives all symbols, ascending.
    #[inline(always)]
    fn count(&mut self, order: Order, block: &[u8], sampling: usize) -> Vec<u8> {
        let (mut is_used, mut runs) = ([false; 256], Vec::new());
        let used =
            |is_used: &[bool; 256]| Vec::from_iter((0..=255).filter(|&it| is_used[it as usize]));
        let context_mask = if order == Order::One { u8::MAX } else { 0 };
        for quarter in Order::One.lanes(block) {
            for (number, stretch) in quarter.chunks(STRETCH).enumerate() {
                (0..STRETCH).step_by(64).for_each(|at| prefetch(stretch, 8 * STRETCH + at));
                let is_optional = number % sampling > 0;
                let end = number * STRETCH + stretch.len();
                if is_optional
                    && quarter[..end].last_chunk().is_some_and(
                        #[inline(always)]
                        |it| is_within(it, &runs),
                    )
                {
                    continue;
                }
                let mut context = quarter[..number * STRETCH].last().copied().unwrap_or(0);
                for &symbol in stretch {
                    self.0[index(context & context_mask, symbol)] += 1;
                    (is_used[usize::from(symbol)], context) = (true, symbol);
                }
                if is_optional {
                    runs = runs_of(&used(&is_used)).map(|it| [it[0], it[it.len() - 1]]).collect();
                }
            }
        }
        used(&is_used)
    }

    /// Turns the counts after a `context` into steps, and appends their table of frequencies.
    fn make_steps(&mut self, context: u8, alphabet: &[u8], is_sampled: bool, out: &mut Vec<u8>) {
        let count = |table: &[u32; _], it| u64::from(table[index(context, it)]);
        // A sample may lack a pair that occurs. And no table may be empty.
        let takes_all = is_sampled || alphabet.iter().all(|&it| count(&self.0, it) == 0);
        let mut symbols = alphabet.to_vec();
        symbols.retain(|&it| takes_all || count(&self.0, it) > 0);
        let weight = |table: &[u32; 1 << 16], it| 256 * count(table, it) + 1;
        let total: u64 = symbols.iter().map(|&it| weight(&self.0, it)).sum();
        let spare_slots = u64::from(SLOTS) - 1 - symbols.len() as u64;
        let (mut weighed, mut first_slot) = (0, 0);
        write_list(&symbols, out, |symbol, out| {
            let given = spare_slots * weighed / total;
            weighed += weight(&self.0, symbol);
            let frequency = (1 + spare_slots * weighed / total - given) as u32;
            write_itf8(frequency, out);
            self.0[index(context, symbol)] = frequency << FREQUENCY_SHIFT | first_slot;
            first_slot += frequency;
        });
    }
}

/// Each context's row is rotated. Otherwise the parts that are in use would crowd a few sets of the cache.
#[inline(always)]
pub fn index(context: u8, symbol: u8) -> usize {
    let (context, symbol) = (u16::from(context), u16::from(symbol));
    (context << 8 | (symbol + 48 * context) & 255).into()
}

/// Whether each byte of a `stretch` lies in one of the `runs`, which are given by their two ends.
#[inline(always)]
fn is_within(stretch: &[u8; STRETCH], runs: &[[u8; 2]]) -> bool {
    let mut distances = [u8::MAX; STRETCH];
    for &[first, last] in runs {
        for (distance, symbol) in distances.iter_mut().zip(stretch) {
            *distance = symbol.wrapping_sub(first).saturating_sub(last - first).min(*distance);
        }
    }
    distances.iter().fold(0, |all, it| all | it) == 0
}

/// Cuts ascending `symbols` into runs of neighbours.
fn runs_of(symbols: &[u8]) -> impl Iterator<Item = &[u8]> {
    symbols.chunk_by(|a, b| a + 1 == *b)
}

/// Lists ascending `symbols`, each before its data. Of a run, only the first two are written, and the
/// count of the others.
fn write_list(symbols: &[u8], out: &mut Vec<u8>, mut write_data: impl FnMut(u8, &mut Vec<u8>)) {
    for run in runs_of(symbols) {
        for (place, &symbol) in run.iter().enumerate() {
            match place {
                0 => out.push(symbol),
                1 => out.extend([symbol, (run.len() - 2) as u8]),
                _ => {}
            }
            write_data(symbol, out);
        }
    }
    out.push(0);
}
