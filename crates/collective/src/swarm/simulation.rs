//! Swarms on a model of a network, with a clock that costs no waiting.
//!
//! Time is counted in chunks: a link of speed 1 carries one in [`CHUNK_TIME`]. Each host has an
//! uplink and a downlink, storage has an uplink, and a chunk queues for one and then for the other.
//! Other messages take no room, but they wait in the same queues, so a slow host also answers late.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{Action, Chunk, Notice, Request, Swarm};
use crate::view::HostId;

/// 512 KiB at 1 Gbit/s.
pub const CHUNK_TIME: Duration = Duration::from_micros(4_194);
pub const PATIENCE: Duration = Duration::from_secs(10);
const DELAY: Duration = Duration::from_micros(500);
/// A hobbled host runs for the first tenth of each such period.
const HOBBLE: Duration = Duration::from_millis(100);

pub struct Cluster {
    pub now: Duration,
    pub hosts: Vec<Host>,
    pub storage: Pipe,
    /// Pairs of hosts that lose all that they send each other.
    pub cuts: BTreeSet<(usize, usize)>,
    chunks: u32,
    members: Vec<HostId>,
    events: BTreeMap<(Duration, u64), (usize, Event)>,
    scheduled: u64,
}

pub struct Host {
    swarm: Swarm,
    wake: Option<Duration>,
    pub uplink: Pipe,
    pub downlink: Pipe,
    /// It hears and says nothing, and closes no link.
    pub silent: bool,
    /// Its process is stopped for nine tenths of the time.
    pub hobbled: bool,
    pub held: BTreeSet<Chunk>,
    pub suppliers: BTreeSet<HostId>,
    pub finished: Option<Duration>,
    pub read: u32,
    pub received: u32,
}

#[derive(Clone, Copy)]
pub struct Pipe {
    pub speed: f64,
    free: Duration,
}

enum Event {
    Wake,
    Subscribed(HostId, bool),
    Accepted(HostId),
    Request(HostId, Request),
    Notice(HostId, Notice),
    /// A chunk has reached the downlink, from a supplier or from storage.
    Arriving(Option<HostId>, Chunk),
    Arrived(Option<HostId>, Chunk),
}

impl Cluster {
    pub fn new(hosts: usize, chunks: u32) -> Self {
        let mut cluster = Self {
            now: Duration::ZERO,
            hosts: Vec::new(),
            storage: Pipe::FULL_SPEED,
            cuts: BTreeSet::new(),
            chunks,
            members: (0..hosts as u64).map(HostId).collect(),
            events: BTreeMap::new(),
            scheduled: 0,
        };
        (0..hosts).for_each(|_| cluster.start_host());
        cluster
    }

    /// Starts one more host, with the present view.
    pub fn start_host(&mut self) {
        let me = HostId(self.hosts.len() as u64);
        self.hosts.push(Host {
            swarm: Swarm::new(me, self.members.clone(), self.chunks, PATIENCE, self.now),
            wake: None,
            uplink: Pipe::FULL_SPEED,
            downlink: Pipe::FULL_SPEED,
            silent: false,
            hobbled: false,
            held: BTreeSet::new(),
            suppliers: BTreeSet::new(),
            finished: None,
            read: 0,
            received: 0,
        });
        self.schedule(self.now, me.0 as usize, Event::Wake);
    }

