//! The allgather of shared files: a few hosts read them from storage, and all pull them from each
//! other by chunk.
//!
//! A host *subscribes* to about log H *suppliers*. They tell it what they have, and it asks each
//! for as much as that one has lately delivered, rarest chunks first. So there is no schedule for a
//! slow host to hold up, and one that comes late needs nothing but a view.
//!
//! The view's first host is the *read planner*. It *leases* stretches of chunks to itself and to
//! its subscribers, which read them from storage. A reader that is left idle while chunks are
//! missing chooses some for itself, so neither a slow reader nor a slow read planner is waited for.
//!
//! After any `handle_*`, and at [`Swarm::poll_timeout`], call [`Swarm::poll_action`] until it
//! returns nothing. Times count from any fixed moment.

mod chunks;
mod pace;
mod read_planner;
mod reader;
#[cfg(test)]
mod simulation;
mod subscribers;
mod suppliers;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use logstep_timing::BATCH_TIME;
use serde::{Deserialize, Serialize};

pub use self::chunks::Chunk;
use self::{
    chunks::Inventory, read_planner::ReadPlanner, reader::Reader, subscribers::Subscribers,
    suppliers::Suppliers,
};
use crate::view::HostId;

/// The most chunks in one request to storage. A longer sequential read would wake a file system's
/// own read-ahead.
const MOST_READ: usize = 16;
/// A host that is further behind a supplier reads nothing, since it would be slow to pass that on.
const MOST_LAG: usize = 128;

/// One host's part in an allgather.
#[derive(Debug)]
pub struct Swarm {
    me: HostId,
    members: Vec<HostId>,
    is_member: bool,
    patience: Duration,
    inventory: Inventory,
    suppliers: Suppliers,
    subscribers: Subscribers,
    reader: Reader,
    read_planner: Option<ReadPlanner>,
    /// Until a first chunk has appeared, the read planner may just be late to start, or storage
    /// slow to open a file. That is waited out until this time.
    impatient_from: Duration,
    actions: VecDeque<Action>,
}

/// From a subscriber to its supplier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Send these chunks.
    Chunks(Vec<Chunk>),
    /// To the read planner: this host could read so many chunks from storage.
    Lease(u32),
}

/// From a supplier to its subscriber, apart from the chunks themselves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The supplier has these chunks now.
    Have(Vec<Chunk>),
    /// From the read planner: read these chunks from storage.
    Lease(Vec<Chunk>),
}

/// What the driver is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Open a link to this supplier, and open it again whenever it fails.
    Subscribe(HostId),
    /// Close that link.
    Unsubscribe(HostId),
    /// Send this to a supplier.
    Request(HostId, Request),
    /// Send this to a subscriber, ahead of any chunks that wait.
    Notify(HostId, Notice),
    /// Send a chunk to a subscriber.
    Send(HostId, Chunk),
    /// Read these chunks, which ascend, from storage.
    Read {
        /// The chunks.
        chunks: Vec<Chunk>,
        /// Whether the chunks after them will be this host's too, so that read-ahead is no waste.
        sequential: bool,
    },
}

impl Swarm {
    /// Starts with none of `chunks`. The `members` are a view's hosts, and need not include `me`.
    /// `patience` is how long a silent member takes to be dropped from the view.
    pub fn new(
        me: HostId,
        members: Vec<HostId>,
        chunks: u32,
        patience: Duration,
        now: Duration,
    ) -> Self {
        // Hosts are listed by seniority. So if this host is first from the start, no earlier read
        // planner has leased anything.
        let read_planner =
            (members.first() == Some(&me)).then(|| ReadPlanner::first(chunks, members.len()));
        let mut swarm = Self {
            me,
            members: Vec::new(),
            is_member: false,
            patience,
            inventory: Inventory::new(chunks),
            suppliers: Suppliers::new(me, chunks, now),
            subscribers: Subscribers::default(),
            reader: Reader::new(me, now),
            read_planner,
            impatient_from: now + patience,
            actions: VecDeque::new(),
        };
        swarm.handle_view(members);
        swarm
    }

    /// Whether this host has every chunk. It goes on supplying others.
    pub fn is_complete(&self) -> bool {
        self.inventory.is_complete()
    }

    /// A new view has these hosts.
    pub fn handle_view(&mut self, members: Vec<HostId>) {
        if members.first() == Some(&self.me) {
            let chunks = self.inventory.total();
            let planner = self.read_planner.get_or_insert_with(|| ReadPlanner::successor(chunks));
            let staying: BTreeSet<_> = members.iter().collect();
            if !self.members.iter().all(|host| staying.contains(host)) {
                planner.handle_loss(chunks);
            }
        } else {
            self.read_planner = None;
        }
        self.is_member = members.contains(&self.me);
        self.members = members;
        if !self.is_complete() {
            self.suppliers.choose(&self.members, &mut self.actions);
        }
    }

    /// The link to a supplier has opened or failed. Either way, earlier notices and requests on it
    /// no longer count.
    pub fn handle_supplier(&mut self, supplier: HostId, open: bool) {
        self.suppliers.reset(supplier, open);
        self.reader.forget_request(supplier);
    }

