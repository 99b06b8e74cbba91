//! A two-stage job on a large cluster that loses hosts, and what it costs the busiest node.

use std::time::Duration;

use anyhow::{Context, Result};
use logstep_engine::protocol::record::Record;
use postcard::experimental::serialized_size;

use crate::{Command, Fault, Job, Nodes, Setup, World, nodes::Traffic};

const LIMIT: Duration = Duration::from_secs(600);
const TASKS_A_NODE: u64 = 4;
const GROUPS: u64 = 8;

/// Runs it on so many hosts of eight nodes. After the first save one host in a hundred is killed,
/// the leader's among them, and as many are paused and cut off. Gives named figures.
pub fn run(hosts: u32, seed: u64) -> Result<Vec<(&'static str, u64)>> {
    let tasks = u64::from(hosts) * 8 * TASKS_A_NODE;
    let groups = (0..GROUPS).map(|group| group * tasks / GROUPS).collect();
    let job = Job { task_time: Duration::from_secs(3), ..Job::new(tasks, groups, 2) };
    let setup = Setup { seed, suspect_after: Duration::from_secs(3), ..Setup::default() };
    let mut world = World::new(setup, Nodes::new(job));
    world.nodes.save_every = Duration::from_secs(4);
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

fn figures(world: &World<Nodes>) -> Vec<(&'static str, u64)> {
    let nodes = &world.nodes;
    let most = |of: fn(&Traffic) -> u64| nodes.traffic().map(of).max().unwrap_or(0);
    let largest = |is_wanted: fn(&&Record) -> bool| {
        let sizes = nodes.log().iter().filter(is_wanted).flat_map(serialized_size);
        sizes.max().unwrap_or(0) as u64
    };
    let count = |mark| nodes.marks.get(mark).copied().unwrap_or(0);
    let mut bytes: Vec<_> = nodes.traffic().map(|t| t.control_bytes / t.ticks.max(1)).collect();
    bytes.sort_unstable();
    vec![
        ("Simulated seconds", world.now().as_secs()),
        ("Epochs", count("epochs")),
        ("Waves", count("waves")),
        ("Peers", most(|t| t.most_peers as u64)),
        ("Control messages a tick", most(|t| t.control_messages.div_ceil(t.ticks.max(1)))),
        ("Shuffle frames a wave", most(|t| t.frames) / count("waves").max(1)),
        ("Bytes in the router", most(|t| t.router_bytes as u64)),
        ("Bytes a tick on the link to the parent, median", bytes[bytes.len() / 2]),
        ("Bytes a tick on the link to the parent, most", bytes[bytes.len() - 1]),
        ("Largest report, bytes", most(|t| t.largest_report as u64)),
        ("Largest orders, bytes", most(|t| t.largest_orders as u64)),
        ("Largest epoch record, bytes", largest(|record| matches!(record, Record::Epoch(_)))),
        ("Largest phase record, bytes", largest(|record| matches!(record, Record::Phase(_)))),
    ]
}
