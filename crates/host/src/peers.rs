//! Membership's links to other hosts. They carry nothing else, so they never queue behind data.

use std::{collections::HashMap, net::SocketAddr, time::Duration};

use logstep_collective::{
    membership::{LinkEvent, Message, Reply, Seat},
    view::{Host, HostId, ViewId},
};
use logstep_io::{
    task::{self, AbortHandle, JoinSet},
    time::timeout,
};
use logstep_net::{Channel, Endpoint, Label, Link, LinkError};
use logstep_timing::GRACE;
use tokio::sync::mpsc;

use super::{
    epoch_log::LoggedEpoch,
    event::{Event, Events, LinkId},
    messages::Ending,
};

/// Room for the view of a million nodes.
const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// A link with more queued messages than this is closed. Nothing is lost, since a new link starts
/// by sending the full state.
const MAX_QUEUED: usize = 1024;

pub(super) struct Peers {
    dialer: Dialer,
    links: HashMap<Seat, Outgoing>,
    dials: u64,
    tasks: JoinSet<()>,
    events: Events,
}

struct Outgoing {
    id: LinkId,
    is_up: bool,
    queue: mpsc::Sender<Vec<u8>>,
    task: AbortHandle,
}

#[derive(Clone)]
struct Dialer {
    endpoint: Endpoint,
    me: HostId,
    patience: Duration,
}

impl Peers {
    pub fn start(endpoint: Endpoint, me: HostId, suspect_after: Duration, events: Events) -> Self {
        task::spawn(answer(endpoint.clone(), events.clone()));
        let dialer = Dialer { endpoint, me, patience: suspect_after.max(GRACE) };
        Self { dialer, links: HashMap::new(), dials: 0, tasks: JoinSet::new(), events }
    }

    pub fn dial(&mut self, seat: Seat, address: SocketAddr) {
        while self.tasks.try_join_next().is_some() {}
        self.dials += 1;
        let id = LinkId(seat, self.dials);
        let (queue, messages) = mpsc::channel(MAX_QUEUED);
        let (dialer, events) = (self.dialer.clone(), self.events.clone());
        let task = self.tasks.spawn(async move {
            let end = match dialer.dial(address, None).await {
                Ok(link) => {
                    let _ = events.send(Event::Link(id, LinkEvent::Up));
                    carry(link, messages).await;
                    LinkEvent::Down
                }
                Err(LinkError::Namesake { seat: its }) if Seat(its) == seat => {
                    let _ = events.send(Event::Namesake(seat));
                    LinkEvent::Refused
                }
                Err(error) if error.is_refusal() => LinkEvent::Refused,
                Err(_) => LinkEvent::Down,
            };
            let _ = events.send(Event::Link(id, end));
        });
        self.links.insert(seat, Outgoing { id, is_up: false, queue, task });
    }

    /// See [`Endpoint::take_other_version`].
    pub fn take_other_version(&self) -> bool {
        self.dialer.endpoint.take_other_version()
    }

    pub fn hang_up(&mut self, seat: Seat) {
        if let Some(link) = self.links.remove(&seat) {
            link.task.abort();
        }
    }

    pub fn send(&mut self, seat: Seat, message: &Message<LoggedEpoch, Ending>) {
        let Some(link) = self.links.get(&seat) else { return };
        let bytes = postcard::to_stdvec(message).expect("it was a record, or has no paths");
        if let Err(mpsc::error::TrySendError::Full(_)) = link.queue.try_send(bytes) {
            link.task.abort();
            let _ = self.events.send(Event::Link(link.id, LinkEvent::Down));
        }
    }

    /// Returns whether the event concerns a link that is still wanted.
    pub fn note(&mut self, id: LinkId, event: LinkEvent) -> bool {
        let link = self.links.get_mut(&id.0).filter(|link| link.id == id);
        link.map(|link| link.is_up = event == LinkEvent::Up).is_some()
    }

    pub fn knock(&self, hosts: Vec<Host>) {
        let knock = |host: Host| {
            let dialer = self.dialer.clone();
            async move {
                let answer = timeout(GRACE, dialer.dial(host.address, Some(host.id))).await;
                matches!(answer, Ok(Err(error)) if error.is_refusal() || matches!(error, LinkError::Replaced))
            }
        };
        let knocks: JoinSet<bool> = hosts.into_iter().map(knock).collect();
        let events = self.events.clone();
        task::spawn(async move {
            let all_gone = knocks.join_all().await.into_iter().all(|gone| gone);
            let _ = events.send(Event::Reply(Reply::Knocked { all_gone }));
        });
    }

    /// Sends what is queued.
    pub async fn close(&mut self) {
        self.links.drain().filter(|(_, link)| !link.is_up).for_each(|(_, link)| link.task.abort());
        let all_sent = async { while self.tasks.join_next().await.is_some() {} };
        let _ = timeout(GRACE, all_sent).await;
    }
}

impl Dialer {
    async fn dial(&self, address: SocketAddr, host: Option<HostId>) -> Result<Link, LinkError> {
        let label = Label { view_id: ViewId(0), channel: Channel::Membership, from: self.me.0 };
        let dial = self.endpoint.dial(address, host.map(|id| id.0), label, self.patience);
        // If the network is cut in mid-handshake, neither end may have unacknowledged bytes, and
        // TCP would never time out.
        timeout(2 * self.patience, dial).await.map_err(std::io::Error::from)?
    }
}

async fn carry(link: Link, mut messages: mpsc::Receiver<Vec<u8>>) {
    let (mut sender, mut receiver) = link.split(MAX_MESSAGE_BYTES);
    loop {
        let message = tokio::select! {
            message = messages.recv() => message,
            // The peer never writes, so this is the end of the stream.
            _ = receiver.recv() => None,
        };
        match message {
            Some(message) if sender.send(&message).await.is_ok() => {}
            _ => return,
        }
    }
}

async fn answer(endpoint: Endpoint, events: Events) {
    // Keep only the newest link from each host. One whose caller was cut off would otherwise stay
    // open for ever.
    let mut listeners = HashMap::<u64, AbortHandle>::new();
    loop {
        let (label, link) = endpoint.accept_any(Channel::Membership).await;
        listeners.retain(|_, listener| !listener.is_finished());
        let listener = task::spawn(listen(link, events.clone())).abort_handle();
        if let Some(superseded) = listeners.insert(label.from, listener) {
            superseded.abort();
        }
    }
}

async fn listen(link: Link, events: Events) {
    let (_keeps_the_link_open, mut receiver) = link.split(MAX_MESSAGE_BYTES);
    while let Ok(Ok(message)) = receiver.recv().await.map(|bytes| postcard::from_bytes(&bytes)) {
        let _ = events.send(Event::Peer(message));
    }
}
