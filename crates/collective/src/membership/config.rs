//! A host's settings, and the timeouts that follow from them.

use std::{
    collections::{BTreeSet, HashMap},
    iter::successors,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use logstep_timing::{
    IDLE_TICK, LONGEST_TICK, LOOK_OFTEN, ROLL_CALL_PER_HOST, ROUND, SHORTEST_TICK,
};
use serde::{Deserialize, Serialize};

use super::message::Header;
use crate::view::{Host, View, ViewId};

/// One host's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// Every host that the user named.
    pub roster: Arc<Roster>,
    /// A hash of what a host with another roster must agree on, to join.
    pub job: u64,
    /// This host's place in the roster.
    pub seat: Seat,
    /// This host, so far without nodes.
    pub host: Host,
    /// The silence after which the others go on without a host.
    pub suspect_after: Duration,
    /// How long after the last arrival a launch starts without the missing hosts. `None` waits
    /// for all.
    pub start_wait: Option<Duration>,
    /// The seats that a launch does not wait for at all, because the job before this one ended
    /// without them. They may still take part.
    pub absent: BTreeSet<Seat>,
}

/// The hosts that the user named, in order. Hosts with the same roster launch a job together, and
/// others may join it.
#[derive(Debug)]
pub struct Roster {
    addresses: Vec<SocketAddr>,
    seats: HashMap<SocketAddr, Seat>,
    fingerprint: u64,
}

/// A place in the roster, or one after it for a guest. A restarted host has a new [`HostId`](crate::view::HostId), but the same
/// seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat(pub u32);

/// Every interval and timeout of the protocol.
#[derive(Clone, Copy, Debug)]
pub(super) struct Timing {
    pub suspect_after: Duration,
    /// What stands in for that while hosts keep falling silent.
    pub haste: Duration,
    /// Between heartbeats.
    pub beat: Duration,
    /// Between steps while inputs arrive, and so the delay of gossip at each hop.
    pub batch: Duration,
    /// Between steps otherwise.
    pub idle: Duration,
    /// Once a roll call has brought no news for this long, every host within reach has answered.
    pub quiet: Duration,
    /// The time from the first sign of a network cut until every affected host has reported it.
    pub inquiry: Duration,
    /// A roll call that has brought no news for this long is over. That leaves time for even a
    /// minority of the hosts to propose a view.
    pub stale: Duration,
    /// How long the heartbeat must stand still before outsiders take over, and how long a member
    /// has to open a view before the next in seniority does. It outlasts the replacement of a
    /// silent leader.
    pub takeover: Duration,
    /// If a host's membership or a view lasts less than this, the last fault has probably not
    /// gone away.
    pub brief: Duration,
    /// Between the storage probes of the first few members, which may have to judge whether another
    /// host's stall is its own.
    pub probe_often: Duration,
    /// Between the storage probes of the other hosts: about a hundred a second over the whole
    /// cluster.
    pub probe_rarely: Duration,
}

impl Config {
    pub(super) fn header(&self, view_id: ViewId) -> Header {
        let (roster, job) = (self.roster.fingerprint, self.job);
        Header { roster, job, address: self.host.address, id: self.host.id, view_id }
    }

    pub(super) fn is_peer(&self, header: &Header) -> bool {
        (self.shares_roster_with(header) || header.job == self.job)
            && header.address != self.host.address
    }

    pub(super) fn shares_roster_with(&self, header: &Header) -> bool {
        header.roster == self.roster.fingerprint
    }
}

impl Roster {
    /// `fingerprint` is a hash of the addresses and of all else that hosts must agree on.
    pub fn new(addresses: Vec<SocketAddr>, fingerprint: u64) -> Self {
        let seats = addresses.iter().copied().zip((0..).map(Seat)).collect();
        Self { addresses, seats, fingerprint }
    }

    /// The number of seats.
    pub fn size(&self) -> usize {
        self.addresses.len()
    }

    /// Where the host in a seat listens.
    pub fn address(&self, seat: Seat) -> SocketAddr {
        self.addresses[seat.index()]
    }

    /// The seat of the host that listens at an address, if it is in the roster.
    pub fn seat_at(&self, address: SocketAddr) -> Option<Seat> {
        self.seats.get(&address).copied()
    }

    /// The seats that always gossip with this one.
    pub(super) fn overlay(&self, seat: Seat) -> BTreeSet<Seat> {
        overlay(seat.index(), self.size()).map(|index| Seat(index as u32)).collect()
    }
}

/// The places among `size` that gossip with the one at `index`: those at a power of four's distance,
/// either way round. A small cluster may well lose half its hosts, so there the nearest are added.
pub(super) fn overlay(index: usize, size: usize) -> impl Iterator<Item = usize> {
    let near = if size <= 64 { 1..4 } else { 1..2 };
    near.chain(successors(Some(4), |offset| Some(offset * 4)))
        .take_while(move |&offset| offset < size)
        .flat_map(move |offset| [offset, size - offset])
        .map(move |offset| (index + offset) % size)
}

impl Seat {
    /// For indexing a table with an entry for each seat.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Timing {
    pub fn new(config: &Config, view: Option<&View>) -> Self {
        let hosts = config.roster.size().max(view.map_or(0, |view| view.hosts.len())) as u32;
        let suspect_after = config.suspect_after;
        let beat = (suspect_after / 8).clamp(2 * SHORTEST_TICK, ROUND / 2);
        let idle = beat.min(LONGEST_TICK);
        let quiet = 3 * LONGEST_TICK + hosts.min(1000) * ROLL_CALL_PER_HOST;
        Self {
            suspect_after,
            haste: (suspect_after / 8).max(quiet + ROUND),
            beat,
            batch: (SHORTEST_TICK / 2 + hosts.min(1000) / 16 * IDLE_TICK).min(idle),
            idle,
            quiet,
            inquiry: 2 * quiet + beat,
            stale: 3 * quiet + ROUND,
            takeover: 2 * suspect_after + 5 * quiet,
            brief: 3 * suspect_after + 10 * quiet,
            probe_often: LOOK_OFTEN,
            probe_rarely: LOOK_OFTEN.max(hosts * SHORTEST_TICK),
        }
    }

    /// How long one side of a partition, with `side` of the `whole` hosts, waits before it proposes
    /// a view. Smaller sides wait longer, so that the largest goes first.
    pub fn handicap(&self, side: usize, whole: usize) -> Duration {
        2 * self.quiet + ROUND.mul_f64(1.0 - side as f64 / whole as f64)
    }
}
