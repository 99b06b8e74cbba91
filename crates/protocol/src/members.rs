//! The nodes of a view, as the leader shares work among them.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap},
    mem,
    net::SocketAddr,
    ops::Range,
};

use logstep_collective::view::{Epoch, HostId, Mounts, NodeId, Rank, View, ViewId};
use logstep_store::ranges::RangeSet;

use crate::budget::Budget;

/// The nodes of a view.
#[derive(Clone)]
pub struct Members {
    epoch: Epoch,
    view_id: ViewId,
    /// Whether the epoch has had no other nodes, as far as their work is concerned.
    are_all: bool,
    ranks: HashMap<NodeId, Rank>,
    /// Worker threads, by rank.
    threads: Vec<u16>,
    /// The least that any node has for pairs.
    pair_bytes: usize,
    /// The least that any node has for map output, while no wave is under way.
    map_bytes: usize,
    /// The least that any node has for sketches and plans.
    plan_bytes: usize,
    /// Ranks whose tasks seem slow.
    slow: RangeSet,
    /// Ranks on which work has failed.
    avoided: RangeSet,
    hosts: Vec<MemberHost>,
    /// The place of each in `hosts`.
    places: HashMap<HostId, usize>,
    all_threads: u64,
    /// By rank.
    nodes: Vec<NodeId>,
}

/// A host of the view.
#[derive(Clone)]
pub(crate) struct MemberHost {
    pub id: HostId,
    pub address: SocketAddr,
    pub mounts: Mounts,
    pub ranks: Range<u32>,
}

/// What is compared with its like: a host, or a node if all are on one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Party {
    Host(HostId),
    Node(NodeId),
}

/// Takes the ranks of one view to those of a later one.
pub(crate) struct Renumbering(Vec<Option<Rank>>);

impl Renumbering {
    /// There is none if its node is lost.
    pub fn of(&self, rank: Rank) -> Option<Rank> {
        *self.0.get(rank.index())?
    }

    pub fn of_all(&self, ranks: &RangeSet) -> RangeSet {
        let ranks = ranks.iter().filter_map(|rank| self.of(Rank(rank.try_into().ok()?)));
        ranks.map(|Rank(rank)| u64::from(rank)..u64::from(rank) + 1).collect()
    }
}

impl MemberHost {
    pub fn rank_set(&self) -> RangeSet {
        (u64::from(self.ranks.start)..u64::from(self.ranks.end)).into()
    }
}

impl Members {
    /// The members of a view.
    pub fn of(view: &View) -> Self {
        let budgets = || view.hosts.iter().map(|host| Budget::new(host.memory_bytes, host.threads));
        Self {
            epoch: view.epoch,
            view_id: view.id(),
            are_all: !view.is_revision,
            ranks: view.node_ids().zip((0..).map(Rank)).collect(),
            threads: view.nodes().map(|(host, _)| host.threads.max(1)).collect(),
            pair_bytes: budgets().map(|budget| budget.pairs).min().unwrap_or(0),
            map_bytes: budgets().map(|it| it.pairs - it.kept_free(false)).min().unwrap_or(0),
            plan_bytes: budgets().map(|budget| budget.plans).min().unwrap_or(0),
            slow: RangeSet::default(),
            avoided: RangeSet::default(),
            places: view.hosts.iter().map(|host| host.id).zip(0..).collect(),

            all_threads: view.nodes().map(|(host, _)| u64::from(host.threads.max(1))).sum(),
            nodes: view.node_ids().collect(),
            hosts: view
                .host_ranks()
                .map(|(host, ranks)| MemberHost {
                    id: host.id,
                    address: host.address,
                    mounts: host.mounts,
                    ranks,
                })
                .collect(),
        }
    }

    /// The team of some of these `ranks`. Its own count from 0, in the same order.
    pub(crate) fn team(&self, ranks: &RangeSet) -> Self {
        let nodes = Vec::from_iter(self.nodes_at(ranks));
        let threads =
            Vec::from_iter(ranks.iter().map_while(|it| self.threads.get(it as usize).copied()));
        let place = |rank: u32| ranks.within(&(0..rank.into()).into()).len() as u32;
        let share = |host: &MemberHost| MemberHost {
            ranks: place(host.ranks.start)..place(host.ranks.end),
            ..*host
        };
        let hosts = Vec::from_iter(self.hosts_of(ranks).map(share));
        let places_of = |some: &RangeSet| {
            let places = (0..).zip(ranks.iter()).filter(|&(_, rank)| some.contains(rank));
            places.map(|(place, _)| place..place + 1).collect()
        };
        Self {
            ranks: nodes.iter().copied().zip((0..).map(Rank)).collect(),
            slow: places_of(&self.slow),
            avoided: places_of(&self.avoided),
            places: hosts.iter().map(|host| host.id).zip(0..).collect(),
            all_threads: threads.iter().copied().map(u64::from).sum(),
            are_all: true,
            threads,
            hosts,
            nodes,
            ..*self
        }
    }

