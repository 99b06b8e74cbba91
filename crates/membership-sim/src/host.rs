//! A simulated host: the production membership and epoch log, driven as the real host drives them.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use anyhow::Result;
use logstep_collective::{
    membership::{Action, Config, Local, LogStatus, Membership, Message, Reply, Roster, Seat},
    view::{Host, HostId, Node, View},
};
use logstep_engine::internals::{
    EpochLog, Heartbeat, LoggedEpoch, Next,
    messages::{Ending, ToHost, ToNode},
};
use logstep_protocol::message::record::{EpochRecord, Halt, Launch};
use logstep_store::{log::Protocol, storage::Storage};
use logstep_timing::HEARTBEAT;

use crate::{
    Machine, Network, Setup, World,
    links::{Link, Traffic},
    storage::Mount,
    world::Deed,
};

const NODE_START: Duration = Duration::from_millis(200);
const PLANNING: Duration = Duration::from_millis(500);
const LOADING: Duration = Duration::from_millis(500);

/// Numbers the hosts in the order that they were started.
pub type Pid = usize;

/// What a world's nodes do. They answer through [`World::tell_host`], and get their time, their
/// storage and their view of the network from the world. Nodes die and pause with their host.
pub trait NodeSide: Sized + 'static {
    /// Plans a launch, on the host that proposes its first view.
    fn prepare(world: &mut World<Self>, pid: Pid) -> Launch;

    /// A host tells those of its nodes that are in its latest epoch.
    fn handle(world: &mut World<Self>, pid: Pid, message: ToNode);
}

/// A command line, which the user runs on each of a range of machines.
#[derive(Clone, Debug)]
pub struct Command {
    /// The machines of its host list.
    pub machines: Range<Machine>,
    roster: Arc<Roster>,
}

/// One run of a command on one machine.
pub struct HostProcess<N> {
    /// Its name.
    pub id: HostId,
    /// Where it runs.
    pub machine: Machine,
    /// Its live nodes.
    pub nodes: Vec<Node>,
    /// The epoch that it is a member of, as far as it knows.
    pub entered: Option<LoggedEpoch>,
    /// What it has sent.
    pub traffic: Traffic,
    pub(crate) life: Life<N>,
    pub(crate) roster: Arc<Roster>,
    pub(crate) links: BTreeMap<Seat, Link>,
    /// Set once it has had its first look at storage.
    membership: Option<Membership<LoggedEpoch, Ending>>,
    /// Taken while it runs an errand.
    epoch_log: Option<EpochLog<Mount>>,
    timer: Option<Duration>,
    next_serial: u32,
    starting_nodes: u32,
    stopping: bool,
    log_len: u64,
}

pub(crate) enum Life<N> {
    Running,
    Paused(Vec<Deed<N>>),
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

impl<N> HostProcess<N> {
    /// Whether it exists, paused or not.
    pub fn is_alive(&self) -> bool {
        matches!(self.life, Life::Running | Life::Paused(_))
    }

    /// Whether it exists and is not paused.
    pub fn is_running(&self) -> bool {
        matches!(self.life, Life::Running)
    }

