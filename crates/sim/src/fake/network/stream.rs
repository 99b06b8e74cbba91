//! A program's handle on a connection.

use std::{
    io::{self, ErrorKind, IoSlice, Read},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use logstep_io::traits::{Connection, ReadHalf, SocketOptions, WriteHalf};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::socket::{self, Id};
use crate::{
    executor,
    fake::event::{self, Event},
};

/// A whole connection, or either of its halves.
#[derive(Debug)]
pub struct Stream {
    descriptor: Arc<Descriptor>,
    is_write_half: bool,
}

#[derive(Debug)]
struct Descriptor(Id);

impl Stream {
    pub fn new(id: Id) -> Self {
        Self { descriptor: Arc::new(Descriptor(id)), is_write_half: false }
    }

    fn id(&self) -> Id {
        self.descriptor.0
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut was_full = false;
        let read = socket::with(self.id(), |socket| {
            if !socket.unread.is_empty() {
                was_full = socket.unread.len() >= socket.buffer_bytes();
                let room =
                    buffer.initialize_unfilled_to(buffer.remaining().min(socket.unread.len()));
                let bytes = socket.unread.read(room)?;
                buffer.advance(bytes);
            } else if let Some(error) = socket.error.take_if(|_| !socket.has_ended) {
                return Poll::Ready(Err(error.into()));
            } else if !socket.has_ended && !socket.is_broken {
                socket.reader = Some(cx.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(Ok(()))
        });
        if was_full {
            socket::open_window(self.id());
        }
        read
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match self.try_write_vectored(parts) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                socket::with(self.id(), |socket| socket.writer = Some(cx.waker().clone()));
                Poll::Pending
            }
            written => Poll::Ready(written),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        socket::shut_down(self.id());
        Poll::Ready(Ok(()))
    }
}

impl Connection for Stream {
    fn configure(&self, options: SocketOptions) -> io::Result<()> {
        socket::with(self.id(), |socket| {
            let old = &mut socket.options;
            old.patience = options.patience.or(old.patience);
            old.buffer_bytes = options.buffer_bytes.or(old.buffer_bytes);
            old.reset_on_close |= options.reset_on_close;
        });
        Ok(())
    }

    fn try_write_vectored(&self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        let written = socket::with(self.id(), |socket| {
            if socket.is_broken {
                return Err(socket.error.take().unwrap_or(ErrorKind::BrokenPipe));
            }
            let before = socket.unsent.len();
            if before >= socket.buffer_bytes() {
                return Err(ErrorKind::WouldBlock);
            }
            for part in parts {
                let room = socket.buffer_bytes() - socket.unsent.len();
                socket.unsent.extend(&part[..part.len().min(room)]);
            }
            Ok(socket.unsent.len() - before)
        })?;
        socket::flush(self.id());
        if socket::is_remote(self.id()) {
            event::emit(Event::Sent(executor::current_pid(), written));
        }
        Ok(written)
    }

    fn take_error(&self) -> io::Result<Option<io::Error>> {
        Ok(socket::with(self.id(), |socket| socket.error.take()).map(Into::into))
    }

    fn move_here(self: Box<Self>) -> io::Result<Box<dyn Connection>> {
        Ok(self)
    }

    fn into_split(self: Box<Self>) -> (ReadHalf, WriteHalf) {
        let writer = Self { descriptor: Arc::clone(&self.descriptor), is_write_half: true };
        (self, Box::new(writer))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        if self.is_write_half {
            socket::shut_down(self.id());
        }
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        socket::close(self.0);
    }
}
