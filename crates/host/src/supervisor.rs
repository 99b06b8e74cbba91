//! The thread that starts, kills and reaps processes.
//!
//! It is a thread because starting a process can block on storage. And since it alone holds the
//! process ids, none is ever signalled after it has been reaped.

use std::{collections::BTreeMap, io};

use anyhow::Context;
use logstep_io::{
    process::{self, Children},
    sync::mpsc,
    thread, time,
};
use logstep_timing::SILENCE;
use tokio::sync::oneshot;

use super::{
    event::{Event, Events, NodeEvent},
    reap_lock::ReapLock,
    recorder::Recorder,
};

#[derive(Clone)]
pub(super) struct Supervisor(mpsc::Sender<ProcessCommand>);

pub(super) enum ProcessCommand {
    Start {
        serial: u32,
    },
    Kill {
        serial: u32,
    },
    Wake {
        serial: u32,
    },
    /// Some child has exited.
    Reap,
    KillAll {
        done: oneshot::Sender<()>,
    },
}

struct NodeProcesses {
    children: Box<dyn Children>,
    /// The serial of each living node, by its process id.
    serials: BTreeMap<u32, u32>,
    reap_lock: ReapLock,
    events: Events,
}

impl Supervisor {
    pub fn start(events: Events, reap_lock: ReapLock, recorder: Recorder) -> io::Result<Self> {
        let (commands, queue) = mpsc::channel();
        let (mut children, serials) = (process::children()?, BTreeMap::new());
        children.overhear(Box::new(move |lines| recorder.log(None, lines)))?;
        let nodes = NodeProcesses { children, serials, reap_lock, events };
        thread::spawn("supervisor", move || nodes.serve(&queue))?;
        Ok(Self(commands))
    }

    pub fn ask(&self, command: ProcessCommand) {
        let _ = self.0.send(command);
    }

    pub async fn kill_all(&self) {
        let (done, all_dead) = oneshot::channel();
        self.ask(ProcessCommand::KillAll { done });
        let _ = time::timeout(SILENCE, all_dead).await;
    }
}

impl NodeProcesses {
    fn serve(mut self, queue: &mpsc::Receiver<ProcessCommand>) {
        while let Ok(first) = queue.recv() {
            for command in std::iter::once(first).chain(queue.try_iter()) {
                match command {
                    ProcessCommand::Start { serial } => self.start(serial),
                    ProcessCommand::Kill { serial } => self.signal(serial, |it, pid| it.kill(pid)),
                    ProcessCommand::Wake { serial } => self.signal(serial, |it, pid| it.wake(pid)),
                    ProcessCommand::Reap => {}
                    ProcessCommand::KillAll { done } => {
                        self.children.kill_all();
                        let _ = done.send(());
                        return;
                    }
                }
            }
            self.reap();
        }
    }

    fn start(&mut self, serial: u32) {
        let _ =
            self.events.send(match self.children.start().context("cannot start a node process") {
                Ok((pid, channel)) => {
                    self.serials.insert(pid, serial);
                    Event::Node(serial, NodeEvent::Started { pid, channel })
                }
                Err(error) => Event::Fatal(error),
            });
    }

    fn signal(&mut self, serial: u32, send: fn(&mut dyn Children, u32)) {
        if let Some((&pid, _)) = self.serials.iter().find(|&(_, &found)| found == serial) {
            send(&mut *self.children, pid);
        }
    }

    fn reap(&mut self) {
        let calls = self.reap_lock.0.lock();
        for (pid, exit) in self.children.reap(*calls == 0) {
            if let Some(serial) = self.serials.remove(&pid) {
                let _ = self.events.send(Event::Node(serial, NodeEvent::Exited(exit)));
            }
        }
    }
}
