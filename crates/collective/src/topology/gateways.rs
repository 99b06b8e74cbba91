//! Routes that cross the network only once, however few links a node may have.
//!
//! The members of a team share out the other teams among them, each acting as the *gateway* for
//! some. A block goes to its own team's gateway for the destination's team, from there to that
//! team's gateway for the sender's, and then to its destination. Two teams pick their gateways by
//! the distance between them, so one socket serves both ways.

use super::{Stage, teams::Teams};
use crate::view::Rank;

pub(super) const STAGES: [Stage; 3] = [OUTWARD, ACROSS, HOME];
const OUTWARD: Stage = Stage(0);
pub(super) const ACROSS: Stage = Stage(1);
const HOME: Stage = Stage(2);

/// See [`Plan::next_hop`](super::Plan::next_hop).
pub(super) fn next_hop(
    teams: &Teams,
    me: Rank,
    after: Option<Stage>,
    destination: Rank,
) -> Option<(Rank, Stage)> {
    let ((here, _), (there, _)) = (teams.locate(me), teams.locate(destination));
    let distance = here.abs_diff(there).min(teams.count() - here.abs_diff(there));
    let hop = match distance {
        0 => (destination, HOME),
        _ if gateway(teams, here, distance) == me => (gateway(teams, there, distance), ACROSS),
        _ => (gateway(teams, here, distance), OUTWARD),
    };
    (hop.0 != me && Some(hop.1) > after).then_some(hop)
}

/// The links on which `me` both sends and receives.
pub(super) fn links(teams: &Teams, me: Rank) -> Vec<(Rank, Stage)> {
    let (here, slot) = teams.locate(me);
    let mates = teams.members(here).map(Rank).filter(|&mate| mate != me);
    let mut links: Vec<_> = mates.flat_map(|mate| [(mate, OUTWARD), (mate, HOME)]).collect();
    for distance in (slot + 1..=teams.count() / 2).step_by(teams.members(here).len()) {
        let both_ways = [1, -1].map(|way| teams.after(here, way * i64::from(distance)));
        links.extend(both_ways.map(|team| (gateway(teams, team, distance), ACROSS)));
    }
    links
}

/// The most teams that a member of a team of this size is the gateway for.
pub(super) fn reach(teams: &Teams, size: u32) -> u32 {
    (2 * (teams.count() / 2).div_ceil(size)).min(teams.count() - 1)
}

fn gateway(teams: &Teams, team: u32, distance: u32) -> Rank {
    teams.owner(team, distance - 1)
}
