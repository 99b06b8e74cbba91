//! One seed's campaign: a random job on a random cluster, through a storm of faults to its output.
//!
//! Faults are aimed at the moments when the leader orders or commits something. Once they stop, the
//! user keeps running the command, and the job must finish on every host.

pub mod scale;
mod strays;

use std::{cell::Cell, collections::BTreeMap, rc::Rc, time::Duration};

use anyhow::{Context, Result, bail};
use logstep_protocol::message::{local::Ending, record::Record};

use crate::{Command, Fault, Job, Machine, Nodes, Setup, World};

/// Far more than any of these jobs needs on one slow node.
const LIMIT: Duration = Duration::from_secs(3 * 3600);
/// Without a command from the leader or a new record for this long, the job hangs.
const STALL: Duration = Duration::from_secs(1200);
const MACHINES: Machine = 12;

/// A world, and the faults to come.
pub struct Campaign {
    /// Open to changes before it runs.
    pub world: World<Nodes>,
    storm: fn(&mut Self),
    command: Command,
    /// Counts whole restarts, each of which calls off the remedies that were planned.
    launches: Rc<Cell<u32>>,
    faults: u64,
}

/// How often each kind of thing happened.
pub type Counts = BTreeMap<&'static str, u64>;

impl Campaign {
    /// Draws the job and the cluster.
    pub fn new(seed: u64, trace: bool) -> Self {
        let rng = &mut fastrand::Rng::with_seed(!seed);
        let suspect_after = Duration::from_secs(pick(rng, [1, 2, 5]));
        let setup =
            Setup { seed, suspect_after, start_wait: 2 * suspect_after, trace, ..<_>::default() };

        let tasks = pick(rng, [0, 3, 20, 40, 60, 100, 100, 200]);
        let mut groups: Vec<_> = (0..pick(rng, [0, 1, 3, 10])).map(|_| rng.u64(..=tasks)).collect();
        groups.push(0);
        groups.sort_unstable();
        let job = Job {
            most_pairs: pick(rng, [1, 4, 12, 12]),
            keys: pick(rng, [3, 50, 1 << 30]),
            task_time: Duration::from_millis(pick(rng, [5, 400, 1000, 3000])),
            task_bytes: pick(rng, [0, 0, 1 << 30]),
            stragglers: pick(rng, [0.0, 0.03, 0.15]),
            ..Job::new(tasks, groups, pick(rng, [1, 1, 2, 2, 2, 3]))
        };
        let mut world = World::new(setup, Nodes::new(job.clone()));
        world.nodes.save_every = Duration::from_millis(pick(rng, [300, 2000, 8000, 60_000]));
        world.nodes.radix = pick(rng, ["auto", "2", "3", "direct"]).parse().expect("it is a radix");
        world.trace(format_args!("{job:?}, saving every {:?}", world.nodes.save_every));
        let (command, launches) = (Command::new(0..1), Rc::default());
        Self { world, storm: Self::random_storm, command, launches, faults: 0 }
    }

    /// Runs it. An error says which promise was broken.
    pub fn run(&mut self) -> Result<Counts> {
        (self.storm)(self);
        let liveness = self.calm();
        self.world.audit();
        self.world.check_safety().context("safety")?;
        liveness.context("liveness")?;
        let (events, seconds) = (self.world.events(), self.world.now().as_secs());
        let totals = [("faults", self.faults), ("events", events), ("simulated seconds", seconds)];
        Ok(self.world.nodes.marks.clone().into_iter().chain(totals).collect())
    }

    fn random_storm(&mut self) {
        {
            let (rng, server) = (&mut self.world.rng, &mut *self.world.server.borrow_mut());
            server.error_rate = pick(rng, [0.0, 0.0, 0.02]);
            server.staleness = Duration::from_secs(pick(rng, [0, 0, 3]));
        }
        self.relaunch();
        // Some storms are all of one kind, which gets deeper into that kind's corners.
        let mostly_damage = self.world.rng.u8(..4) == 0;
        for _ in 0..self.world.rng.u32(..25) {
            self.await_moment();
            if self.is_sealed() {
                return;
            }
            self.faults += 1;
            match mostly_damage && self.world.rng.u8(..5) > 0 {
                true => self.world.damage_file(),
                false => self.strike(),
            }
        }
    }

    fn await_moment(&mut self) {
        let world = &mut self.world;
        let moment = world.nodes.moments + pick(&mut world.rng, [0, 1, 1, 2, 3, 5, 8]);
        let deadline = world.now() + world.up_to(8 * world.setup.suspect_after);
        while world.nodes.moments < moment && world.now() < deadline {
            world.run_for(Duration::from_millis(2));
        }
        let most = Duration::from_millis(pick(&mut world.rng, [3, 30, 300]));
        let delay = world.up_to(most);
        world.run_for(delay);
    }

