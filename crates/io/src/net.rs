//! Connections between processes. All calls are made on an event loop.

use std::{
    future::poll_fn,
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

pub use crate::traits::{Delivery, ReadHalf, SocketOptions, WriteHalf};
use crate::{machine, traits};

/// One end of a connection.
pub type Stream = Box<dyn traits::Connection>;

/// An open port, until it is dropped.
pub struct Listener(Box<dyn traits::Listener>);

/// Connects from `source` if that can reach `target`, and gives up after `patience`.
pub async fn connect(source: IpAddr, target: SocketAddr, patience: Duration) -> io::Result<Stream> {
    machine::current().transport.connect(source, target, patience).await
}

/// See [`Transport::is_filtered`](traits::Transport::is_filtered).
pub fn is_filtered(target: SocketAddr, patience: Duration) -> io::Result<bool> {
    machine::current().transport.is_filtered(target, patience)
}

impl Listener {
    /// Listens on an address. Port 0 stands for any free one.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        machine::current().transport.listen(address).map(Self)
    }

    /// Where it listens.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.0.address()
    }

    /// Waits for the next caller. It is cancel safe.
    pub async fn accept(&self) -> io::Result<Stream> {
        poll_fn(|cx| self.0.poll_accept(cx)).await
    }
}
