//! Counts of one sample's reads.

use std::ops::AddAssign;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::pairs::PairCounts;
use crate::sheet::Digest;

/// Counts of some of one sample's reads. They ride through the shuffles, so each read counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.reads += other.reads;
        self.bases += other.bases;
        self.mapped += other.mapped;
        self.pairs += other.pairs;
        self.sifted += other.sifted;
        self.duplicates += other.duplicates;
        self.files += other.files;
    }
}
