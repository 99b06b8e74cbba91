//! The heads of frames and blocks, as they travel.

use super::MAX_BLOCK_BYTES;
use crate::{topology::Stage, view::Rank};

/// What precedes a frame's piece of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FrameHead {
    /// The exchange's number. It is wide enough never to wrap, since a stale credit may sit in an
    /// idle link for any number of exchanges.
    pub exchange: u32,
    pub plan: u8,
    pub stage: Stage,
    /// The stream ends with this frame.
    pub last: bool,
    /// For the stream of the same stage that runs the other way.
    pub credit_bytes: u32,
}

/// What precedes each block in a stream. It never straddles two frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct BlockHead {
    pub origin: Rank,
    pub destination: Rank,
    pub bytes: usize,
}

impl FrameHead {
    pub const BYTES: usize = 11;

    pub fn encode(self) -> [u8; Self::BYTES] {
        let ([a, b, c, d], [e, f, g, h]) =
            (self.exchange.to_le_bytes(), self.credit_bytes.to_le_bytes());
        [a, b, c, d, self.plan, self.stage.0, self.last.into(), e, f, g, h]
    }

    pub fn decode(frame: &[u8]) -> Option<(Self, &[u8])> {
        let (&[a, b, c, d, plan, stage, last, credit @ ..], data) =
            frame.split_first_chunk::<{ Self::BYTES }>()?;
        let exchange = u32::from_le_bytes([a, b, c, d]);
        let (last, credit_bytes) = (last.try_into().ok()?, u32::from_le_bytes(credit));
        Some((Self { exchange, plan, stage: Stage(stage), last, credit_bytes }, data))
    }
}

impl BlockHead {
    pub const BYTES: usize = 8;
    /// Eight million nodes, which leaves 18 bits for the length.
    const RANK_BITS: u32 = 23;

    pub fn encode(self) -> [u8; Self::BYTES] {
        let route = u64::from(self.destination.0) << Self::RANK_BITS | u64::from(self.origin.0);
        ((self.bytes as u64) << (2 * Self::RANK_BITS) | route).to_le_bytes()
    }

    pub fn decode(stream: &[u8]) -> Option<(Self, &[u8])> {
        let (head, rest) = stream.split_first_chunk()?;
        let head = u64::from_le_bytes(*head);
        let rank = |bits: u64| Rank((bits % (1 << Self::RANK_BITS)) as u32);
        let bytes = (head >> (2 * Self::RANK_BITS)) as usize;
        Some((Self { origin: rank(head), destination: rank(head >> Self::RANK_BITS), bytes }, rest))
    }

    pub fn is_valid(self, nodes: u32) -> bool {
        self.origin.0.max(self.destination.0) < nodes && (1..=MAX_BLOCK_BYTES).contains(&self.bytes)
    }
}
