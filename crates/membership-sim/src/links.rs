//! Membership's links, as TCP carries them: in order, held back by a cut, given up after a while.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use logstep_collective::{
    membership::{LinkEvent, Message, Reply, Seat},
    view::Host,
};

use crate::{Ending, Machine, Network, Pid, World, shared_view::SharedView};

const FIRST_RETRANSMISSION: Duration = Duration::from_millis(200);
const FIRST_SYN_RETRY: Duration = Duration::from_secs(1);
const KNOCK_LIMIT: Duration = Duration::from_secs(2);
/// Sizing every message of every host would take most of a large run's time.
const SIZED_HOSTS: usize = 64;

type Letter = Message<SharedView, Ending>;

/// One host's link to one seat.
pub(crate) struct Link {
    id: LinkId,
    /// Set once it is up.
    peer: Option<Pid>,
    held_back: VecDeque<Letter>,
    /// Whether bytes await an acknowledgement that a cut keeps away.
    is_retransmitting: bool,
    last_arrival: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct LinkId {
    pid: Pid,
    seat: Seat,
    target: Machine,
    dial: u64,
}

/// What one host has sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// The most links that it had at once.
    pub most_links: usize,
    /// Its messages.
    pub messages: u64,
    /// Their size, if this host is in the sample.
    pub bytes: Option<u64>,
}

impl World {
    pub(crate) fn dial(&mut self, pid: Pid, seat: Seat, address: SocketAddr) {
        let dial = self.events();
        let host = &mut self.hosts[pid];
        let id = LinkId { pid, seat, target: Network::machine(address), dial };
        let (held_back, last_arrival) = (VecDeque::new(), Duration::ZERO);
        let link = Link { id, peer: None, held_back, is_retransmitting: false, last_arrival };
        host.links.insert(seat, link);
        host.traffic.most_links = host.traffic.most_links.max(host.links.len());

        let pair = (host.machine.min(id.target), host.machine.max(id.target));
        let strangers = self.network.acquainted.insert(pair);
        let delay = if strangers { self.up_to(self.setup.first_contact) } else { Duration::ZERO };
        let delay = delay + 4 * self.latency();
        self.after(delay, move |world| world.try_to_connect(id, Duration::ZERO));
    }

    pub(crate) fn send(&mut self, pid: Pid, seat: Seat, letter: Letter) {
        let host = &mut self.hosts[pid];
        let Some(link) = host.links.get_mut(&seat) else { return };
        host.traffic.messages += 1;
        if pid.is_multiple_of(host.roster.size().div_ceil(SIZED_HOSTS)) {
            let size = postcard::experimental::serialized_size(&letter).expect("it is plain data");
            *host.traffic.bytes.get_or_insert(0) += size as u64;
        }
        link.held_back.push_back(letter);
        if !link.is_retransmitting {
            let id = link.id;
            self.transmit(id, Duration::ZERO);
        }
    }

    /// The kernel of a host that has died closes its ends of the links.
    pub(crate) fn close_links_to(&mut self, dead: Pid) {
        self.hosts[dead].links.clear();
        let links = self.hosts.iter().flat_map(|host| host.links.values());
        let ids: Vec<_> =
            links.filter(|link| link.peer == Some(dead)).map(|link| link.id).collect();
        for id in ids {
            if self.network.connects(id.target, self.hosts[id.pid].machine) {
                self.report(id, LinkEvent::Down);
            }
        }
    }

    pub(crate) fn knock(&mut self, pid: Pid, hosts: &[Host]) {
        let from = self.hosts[pid].machine;
        let all_gone = hosts.iter().all(|host| {
            let target = Network::machine(host.address);
            if !self.network.connects(from, target) {
                return self.is_rejected(target);
            }
            let listener = self.host_on(target).map(|pid| &self.hosts[pid]);
            listener.is_none_or(|listener| listener.id != host.id && listener.is_running())
        });
        let delay = if all_gone { 4 * self.latency() } else { self.up_to(KNOCK_LIMIT) };
        self.after_on(pid, delay, move |world| world.reply(pid, Reply::Knocked { all_gone }));
    }

    fn try_to_connect(&mut self, id: LinkId, waited: Duration) {
        let connects = self.network.connects(self.hosts[id.pid].machine, id.target);
        let listener = self.host_on(id.target);
        let ready = listener.filter(|&peer| connects && self.hosts[peer].is_running());
        let refused = if connects { listener.is_none() } else { self.is_rejected(id.target) };
        let limit = if connects { 2 * self.patience() } else { self.patience() };
        let Some(link) = self.link(id) else { return };
        if ready.is_some() {
            link.peer = ready;
            self.report(id, LinkEvent::Up);
        } else if refused {
            self.report(id, LinkEvent::Refused);
        } else if waited >= limit {
            self.report(id, LinkEvent::Down);
        } else {
            // A paused host answers as soon as it wakes.
            let pause = if connects { FIRST_RETRANSMISSION } else { waited + FIRST_SYN_RETRY };
            let pause = pause.min(limit - waited);
            self.after(pause, move |world| world.try_to_connect(id, waited + pause));
        }
    }

    fn transmit(&mut self, id: LinkId, waited: Duration) {
        let from = self.hosts[id.pid].machine;
        let arrives = self.network.carries(from, id.target);
        let is_acknowledged = self.network.connects(from, id.target);
        let (now, latency, patience) = (self.now(), self.latency(), self.patience());
        let Some(link) = self.link(id) else { return };
        let Some(peer) = link.peer else { return };
        link.is_retransmitting = !is_acknowledged;
        if arrives {
            link.last_arrival = link.last_arrival.max(now + latency);
            let (delay, letters) = (link.last_arrival - now, std::mem::take(&mut link.held_back));
            self.after_on(peer, delay, move |world| {
                letters.into_iter().for_each(|letter| world.receive(peer, letter));
            });
        }
        if is_acknowledged {
            if !self.hosts[peer].is_alive() {
                self.report(id, LinkEvent::Down);
            }
        } else if waited >= patience {
            self.report(id, LinkEvent::Down);
        } else {
            let pause = (waited + FIRST_RETRANSMISSION).min(patience - waited);
            self.after(pause, move |world| world.transmit(id, waited + pause));
        }
    }

    fn report(&mut self, id: LinkId, event: LinkEvent) {
        let delay = if event == LinkEvent::Up { Duration::ZERO } else { self.latency() };
        self.after_on(id.pid, delay, move |world| {
            if world.link(id).is_some() {
                if event != LinkEvent::Up {
                    world.hosts[id.pid].links.remove(&id.seat);
                }
                world.drive(id.pid, |membership, now| membership.handle_link(now, id.seat, event));
            }
        });
    }

    fn link(&mut self, id: LinkId) -> Option<&mut Link> {
        self.hosts[id.pid].links.get_mut(&id.seat).filter(|link| link.id == id)
    }

    fn is_rejected(&self, target: Machine) -> bool {
        self.network.rejects && !self.network.powered_off.contains(&target)
    }

    fn patience(&self) -> Duration {
        self.setup.suspect_after.max(KNOCK_LIMIT)
    }

    fn latency(&mut self) -> Duration {
        let most = if self.rng.u8(..100) == 0 { 30_000 } else { 2_000 };
        Duration::from_micros(self.rng.u64(50..most))
    }
}
