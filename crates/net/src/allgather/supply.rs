//! The link from one subscriber: requests come in, notices and chunks go out.

use logstep_collective::{
    swarm::{Chunk, Notice},
    view::HostId,
};
use logstep_io::net::SocketOptions;
use tokio::sync::mpsc;

use super::{
    CHUNK_BYTES, Context, Event, LinkTask, Replica,
    wire::{self, Supplied},
};
use crate::{Link, LinkError, Sender};

/// Serves until the link fails or this is dropped.
pub(super) struct Supply {
    notices: mpsc::UnboundedSender<Notice>,
    chunks: mpsc::UnboundedSender<Chunk>,
    _task: LinkTask,
}

impl Supply {
    pub fn start(link: Link, context: Context) -> Self {
        let (notices, notice_queue) = mpsc::unbounded_channel();
        let (chunks, chunk_queue) = mpsc::unbounded_channel();
        let task = context.spawn(|context| async move {
            let host = HostId(link.peer());
            // A subscriber that still wants something dials again.
            _ = serve(link, notice_queue, chunk_queue, &context).await;
            context.tell(Event::SubscriberGone(host));
        });
        Self { notices, chunks, _task: task }
    }

    pub fn is_open(&self) -> bool {
        !self.notices.is_closed()
    }

    pub fn notify(&self, notice: Notice) {
        _ = self.notices.send(notice);
    }

    pub fn send(&self, chunk: Chunk) {
        _ = self.chunks.send(chunk);
    }
}

async fn serve(
    link: Link,
    mut notices: mpsc::UnboundedReceiver<Notice>,
    mut chunks: mpsc::UnboundedReceiver<Chunk>,
    context: &Context,
) -> Result<(), LinkError> {
    let host = HostId(link.peer());
    // Moves the socket to this runtime, so that the endpoint's is not woken for every packet.
    let stream = link.stream.move_here()?;
    // Keep the kernel's queue short, so that a notice can overtake chunks that are waiting.
    stream.configure(SocketOptions {
        unsent_bytes: Some(CHUNK_BYTES as u32),
        ..SocketOptions::default()
    })?;
    let (mut sender, mut receiver) = Link { stream, ..link }.split(wire::MAX_FRAME_BYTES);
    let hearing = async {
        loop {
            let request = wire::receive(&mut receiver, 4 * context.patience).await?;
            context.tell(Event::Request(host, request));
        }
    };
    let sending = async {
        let mut buffer = Vec::new();
        loop {
            tokio::select! {
                biased;
                Some(notice) = notices.recv() => {
                    wire::send(&mut sender, &Supplied::Notice(notice)).await?;
                }
                Some(chunk) = chunks.recv() => {
                    send_chunk(&mut sender, &context.replica, chunk, &mut buffer).await?;
                }
                else => return Ok(()),
            }
        }
    };
    tokio::select! {
        ended = hearing => ended,
        ended = sending => ended,
    }
}

async fn send_chunk(
    sender: &mut Sender,
    replica: &Replica,
    chunk: Chunk,
    buffer: &mut Vec<u8>,
) -> Result<(), LinkError> {
    let (place, checksum) = replica.find(chunk).expect("the swarm sends only what it has");
    buffer.resize(place.bytes, 0);
    replica.files()[place.file].read_exact_at(buffer, place.offset)?;
    wire::send(sender, &Supplied::Chunk { chunk, checksum }).await?;
    sender.send_in_place(buffer).await
}
