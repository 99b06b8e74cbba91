//! The links of one epoch's nodes: in order, held back by a cut, given up after a while.

use std::{
    cell::RefCell,
    collections::{HashMap, VecDeque},
    mem,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use logstep_collective::{
    topology::Topology,
    view::{NodeId, Rank},
};
use logstep_protocol::message::{
    local::ToHost, orders::Orders, record::EpochRecord, report::Report,
};

use super::{Actor, Nodes, Plant};
use crate::World;

const RETRANSMISSION: Duration = Duration::from_millis(200);
/// How long a node waits for a new epoch before it reports a closed link.
const GRACE: Duration = Duration::from_secs(1);
const ROUTER_BYTES: usize = 32 << 20;

/// One epoch's links, and what all its nodes would work out alike.
pub(super) struct Wires {
    pub opening: Arc<EpochRecord>,
    pub position: u64,
    pub topology: Arc<Topology>,
    ids: Vec<NodeId>,
    ranks: HashMap<NodeId, Rank>,
    in_flight: RefCell<HashMap<(Rank, Rank), VecDeque<Message>>>,
    /// What has arrived for each node, which may not have entered the epoch yet.
    mail: RefCell<Vec<Vec<(Rank, Message)>>>,
}

pub(super) enum Message {
    Report(Box<Report>),
    Orders(Box<Orders>),
    Frame(Vec<u8>),
}

impl Wires {
    pub fn rank_of(&self, id: NodeId) -> Option<Rank> {
        self.ranks.get(&id).copied()
    }

    pub fn nodes(&self) -> u32 {
        self.ids.len() as u32
    }

    pub fn take_mail(&self, me: Rank) -> Vec<(Rank, Message)> {
        mem::take(&mut self.mail.borrow_mut()[me.index()])
    }

    /// Moves the oldest message of a link to its end.
    fn deliver(&self, from: Rank, to: Rank) {
        let mut in_flight = self.in_flight.borrow_mut();
        let link = in_flight.get_mut(&(from, to)).expect("each message is delivered once");
        self.mail.borrow_mut()[to.index()].extend(link.pop_front().map(|message| (from, message)));
        if link.is_empty() {
            in_flight.remove(&(from, to));
        }
    }
}

impl World<Nodes> {
    pub(super) fn wires_of(&mut self, opening: Arc<EpochRecord>, position: u64) -> Rc<Wires> {
        let Nodes { wires, radix, .. } = &mut self.nodes;
        let wires = wires.entry(opening.view.epoch).or_insert_with(|| {
            let ids: Vec<_> = opening.view.node_ids().collect();
            let sizes: Vec<_> = opening.view.hosts.iter().map(|h| h.nodes.len() as u32).collect();
            let topology = Topology::new(&sizes, radix, ROUTER_BYTES).expect("there is room");
            Rc::new(Wires {
                opening,
                position,
                topology: Arc::new(topology),
                ranks: ids.iter().copied().zip((0..).map(Rank)).collect(),
                in_flight: RefCell::default(),
                mail: RefCell::new(ids.iter().map(|_| Vec::new()).collect()),
                ids,
            })
        });
        wires.clone()
    }

    fn carry(&mut self, wires: Rc<Wires>, (from, to): (Rank, Rank), waited: Duration) {
        let (sender, peer) = (self.nodes.by_id[&wires.ids[from.index()]], wires.ids[to.index()]);
        let (here, there) = (self.nodes.all[sender].pid, self.witness.pids[&peer.host]);
        let epoch = wires.opening.view.epoch;
        let connects = self.network.connects(self.hosts[here].machine, self.hosts[there].machine);
        if connects && self.is_alive(peer) {
            wires.deliver(from, to);
            if let Some(&at) = self.nodes.by_id.get(&peer) {
                Actor { world: self, at }.after(Duration::ZERO, |node| node.read_mail());
            }
        } else if !connects && waited <= self.setup.suspect_after {
            let retry =
                move |world: &mut Self| world.carry(wires, (from, to), waited + RETRANSMISSION);
            self.after(RETRANSMISSION, retry);
        } else {
            let delay = if connects { GRACE } else { Duration::ZERO };
            Actor { world: self, at: sender }.after(delay, move |node| {
                if node.epoch() == epoch && !mem::replace(&mut node.member().is_broken, true) {
                    node.tell_host(ToHost::LinkBroken { epoch, peer, timed_out: !connects });
                }
            });
        }
    }
}

impl Actor<'_> {
    pub fn send(&mut self, to: Rank, message: Message) {
        self.node().traffic.count_sent(to, &message);
        if matches!(message, Message::Frame(_)) && self.strikes(Plant::DroppedFrame) {
            return;
        }
        let (wires, link) = (self.member().wires.clone(), (self.member().me, to));
        wires.in_flight.borrow_mut().entry(link).or_default().push_back(message);
        let most = if self.world.rng.u8(..100) == 0 { 30_000 } else { 2_000 };
        let latency = Duration::from_micros(self.world.rng.u64(50..most));
        self.world.after(latency, move |world| world.carry(wires, link, Duration::ZERO));
    }

    /// Through a pipe, so the host acts on it a moment later.
    pub fn tell_host(&mut self, message: ToHost) {
        let pid = self.node().pid;
        self.world.after_on(pid, Duration::ZERO, move |world| world.tell_host(pid, message));
    }
}