    /// A subscriber's link has opened or closed.
    pub fn handle_subscriber(&mut self, subscriber: HostId, open: bool) {
        self.subscribers.reset(subscriber, open);
    }

    /// A supplier has said something.
    pub fn handle_notice(&mut self, supplier: HostId, notice: Notice, now: Duration) {
        match notice {
            Notice::Have(chunks) => {
                for chunk in chunks {
                    if self.suppliers.note(supplier, chunk) {
                        self.impatient_from = self.impatient_from.min(now);
                        self.reader.handle_offer(chunk, now);
                    }
                }
            }
            Notice::Lease(chunks) => {
                self.reader.handle_lease(now);
                self.read(chunks, now);
            }
        }
    }

    /// A subscriber has asked for something.
    pub fn handle_request(&mut self, subscriber: HostId, request: Request, now: Duration) {
        match request {
            Request::Chunks(chunks) => {
                for chunk in chunks.into_iter().filter(|&chunk| self.inventory.has(chunk)) {
                    self.reader.pass_on(chunk, now);
                    self.actions.push_back(Action::Send(subscriber, chunk));
                }
            }
            Request::Lease(chunks) => self.subscribers.want_lease(subscriber, chunks),
        }
    }

    /// A chunk has come from a supplier, and is checked and stored.
    pub fn handle_chunk(&mut self, supplier: HostId, chunk: Chunk, now: Duration) {
        self.suppliers.deliver(supplier, chunk, now);
        self.gain(chunk);
    }

    /// A chunk has been read from storage, and is stored.
    pub fn handle_read(&mut self, chunk: Chunk, now: Duration) {
        self.reader.finish(chunk, now);
        // With only two hosts, count the chunk as passed on at once. Otherwise the reader would be
        // held to its one subscriber's pace. Nor does anybody wait for a chunk that was read twice.
        if self.members.len() <= 2 || self.suppliers.offer(chunk) {
            self.reader.pass_on(chunk, now);
        }
        self.gain(chunk);
    }

    /// The next thing to do.
    pub fn poll_action(&mut self, now: Duration) -> Option<Action> {
        if self.actions.is_empty() {
            if !self.is_complete() {
                self.suppliers.pull(&self.members, &self.inventory, now, &mut self.actions);
                self.lease(now);
            }
            self.subscribers.notify(&self.inventory, now, &mut self.actions);
        }
        self.actions.pop_front()
    }

    /// When to poll again if nothing happens.
    pub fn poll_timeout(&self, now: Duration) -> Option<Duration> {
        let tick = (!self.is_complete()).then_some(now + BATCH_TIME);
        self.subscribers.next_notice(&self.inventory).into_iter().chain(tick).min()
    }

    fn gain(&mut self, chunk: Chunk) {
        if self.inventory.gain(chunk) && self.is_complete() {
            self.suppliers.choose(&[], &mut self.actions);
        }
    }

    fn read(&mut self, mut chunks: Vec<Chunk>, now: Duration) {
        chunks.retain(|&chunk| self.suppliers.is_missing(chunk, &self.inventory));
        if !self.is_member {
            return;
        }
        self.reader.start(&chunks, now);
        let sequential = self.members.len() == 1;
        let mut reads: Vec<_> = chunks.chunks(MOST_READ).collect();
        if !sequential {
            reads.reverse();
        }
        let reads = reads.into_iter().map(|it| Action::Read { chunks: it.to_vec(), sequential });
        self.actions.extend(reads);
    }

    /// Finds this host something to read and, as the read planner, answers those who have asked.
    fn lease(&mut self, now: Duration) {
        let keeps_up = self.suppliers.best_count() <= self.inventory.arrivals().len() + MOST_LAG;
        let appetite = self.reader.appetite(now, self.patience).filter(|_| keeps_up);
        let missing = |chunk| self.suppliers.is_missing(chunk, &self.inventory);
        if let Some(read_planner) = &mut self.read_planner {
            let mine = appetite.and_then(|chunks| read_planner.deal(chunks, missing));
            self.subscribers.grant_leases(&mut self.actions, |subscriber, chunks| {
                let may = read_planner.has_undealt() && self.members.contains(&subscriber);
                may.then(|| read_planner.deal(chunks, missing)).flatten()
            });
            if let Some(mine) = mine {
                self.reader.handle_lease(now);
                return self.read(mine, now);
            }
        }
        // The readers are the read planner and the members that subscribe to it.
        let (Some(most), Some(&first)) = (appetite, self.members.first()) else { return };
        if !self.is_member || (first != self.me && !self.suppliers.includes(first)) {
            return;
        }
        if self.suppliers.is_open(first) && self.reader.request_from(first, now) {
            self.actions.push_back(Action::Request(first, Request::Lease(most)));
        }
        // While there is more to pull, the missing ones may just be further back in the swarm.
        if self.reader.chooses_for_itself()
            || (self.reader.is_neglected(self.impatient_from, self.patience, now)
                && self.suppliers.are_drained(&self.inventory))
        {
            let chosen = self.reader.choose(most, self.suppliers.missing(&self.inventory));
            self.read(chosen, now);
        }
    }
}
