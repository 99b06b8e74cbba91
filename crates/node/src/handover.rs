//! Carries cursors between the tasks of a sequence, wherever they run.
//!
//! A hash picks one node of the epoch as each sequence's [`broker`]. Each task opens a link to it
//! ([`client`]), so a handover takes two messages. The broker also writes each cursor to storage
//! ([`archive`]), where a task looks if the broker has lost it or cannot be reached.

mod archive;
mod broker;
mod client;

use std::{sync::Arc, time::Duration};

use logstep_api::{Cursor, Handover, Handovers, SequenceId};
use logstep_collective::view::ViewId;
use logstep_io::task::{self, JoinSet};
use logstep_net::{Channel, Endpoint, Label};
use logstep_protocol::message::record::EpochRecord;
use logstep_store::anchor::Anchor;
use logstep_timing::HANGING;
use tokio::sync::{
    mpsc::{UnboundedSender, unbounded_channel},
    watch,
};

use self::{archive::Archive, broker::Server, client::Session};

const MAX_FRAME_BYTES: usize = Cursor::MAX_STATE_BYTES + 64;

/// A node's part in all sequences. It stops when the last clone is dropped.
#[derive(Clone)]
pub struct HandoverService {
    sessions: UnboundedSender<Session>,
    epoch: watch::Sender<Option<Arc<EpochRecord>>>,
    archive: Archive,
    patience: Duration,
}

impl HandoverService {
    /// Starts on the current event loop. A broker or a task that is silent for `patience` is
    /// passed over, and sooner if those that wait for it would seem to hang. Their cursors are only a cache.
    pub fn start(
        endpoint: Endpoint,
        state: Anchor,
        memory_bytes: usize,
        patience: Duration,
    ) -> Self {
        let patience = patience.min(HANGING / 2);
        let (sessions, mut opened) = unbounded_channel::<Session>();
        let (epoch, mut epochs) = watch::channel(None);
        let archive = Archive::new(state.home());
        let (server, store) = Server::new(archive.clone(), memory_bytes, patience);
        task::spawn(async move {
            let (mut clients, mut served) = (JoinSet::new(), JoinSet::new());
            clients.spawn(store);
            loop {
                let is_current = is_current(&epochs);
                tokio::select! {
                    session = opened.recv() => {
                        let Some(session) = session else { return };
                        clients.spawn(session.run(endpoint.clone(), epochs.clone(), patience));
                    }
                    // Drop all links at a new view. Living tasks join again, and those of lost
                    // nodes are forgotten.
                    Ok(()) = epochs.changed() => served = JoinSet::new(),
                    (_, link) = endpoint.accept_if(is_current) => {
                        served.spawn(server.clone().serve(link));
                    }
                }
                while clients.try_join_next().is_some() || served.try_join_next().is_some() {}
            }
        });
        Self { sessions, epoch, archive, patience }
    }

    pub fn enter(&self, opening: Arc<EpochRecord>) {
        self.archive.set_hosts(opening.view.hosts.len());
        self.epoch.send_replace(Some(opening));
    }
}

impl Handovers for HandoverService {
    fn join(&self, sequence: SequenceId, position: u64) -> Box<dyn Handover> {
        // A node that is on trial is in no epoch, and has no broker to wait for.
        let patience = if self.epoch.borrow().is_some() { self.patience } else { Duration::ZERO };
        let (client, session) = client::new(sequence, position, self.archive.clone(), patience);
        // Without the event loop, the client falls back on storage.
        let _ = self.sessions.send(session);
        Box::new(client)
    }
}

fn label(view_id: ViewId) -> Label {
    Label { view_id, channel: Channel::Handover, from: 0 }
}

fn is_current(
    epochs: &watch::Receiver<Option<Arc<EpochRecord>>>,
) -> impl Fn(&Label) -> bool + use<> {
    let current = epochs.borrow().as_ref().map(|opening| label(opening.view.id()));
    move |found| Some(*found) == current
}
