//! The host's file calls. Each kind has a thread, which may hang without harm to the others.

use std::{io, sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use logstep_collective::{
    membership::{LogStatus, Reply},
    view::{Epoch, Exclusion, HostId, Trial, View},
};
use logstep_io::{
    fs,
    sync::{Mutex, mpsc},
    time::Instant,
};
use logstep_launcher::Placement;
use logstep_net::Secret;
use logstep_protocol::message::record::{EpochRecord, ExcludedHost, Halt, Launch};
use logstep_store::{
    anchor::Anchor,
    log::{LogError, Protocol},
    storage::{Folder, block_on, knock, refresh},
};
use logstep_timing::{FAREWELL, OVERDUE};
use tokio::sync::oneshot;

use super::{
    Workload, builds,
    console::Console,
    epoch_log::{EpochLog, LoggedEpoch, Next},
    event::{Event, Events},
    failure,
    messages::Ending,
    secret,
    supervisor::ReapLock,
};
use crate::{
    date::unix_ms,
    launch::overwrite::{Unconfirmed, Voters},
    panics,
    state::{
        files::{is_listed, wrong_mount_in},
        heartbeat::Heartbeat,
        waiting::Waiting,
    },
};

pub(super) enum LogRequest {
    Learn(LoggedEpoch),
    Look,
    Propose(View),
    Halt { epoch: Epoch, halt: Halt, done: oneshot::Sender<()> },
}

pub(super) struct StorageThreads {
    log_requests: mpsc::Sender<LogRequest>,
    probes: mpsc::Sender<()>,
    signs: mpsc::SyncSender<Sign>,
    planning_since: Arc<Mutex<Option<Instant>>>,
}

/// A sign of life, for the state folder.
pub(super) enum Sign {
    Heartbeat(Heartbeat),
    Waiting(Waiting),
}

/// The log as one host uses it. Every call blocks.
pub(super) struct LogClient {
    workload: Arc<dyn Workload>,
    /// The state folder, as this host first found it.
    pub anchor: Anchor,
    me: HostId,
    epoch_log: EpochLog<Folder>,
    reap_lock: ReapLock,
    placement: Option<Placement>,
    /// The state folder's secret, once this host has read it.
    pub secret: Option<Secret>,
    planning_since: Arc<Mutex<Option<Instant>>>,
    /// The launch that `--overwrite` applies to: the latest when this host started. Any later one is
    /// of a newer command, which a host that was paused must not undo.
    overwritable: Option<u64>,
}

impl StorageThreads {
    pub fn start(mut log_client: LogClient, events: Events, console: Console) -> io::Result<Self> {
        let (log_requests, request_queue) = mpsc::channel();
        let (probes, probe_queue) = mpsc::channel();
        let (signs, sign_queue) = mpsc::sync_channel(1);

        let (workload, replies) = (Arc::clone(&log_client.workload), events.clone());
        serve("probe", probe_queue, move |()| {
            let asked = Instant::now();
            let answered = knock(workload.state()).is_ok();
            if !answered || asked.elapsed() > FAREWELL {
                tracing::info!(answered, took = ?asked.elapsed(), "storage is slow");
            }
            let _ = replies.send(Event::Reply(Reply::Probed { answered }));
        })?;
        let workload = Arc::clone(&log_client.workload);
        let mut led = None;
        serve("heartbeat", sign_queue, move |sign| {
            let written = match &sign {
                Sign::Heartbeat(heartbeat)
                    if led.replace(heartbeat.epoch) != Some(heartbeat.epoch) =>
                {
                    heartbeat.start(workload.state())
                }
                Sign::Heartbeat(heartbeat) => heartbeat.write(workload.state()),
                Sign::Waiting(waiting) => waiting.write(workload.state()),
            };
            if let Err(error) = written {
                tracing::debug!(%error, "cannot write a sign of life");
            }
        })?;
        let planning_since = Arc::clone(&log_client.planning_since);
        serve("log", request_queue, move |request| {
            let _ = events.send(match log_client.run(request) {
                Ok(None) => return,
                Ok(Some(reply)) => Event::Reply(reply),
                Err(error) if may_pass(&error) => {
                    console.warn(format!("{error:#}; trying again"));
                    Event::Reply(Reply::Looked(None))
                }
                Err(error) => Event::Fatal(error),
            });
        })?;
        Ok(Self { log_requests, probes, signs, planning_since })
    }

    pub fn ask(&self, request: LogRequest) {
        let _ = self.log_requests.send(request);
    }

    /// How long the planning that is under way has taken. The log's calls before and after do not count.
    pub fn planning_time(&self) -> Duration {
        self.planning_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn probe(&self) {
        let _ = self.probes.send(());
    }

    /// Skips the sign if storage is behind.
    pub fn show(&self, sign: Sign) {
        let _ = self.signs.try_send(sign);
    }
}

impl LogClient {
    pub fn new(workload: Arc<dyn Workload>, me: HostId, reap_lock: ReapLock) -> Self {
        let anchor = Anchor::new(workload.state());
        let folder = Folder::anchored(anchor.clone(), workload.state().join("log"));
        let log = Protocol::new(folder, &me.to_string(), 0);
        let epoch_log = EpochLog::new(log);
        Self {
            workload,
            anchor,
            me,
            epoch_log,
            reap_lock,
            placement: None,
            secret: None,
            planning_since: Arc::default(),
            overwritable: None,
        }
    }

    /// Stores the hosts' names, so that the epoch records that this host writes can name the
    /// missing hosts.
    pub fn learn_names(&mut self, placement: &Placement) {
        self.placement = Some(placement.clone());
    }

    /// The look with which a host starts. With `--overwrite`, a finished job that would be refused
    /// counts as stopped. Planning then finds the cause again, and decides what to do about it.
    pub fn first_look(&mut self) -> Result<LogStatus<LoggedEpoch, Ending>> {
        let heartbeat = self.catch_up()?;
        let latest = self.epoch_log.opened().map(|opened| opened.opening.launch.id);
        self.overwritable = latest.filter(|_| self.workload.options().overwrite);
        match self.log_status(heartbeat.as_ref()) {
            Err(error) if self.may_overwrite() && !may_pass(&error) => {
                self.epoch_log.outdate_seal();
                Ok(self.epoch_log.log_status(heartbeat.as_ref()))
            }
            status => status,
        }
    }

    fn catch_up(&mut self) -> Result<Option<Heartbeat>> {
        self.anchor.settle();
        let heartbeat = self.heartbeat()?;
        block_on(self.epoch_log.look(heartbeat.as_ref()))?;
        Ok(heartbeat)
    }

    fn may_overwrite(&self) -> bool {
        self.epoch_log.opened().is_some_and(|it| Some(it.opening.launch.id) == self.overwritable)
    }

    fn look(&mut self) -> Result<LogStatus<LoggedEpoch, Ending>> {
        let heartbeat = self.catch_up()?;
        let leader = self.epoch_log.opened().and_then(|opened| opened.as_ref().hosts.first());
        if leader.is_some_and(|leader| leader.id == self.me) {
            // This host has the leader. Ignore the log's ending, since the leader reports it once
            // the output is in place.
            return Ok(LogStatus { ending: None, ..self.epoch_log.log_status(heartbeat.as_ref()) });
        }
        self.log_status(heartbeat.as_ref())
    }

    fn run(&mut self, request: LogRequest) -> Result<Option<Reply<LoggedEpoch, Ending>>> {
        match request {
            LogRequest::Learn(opened) => self.epoch_log.learn(opened),
            LogRequest::Look => return Ok(Some(Reply::Looked(Some(self.look()?)))),
            LogRequest::Propose(view) => return self.propose(view).map(Some),
            LogRequest::Halt { epoch, halt, done } => {
                block_on(self.epoch_log.halt(epoch, halt))?;
                let _ = done.send(());
            }
        }
        Ok(None)
    }

    fn propose(&mut self, mut view: View) -> Result<Reply<LoggedEpoch, Ending>> {
        let heartbeat = self.heartbeat()?;
        let next = block_on(self.epoch_log.consider(&view, heartbeat.as_ref()))?;
        if let Next::Launch = next {
            let last =
                self.epoch_log.opened().map(|it| builds::named_in(&it.opening.launch.settings));
            if builds::is_outvoted(self.workload.build(), &view, last) {
                let refusal = anyhow!(
                    "the first hosts run another build of logstep than most: compare `logstep --version`"
                );
                return Ok(Reply::CannotLaunch(
                    failure(&refusal),
                    Some(builds::OTHER_BUILD.into()),
                ));
            }
            builds::exclude_others(self.workload.build(), &mut view);
        }
        let began = Instant::now();
        let launch = match &next {
            Next::Yield => None,
            Next::Continue(launch) => Some(launch.clone()),
            Next::Launch => match self.prepare(&view) {
                Ok(launch) => Some(launch),
                Err(refusal) => {
                    // Another launch may have finished the job meanwhile, and made its output.
                    let heartbeat = self.heartbeat()?;
                    match block_on(self.epoch_log.consider(&view, heartbeat.as_ref()))? {
                        Next::Yield => None,
                        _ if self.is_log_hidden() => None,
                        _ if refusal.is::<Unconfirmed>() => {
                            return Ok(Reply::CannotLaunch(failure(&refusal), None));
                        }
                        _ if view.hosts.len() > 1 && refusal.root_cause().is::<io::Error>() => {
                            return Ok(Reply::CannotLaunch(failure(&refusal), bad_mount(&refusal)));
                        }
                        _ => return Ok(Reply::Refused(failure(&refusal))),
                    }
                }
            },
        };
        // A host that this one has overtaken in planning is slow only if planning is quick here.
        if matches!(next, Next::Launch) && began.elapsed() > OVERDUE / 2 {
            view.excluded.retain(|exclusion| !matches!(exclusion.trial, Trial::Send { .. }));
        }
        let missing = self.placement.as_ref().map(|it| it.missing_from(&view)).unwrap_or_default();
        let named = |exclusion: &Exclusion| {
            let host = self.placement.as_ref()?.name_of(exclusion.address);
            Some(ExcludedHost { host, reason: exclusion.reason.clone() })
        };
        let excluded = view.excluded.iter().filter_map(named).collect();
        if let Some(launch) = launch {
            let opening = EpochRecord { view, launch, missing, excluded, unix_ms: unix_ms() };
            block_on(self.epoch_log.open(opening, &next))?;
        }
        Ok(Reply::Looked(Some(self.log_status(heartbeat.as_ref())?)))
    }

    /// Plans a launch. If the first launch of a job has failed on hosts that this one could not hear,
    /// they have removed the unused state folder. Then this host makes it again.
    fn prepare(&self, view: &View) -> Result<Launch> {
        if let Some(secret) = self.secret.filter(|_| self.epoch_log.opened().is_none()) {
            secret::restore(&self.anchor, secret)?;
        }
        let voters = self.placement.as_ref().filter(|_| self.may_overwrite()).map(|placement| {
            let present = view.hosts.iter().map(|host| host.id).collect();
            Voters { me: self.me, present, roster: placement.roster.len() }
        });
        *self.planning_since.lock() = Some(Instant::now());
        let launch = self.call(|workload| workload.prepare(&self.anchor, voters.as_ref()));
        *self.planning_since.lock() = None;
        launch
    }

    /// Whether this machine still takes the log for absent, though another has begun it.
    pub fn is_log_hidden(&self) -> bool {
        let log = self.workload.state().join("log");
        self.epoch_log.opened().is_none()
            && is_listed(&log)
            && (!fs::exists(&log) || is_listed(&self.epoch_log.first_path()))
    }

    /// Runs the job's own code.
    fn call<T>(&self, call: impl FnOnce(&dyn Workload) -> T) -> T {
        let _reap_lock = self.reap_lock.lock();
        call(&*self.workload)
    }

    fn log_status(
        &mut self,
        heartbeat: Option<&Heartbeat>,
    ) -> Result<LogStatus<LoggedEpoch, Ending>> {
        if let Some(opened) = self.epoch_log.opened().filter(|_| !self.may_overwrite()) {
            match self.workload.options().overwrite {
                // A newer command has launched. Even if that dies with nothing saved, this host must
                // not go on to replace the output.
                true => self.workload.check_settings(&opened.opening.launch)?,
                false => self.workload.check_can_resume(&opened.opening.launch)?,
            }
        }
        if let Some(sealed) = self.epoch_log.sealed()
            && let Some(opened) = self.epoch_log.opened()
            && !self.call(|workload| workload.finish(&opened.opening.launch, sealed)).or_else(
                |error| {
                    // If the state folder is no longer the shared one, that is the cause.
                    self.anchor.find(self.anchor.home())?;
                    Err(error)
                },
            )?
        {
            self.epoch_log.void_seal();
        }
        Ok(self.epoch_log.log_status(heartbeat))
    }

    /// Reads the heartbeat. A failed read is an error and not `None`, which could be taken for a
    /// dead job.
    fn heartbeat(&self) -> Result<Option<Heartbeat>, LogError> {
        let state = self.workload.state();
        // The log is read next, so refresh the cache of its folder. A stale view could show an old
        // launch's ending as the latest record.
        refresh(&state.join("log"));
        Heartbeat::read(state).map_err(|cause| LogError::Io { path: Heartbeat::path(state), cause })
    }
}

/// What to hold against a host that cannot plan the job, should another be able to. An error that
/// may pass, such as a full disk, says nothing about the host.
fn bad_mount(error: &anyhow::Error) -> Option<String> {
    use io::ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem};
    let kind = error.root_cause().downcast_ref::<io::Error>()?.kind();
    (matches!(kind, NotFound | PermissionDenied | ReadOnlyFilesystem)
        || wrong_mount_in(error).is_some())
    .then(|| format!("it cannot plan the job, and another host can: {error:#}"))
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
