//! This host's nodes: which are up, what they are told, and when one is replaced.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    ops::Range,
    time::Duration,
};

use anyhow::{Result, bail};
use logstep_collective::view::{Node, NodeId, ViewId};
use logstep_inputs::shared::Loaded;
use logstep_io::{
    net::ReadHalf,
    process::{self, ChannelWriter},
    task,
};
use logstep_launcher::Placement;
use logstep_protocol::{
    attempt_history::{AttemptHistory, Exit},
    coordinator::HostStatus,
    message::{
        health::{Failure, Milestone},
        record::Halt,
    },
    probation::TrialId,
};
use logstep_store::anchor::Anchor;
use logstep_timing::{FORGIVEN, OVERDUE};
use tokio::{
    io::{AsyncWriteExt, BufReader},
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
};

use super::{
    console::Console,
    event::{Event, Events, NodeEvent},
    messages::{Ending, NodeConfig, ToHost, ToNode},
    pipe::{self, Frame},
    supervisor::{ProcessCommand, Supervisor},
    watchdog::{Watchdog, alive_period},
    write_coalescer::{Requester, WriteCoalescer},
};

/// How often a node that keeps crashing is started again.
const MAX_RESTARTS: u32 = 8;

pub(super) struct Nodes {
    /// What every node is told, but for its name and port.
    node_config: NodeConfig,
    suspect_after: Duration,
    /// By serial.
    processes: BTreeMap<u32, Process>,
    next_serial: u32,
    /// From this serial on, a node replaces another, of this job or of the one before in a series.
    first_replacement: u32,
    /// The slots whose next node leaves its port to the kernel.
    moved_slots: BTreeSet<u32>,
    /// A clock that advances only with each call of [`Self::watch`], so that it stands still while
    /// the host is paused.
    now: Duration,
    last_loss: Duration,
    /// When a node was first killed from outside, since one last lived long or the job came to this `milestone`.
    first_kill: Option<Duration>,
    milestone: Milestone,
    changed: bool,
    /// The latest view that the nodes have been told of.
    view_id: ViewId,
    /// What the first of them has been told in that view.
    status: Option<HostStatus>,
    /// Why a node could not begin to work. It stands until the nodes are retired.
    inability: Option<String>,
    history: AttemptHistory,
    trial: Option<Trial>,
    write_coalescer: WriteCoalescer,
    supervisor: Supervisor,
    events: Events,
    console: Console,
}

/// A trial that the nodes are running.
struct Trial {
    id: TrialId,
    since: Duration,
    /// The longest that a task has taken on the nodes that are done.
    slowest: Duration,
}

struct Process {
    slot: u32,
    crashes: u32,
    born: Duration,
    watchdog: Watchdog,
    pid: Option<u32>,
    outbox: Option<UnboundedSender<Frame>>,
    lifecycle: Lifecycle,
    has_files: bool,
    /// Whether it has said [`ToHost::MayLeave`].
    may_leave: bool,
    /// Whether all that it wrote has been read.
    is_closed: bool,
    /// How it exited. It is kept until all its messages have been read.
    exit: Option<process::Exit>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lifecycle {
    Starting,
    Listening {
        port: u16,
    },
    /// It has been in an epoch, and so has state.
    Working {
        port: u16,
    },
    /// It runs tasks for a host on probation, and will work in no epoch.
    OnTrial {
        port: u16,
    },
    Crashed,
    Silent,
    /// Killed through no fault of its own.
    Retired,
}

impl Nodes {
    /// `node_config` has the host's address. Unless its port is 0, the nodes take the ports after it.
    pub fn start(
        placement: &Placement,
        node_config: NodeConfig,
        state: Anchor,
        suspect_after: Duration,
        supervisor: Supervisor,
        events: Events,
        console: Console,
    ) -> Self {
        let mut nodes = Self {
            node_config,
            suspect_after,
            processes: BTreeMap::new(),
            next_serial: 0,
            first_replacement: if placement.previous_state.is_some() { 0 } else { placement.nodes },
            moved_slots: BTreeSet::new(),
            now: Duration::ZERO,
            last_loss: Duration::ZERO,
            first_kill: None,
            milestone: Milestone::default(),
            changed: false,
            view_id: ViewId::default(),
            status: None,
            inability: None,
            history: AttemptHistory::default(),
            trial: None,
            write_coalescer: WriteCoalescer::start(state),
            supervisor,
            events,
            console,
        };
        (0..placement.nodes).for_each(|slot| nodes.fill(slot, 0));
        nodes
    }

