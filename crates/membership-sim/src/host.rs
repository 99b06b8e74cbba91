//! A simulated host: the production membership, driven as the real host drives it.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use logstep_collective::{
    membership::{self, Action, Config, Local, Membership, Message, Reply, Roster, Seat},
    view::{Epoch, Host, HostId, Node, View},
};
use logstep_timing::ROUND;
use serde::Serialize;

use crate::{
    Machine, Network, World,
    links::{Link, Traffic},
    shared_view::SharedView,
    world::Deed,
};

const NODE_START: Duration = Duration::from_millis(200);
const LOADING: Duration = Duration::from_millis(500);

/// Numbers the hosts in the order that they were started.
pub type Pid = usize;

/// How a launch ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Ending {
    /// With its output.
    Complete,
    /// On request.
    Stopped,
}

impl membership::Ending for Ending {
    fn is_failure(&self) -> bool {
        false
    }
}

/// A command line, which the user runs on each of a range of machines.
#[derive(Clone, Debug)]
pub struct Command {
    /// The machines of its host list.
    pub machines: Range<Machine>,
    roster: Arc<Roster>,
}

/// One run of a command on one machine.
pub struct HostProcess {
    /// Its name.
    pub id: HostId,
    /// Where it runs.
    pub machine: Machine,
    /// Its live nodes.
    pub nodes: Vec<Node>,
    /// The epoch that it is a member of, as far as it knows.
    pub entered: Option<Epoch>,
    /// What it has sent.
    pub traffic: Traffic,
    pub(crate) life: Life,
    pub(crate) roster: Arc<Roster>,
    pub(crate) links: BTreeMap<Seat, Link>,
    /// Set once it has had its first look at storage.
    membership: Option<Membership<SharedView, Ending>>,
    timer: Option<Duration>,
    next_serial: u32,
    starting_nodes: u32,
    pub(crate) stopping: bool,
    /// How many records of the log it has seen.
    pub(crate) log_len: usize,
}

pub(crate) enum Life {
    Running,
    Paused(Vec<Deed>),
    Killed,
    Exited(Ending),
}

impl Command {
    /// One seat for each machine.
    pub fn new(machines: Range<Machine>) -> Self {
        let fingerprint = u64::from(machines.start) << 32 | u64::from(machines.end);
        let addresses = machines.clone().map(Network::address).collect();
        Self { machines, roster: Arc::new(Roster::new(addresses, fingerprint)) }
    }
}

impl HostProcess {
    /// Whether it exists, paused or not.
    pub fn is_alive(&self) -> bool {
        matches!(self.life, Life::Running | Life::Paused(_))
    }

    /// Whether it exists and is not paused.
    pub fn is_running(&self) -> bool {
        matches!(self.life, Life::Running)
    }

    /// How it ended, if it did so by itself.
    pub fn ending(&self) -> Option<Ending> {
        if let Life::Exited(ending) = self.life { Some(ending) } else { None }
    }
}

impl World {
    /// Runs a command on a machine, unless one is running there.
    pub fn start(&mut self, command: &Command, machine: Machine) {
        if self.process_on(machine).is_some() {
            return;
        }
        self.network.powered_off.remove(&machine);
        let (pid, id) = (self.hosts.len(), HostId(self.rng.u64(..)));
        self.trace(format_args!("machine {machine} starts"));
        self.hosts.push(HostProcess {
            id,
            machine,
            nodes: Vec::new(),
            entered: None,
            traffic: Traffic::default(),
            life: Life::Running,
            roster: Arc::clone(&command.roster),
            links: BTreeMap::new(),
            membership: None,
            timer: None,
            next_serial: 0,
            starting_nodes: 0,
            stopping: false,
            log_len: 0,
        });
        self.pids.insert(id, pid);
        self.latest_on.insert(machine, pid);
        self.first_look(pid);
    }