    /// How it ended, if it did so by itself.
    pub fn ending(&self) -> Option<&Ending> {
        if let Life::Exited(ending) = &self.life { Some(ending) } else { None }
    }
}

impl<N: NodeSide> World<N> {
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
            epoch_log: None,
            timer: None,
            next_serial: 0,
            starting_nodes: 0,
            stopping: false,
            log_len: 0,
        });
        self.witness.pids.insert(id, pid);
        self.witness.latest_on.insert(machine, pid);
        let epoch_log = EpochLog::new(Protocol::new(self.mount(pid), &id.to_string(), 0));
        self.hosts[pid].epoch_log = Some(epoch_log);
        self.first_look(pid);
    }

    /// The live host on a machine.
    pub fn process_on(&self, machine: Machine) -> Option<Pid> {
        self.witness.latest_on.get(&machine).copied().filter(|&pid| self.hosts[pid].is_alive())
    }

    /// A message from one of a host's nodes.
    pub fn tell_host(&mut self, pid: Pid, message: ToHost) {
        let local = match message {
            ToHost::LinkBroken { epoch, peer, timed_out } => {
                Local::LinkBroken { epoch, peer, timed_out }
            }
            ToHost::Fenced => Local::Fenced,
            ToHost::Progress { log_len, admission, .. } => {
                self.hosts[pid].log_len = log_len;
                Local::Admission(admission)
            }
            ToHost::Ended(ending) => Local::Ended(ending),
            _ => return,
        };
        self.tell(pid, local);
    }

    /// The host that listens on a machine.
    pub(crate) fn host_on(&self, machine: Machine) -> Option<Pid> {
        self.process_on(machine).filter(|&pid| self.hosts[pid].membership.is_some())
    }

    pub(crate) fn receive(&mut self, pid: Pid, message: Message<LoggedEpoch, Ending>) {
        self.drive(pid, |membership, now| membership.handle_message(now, message));
    }

    pub(crate) fn reply(&mut self, pid: Pid, reply: Reply<LoggedEpoch, Ending>) {
        self.drive(pid, |membership, now| membership.handle_reply(now, reply));
    }

    pub(crate) fn signal(&mut self, pid: Pid) {
        if self.hosts[pid].entered.is_none() {
            return self.end(pid, Life::Exited(Ending::Halted(Halt::Stopped)));
        }
        self.hosts[pid].stopping = true;
        self.tell(pid, Local::Stop);
    }

    pub(crate) fn end(&mut self, pid: Pid, life: Life<N>) {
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
        input: impl FnOnce(&mut Membership<LoggedEpoch, Ending>, Duration),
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

    fn act(&mut self, pid: Pid, action: Action<LoggedEpoch, Ending>) {
        let machine = self.hosts[pid].machine;
        match action {
            Action::Dial(seat, address) => self.dial(pid, seat, address),
            Action::HangUp(seat) => drop(self.hosts[pid].links.remove(&seat)),
            Action::Send(seat, message) => self.send(pid, seat, message),
            Action::Knock(hosts) => self.knock(pid, &hosts),
            Action::Probe => {
                let mount = self.mount(pid);
                let probe = async move { mount.read_heartbeat().await.is_ok() };
                self.spawn(pid, probe, move |world, answered| {
                    world.reply(pid, Reply::Probed { answered });
                });
            }
            Action::Look => {
                self.visit_log(pid, None, move |w, seen| w.reply(pid, Reply::Looked(seen)))
            }
            Action::Propose(view) => {
                self.trace(format_args!("machine {machine} proposes {}", describe(&view)));
                self.visit_log(pid, Some(view), move |w, seen| w.reply(pid, Reply::Looked(seen)));
            }
            Action::Enter(opened) => self.enter(pid, opened),
            Action::Leave if self.hosts[pid].stopping => {
                self.end(pid, Life::Exited(Ending::Halted(Halt::Stopped)));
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
            Action::Stop => {
                self.hosts[pid].stopping = true;
                N::handle(self, pid, ToNode::Stop);
            }
            Action::End(ending) => {
                self.trace(format_args!("machine {machine} exits: {ending:?}"));
                self.end(pid, Life::Exited(ending));
            }
        }
    }

    fn enter(&mut self, pid: Pid, opened: LoggedEpoch) {
        let LoggedEpoch { opening, position } = opened.clone();
        self.see_opened(&opened);
        let host = &mut self.hosts[pid];
        (host.entered, host.log_len) = (Some(opened), position + 1);
        if opening.view.hosts[0].id == host.id {
            self.trace(format_args!("the leader enters {}", describe(&opening.view)));
            self.write_heartbeats(pid, position, 0);
        }
        N::handle(self, pid, ToNode::Epoch { opening, position });
        if self.hosts[pid].stopping {
            N::handle(self, pid, ToNode::Stop);
        }
    }

    fn write_heartbeats(&mut self, pid: Pid, position: u64, beat: u64) {
        let host = &self.hosts[pid];
        let Some(opened) = host.entered.as_ref().filter(|opened| opened.position == position)
        else {
            return;
        };
        let heartbeat = Heartbeat {
            beat,
            launch: opened.opening.launch.id,
            epoch: opened.opening.view.epoch,
            opening_position: position,
            log_len: host.log_len,
            progress: None,
            waiting_for: None,
            suspect_after: self.setup.suspect_after,
            unix_ms: 0,
        };
        let mount = self.mount(pid);
        self.spawn(pid, async move { mount.write_heartbeat(heartbeat).await }, move |world, _| {
            let next = move |world: &mut Self| world.write_heartbeats(pid, position, beat + 1);
            world.after_on(pid, HEARTBEAT, next);
        });
    }

    fn first_look(&mut self, pid: Pid) {
        self.visit_log(pid, None, move |world, seen| {
            let Some(seen) = seen else { return world.first_look(pid) };
            if seen.ending == Some(Ending::Complete) {
                return world.end(pid, Life::Exited(Ending::Complete));
            }
            let (now, setup, process) = (world.now(), world.setup, &mut world.hosts[pid]);
            let address = Network::address(process.machine);
            let Setup { threads, memory_bytes, .. } = setup;
            let host = Host {
                id: process.id,
                address,
                build: Default::default(),
                mounts: Default::default(),
                threads,
                memory_bytes,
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

    fn visit_log(
        &mut self,
        pid: Pid,
        proposal: Option<View>,
        then: impl FnOnce(&mut Self, Option<LogStatus<LoggedEpoch, Ending>>) + 'static,
    ) {
        let proposal = proposal.map(|view| (view, N::prepare(self, pid), self.up_to(PLANNING)));
        let (mount, host) = (self.mount(pid), &mut self.hosts[pid]);
        let mut epoch_log = host.epoch_log.take().expect("errands come one at a time");
        if let Some(opened) = host.membership.as_ref().and_then(Membership::opening) {
            epoch_log.learn(opened.clone());
        }
        let errand =
            async move { (errand(&mut epoch_log, &mount, proposal).await.ok(), epoch_log) };
        self.spawn(pid, errand, move |world, (seen, epoch_log)| {
            world.hosts[pid].epoch_log = Some(epoch_log);
            then(world, seen);
        });
    }

    fn report_nodes(&mut self, pid: Pid) {
        let host = &self.hosts[pid];
        let nodes = Local::Nodes { nodes: host.nodes.clone(), settling: host.starting_nodes > 0 };
        self.tell(pid, nodes);
    }

    fn tell(&mut self, pid: Pid, local: Local<Ending>) {
        self.drive(pid, |membership, now| membership.handle_local(now, local));
    }
}

/// A proposal comes with the launch that it would start, and the time that planning it takes.
async fn errand(
    epoch_log: &mut EpochLog<Mount>,
    mount: &Mount,
    proposal: Option<(View, Launch, Duration)>,
) -> Result<LogStatus<LoggedEpoch, Ending>> {
    let heartbeat = mount.read_heartbeat().await?;
    match proposal {
        None => epoch_log.look(heartbeat.as_ref()).await?,
        Some((view, planned, planning)) => {
            let next = epoch_log.consider(&view, heartbeat.as_ref()).await?;
            let launch = match &next {
                Next::Yield => return Ok(epoch_log.log_status(heartbeat.as_ref())),
                Next::Continue(launch) => Launch::clone(launch),
                Next::Launch => {
                    mount.pause(planning).await;
                    planned
                }
            };
            epoch_log
                .open(
                    EpochRecord {
                        view,
                        launch,
                        missing: <_>::default(),
                        excluded: Vec::new(),
                        unix_ms: 0,
                    },
                    &next,
                )
                .await?;
        }
    }
    Ok(epoch_log.log_status(heartbeat.as_ref()))
}

fn describe(view: &View) -> String {
    let machines: Vec<_> = view.hosts.iter().map(|host| Network::machine(host.address)).collect();
    let shown = &machines[..machines.len().min(40)];
    format!("epoch {} with {} hosts: {shown:?}", view.epoch, machines.len())
}
