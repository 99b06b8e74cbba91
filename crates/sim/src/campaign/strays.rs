//! Faults that leave nodes at work, unaware that the job has gone on without them.
//!
//! They take two or three things at once, so a random storm hardly ever brings them about.

use std::time::Duration;

use super::{Campaign, MACHINES, pick};
use crate::{Command, Fault, Job, Machine, Network, Nodes};

/// A second launch finds room on the other half.
const HOSTS: Machine = MACHINES / 2;

impl Campaign {
    /// Draws one of them, and a job that saves often, and whose tasks wait behind stragglers.
    pub fn with_strays(seed: u64, trace: bool) -> Self {
        let mut world = Self::new(seed, trace).world;
        let task_time = Duration::from_millis(pick(&mut world.rng, [50, 150, 400]));
        let job = Job { task_time, stragglers: 0.02, ..Job::new(600, vec![0], 1) };
        world.nodes = Nodes::new(job);
        world.nodes.save_every = Duration::from_millis(10);
        world.setup.nodes_per_host = pick(&mut world.rng, [1, 2]);
        world.server.borrow_mut().staleness = Duration::from_secs(pick(&mut world.rng, [0, 3]));
        let (command, launches) = (Command::new(0..HOSTS), Default::default());
        Self { world, storm: Self::make_strays, command, launches, faults: 0 }
    }

    fn make_strays(&mut self) {
        self.world.launch(&self.command, Duration::ZERO);
        self.await_epoch();
        (0..self.world.rng.u8(1..4)).for_each(|_| self.await_moment());
        self.hold_up_the_leader();
        self.faults += 1;
        let stray = self.world.rng.u32(..HOSTS);
        match self.world.rng.u8(..5) {
            0 => self.bereave(stray),
            1 => self.reject(stray),
            2 => self.evict_in_mid_tick(stray),
            3 => self.take_over(Fault::Pause),
            _ => self.take_over(|machine| Fault::CutFromStorage(machine, true)),
        }
        self.world.run_for(3 * self.world.setup.suspect_after);
        self.world.network.rejects = false;
    }

    fn hold_up_the_leader(&mut self) {
        let world = &mut self.world;
        let pause = world.up_to(world.setup.suspect_after / 2);
        world.inject(Fault::Pause(0));
        world.run_for(pause);
        world.inject(Fault::Wake(0));
        let ticks = world.up_to(Duration::from_millis(300));
        world.run_for(ticks);
    }

    /// With its neighbours dead nobody vouches for it, so it is dropped at the first roll call.
    fn bereave(&mut self, stray: Machine) {
        for step in [1, HOSTS - 1] {
            self.world.inject(Fault::Kill((stray + step) % HOSTS));
        }
        self.isolate(stray);
    }

    /// A firewall makes it look dead.
    fn reject(&mut self, stray: Machine) {
        self.world.network.rejects = true;
        self.isolate(stray);
        self.world.inject(Fault::KillNode((stray + 1) % HOSTS));
    }

    /// It ticks until it is dropped for its lack of storage, and never hears of that.
    fn evict_in_mid_tick(&mut self, stray: Machine) {
        self.world.inject(Fault::CutFromStorage(stray, true));
        self.await_epoch();
        self.isolate(stray);
    }

    /// All hosts are kept away until another launch is at work, and then wake together.
    fn take_over(&mut self, keep_away: impl Fn(Machine) -> Fault) {
        (0..HOSTS).for_each(|machine| self.world.inject(keep_away(machine)));
        let second = Command::new(HOSTS..MACHINES);
        self.world.launch(&second, Duration::ZERO);
        self.world.run_until(Duration::from_secs(60), |world| {
            let latest = world.witness.openings().next_back();
            latest.is_some_and(|it| Network::machine(it.view.hosts[0].address) >= HOSTS)
        });
        (0..self.world.rng.u8(..6)).for_each(|_| self.await_moment());
        (0..HOSTS).for_each(|machine| self.world.inject(Fault::Wake(machine)));
    }

    fn isolate(&mut self, stray: Machine) {
        self.world.inject(Fault::Cut(vec![stray], (0..HOSTS).collect()));
    }

    /// Returns as soon as a host has entered a new one.
    fn await_epoch(&mut self) {
        let world = &mut self.world;
        let (epochs, deadline) = (world.witness.openings().count(), 30 + world.now().as_secs());
        while world.witness.openings().count() == epochs && world.now().as_secs() < deadline {
            world.run_for(Duration::from_millis(1));
        }
    }
}