    /// The live host on a machine.
    pub fn process_on(&self, machine: Machine) -> Option<Pid> {
        self.latest_on.get(&machine).copied().filter(|&pid| self.hosts[pid].is_alive())
    }

    /// How many records a host knows the log to have, by its own looks or by its peers' word.
    pub(crate) fn known_len(&self, pid: Pid) -> usize {
        let host = &self.hosts[pid];
        let heard = host.membership.as_ref().and_then(Membership::opening);
        host.log_len.max(heard.map_or(0, |view| self.server.len_at(view.epoch)))
    }

    /// The host that listens on a machine.
    pub(crate) fn host_on(&self, machine: Machine) -> Option<Pid> {
        self.process_on(machine).filter(|&pid| self.hosts[pid].membership.is_some())
    }

    pub(crate) fn receive(&mut self, pid: Pid, message: Message<SharedView, Ending>) {
        self.drive(pid, |membership, now| membership.handle_message(now, message));
    }

    pub(crate) fn reply(&mut self, pid: Pid, reply: Reply<SharedView, Ending>) {
        self.drive(pid, |membership, now| membership.handle_reply(now, reply));
    }

    pub(crate) fn signal(&mut self, pid: Pid) {
        if self.hosts[pid].entered.is_none() {
            return self.end(pid, Life::Exited(Ending::Stopped));
        }
        self.hosts[pid].stopping = true;
        self.tell(pid, Local::Stop);
    }

    pub(crate) fn end(&mut self, pid: Pid, life: Life) {
        let host = &mut self.hosts[pid];
        (host.life, host.membership, host.entered) = (life, None, None);
        host.nodes.clear();
        self.close_links_to(pid);
    }

    /// Kills the nodes that are not to be kept, and starts others in their place.
    pub(crate) fn replace_nodes(&mut self, pid: Pid, keep: impl Fn(&Node) -> bool) {
        let host = &mut self.hosts[pid];
        host.nodes.retain(keep);
        let missing = self.setup.nodes_per_host - host.nodes.len() as u32 - host.starting_nodes;
        host.starting_nodes += missing;
        self.report_nodes(pid);
        let delay = self.up_to(NODE_START);
        self.after_on(pid, delay, move |world| {
            let host = &mut world.hosts[pid];
            let serials = host.next_serial..host.next_serial + missing;
            host.nodes.extend(serials.map(|serial| Node { serial, port: 7451 }));
            host.next_serial += missing;
            host.starting_nodes -= missing;
            world.report_nodes(pid);
        });
    }

    /// Gives membership an input, and does all that it asks in return.
    pub(crate) fn drive(
        &mut self,
        pid: Pid,
        input: impl FnOnce(&mut Membership<SharedView, Ending>, Duration),
    ) {
        let now = self.now();
        let Some(membership) = &mut self.hosts[pid].membership else { return };
        input(membership, now);
        while let Some(action) = self.hosts[pid].membership.as_mut().and_then(|m| m.poll_action()) {
            self.act(pid, action);
        }
        let host = &mut self.hosts[pid];
        let Some(due) = host.membership.as_ref().map(|m| m.poll_timeout().max(now)) else { return };
        if host.timer.is_none_or(|set| due < set) {
            host.timer = Some(due);
            self.after_on(pid, due - now, move |world| {
                if world.hosts[pid].timer.take_if(|set| *set == due).is_some() {
                    world.drive(pid, Membership::handle_timeout);
                }
            });
        }
    }

