//! Cells: subsets of the hosts, each of which shuffles and reduces its own groups.
//!
//! A cell's wave runs the same code as a wave of the whole cluster, on a view that has only the
//! cell's hosts. So within a cell's wave, ranks count the cell's nodes from 0.

use std::{collections::BTreeMap, ops::Range};

use logstep_collective::view::{Rank, View};
use logstep_store::ranges::RangeSet;
use serde::{Deserialize, Serialize};

/// Numbers a cell. A host's cell follows from its place in `--hosts`, so it is the same in every
/// epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cell(pub u32);

/// The cells of one epoch. There are none if all hosts would be in the same.
#[derive(Clone, Debug, Default)]
pub struct Cells {
    /// The ranks that each cell's nodes have in the whole cluster.
    ranks: BTreeMap<Cell, RangeSet>,
}

impl Cell {
    /// The cell of the host at `index` among `hosts`, if cells have about `size` hosts.
    pub fn of_host(index: usize, hosts: usize, size: usize) -> Self {
        let cells = (hosts / size.max(1)).max(1);
        Self((index * cells / hosts.max(1)) as u32)
    }
}

impl Cells {
    /// Takes the cell of each host of the view.
    pub fn new(view: &View, of_hosts: &[Cell]) -> Self {
        let mut ranks = BTreeMap::<_, RangeSet>::new();
        for ((_, of_host), &cell) in view.host_ranks().zip(of_hosts) {
            ranks.entry(cell).or_default().add(&widen(&of_host));
        }
        if ranks.len() < 2 || of_hosts.len() != view.hosts.len() {
            ranks.clear();
        }
        Self { ranks }
    }

    /// Each cell, with the ranks that its nodes have in the whole cluster.
    pub fn iter(&self) -> impl Iterator<Item = (Cell, &RangeSet)> {
        self.ranks.iter().map(|(&cell, ranks)| (cell, ranks))
    }

    /// The cell of a node, and its rank there.
    pub fn place_of(&self, rank: Rank) -> Option<(Cell, Rank)> {
        let (cell, ranks) = self.places_of(&(rank.0..rank.0 + 1)).pop_first()?;
        Some((cell, Rank(ranks.start)))
    }

    /// The cells that some nodes belong to, and their ranks in each.
    pub fn places_of(&self, ranks: &Range<u32>) -> BTreeMap<Cell, Range<u32>> {
        let below = |cell: &RangeSet, rank| cell.within(&widen(&(0..rank))).len() as u32;
        let places =
            self.iter().map(|(cell, all)| (cell, below(all, ranks.start)..below(all, ranks.end)));
        places.filter(|(_, ranks)| !ranks.is_empty()).collect()
    }

    /// The part of the whole view that is in a cell.
    pub fn view_of(&self, cell: Cell, whole: &View) -> View {
        let is_in_cell =
            |rank: u32| self.ranks.get(&cell).is_some_and(|it| it.contains(rank.into()));
        let hosts = whole.host_ranks().filter(|(_, ranks)| is_in_cell(ranks.start));
        View {
            epoch: whole.epoch,
            hosts: hosts.map(|(host, _)| host.clone()).collect(),
            excluded: Vec::new(),
        }
    }
}

fn widen(ranks: &Range<u32>) -> RangeSet {
    (ranks.start.into()..ranks.end.into()).into()
}

#[cfg(test)]
mod tests {
    use logstep_collective::view::{Epoch, Host, HostId, Node};

    use super::*;

    #[test]
    fn a_host_that_returns_last_in_the_view_is_still_in_its_cell() {
        let host = |id| Host {
            id: HostId(id),
            address: ([127, 0, 0, 1], 1).into(),
            threads: 1,
            memory_bytes: 0,
            nodes: vec![Node { serial: 0, port: 2 }, Node { serial: 1, port: 3 }],
        };
        let order = [1, 2, 3, 4, 0];
        let view = View { epoch: Epoch(2), hosts: order.map(host).into(), excluded: Vec::new() };
        let cells = Cells::new(&view, &order.map(|index| Cell::of_host(index as usize, 5, 2)));
        assert_eq!(cells.view_of(Cell(0), &view).hosts, [1, 2, 0].map(host));
        assert_eq!(cells.place_of(Rank(9)), Some((Cell(0), Rank(5))));
        assert_eq!(cells.places_of(&(3..9)), [(Cell(0), 3..5), (Cell(1), 0..4)].into());
    }
}
