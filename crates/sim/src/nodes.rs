//! Nodes that run a whole [`Job`].
//!
//! Whatever decides anything is the production code: the coordinator, the task queues and the ledger, the
//! adding of reports and splitting of orders, the tree, the routers, and the rule for sweeping.
//! The modules here stand in for the threads, sockets and files around it, and are named as the
//! engine's own are.

mod audit;
mod leader;
mod map_output;
mod mapper;
mod member;
mod shuffle;
mod steps;
mod traffic;
mod wires;

use std::{
    collections::{BTreeMap, HashMap},
    rc::Rc,
    time::Duration,
};

use audit::Auditor;
pub use leader::Tick;
use logstep_collective::{
    topology::Radix,
    view::{Epoch, NodeId},
};
use logstep_protocol::{
    coordinator::task_queue::TaskQueue,
    file_names::Own,
    message::{
        local::ToNode,
        record::{Launch, Record},
    },
};
use map_output::MapOutputStore;
use member::Member;
pub use traffic::Traffic;
pub(crate) use traffic::size;
use wires::Wires;

use crate::{Job, NodeSide, Pid, World, storage::Mount};

/// All the nodes that a world ever had.
pub struct Nodes {
    /// As on the command line.
    pub radix: Radix,
    /// As on the command line.
    pub save_every: Duration,
    /// A bug to be caught.
    pub plant: Option<Plant>,
    /// If set, it gets all that leaders hear and say.
    pub transcript: Option<Vec<Tick>>,
    /// Counts leaders' commands and effects, so that faults can be aimed at them.
    pub moments: u64,
    /// How often some things happened, to show that trials reach them.
    pub marks: BTreeMap<&'static str, u64>,
    job: Rc<Job>,
    all: Vec<Node>,
    by_id: HashMap<NodeId, usize>,
    wires: HashMap<Epoch, Rc<Wires>>,
    auditor: Auditor,
    attempts: u64,
}

/// A bug planted between the production parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plant {
    /// Files of pairs are not synced.
    NoFsync,
    /// Now and then a frame between routers is lost.
    DroppedFrame,
    /// Now and then a block is lost on its way to the router, where no audit of the engine looks.
    DroppedBlock,
    /// A node keeps every task that it finished, whatever the leader says.
    AcceptedTwice,
    /// Now and then a node sends a run twice, which no audit of the engine counts.
    SentTwice,
    /// The sweep forgets that members may be holding spills.
    EagerSweep,
}

/// What outlives epochs.
struct Node {
    id: NodeId,
    pid: Pid,
    task_queue: TaskQueue,
    map_output: MapOutputStore,
    /// The running batches, each with its attempt.
    batches: Vec<u64>,
    files_made: u64,
    stop: bool,
    failure: Option<String>,
    member: Member,
    traffic: Traffic,
}

/// One live node, and the world that it acts on.
struct Actor<'a> {
    world: &'a mut World<Nodes>,
    at: usize,
}

impl Nodes {
    /// None yet.
    pub fn new(job: Job) -> Self {
        Self {
            radix: Radix::default(),
            save_every: Duration::from_secs(60),
            plant: None,
            transcript: None,
            moments: 0,
            marks: BTreeMap::new(),
            auditor: Auditor::new(&job),
            job: Rc::new(job),
            all: Vec::new(),
            by_id: HashMap::new(),
            wires: HashMap::new(),
            attempts: 0,
        }
    }

    /// The durable log, as far as it has been audited.
    pub fn log(&self) -> &[Record] {
        &self.auditor.log
    }

    /// What each node has sent.
    pub fn traffic(&self) -> impl Iterator<Item = &Traffic> {
        self.all.iter().map(|node| &node.traffic)
    }

    fn mark(&mut self, what: &'static str) {
        *self.marks.entry(what).or_default() += 1;
    }
}

impl NodeSide for Nodes {
    fn prepare(world: &mut World<Self>, _: Pid) -> Launch {
        let (id, tasks) = (world.rng.u64(..), world.nodes.job.shape.tasks().len());
        Launch { id, unix_ms: 0, reducer: 0, settings: vec![], tasks, shared: vec![] }
    }

