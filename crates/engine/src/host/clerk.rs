//! The host's file calls. Each kind has a thread, which may hang without harm to the others.

use std::{
    io,
    sync::{Arc, PoisonError, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use logstep_collective::{
    membership::{Reply, Sighting},
    view::{Epoch, Exclusion, HostId, View},
};
use logstep_store::{
    log::{LogError, Protocol},
    storage::{Folder, block_on, knock},
};
use tokio::sync::oneshot;

use super::{
    Work,
    console::Console,
    event_loop::{Event, Events},
    failure,
    janitor::Truce,
    registrar::{Next, Opened, Registrar},
    unix_ms,
};
use crate::{
    launcher::Placement,
    panics,
    protocol::{
        local::Ending,
        pulse::Pulse,
        record::{ExcludedHost, Halt, Opening},
        waiting::Waiting,
    },
};

/// How long an exiting host waits for storage.
pub(super) const LAST_WAIT: Duration = Duration::from_secs(2);

pub(super) enum Errand {
    Learn(Opened),
    Look,
    Propose(View),
    Halt { epoch: Epoch, halt: Halt, done: oneshot::Sender<()> },
}

pub(super) struct Clerk {
    errands: mpsc::Sender<Errand>,
    probes: mpsc::Sender<()>,
    signs: mpsc::SyncSender<Sign>,
}

/// A sign of life, for the state folder.
pub(super) enum Sign {
    Pulse(Pulse),
    Waiting(Waiting),
}

/// The log as one host uses it. Every call blocks.
pub(super) struct Registry {
    work: Arc<dyn Work>,
    me: HostId,
    registrar: Registrar<Folder>,
    truce: Truce,
    placement: Option<Placement>,
}

impl Clerk {
    pub fn start(mut registry: Registry, events: Events, console: Console) -> io::Result<Self> {
        let (errands, errand_queue) = mpsc::channel();
        let (probes, probe_queue) = mpsc::channel();
        let (signs, sign_queue) = mpsc::sync_channel(1);

        let (work, replies) = (Arc::clone(&registry.work), events.clone());
        serve("probe", probe_queue, move |()| {
            let asked = Instant::now();
            let answered = work.is_benchmark() || knock(work.state()).is_ok();
            if !answered || asked.elapsed() > LAST_WAIT {
                tracing::info!(answered, took = ?asked.elapsed(), "storage is slow");
            }
            let _ = replies.send(Event::Reply(Reply::Probed { answered }));
        })?;
        let work = Arc::clone(&registry.work);
        let mut led = None;
        serve("pulse", sign_queue, move |sign| {
            let written = match &sign {
                _ if work.is_benchmark() => return,
                Sign::Pulse(pulse) if led.replace(pulse.epoch) != Some(pulse.epoch) => {
                    pulse.start(work.state())
                }
                Sign::Pulse(pulse) => pulse.write(work.state()),
                Sign::Waiting(waiting) => waiting.write(work.state()),
            };
            if let Err(error) = written {
                tracing::debug!(%error, "cannot write a sign of life");
            }
        })?;
        serve("registry", errand_queue, move |errand| {
            let _ = events.send(match registry.run(errand) {
                Ok(None) => return,
                Ok(Some(reply)) => Event::Reply(reply),
                Err(error) if may_pass(&error) => {
                    console.warn(format!("{error:#}; trying again"));
                    Event::Reply(Reply::Looked(None))
                }
                Err(error) => Event::Fatal(error),
            });
        })?;
        Ok(Self { errands, probes, signs })
    }

    pub fn ask(&self, errand: Errand) {
        let _ = self.errands.send(errand);
    }

    pub fn probe(&self) {
        let _ = self.probes.send(());
    }

    /// Skips the sign if storage is behind.
    pub fn show(&self, sign: Sign) {
        let _ = self.signs.try_send(sign);
    }
}

impl Registry {
    pub fn new(work: Arc<dyn Work>, me: HostId, truce: Truce) -> Self {
        let log = Protocol::new(Folder::new(work.state().join("log")), &me.to_string(), 0);
        Self { work, me, registrar: Registrar::new(log), truce, placement: None }
    }

    /// So that the epochs that this host opens can name the hosts that they lack.
    pub fn learn_names(&mut self, placement: &Placement) {
        self.placement = Some(placement.clone());
    }

    pub fn look(&mut self) -> Result<Sighting<Opened, Ending>> {
        if self.work.is_benchmark() {
            return self.sighting(None);
        }
        let pulse = self.pulse()?;
        block_on(self.registrar.look(pulse.as_ref()))?;
        let leader = self.registrar.opened().and_then(|opened| opened.as_ref().hosts.first());
        if leader.is_some_and(|leader| leader.id == self.me) {
            // Our own node tells of its ending, once it has put the output in place.
            return Ok(Sighting { ending: None, ..self.registrar.sighting(pulse.as_ref()) });
        }
        self.sighting(pulse.as_ref())
    }

    fn run(&mut self, errand: Errand) -> Result<Option<Reply<Opened, Ending>>> {
        match errand {
            Errand::Learn(opened) => self.registrar.learn(opened),
            Errand::Look => return Ok(Some(Reply::Looked(Some(self.look()?)))),
            Errand::Propose(view) => return self.propose(view).map(Some),
            Errand::Halt { epoch, halt, done } => {
                block_on(self.registrar.halt(epoch, halt))?;
                let _ = done.send(());
            }
        }
        Ok(None)
    }

    fn propose(&mut self, view: View) -> Result<Reply<Opened, Ending>> {
        let (pulse, next) = if self.work.is_benchmark() {
            (None, Next::Launch)
        } else {
            let pulse = self.pulse()?;
            let next = block_on(self.registrar.consider(&view, pulse.as_ref()))?;
            (pulse, next)
        };
        let launch = match &next {
            Next::Yield => None,
            Next::Continue(launch) => Some(launch.clone()),
            Next::Launch => match self.call(|work| work.prepare()) {
                Ok(launch) => Some(launch),
                Err(refusal) => return Ok(Reply::Refused(failure(&refusal))),
            },
        };
        let missing = self.placement.as_ref().map(|it| it.missing_from(&view)).unwrap_or_default();
        let named = |exclusion: &Exclusion| {
            let host = self.placement.as_ref()?.name_of(exclusion.address);
            Some(ExcludedHost { host, reason: exclusion.reason.clone() })
        };
        let excluded = view.excluded.iter().filter_map(named).collect();
        match launch.map(|launch| Opening { view, launch, missing, excluded, unix_ms: unix_ms() }) {
            Some(opening) if self.work.is_benchmark() => {
                self.registrar.learn(Opened { opening: Arc::new(opening), position: 0 });
            }
            Some(opening) => {
                block_on(self.registrar.open(opening, &next))?;
            }
            None => {}
        }
        Ok(Reply::Looked(Some(self.sighting(pulse.as_ref())?)))
    }

    /// Runs the job's own code.
    fn call<T>(&self, call: impl FnOnce(&dyn Work) -> T) -> T {
        let _truce = self.truce.lock().unwrap_or_else(PoisonError::into_inner);
        call(&*self.work)
    }

    fn sighting(&mut self, pulse: Option<&Pulse>) -> Result<Sighting<Opened, Ending>> {
        if let Some(opened) = self.registrar.opened() {
            self.work.check_can_resume(&opened.opening.launch)?;
        }
        if let Some(sealed) = self.registrar.sealed()
            && !self.call(|work| work.finish(sealed))?
        {
            self.registrar.void_seal();
        }
        Ok(self.registrar.sighting(pulse))
    }

    /// A pulse that cannot be read must not pass for one that has stopped.
    fn pulse(&self) -> Result<Option<Pulse>, LogError> {
        let state = self.work.state();
        Pulse::read(state).map_err(|cause| LogError::Io { path: Pulse::path(state), cause })
    }
}

pub(super) fn may_pass(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(LogError::may_pass)
}

fn serve<T: Send + 'static>(
    name: &str,
    queue: mpsc::Receiver<T>,
    handle: impl FnMut(T) + Send + 'static,
) -> io::Result<()> {
    panics::spawn(name, || queue.into_iter().for_each(handle))
}

/// Runs a blocking call on a thread that nobody will wait for at exit.
pub(super) fn detached<T: Send + 'static>(
    call: impl FnOnce() -> T + Send + 'static,
) -> oneshot::Receiver<T> {
    let (result, receiver) = oneshot::channel();
    thread::spawn(|| {
        panics::enter_engine();
        drop(result.send(call()));
    });
    receiver
}
