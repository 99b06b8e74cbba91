//! The nodes of an epoch, as the leader shares work among them.

use std::{
    collections::{BTreeSet, HashMap},
    net::SocketAddr,
    ops::Range,
};

use logstep_collective::view::{Epoch, HostId, NodeId, Rank, View};
use logstep_store::ranges::RangeSet;

use crate::{budget::Budget, file_names, message::orders::AssemblyOp};

/// The nodes of an epoch.
pub struct Members {
    epoch: Epoch,
    ranks: HashMap<NodeId, Rank>,
    /// Worker threads, by rank.
    threads: Vec<u16>,
    /// How many bytes one reducer thread can take in a wave, on the node with the least room.
    bytes_a_reducer: u64,
    /// The least that any node has for sketches and plans.
    plan_bytes: usize,
    slow: BTreeSet<Rank>,
    /// Ranks on which work has failed.
    avoided: RangeSet,
    hosts: Vec<MemberHost>,
    may_exclude_slow: bool,
}

/// A host of the epoch.
pub(super) struct MemberHost {
    pub id: HostId,
    pub address: SocketAddr,
    pub ranks: Range<u32>,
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
            ranks: view.node_ids().zip((0..).map(Rank)).collect(),
            threads: view.nodes().map(|(host, _)| host.threads.max(1)).collect(),
            bytes_a_reducer: budgets()
                .map(|budget| (budget.wave_bytes() / budget.threads) as u64)
                .min()
                .unwrap_or(0),
            plan_bytes: budgets().map(|budget| budget.plans).min().unwrap_or(0),
            slow: BTreeSet::new(),
            avoided: RangeSet::default(),
            may_exclude_slow: view.room_for_slow_exclusions() > 0,
            hosts: view
                .host_ranks()
                .map(|(host, ranks)| MemberHost { id: host.id, address: host.address, ranks })
                .collect(),
        }
    }

    /// In the order of their ranks.
    pub(super) fn hosts(&self) -> &[MemberHost] {
        &self.hosts
    }

    pub(super) fn host(&self, id: HostId) -> Option<&MemberHost> {
        self.hosts.iter().find(|host| host.id == id)
    }

    /// The hosts that have any of these ranks.
    pub(super) fn hosts_of(&self, ranks: &RangeSet) -> impl Iterator<Item = &MemberHost> {
        let hosts = if ranks.is_empty() { &[][..] } else { &self.hosts };
        hosts.iter().filter(|host| ranks.meets(&host.rank_set()))
    }

    pub(super) fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Whether a host could be excluded for being slow.
    pub(super) fn may_exclude_slow(&self) -> bool {
        self.may_exclude_slow
    }

    pub(super) fn nodes(&self) -> u32 {
        self.threads.len() as u32
    }

    pub(super) fn threads(&self) -> u64 {
        self.threads.iter().copied().map(u64::from).sum()
    }

    pub(super) fn bytes_a_reducer(&self) -> u64 {
        self.bytes_a_reducer
    }

    /// About how many bytes the smallest node can receive in a wave without spilling.
    pub(super) fn inbox_bytes(&self) -> u64 {
        self.bytes_a_reducer * self.threads.iter().copied().min().map_or(1, u64::from)
    }

    pub(super) fn plan_bytes(&self) -> usize {
        self.plan_bytes
    }

    pub(super) fn rank_of(&self, node: NodeId) -> Option<Rank> {
        self.ranks.get(&node).copied()
    }

    /// Notes the nodes that report being slow. If many do, the cause is uneven tasks, and none
    /// counts as slow, unless they are all on one host.
    pub(super) fn set_slow(&mut self, slow: &[Rank]) {
        let share_a_host = || {
            let holds_all =
                |host: &MemberHost| slow.iter().all(|rank| host.ranks.contains(&rank.0));
            self.hosts.len() > 1 && self.hosts.iter().any(holds_all)
        };
        let few = slow.len() * 8 <= self.threads.len() || share_a_host();
        self.slow = slow.iter().copied().filter(|_| few).collect();
    }

    pub(super) fn set_avoided(&mut self, ranks: RangeSet) {
        self.avoided = ranks;
    }

    pub(super) fn has_slow(&self) -> bool {
        !self.slow.is_empty()
    }

    /// A rank for each thread that is to reduce, ascending.
    pub(super) fn reducers(&self) -> Vec<Rank> {
        let threads = |rank: Rank| std::iter::repeat_n(rank, self.threads[rank.index()].into());
        self.able().flat_map(threads).collect()
    }

    /// Gives each part of the output to the node that wrote it, which can check it from its page
    /// cache, and spreads the other operations evenly.
    pub(super) fn assign(&self, assembly: Vec<AssemblyOp>) -> Vec<(Rank, AssemblyOp)> {
        let able: BTreeSet<_> = self.able().collect();
        let able = self.ranks.iter().filter(|(_, rank)| able.contains(rank));
        let ranks: HashMap<_, _> = able.map(|(node, &rank)| (node.to_string(), rank)).collect();
        let (mut assigned, mut others) = (Vec::new(), Vec::new());
        for op in assembly {
            let writer = match &op {
                AssemblyOp::Link { part, .. } => file_names::writer_of(&part.file),
                AssemblyOp::Copy { .. } => None,
            };
            match writer.and_then(|writer| ranks.get(writer)) {
                Some(&rank) => assigned.push((rank, op)),
                None => others.push(op),
            }
        }
        assigned.extend(self.spread(others));
        assigned
    }

    /// Gives out work evenly, in runs of consecutive items.
    pub(super) fn spread<T>(&self, items: Vec<T>) -> Vec<(Rank, T)> {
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
        let all = || (0..self.nodes()).map(Rank);
        let flaws = |rank: &Rank| (self.avoided.contains(rank.0.into()), self.slow.contains(rank));
        let fewest = all().map(|rank| flaws(&rank)).min();
        all().filter(move |rank| Some(flaws(rank)) == fewest)
    }
}
