//! The link to one supplier: requests go out, notices and chunks come in.

use std::sync::Arc;

use logstep_collective::{
    swarm::Request,
    view::{HostId, View},
};
use logstep_io::time::sleep;
use logstep_timing::REDIAL;
use tokio::sync::{mpsc, watch};

use super::{
    Context, Event, LinkTask, replica,
    wire::{self, Supplied},
};
use crate::{Link, LinkError, Receiver, frame::FrameError};

/// Dials again whenever the link fails, until it is dropped.
pub(super) struct Subscription {
    requests: mpsc::UnboundedSender<Request>,
    _task: LinkTask,
}

impl Subscription {
    pub fn start(host: HostId, views: &watch::Receiver<Arc<View>>, context: Context) -> Self {
        let (requests, mut queue) = mpsc::unbounded_channel();
        let views = views.clone();
        let task = context.spawn(|context| async move {
            let mut failures = 0;
            loop {
                let address = views.borrow().hosts.iter().find(|h| h.id == host).map(|h| h.address);
                if let Some(address) = address {
                    // On any error, dial again. Only membership decides that a supplier is dead.
                    let Context { endpoint, label, patience, .. } = &context;
                    if let Ok(link) = endpoint.dial(address, Some(host.0), *label, *patience).await
                    {
                        _ = subscribe(host, link, &mut queue, &context).await;
                        context.tell(Event::Supplier { host, open: false });
                        failures = 0;
                    }
                }
                sleep(REDIAL.after(failures)).await;
                failures += 1;
            }
        });
        Self { requests, _task: task }
    }

    pub fn request(&self, request: Request) {
        _ = self.requests.send(request);
    }
}

async fn subscribe(
    host: HostId,
    link: Link,
    requests: &mut mpsc::UnboundedReceiver<Request>,
    context: &Context,
) -> Result<(), LinkError> {
    // Drop the requests that were queued for the previous link.
    while requests.try_recv().is_ok() {}
    context.tell(Event::Supplier { host, open: true });

    let (mut sender, receiver) = link.split(wire::MAX_FRAME_BYTES);
    let asking = async {
        while let Some(request) = requests.recv().await {
            wire::send(&mut sender, &request).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = asking => ended,
        ended = receive(host, receiver, context) => ended,
    }
}

async fn receive(host: HostId, mut receiver: Receiver, context: &Context) -> Result<(), LinkError> {
    loop {
        let event = match wire::receive(&mut receiver, context.patience).await? {
            Supplied::Notice(notice) => Event::Notice(host, notice),
            Supplied::Chunk { chunk, checksum } => {
                let bytes = receiver.recv_in_place(Some(context.patience)).await?;
                if context.replica.place(chunk).is_none_or(|place| place.bytes != bytes.len()) {
                    return Err(LinkError::Protocol("an unknown chunk"));
                }
                if replica::checksum(chunk, bytes) != checksum {
                    return Err(FrameError::Damaged.into());
                }
                let stored = context.replica.store(chunk, bytes, checksum, false);
                stored.map_or_else(Event::Failed, |()| Event::Chunk(host, chunk, bytes.len()))
            }
        };
        context.tell(event);
    }
}
