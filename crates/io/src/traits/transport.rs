//! Reliable, ordered streams of bytes between processes.

use std::{
    fmt::Debug,
    io::{self, IoSlice},
    net::{IpAddr, SocketAddr},
    task::{Context, Poll},
    time::Duration,
};

use tokio::io::{AsyncRead, AsyncWrite};

use super::BoxFuture;

/// The half of a connection that reads.
pub type ReadHalf = Box<dyn Inlet>;

/// The half of a connection that writes. Dropping it ends the peer's stream.
pub type WriteHalf = Box<dyn Outlet>;

/// Opens connections. All calls are made on an event loop.
pub trait Transport: Sync {
    /// Listens on an address. Port 0 stands for any free one.
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Listener>>;

    /// Connects from `source` if that can reach `target`, and gives up after `patience`.
    fn connect(
        &self,
        source: IpAddr,
        target: SocketAddr,
        patience: Duration,
    ) -> BoxFuture<io::Result<Box<dyn Connection>>>;

    /// Whether a connection to `target` is refused by ICMP, as a firewall does and a closed port does not.
    /// It may block for as long as `patience`.
    fn is_filtered(&self, _target: SocketAddr, _patience: Duration) -> io::Result<bool> {
        Ok(false)
    }
}

/// An open port, until it is dropped.
pub trait Listener: Send + Sync {
    /// Where it listens.
    fn address(&self) -> io::Result<SocketAddr>;

    /// The next caller's connection.
    fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<io::Result<Box<dyn Connection>>>;
}

/// One end of a connection.
pub trait Connection: AsyncRead + AsyncWrite + Debug + Send + Sync + Unpin {
    /// Applies options.
    fn configure(&self, options: SocketOptions) -> io::Result<()>;

    /// Writes what there is room for, or fails with [`io::ErrorKind::WouldBlock`].
    fn try_write_vectored(&self, parts: &[IoSlice<'_>]) -> io::Result<usize>;

    /// Why the connection has broken, if it has and no call has said so yet.
    fn take_error(&self) -> io::Result<Option<io::Error>>;

    /// What the kernel has counted of the bytes that this end has sent, if it keeps count.
    fn delivery(&self) -> Option<Delivery> {
        None
    }

    /// Hands it to the calling event loop, so that the one which opened it is no longer woken.
    fn move_here(self: Box<Self>) -> io::Result<Box<dyn Connection>>;

    /// Splits it, so that reading and writing can go on at once.
    fn into_split(self: Box<Self>) -> (ReadHalf, WriteHalf);
}

/// The half of a connection that reads.
pub trait Inlet: AsyncRead + Debug + Send + Sync + Unpin {}

impl<T: AsyncRead + Debug + Send + Sync + Unpin> Inlet for T {}

/// The half of a connection that writes.
pub trait Outlet: AsyncWrite + Debug + Send + Sync + Unpin {}

impl<T: AsyncWrite + Debug + Send + Sync + Unpin> Outlet for T {}

/// How a connection is to behave. What is `None` or `false` is left as it is.
#[derive(Clone, Copy, Debug, Default)]
pub struct SocketOptions {
    /// How long its bytes may go unacknowledged before it breaks. There are no keepalives, so only
    /// an end that has sent something notices a cut.
    pub patience: Option<Duration>,
    /// The size of each of its two buffers in the kernel.
    pub buffer_bytes: Option<usize>,
    /// How much may wait in the kernel without having been sent.
    pub unsent_bytes: Option<u32>,
    /// Whether closing it resets it, and drops whatever is still on its way.
    pub reset_on_close: bool,
}

/// What one end of a connection has sent so far, and how that went.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delivery {
    /// The bytes that the peer's machine has acknowledged.
    pub bytes: u64,
    /// The time in which bytes were on their way, less that in which the peer had no room for more.
    pub busy: Duration,
    /// The segments with data. The count wraps round.
    pub segments: u32,
    /// Those of them that repeated an earlier one. The count wraps round.
    pub retransmitted: u32,
}

impl Delivery {
    /// What has been added since `earlier`.
    #[must_use]
    pub fn since(self, earlier: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_sub(earlier.bytes),
            busy: self.busy.saturating_sub(earlier.busy),
            segments: self.segments.wrapping_sub(earlier.segments),
            retransmitted: self.retransmitted.wrapping_sub(earlier.retransmitted),
        }
    }
}
