//! A task's side of a handover: a [`Client`] on its worker thread, which decides, and a [`Session`]
//! on the event loop, which keeps it linked to the current broker.

use std::{mem, sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use logstep_api::{Context, Cursor, Handover, SequenceId};
use logstep_io::{
    sync::mpsc,
    time::{Instant, sleep},
};
use logstep_net::{Endpoint, identity};
use logstep_protocol::{
    broker::broker_of,
    message::{
        handover::{BrokerReply, Request},
        record::EpochRecord,
    },
};
use logstep_timing::{LONGEST_TICK, REDIAL};
use tokio::sync::{
    mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    watch,
};

use super::{MAX_FRAME_BYTES, archive::Archive, label};

pub struct Client {
    sequence: SequenceId,
    position: u64,
    requests: UnboundedSender<Request>,
    answers: mpsc::Receiver<BrokerReply>,
    archive: Archive,
    patience: Duration,
    own: OwnCursor,
}

/// How far [`Handover::has_come`] has got.
enum OwnCursor {
    NotAsked,
    /// The broker will send it as soon as it has it.
    Asked,
    Come(Cursor),
}

pub struct Session {
    sequence: SequenceId,
    position: u64,
    requests: UnboundedReceiver<Request>,
    answers: mpsc::Sender<BrokerReply>,
}

pub fn new(
    sequence: SequenceId,
    position: u64,
    archive: Archive,
    patience: Duration,
) -> (Client, Session) {
    let ((requests, requested), (answered, answers)) = (unbounded_channel(), mpsc::channel());
    let own = OwnCursor::NotAsked;
    let client = Client { sequence, position, requests, answers, archive, patience, own };
    (client, Session { sequence, position, requests: requested, answers: answered })
}

impl Handover for Client {
    fn wait_for(&mut self, least: u64, cx: &Context) -> Result<Cursor> {
        // The broker keeps only a task's latest question, so this one replaces that of `has_come`.
        if let OwnCursor::Come(cursor) = mem::replace(&mut self.own, OwnCursor::NotAsked) {
            return Ok(cursor);
        }
        let (began, least) = (Instant::now(), least.min(self.position));
        let (mut heard, mut searched) = (began, false);
        let known = loop {
            cx.check_wanted()?;
            if self.position == 0 || heard.elapsed() > self.patience {
                break Cursor::default();
            }
            // The broker sends a cursor as soon as it has it, so asking again only makes up for a
            // failure. Thousands of tasks may wait for one broker, most of them for long.
            let pause = (began.elapsed() / 16).min(self.patience / 8).max(LONGEST_TICK);
            let Some(answer) = self.ask(least, pause) else { continue };
            heard = Instant::now();
            match answer {
                BrokerReply::Near(cursor) if (least..self.position).contains(&cursor.position) => {
                    return Ok(cursor);
                }
                BrokerReply::Start(cursor) if cursor.position <= self.position => break cursor,
                // No earlier task is running. It may have been saved long ago, so look in the
                // archive.
                BrokerReply::Unknown if !searched => {
                    searched = true;
                    if let Some(cursor) = self.search(self.position - 1) {
                        break cursor;
                    }
                }
                _ => {}
            }
        };
        Ok(self.search(known.position).unwrap_or(known))
    }

    fn has_come(&mut self) -> bool {
        if let OwnCursor::NotAsked = self.own {
            let _ = self.requests.send(Request::Ask { least: self.position });
            self.own = OwnCursor::Asked;
        }
        for answer in self.answers.try_iter() {
            if let BrokerReply::Start(cursor) = answer
                && cursor.position == self.position
            {
                self.own = OwnCursor::Come(cursor);
            }
        }
        self.position == 0 || matches!(self.own, OwnCursor::Come(_))
    }

    fn publish(&mut self, cursor: &Cursor) {
        let _ = self.requests.send(Request::Publish(cursor.clone()));
    }
}

impl Client {
    /// Asks the broker. Returns at once with a cursor that ends the wait, and otherwise with the
    /// last answer that comes within `pause`.
    fn ask(&mut self, least: u64, pause: Duration) -> Option<BrokerReply> {
        let _ = self.requests.send(Request::Ask { least });
        let (deadline, mut last) = (Instant::now() + pause, None);
        while let Ok(answer) = self.answers.recv_timeout(deadline - Instant::now()) {
            match last.insert(answer) {
                BrokerReply::Start(_) => break,
                // An earlier one is a second answer to an earlier question.
                BrokerReply::Near(cursor) if cursor.position >= least => break,
                _ => {}
            }
        }
        last
    }

    /// The latest cursor in the archive that lies after `known` and is of use to this task.
    fn search(&mut self, known: u64) -> Option<Cursor> {
        let cursor = self.archive.latest(self.sequence, known + 1..self.position + 1)?;
        self.publish(&cursor);
        Some(cursor)
    }
}

impl Session {
    /// Passes messages until the client is dropped.
    pub async fn run(
        mut self,
        endpoint: Endpoint,
        mut epochs: watch::Receiver<Option<Arc<EpochRecord>>>,
        patience: Duration,
    ) {
        loop {
            let opening = epochs.borrow_and_update().clone();
            let talked = tokio::select! {
                talked = self.talk(&endpoint, opening.as_deref(), patience) => talked,
                Ok(()) = epochs.changed() => continue,
            };
            let Err(error) = talked else { return };
            tracing::debug!(%error, "a task lost its link to a broker");
            if self.requests.is_closed() {
                return;
            }
            sleep(REDIAL.first).await;
        }
    }

    async fn talk(
        &mut self,
        endpoint: &Endpoint,
        opening: Option<&EpochRecord>,
        patience: Duration,
    ) -> Result<()> {
        let Self { sequence, position, .. } = *self;
        let view = &opening.context("there is no epoch yet")?.view;
        let broker = broker_of(sequence, view).and_then(|rank| view.node_at(rank));
        let (node, address) = broker.context("the epoch has no members")?;
        let link = endpoint.dial(address, Some(identity(node)), label(view.id()), patience).await?;
        let (mut sender, mut receiver) = link.split(MAX_FRAME_BYTES);
        sender.send(&postcard::to_stdvec(&Request::Join { sequence, position })?).await?;
        loop {
            tokio::select! {
                request = self.requests.recv() => match request {
                    Some(request) => sender.send(&postcard::to_stdvec(&request)?).await?,
                    None => break,
                },
                frame = receiver.recv() => drop(self.answers.send(postcard::from_bytes(&frame?)?)),
            }
        }
        // Closing with an answer unread would reset the link, and could lose the last cursor.
        drop(sender);
        while receiver.recv().await.is_ok() {}
        Ok(())
    }
}
