//! How often a read gains or loses bases, by the unit and length of the repeat that they lie in.
//!
//! The rates are fitted by expectation and maximisation at the repeats of the reference. The reads of
//! a repeat count as far as the sample is likely to have the reference's length there.

use super::{chance, power};
use crate::{prior, repeat::Repeat};

/// What the reads show at the reference's repeats, and elsewhere.
#[derive(Default)]
pub struct SlipCounts {
    /// The reads across those repeats at which no read has a gap.
    unanimous: Table,
    disputed: Vec<RepeatReads>,
    /// Bases, and the lone gaps among them that lie in no tandem repeat.
    bases: f64,
    plain_gaps: f64,
}

/// The reads across one repeat of the reference.
pub struct RepeatReads {
    pub repeat: Repeat,
    /// Those that have its length.
    pub unchanged: u32,
    /// Each other length as a change in units, and its reads.
    pub changed: Vec<(i32, u32)>,
}

/// The chance of each slip.
#[derive(Clone)]
pub struct Slippage {
    rates: Table,
    /// The share of slips that shorten the repeat.
    shortening: f64,
    /// The chance that a slip goes one unit further.
    further: f64,
    /// The rate of gaps for each base outside tandem repeats.
    plain: f64,
    /// The slips that all this was learnt from.
    seen: f64,
}

impl SlipCounts {
    pub fn add_repeat(&mut self, reads: RepeatReads) {
        match reads.changed.is_empty() {
            true => *cell(&mut self.unanimous, reads.repeat) += f64::from(reads.unchanged),
            false if self.disputed.len() < MOST_DISPUTED => self.disputed.push(reads),
            false => {}
        }
    }

    pub fn add_plain(&mut self, bases: f64, gaps: f64) {
        self.bases += bases;
        self.plain_gaps += gaps;
    }

    pub fn fit(&self) -> Slippage {
        let plain = (self.plain_gaps + 1.0) / (self.bases + 1.0 / USUAL_PLAIN_RATE);
        // Starting high lets a sample that does slip show it. One that does not soon comes down.
        let rates = [TRACTS.map(|tract| (0.005 * (tract - 5) as f64).min(0.25)); UNITS];
        let start = Slippage { rates, shortening: 0.5, further: 0.2, plain, seen: 0.0 };
        (0..ROUNDS).fold(start, |last, _| self.improve(&last))
    }

    fn improve(&self, last: &Slippage) -> Slippage {
        let (mut reads, mut slips) = (self.unanimous, Table::default());
        let (mut all, mut shorter, mut steps) = (4.0, 2.4, 5.0);
        for disputed in &self.disputed {
            let weight = last.chance_of_reference(disputed);
            *cell(&mut reads, disputed.repeat) += weight * f64::from(disputed.unchanged);
            for &(change, count) in &disputed.changed {
                let count = weight * f64::from(count);
                *cell(&mut reads, disputed.repeat) += count;
                *cell(&mut slips, disputed.repeat) += count;
                all += count;
                shorter += if change < 0 { count } else { 0.0 };
                steps += count * f64::from(change.unsigned_abs().min(4));
            }
        }
        let rates = smooth(&slips, &reads);
        let (shortening, further) = (shorter / all, 1.0 - all / steps);
        Slippage { rates, shortening, further, plain: last.plain, seen: all }
    }
}

impl Slippage {
    /// The chance that a read of `repeat` is longer than it by `change` bases, or shorter.
    pub fn chance(&self, repeat: Repeat, change: i32) -> f64 {
        let length = change.unsigned_abs() as usize;
        // A gap can arise at any of the places that give the same read.
        let places = 1 + repeat.tract.saturating_sub(repeat.unit).min(4);
        let plain = self.plain * places as f64 / (2 * length * length) as f64;
        match repeat.is_tandem() {
            true => plain.max(self.slip(repeat, change / repeat.unit as i32)),
            false => plain,
        }
    }

    /// Multiples of these chances, and how likely each is to hold at any one repeat. Repeats of one
    /// length differ, and a fit to few slips may be well off.
    pub fn scales(&self) -> [(f64, f64); 3] {
        let doubt = self.seen.max(16.0).sqrt().recip();
        let (high, share) = (1.0 + 9.0 * doubt, 0.9 * doubt);
        [(0.6, 0.2), (1.0, 0.8 - share), (high, share)]
    }

    fn rate(&self, repeat: Repeat) -> f64 {
        let (unit, tract) = place(repeat);
        self.rates[unit][tract]
    }

    fn slip(&self, repeat: Repeat, units: i32) -> f64 {
        let direction = if units < 0 { self.shortening } else { 1.0 - self.shortening };
        let distance = power(self.further, units.unsigned_abs().clamp(1, 8) - 1);
        self.rate(repeat) * direction * (1.0 - self.further) * distance
    }

