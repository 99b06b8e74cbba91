//! What can go wrong.

use std::time::Duration;

use crate::{Command, Machine, World, host::Life};

/// One thing that happens to a world. Where it finds nothing to happen to, it does nothing.
#[derive(Clone, Debug)]
pub enum Fault {
    /// `kill -9` of a host and its nodes.
    Kill(Machine),
    /// The same, but the machine falls silent, until a command is started on it.
    PowerLoss(Machine),
    /// `kill -9` of one node.
    KillNode(Machine),
    /// A host and its nodes freeze.
    Pause(Machine),
    /// They go on.
    Wake(Machine),
    /// The user asks a host to save and stop.
    Signal(Machine),
    /// The command is started, late or again.
    Start(Command, Machine),
    /// Packets are lost both ways between two groups.
    Cut(Vec<Machine>, Vec<Machine>),
    /// Packets from the first group to the second are lost.
    CutOneWay(Vec<Machine>, Vec<Machine>),
    /// The nodes of two machines lose each other, though their hosts do not.
    CutNodes(Machine, Machine),
    /// From now on every host freezes again and again, for up to so long, as if short of a core.
    Starve(Duration),
    /// Every cut between machines ends.
    Heal,
    /// A machine's file calls hang, or go on.
    CutFromStorage(Machine, bool),
    /// All file calls hang, or go on.
    StallStorage(bool),
    /// The file server forgets the heartbeat file, which is never synced.
    CrashStorage,
}

impl World {
    /// Makes it happen now.
    pub fn inject(&mut self, fault: Fault) {
        if !matches!(fault, Fault::Start(..)) {
            self.trace(format_args!("fault: {fault:?}"));
        }
        match fault {
            Fault::Kill(machine) => {
                self.process_on(machine).into_iter().for_each(|pid| self.end(pid, Life::Killed));
            }
            Fault::PowerLoss(machine) => {
                self.network.powered_off.insert(machine);
                self.inject(Fault::Kill(machine));
            }
            Fault::KillNode(machine) => {
                let Some(pid) = self.host_on(machine) else { return };
                self.after_on(pid, Duration::ZERO, move |world| {
                    let victim = world.rng.choice(&world.hosts[pid].nodes).copied();
                    world.replace_nodes(pid, |&node| Some(node) != victim);
                });
            }
            Fault::Pause(machine) => {
                if let Some(pid) = self.process_on(machine).filter(|&p| self.hosts[p].is_running())
                {
                    self.hosts[pid].life = Life::Paused(Vec::new());
                }
            }
            Fault::Wake(machine) => {
                let Some(pid) = self.process_on(machine) else { return };
                let life = std::mem::replace(&mut self.hosts[pid].life, Life::Running);
                if let Life::Paused(backlog) = life {
                    backlog.into_iter().for_each(|deed| self.after_on(pid, Duration::ZERO, deed));
                }
            }
            Fault::Signal(machine) => {
                if let Some(pid) = self.process_on(machine) {
                    self.after_on(pid, Duration::ZERO, move |world| world.signal(pid));
                }
            }
            Fault::Start(command, machine) => self.start(&command, machine),
            Fault::Cut(one, other) => {
                self.network.cut(&one, &other);
                self.network.cut(&other, &one);
            }
            Fault::CutOneWay(from, to) => self.network.cut(&from, &to),
            Fault::CutNodes(one, other) => self.network.cut_nodes(one, other),
            Fault::Starve(most) => self.starvation = most,
            Fault::Heal => self.network.heal(),
            Fault::CutFromStorage(machine, true) => _ = self.server.cut_off.insert(machine),
            Fault::CutFromStorage(machine, false) => _ = self.server.cut_off.remove(&machine),
            Fault::StallStorage(stalled) => self.server.stalled = stalled,
            Fault::CrashStorage => self.server.heartbeat = 0,
        }
    }

    /// Starts a command on all its machines, each at some time within `spread`.
    pub fn launch(&mut self, command: &Command, spread: Duration) {
        for machine in command.machines.clone() {
            let (command, delay) = (command.clone(), self.up_to(spread));
            self.after(delay, move |world| world.start(&command, machine));
        }
    }
}