    /// The most nodes that a team may have. With more, no other could work beside it, and most losses would end it.
    pub(crate) fn largest_team(&self) -> u64 {
        u64::from(self.nodes() / 2)
    }

    /// The ranks that are slow, or on which work has failed.
    pub(crate) fn flawed(&self) -> RangeSet {
        self.slow.plus(&self.avoided)
    }

    /// The same team, for a wave that reads what other nodes have saved.
    pub(crate) fn among_others(&self) -> Self {
        Self { are_all: false, ..self.clone() }
    }

    /// Hosts with these ids and numbers of nodes. Each node has one thread, and a host's port is its id.
    #[cfg(test)]
    pub(crate) fn for_test(epoch: u32, hosts: impl IntoIterator<Item = (u64, u32)>) -> Self {
        use logstep_collective::view::{Host, Node};
        let host = |(id, nodes)| Host {
            id: HostId(id),
            address: ([10, 0, 0, id as u8], id as u16).into(),
            build: Default::default(),
            mounts: Default::default(),
            umask: Default::default(),
            threads: 1,
            memory_bytes: 1 << 20,
            nodes: (0..nodes).map(|serial| Node { serial, port: 2 }).collect(),
        };
        Self::of(&View::new(Epoch(epoch), hosts.into_iter().map(host).collect()))
    }

    /// In the order of their ranks.
    pub(crate) fn hosts(&self) -> &[MemberHost] {
        &self.hosts
    }

    pub(crate) fn host(&self, id: HostId) -> Option<&MemberHost> {
        self.places.get(&id).map(|&place| &self.hosts[place])
    }

    /// The hosts that have any of these ranks.
    pub(crate) fn hosts_of(&self, ranks: &RangeSet) -> impl Iterator<Item = &MemberHost> {
        let places = |ranks: &Range<u64>| {
            let first = self.hosts.partition_point(|it| u64::from(it.ranks.end) <= ranks.start);
            first..self.hosts.partition_point(|it| u64::from(it.ranks.start) < ranks.end)
        };
        let places: BTreeSet<_> = ranks.ranges().iter().flat_map(places).collect();
        places.into_iter().map(|place| &self.hosts[place])
    }

    /// Whether so many hosts are too few for their trouble to be that of all.
    pub(crate) fn are_few(&self, hosts: usize) -> bool {
        self.hosts.len() > 1 && hosts <= (self.hosts.len() / 4).max(1)
    }

    /// How many parties there are to compare.
    pub(crate) fn parties(&self) -> usize {
        if self.hosts.len() > 1 { self.hosts.len() } else { self.nodes.len() }
    }

    pub(crate) fn party_at(&self, rank: Rank) -> Option<Party> {
        let node = *self.nodes.get(rank.index())?;
        Some(if self.hosts.len() > 1 { Party::Host(node.host) } else { Party::Node(node) })
    }

    /// The party of each of these ranks.
    pub(crate) fn parties_at(&self, ranks: &RangeSet) -> impl Iterator<Item = Party> {
        ranks.iter().map_while(|rank| self.party_at(Rank(rank.try_into().ok()?)))
    }

    /// The same for ranks that each have a value.
    pub(crate) fn by_party<T: Copy>(&self, all: &[(Rank, T)]) -> impl Iterator<Item = (Party, T)> {
        all.iter().filter_map(|&(rank, value)| Some((self.party_at(rank)?, value)))
    }

    /// The ranks of a party, if it is one of this epoch's.
    pub(crate) fn ranks_of(&self, party: Party) -> Option<Range<u32>> {
        match (party, self.hosts.len()) {
            (Party::Host(id), 2..) => Some(self.host(id)?.ranks.clone()),
            (Party::Node(id), 1) => self.rank_of(id).map(|Rank(rank)| rank..rank + 1),
            _ => None,
        }
    }

    pub(crate) fn ranks_of_all(&self, parties: impl IntoIterator<Item = Party>) -> RangeSet {
        let ranks = parties.into_iter().filter_map(|party| self.ranks_of(party));
        ranks.map(|ranks| u64::from(ranks.start)..u64::from(ranks.end)).collect()
    }

    /// A party's share of all threads.
    pub(crate) fn share_of(&self, party: Party) -> f64 {
        let threads =
            |ranks: Range<u32>| ranks.len() * usize::from(self.threads[ranks.start as usize]);
        self.ranks_of(party).map_or(0, threads) as f64 / self.all_threads as f64
    }

    pub(crate) fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Whether their view revises another.
    pub(crate) fn is_revision(&self) -> bool {
        !self.are_all
    }

