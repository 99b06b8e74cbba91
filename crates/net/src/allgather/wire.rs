//! What a link of the allgather carries: a message a frame, and a chunk's bytes in the frame after
//! their message.

use std::time::Duration;

use logstep_collective::swarm::{Chunk, Notice};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::CHUNK_BYTES;
use crate::{LinkError, Receiver, Sender};

pub(super) const MAX_FRAME_BYTES: usize = CHUNK_BYTES;

/// From a supplier. A subscriber sends only [`Request`](logstep_collective::swarm::Request)s.
#[derive(Serialize, Deserialize)]
pub(super) enum Supplied {
    Notice(Notice),
    Chunk { chunk: Chunk, checksum: u32 },
}

/// Fails after a silence as long as `patience`.
pub(super) async fn receive<T: DeserializeOwned>(
    receiver: &mut Receiver,
    patience: Duration,
) -> Result<T, LinkError> {
    let payload = receiver.recv_in_place(Some(patience)).await?;
    postcard::from_bytes(payload).map_err(|_| LinkError::Protocol("an unknown message"))
}

pub(super) async fn send(sender: &mut Sender, message: &impl Serialize) -> Result<(), LinkError> {
    let mut payload = postcard::to_stdvec(message).expect("numbers and lists can be encoded");
    sender.send_in_place(&mut payload).await
}
