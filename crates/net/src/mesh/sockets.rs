//! All of a mesh's sockets, served by one task that looks only at those that are ready.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::{ErrorKind, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
};

use logstep_collective::{
    router::{MAX_FRAME_BYTES, Router, Transmit},
    view::Rank,
};
use logstep_io::{
    net::{Delivery, Stream},
    sync::{Mutex, MutexGuard},
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{
    BrokenLink, Link, LinkError,
    frame::{Cipher, Decoded, HEADER_BYTES},
};

#[derive(Debug, Default)]
pub(super) struct Sockets {
    sockets: BTreeMap<Rank, Socket>,
    /// Those with bytes that the kernel had no room for.
    backed_up: BTreeSet<Rank>,
    ready: Arc<Ready>,
    /// The buffer for every read. Sharing it keeps it in the processor's cache, and an idle link
    /// holds no memory.
    scratch: Vec<u8>,
    pub deliveries: Deliveries,
}

/// What has been sent to each peer so far, as of the mesh's last check of its links.
#[derive(Clone, Debug, Default)]
pub struct Deliveries(Arc<Mutex<BTreeMap<Rank, Delivery>>>);

impl Deliveries {
    /// A copy of the counts.
    pub fn read(&self) -> BTreeMap<Rank, Delivery> {
        self.0.lock().clone()
    }
}

impl Sockets {
    pub fn insert(&mut self, peer: Rank, link: Link) {
        let waker = Arc::new(SocketWaker { peer, ready: Arc::clone(&self.ready) }).into();
        let Link { stream, sending, receiving, .. } = link;
        let socket = Socket {
            stream,
            sending,
            receiving,
            waker,
            unsent: Vec::new(),
            torn: Vec::new(),
            is_sending: false,
        };
        self.sockets.insert(peer, socket);
        self.scratch.resize(HEADER_BYTES + MAX_FRAME_BYTES, 0);
    }

    /// Marks every socket as ready, since a new exchange needs some that the last left unread.
    pub fn look_again(&mut self) {
        self.ready.lock().peers = self.sockets.keys().copied().collect();
    }

    /// Never waits. The router's credit bounds what can pile up.
    pub fn send(&mut self, Transmit { peer, mut frame }: Transmit) -> Result<(), BrokenLink> {
        let socket = self.sockets.get_mut(&peer).expect("routes lead only to neighbours");
        socket.send(&mut frame).map_err(|error| BrokenLink { peer, error })?;
        if !socket.unsent.is_empty() && self.backed_up.insert(peer) {
            socket.waker.wake_by_ref();
        }
        Ok(())
    }

    /// Brings the deliveries up to date. Fails if any link has broken, even one that nothing is
    /// expected from.
    pub fn check(&mut self) -> Result<(), BrokenLink> {
        let mut deliveries = self.deliveries.0.lock();
        for (&peer, socket) in self.sockets.iter_mut().filter(|(_, socket)| socket.is_sending) {
            let delivery = socket.stream.delivery();
            socket.is_sending = delivery.is_some_and(|it| deliveries.insert(peer, it) != Some(it));
        }
        self.sockets.iter().try_for_each(|(&peer, socket)| match socket.stream.take_error() {
            Ok(None) => Ok(()),
            Ok(Some(error)) | Err(error) => Err(BrokenLink { peer, error: error.into() }),
        })
    }

    pub fn has_unsent(&self) -> bool {
        !self.backed_up.is_empty()
    }

    /// Ready once it has read from one socket, or cleared one that was backed up.
    pub fn poll_serve(
        &mut self,
        cx: &mut Context<'_>,
        router: &mut Router,
    ) -> Poll<Result<(), BrokenLink>> {
        while let Some(peer) = self.ready.pop_or_wait(cx) {
            let Some(socket) = self.sockets.get_mut(&peer) else { continue };
            let blame = |error| BrokenLink { peer, error };
            let cleared = socket.flush().map_err(blame)? && self.backed_up.remove(&peer);
            let read = router.expects(peer)
                && socket.receive(&mut self.scratch, peer, router).map_err(blame)?;
            if read {
                // There may be more, but the others have their turn first.
                self.ready.lock().peers.push_back(peer);
            }
            if read || cleared {
                return Poll::Ready(Ok(()));
            }
        }
        Poll::Pending
    }
}

#[derive(Debug)]
struct Socket {
    stream: Stream,
    sending: Cipher,
    receiving: Cipher,
    waker: Waker,
    unsent: Vec<u8>,
    /// The start of a frame whose end has not been read.
    torn: Vec<u8>,
    /// Whether its delivery may have changed since the last check.
    is_sending: bool,
}

impl Socket {
    fn send(&mut self, payload: &mut [u8]) -> Result<(), LinkError> {
        self.is_sending = true;
        let parts = [&self.sending.seal(payload)[..], payload];
        let mut written = 0;
        if self.unsent.is_empty() {
            match self.stream.try_write_vectored(&parts.map(IoSlice::new)) {
                Ok(bytes) => written = bytes,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Err(error.into()),
            }
        }
        for part in parts {
            self.unsent.extend_from_slice(&part[written.min(part.len())..]);
            written = written.saturating_sub(part.len());
        }
        Ok(())
    }

    /// Whether everything has been written.
    fn flush(&mut self) -> Result<bool, LinkError> {
        let mut cx = Context::from_waker(&self.waker);
        while !self.unsent.is_empty() {
            match Pin::new(&mut self.stream).poll_write(&mut cx, &self.unsent)? {
                Poll::Ready(written) => self.unsent = self.unsent.split_off(written),
                Poll::Pending => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Reads once, gives the router the frames that this completes, and says whether anything came.
    fn receive(
        &mut self,
        scratch: &mut [u8],
        peer: Rank,
        to: &mut Router,
    ) -> Result<bool, LinkError> {
        let (mut cx, mut read) = (Context::from_waker(&self.waker), ReadBuf::new(scratch));
        if Pin::new(&mut self.stream).poll_read(&mut cx, &mut read)?.is_pending() {
            return Ok(false);
        }
        let mut fresh = read.filled_mut();
        if fresh.is_empty() {
            return Err(LinkError::Closed);
        }
        let mut deliver = |frame: &[u8]| {
            to.handle_frame(peer, frame).map_err(|fault| LinkError::Protocol(fault.what))
        };

        let mut mended = std::mem::take(&mut self.torn);
        while !mended.is_empty() {
            match self.receiving.open(&mut mended, MAX_FRAME_BYTES)? {
                Decoded::Frame(payload) => {
                    deliver(payload)?;
                    break;
                }
                Decoded::Needs(_) if fresh.is_empty() => {
                    self.torn = mended;
                    return Ok(true);
                }
                Decoded::Needs(bytes) => {
                    let (more, rest) = fresh.split_at_mut(fresh.len().min(bytes - mended.len()));
                    mended.reserve_exact(bytes - mended.len());
                    mended.extend_from_slice(more);
                    fresh = rest;
                }
            }
        }
        while let Decoded::Frame(payload) = self.receiving.open(fresh, MAX_FRAME_BYTES)? {
            deliver(payload)?;
            let taken = HEADER_BYTES + payload.len();
            fresh = &mut fresh[taken..];
        }
        self.torn = fresh.to_vec();
        Ok(true)
    }
}

/// The sockets that have something to do, and the task to tell.
#[derive(Debug, Default)]
struct Ready(Mutex<ReadyList>);

#[derive(Debug, Default)]
struct ReadyList {
    peers: VecDeque<Rank>,
    task: Option<Waker>,
}

impl Ready {
    fn pop_or_wait(&self, cx: &Context<'_>) -> Option<Rank> {
        let mut ready = self.lock();
        let next = ready.peers.pop_front();
        if next.is_none() {
            ready.task = Some(cx.waker().clone());
        }
        next
    }

    fn lock(&self) -> MutexGuard<'_, ReadyList> {
        self.0.lock()
    }
}

/// One socket's waker. It puts the socket on the ready list, and wakes the task that serves them
/// all.
struct SocketWaker {
    peer: Rank,
    ready: Arc<Ready>,
}

impl Wake for SocketWaker {
    fn wake(self: Arc<Self>) {
        let mut ready = self.ready.lock();
        ready.peers.push_back(self.peer);
        if let Some(task) = ready.task.take() {
            task.wake();
        }
    }
}
