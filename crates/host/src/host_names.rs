//! The line that announces a view.

use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
};

use logstep_collective::view::{Host, View};
use logstep_launcher::hostlist;

/// A hostlist with more characters than this is cut to its first few hosts.
const LIST_WIDTH: usize = 100;
const FIRST_FEW: usize = 5;

/// Maps hosts' addresses to the names that the user gave them.
pub(super) struct HostNames {
    names: HashMap<SocketAddr, String>,
}

impl HostNames {
    pub fn new(roster: impl IntoIterator<Item = (SocketAddr, String)>) -> Self {
        Self { names: roster.into_iter().collect() }
    }

    /// Says who is in a view, and how that differs from the one before it in the launch.
    pub fn describe(&self, before: Option<&View>, view: &View) -> String {
        let (nodes, hosts) = (count(view.node_count(), "node"), count(view.hosts.len(), "host"));
        let revision =
            if view.is_revision { format!(", view {}", view.id()) } else { String::new() };
        let mut line = format!("epoch {}{revision}: {nodes} on {hosts}", view.epoch);
        if let Some(before) = before {
            for (verb, with, without) in [("lost", before, view), ("joined by", view, before)] {
                if let Some(difference) = self.only_in(with, without) {
                    line += &format!("; {verb} {difference}");
                }
            }
        }
        line
    }

    /// The nodes that the other view lacks, and their hosts.
    fn only_in(&self, view: &View, other: &View) -> Option<String> {
        let known: HashSet<_> = other.node_ids().map(|id| (id.host, id.serial)).collect();
        let (mut nodes, mut names) = (0, Vec::new());
        for host in &view.hosts {
            let missing = host.nodes.iter().filter(|node| !known.contains(&(host.id, node.serial)));
            if let missing @ 1.. = missing.count() {
                nodes += missing;
                names.push(self.name(host));
            }
        }
        let list = |names: &[String]| hostlist::compress(names.iter().map(String::as_str));
        let hosts = match (names.len(), list(&names)) {
            (0, _) => return None,
            (1, name) => name,
            (hosts, all) if hosts <= FIRST_FEW || all.len() <= LIST_WIDTH => {
                format!("{hosts} hosts ({all})")
            }
            (hosts, _) => {
                let (first, more) = (list(&names[..FIRST_FEW]), hosts - FIRST_FEW);
                format!("{hosts} hosts ({first} and {more} more)")
            }
        };
        Some(format!("{} on {hosts}", count(nodes, "node")))
    }

    fn name(&self, host: &Host) -> String {
        // A lone host may be listed with port 0, which lets the kernel choose.
        let any_port = SocketAddr::new(host.address.ip(), 0);
        let name = self.names.get(&host.address).or_else(|| self.names.get(&any_port));
        name.cloned().unwrap_or_else(|| host.address.ip().to_string())
    }
}

fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use logstep_collective::view::{Epoch, HostId, Node};

    use super::*;

    fn address(host: u16) -> SocketAddr {
        SocketAddr::from(([10, 0, (host >> 8) as u8, host as u8], 7000))
    }

    /// Eight nodes on each of those of a thousand hosts that are `present`.
    fn view(present: impl Fn(&u16) -> bool) -> View {
        let host = |host| Host {
            id: HostId(u64::from(host)),
            address: address(host),
            build: Default::default(),
            mounts: Default::default(),
            umask: Default::default(),
            threads: 1,
            memory_bytes: 0,
            nodes: (0..8).map(|serial| Node { serial, port: 0 }).collect(),
        };
        View::new(Epoch(2), (0..1000).filter(present).map(host).collect())
    }

    fn describe(before: &View, after: &View) -> String {
        let host_names = HostNames::new((0..1000).map(|host| (address(host), format!("n{host}"))));
        host_names.describe(Some(before), after)
    }

    #[test]
    fn changes_are_named_as_hostlists() {
        let (before, after) = (view(|&host| host != 7), view(|host| !(100..170).contains(host)));
        assert_eq!(
            describe(&before, &after),
            "epoch 2: 7440 nodes on 930 hosts; lost 560 nodes on 70 hosts (n[100-169]); \
             joined by 8 nodes on n7"
        );
    }

    #[test]
    fn a_scattered_loss_is_cut_short() {
        assert_eq!(
            describe(&view(|_| true), &view(|host| host % 10 != 1)),
            "epoch 2: 7200 nodes on 900 hosts; \
             lost 800 nodes on 100 hosts (n[1,11,21,31,41] and 95 more)"
        );
    }
}
