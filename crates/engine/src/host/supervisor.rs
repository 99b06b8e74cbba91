//! The thread that starts, kills and reaps processes.
//!
//! Starting one can block on storage. And with one owner for all process ids, none is ever
//! signalled after it has been reaped.

use std::{
    collections::{HashMap, HashSet},
    env, io,
    os::{
        fd::OwnedFd,
        unix::{net::UnixStream, process::CommandExt},
    },
    process::{Command, Stdio},
    sync::{Arc, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use rustix::process::{Pid, Signal, WaitOptions, WaitStatus, getpid, kill_process, wait, waitpid};
use tokio::sync::oneshot;

use super::{
    child::NODE_VARIABLE,
    event_loop::{Event, Events},
    nodes::NodeEvent,
};
use crate::{os::process, panics};

/// How long to wait for killed processes. One that hangs in a file call may take longer.
const LAST_WAIT: Duration = Duration::from_secs(5);

/// Held while the job's own code runs in the host, since it may start and await commands.
pub(super) type ReapLock = Arc<Mutex<()>>;

#[derive(Clone)]
pub(super) struct Supervisor(mpsc::Sender<ProcessCommand>);

pub(super) enum ProcessCommand {
    Start {
        serial: u32,
    },
    Kill {
        serial: u32,
    },
    /// Some child has exited.
    Reap,
    KillAll {
        done: oneshot::Sender<()>,
    },
}

struct Children {
    nodes: HashMap<u32, Child>,
    /// Children that are not ours, such as the `tee` of a shell's `2> >(tee log)`.
    inherited: HashSet<u32>,
    reap_lock: ReapLock,
    events: Events,
}

struct Child {
    pid: Pid,
    /// Its [`NODE_VARIABLE`], which its commands inherit.
    mark: String,
}

impl Supervisor {
    pub fn start(events: Events, reap_lock: ReapLock) -> io::Result<Self> {
        // The commands of a node that dies become our children, instead of running on unseen.
        rustix::process::set_child_subreaper(Some(getpid()))?;
        let (commands, queue) = mpsc::channel();
        let inherited = process::children();
        let children = Children { nodes: HashMap::new(), inherited, reap_lock, events };
        panics::spawn("supervisor", move || children.serve(&queue))?;
        Ok(Self(commands))
    }

    pub fn ask(&self, command: ProcessCommand) {
        let _ = self.0.send(command);
    }

    pub async fn kill_all(&self) {
        let (done, all_dead) = oneshot::channel();
        self.ask(ProcessCommand::KillAll { done });
        let _ = tokio::time::timeout(2 * LAST_WAIT, all_dead).await;
    }
}

impl Children {
    fn serve(mut self, queue: &mpsc::Receiver<ProcessCommand>) {
        while let Ok(first) = queue.recv() {
            for command in std::iter::once(first).chain(queue.try_iter()) {
                match command {
                    ProcessCommand::Start { serial } => self.start(serial),
                    ProcessCommand::Kill { serial } => {
                        self.nodes.get(&serial).into_iter().for_each(kill)
                    }
                    ProcessCommand::Reap => {}
                    ProcessCommand::KillAll { done } => {
                        self.kill_all();
                        let _ = done.send(());
                        return;
                    }
                }
            }
            self.reap();
        }
    }

    fn start(&mut self, serial: u32) {
        let _ = self.events.send(match spawn().context("cannot start a node process") {
            Ok((child, channel)) => {
                let pid = child.id();
                self.nodes.insert(serial, child);
                Event::Node(serial, NodeEvent::Started { pid, channel })
            }
            Err(error) => Event::Fatal(error),
        });
    }

    fn reap(&mut self) {
        let reap_lock = self.reap_lock.try_lock();
        let mut exits = Vec::new();
        if reap_lock.is_ok() {
            exits.extend(std::iter::from_fn(|| wait(WaitOptions::NOHANG).ok()?));
        } else {
            let exit = |node: &Child| waitpid(Some(node.pid), WaitOptions::NOHANG).ok()?;
            exits.extend(self.nodes.values().filter_map(exit));
        }
        let exits: HashMap<_, _> = exits.into_iter().collect();
        let mut marks = HashSet::new();
        for (serial, node) in self.nodes.extract_if(|_, node| exits.contains_key(&node.pid)) {
            let exited = NodeEvent::Exited(describe(exits[&node.pid]));
            let _ = self.events.send(Event::Node(serial, exited));
            marks.insert(node.mark);
        }
        if !marks.is_empty() {
            self.kill_orphans(&marks);
        }
    }

    /// Kills what dead nodes have left, and no more. A living node may still be reading from a
    /// command's background child, and would take its death for the end of the output.
    fn kill_orphans(&self, marks: &HashSet<String>) {
        let nodes = self.nodes.values().map(Child::id).collect();
        for &orphan in process::children().difference(&nodes) {
            if process::variable(orphan, NODE_VARIABLE).is_some_and(|mark| marks.contains(&mark)) {
                process::kill_tree(orphan);
            }
        }
    }

    fn kill_all(&mut self) {
        self.nodes.values().for_each(kill);
        let deadline = Instant::now() + LAST_WAIT;
        while Instant::now() < deadline {
            while let Ok(Some((dead, _))) = wait(WaitOptions::NOHANG) {
                self.nodes.retain(|_, node| node.pid != dead);
            }
            if self.nodes.is_empty() && !process::kill_children_but(&self.inherited) {
                return;
            }
            thread::sleep(Duration::from_millis(1));
        }
        process::kill_children_but(&self.inherited);
    }
}

impl Child {
    fn id(&self) -> u32 {
        self.pid.as_raw_pid() as u32
    }
}

/// The same program with the same arguments, even if its file has been replaced since.
fn spawn() -> io::Result<(Child, UnixStream)> {
    let (ours, theirs) = UnixStream::pair()?;
    ours.set_nonblocking(true)?;
    let mark = rustix::fs::fstat(&theirs)?.st_ino.to_string();
    let mut arguments = env::args_os();
    let child = Command::new("/proc/self/exe")
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments)
        .env(NODE_VARIABLE, &mark)
        .stdin(Stdio::from(OwnedFd::from(theirs)))
        .spawn()?;
    Ok((Child { pid: Pid::from_child(&child), mark }, ours))
}

fn kill(node: &Child) {
    let _ = kill_process(node.pid, Signal::KILL);
}

fn describe(status: WaitStatus) -> String {
    match (status.terminating_signal(), status.exit_status()) {
        (Some(signal), _) => format!("was killed by signal {signal}"),
        (None, code) => format!("exited with status {}", code.unwrap_or_default()),
    }
}