    /// Returns what concerns the rest of the host. An error ends this host.
    pub fn handle(&mut self, serial: u32, event: NodeEvent) -> Result<Option<ToHost>> {
        let Some(process) = self.processes.get_mut(&serial) else { return Ok(None) };
        process.watchdog.handle_message(self.now);
        match (event, process.lifecycle) {
            (NodeEvent::Started { pid, channel }, _) => {
                let (outbox, frames) = unbounded_channel();
                let slot = Some(process.slot).filter(|it| !self.moved_slots.contains(it));
                let config = node_config(&self.node_config, serial, slot);
                let _ = outbox.send(pipe::encode(&config));
                (process.pid, process.outbox) = (Some(pid), Some(outbox));
                let channel = channel()?;
                task::spawn(converse(serial, channel, frames, self.events.clone()));
            }
            (NodeEvent::Said(ToHost::Listening(port)), Lifecycle::Starting) => {
                process.lifecycle = Lifecycle::Listening { port };
                self.moved_slots.remove(&process.slot);
                self.changed = true;
            }
            (
                NodeEvent::Said(ToHost::Ended(Ending::Halted(Halt::Failed(cause)))),
                Lifecycle::Starting,
            ) => self.handle_failed_start(serial, cause)?,
            (
                NodeEvent::Said(ToHost::Ask { request_id, path, request }),
                Lifecycle::Working { .. },
            ) => {
                if let Some(outbox) = process.outbox.clone() {
                    self.write_coalescer.handle(path, request, Requester { request_id, outbox });
                }
            }
            (NodeEvent::Said(ToHost::Terminated), _) => return Ok(Some(ToHost::Terminated)),
            (NodeEvent::Said(ToHost::MayLeave), _) => process.may_leave = true,
            (NodeEvent::Said(_), Lifecycle::Retired) => {}
            (NodeEvent::Said(ToHost::Tried(took)), Lifecycle::OnTrial { .. }) => {
                self.handle_tried(serial, took)
            }
            (NodeEvent::Said(_), Lifecycle::OnTrial { .. }) => {}
            (NodeEvent::Said(ToHost::CallStarted(attempt)), _) => {
                if std::mem::replace(&mut self.milestone, attempt.milestone) != attempt.milestone {
                    self.first_kill = None;
                }
                self.history.handle_start(serial, attempt);
            }
            (NodeEvent::Said(ToHost::CallEnded { serial: call, has_mapped }), _) => {
                if self.history.handle_end(serial, call, has_mapped) {
                    self.pass_on(Vec::new(), true);
                }
            }
            (NodeEvent::Said(ToHost::Failed(failure)), _) => {
                self.history.handle_failure(failure.clone(), self.now);
                return Ok(Some(ToHost::Failed(failure)));
            }
            (NodeEvent::Said(ToHost::Remember(failure)), _) => {
                self.history.handle_copy(failure, self.now)
            }
            (NodeEvent::Said(ToHost::CannotWork(cause)), Lifecycle::Working { .. }) => {
                return Ok(Some(ToHost::CannotWork(self.inability.insert(cause).clone())));
            }
            (NodeEvent::Said(ToHost::Stuck), _) => self.kill(serial, Lifecycle::Retired),
            (NodeEvent::Said(message), Lifecycle::Working { .. }) => return Ok(Some(message)),
            (NodeEvent::Said(_), _) => {}
            (NodeEvent::Closed, _) => {
                process.is_closed = true;
                self.replace_if_gone(serial)?;
            }
            (NodeEvent::Exited(how), _) => {
                process.exit = Some(how);
                self.replace_if_gone(serial)?;
            }
        }
        Ok(None)
    }

