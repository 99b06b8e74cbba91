//! Runs of consecutive ranks that share a host, and the lanes that their members own.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use crate::view::Rank;

/// There are as many lanes as the largest team has members. In a smaller team, some own several.
#[derive(Debug)]
pub(super) struct Teams {
    /// Each team's first rank, and lastly the number of nodes.
    starts: Vec<u32>,
    /// Indexed by rank.
    team_of: Vec<u32>,
    /// How many teams there are of each size.
    sizes: BTreeMap<u32, usize>,
    lanes: u32,
    hosts: u32,
}

impl Teams {
    /// Cuts each host evenly into as many teams of at least `size` as it holds, and one at least.
    pub fn new(nodes_per_host: &[u32], size: u32) -> Self {
        let (mut starts, mut team_of, mut sizes) = (Vec::new(), Vec::new(), BTreeMap::new());
        for &nodes in nodes_per_host {
            let pieces = (nodes / size).max(1);
            for piece in 0..pieces {
                let members = (nodes + piece) / pieces;
                starts.push(team_of.len() as u32);
                team_of.resize(team_of.len() + members as usize, starts.len() as u32 - 1);
                *sizes.entry(members).or_default() += 1;
            }
        }
        starts.push(team_of.len() as u32);
        let lanes = sizes.keys().copied().max().unwrap_or(1);
        Self { starts, team_of, sizes, lanes, hosts: nodes_per_host.len() as u32 }
    }

    pub fn count(&self) -> u32 {
        self.starts.len() as u32 - 1
    }

    pub fn node_count(&self) -> u32 {
        self.team_of.len() as u32
    }

    pub fn host_count(&self) -> u32 {
        self.hosts
    }

    pub fn lanes(&self) -> u32 {
        self.lanes
    }

    /// The members of an average team.
    pub fn usual_size(&self) -> u32 {
        (self.node_count() + self.count() / 2) / self.count()
    }

    /// A node's team, and its slot there.
    pub fn locate(&self, node: Rank) -> (u32, u32) {
        let team = self.team_of[node.index()];
        (team, node.0 - self.starts[team as usize])
    }

    pub fn members(&self, team: u32) -> Range<u32> {
        self.starts[team as usize]..self.starts[team as usize + 1]
    }

    pub fn owner(&self, team: u32, lane: u32) -> Rank {
        let members = self.members(team);
        Rank(members.start + lane % (members.end - members.start))
    }

    pub fn lanes_of(&self, node: Rank) -> impl Iterator<Item = u32> {
        let (team, slot) = self.locate(node);
        (slot..self.lanes).step_by(self.members(team).len())
    }

    /// The team that lies `step` further round the ring.
    pub fn after(&self, team: u32, step: i64) -> u32 {
        (i64::from(team) + step).rem_euclid(self.count().into()) as u32
    }

    /// The most peers that a node can have in its own team and any `others`. It is exact for equal
    /// teams, and costs nothing for each node, so that many plans can be weighed.
    pub fn max_peers(&self, others: usize) -> usize {
        let for_size = |ours: u32| {
            // The owners of our lanes in a team of another size.
            let owners = |theirs: u32| self.lanes.div_ceil(ours).min(theirs / gcd(ours, theirs));
            let mut kinds: Vec<_> =
                self.sizes.iter().map(|(&size, &teams)| (owners(size) as usize, teams)).collect();
            kinds.sort_unstable_by_key(|&kind| Reverse(kind));
            let (mut peers, mut left) = (ours as usize - 1, others);
            for (owners, teams) in kinds {
                peers += owners * teams.min(left);
                left = left.saturating_sub(teams);
            }
            peers
        };
        let most = self.sizes.keys().copied().map(for_size).max().unwrap_or(0);
        most.min(self.team_of.len() - 1)
    }
}

fn gcd(a: u32, b: u32) -> u32 {
    if b == 0 { a } else { gcd(b, a % b) }
}
