//! Which machines can reach which.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr, SocketAddr},
};

/// A machine, which runs at most one host at a time.
pub type Machine = u32;

/// The faults of the network.
#[derive(Debug, Default)]
pub struct Network {
    /// Whether a cut refuses connections, as some firewalls do, rather than ignoring them.
    pub rejects: bool,
    /// Packets from the first group to the second are lost.
    splitters: Vec<(BTreeSet<Machine>, BTreeSet<Machine>)>,
    /// Between these, the hosts' ports are open and the nodes' are not.
    node_splitters: BTreeSet<(Machine, Machine)>,
    pub(crate) powered_off: BTreeSet<Machine>,
    /// The pairs that have exchanged a packet.
    pub(crate) acquainted: BTreeSet<(Machine, Machine)>,
}

impl Network {
    /// Whether packets get from one machine to another.
    pub fn carries(&self, from: Machine, to: Machine) -> bool {
        let blocks = |(a, b): &(BTreeSet<_>, BTreeSet<_>)| a.contains(&from) && b.contains(&to);
        !self.powered_off.contains(&to) && (from == to || !self.splitters.iter().any(blocks))
    }

    /// Whether packets get both ways, as TCP needs.
    pub fn connects(&self, a: Machine, b: Machine) -> bool {
        self.carries(a, b) && self.carries(b, a)
    }

    /// Whether the nodes of two machines can talk.
    pub fn connects_nodes(&self, a: Machine, b: Machine) -> bool {
        self.connects(a, b) && !self.node_splitters.contains(&(a, b))
    }

    pub(crate) fn cut_nodes(&mut self, a: Machine, b: Machine) {
        self.node_splitters.extend([(a, b), (b, a)]);
    }

    pub(crate) fn cut(&mut self, from: &[Machine], to: &[Machine]) {
        self.splitters.push((from.iter().copied().collect(), to.iter().copied().collect()));
    }

    pub(crate) fn heal(&mut self) {
        self.splitters.clear();
        self.node_splitters.clear();
    }

    /// Where a machine's host listens.
    pub fn address(machine: Machine) -> SocketAddr {
        (Ipv4Addr::from_bits(machine), 7450).into()
    }

    /// The machine with an address.
    pub fn machine(address: SocketAddr) -> Machine {
        match address.ip() {
            IpAddr::V4(ip) => ip.to_bits(),
            IpAddr::V6(_) => unreachable!("simulated machines have IPv4 addresses"),
        }
    }
}