    /// A first node that cannot start shows a mistake. A replacement may have lost its port to
    /// someone else, so it gets a second try, on any port.
    fn handle_failed_start(&mut self, serial: u32, cause: String) -> Result<()> {
        if serial < self.first_replacement || !self.moved_slots.insert(self.processes[&serial].slot)
        {
            bail!(cause);
        }
        self.console.say(format!("{cause}; trying once more, on any port"));
        self.kill(serial, Lifecycle::Retired);
        Ok(())
    }

    /// Kills the nodes that have hung. To be called every [`alive_period`].
    pub fn watch(&mut self) {
        let was_replacing = self.is_replacing();
        self.now += alive_period(self.suspect_after);
        self.changed |= was_replacing != self.is_replacing();
        // A trial may take as long as a task does, so the limit grows with the age of this host.
        if self.trial.as_ref().is_some_and(|it| self.now > it.since + FORGIVEN.max(it.since)) {
            self.end_trial(None);
        }
        let mut hung = Vec::new();
        for (&serial, process) in &mut self.processes {
            if let Some(pid) = process.pid.filter(|_| process.is_alive())
                && process.watchdog.has_hung(self.now, || process::vitals(pid))
            {
                hung.push(serial);
            }
        }
        for serial in hung {
            self.handle_silence(serial);
        }
    }

    /// Replaces a node that has hung. If it has been stopped, nothing tells by whom, and a call that
    /// stops its node would stop the next one too. So where that may be, it is first told to go on.
    fn handle_silence(&mut self, serial: u32) {
        let Some(process) = self.processes.get_mut(&serial) else { return };
        let may_recur = self.history.runs_a_watched_task(serial) || process.crashes >= MAX_RESTARTS;
        if may_recur && process.watchdog.give_another_chance(self.now) {
            let (slot, host) = (process.slot, &self.node_config.host_name);
            self.console.say(format!("node {slot} on {host} fell silent; sending it SIGCONT"));
            self.supervisor.ask(ProcessCommand::Wake { serial });
        } else {
            self.kill(serial, Lifecycle::Silent);
        }
    }

    /// Whether some nodes work, and the job can do without all of them.
    pub fn may_leave(&self) -> bool {
        let mut working = self.processes.values().filter(|process| process.is_working()).peekable();
        working.peek().is_some() && working.all(|process| process.may_leave)
    }

    pub fn has_changed(&self) -> bool {
        self.changed
    }

    /// The nodes that listen and whether more are worth waiting for, if that has changed. Those on
    /// trial count, or a trial that hangs would keep this host from taking over a job with no members left.
    pub fn take_change(&mut self, is_member: bool) -> Option<(Vec<Node>, bool)> {
        if !std::mem::take(&mut self.changed) {
            return None;
        }
        let node = |(&serial, process): (_, &Process)| Some(Node { serial, port: process.port()? });
        let nodes: Vec<_> = self.processes.iter().filter_map(node).collect();
        let settling = nodes.len() < self.processes.len() && (!is_member || self.is_replacing());
        Some((nodes, settling))
    }

