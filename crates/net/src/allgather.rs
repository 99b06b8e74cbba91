//! Drives a [`Swarm`] over links, until this host's [`Replica`] of the shared files is whole.
//!
//! A chunk's checksum is made once, by the host that reads it from storage, and checked by every
//! host that stores it. A chunk is copied twice on its way in and not at all on its way out.

mod reading;
mod replica;
mod subscription;
mod supply;
#[cfg(test)]
mod tests;
mod wire;

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use logstep_collective::{
    swarm::{Action, Chunk, Notice, Request, Swarm},
    view::{HostId, View, ViewId},
};
use logstep_io::{
    task,
    time::{Instant, sleep_until},
};
use logstep_timing::GRACE;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};

use self::{reading::Reading, subscription::Subscription, supply::Supply};
pub use self::{
    reading::Storage,
    replica::{CHUNK_BYTES, Replica},
};
use crate::{Channel, Endpoint, Label};

/// One thread moves about a gigabyte a second through the kernel and the cipher. With so many chunks, each
/// link has its own.
const MANY_CHUNKS: u32 = 256;

/// Dropping it ends a link's task.
type LinkTask = oneshot::Sender<()>;

/// One host's part in an allgather. Its links close when it is dropped.
pub struct Allgather {
    swarm: Swarm,
    began: Instant,
    context: Context,
    events: mpsc::UnboundedReceiver<Event>,
    views: watch::Receiver<Arc<View>>,
    subscriptions: HashMap<HostId, Subscription>,
    supplies: HashMap<HostId, Supply>,
    reading: Reading,
    tally: Tally,
}

/// Who takes part.
#[derive(Clone, Debug)]
pub struct Peers {
    /// This host's own. It may belong to another runtime.
    pub endpoint: Endpoint,
    /// This host, which need not be in any view.
    pub me: HostId,
    /// The same for all hosts that load the same files, and for no others.
    pub launch: u64,
    /// The newest view.
    pub views: watch::Receiver<Arc<View>>,
    /// How long a silent host takes to be dropped from the view.
    pub patience: Duration,
}

/// What a host took in, until it had all chunks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Bytes from storage.
    pub read_bytes: u64,
    /// Bytes from peers.
    pub received_bytes: u64,
    /// Chunks and notices from peers.
    pub messages: u64,
    /// The most suppliers at any one time.
    pub peers: u32,
}

impl Allgather {
    /// Starts to fill `replica`, from `storage` and from `peers`.
    pub fn start(peers: Peers, replica: Arc<Replica>, storage: impl Storage) -> io::Result<Self> {
        // Giving up a link wastes a chunk or two, so wait out short pauses.
        let patience = peers.patience.max(GRACE);
        let Peers { endpoint, me, launch, mut views, .. } = peers;
        let members = members(&views.borrow_and_update());
        let (sender, events) = mpsc::unbounded_channel();
        let label = Label { view_id: ViewId(0), channel: Channel::Allgather, from: launch };
        let context = Context { endpoint, label, patience, replica, events: sender };
        Ok(Self {
            swarm: Swarm::new(me, members, context.replica.chunks(), patience, Duration::ZERO),
            began: Instant::now(),
            reading: Reading::start(storage, &context)?,
            context,
            events,
            views,
            subscriptions: HashMap::new(),
            supplies: HashMap::new(),
            tally: Tally::default(),
        })
    }

    /// Returns when the replica is whole. It fails only if storage or this host's memory does.
    pub async fn load(&mut self) -> io::Result<Tally> {
        loop {
            self.act();
            if self.swarm.is_complete() {
                return Ok(self.tally);
            }
            self.listen().await?;
        }
    }

    /// Supplies slower and later hosts, until this is cancelled.
    pub async fn serve(&mut self) {
        loop {
            // The replica is whole, so an error can concern only a duplicate chunk, and is ignored.
            _ = self.listen().await;
            self.act();
        }
    }

