//! A record's file: a magic number, the envelope, and a checksum of both.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

const MAGIC: &[u8] = b"logstep record 1\n";

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Envelope {
    /// Exposes a file that was copied to the wrong name.
    pub position: u64,
    pub writer: String,
    /// Tells apart two files that one writer made for the same record.
    pub attempt: u64,
    pub record: Vec<u8>,
}

impl Envelope {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, MAGIC.to_vec()).expect("plain data serializes");
        bytes.extend(xxh3_128(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk()?;
        if xxh3_128(body) != u128::from_le_bytes(*checksum) {
            return None;
        }
        postcard::from_bytes(body.strip_prefix(MAGIC)?).ok()
    }
}
