//! A large cluster starts, idles, and meets ten kills, ten pauses and a cut of fifty hosts at once.

use std::{collections::BTreeSet, fmt, time::Duration};

use anyhow::{Context, Result, ensure};

use crate::{Command, Fault, Machine, Network, Setup, World};

const LIMIT: Duration = Duration::from_secs(300);
const AFTERMATH: Duration = Duration::from_secs(5);

/// One stretch of the run, and what it cost a host.
#[derive(Clone, Debug)]
pub struct Stretch {
    /// What happened.
    pub name: &'static str,
    /// Simulated time until work went on with every host that could.
    pub time: Duration,
    /// Epochs opened.
    pub epochs: usize,
    /// The most links that any host had open at once.
    pub most_links: usize,
    /// The most messages that any host sent.
    pub most_messages: u64,
    /// The most bytes that any of a sample of 64 hosts sent.
    pub most_bytes: u64,
    /// Probes, looks at the log and writes, by all hosts together.
    pub storage_requests: u64,
}

/// Runs it on so many hosts of eight nodes. An error says that a healthy host was dropped, or worse.
pub fn run(hosts: u32, seed: u64, trace: bool) -> Result<Vec<Stretch>> {
    ensure!(hosts >= 200, "the faults need at least 200 hosts");
    let setup = Setup { seed, first_contact: Duration::from_secs(3), trace, ..Setup::default() };
    let mut world = World::new(setup);
    let (command, all) = (Command::new(0..hosts), hosts as usize);

    let first_cut = world.rng.u32(..hosts - 50);
    let (cut, mut rest): (Vec<Machine>, Vec<Machine>) =
        (0..hosts).partition(|machine| (first_cut..first_cut + 50).contains(machine));
    world.rng.shuffle(&mut rest);
    let (killed, paused) = (&rest[..10], &rest[10..20]);

    let stretches = vec![
        measure(&mut world, "start, spread over 10 s", |world| {
            world.launch(&command, Duration::from_secs(10));
            world.time_until_working(all, LIMIT)
        })?,
        measure(&mut world, "a minute without faults", |world| {
            world.run_for(Duration::from_secs(60) - AFTERMATH);
            Some(Duration::from_secs(60))
        })?,
        measure(&mut world, "one node killed", |world| {
            world.inject(Fault::KillNode(killed[0]));
            world.time_until_working(all, LIMIT)
        })?,
        measure(&mut world, "10 killed, 10 paused, 50 cut", |world| {
            killed.iter().for_each(|&machine| world.inject(Fault::Kill(machine)));
            paused.iter().for_each(|&machine| world.inject(Fault::Pause(machine)));
            world.inject(Fault::Cut(cut.clone(), rest.clone()));
            world.time_until_working(all - 70, LIMIT)
        })?,
        measure(&mut world, "all 70 come back", |world| {
            killed.iter().for_each(|&machine| world.start(&command, machine));
            paused.iter().for_each(|&machine| world.inject(Fault::Wake(machine)));
            world.inject(Fault::Heal);
            world.time_until_working(all, LIMIT)
        })?,
    ];
    let smallest = world.views().map(|view| view.hosts.len()).min();
    ensure!(smallest == Some(all - 70), "a healthy host was dropped");
    world.check_safety()?;
    Ok(stretches)
}

/// Kills and pauses a host in turn, one a second, while the last two hosts cannot reach each other. The stretch's time is the
/// longest wait for a view.
pub fn lose_one_a_second(hosts: u32, losses: u32, setup: Setup) -> Result<Stretch> {
    ensure!(2 * losses < hosts, "most hosts must be left");
    let mut world = World::new(setup);
    world.launch(&Command::new(0..hosts), Duration::from_secs(10));
    world.time_until_working(hosts as usize, LIMIT).context("the job did not start")?;
    let mut healthy = Vec::from_iter(0..hosts - 2);
    world.rng.shuffle(&mut healthy);
    let victims = healthy.split_off(healthy.len() - losses as usize);

    let stretch = measure(&mut world, "a loss a second: the longest wait", |world| {
        world.inject(Fault::Cut(vec![hosts - 2], vec![hosts - 1]));
        let (mut last_view, mut longest) = (world.now(), Duration::ZERO);
        let faults = [Fault::Kill, Fault::Pause].into_iter().cycle();
        for (victim, fault) in victims.into_iter().zip(faults) {
            let views = world.views().count();
            world.inject(fault(victim));
            world.run_for(Duration::from_secs(1));
            longest = longest.max(world.now() - last_view);
            if world.views().count() > views {
                last_view = world.now();
            }
        }
        world.time_until_working(healthy.len() + 1, LIMIT).map(|_| longest)
    })?;
    for view in world.views() {
        let members = BTreeSet::from_iter(view.hosts.iter().map(|it| Network::machine(it.address)));
        ensure!(healthy.iter().all(|it| members.contains(it)), "a healthy host was dropped");
    }
    world.check_safety()?;
    Ok(stretch)
}

fn measure(
    world: &mut World,
    name: &'static str,
    happen: impl FnOnce(&mut World) -> Option<Duration>,
) -> Result<Stretch> {
    world.hosts.iter_mut().for_each(|host| host.traffic = <_>::default());
    let (epochs, requests) = (world.views().count(), world.server.requests);
    let time = happen(world).with_context(|| format!("{name}: work did not go on"))?;
    // Gossip that is still on its way belongs to this stretch.
    world.run_for(AFTERMATH);
    let traffic = || world.hosts.iter().map(|host| host.traffic);
    let links = world.hosts.iter().map(|host| host.links.len().max(host.traffic.most_links));
    Ok(Stretch {
        name,
        time,
        epochs: world.views().count() - epochs,
        most_links: links.max().unwrap_or(0),
        most_messages: traffic().map(|traffic| traffic.messages).max().unwrap_or(0),
        most_bytes: traffic().filter_map(|traffic| traffic.bytes).max().unwrap_or(0),
        storage_requests: world.server.requests - requests,
    })
}

impl Stretch {
    /// The head of a Markdown table of these.
    pub const HEADING: &str = "\
        | | Seconds | Epochs | Peers | Messages | KiB | Storage requests, all hosts |\n\
        | --- | --- | --- | --- | --- | --- | --- |";
}

impl fmt::Display for Stretch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, epochs, most_links, most_messages, storage_requests, .. } = self;
        let (seconds, kib) = (self.time.as_secs_f64(), self.most_bytes.div_ceil(1024));
        write!(f, "| {name} | {seconds:.1} | {epochs} | {most_links} | {most_messages} | {kib} ")?;
        write!(f, "| {storage_requests} |")
    }
}
