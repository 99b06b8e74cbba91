//! `--radix auto`: weighs plans by a model of their cost.
//!
//! Few rounds move each byte few times, and many rounds send few messages. So the plan for large
//! blocks is chosen first, and finer ones are added for small blocks while the links allow. All
//! sums are in integers, since every node must reach the same choice.

use std::{iter, sync::Arc};

use super::{
    plan::{Plan, Round, max_links},
    teams::Teams,
};

/// Under `auto`, no node sends to or hears from more nodes than this. With the nine links of the
/// control tree, that makes 150.
pub const PEER_LIMIT: usize = 141;

/// The sizes of team to try. Hosts smaller than twice the size stay whole.
const TEAM_SIZES: [u32; 5] = [1, 8, 16, 32, 64];
const LARGE_PAIR_BYTES: u64 = 64 << 10;
const SMALLER_PAIR_BYTES: [u64; 3] = [4 << 10, 256, 16];

// Costs are in bytes: how many could have been moved one hop in the same time.
const MESSAGE_COST: u64 = 16_000;
/// A further frame on a link that is busy anyway.
const FRAME_COST: u64 = MESSAGE_COST / 3;
const ROUND_COST: u64 = 2 * MESSAGE_COST;
/// The cost of routing one block, which is the same within a host and across the network.
const BLOCK_COST: u64 = 128;
const BLOCK_HEAD_BYTES: u64 = 8;
/// How many times more a hop costs if it leaves the host.
const NETWORK_FACTOR: u64 = 4;

/// If nothing fits the buffers, returns the plan that comes nearest.
pub(super) fn choose(nodes_per_host: &[u32], buffer_bytes: usize) -> Vec<Plan> {
    let team_sizes = if nodes_per_host.len() == 1 { &TEAM_SIZES[..1] } else { &TEAM_SIZES };
    let mut candidates = Vec::new();
    for &size in team_sizes {
        let teams = Arc::new(Teams::new(nodes_per_host, size));
        let plans = even_radices(teams.count())
            .map(|radices| Plan::new(Arc::clone(&teams), &radices, buffer_bytes));
        candidates.extend(plans.filter(|plan| plan.max_links() <= PEER_LIMIT));
        // The plans for small blocks cannot reuse the gateways' links, so leave them half of the
        // limit.
        let by_gateways = Plan::by_gateways(teams, buffer_bytes);
        candidates.extend((by_gateways.max_links() <= PEER_LIMIT / 2).then_some(by_gateways));
    }
    let fitting = candidates.iter().filter(|plan| plan.fits());
    let Some(coarse) = fitting.min_by_key(|plan| cost(plan, LARGE_PAIR_BYTES)) else {
        return candidates.into_iter().min_by_key(Plan::max_links).into_iter().collect();
    };

    let finer = refinements(coarse).chain(even_radices(coarse.teams().count()));
    let finer: Vec<_> = finer.map(|radices| coarse.with_radices(&radices)).collect();
    let mut plans = vec![coarse.clone()];
    for bytes in SMALLER_PAIR_BYTES {
        let so_far = plans.iter().map(|plan| cost(plan, bytes)).min().unwrap_or(u64::MAX);
        let links_with = |plan| max_links(plans.iter().chain([plan]));
        // Links cost something to open as well, which favours a plan that needs no new ones.
        let best = finer
            .iter()
            .filter(|plan| plan.fits() && cost(plan, bytes) < so_far - so_far / 10)
            .filter(|plan| links_with(plan) <= PEER_LIMIT)
            .min_by_key(|plan| cost(plan, bytes) + links_with(plan) as u64 * MESSAGE_COST);
        plans.extend(best.cloned());
    }
    plans
}

/// The cost of an exchange to one node, under a plan.
pub(super) fn cost(plan: &Plan, bytes_per_pair: u64) -> u64 {
    let frame_bytes = plan.window_bytes() as u64 / 2;
    let round = |Round { peers, blocks, remote }| {
        let (peers, blocks) = (u64::from(peers), u64::from(blocks));
        let moved = blocks * (bytes_per_pair.min(1 << 24) + BLOCK_HEAD_BYTES);
        let work = moved + moved / frame_bytes * FRAME_COST + peers * MESSAGE_COST + ROUND_COST;
        work + work / 1000 * remote * (NETWORK_FACTOR - 1) + blocks * BLOCK_COST
    };
    plan.round_shapes().map(round).sum()
}

/// For each number of rounds, the most nearly equal radices that span `teams`.
fn even_radices(teams: u32) -> impl Iterator<Item = Vec<u32>> {
    let lists = (1..=teams.ilog2() + 1).map(move |rounds| spread(teams, rounds));
    lists.filter(|radices| radices[0] as usize <= PEER_LIMIT + 1)
}

fn spread(mut span: u32, rounds: u32) -> Vec<u32> {
    let radices = (1..=rounds).rev().map(|left| {
        let radix = (2..span).find(|radix| radix.saturating_pow(left) >= span).unwrap_or(span);
        span = span.div_ceil(radix);
        radix
    });
    radices.collect()
}

/// Splits every round in two, again and again. Steps of 4 and 8 are among those of 32, so these
/// plans run over links that are open already.
fn refinements(plan: &Plan) -> impl Iterator<Item = Vec<u32>> {
    let factors = |radix: u32| {
        let low = (2..=radix.isqrt()).rev().find(|&factor| radix.is_multiple_of(factor));
        low.map_or(vec![radix], |low| vec![low, radix / low])
    };
    let refine = move |radices: &Vec<u32>| {
        let finer: Vec<_> = radices.iter().copied().flat_map(factors).collect();
        (finer != *radices).then_some(finer)
    };
    iter::successors(Some(plan.radices().collect()), refine).skip(1)
}
