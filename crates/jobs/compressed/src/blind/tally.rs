//! Adds up where each symbol occurs, which gives a text's lines and checksum once its placeholders
//! are known.

use super::{Legend, crc::Polynomial};

/// Neighbouring places have sums of their own. Otherwise each addition in a run of one symbol would
/// wait for the one before.
const LANES: usize = 16;

/// A cache line more than there are symbols, or one symbol's sums would all fall in two sets of the cache.
const ROW_SUMS: usize = 256 + 8;

pub struct Tally {
    /// How much text it has taken.
    pub bytes: u64,
    /// For each symbol, the number of its places and the sum of their weights.
    totals: Vec<(u64, Polynomial)>,
    /// That of the next place.
    weight: Polynomial,
}

impl Tally {
    pub fn new() -> Self {
        Self { bytes: 0, totals: vec![(0, Polynomial(0)); 256], weight: Polynomial::ONE }
    }

    /// Takes the next symbols.
    pub fn add(&mut self, symbols: &[u8]) {
        symbols.chunks(1 << 30).for_each(|chunk| self.add_chunk(chunk));
    }

    fn add_chunk(&mut self, symbols: &[u8]) {
        let after = |weight, places| (0..places).fold(weight, |it, _| Polynomial::next_weight(it));
        let [next_place, next_group] = [1, LANES].map(|it| after(Polynomial::ONE, it).multiplier());
        // Each count is in the upper half. The lower adds up the weights of the groups' first places.
        let mut sums = [[0u64; ROW_SUMS]; LANES];
        let mut add_group = |symbols: &[u8], weight: Polynomial| {
            for (sums, &symbol) in sums.iter_mut().zip(symbols) {
                let sum = &mut sums[usize::from(symbol)];
                *sum = (*sum ^ u64::from(weight.0)) + (1 << 32);
            }
        };
        let ((groups, rest), mut weight) = (symbols.as_chunks::<LANES>(), self.weight);
        for group in groups {
            add_group(group, weight);
            weight = next_group(weight);
        }
        add_group(rest, weight);

        for (symbol, (count, total)) in self.totals.iter_mut().enumerate() {
            let lanes = sums.iter().map(|sums| sums[symbol]);
            if lanes.clone().any(|sum| sum != 0) {
                *count += lanes.clone().map(|sum| sum >> 32).sum::<u64>();
                *total ^=
                    lanes.rfold(Polynomial(0), |all, sum| next_place(all) ^ Polynomial(sum as u32));
            }
        }
        (self.weight, self.bytes) = (after(weight, rest.len()), self.bytes + symbols.len() as u64);
    }

    /// The checksum after the text, if this is the `checksum` before it, and the text's newlines.
    pub fn resolve(&self, legend: &Legend, checksum: u32) -> (u32, u64) {
        let (mut register, mut newlines) = (Polynomial(!checksum), 0);
        for (symbol, &(count, weight)) in (0..=u8::MAX).zip(&self.totals).filter(|it| it.1.0 > 0) {
            register ^= Polynomial(legend.byte(symbol).into()) * weight;
            newlines += if legend.byte(symbol) == b'\n' { count } else { 0 };
        }
        (!(register * Polynomial::shift(self.bytes)).0, newlines)
    }
}