    fn handle(world: &mut World<Self>, pid: Pid, message: ToNode) {
        let host = &world.hosts[pid];
        let id = |serial| NodeId { host: host.id, serial };
        let ids: Vec<_> = host.nodes.iter().map(|node| id(node.serial)).collect();
        match message {
            ToNode::Epoch { opening, position } => {
                let wires = world.wires_of(opening, position);
                for id in ids {
                    if let Some(me) = wires.rank_of(id) {
                        world.enter_epoch(pid, id, Member::new(wires.clone(), me));
                    }
                }
            }
            ToNode::Stop => {
                let Nodes { all, by_id, .. } = &mut world.nodes;
                ids.iter().filter_map(|id| by_id.get(id)).for_each(|&at| all[at].stop = true);
            }
            ToNode::Loaded(_) | ToNode::Answer { .. } => {}
        }
    }
}

impl World<Nodes> {
    fn enter_epoch(&mut self, pid: Pid, id: NodeId, member: Member) {
        let Nodes { all, by_id, .. } = &mut self.nodes;
        let at = *by_id.entry(id).or_insert(all.len());
        match all.get_mut(at) {
            Some(node) => node.member = member,
            None => all.push(Node {
                id,
                pid,
                task_queue: TaskQueue::new(self.setup.threads.into()),
                map_output: MapOutputStore::default(),
                batches: Vec::new(),
                files_made: 0,
                stop: false,
                failure: None,
                member,
                traffic: Traffic::default(),
            }),
        }
        Actor { world: self, at }.begin_epoch();
    }

    fn is_alive(&self, id: NodeId) -> bool {
        self.hosts[self.witness.pids[&id.host]].nodes.iter().any(|node| node.serial == id.serial)
    }

    fn wake(&mut self, at: usize, deed: impl FnOnce(&mut Actor)) {
        if self.is_alive(self.nodes.all[at].id) {
            deed(&mut Actor { world: self, at });
        }
    }
}

impl Actor<'_> {
    fn node(&mut self) -> &mut Node {
        &mut self.world.nodes.all[self.at]
    }

    fn member(&mut self) -> &mut Member {
        &mut self.node().member
    }

    fn epoch(&mut self) -> Epoch {
        self.member().wires.opening.view.epoch
    }

    fn mount(&mut self) -> Mount {
        let pid = self.node().pid;
        self.world.mount(pid)
    }

    fn file_name(&mut self, kind: Own) -> String {
        let (epoch, node) = (self.epoch(), self.node());
        node.files_made += 1;
        logstep_protocol::file_names::own_name(epoch, node.id, node.files_made, kind)
    }

    /// Whether a planted bug strikes now.
    fn strikes(&mut self, plant: Plant) -> bool {
        self.world.nodes.plant == Some(plant) && self.world.rng.u8(..20) == 0
    }

    /// Does something later, in whichever epoch.
    fn after(&mut self, delay: Duration, deed: impl FnOnce(&mut Actor) + 'static) {
        let (at, pid) = (self.at, self.node().pid);
        self.world.after_on(pid, delay, move |world| world.wake(at, deed));
    }

    /// Runs a thread, which goes on when its epoch ends.
    fn spawn<T: 'static>(
        &mut self,
        thread: impl Future<Output = T> + 'static,
        then: impl FnOnce(&mut Actor, T) + 'static,
    ) {
        let (at, pid) = (self.at, self.node().pid);
        self.world.spawn(pid, thread, move |world, made| world.wake(at, |node| then(node, made)));
    }

    /// The same, but what it makes is of use only in this epoch.
    fn spawn_in_epoch<T: 'static>(
        &mut self,
        thread: impl Future<Output = T> + 'static,
        then: impl FnOnce(&mut Actor, T) + 'static,
    ) {
        let epoch = self.epoch();
        self.spawn(thread, move |node, made| {
            if node.epoch() == epoch {
                then(node, made);
                node.tick();
            }
        });
    }
}
