//! An authenticated connection, and whole frames over it.

use std::{
    io::{self, ErrorKind, IoSlice},
    time::Duration,
};

use logstep_collective::view::Rank;
use logstep_io::{
    net::{ReadHalf, Stream, WriteHalf},
    time::timeout,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::frame::{Cipher, Decoded, FrameError, HEADER_BYTES};

/// A connection to a process that has proved that it knows the job's secret.
#[derive(Debug)]
pub struct Link {
    pub(crate) stream: Stream,
    pub(crate) peer: u64,
    pub(crate) sending: Cipher,
    pub(crate) receiving: Cipher,
}

/// The half of a link that writes frames. Dropping it ends the peer's stream.
#[derive(Debug)]
pub struct Sender {
    stream: WriteHalf,
    cipher: Cipher,
    max_frame_bytes: usize,
}

/// The half of a link that reads frames.
#[derive(Debug)]
pub struct Receiver {
    stream: ReadHalf,
    cipher: Cipher,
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
    /// The peer does not know the secret, and has read its own at the same path.
    #[error("the peer has another state folder at the same path")]
    Namesake {
        /// Its place in the roster. Somebody may have passed the call on to it.
        seat: u32,
    },
    /// The peer belongs to this job, but is not the process that was asked for.
    #[error("another process has taken over the peer's port")]
    Replaced,
    /// This end has a message that the peer would refuse. No new link can help that.
    #[error("a message of {bytes} bytes is over the limit of {limit}")]
    TooLarge {
        /// Its size.
        bytes: usize,
        /// The most that the link takes.
        limit: usize,
    },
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
        let sender = Sender { stream: writer, cipher: self.sending, max_frame_bytes };
        (
            sender,
            Receiver {
                stream: reader,
                cipher: self.receiving,
                max_frame_bytes,
                buffer: Vec::new(),
                taken: 0,
            },
        )
    }
}

impl Sender {
    /// Sends one frame. If this is cancelled, the link is of no more use.
    pub async fn send(&mut self, payload: &[u8]) -> Result<(), LinkError> {
        self.send_in_place(&mut payload.to_vec()).await
    }

    /// The same without a copy, but the payload is left encrypted.
    pub(crate) async fn send_in_place(&mut self, payload: &mut [u8]) -> Result<(), LinkError> {
        if payload.len() > self.max_frame_bytes {
            let (bytes, limit) = (payload.len(), self.max_frame_bytes);
            return Err(LinkError::TooLarge { bytes, limit });
        }
        let header = self.cipher.seal(payload);
        let mut parts = &mut [IoSlice::new(&header), IoSlice::new(payload)][..];
        while !parts.is_empty() {
            let written = self.stream.write_vectored(parts).await?;
            IoSlice::advance_slices(&mut parts, written);
        }
        Ok(())
    }
}

impl Receiver {
    /// Waits for the next frame. It is cancel safe.
    pub async fn recv(&mut self) -> Result<Vec<u8>, LinkError> {
        self.recv_in_place(None).await.map(<[u8]>::to_vec)
    }

    /// The same without a copy. It fails if no byte comes for as long as `patience`.
    pub(crate) async fn recv_in_place(
        &mut self,
        patience: Option<Duration>,
    ) -> Result<&[u8], LinkError> {
        const READ_AHEAD_BYTES: usize = 4096;
        loop {
            match self.cipher.open(&mut self.buffer[self.taken..], self.max_frame_bytes)? {
                Decoded::Frame(payload) => {
                    let start = self.taken + HEADER_BYTES;
                    self.taken = start + payload.len();
                    return Ok(&self.buffer[start..self.taken]);
                }
                Decoded::Needs(bytes) => {
                    self.buffer.drain(..std::mem::take(&mut self.taken));
                    self.buffer.reserve_exact(bytes.max(READ_AHEAD_BYTES) - self.buffer.len());
                }
            }
            let read = self.stream.read_buf(&mut self.buffer);
            let read = match patience {
                Some(patience) => timeout(patience, read).await.map_err(io::Error::from)?,
                None => read.await,
            };
            if read? == 0 {
                return Err(LinkError::Closed);
            }
        }
    }
}

impl LinkError {
    /// Whether no host of this job listens there.
    pub fn is_refusal(&self) -> bool {
        match self {
            Self::Io(error) => error.kind() == ErrorKind::ConnectionRefused,
            error => matches!(error, Self::Stranger | Self::Namesake { .. }),
        }
    }

    /// Whether the peer was silent or out of reach, and so may well be alive. Otherwise its
    /// machine answered, to say that the process is gone or will not talk.
    pub fn timed_out(&self) -> bool {
        use ErrorKind::{HostUnreachable, NetworkDown, NetworkUnreachable, TimedOut};
        let Self::Io(error) = self else { return false };
        matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable | NetworkDown)
    }
}
