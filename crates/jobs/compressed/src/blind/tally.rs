//! Adds up where each symbol occurs, which gives a text's lines and checksum once its placeholders
//! are known.

use std::{cell::RefCell, sync::LazyLock};

use super::{SYMBOLS, crc::Polynomial, window::CHUNK_SYMBOLS};

/// Neighbouring places have sums of their own. Otherwise each addition in a run of one symbol would
/// wait for the one before.
const LANES: usize = 8;

/// The weight of each place in a chunk, and of the place after it.
static WEIGHTS: LazyLock<Vec<Polynomial>> = LazyLock::new(|| {
    let weights = std::iter::successors(Some(Polynomial::ONE), |it| Some(it.next_weight()));
    weights.take(CHUNK_SYMBOLS + 1).collect()
});

thread_local! {
    /// For the chunk in hand: each symbol's count in the upper half, and its weight in the lower.
    /// Between chunks they are all zero. They are kept because the first write to a new page that
    /// has been read interrupts every other thread of the node.
    static SUMS: RefCell<Box<[[u64; LANES]]>> = RefCell::new(vec![[0; LANES]; SYMBOLS].into());
}

/// All occurrences of one symbol.
#[derive(Clone, Copy)]
pub struct Total {
    pub count: u64,
    pub weight: Polynomial,
    pub symbol: u16,
}

pub struct Tally {
    /// The symbols that may occur again, followed by those that have died out.
    totals: Vec<Total>,
    alive: usize,
    /// The weight of the next chunk's first place.
    weight: Polynomial,
}

impl Tally {
    pub fn new() -> Self {
        let total = |symbol| Total { count: 0, weight: Polynomial(0), symbol: symbol as u16 };
        Self { totals: (0..SYMBOLS).map(total).collect(), alive: SYMBOLS, weight: Polynomial::ONE }
    }

    /// Takes the next chunk. Unless it is the last, it must be longer than a window.
    pub fn add(&mut self, chunk: &[u16]) {
        SUMS.with_borrow_mut(|sums| self.add_with(chunk, sums));
    }

    /// Those of the symbols that occurred.
    pub fn into_totals(mut self) -> Vec<Total> {
        self.totals.retain(|total| total.count > 0);
        self.totals.shrink_to_fit();
        self.totals
    }

    fn add_with(&mut self, chunk: &[u16], sums: &mut [[u64; LANES]]) {
        let weights = &WEIGHTS[..chunk.len()];
        let mut add_group = |symbols: &[u16], weights: &[Polynomial]| {
            for (lane, (&symbol, weight)) in (0..LANES).zip(symbols.iter().zip(weights)) {
                let sum = &mut sums[usize::from(symbol)][lane];
                *sum = (*sum ^ u64::from(weight.0)) + (1 << 32);
            }
        };
        let (symbols, weights) = (chunk.as_chunks::<LANES>(), weights.as_chunks::<LANES>());
        symbols.0.iter().zip(weights.0).for_each(|(symbols, weights)| add_group(symbols, weights));
        add_group(symbols.1, weights.1);

        let scale = self.weight.multiplier();
        for at in (0..self.alive).rev() {
            let total = &mut self.totals[at];
            let sums = std::mem::take(&mut sums[usize::from(total.symbol)]);
            if sums != [0; LANES] {
                total.count += sums.iter().map(|sum| sum >> 32).sum::<u64>();
                total.weight ^= scale(Polynomial(sums.iter().fold(0, |all, sum| all ^ sum) as u32));
            } else if total.symbol > u8::MAX.into() {
                // Nothing is left to copy this placeholder from.
                self.alive -= 1;
                self.totals.swap(at, self.alive);
            }
        }
        self.weight = self.weight * WEIGHTS[chunk.len()];
    }
}
