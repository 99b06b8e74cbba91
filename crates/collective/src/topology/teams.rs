//! Runs of consecutive ranks that share a host, and the lanes that their members own.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use crate::view::Rank;

/// There are as many lanes as the largest team has members. In a smaller team, some own several.
#[derive(Debug)]
pub(super) struct Teams {
    /// The teams, run-length encoded. Any number of equal hosts make one row.
    rows: Vec<Row>,
    teams: u32,
    nodes: u32,
    /// How many teams there are of each size.
    sizes: BTreeMap<u32, usize>,
    lanes: u32,
    hosts: u32,
}

/// Consecutive teams of one size.
#[derive(Debug)]
struct Row {
    first_team: u32,
    first_rank: u32,
    size: u32,
}

impl Teams {
    /// Cuts each host evenly into as many teams of at least `size` as it holds, and one at least.
    pub fn new(nodes_per_host: &[u32], size: u32) -> Self {
        let (mut rows, mut sizes) = (Vec::<Row>::new(), BTreeMap::new());
        let (mut teams, mut nodes) = (0, 0);
        for &on_host in nodes_per_host {
            let pieces = (on_host / size).max(1);
            for size in (0..pieces).map(|piece| (on_host + piece) / pieces) {
                if rows.last().is_none_or(|row| row.size != size) {
                    rows.push(Row { first_team: teams, first_rank: nodes, size });
                }
                (teams, nodes) = (teams + 1, nodes + size);
                *sizes.entry(size).or_default() += 1;
            }
        }
        let lanes = sizes.keys().copied().max().unwrap_or(1);
        Self { rows, teams, nodes, sizes, lanes, hosts: nodes_per_host.len() as u32 }
    }

    pub fn count(&self) -> u32 {
        self.teams
    }

    pub fn node_count(&self) -> u32 {
        self.nodes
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
        let row = &self.rows[self.rows.partition_point(|row| row.first_rank <= node.0) - 1];
        let in_row = node.0 - row.first_rank;
        (row.first_team + in_row / row.size, in_row % row.size)
    }

    pub fn members(&self, team: u32) -> Range<u32> {
        let row = &self.rows[self.rows.partition_point(|row| row.first_team <= team) - 1];
        let first = row.first_rank + (team - row.first_team) * row.size;
        first..first + row.size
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

    /// An upper bound on a node's peers: those in its own team, the owners of its lanes in `others`
    /// other teams, and `besides` more, given its team's size. It is exact for equal teams. Its
    /// cost does not grow with the nodes, so that many plans can be compared.
    pub fn max_peers(&self, others: usize, besides: impl Fn(u32) -> u32) -> usize {
        let for_size = |ours: u32| {
            // The owners of our lanes in a team of another size.
            let owners = |theirs: u32| self.lanes.div_ceil(ours).min(theirs / gcd(ours, theirs));
            let mut kinds: Vec<_> =
                self.sizes.iter().map(|(&size, &teams)| (owners(size) as usize, teams)).collect();
            kinds.sort_unstable_by_key(|&kind| Reverse(kind));
            let (mut peers, mut left) = ((ours - 1 + besides(ours)) as usize, others);
            for (owners, teams) in kinds {
                peers += owners * teams.min(left);
                left = left.saturating_sub(teams);
            }
            peers
        };
        let most = self.sizes.keys().copied().map(for_size).max().unwrap_or(0);
        most.min(self.nodes as usize - 1)
    }
}

fn gcd(a: u32, b: u32) -> u32 {
    if b == 0 { a } else { gcd(b, a % b) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_odd_host_takes_room() {
        let teams = Teams::new(&[&[8; 4000][..], &[7], &[8; 4000]].concat(), 8);
        assert_eq!(teams.rows.len(), 3);
        assert_eq!((teams.locate(Rank(32_008)), teams.members(4000)), ((4001, 1), 32_000..32_007));
    }
}
