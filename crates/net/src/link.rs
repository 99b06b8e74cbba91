//! An authenticated connection, and whole frames over it.

use std::io::{self, ErrorKind, IoSlice};

use logstep_collective::view::Rank;
use logstep_io::net::{ReadHalf, Stream, WriteHalf};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::frame::{self, Decoded, FrameError, HEADER_BYTES};

/// A connection to a process that has proved that it knows the job's secret.
#[derive(Debug)]
pub struct Link {
    pub(crate) stream: Stream,
    pub(crate) peer: u64,
}

/// The half of a link that writes frames. Dropping it ends the peer's stream.
#[derive(Debug)]
pub struct Sender {
    stream: WriteHalf,
    max_frame_bytes: usize,
}

/// The half of a link that reads frames.
#[derive(Debug)]
pub struct Receiver {
    stream: ReadHalf,
    max_frame_bytes: usize,
    buffer: Vec<u8>,
    /// How much of the buffer has been handed out already.
    taken: usize,
}

/// Why a link could not be opened, or is of no more use.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    /// Refused, reset, unreachable or silent.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The peer ended the stream.
    #[error("the peer closed the link")]
    Closed,
    /// The peer does not know the secret.
    #[error("the peer belongs to another job; give each job its own --port")]
    Stranger,
    /// The peer belongs to this job, but is not the process that was asked for.
    #[error("another process has taken over the peer's port")]
    Replaced,
    /// The stream holds something that is no frame.
    #[error(transparent)]
    Frame(#[from] FrameError),
    /// A sound frame says something that its protocol does not allow.
    #[error("the peer broke the protocol: {0}")]
    Protocol(&'static str),
}

/// A link of a tree or a mesh has failed, and left that of no more use.
#[derive(Debug, thiserror::Error)]
#[error("the link to rank {peer} failed: {error}")]
pub struct BrokenLink {
    /// The node at the other end.
    pub peer: Rank,
    /// What happened.
    pub error: LinkError,
}

impl Link {
    /// The identity with which the other end's endpoint was bound.
    pub fn peer(&self) -> u64 {
        self.peer
    }

    /// Splits the link into halves, which refuse payloads of more than `max_frame_bytes`.
    pub fn split(self, max_frame_bytes: usize) -> (Sender, Receiver) {
        let max_frame_bytes = max_frame_bytes.min(u32::MAX as usize);
        let (reader, writer) = self.stream.into_split();
        let sender = Sender { stream: writer, max_frame_bytes };
        (sender, Receiver { stream: reader, max_frame_bytes, buffer: Vec::new(), taken: 0 })
    }
}

impl Sender {
    /// Sends one frame. If this is cancelled, the link is of no more use.
    pub async fn send(&mut self, payload: &[u8]) -> Result<(), LinkError> {
        if payload.len() > self.max_frame_bytes {
            let (bytes, limit) = (payload.len(), self.max_frame_bytes);
            return Err(FrameError::Oversized { bytes, limit }.into());
        }
        let header = frame::header(payload);
        let mut parts = &mut [IoSlice::new(&header), IoSlice::new(payload)][..];
        while !parts.is_empty() {
            let written = self.stream.write_vectored(parts).await?;
            IoSlice::advance_slices(&mut parts, written);
        }
        Ok(())
    }
}

impl Receiver {
    /// Waits for the next frame. Cancelling this loses nothing.
    pub async fn recv(&mut self) -> Result<Vec<u8>, LinkError> {
        const READ_AHEAD_BYTES: usize = 4096;
        loop {
            match frame::decode(&self.buffer[self.taken..], self.max_frame_bytes)? {
                Decoded::Frame(payload) => {
                    self.taken += HEADER_BYTES + payload.len();
                    return Ok(payload.to_vec());
                }
                Decoded::Needs(bytes) => {
                    self.buffer.drain(..std::mem::take(&mut self.taken));
                    self.buffer.reserve_exact(bytes.max(READ_AHEAD_BYTES) - self.buffer.len());
                }
            }
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(LinkError::Closed);
            }
        }
    }
}

impl LinkError {
    /// Whether the peer was silent or out of reach, and so may well be alive. Otherwise its
    /// machine answered, to say that the process is gone or will not talk.
    pub fn timed_out(&self) -> bool {
        use ErrorKind::{HostUnreachable, NetworkDown, NetworkUnreachable, TimedOut};
        let Self::Io(error) = self else { return false };
        matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable | NetworkDown)
    }
}
