//! CRAM 3.0's rANS, for the same column of several containers at once.
//!
//! The format gives a block only four states, each of which waits some twenty cycles for its last symbol.
//! Four blocks have sixteen, which fill two vectors. See `journal/cram-lanes.md`.

mod states;

use logstep_align::{Simd, prefetch};

use crate::layout::write_itf8;

/// The blocks that are encoded at once.
pub const BLOCKS: usize = 4;
const STATES: usize = 4;
const LANES: usize = BLOCKS * STATES;

/// The symbols that may follow one context share so many, less one.
const SLOT_BITS: u32 = 12;
const SLOTS: u32 = 1 << SLOT_BITS;
const LEAST_STATE: u32 = 1 << 23;

/// A symbol's *step* is its first slot, and its frequency from this bit on. So those upper bits are also
/// the least state that must give up a byte before it can take the symbol.
const FREQUENCY_SHIFT: u32 = 19;

/// The step that leaves a state as it is, for lanes that have no symbol.
const IDLE: u32 = SLOTS << FREQUENCY_SHIFT;

/// Each lane's steps are looked up so many at a time.
const ROUND: usize = 64;

/// Frequencies are counted in a sample of the stretches of this length.
const STRETCH: usize = 256;

/// More bytes than these would hardly improve them.
const SAMPLE: usize = 64 << 10;

/// Encodes one column after another.
pub struct Rans {
    simd: Simd,
    /// By the [`index`] of each symbol and its context: first its count, and then its step.
    table: Box<[u32; 1 << 16]>,
}

/// What a symbol's context is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// Always zero. The states take turns.
    Zero,
    /// The symbol before. Each state has a quarter of the block, which starts after a zero.
    One,
}

/// The steps of some symbols of each lane. A block's lanes are its states, last first.
type Round = [[u32; LANES]; ROUND];

impl Order {
    /// The symbols of a `block` from the first of each lane on. In order 1 the last state has the remainder too.
    fn lanes(self, block: &[u8]) -> [&[u8]; STATES] {
        let length = block.len() / STATES;
        [3, 2, 1, 0].map(|state| match (self, state) {
            (Self::Zero, _) => block.get(state..).unwrap_or_default(),
            (Self::One, 3) => &block[state * length..],
            (Self::One, _) => &block[state * length..][..length],
        })
    }
}

impl Rans {
    pub fn new(simd: Simd) -> Self {
        Self { simd, table: Box::new([0; _]) }
    }

    /// Replaces each of `packed` with the data of a block. All get the same frequencies.
    pub fn encode(
        &mut self,
        order: Order,
        blocks: [&[u8]; BLOCKS],
        packed: &mut [Vec<u8>; BLOCKS],
    ) {
        let Some(last) = blocks.iter().rposition(|block| !block.is_empty()) else { return };
        let (blocks, packed) = (&blocks[..=last], &mut packed[..=last]);
        let bytes: usize = blocks.iter().map(|it| it.len()).sum();
        let sampling = match order {
            Order::Zero => 2,
            // A sample's tables must list every pair of symbols, which pays only in a long column.
            Order::One if bytes < 2 * SAMPLE => 1,
            Order::One => (bytes / SAMPLE).max(8),
        };
        let alphabet = self.simd.run(
            #[inline(always)]
            || self.count(order, blocks, sampling),
        );
        let mut contexts =
            if order == Order::One { [&[0], &alphabet[..]].concat() } else { vec![0] };
        contexts.dedup();
        let indexes = contexts.iter().flat_map(|&it| alphabet.iter().map(move |&to| index(it, to)));
        let total: u32 = indexes.clone().map(|index| self.table[index]).sum();
        let usual = alphabet.iter().copied().find(|&it| self.table[index(it, it)] > total / 3 * 2);
        let mut tables = Vec::new();
        let mut write_table = |it, out: &mut _| self.make_steps(it, &alphabet, sampling > 1, out);
        match order {
            Order::Zero => write_table(0, &mut tables),
            Order::One => write_list(&contexts, &mut tables, write_table),
        }

        packed.iter_mut().for_each(Vec::clear);
        let states = self.simd.specialize(
            #[inline(always)]
            |simd| self.run(simd, (order, usual), blocks, packed),
        );
        indexes.for_each(|index| self.table[index] = 0);
        for ((bytes, states), block) in packed.iter_mut().zip(states.chunks(STATES)).zip(blocks) {
            // All is written backwards, since a decoder starts with what was encoded last.
            bytes.extend(states.iter().flat_map(|state| state.to_be_bytes()));
            bytes.extend(tables.iter().rev());
            let sizes = [block.len(), bytes.len()].map(|size| (size as u32).to_be_bytes());
            bytes.extend(sizes.as_flattened());
            bytes.push(order as u8);
            bytes.reverse();
        }
    }

