//! What a base's reported quality leaves out: which base was read for which, and how well its read went.
//!
//! Damage turns C into T, and a sequencer most often repeats the base before. And a few reads have most of the
//! errors. That matters most where all qualities are alike, as in SRA Lite.

use super::phred;
use crate::{allele, read::packed::POOR_QUALITY};

/// A wrong base as the sequencer met it: the base before, the true one, and the one that it gave.
#[derive(Clone, Copy)]
pub struct Substitution {
    codes: [usize; 3],
    /// Poor bases and good ones err for different reasons.
    is_good: bool,
}

/// The errors of a region, by their context.
#[derive(Clone, Default)]
pub struct ContextCounts {
    errors: [Table; 2],
    /// How often the reference has each base after each other, on both strands.
    pairs: [[f64; 4]; 4],
    /// The sums over reads of their lengths, and of the squares of those.
    lengths: [f64; 2],
    /// The errors of good bases, and the ordered pairs of those that share a read.
    good_errors: [f64; 2],
}

/// The decibels by which an error is rarer than its quality says, for each context.
pub struct Contexts {
    substitutions: [Table; 2],
    /// Of good bases.
    errors_a_base: f64,
    /// The shape of the gamma distribution of the reads' error rates. The smaller, the more they differ.
    /// There is none if they are taken to be alike.
    evenness: Option<f64>,
    /// By its length, what [`of_read`](Self::of_read) says of a read without errors, as most are.
    flawless: Vec<f64>,
}

type Table = [[[f64; 4]; 4]; 4];

/// A context is taken to be like the others as firmly as if it had shown so many errors.
const PRIOR_ERRORS: f64 = 6.0;

/// A few ruined reads would make all others seem nearly flawless.
const LEAST_EVENNESS: f64 = 0.4;

/// That of two mates of 150 bases, merged.
const LONGEST_USUAL_READ: usize = 300;

impl Substitution {
    /// That of a `base` of this reported `quality` that faces the middle one of three of the `reference`.
    #[inline]
    pub fn new(reference: [u8; 3], base: u8, quality: u8, is_reverse: bool) -> Self {
        let bases = [reference[if is_reverse { 2 } else { 0 }], reference[1], base];
        let code = |base| usize::from(allele::code(base) ^ if is_reverse { COMPLEMENT } else { 0 });
        Self { codes: bases.map(code), is_good: quality >= POOR_QUALITY }
    }

    pub fn is_good(self) -> bool {
        self.is_good
    }
}

/// What turns a base's code into its complement's.
const COMPLEMENT: u8 = 2;

impl ContextCounts {
    /// Counts a sample of the neighbours in a stretch that has reads.
    pub fn add_reference(&mut self, bases: &[u8]) {
        for pair in bases.windows(2).step_by(7) {
            let [a, b] = [pair[0], pair[1]].map(allele::code);
            self.pairs[usize::from(a)][usize::from(b)] += 1.0;
            self.pairs[usize::from(b ^ COMPLEMENT)][usize::from(a ^ COMPLEMENT)] += 1.0;
        }
    }

    /// Counts a mismatch, which is an error rather than a variant with this chance.
    #[inline]
    pub fn add_mismatch(
        &mut self,
        Substitution { codes: [a, b, c], is_good }: Substitution,
        chance: f64,
    ) {
        self.errors[usize::from(is_good)][a][b][c] += chance;
    }

    /// Counts a read, of whose good bases so many are `errors`.
    #[inline]
    pub fn add_read(&mut self, length: usize, errors: f32) {
        let (length, errors) = (length as f64, f64::from(errors));
        self.lengths[0] += length;
        self.lengths[1] += length * length;
        self.good_errors[0] += errors;
        self.good_errors[1] += errors * (errors - 1.0).max(0.0);
    }

    pub fn fit(&self) -> Contexts {
        let all_pairs = self.pairs.as_flattened().iter().sum::<f64>().max(1.0);
        let ratio = |seen: f64, foretold: f64| (seen + PRIOR_ERRORS) / (foretold + PRIOR_ERRORS);
        // Each kind of substitution is fitted first, and then each base that may come before it.
        let substitutions = self.errors.map(|errors| {
            let all: f64 = errors.as_flattened().as_flattened().iter().sum();
            let foretold = |a: usize, b: usize| all * self.pairs[a][b] / all_pairs / 3.0;
            let cell = |a: usize, b: usize, c: usize| {
                let seen = errors.iter().map(|it| it[b][c]).sum();
                let kind = ratio(seen, (0..4).map(|a| foretold(a, b)).sum());
                phred(kind * ratio(errors[a][b][c], kind * foretold(a, b)))
            };
            std::array::from_fn(|a| std::array::from_fn(|b| std::array::from_fn(|c| cell(a, b, c))))
        });
        let errors_a_base = (self.good_errors[0] + 1.0) / (self.lengths[0] + 1000.0);
        let by_chance = errors_a_base * errors_a_base * self.lengths[1];
        let excess = ratio(self.good_errors[1], by_chance) - 1.0;
        // Where the sequencer marks its errors, reads with several good ones are rather from elsewhere.
        let [poor, good] =
            self.errors.map(|it| it.as_flattened().as_flattened().iter().sum::<f64>());
        let evenness =
            (poor < 0.3 * good && excess > 0.0).then(|| excess.recip().max(LEAST_EVENNESS));
        let contexts = Contexts { substitutions, errors_a_base, evenness, flawless: Vec::new() };
        let flawless =
            (0..LONGEST_USUAL_READ).map(|length| contexts.of_read(length, 0.0)).collect();
        Contexts { flawless, ..contexts }
    }
}

impl Contexts {
    /// Whether a read's other errors count.
    pub fn tells_reads_apart(&self) -> bool {
        self.evenness.is_some()
    }

    #[inline]
    pub fn of_substitution(&self, Substitution { codes: [a, b, c], is_good }: Substitution) -> f64 {
        self.substitutions[usize::from(is_good)][a][b][c]
    }

    /// That of a good base in a read of this `length`, which has so many other `errors` of good bases.
    #[inline]
    pub fn of_read(&self, length: usize, errors: f32) -> f64 {
        let usual = self.errors_a_base * length as f64;
        self.evenness.map_or(0.0, |it| match self.flawless.get(length) {
            Some(&decibels) if errors == 0.0 => decibels,
            _ => phred((it + f64::from(errors)) / (it + usual)),
        })
    }
}
