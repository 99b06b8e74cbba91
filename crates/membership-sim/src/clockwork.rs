//! Nodes that move no data, but need and report what real ones do.
//!
//! An epoch works while all its nodes are up, have entered it, and can reach their peers and
//! storage. Its leader then saves phases through the production log.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use logstep_collective::{
    membership::Admission,
    view::{Host, NodeId},
};
use logstep_engine::internals::messages::{Ending, ToHost, ToNode};
use logstep_protocol::{
    message::{
        record::{EpochRecord, Halt, Launch, Record, SavedPhase, Sealed},
        usage::Usage,
    },
    saved::{
        entry::{Entry, Loss},
        progress::Progress,
    },
};
use logstep_store::log::{Appended, Protocol};

use crate::{Network, NodeSide, Pid, World, storage::Mount};

const TICK: Duration = Duration::from_millis(200);
const TICKS_PER_PHASE: u64 = 10;
/// Up to this many hosts, each is every other's peer.
const FULL_MESH: usize = 32;

/// The stand-in for a job.
#[derive(Debug, Default)]
pub struct Clockwork {
    /// Once set, the leader seals the output.
    pub finish: bool,
    /// When an epoch last worked, and how many hosts it had.
    pub last_work: Option<(Duration, usize)>,
    stopping: BTreeSet<Pid>,
}

/// One host's nodes in one epoch.
struct Shift {
    pid: Pid,
    opening: Arc<EpochRecord>,
    position: u64,
    /// Places in the view.
    peers: Vec<usize>,
    cut_since: BTreeMap<usize, Duration>,
    /// Set on the leader's host.
    log: Option<Rc<Protocol<Mount>>>,
    log_len: u64,
    ticks: u64,
}

impl NodeSide for Clockwork {
    fn prepare(world: &mut World<Self>, _: Pid) -> Launch {
        Launch { id: world.rng.u64(..), tasks: 1, ..Launch::default() }
    }

    fn handle(world: &mut World<Self>, pid: Pid, message: ToNode) {
        match message {
            ToNode::Epoch { opening, position } => {
                let (id, size) = (world.hosts[pid].id, opening.view.hosts.len());
                let me = opening.view.hosts.iter().position(|host| host.id == id);
                let me = me.expect("a host enters only its own epochs");
                let offsets = (1..size).filter(|gap| size <= FULL_MESH || gap.is_power_of_two());
                let peers = offsets.map(|offset| (me + offset) % size).collect();
                let writer = format!("{id}-{position}");
                let log = (me == 0).then(|| Rc::new(Protocol::new(world.mount(pid), &writer, 0)));
                let (cut_since, log_len) = (BTreeMap::new(), position + 1);
                Shift { pid, opening, position, peers, cut_since, log, log_len, ticks: 0 }
                    .wait(world);
            }
            ToNode::Stop => _ = world.nodes.stopping.insert(pid),
            ToNode::Loaded(_)
            | ToNode::Answer { .. }
            | ToNode::Status(_)
            | ToNode::History { .. }
            | ToNode::Leave
            | ToNode::Trial { .. } => {}
        }
    }
}

impl Shift {
    fn wait(self, world: &mut World<Clockwork>) {
        world.after_on(self.pid, TICK, |world| self.tick(world));
    }

    fn tick(mut self, world: &mut World<Clockwork>) {
        if !self.is_current(world, self.pid) {
            return;
        }
        if let Some(broken) = self.find_broken_link(world) {
            return world.tell_host(self.pid, broken);
        }
        let Some(log) = self.log.clone().filter(|_| self.works(world)) else {
            return self.wait(world);
        };
        self.ticks += 1;
        world.nodes.last_work = Some((world.now(), self.opening.view.hosts.len()));
        let is_busy = self.ticks % TICKS_PER_PHASE > 5;
        let (progress, admission) =
            (Progress::default(), if is_busy { Admission::Closed } else { Admission::Open });
        let (log_len, is_output_held) = (self.log_len, false);
        world
            .tell_host(self.pid, ToHost::Progress { progress, log_len, admission, is_output_held });
        match self.next_record(world) {
            Some(record) => self.commit(world, log, record),
            None => self.wait(world),
        }
    }

