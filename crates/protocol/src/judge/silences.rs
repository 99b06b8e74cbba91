//! Hosts whose reports pause.
//!
//! Membership deals with a silence that goes on. A link that fails and mends every few seconds
//! escapes it, or has its host dropped and let in again without end.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use logstep_collective::view::Rank;
use logstep_store::ranges::RangeSet;
use logstep_timing::{CONGESTED, ROUND};

use super::Holdup;
use crate::members::{Members, Party};

/// The silences of one epoch.
#[derive(Debug, Default)]
pub struct Silences {
    silent: RangeSet,
    /// When each silence began that has yet to outlast a round.
    began: BTreeMap<Rank, Duration>,
    /// Since when storage has been late to answer the leader, if it is.
    storage_late_since: Option<Duration>,
}

impl Silences {
    pub fn new(members: &Members) -> Self {
        // Nodes that have yet to report have not fallen silent.
        Self { silent: (0..members.nodes().into()).into(), ..Self::default() }
    }

    /// Takes how long the leader's latest request to storage has taken, or has waited so far.
    pub fn handle_storage_delay(&mut self, delay: Duration, now: Duration) {
        let since = self.storage_late_since.unwrap_or(now.saturating_sub(delay));
        self.storage_late_since = (delay > CONGESTED).then_some(since);
    }

    /// Takes who is silent now, and gives the parties whose silence has just outlasted a round.
    pub fn watch(&mut self, holdup: &Holdup, members: &Members, now: Duration) -> BTreeSet<Party> {
        let silent = holdup.silent;
        let before = mem::replace(&mut self.silent, silent.clone());
        // Reports pass through the tree, so a silent node hides the ranks after it. If most are
        // hidden, the leader's own host is the one that is cut off.
        // It may have half of the nodes itself, so the same goes if all other hosts are.
        let others =
            RangeSet::from(u64::from(members.hosts()[0].ranks.end)..members.nodes().into());
        let is_most = |ranks: &RangeSet| {
            ranks.len() > u64::from(members.nodes() / 2)
                || members.hosts().len() > 2 && ranks.covers(&others)
        };
        self.began.retain(|&rank, _| match rank {
            Rank::LEADER => is_most(silent),
            Rank(rank) => silent.contains(rank.into()) && !is_most(silent),
        });
        if !is_most(silent) {
            let heads = silent.ranges().iter().map(|ranks| ranks.start);
            let new = heads.filter(|&rank| !before.contains(rank));
            self.began.extend(new.map(|rank| (Rank(rank as u32), now)));
        } else if !is_most(&before) && members.hosts().len() > 2 {
            self.began.insert(Rank::LEADER, now);
        }
        // A shuffle fills a slow link and delays the reports on it. Among so few hosts that one may be
        // half of the leader's peers, the leader's may be the slow end.
        let is_telling = members.hosts().len() > 3 || !holdup.needs_everyone;
        let long = self.began.extract_if(.., |_, since| now >= *since + ROUND);
        // Of only two hosts, it is the leader's that is cut off if it lost storage at the same moment.
        let is_leaders = |since: Duration| {
            members.hosts().len() == 2
                && self.storage_late_since.is_some_and(|late| late.abs_diff(since) < ROUND / 2)
        };
        let silent = long.map(|(rank, since)| if is_leaders(since) { Rank::LEADER } else { rank });
        silent.filter(|_| is_telling).filter_map(|rank| members.party_at(rank)).collect()
    }
}

#[cfg(test)]
mod tests {
    use logstep_collective::view::{Epoch, Host, HostId, Node, View};

    use super::*;

    /// Who is blamed for a round in which these ranks are silent, given each host's number of nodes.
    fn blamed(nodes: &[u32], silent: RangeSet) -> BTreeSet<Party> {
        blamed_beside(Duration::ZERO, nodes, silent)
    }

    /// The same if the leader has waited so long for storage at the end of that round.
    fn blamed_beside(delay: Duration, nodes: &[u32], silent: RangeSet) -> BTreeSet<Party> {
        let host = |(id, &nodes): (u64, &u32)| Host {
            id: HostId(id),
            address: ([10, 0, 0, id as u8], 1).into(),
            build: Default::default(),
            mounts: Default::default(),
            threads: 1,
            memory_bytes: 1 << 20,
            nodes: (0..nodes).map(|serial| Node { serial, port: 2 }).collect(),
        };
        let members = Members::of(&View::new(Epoch(1), (0..).zip(nodes).map(host).collect()));
        let (mut silences, nobody) = (Silences::default(), RangeSet::default());
        let holdup = Holdup {
            needs_everyone: false,
            needs_leader: false,
            at_step: &nobody,
            at_save: &nobody,
            silent: &silent,
        };
        silences.watch(&holdup, &members, 9 * ROUND);
        silences.handle_storage_delay(delay, 10 * ROUND);
        silences.watch(&holdup, &members, 10 * ROUND)
    }

    #[test]
    fn a_leader_that_hears_no_other_host_is_the_silent_one_though_it_has_half_of_the_nodes() {
        assert_eq!(blamed(&[2, 1, 1], (2..4).into()), [Party::Host(HostId(0))].into());
    }

    #[test]
    fn so_is_one_of_two_that_loses_storage_at_the_same_moment() {
        for (delay, host) in [(ROUND, 0), (5 * ROUND, 1)] {
            assert_eq!(blamed_beside(delay, &[1, 1], 1.into()), [Party::Host(HostId(host))].into());
        }
    }

    /// This is all that the leader sees if its own end of the link is bad, and storage has another network.
    #[test]
    #[should_panic(expected = "the junior is blamed")]
    fn of_two_hosts_the_junior_is_not_blamed_for_a_silence_that_may_be_the_leaders() {
        let blamed = blamed(&[1, 1], 1.into());
        assert!(!blamed.contains(&Party::Host(HostId(1))), "the junior is blamed");
    }
}
