//! What a link of the allgather carries.
//!
//! Messages travel in frames. A chunk's bytes follow their message bare, so that the kernel can
//! send them straight from the replica.

use std::{io, time::Duration};

use logstep_collective::swarm::{Chunk, Notice};
use logstep_io::{net::ReadHalf, time::timeout};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncReadExt, BufReader};

use crate::{
    LinkError,
    frame::{self, Decoded},
};

const MAX_MESSAGE_BYTES: usize = 64 << 10;

/// From a supplier. A subscriber sends only [`Request`](logstep_collective::swarm::Request)s.
#[derive(Serialize, Deserialize)]
pub(super) enum Supplied {
    Notice(Notice),
    Chunk { chunk: Chunk, checksum: u32 },
}

/// The reading half of a link, which fails after a silence.
pub(super) struct Inlet {
    stream: BufReader<ReadHalf>,
    patience: Duration,
}

impl Inlet {
    pub fn new(stream: ReadHalf, patience: Duration) -> Self {
        // Small, so that nearly all of a chunk bypasses it.
        Self { stream: BufReader::with_capacity(1024, stream), patience }
    }

    pub async fn message<T: DeserializeOwned>(&mut self) -> Result<T, LinkError> {
        let mut bytes = Vec::new();
        loop {
            match frame::decode(&bytes, MAX_MESSAGE_BYTES)? {
                Decoded::Frame(payload) => {
                    let garbled = |_| LinkError::Protocol("an unknown message");
                    return postcard::from_bytes(payload).map_err(garbled);
                }
                Decoded::Needs(total) => {
                    let filled = bytes.len();
                    bytes.resize(total, 0);
                    self.fill(&mut bytes[filled..]).await?;
                }
            }
        }
    }

    pub async fn fill(&mut self, mut buffer: &mut [u8]) -> Result<(), LinkError> {
        while !buffer.is_empty() {
            let read = timeout(self.patience, self.stream.read(buffer));
            match read.await.map_err(io::Error::from)?? {
                0 => return Err(LinkError::Closed),
                bytes => buffer = &mut buffer[bytes..],
            }
        }
        Ok(())
    }
}

pub(super) fn encode(message: &impl Serialize) -> Vec<u8> {
    let payload = postcard::to_stdvec(message).expect("numbers and lists can be encoded");
    [&frame::header(&payload)[..], &payload].concat()
}
