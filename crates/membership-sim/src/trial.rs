//! One seed's trial: a storm of faults, a time in which the last ones stand, and then calm.
//!
//! Safety must hold throughout. While faults stand, one side must work and stay in charge. Once
//! they are gone, every host must be back at work, and the job must end on all of them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::{Command, Ending, Fault, Machine, Setup, World};

/// What a trial went through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// Faults injected.
    pub faults: u64,
    /// Epochs entered.
    pub epochs: u64,
    /// Things that happened.
    pub events: u64,
    /// Simulated time.
    pub time: Duration,
}

struct Trial {
    world: World,
    /// The job may have been started twice, on different machines.
    commands: Vec<Command>,
    faults: u64,
}

/// Runs the trial of a seed. An error says which promise was broken.
pub fn run(seed: u64, trace: bool) -> Result<Summary> {
    let mut trial = Trial::new(seed, trace);
    trial.storm();
    let liveness = trial.stand().and_then(|()| trial.calm()).and_then(|()| trial.finish());
    let Trial { world, faults, .. } = trial;
    world.check_safety().context("safety")?;
    liveness.context("liveness")?;
    let epochs = world.views().count() as u64;
    Ok(Summary { faults, epochs, events: world.events(), time: world.now() })
}

impl Trial {
    fn new(seed: u64, trace: bool) -> Self {
        let mut rng = fastrand::Rng::with_seed(!seed);
        let suspect_after = Duration::from_secs([1, 2, 5, 10][rng.usize(..4)]);
        let nodes_per_host = rng.u32(1..4);
        let start_wait = suspect_after * rng.u32(1..4);
        let setup =
            Setup { seed, nodes_per_host, suspect_after, start_wait, trace, ..<_>::default() };
        let mut world = World::new(setup);
        world.network.rejects = rng.u8(..8) == 0;
        world.trace(format_args!("{setup:?}, rejecting: {}", world.network.rejects));

        let hosts = if rng.u8(..8) == 0 { rng.u32(9..25) } else { rng.u32(1..9) };
        let mut commands = vec![Command::new(0..hosts)];
        if rng.u8(..5) == 0 {
            commands.push(Command::new(hosts..hosts + rng.u32(1..4)));
        }
        Self { world, commands, faults: 0 }
    }

    fn storm(&mut self) {
        let suspect_after = self.world.setup.suspect_after;
        let World { rng, server, .. } = &mut self.world;
        server.error_rate = [0.0, 0.01, 0.1][rng.usize(..3)];
        server.staleness = Duration::from_secs([0, 3, 30][rng.usize(..3)]);
        for command in &self.commands {
            let spread = self.world.up_to(4 * suspect_after);
            self.world.launch(command, spread);
        }
        for _ in 0..self.world.rng.u32(1..30) {
            // Faults come in bursts, so that many strike during the recovery from another.
            let most = [suspect_after / 50, suspect_after, 4 * suspect_after];
            let gap = most[self.world.rng.usize(..3)];
            let gap = self.world.up_to(gap);
            self.world.run_for(gap);
            self.strike();
        }
    }

    fn strike(&mut self) {
        let command = self.world.rng.choice(&self.commands).expect("there is one").clone();
        let (all, rng) = (self.machines(), &mut self.world.rng);
        let one = rng.u32(command.machines.clone());
        let (some, rest): (Vec<_>, Vec<_>) = all.iter().partition(|_| rng.bool());
        let restart = Fault::Start(command.clone(), one);
        let (fault, remedy) = match rng.u8(..16) {
            0 | 1 => (Fault::Kill(one), Some(restart)),
            2 => (Fault::PowerLoss(one), Some(restart)),
            3 | 4 => (Fault::KillNode(one), None),
            5 | 6 => (Fault::Pause(one), Some(Fault::Wake(one))),
            7 => (Fault::Cut(some, rest), Some(Fault::Heal)),
            8 => (Fault::CutOneWay(some, rest), Some(Fault::Heal)),
            9 => (Fault::Cut(vec![one], some), Some(Fault::Heal)),
            10 => {
                (Fault::CutOneWay(vec![one], vec![all[rng.usize(..all.len())]]), Some(Fault::Heal))
            }
            11 => (Fault::CutFromStorage(one, true), Some(Fault::CutFromStorage(one, false))),
            12 => (Fault::StallStorage(true), Some(Fault::StallStorage(false))),
            13 => (Fault::CrashStorage, None),
            14 => (Fault::Signal(one), Some(restart)),
            _ => {
                command
                    .machines
                    .clone()
                    .for_each(|machine| self.world.inject(Fault::Kill(machine)));
                self.world.launch(&command, self.world.setup.suspect_after);
                (Fault::CrashStorage, None)
            }
        };
        self.faults += 1;
        self.world.inject(fault);
        if let Some(remedy) = remedy.filter(|_| self.world.rng.u8(..4) > 0) {
            let delay = self.world.up_to(4 * self.world.setup.suspect_after);
            self.world.after(delay, |world| world.inject(remedy));
        }
    }