    /// Counts one stretch in so many, and any other with a new symbol. Gives all symbols, ascending.
    #[inline(always)]
    fn count(&mut self, order: Order, blocks: &[&[u8]], sampling: usize) -> Vec<u8> {
        let (mut is_used, mut runs) = ([false; 256], Vec::new());
        let used =
            |is_used: &[bool; 256]| Vec::from_iter((0..=255).filter(|&it| is_used[it as usize]));
        let context_mask = if order == Order::One { u8::MAX } else { 0 };
        for quarter in blocks.iter().flat_map(|block| Order::One.lanes(block)) {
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
                    self.table[index(context & context_mask, symbol)] += 1;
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
        let takes_all = is_sampled || alphabet.iter().all(|&it| count(&self.table, it) == 0);
        let mut symbols = alphabet.to_vec();
        symbols.retain(|&it| takes_all || count(&self.table, it) > 0);
        let weight = |table: &[u32; 1 << 16], it| 256 * count(table, it) + 1;
        let total: u64 = symbols.iter().map(|&it| weight(&self.table, it)).sum();
        let spare_slots = u64::from(SLOTS) - 1 - symbols.len() as u64;
        let (mut weighed, mut first_slot) = (0, 0);
        write_list(&symbols, out, |symbol, out| {
            let given = spare_slots * weighed / total;
            weighed += weight(&self.table, symbol);
            let frequency = (1 + spare_slots * weighed / total - given) as u32;
            write_itf8(frequency, out);
            self.table[index(context, symbol)] = frequency << FREQUENCY_SHIFT | first_slot;
            first_slot += frequency;
        });
    }

    /// Takes the symbols backwards, and gives the final states.
    #[inline(always)]
    fn run(
        &self,
        simd: Simd,
        (order, usual): (Order, Option<u8>),
        blocks: &[&[u8]],
        packed: &mut [Vec<u8>],
    ) -> [u32; LANES] {
        let (mut states, mut round) = ([LEAST_STATE; LANES], [[IDLE; LANES]; ROUND]);
        let (mut bytes, lanes) =
            ([[0; _]; _], Vec::from_iter(blocks.iter().flat_map(|it| order.lanes(it))));
        let longest = blocks.iter().map(|block| block.len() / STATES + block.len() % STATES).max();
        for first in (0..longest.unwrap_or(0)).step_by(ROUND).rev() {
            self.look_up(simd, (order, usual), &lanes, first, &mut round);
            let ends = states::take(simd, &mut states, &round, blocks.len(), &mut bytes);
            for ((packed, bytes), end) in packed.iter_mut().zip(&bytes).zip(ends) {
                packed.extend_from_slice(&bytes[..end]);
            }
        }
        states
    }

    /// Fills a `round` with the steps of each lane from its `first` on. Where the `usual` symbol follows
    /// itself, it need not look.
    #[inline(always)]
    fn look_up(
        &self,
        simd: Simd,
        (order, usual): (Order, Option<u8>),
        lanes: &[&[u8]],
        first: usize,
        round: &mut Round,
    ) {
        if let Some(usual) = usual {
            round.fill([self.table[index(usual, usual)]; LANES]);
        }
        for (lane, symbols) in (0..LANES).zip(lanes) {
            let window = symbols.get(first.wrapping_sub(1)..).filter(|_| order == Order::One);
            let Some(window) = window.and_then(<[u8]>::first_chunk::<{ ROUND + 1 }>) else {
                for (at, steps) in (first..).zip(&mut *round) {
                    let (context, symbol) = match order {
                        Order::Zero => (&0, symbols.get(STATES * at)),
                        Order::One => {
                            (symbols.get(at.wrapping_sub(1)).unwrap_or(&0), symbols.get(at))
                        }
                    };
                    steps[lane] = symbol.map_or(IDLE, |&it| self.table[index(*context, it)]);
                }
                continue;
            };
            prefetch(symbols, first.wrapping_sub(2 * ROUND));
            let mut indexes = [0; ROUND];
            for (at, it) in indexes.iter_mut().enumerate() {
                *it = index(window[at], window[at + 1]) as u16;
            }
            let step = |at: usize| self.table[usize::from(indexes[at])];
            let (Some(usual), [before, own @ ..]) = (usual, window) else {
                for (at, steps) in round.iter_mut().enumerate() {
                    steps[lane] = step(at);
                }
                continue;
            };
            let unusual = !simd.equal(own, &[usual; ROUND]);
            let mut left = unusual | unusual << 1 | u64::from(*before != usual);
            // A few needless look-ups cost less than a loop whose end cannot be foreseen.
            while left != 0 {
                for _ in 0..8 {
                    let at = left.trailing_zeros() as usize % ROUND;
                    round[at][lane] = step(at);
                    left &= left.wrapping_sub(1);
                }
            }
        }
    }
}

/// Each context's row is rotated. Otherwise the parts that are in use would crowd a few sets of the cache.
#[inline(always)]
fn index(context: u8, symbol: u8) -> usize {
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