    /// Tells those of `members` that are still alive of their new epoch.
    pub fn enter(&mut self, members: &[Node], hosts: usize, status: HostStatus, epoch: &ToNode) {
        if let ToNode::Epoch { opening, .. } = epoch {
            (self.view_id, self.status) = (opening.view.id(), None);
        }
        // A trial's nodes hold what may be an earlier launch's plan, so they must never work as
        // members. Their replacements join in the next epoch.
        self.end_trial(None);
        if hosts == 1 {
            self.history.handle_solitude();
        }
        // Send past failures before the epoch, so that they go in the epoch's first report.
        let failures = self.history.replay(self.now);
        let is_alive =
            |node: &&Node| self.processes.get(&node.serial).is_some_and(Process::is_alive);
        if let Some(first) = members.iter().find(is_alive).filter(|_| !failures.is_empty()) {
            let history = ToNode::History { view_id: self.view_id, failures, has_recovered: false };
            self.processes[&first.serial].send(&pipe::encode(&history));
        }
        self.write_coalescer.enter(hosts, members.len());
        for member in members {
            let process = self.processes.get_mut(&member.serial);
            if let Some(process) = process.filter(|process| process.is_alive()) {
                process.lifecycle = Lifecycle::Working { port: member.port };
            }
        }
        // So does the status: the leader may begin the output as soon as it has that report.
        self.tell_status(status);
        let frame = pipe::encode(epoch);
        let processes = members.iter().filter_map(|member| self.processes.get(&member.serial));
        processes.filter(|process| process.is_alive()).for_each(|process| process.send(&frame));
        self.changed = true;
    }

    /// Replaces every node that may have been in a view.
    pub fn retire(&mut self) {
        (self.changed, self.inability) = (true, None);
        for serial in self.serials(|process| process.port().is_some() && !process.is_on_trial()) {
            self.kill(serial, Lifecycle::Retired);
        }
    }

    /// Forgets the failures that this host was excluded for. One that was merely left out keeps them:
    /// it may have been left out because a crashed node was slow to exit.
    pub fn forget_failures(&mut self) {
        self.history = AttemptHistory::default();
    }

    /// Has the idle nodes run a trial, or one of them if it is not timed. The outcome is an
    /// [`Event::Tried`].
    pub fn start_trial(
        &mut self,
        id: TrialId,
        tasks: Range<u64>,
        is_timed: bool,
        loaded: Option<&Loaded>,
    ) {
        self.trial = Some(Trial { id, since: self.now, slowest: Duration::ZERO });
        let idle = self.processes.values_mut().filter_map(|process| match process.lifecycle {
            Lifecycle::Listening { port } => Some((process, port)),
            _ => None,
        });
        let mut idle = idle.peekable();
        let Some(loaded) = loaded.filter(|_| idle.peek().is_some()) else {
            return self.end_trial(None);
        };
        for (process, port) in idle.take(if is_timed { usize::MAX } else { 1 }) {
            process.send(&pipe::encode(&ToNode::Loaded(loaded.clone())));
            process.send(&pipe::encode(&ToNode::Trial { tasks: tasks.clone(), is_timed }));
            process.lifecycle = Lifecycle::OnTrial { port };
        }
    }

    fn handle_tried(&mut self, serial: u32, took: Option<Duration>) {
        self.kill(serial, Lifecycle::Retired);
        let Some((trial, took)) = self.trial.as_mut().zip(took) else {
            return self.end_trial(None);
        };
        trial.slowest = trial.slowest.max(took);
        let slowest = trial.slowest;
        if self.serials(Process::is_on_trial).is_empty() {
            self.end_trial(Some(slowest));
        }
    }

    fn end_trial(&mut self, took: Option<Duration>) {
        for serial in self.serials(Process::is_on_trial) {
            self.kill(serial, Lifecycle::Retired);
        }
        if let Some(Trial { id, .. }) = self.trial.take() {
            let _ = self.events.send(Event::Tried(id, took));
        }
    }

    /// Tells each working node, once, that the shared files are loaded. Only the first gets the tally.
    pub fn share(&mut self, loaded: &mut Loaded) {
        for process in self.processes.values_mut().filter(|process| process.is_working()) {
            if !std::mem::replace(&mut process.has_files, true) {
                process.send(&pipe::encode(&ToNode::Loaded(loaded.clone())));
                loaded.tally = Default::default();
            }
        }
    }

