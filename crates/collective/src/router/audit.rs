//! Counting what went into an exchange and what came out.

use std::{
    iter::Sum,
    ops::{Add, AddAssign},
};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::view::Rank;

/// One node's account of an exchange.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The blocks that it gave. Summed over all nodes, this must equal `received`.
    pub sent: Audit,
    /// The blocks that it got.
    pub received: Audit,
    /// The frames that it sent, of data and of credit, for itself and as a relay.
    pub messages: u64,
    /// The size of those frames.
    pub wire_bytes: u64,
    /// How many nodes it sent data to.
    pub peers: u32,
}

/// A fingerprint of a set of blocks, whatever their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// How many there were.
    pub blocks: u64,
    /// Their size.
    pub bytes: u64,
    /// The sum of a hash of each, with its origin and destination. An exclusive or would miss the
    /// loss of two equal blocks.
    pub checksum: u64,
}

impl Audit {
    pub(super) fn of(origin: Rank, destination: Rank, block: &[u8]) -> Self {
        let route = u64::from(origin.0) << 32 | u64::from(destination.0);
        // A CRC is the quickest way through the bytes, but it is linear, so it is mixed again.
        let checksum = xxh3_64_with_seed(&crc32fast::hash(block).to_le_bytes(), route);
        Self { blocks: 1, bytes: block.len() as u64, checksum }
    }
}

/// The tally of several nodes has the peers of the one with the most.
impl Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            sent: self.sent + other.sent,
            received: self.received + other.received,
            messages: self.messages + other.messages,
            wire_bytes: self.wire_bytes + other.wire_bytes,
            peers: self.peers.max(other.peers),
        }
    }
}

impl Add for Audit {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            blocks: self.blocks.wrapping_add(other.blocks),
            bytes: self.bytes.wrapping_add(other.bytes),
            checksum: self.checksum.wrapping_add(other.checksum),
        }
    }
}

impl AddAssign for Audit {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Audit {
    fn sum<I: Iterator<Item = Self>>(audits: I) -> Self {
        audits.fold(Self::default(), Add::add)
    }
}