    fn strike(&mut self) {
        let (machines, world) = (self.command.machines.clone(), &mut self.world);
        let leader =
            world.witness.openings().next_back().map(|opening| opening.view.hosts[0].address);
        let leader = leader.map(crate::Network::machine).filter(|m| machines.contains(m));
        let rng = &mut world.rng;
        let one = leader.filter(|_| rng.u8(..3) == 0).unwrap_or(rng.u32(machines.clone()));
        let (some, rest) = machines.partition(|_| rng.bool());
        let restart = Fault::Start(self.command.clone(), one);
        let (fault, remedy) = match rng.u8(..20) {
            0 | 1 => (Fault::Kill(one), restart),
            2 => (Fault::PowerLoss(one), restart),
            3..6 => return world.inject(Fault::KillNode(one)),
            6..9 => (Fault::Pause(one), Fault::Wake(one)),
            9 => (Fault::Cut(some, rest), Fault::Heal),
            10 => (Fault::CutOneWay(some, rest), Fault::Heal),
            11 => (Fault::Cut(vec![one], some), Fault::Heal),
            12 => (Fault::CutFromStorage(one, true), Fault::CutFromStorage(one, false)),
            13 => (Fault::StallStorage(true), Fault::StallStorage(false)),
            14 => return world.inject(Fault::CrashStorage),
            15 => (Fault::Signal(one), restart),
            16..19 => return world.damage_file(),
            _ => return self.relaunch(),
        };
        world.inject(fault);
        let (launches, launch) = (self.launches.clone(), self.launches.get());
        let delay = world.up_to(5 * world.setup.suspect_after);
        world.after(delay, move |world| {
            if launches.get() == launch {
                world.inject(remedy);
            }
        });
    }

    /// The power fails everywhere, and the job is started again on a cluster of another size.
    fn relaunch(&mut self) {
        (0..MACHINES).for_each(|machine| self.world.inject(Fault::Kill(machine)));
        self.world.inject(Fault::CrashStorage);
        self.world.server.borrow_mut().shelf.lose_unsynced_names();
        self.heal();
        let World { rng, setup, .. } = &mut self.world;
        setup.nodes_per_host = pick(rng, [1, 1, 2, 3]);
        setup.threads = pick(rng, [1, 1, 2, 3]);
        setup.memory_bytes = pick(rng, [1 << 18, 1 << 19, 1 << 20, 1 << 30]);
        self.command = Command::new(0..pick(rng, [1, 2, 3, 3, 4, 5, 6, MACHINES]));
        self.world.trace(format_args!("{:?} on {:?}", self.world.setup, self.command.machines));
        self.command.machines.clone().for_each(|machine| self.world.start(&self.command, machine));
    }

    fn heal(&mut self) {
        self.launches.set(self.launches.get() + 1);
        self.world.network.heal();
        let mut server = self.world.server.borrow_mut();
        server.stalled = false;
        server.cut_off.clear();
    }

    fn calm(&mut self) -> Result<()> {
        self.heal();
        self.world.server.borrow_mut().error_rate = 0.0;
        let machines = self.command.machines.clone();
        machines.clone().for_each(|machine| self.world.inject(Fault::Wake(machine)));
        let (deadline, mut last_change) = (self.world.now() + LIMIT, (0, Duration::ZERO));
        while !self.world.witness.saw_violation() {
            let is_complete = |world: &World<Nodes>, machine| {
                let latest = world.witness.latest_on.get(&machine);
                latest.is_some_and(|&pid| world.hosts[pid].ending() == Some(&Ending::Complete))
            };
            let unfinished: Vec<_> =
                machines.clone().filter(|&m| !is_complete(&self.world, m)).collect();
            if unfinished.is_empty() {
                break;
            }
            unfinished.into_iter().for_each(|machine| self.world.start(&self.command, machine));
            self.world.run_for(Duration::from_secs(2));
            if last_change.0 != self.world.nodes.moments + 1 {
                last_change = (self.world.nodes.moments + 1, self.world.now());
            }
            if self.world.now() > deadline.min(last_change.1 + STALL) {
                bail!("the job does not finish, though the faults have stopped");
            }
        }
        Ok(())
    }

    fn is_sealed(&mut self) -> bool {
        self.world.audit();
        matches!(self.world.nodes.log().last(), Some(Record::Sealed(_)))
    }
}

fn pick<T: Copy, const N: usize>(rng: &mut fastrand::Rng, choices: [T; N]) -> T {
    choices[rng.usize(..N)]
}
