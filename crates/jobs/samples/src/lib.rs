//! Whose reads a calling campaign has, and what earlier outputs have kept of them.
//!
//! A row of the [`sheet`] names either reads, or evidence by its id. The [`archive`] is the evidence in an output, and
//! [`pin`] turns rows of reads into ids. Nothing here aligns or calls, or knows which build it is part of.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod archive;
mod intervals;
pub mod pin;
mod sample;
pub mod scratch;
pub mod sheet;
pub mod slice;
pub mod spool;
mod tally;
pub mod text;

pub use self::{
    intervals::Intervals,
    sample::Sample,
    tally::{PairCounts, Tally},
};