    pub(crate) fn view_id(&self) -> ViewId {
        self.view_id
    }

    /// Whether every node that has written a file in this `epoch` is among them.
    pub(crate) fn have_all_writers_of(&self, epoch: Epoch) -> bool {
        epoch >= self.epoch && self.are_all
    }

    /// For each of their ranks, the one that its node has among the `next` members, if any.
    pub(crate) fn renumbering(&self, next: &Self) -> Renumbering {
        Renumbering(self.nodes.iter().map(|&node| next.rank_of(node)).collect())
    }

    /// Those of them that are not among the `next`.
    pub(crate) fn lost_to(&self, next: &Self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().copied().filter(|&node| next.rank_of(node).is_none())
    }

    pub(crate) fn rank_set(&self) -> RangeSet {
        (0..self.nodes().into()).into()
    }

    pub(crate) fn nodes(&self) -> u32 {
        self.threads.len() as u32
    }

    pub(crate) fn threads(&self) -> u64 {
        self.all_threads
    }

    pub(crate) fn pair_bytes(&self) -> u64 {
        self.pair_bytes as u64
    }

    /// The mean.
    pub(crate) fn threads_a_node(&self) -> u64 {
        self.all_threads / u64::from(self.nodes().max(1))
    }

    pub(crate) fn map_bytes(&self) -> u64 {
        self.map_bytes as u64
    }

    pub(crate) fn plan_bytes(&self) -> usize {
        self.plan_bytes
    }

    pub(crate) fn rank_of(&self, node: NodeId) -> Option<Rank> {
        self.ranks.get(&node).copied()
    }

    pub(crate) fn node_at(&self, rank: Rank) -> Option<NodeId> {
        self.nodes.get(rank.index()).copied()
    }

    pub(crate) fn nodes_at(&self, ranks: &RangeSet) -> impl Iterator<Item = NodeId> {
        ranks.iter().map_while(|rank| self.nodes.get(rank as usize).copied())
    }

    pub(crate) fn node_ids(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().copied()
    }

    pub(crate) fn set_slow(&mut self, ranks: RangeSet) {
        self.slow = ranks;
    }

    pub(crate) fn set_avoided(&mut self, ranks: RangeSet) {
        self.avoided = ranks;
    }

    pub(crate) fn slow(&self) -> &RangeSet {
        &self.slow
    }

    /// The nodes that may get a range of keys, ascending, each with its number of threads.
    pub(crate) fn reducers(&self) -> Vec<(Rank, u16)> {
        self.able().map(|rank| (rank, self.threads[rank.index()])).collect()
    }

    /// Some `free` ranks, in the order in which to give them work beside the `busy` ones. A host's nodes share its
    /// cores and its link, so the host that has least comes first. The leader's has other work, and comes last.
    pub(crate) fn across_hosts(
        &self,
        free: impl IntoIterator<Item = Rank>,
        busy: impl IntoIterator<Item = Rank>,
    ) -> Vec<Rank> {
        let mut loads = HashMap::<_, u32>::new();
        let mut take_turn = |rank: Rank| {
            let load = loads.entry(self.node_at(rank).map(|it| it.host)).or_default();
            mem::replace(load, *load + 1)
        };
        busy.into_iter().for_each(|rank| _ = take_turn(rank));
        let mut free = Vec::from_iter(free);
        free.sort_unstable_by_key(|&rank| Reverse(rank));
        let mut turns = Vec::from_iter(free.into_iter().map(|rank| (take_turn(rank), rank)));
        turns.sort_by_key(|&(turn, _)| turn);
        turns.into_iter().map(|(_, rank)| rank).collect()
    }

    /// Gives out work evenly, in runs of consecutive items.
    pub(crate) fn spread<T>(&self, items: Vec<T>) -> Vec<(Rank, T)> {
        let (able, count): (Vec<_>, _) = (self.able().collect(), items.len());
        items
            .into_iter()
            .enumerate()
            .map(|(at, item)| (able[at * able.len() / count], item))
            .collect()
    }

    /// The nodes that take a share of a wave. Every node waits for the last reducer, so slow nodes
    /// get no share and only map. The same goes for nodes on which work has failed, unless that
    /// leaves none.
    fn able(&self) -> impl Iterator<Item = Rank> {
        self.able_but(RangeSet::default())
    }

    /// The same among all but some `absent` ranks.
    pub(crate) fn able_but(&self, absent: RangeSet) -> impl Iterator<Item = Rank> {
        let all = (0..self.nodes()).filter(move |&rank| !absent.contains(rank.into())).map(Rank);
        let flaws =
            |rank: &Rank| (self.avoided.contains(rank.0.into()), self.slow.contains(rank.0.into()));
        let fewest = all.clone().map(|rank| flaws(&rank)).min();
        all.filter(move |rank| Some(flaws(rank)) == fewest)
    }
}
