//! A two-stage job on a large cluster that loses hosts, and what it costs each node.

use std::{num::NonZeroU64, time::Duration};

use anyhow::{Context, Result};
use logstep_collective::topology::Radix;
use logstep_protocol::message::record::Record;

use crate::{
    Command, Fault, Job, Nodes, Setup, World,
    nodes::{Traffic, size},
};

const LIMIT: Duration = Duration::from_secs(600);
const TASKS_A_NODE: u64 = 4;
const GROUPS: u64 = 8;

/// What may be varied beside the size of the cluster.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// Draws the job's timing and the hosts that fail
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// As for a real job
    #[arg(long, default_value_t)]
    pub radix: Radix,
    /// The tasks of each group [default: an eighth of all]
    #[arg(long)]
    pub group_tasks: Option<NonZeroU64>,
}

type Figure = fn(&Traffic) -> u64;

/// Runs it on so many hosts of eight nodes. After the first save one host in a hundred is killed,
/// the leader's among them, and as many are paused and cut off. Gives named figures.
pub fn run(hosts: u32, options: Options) -> Result<Vec<(String, u64)>> {
    let Options { seed, radix, group_tasks } = options;
    let tasks = u64::from(hosts) * 8 * TASKS_A_NODE;
    let group_tasks = group_tasks.map_or(tasks / GROUPS, NonZeroU64::get);
    let groups = (0..tasks).step_by(group_tasks as usize).collect();
    let job = Job { task_time: Duration::from_secs(3), ..Job::new(tasks, groups, 2) };
    let setup = Setup { seed, suspect_after: Duration::from_secs(3), ..Setup::default() };
    let mut world = World::new(setup, Nodes::new(job));
    (world.nodes.save_every, world.nodes.radix) = (Duration::from_secs(4), radix);
    world.launch(&Command::new(0..hosts), Duration::from_secs(1));
    let has_saved = |world: &World<Nodes>| world.nodes.marks.contains_key("saves");
    world.run_until(LIMIT, has_saved).context("nothing was saved")?;

    let (mut rest, few): (Vec<_>, _) = ((0..hosts).collect(), hosts.div_ceil(100) as usize);
    world.rng.shuffle(&mut rest[1..]);
    rest.drain(..few).for_each(|machine| world.inject(Fault::Kill(machine)));
    rest.drain(..few).for_each(|machine| world.inject(Fault::Pause(machine)));
    world.inject(Fault::Cut(rest.drain(..few).collect(), rest));
    let is_over = |world: &World<Nodes>| {
        world.nodes.marks.contains_key("outputs") || world.witness.saw_violation()
    };
    world.run_until(LIMIT, is_over).context("the job did not finish")?;
    world.check_safety()?;
    Ok(figures(&world))
}

fn figures(world: &World<Nodes>) -> Vec<(String, u64)> {
    let nodes = &world.nodes;
    let most = |of: Figure| nodes.traffic().map(of).max().unwrap_or(0);
    let largest = |is_wanted: fn(&&Record) -> bool| {
        nodes.log().iter().filter(is_wanted).map(size).max().unwrap_or(0) as u64
    };
    let count = |mark| nodes.marks.get(mark).copied().unwrap_or(0);
    let overall = [
        ("Simulated seconds", world.now().as_secs()),
        ("Epochs", count("epochs")),
        ("Waves", count("waves")),
        ("Peers", most(|t| t.most_peers as u64)),
        ("Links for shuffles", most(|t| t.most_links as u64)),
        ("Control messages a tick", most(|t| t.control_messages.div_ceil(t.ticks.max(1)))),
        ("Shuffle frames a wave", most(|t| t.frames) / count("waves").max(1)),
        ("Bytes in the router", most(|t| t.router_bytes as u64)),
        ("Member list, bytes", largest(|record| matches!(record, Record::Epoch(_)))),
        ("Largest phase record, bytes", largest(|record| matches!(record, Record::Phase(_)))),
    ];
    let by_node: [(_, Figure); _] = [
        ("Control bytes a tick", |t| t.control_bytes / t.ticks.max(1)),
        ("Control memory without cuts", |t| t.control_memory as u64),
        ("Cuts of the first stage", |t| t.splitters[0] as u64),
        ("Cuts of the last stage", |t| t.splitters[1] as u64),
    ];
    let by_node = by_node.into_iter().flat_map(|(what, of)| {
        spread(nodes, of).map(|(whose, figure)| (format!("{what}, {whose}"), figure))
    });
    overall.into_iter().map(|(what, figure)| (what.to_owned(), figure)).chain(by_node).collect()
}

/// Over the nodes that never led, and then for those that did.
fn spread(nodes: &Nodes, of: Figure) -> [(&'static str, u64); 4] {
    let mut others: Vec<_> = nodes.traffic().filter(|t| !t.has_led).map(of).collect();
    others.sort_unstable();
    let percentile = |percent| others[(others.len() - 1) * percent / 100];
    [
        ("median", percentile(50)),
        ("99th percentile", percentile(99)),
        ("worst", percentile(100)),
        ("leader", nodes.traffic().filter(|t| t.has_led).map(of).max().unwrap_or(0)),
    ]
}