    /// The chance that both of the sample's chromosomes have the reference's length.
    fn chance_of_reference(&self, reads: &RepeatReads) -> f64 {
        let repeat = reads.repeat;
        let given = |read: i32, allele: i32| match read - allele {
            0 => 1.0 - self.rate(repeat),
            units => self.slip(repeat, units),
        };
        let lengths = || reads.changed.iter().copied().chain([(0, reads.unchanged)]);
        let odds = |[a, b]: [i32; 2]| {
            let ratio = |read| (given(read, a) + given(read, b)) / 2.0 / given(read, 0);
            lengths().fold(1.0, |odds: f64, (read, count)| {
                (odds * power(ratio(read), count).min(1e100)).min(1e100)
            })
        };
        let commonest = reads.changed.iter().max_by_key(|(_, count)| count).map_or(0, |it| it.0);
        let variant: f64 = lengths().map(|(other, _)| odds([commonest, other])).sum();
        1.0 / (1.0 + variant * chance(prior::of_repeat(repeat, commonest.unsigned_abs() as usize)))
    }
}

/// By unit, and then by tract.
type Table = [[f64; TRACTS.len()]; UNITS];

/// Units of 1, of 2, and of more.
const UNITS: usize = 3;

/// The least length of each class of tracts.
const TRACTS: [usize; 12] = [6, 7, 8, 9, 10, 12, 14, 17, 20, 24, 30, 40];

/// What is believed of a sample before it has shown more than a gap or two: the rate of slips in
/// a run of 12 bases, and that of gaps outside repeats.
const USUAL_RATE: f64 = 0.02;
const USUAL_PLAIN_RATE: f64 = 2e-5;

const ROUNDS: usize = 3;
const MOST_DISPUTED: usize = 2000;

/// No repeat is taken to slip in more of its reads.
const HIGHEST_RATE: f64 = 0.4;

/// The rates of all classes. Long tracts are few, so a power of the tract's length is fitted to all
/// classes first, and each class is drawn towards that curve with the weight of a few slips.
fn smooth(slips: &Table, reads: &Table) -> Table {
    const WEIGHT: f64 = 4.0;
    let log_likelihood = |curve: &Table| {
        let classes =
            curve.iter().flatten().zip(slips.iter().flatten().zip(reads.iter().flatten()));
        let each = classes.map(|(&rate, (&slips, reads))| {
            if slips > 0.0 { slips * libm::log(rate) - reads * rate } else { -reads * rate }
        });
        each.sum::<f64>()
    };
    // With few slips to go by, a middling power is the safest.
    let curves = (2..=6).map(|exponent| (curve(exponent, slips, reads), f64::from(exponent) - 3.5));
    let scored = curves.map(|(curve, oddness)| (log_likelihood(&curve) - oddness * oddness, curve));
    let (_, curve) = scored.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default();
    table(|unit, tract| {
        let rate =
            (slips[unit][tract] + WEIGHT) / (reads[unit][tract] + WEIGHT / curve[unit][tract]);
        rate.min(HIGHEST_RATE)
    })
}

/// Rates that grow as this power of the length until they level off, and foretell all `slips`.
fn curve(exponent: u32, slips: &Table, reads: &Table) -> Table {
    let shape =
        table(|unit, tract| power((TRACTS[tract] - 2) as f64 / (unit + 1) as f64 / 10.0, exponent));
    let rates = |scales: [f64; UNITS]| {
        table(|unit, tract| 1.0 / (1.0 / (scales[unit] * shape[unit][tract]) + 1.0 / HIGHEST_RATE))
    };
    let seen = slips.map(|slips| slips.iter().sum::<f64>());
    let mut scales = [USUAL_RATE; UNITS];
    for _ in 0..6 {
        let rates = rates(scales);
        let foretold: [f64; UNITS] = std::array::from_fn(|unit| {
            rates[unit].iter().zip(&reads[unit]).map(|(rate, reads)| rate * reads).sum()
        });
        // Runs of one base are the commonest. They are drawn to the usual rate, and others to them.
        for unit in 0..UNITS {
            let (expected, weight) = if unit == 0 { (USUAL_RATE, 0.25) } else { (scales[0], 2.0) };
            scales[unit] =
                (seen[unit] + weight) / (foretold[unit] / scales[unit] + weight / expected);
        }
    }
    rates(scales)
}

fn table(cell: impl Fn(usize, usize) -> f64) -> Table {
    std::array::from_fn(|unit| std::array::from_fn(|tract| cell(unit, tract)))
}

fn place(repeat: Repeat) -> (usize, usize) {
    (repeat.unit.min(UNITS) - 1, TRACTS[1..].partition_point(|&least| least <= repeat.tract))
}

fn cell(table: &mut Table, repeat: Repeat) -> &mut f64 {
    let (unit, tract) = place(repeat);
    &mut table[unit][tract]
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPEAT: Repeat = Repeat { unit: 1, tract: 15 };

    /// Forty repeats of 20 reads, at a quarter of which the sample is heterozygous.
    fn fitted(slips: u32) -> f64 {
        let mut counts = SlipCounts::default();
        for locus in 0..40 {
            let variant = if locus % 4 == 0 { 10 } else { 0 };
            let changed = [(-1, slips), (2, variant)].into_iter().filter(|it| it.1 > 0).collect();
            let unchanged = 20 - slips - variant;
            counts.add_repeat(RepeatReads { repeat: REPEAT, unchanged, changed });
        }
        counts.fit().chance(REPEAT, -1)
    }

    #[test]
    fn the_rate_follows_the_slips_and_not_the_variants() {
        assert!(fitted(0) < 0.003, "{}", fitted(0));
        assert!((0.12..0.17).contains(&fitted(3)), "{}", fitted(3));
    }
}
