//! What a small share of a deep pile can prove.
//!
//! Each read is weighed as if its errors were its own. But reads that belong elsewhere, or that are
//! misaligned, err together, and come in proportion to the depth. So in a deep pile they would prove a
//! heterozygote however small their share, although a heterozygote explains that share no better.

use crate::errors::phred;

/// Which of two alleles the fewer reads show.
#[derive(Clone, Copy)]
pub enum Minority {
    /// The one that is nearer to the reference. An aligner favours its reads, so a heterozygote seldom has
    /// too few of them.
    Nearer,
    /// The one that is further, whose reads a heterozygote may well have lost.
    Further,
}

/// The odds in decibels against a site's having such reads.
const RARITY: f64 = 50.0;

/// The most decibels by which they favour the homozygote. It is more than any prior is against it.
const MOST_BELIEF: f64 = 30.0;

/// The most decibels by which a heterozygote can beat the homozygote of the allele that `major` reads
/// show, if `minor` reads show the other. It is negative if those are likelier to be strays.
pub fn most_for_heterozygote(major: u32, minor: u32, minority: Minority) -> Option<f64> {
    // In a pile of 250, these break even at a share of 0.22 and of 0.15.
    let share = match minority {
        Minority::Nearer => 0.07,
        Minority::Further => 0.015,
    };
    let (major, minor) = (f64::from(major), f64::from(minor));
    let as_strays = major * phred(1.0 - share) + minor * phred(share);
    let as_heterozygote = (major + minor) * phred(0.5);
    (as_strays < as_heterozygote).then(|| (RARITY + as_strays - as_heterozygote).max(-MOST_BELIEF))
}
