//! Counts of one sample's reads.

mod pairs;

use anyhow::Result;
use derive_more::AddAssign;
use serde::{Deserialize, Serialize};

pub use self::pairs::PairCounts;
use crate::sheet::Digest;

/// Counts of some of one sample's reads. They ride through the shuffles, so each read counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, AddAssign)]
pub struct Tally {
    /// All of them.
    pub reads: u64,
    /// Their lengths, added up.
    pub bases: u64,
    /// Those that have a place.
    pub mapped: u64,
    /// How their mates lie.
    pub pairs: PairCounts,
    /// The reads that reached the sieve.
    pub sifted: u64,
    /// Those that it has found to be duplicates.
    pub duplicates: u64,
    /// Release 0.1.0 stored the bases on its targets here. They now come from the windows' depths.
    pub unused: u64,
    /// The files that they came from.
    pub files: Digest,
}

impl Tally {
    /// As evidence stores it.
    pub fn encode(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_stdvec(self)?)
    }
}
