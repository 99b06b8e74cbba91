//! TCP.

use std::{
    io::{self, ErrorKind, IoSlice},
    net::{IpAddr, SocketAddr},
    os::fd::AsRawFd,
    task::{Context, Poll},
    time::Duration,
};

use nix::sys::socket::{
    MsgFlags, recv, setsockopt,
    sockopt::{IpBindAddressNoPort, Ipv4RecvErr, Ipv6RecvErr},
};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::{Linux, tcp_info};
use crate::traits::{
    BoxFuture, Connection, Delivery, Listener, ReadHalf, SocketOptions, Transport, WriteHalf,
};

/// A busy node's callers wait here. The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

impl Transport for Linux {
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Listener>> {
        let socket = open(address)?;
        socket.bind(address)?;
        Ok(Box::new(socket.listen(BACKLOG)?))
    }

    fn connect(
        &self,
        source: IpAddr,
        target: SocketAddr,
        patience: Duration,
    ) -> BoxFuture<io::Result<Box<dyn Connection>>> {
        Box::pin(async move { Ok(Box::new(connect(source, target, patience).await?) as _) })
    }

    fn is_filtered(&self, target: SocketAddr, patience: Duration) -> io::Result<bool> {
        let socket = Socket::new(Domain::for_address(target), Type::STREAM, None)?;
        match target {
            SocketAddr::V4(_) => setsockopt(&socket, Ipv4RecvErr, &true)?,
            SocketAddr::V6(_) => setsockopt(&socket, Ipv6RecvErr, &true)?,
        }
        // Both give the same error, but only ICMP leaves a message in the queue.
        let flags = MsgFlags::MSG_ERRQUEUE | MsgFlags::MSG_DONTWAIT;
        Ok(socket.connect_timeout(&target.into(), patience).is_err()
            && recv(socket.as_raw_fd(), &mut [0], flags).is_ok())
    }
}

impl Listener for TcpListener {
    fn address(&self) -> io::Result<SocketAddr> {
        self.local_addr()
    }

    fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<io::Result<Box<dyn Connection>>> {
        TcpListener::poll_accept(self, cx).map_ok(|(stream, _)| Box::new(stream) as _)
    }
}

impl Connection for TcpStream {
    fn configure(&self, options: SocketOptions) -> io::Result<()> {
        let socket = SockRef::from(self);
        socket.set_tcp_nodelay(true)?;
        if let Some(patience) = options.patience {
            set_patience(&socket, patience)?;
        }
        if let Some(bytes) = options.buffer_bytes {
            socket.set_send_buffer_size(bytes)?;
            socket.set_recv_buffer_size(bytes)?;
        }
        if let Some(bytes) = options.unsent_bytes {
            socket.set_tcp_notsent_lowat(bytes)?;
        }
        if options.reset_on_close {
            socket.set_linger(Some(Duration::ZERO))?;
        }
        Ok(())
    }

    fn try_write_vectored(&self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        TcpStream::try_write_vectored(self, parts)
    }

    fn take_error(&self) -> io::Result<Option<io::Error>> {
        TcpStream::take_error(self)
    }

    fn delivery(&self) -> Option<Delivery> {
        tcp_info::delivery(self)
    }

    fn move_here(self: Box<Self>) -> io::Result<Box<dyn Connection>> {
        Ok(Box::new(TcpStream::from_std(self.into_std()?)?))
    }

    fn into_split(self: Box<Self>) -> (ReadHalf, WriteHalf) {
        let (reader, writer) = TcpStream::into_split(*self);
        (Box::new(reader), Box::new(writer))
    }
}

async fn connect(source: IpAddr, target: SocketAddr, patience: Duration) -> io::Result<TcpStream> {
    let socket = open(target)?;
    // Let the kernel enforce the timeout. With a timer of our own, a starved process could find it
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
        return Err(ErrorKind::ConnectionRefused.into());
    }
    Ok(stream)
}

fn open(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // On both ends, so that neither an old link nor an outbound one keeps a listener off its port.
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

fn set_patience(socket: &SockRef<'_>, patience: Duration) -> io::Result<()> {
    let longest = Duration::from_millis(i32::MAX as u64);
    socket.set_tcp_user_timeout(Some(patience.min(longest)))
}
