//! The link to one supplier: requests go out, notices and chunks come in.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use logstep_collective::{
    swarm::Request,
    view::{HostId, View},
};
use logstep_io::{task::JoinSet, time::sleep};
use tokio::{
    io::AsyncWriteExt,
    sync::{mpsc, watch},
};

use super::{
    Context, Event, replica,
    wire::{Inlet, Supplied, encode},
};
use crate::{LinkError, frame::FrameError};

const REDIAL_AFTER: Duration = Duration::from_millis(200);

/// Dials again whenever the link fails, until it is dropped.
pub(super) struct Subscription {
    requests: mpsc::UnboundedSender<Request>,
    _task: JoinSet<()>,
}

impl Subscription {
    pub fn start(host: HostId, views: &watch::Receiver<Arc<View>>, context: Context) -> Self {
        let (requests, mut queue) = mpsc::unbounded_channel();
        let views = views.clone();
        let mut task = JoinSet::new();
        task.spawn(async move {
            loop {
                let address = views.borrow().hosts.iter().find(|h| h.id == host).map(|h| h.address);
                if let Some(address) = address {
                    // Whether the supplier is dead is for membership to say.
                    _ = subscribe(host, address, &mut queue, &context).await;
                    context.tell(Event::Supplier { host, open: false });
                }
                sleep(REDIAL_AFTER).await;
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
    address: SocketAddr,
    requests: &mut mpsc::UnboundedReceiver<Request>,
    context: &Context,
) -> Result<(), LinkError> {
    let Context { endpoint, label, patience, .. } = context;
    let link = endpoint.dial(address, Some(host.0), *label, *patience).await?;
    // These were meant for the last link.
    while requests.try_recv().is_ok() {}
    context.tell(Event::Supplier { host, open: true });

    let (inlet, mut outlet) = link.stream.into_split();
    let asking = async {
        while let Some(request) = requests.recv().await {
            outlet.write_all(&encode(&request)).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = asking => ended,
        ended = receive(host, Inlet::new(inlet, *patience), context) => ended,
    }
}

async fn receive(host: HostId, mut inlet: Inlet, context: &Context) -> Result<(), LinkError> {
    let mut buffer = Vec::new();
    loop {
        let event = match inlet.message().await? {
            Supplied::Notice(notice) => Event::Notice(host, notice),
            Supplied::Chunk { chunk, checksum } => {
                let place = context.replica.place(chunk);
                buffer.resize(place.ok_or(LinkError::Protocol("an unknown chunk"))?.bytes, 0);
                inlet.fill(&mut buffer).await?;
                if replica::checksum(chunk, &buffer) != checksum {
                    return Err(FrameError::Damaged.into());
                }
                let stored = context.replica.store(chunk, &buffer, checksum);
                stored.map_or_else(Event::Failed, |()| Event::Chunk(host, chunk, buffer.len()))
            }
        };
        context.tell(event);
    }
}