    /// Cuts, pauses and deaths stand. Storage serves whoever is not cut from it.
    fn stand(&mut self) -> Result<()> {
        self.world.run_for(4 * self.world.setup.suspect_after);
        self.world.inject(Fault::StallStorage(false));
        self.world.server.error_rate = 0.0;
        self.world.run_for(self.settling_time());
        let can_work = |&machine: &Machine| {
            let is_running = |pid: usize| self.world.hosts[pid].is_running();
            self.world.process_on(machine).is_some_and(is_running)
                && self.world.server.answers(machine)
        };
        if self.machines().iter().any(can_work) {
            self.expect_steady_work().context("while faults stand")?;
        }
        Ok(())
    }

    fn calm(&mut self) -> Result<()> {
        self.world.inject(Fault::Heal);
        for machine in self.machines() {
            self.world.inject(Fault::Wake(machine));
            self.world.inject(Fault::CutFromStorage(machine, false));
        }
        // A host that wakes may yet pass on a request to stop, and the user then starts again.
        for _ in 0..3 {
            self.commands.iter().for_each(|command| self.world.launch(command, Duration::ZERO));
            self.world.run_for(Duration::from_secs(1));
            let limit = self.settling_time() + 64 * self.world.setup.suspect_after;
            let all_run = |world: &World, machines: &[Machine]| {
                machines.iter().all(|&machine| world.process_on(machine).is_some())
            };
            let (commands, machines) = (self.commands.clone(), self.machines());
            self.world.last_work = None;
            let settled = |world: &_| !all_run(world, &machines) || is_whole(world, &commands);
            self.world.run_until(limit, settled).context("not every host is back at work")?;
            if all_run(&self.world, &machines) {
                return self.expect_steady_work().context("with no fault");
            }
            self.world.run_for(self.settling_time());
        }
        anyhow::bail!("hosts keep exiting")
    }

    fn finish(&mut self) -> Result<()> {
        self.world.is_work_done = true;
        let pids: Vec<_> =
            self.machines().iter().filter_map(|&m| self.world.process_on(m)).collect();
        let limit = self.settling_time();
        let complete = |world: &World| {
            pids.iter().all(|&pid| world.hosts[pid].ending() == Some(Ending::Complete))
        };
        self.world.run_until(limit, complete).map(drop).context("not every host exited 0")
    }

    fn expect_steady_work(&mut self) -> Result<()> {
        let epochs = self.world.views().count();
        self.world.run_for(Duration::from_secs(15) + 3 * self.world.setup.suspect_after);
        let new_epochs = self.world.views().count() - epochs;
        ensure!(new_epochs == 0, "{new_epochs} needless epochs");
        let is_recent = |(at, _)| at + Duration::from_secs(2) > self.world.now();
        ensure!(self.world.last_work.is_some_and(is_recent), "no work is done");
        Ok(())
    }

    /// Long enough for a takeover, and for each cut to be found and settled in its turn.
    fn settling_time(&self) -> Duration {
        Duration::from_secs(60) + 20 * self.world.setup.suspect_after
    }

    fn machines(&self) -> Vec<Machine> {
        self.commands.iter().flat_map(|command| command.machines.clone()).collect()
    }
}

/// Whether an epoch works that has all the nodes of all commands.
fn is_whole(world: &World, commands: &[Command]) -> bool {
    let Some(view) = world.views().next_back() else {
        return false;
    };
    let hosts: usize = commands.iter().map(|command| command.machines.len()).sum();
    let is_here = |id| world.hosts[world.pids[&id]].entered.is_some();
    view.node_count() == hosts * world.setup.nodes_per_host as usize
        && view.hosts.iter().all(|host| is_here(host.id))
        && world.last_work.is_some_and(|(_, size)| size == hosts)
}