    fn next_record(&self, world: &World<Clockwork>) -> Option<Record> {
        let (progress, usage, unix_ms) = (Progress::default(), Usage::default(), 0);
        if world.nodes.stopping.contains(&self.pid) {
            Some(Record::Halt(Halt::Stopped))
        } else if world.nodes.finish {
            let (staging, output, list, bytes, checked, tables, warnings) = <_>::default();
            Some(Record::Sealed(Sealed {
                staging,
                output,
                replaces: None,
                list,
                bytes,
                checked,
                progress,
                usage,
                tables,
                warnings,
                unix_ms,
            }))
        } else {
            // No two leaders write the same record.
            let files = vec![self.opening.view.epoch.to_string()];
            let entry = Entry::Discarded(Loss { files, ..Loss::default() });
            let phase = Record::Phase(SavedPhase {
                entry,
                snapshot: None,
                launch: 0,
                receipts: <_>::default(),
                use_census: None,
                usage,
                progress,
                unix_ms,
            });
            self.ticks.is_multiple_of(TICKS_PER_PHASE).then_some(phase)
        }
    }

    fn commit(mut self, world: &mut World<Clockwork>, log: Rc<Protocol<Mount>>, record: Record) {
        let (pid, position) = (self.pid, self.log_len);
        let bytes = logstep_protocol::stored::encode(&record).expect("it is plain data");
        let append = async move {
            loop {
                if let Ok(appended) = log.append(position, &bytes).await {
                    return appended;
                }
            }
        };
        world.spawn(pid, append, move |world, appended| {
            if appended != Appended::Won {
                return world.tell_host(pid, ToHost::Fenced);
            }
            world.see_committed(self.opening.view.epoch, position, &record);
            self.log_len += 1;
            match record {
                // A node that its host has killed meanwhile says nothing.
                _ if !self.is_current(world, pid) => {}
                Record::Halt(halt) => world.tell_host(pid, ToHost::Ended(Ending::Halted(halt))),
                Record::Sealed(_) => world.tell_host(pid, ToHost::Ended(Ending::Complete)),
                Record::Phase(_) | Record::Epoch(_) => self.wait(world),
            }
        });
    }

    fn find_broken_link(&mut self, world: &World<Clockwork>) -> Option<ToHost> {
        let (view, here) = (&self.opening.view, world.hosts[self.pid].machine);
        self.peers.iter().find_map(|&index| {
            let host = &view.hosts[index];
            let (timed_out, serial) =
                if world.network.connects_nodes(here, Network::machine(host.address)) {
                    self.cut_since.remove(&index);
                    (false, lost_node(world, host)?)
                } else {
                    let since = *self.cut_since.entry(index).or_insert(world.now());
                    let is_over = world.now() >= since + world.setup.suspect_after;
                    (true, is_over.then_some(host.nodes[0].serial)?)
                };
            let peer = NodeId { host: host.id, serial };
            Some(ToHost::LinkBroken { epoch: view.epoch, peer, timed_out })
        })
    }

    fn works(&self, world: &World<Clockwork>) -> bool {
        let hosts = &self.opening.view.hosts;
        let machine = |index: usize| Network::machine(hosts[index % hosts.len()].address);
        hosts.iter().enumerate().all(|(index, host)| {
            let pid = world.witness.pids[&host.id];
            // The leader's peers are also every host's distances to its own.
            let reaches =
                |gap: &usize| world.network.connects_nodes(machine(index), machine(index + gap));
            world.hosts[pid].is_running()
                && self.is_current(world, pid)
                && lost_node(world, host).is_none()
                && world.server.borrow().answers(machine(index))
                && self.peers.iter().all(reaches)
        })
    }

    fn is_current(&self, world: &World<Clockwork>, pid: Pid) -> bool {
        world.hosts[pid].entered.as_ref().is_some_and(|opened| opened.position == self.position)
    }
}

fn lost_node(world: &World<Clockwork>, host: &Host) -> Option<u32> {
    let alive = &world.hosts[world.witness.pids[&host.id]].nodes;
    host.nodes.iter().find(|node| !alive.contains(node)).map(|node| node.serial)
}

impl World<Clockwork> {
    /// Lets time pass until an epoch of so many hosts works, and returns how much did.
    pub fn time_until_working(&mut self, hosts: usize, limit: Duration) -> Option<Duration> {
        self.nodes.last_work = None;
        self.run_until(limit, |world| world.nodes.last_work.is_some_and(|(_, size)| size == hosts))
    }
}
