//! How a sample's reads err, as learnt from those reads.
//!
//! Each region learns for itself, since a region's reads are all that one reducer is sure to see:
//! anything gathered over a range of keys would depend on where the range was cut.

mod context;
mod quality;
mod slippage;

pub use self::{
    context::{ContextCounts, Contexts, Substitution},
    quality::{BaseCounts, Calibration},
    slippage::{RepeatReads, SlipCounts, Slippage},
};

/// The rates by which reads are weighed.
pub struct ErrorModel {
    pub calibration: Calibration,
    pub slippage: Slippage,
}

/// The Phred score of a probability.
pub fn phred(chance: f64) -> f64 {
    -10.0 * libm::log10(chance)
}

/// The probability of a Phred score.
pub fn chance(phred: f64) -> f64 {
    libm::exp10(phred / -10.0)
}

/// `f64::powi` may round differently from one processor to another.
pub fn power(mut base: f64, mut exponent: u32) -> f64 {
    let mut product = 1.0;
    while exponent > 0 {
        product *= if exponent & 1 == 1 { base } else { 1.0 };
        (base, exponent) = (base * base, exponent >> 1);
    }
    product
}
