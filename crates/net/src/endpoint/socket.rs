//! Socket options, each with its reason.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use nix::sys::socket::{setsockopt, sockopt::IpBindAddressNoPort};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::Channel;

/// A busy node's callers wait here. The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
/// Kernel buffers are outside a node's budget, and a host has a thousand sockets.
const BUFFER_BYTES: usize = 256 << 10;

pub(super) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = open(address)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Connects from our own address, so that a firewall sees which host is calling.
pub(super) async fn connect(
    source: IpAddr,
    target: SocketAddr,
    patience: Duration,
) -> io::Result<TcpStream> {
    let socket = open(target)?;
    // The kernel keeps this time rather than a timer of ours, which a starved process would find
    // expired before it had looked at the socket.
    set_patience(&SockRef::from(&socket), patience)?;
    let reaches = source.is_ipv4() == target.is_ipv4()
        && (!source.is_loopback() || target.ip().is_loopback());
    if reaches && !source.is_unspecified() {
        // With the port left to `connect`, links to different targets can share one.
        setsockopt(&socket, IpBindAddressNoPort, &true)?;
        socket.bind(SocketAddr::new(source, 0))?;
    }
    let stream = socket.connect(target).await?;
    // TCP lets a socket that draws the very port that it dials connect to itself.
    if stream.local_addr()? == target {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(stream)
}

pub(super) fn tune(stream: &TcpStream, channel: Channel, patience: Duration) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    set_patience(&socket, patience)?;
    // The allgather has few links, and needs a window that fits the network.
    if channel != Channel::Allgather {
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
    }
    // Each epoch closes every shuffle link. A reset leaves none of them in TIME_WAIT.
    if channel == Channel::Shuffle {
        socket.set_linger(Some(Duration::ZERO))?;
    }
    Ok(())
}

fn open(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // On both ends, so that neither an old link nor an outbound one keeps a listener off its port.
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

/// There are no keepalives: the end that has unacknowledged bytes is the one to notice a cut.
fn set_patience(socket: &SockRef<'_>, patience: Duration) -> io::Result<()> {
    let longest = Duration::from_millis(i32::MAX as u64);
    socket.set_tcp_user_timeout(Some(patience.min(longest)))
}
