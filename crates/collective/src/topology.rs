//! Who sends to whom in a shuffle.
//!
//! Nodes form *teams*: a host, or a piece of a large one. A block's *lane* is its destination's
//! slot in its team. Stage 0 takes it to the owner of that lane in the sender's own team, without
//! touching the network. Each later stage settles one digit of the distance between the two teams,
//! as in Bruck's algorithm, so any number of teams will do. Teams of one give plain Bruck.
//!
//! Digits are signed: radix 9 steps by -4 to 4, not by 0 to 8. The nodes that one sends to are
//! then those that it hears from, and one socket serves both ways.
//!
//! Each digit crosses the network once. If teams are large compared with their number, the
//! `gateways` routes are used, which cross it only once in all.

mod auto;
mod gateways;
mod plan;
mod radix;
mod teams;
#[cfg(test)]
pub(crate) mod tests;

use std::sync::Arc;

pub(crate) use self::plan::{Stage, frame_bytes};
use self::teams::Teams;
pub use self::{
    auto::PEER_LIMIT,
    plan::{MAX_WINDOW_BYTES, Plan},
    radix::{BadRadix, Radix},
};
use crate::view::Rank;

/// The routes among one view's nodes. Every node works out the same one.
#[derive(Clone, Debug)]
pub struct Topology {
    /// The plan for large blocks, then any that suit smaller ones. All have the same teams.
    plans: Vec<Plan>,
}

/// A radix needs more links than a node has memory for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "--radix {radix} gives a node {links} links, which need {need_bytes} bytes of buffers where \
     it has {limit_bytes}; choose a smaller radix, or raise --memory"
)]
pub struct TooSmall {
    /// What was asked for.
    pub radix: Radix,
    /// The links of the busiest node.
    pub links: usize,
    /// The least that would do.
    pub need_bytes: usize,
    /// What there is.
    pub limit_bytes: usize,
}

impl Topology {
    /// Lays out routes among hosts with these numbers of nodes, none of them 0, such that no
    /// node's router holds more than `buffer_bytes`, or that and one block if it is very small.
    pub fn new(
        nodes_per_host: &[u32],
        radix: &Radix,
        buffer_bytes: usize,
    ) -> Result<Self, TooSmall> {
        let plan = |team_size, radices: &[u32]| {
            Plan::new(Arc::new(Teams::new(nodes_per_host, team_size)), radices, buffer_bytes)
        };
        let plans = match radix {
            Radix::Auto => auto::choose(nodes_per_host, buffer_bytes),
            Radix::Direct => vec![plan(1, &[u32::MAX])],
            Radix::Gateways => {
                vec![Plan::by_gateways(
                    Arc::new(Teams::new(nodes_per_host, u32::MAX)),
                    buffer_bytes,
                )]
            }
            Radix::Digits(digits) => match &digits[..] {
                [first, rest @ ..] if !rest.is_empty() && is_usual(*first, nodes_per_host) => {
                    vec![plan(*first, rest)]
                }
                all => vec![plan(1, all)],
            },
        };
        match plans.iter().find(|plan| !plan.fits()) {
            None => Ok(Self { plans }),
            Some(plan) => Err(TooSmall {
                radix: radix.clone(),
                links: plan.max_links(),
                need_bytes: plan.need_bytes(),
                limit_bytes: buffer_bytes,
            }),
        }
    }

    /// The number of nodes.
    pub fn node_count(&self) -> usize {
        self.plans[0].teams().node_count() as usize
    }

    /// The rounds of an exchange of large blocks.
    pub fn rounds(&self) -> usize {
        self.plans[0].rounds()
    }

    /// No node sends blocks to more peers than this, over all its exchanges.
    pub fn max_peers(&self) -> usize {
        plan::max_peers(&self.plans)
    }

    /// The quickest way to exchange about this many bytes between each two nodes.
    pub fn plan_for(&self, bytes_per_pair: u64) -> &Plan {
        &self.plans[usize::from(self.choose(bytes_per_pair))]
    }

    /// The node to which `me` should send first, before it goes on up the ranks and wraps round.
    ///
    /// The members of a team start at even distances round the ring. If all began with the next
    /// team, they would share one link out of their own, and leave the others idle.
    pub fn first_destination(&self, me: Rank) -> Rank {
        let teams = self.plans[0].teams();
        let (team, slot) = teams.locate(me);
        let lead = u64::from(slot) * u64::from(teams.count()) / teams.members(team).len() as u64;
        Rank((teams.members(teams.after(team, lead as i64)).start + slot + 1) % teams.node_count())
    }

    /// Every node that `me` may send to or hear from, in order. The relation is mutual.
    pub fn neighbours(&self, me: Rank) -> Vec<Rank> {
        let links = self.plans.iter().flat_map(|plan| [plan.targets(me), plan.sources(me)]);
        let mut neighbours: Vec<_> = links.flatten().map(|(peer, _)| peer).collect();
        neighbours.sort_unstable();
        neighbours.dedup();
        neighbours
    }

    /// A number for [`Self::plan_for`]'s choice, by which peers check that they made the same one.
    pub(crate) fn choose(&self, bytes_per_pair: u64) -> u8 {
        let numbered = (0..).zip(&self.plans);
        numbered.min_by_key(|(_, plan)| auto::cost(plan, bytes_per_pair)).map_or(0, |(at, _)| at)
    }
}

/// Whether there are several hosts, and at least half of them have this many nodes.
fn is_usual(nodes: u32, nodes_per_host: &[u32]) -> bool {
    let hosts = nodes_per_host.len();
    hosts > 1 && 2 * nodes_per_host.iter().filter(|&&count| count == nodes).count() >= hosts
}
