//! The keys under which whole reads cross the first shuffle.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

/// At 30x this holds about five containers' worth of reads, so few containers are left short.
const BIN_BASES: u64 = 1 << 17;

/// A sample's pairs that are unmapped altogether are spread over at most so many bins.
const UNMAPPED_BINS: u64 = 64;

/// The number of the first bin of unmapped pairs. They come last in the file.
const FIRST_UNMAPPED: u64 = 1 << 39;

/// Reads of one sample that are encoded together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bin {
    pub sample: u32,
    number: u64,
}

impl Bin {
    /// Of the reads that start at or near this position of the genome.
    pub fn at(sample: u32, position: u64) -> Self {
        Self { sample, number: position / BIN_BASES }
    }

    /// Of the reads without a position in a batch whose first read has this name.
    pub fn unmapped(sample: u32, first_name: &[u8]) -> Self {
        Self { sample, number: FIRST_UNMAPPED + xxh3_64(first_name) % UNMAPPED_BINS }
    }

    /// The positions at which its reads start. Those of unmapped reads lie past any genome's end.
    pub fn span(self) -> Range<u64> {
        self.number * BIN_BASES..(self.number + 1) * BIN_BASES
    }

    /// The place of one of its containers among all of the sample's.
    pub fn container_order(self, container: u32) -> u64 {
        self.number << 24 | u64::from(container)
    }

    /// Its length tells it from the caller's keys.
    pub fn encode(self) -> [u8; 12] {
        let both = u128::from(self.sample) << 96 | u128::from(self.number) << 32;
        std::array::from_fn(|at| both.to_be_bytes()[at])
    }

    /// Gives nothing for a key of the caller's.
    pub fn decode(key: &[u8]) -> Option<Self> {
        let (sample, number) = key.split_first_chunk()?;
        let number = u64::from_be_bytes(number.try_into().ok()?);
        Some(Self { sample: u32::from_be_bytes(*sample), number })
    }
}