    /// Opens an epoch of the hosts that are not silent.
    pub fn change_view(&mut self) {
        let live = (0..self.hosts.len()).filter(|&host| !self.hosts[host].silent);
        self.members = live.map(|host| HostId(host as u64)).collect();
        for HostId(host) in self.members.clone() {
            self.hosts[host as usize].swarm.handle_view(self.members.clone());
            self.poll(host as usize);
        }
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), (host, event)) = next.remove_entry();
            self.now = at;
            let phase = Duration::from_nanos((at.as_nanos() % HOBBLE.as_nanos()) as u64);
            if self.hosts[host].hobbled && phase > HOBBLE / 10 {
                self.schedule(at - phase + HOBBLE, host, event);
            } else if !self.hosts[host].silent {
                self.deliver(host, event);
                self.poll(host);
            }
        }
        self.now = end;
    }

    /// Runs until every live host has all chunks, and returns when the last one had.
    pub fn finish(&mut self) -> Duration {
        self.run_for(Duration::from_secs(300));
        let live = self.hosts.iter().filter(|host| !host.silent);
        live.map(|host| host.finished.expect("a host is stuck")).max().unwrap()
    }

    /// Runs until all hosts but the `sick` have all chunks, and returns when the last one had.
    pub fn finish_without(&mut self, sick: &[usize]) -> Duration {
        loop {
            let sound = (0..self.hosts.len()).filter(|host| !sick.contains(host));
            let times: Option<Vec<_>> = sound.map(|host| self.hosts[host].finished).collect();
            match times {
                Some(times) => return times.into_iter().max().unwrap(),
                None => self.run_for(Duration::from_secs(1)),
            }
            assert!(self.now < Duration::from_secs(600), "a sound host is stuck");
        }
    }

    /// The chunks that storage has been asked for.
    pub fn reads(&self) -> u32 {
        self.hosts.iter().map(|host| host.read).sum()
    }

    fn deliver(&mut self, index: usize, event: Event) {
        let (host, now) = (&mut self.hosts[index], self.now);
        match event {
            Event::Wake => _ = host.wake.take_if(|wake| *wake <= now),
            Event::Subscribed(from, open) => {
                host.swarm.handle_subscriber(from, open);
                if open {
                    self.send(index, from, now, Event::Accepted(HostId(index as u64)));
                }
            }
            Event::Accepted(from) => host.swarm.handle_supplier(from, true),
            Event::Request(from, request) => host.swarm.handle_request(from, request, now),
            Event::Notice(from, notice) => host.swarm.handle_notice(from, notice, now),
            Event::Arriving(from, chunk) => {
                // The downlink took the chunk's first byte while the uplink was still sending.
                let done = host.downlink.carry(now.saturating_sub(CHUNK_TIME)).max(now);
                self.schedule(done, index, Event::Arrived(from, chunk));
            }
            Event::Arrived(from, chunk) => {
                host.held.insert(chunk);
                host.received += 1;
                match from {
                    Some(from) => host.swarm.handle_chunk(from, chunk, now),
                    None => host.swarm.handle_read(chunk, now),
                }
            }
        }
    }

    fn poll(&mut self, index: usize) {
        let (me, now) = (HostId(index as u64), self.now);
        while let Some(action) = self.hosts[index].swarm.poll_action(now) {
            let host = &mut self.hosts[index];
            match action {
                Action::Subscribe(to) => {
                    host.suppliers.insert(to);
                    self.send(index, to, now, Event::Subscribed(me, true));
                }
                Action::Unsubscribe(to) => self.send(index, to, now, Event::Subscribed(me, false)),
                Action::Request(to, said) => self.send(index, to, now, Event::Request(me, said)),
                Action::Notify(to, said) => self.send(index, to, now, Event::Notice(me, said)),
                Action::Send(to, chunk) => {
                    assert!(host.held.contains(&chunk), "a host sent a chunk that it lacks");
                    let sent = host.uplink.carry(now);
                    self.send(index, to, sent, Event::Arriving(Some(me), chunk));
                }
                Action::Read { chunks, .. } => {
                    host.read += chunks.len() as u32;
                    for chunk in chunks {
                        let sent = self.storage.carry(now);
                        self.schedule(sent + DELAY, index, Event::Arriving(None, chunk));
                    }
                }
            }
        }
        let host = &mut self.hosts[index];
        if host.swarm.is_complete() {
            assert_eq!(host.held.len(), self.chunks as usize);
            host.finished.get_or_insert(now);
        }
        if let Some(wake) = host.swarm.poll_timeout(now)
            && host.wake.is_none_or(|set| wake < set)
        {
            host.wake = Some(wake);
            self.schedule(wake, index, Event::Wake);
        }
    }

    fn send(&mut self, from: usize, HostId(to): HostId, at: Duration, event: Event) {
        let to = to as usize;
        let at = match event {
            Event::Arriving(..) => at,
            _ => at.max(self.hosts[from].uplink.free).max(self.hosts[to].downlink.free),
        };
        if !self.cuts.contains(&(from.min(to), from.max(to))) {
            self.schedule(at + DELAY, to, event);
        }
    }

    fn schedule(&mut self, at: Duration, host: usize, event: Event) {
        self.scheduled += 1;
        self.events.insert((at, self.scheduled), (host, event));
    }
}

impl Host {
    pub fn set_link(&mut self, speed: f64) {
        (self.uplink.speed, self.downlink.speed) = (speed, speed);
    }
}

impl Pipe {
    const FULL_SPEED: Self = Self { speed: 1.0, free: Duration::ZERO };

    /// Returns when a chunk that comes at `now` is through.
    fn carry(&mut self, now: Duration) -> Duration {
        self.free = self.free.max(now) + CHUNK_TIME.div_f64(self.speed);
        self.free
    }
}
