//! Serves a [`Broker`] over links.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use logstep_api::{Cursor, SequenceId};
use logstep_io::{sync::Mutex, time::Instant};
use logstep_net::Link;
use logstep_protocol::{
    broker::{Broker, Claim},
    message::handover::Request,
};
use tokio::sync::{Notify, mpsc};

use super::{MAX_FRAME_BYTES, archive::Archive};
use crate::blocking::blocking;

/// How many cursors may wait to be archived. If storage falls further behind, new ones are skipped.
const UNWRITTEN_CURSORS: usize = 64;

pub struct Server {
    broker: Mutex<Broker>,
    /// Wakes each task's link. One cursor ends few waits, and thousands may go on.
    bells: Mutex<BTreeMap<Claim, Arc<Notify>>>,
    unwritten: mpsc::Sender<(SequenceId, Cursor)>,
    started: Instant,
}

/// Withdraws a claim when its link ends, however that happens.
struct Joined<'a>(&'a Server, Claim);

impl Server {
    /// Also gives the loop that writes its cursors to the archive.
    pub fn new(
        archive: Archive,
        memory_bytes: usize,
        patience: Duration,
    ) -> (Arc<Self>, impl Future<Output = ()> + use<>) {
        let (unwritten, mut queue) = mpsc::channel(UNWRITTEN_CURSORS);
        let store = async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, UNWRITTEN_CURSORS).await > 0 {
                let (archive, batch) = (archive.clone(), std::mem::take(&mut batch));
                blocking(move || archive.write(batch)).await;
            }
        };
        let broker = Mutex::new(Broker::new(memory_bytes, patience));
        let bells = Mutex::new(BTreeMap::new());
        let server = Self { broker, bells, unwritten, started: Instant::now() };
        (Arc::new(server), store)
    }

    /// Serves one task until its link ends. Whatever goes wrong is for the task to deal with.
    pub async fn serve(self: Arc<Self>, link: Link) -> Result<()> {
        let (mut sender, mut receiver) = link.split(MAX_FRAME_BYTES);
        let Request::Join { sequence, position } = postcard::from_bytes(&receiver.recv().await?)?
        else {
            bail!("a task did not say which it is");
        };
        let claim = self.broker.lock().handle_join(sequence, position);
        let (_joined, bell, mut least) = (Joined(&self, claim), Arc::new(Notify::new()), 0);
        self.bells.lock().insert(claim, bell.clone());
        loop {
            let request = tokio::select! {
                frame = receiver.recv() => postcard::from_bytes(&frame?)?,
                () = bell.notified() => Request::Ask { least },
            };
            match request {
                Request::Join { .. } => bail!("a task joined twice"),
                Request::Publish(cursor) => self.publish(sequence, cursor),
                Request::Ask { least: asked } => {
                    least = asked;
                    let answer =
                        self.broker.lock().handle_ask(claim, least, self.started.elapsed());
                    // Ignore errors: the task may have left already, and its last cursor must still
                    // be read from the link.
                    let _ = sender.send(&postcard::to_stdvec(&answer)?).await;
                }
            }
        }
    }

    fn publish(&self, sequence: SequenceId, cursor: Cursor) {
        let (mut broker, bells) = (self.broker.lock(), self.bells.lock());
        if broker.handle_publish(sequence, &cursor) {
            while let Some(claim) = broker.poll_due(sequence, cursor.position) {
                bells.get(&claim).inspect(|bell| bell.notify_one());
            }
            let _ = self.unwritten.try_send((sequence, cursor));
        }
    }
}

impl Drop for Joined<'_> {
    fn drop(&mut self) {
        self.0.broker.lock().handle_leave(self.1);
        self.0.bells.lock().remove(&self.1);
    }
}