    /// Why one of the working nodes cannot work, if one cannot.
    pub fn inability(&self) -> Option<String> {
        self.inability.clone()
    }

    /// Passes the host's status on, if it has changed.
    pub fn tell_status(&mut self, status: HostStatus) {
        if self.status.replace(status.clone()).as_ref() != Some(&status) {
            self.tell_first(&ToNode::Status(status));
        }
    }

    pub fn tell_all(&self, message: &ToNode) {
        let frame = pipe::encode(message);
        let working = self.processes.values().filter(|process| process.is_working());
        working.for_each(|process| process.send(&frame));
    }

    fn fill(&mut self, slot: u32, crashes: u32) {
        let serial = self.next_serial;
        self.next_serial += 1;
        let process = Process {
            slot,
            crashes,
            born: self.now,
            watchdog: Watchdog::new(self.now, self.suspect_after),
            pid: None,
            outbox: None,
            lifecycle: Lifecycle::Starting,
            has_files: false,
            may_leave: false,
            is_closed: false,
            exit: None,
        };
        self.processes.insert(serial, process);
        self.supervisor.ask(ProcessCommand::Start { serial });
    }

    /// Kills a node. Its replacement starts once it has exited, and so has freed its port and
    /// memory.
    fn kill(&mut self, serial: u32, why: Lifecycle) {
        if let Some(process) = self.processes.get_mut(&serial).filter(|process| process.is_alive())
        {
            process.lifecycle = why;
            (self.last_loss, self.changed) = (self.now, true);
            self.supervisor.ask(ProcessCommand::Kill { serial });
        }
    }

    /// Passes this host's failures, or its recovery from them, to a node that will report them to
    /// the leader.
    fn pass_on(&self, failures: Vec<Failure>, has_recovered: bool) {
        self.tell_first(&ToNode::History { view_id: self.view_id, failures, has_recovered });
    }

    fn tell_first(&self, message: &ToNode) {
        if let Some(first) = self.processes.values().find(|process| process.is_working()) {
            first.send(&pipe::encode(message));
        }
    }

    /// Replaces a node once it has exited and all its messages have been read. The last of them say
    /// which calls it was running.
    fn replace_if_gone(&mut self, serial: u32) -> Result<()> {
        if self.processes.get(&serial).is_some_and(Process::is_on_trial) {
            self.end_trial(None);
        }
        self.kill(serial, Lifecycle::Crashed);
        let is_gone = |_: &u32, process: &mut Process| process.is_closed && process.exit.is_some();
        let Some((_, dead)) = self.processes.extract_if(serial..=serial, is_gone).next() else {
            return Ok(());
        };
        self.changed = true;
        let how = match dead.lifecycle {
            Lifecycle::Silent => "fell silent",
            _ => &dead.exit.map(|exit| exit.to_string()).unwrap_or_default(),
        };
        let is_killed =
            dead.lifecycle == Lifecycle::Crashed && dead.exit == Some(process::Exit::KILLED);
        let has_lived_long = self.now >= dead.born + FORGIVEN;
        self.first_kill.take_if(|_| has_lived_long);
        let is_excused =
            is_killed && self.now <= *self.first_kill.get_or_insert(self.now) + FORGIVEN;
        let earlier = if has_lived_long { 0 } else { dead.crashes };
        let crashes = earlier + u32::from(!is_excused);
        let exit = match dead.lifecycle {
            Lifecycle::Retired => Exit::Retired,
            // A call may wedge its node, but a silence is far likelier to come from outside. So it
            // counts against the calls only once the slot has no restarts left.
            Lifecycle::Silent if crashes <= MAX_RESTARTS => Exit::Paused,
            _ if is_killed => Exit::Killed(how),
            _ => Exit::Crashed(how),
        };
        let (id, place) = (
            NodeId { serial, ..self.node_config.id },
            (self.view_id, &*self.node_config.host_name),
        );
        let failures = self.history.handle_exit(id, exit, place, self.now);
        let calls = failures.iter().filter(|it| it.is_crash() && it.attempt.work.is_call());
        let calls: Vec<_> = calls.map(|it| it.attempt.work.to_string()).collect();
        if !failures.is_empty() {
            self.pass_on(failures, false);
        }
        // A crash during a call into the job does not count against this slot. The leader counts
        // those, and ends the job if there are too many.
        if !calls.is_empty() {
            let (slot, host) = (dead.slot, &self.node_config.host_name);
            self.console.say(format!(
                "node {slot} on {host} {how} while it ran {}; starting it again",
                calls.join(", ")
            ));
            self.fill(dead.slot, dead.crashes);
            return Ok(());
        }
        if dead.lifecycle == Lifecycle::Retired {
            self.fill(dead.slot, dead.crashes);
            return Ok(());
        }
        let what = format!("node {} on {} {how}", dead.slot, self.node_config.host_name);
        if crashes <= MAX_RESTARTS {
            self.console.say(format!("{what}; starting it again"));
            self.fill(dead.slot, crashes);
        } else if self.processes.is_empty() {
            bail!("{what}, and this host has given up: each of its nodes failed {crashes} times");
        } else {
            self.console.warn(format!("{what}, for the {crashes}th time; going on without it"));
        }
        Ok(())
    }