    /// Waits for something to happen, and tells the swarm.
    async fn listen(&mut self) -> io::Result<()> {
        let timeout = self.swarm.poll_timeout(self.began.elapsed()).map(|at| self.began + at);
        tokio::select! {
            Some(event) = self.events.recv() => self.handle(event)?,
            link = self.context.endpoint.accept(self.context.label) => {
                let subscriber = HostId(link.peer());
                self.supplies.insert(subscriber, Supply::start(link, self.context.clone()));
                self.swarm.handle_subscriber(subscriber, true);
            }
            Ok(()) = self.views.changed() => {
                let members = members(&self.views.borrow_and_update());
                self.swarm.handle_view(members);
            }
            () = sleep_until(timeout.unwrap_or(self.began)), if timeout.is_some() => {}
        }
        while let Ok(event) = self.events.try_recv() {
            self.handle(event)?;
        }
        Ok(())
    }

    fn handle(&mut self, event: Event) -> io::Result<()> {
        let now = self.began.elapsed();
        match event {
            Event::Supplier { host, open } => self.swarm.handle_supplier(host, open),
            Event::Notice(host, notice) => {
                self.tally.messages += 1;
                self.swarm.handle_notice(host, notice, now);
            }
            Event::Chunk(host, chunk, bytes) => {
                self.tally.messages += 1;
                self.tally.received_bytes += bytes as u64;
                self.swarm.handle_chunk(host, chunk, now);
            }
            Event::Request(host, request) => self.swarm.handle_request(host, request, now),
            // The subscriber may have a newer link by now.
            Event::SubscriberGone(host)
                if self.supplies.get(&host).is_some_and(Supply::is_open) => {}
            Event::SubscriberGone(host) => {
                self.supplies.remove(&host);
                self.swarm.handle_subscriber(host, false);
            }
            Event::Read(chunk, bytes) => {
                self.tally.read_bytes += bytes as u64;
                self.swarm.handle_read(chunk, now);
            }
            Event::Failed(error) => return Err(error),
        }
        Ok(())
    }

    /// Hands each action to the task of its link. One for a link that is gone is dropped, since the
    /// swarm is told of that anyway.
    fn act(&mut self) {
        while let Some(action) = self.swarm.poll_action(self.began.elapsed()) {
            match action {
                Action::Subscribe(host) => {
                    let subscription = Subscription::start(host, &self.views, self.context.clone());
                    self.subscriptions.insert(host, subscription);
                    self.tally.peers = self.tally.peers.max(self.subscriptions.len() as u32);
                }
                Action::Unsubscribe(host) => _ = self.subscriptions.remove(&host),
                Action::Request(host, request) => {
                    _ = self.subscriptions.get(&host).map(|link| link.request(request));
                }
                Action::Notify(host, notice) => {
                    _ = self.supplies.get(&host).map(|link| link.notify(notice));
                }
                Action::Send(host, chunk) => {
                    _ = self.supplies.get(&host).map(|link| link.send(chunk))
                }
                Action::Read { chunks, sequential } => self.reading.read(chunks, sequential),
            }
        }
    }
}

/// What every link's task needs.
#[derive(Clone)]
struct Context {
    endpoint: Endpoint,
    label: Label,
    patience: Duration,
    replica: Arc<Replica>,
    events: mpsc::UnboundedSender<Event>,
}

/// From the links and the reading thread. Chunks come stored, with their sizes.
enum Event {
    Supplier { host: HostId, open: bool },
    Notice(HostId, Notice),
    Chunk(HostId, Chunk, usize),
    Request(HostId, Request),
    SubscriberGone(HostId),
    Read(Chunk, usize),
    Failed(io::Error),
}

impl Context {
    /// Runs a link's task until the result is dropped.
    fn spawn<F: Future<Output = ()> + Send + 'static>(
        self,
        link: impl FnOnce(Self) -> F,
    ) -> LinkTask {
        let ((alive, dropped), is_large) =
            (oneshot::channel(), self.replica.chunks() >= MANY_CHUNKS);
        let link = link(self);
        let work = async move {
            tokio::select! {
                biased;
                _ = dropped => {}
                () = link => {}
            }
        };
        match is_large {
            true => drop(task::spawn_blocking(|| task::run_event_loop(work))),
            false => drop(task::spawn(work)),
        }
        alive
    }

    fn tell(&self, event: Event) {
        // Nobody listens once the allgather is dropped.
        _ = self.events.send(event);
    }
}

fn members(view: &View) -> Vec<HostId> {
    view.hosts.iter().map(|host| host.id).collect()
}
