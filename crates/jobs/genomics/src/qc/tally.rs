//! Counts of one sample's reads.

use anyhow::Result;
use derive_more::AddAssign;
use serde::{Deserialize, Serialize};

use super::pairs::PairCounts;
use crate::sheet::Digest;

/// Counts of some of one sample's reads. They ride through the shuffles, so each read counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, AddAssign)]
pub struct Tally {
    pub reads: u64,
    pub bases: u64,
    pub mapped: u64,
    pub pairs: PairCounts,
    /// The reads that reached the sieve.
    pub sifted: u64,
    pub duplicates: u64,
    /// Release 0.1.0 stored the bases on its targets here. They now come from the windows' depths.
    pub unused: u64,
    /// The files that they came from.
    pub files: Digest,
}

impl Tally {
    pub fn encode(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_stdvec(self)?)
    }
}
