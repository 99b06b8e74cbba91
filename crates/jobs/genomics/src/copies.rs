//! `--cnv`: deletions and duplications of a kilobase or more, from the depths and breakpoints in the evidence.
//!
//! Each sample is first judged alone ([`Track`]). Its depth is binned, turned into copies by its own
//! [`calibration`], and cut into [`segments`], in which its [`hets`] and [`junctions`] have a say. Those that are more
//! than chance [`steps`] and differ from its ploidy are its [`Event`]s. One that a [`bias`] could explain does not pass.
//! The last stage takes a *tract* of the genome at a time, and gives events with the same ends one record
//! (see [`loci`]). No sample has a say in another's copies. See `journal/copy-number.md`.

mod bias;
mod calibration;
mod count;
mod events;
mod hets;
mod homozygosity;
mod junctions;
mod loci;
mod repeats;
mod segments;
mod steps;
mod track;

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use self::{count::Count, hets::Hets};
pub use self::{
    loci::{Locus, call_tract},
    track::{Track, Window},
};
use crate::{
    grid::WINDOW,
    sheet::Sex,
    study::{Inheritance, Study},
};

/// The positions in a bin.
const BIN: u64 = 128;

/// The positions in a tract.
const TRACT: u64 = 256 * WINDOW as u64;

/// A tract also gets the depths this far beyond it, so it has those of any locus up to this length.
const MARGIN: u64 = 1 << 15;

/// What stray reads amount to, where a sample has no copy.
const NO_COPY: f64 = 0.06;

/// A stretch in which one sample has more or fewer copies than its ploidy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Event {
    span: Range<u64>,
    /// Where its start and its end may really be.
    ends: [RangeInclusive<u64>; 2],
    /// Its copies, apart from any events within it.
    count: Count,
    /// The copies around it: those of the event that it lies in, or else the ploidy.
    background: u8,
    /// How many of its two ends are at breakpoints.
    sharp_ends: u8,
    /// The logarithm of its likelihood ratio.
    score: f64,
    /// The log odds, by its depth, its breakpoints and its SNPs together, that it is a [`bias`] of the library.
    for_bias: f64,
}

impl Event {
    fn is_gain(&self) -> bool {
        self.count.copies > self.background
    }

    fn length(&self) -> u64 {
        self.span.end - self.span.start
    }

    fn overlap(&self, other: &Self) -> u64 {
        self.span.end.min(other.span.end).saturating_sub(self.span.start.max(other.span.start))
    }

    /// Whether the two may have the same ends.
    fn coincides_with(&self, other: &Self) -> bool {
        let mut ends = self.ends.iter().zip(&other.ends);
        ends.all(|(own, other)| own.start() <= other.end() && other.start() <= own.end())
            && 2 * self.overlap(other) >= self.length().max(other.length())
    }

    /// Puts first the one whose ends are better known.
    fn by_merit(&self, other: &Self) -> std::cmp::Ordering {
        other.sharp_ends.cmp(&self.sharp_ends).then(other.score.total_cmp(&self.score))
    }
}

/// Where reads leave the reference. See [`crate::evidence::Breakpoint`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Border {
    position: u64,
    rises: bool,
}

/// What a sample sends to a tract. All samples' events come before any depths.
#[derive(Serialize, Deserialize)]
enum Message {
    Event(Event),
    Depths(Depths),
}

/// One sample's depths in a tract.
#[derive(Serialize, Deserialize)]
struct Depths {
    /// Each bin's copies, in [`Self::UNITS`], or [`Self::UNUSABLE`].
    bins: Vec<u8>,
    /// By the number of their bin.
    hets: Vec<(u16, Hets)>,
    borders: Vec<Border>,
    /// The independent fragments that a bin has for each copy.
    weight: f64,
}

impl Depths {
    const UNITS: f64 = 16.0;
    const UNUSABLE: u8 = u8::MAX;
}

/// The usual copies at a position. There are none to compare with on the mitochondrion, on a woman's Y, or
/// on the sex chromosomes of a sample whose sex is not known.
pub fn ploidy(study: &Study, sex: Sex, position: u64) -> Option<u8> {
    match (study.karyotype.at(position), sex) {
        (Inheritance::Autosomal, _) | (Inheritance::X, Sex::Female) => Some(2),
        (Inheritance::X | Inheritance::Y, Sex::Male) => Some(1),
        _ => None,
    }
}

/// The Poisson log-likelihood of seeing so many copies, for each unit of weight, less what all means share.
fn log_likelihood(seen: f64, mean: f64) -> f64 {
    let mean = mean.max(NO_COPY);
    seen * libm::log(mean) - mean
}