    /// Whether a lost node's replacement is still worth waiting for. If it misses the next epoch, it
    /// costs one more.
    fn is_replacing(&self) -> bool {
        self.now < self.last_loss + OVERDUE
    }

    fn serials(&self, wanted: impl Fn(&Process) -> bool) -> Vec<u32> {
        self.processes.iter().filter(|(_, process)| wanted(process)).map(|(&at, _)| at).collect()
    }
}

impl Process {
    fn port(&self) -> Option<u16> {
        match self.lifecycle {
            Lifecycle::Listening { port }
            | Lifecycle::Working { port }
            | Lifecycle::OnTrial { port } => Some(port),
            _ => None,
        }
    }

    fn is_alive(&self) -> bool {
        self.lifecycle == Lifecycle::Starting || self.port().is_some()
    }

    fn is_on_trial(&self) -> bool {
        matches!(self.lifecycle, Lifecycle::OnTrial { .. })
    }

    fn is_working(&self) -> bool {
        matches!(self.lifecycle, Lifecycle::Working { .. })
    }

    fn send(&self, frame: &Frame) {
        if let Some(outbox) = &self.outbox {
            let _ = outbox.send(Frame::clone(frame));
        }
    }
}

/// Without a `slot`, the kernel chooses the port.
fn node_config(common: &NodeConfig, serial: u32, slot: Option<u32>) -> NodeConfig {
    let port = match (common.address.port(), slot) {
        (host_port @ 1.., Some(slot)) => host_port + 1 + slot as u16,
        _ => 0,
    };
    NodeConfig {
        id: NodeId { host: common.id.host, serial },
        address: SocketAddr::new(common.address.ip(), port),
        ..common.clone()
    }
}

async fn converse(
    serial: u32,
    (reader, mut writer): (ReadHalf, ChannelWriter),
    mut frames: UnboundedReceiver<Frame>,
    events: Events,
) {
    let listen = async {
        let mut reader = BufReader::with_capacity(512, reader);
        while let Ok(message) = pipe::read(&mut reader).await {
            let _ = events.send(Event::Node(serial, NodeEvent::Said(message)));
        }
    };
    let tell = async {
        while let Some(frame) = frames.recv().await {
            // Ignore errors. The reading side will notice, after it has read the node's last
            // messages.
            let _ = writer.write_all(&frame).await;
        }
    };
    tokio::select! {
        () = listen => {}
        () = tell => {}
    }
    let _ = events.send(Event::Node(serial, NodeEvent::Closed));
}