    fn act(&mut self, pid: Pid, action: Action<SharedView, Ending>) {
        let machine = self.hosts[pid].machine;
        match action {
            Action::Dial(seat, address) => self.dial(pid, seat, address),
            Action::HangUp(seat) => drop(self.hosts[pid].links.remove(&seat)),
            Action::Send(seat, message) => self.send(pid, seat, message),
            Action::Knock(hosts) => self.knock(pid, &hosts),
            Action::Probe => self.request(pid, Self::succeeds, move |world, answered| {
                world.reply(pid, Reply::Probed { answered });
            }),
            Action::Look => {
                let reply = move |world: &mut Self, seen| world.reply(pid, Reply::Looked(seen));
                self.request(pid, move |world| world.look(pid), reply);
            }
            Action::Propose(view) => {
                self.trace(format_args!("machine {machine} proposes {}", describe(&view)));
                self.propose(pid, view);
            }
            Action::Enter(opened) => self.enter(pid, opened),
            Action::Leave if self.hosts[pid].stopping => {
                self.end(pid, Life::Exited(Ending::Stopped));
            }
            Action::Leave => {
                self.trace(format_args!("machine {machine} learns that it is out"));
                self.hosts[pid].entered = None;
                self.replace_nodes(pid, |_| false);
            }
            Action::Approach(_) => {
                let delay = self.up_to(LOADING);
                self.after_on(pid, delay, move |world| world.tell(pid, Local::Loaded));
            }
            Action::Stop => self.hosts[pid].stopping = true,
            Action::End(ending) => {
                self.trace(format_args!("machine {machine} exits: {ending:?}"));
                self.end(pid, Life::Exited(ending));
            }
        }
    }

    fn enter(&mut self, pid: Pid, view: SharedView) {
        self.hosts[pid].entered = Some(view.epoch);
        if view.hosts[0].id == self.hosts[pid].id {
            self.trace(format_args!("the leader enters {}", describe(&view)));
            self.write_heartbeats(pid, view.epoch);
        }
        self.start_work(pid, view);
    }

    fn write_heartbeats(&mut self, pid: Pid, epoch: Epoch) {
        if self.hosts[pid].entered == Some(epoch) {
            let write = |world: &mut Self| world.server.heartbeat += u64::from(world.succeeds());
            self.request(pid, write, move |world, ()| {
                world.after_on(pid, ROUND, move |world| world.write_heartbeats(pid, epoch));
            });
        }
    }

    fn first_look(&mut self, pid: Pid) {
        let look = move |world: &mut Self| world.look(pid);
        self.request(pid, look, move |world, seen| {
            let Some(seen) = seen else { return world.first_look(pid) };
            if seen.ending == Some(Ending::Complete) {
                return world.end(pid, Life::Exited(Ending::Complete));
            }
            let (now, setup, process) = (world.now(), world.setup, &mut world.hosts[pid]);
            let address = Network::address(process.machine);
            let host = Host {
                id: process.id,
                address,
                build: Default::default(),
                mounts: Default::default(),
                umask: Default::default(),
                threads: 1,
                memory_bytes: 1 << 30,
                nodes: vec![],
            };
            let config = Config {
                seat: process
                    .roster
                    .seat_at(host.address)
                    .expect("a command runs on its own machines"),
                roster: Arc::clone(&process.roster),
                job: 0,
                host,
                suspect_after: setup.suspect_after,
                start_wait: Some(setup.start_wait),
                absent: Default::default(),
            };
            process.membership = Some(Membership::new(config, now, seen));
            world.replace_nodes(pid, |_| false);
        });
    }

    fn report_nodes(&mut self, pid: Pid) {
        let host = &self.hosts[pid];
        let nodes = Local::Nodes { nodes: host.nodes.clone(), settling: host.starting_nodes > 0 };
        self.tell(pid, nodes);
    }

    /// News from a host's own nodes, or from its user.
    pub fn tell(&mut self, pid: Pid, local: Local<Ending>) {
        self.drive(pid, |membership, now| membership.handle_local(now, local));
    }
}

fn describe(view: &View) -> String {
    let machines: Vec<_> = view.hosts.iter().map(|host| Network::machine(host.address)).collect();
    let shown = &machines[..machines.len().min(40)];
    format!("epoch {} with {} hosts: {shown:?}", view.epoch, machines.len())
}
