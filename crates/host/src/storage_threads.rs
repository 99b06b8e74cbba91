//! The host's file calls. Each kind has a thread, which may hang without harm to the others.

use std::{
    collections::BTreeSet,
    io::{self, Write},
    net::SocketAddr,
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Error, Result, anyhow, ensure};
use logstep_collective::{
    membership::{LogStatus, Reply},
    view::{Epoch, Exclusion, HostId, Trial, Umask, View, ViewId},
};
use logstep_io::{
    fs, process,
    sync::{Mutex, mpsc},
    thread,
    time::Instant,
};
use logstep_launcher::Placement;
use logstep_net::Endpoint;
use logstep_planning::{
    self as planning, Disputed, Outset, Unchecked, Unpublished, again, agreement::Objection,
    is_needless, look::Outcome, overwrite::Unconfirmed, peers::Peer,
};
use logstep_protocol::message::record::{EpochRecord, ExcludedHost, Halt, Launch};
use logstep_state::{
    commit_log::CommitLog,
    date::unix_ms,
    errors::{
        is_trouble, may_be_an_outage, may_come_of_a_mount, outlast_at_launch, system_errors,
        wrong_mount_in,
    },
    heartbeat::{Heartbeat, HeartbeatReader},
    last_check,
    waiting::{Note, Waiting},
};
use logstep_store::{
    anchor::{Anchor, WrongMount},
    log::{Log, LogError},
    retry::Outlast,
    storage::{is_full, is_listed, knock, patiently, refresh, until_seen},
    stuck::Patience,
};
use logstep_timing::{GRACE, OUTAGE, OVERDUE};
use tokio::sync::oneshot;

use super::{
    Workload, builds,
    conduct::Trouble,
    epoch_log::{EpochLog, LoggedEpoch, Next},
    event::{Event, Events},
    failure, hidden_folder,
    messages::Ending,
    reap_lock::ReapLock,
    witness::{Planner, Witness},
};

pub(super) enum LogRequest {
    Learn(LoggedEpoch),
    Look,
    /// As a revision of this epoch, if it has the same leader.
    Propose(View, Option<Epoch>),
    Halt {
        epoch: Epoch,
        halt: Halt,
        done: oneshot::Sender<()>,
    },
    /// End this host with the fault, unless the log shows a later epoch.
    FailIfLatest {
        epoch: Epoch,
        fault: Error,
    },
}

pub(super) struct StorageThreads {
    log_requests: mpsc::Sender<LogRequest>,
    probes: mpsc::Sender<()>,
    signs: mpsc::SyncSender<Sign>,
    launches: mpsc::Sender<Option<u64>>,
    planning_since: Arc<Mutex<Option<Instant>>>,
    /// The latest view that this host has entered.
    entered: Arc<Mutex<ViewId>>,
    joined: Arc<Mutex<Option<u64>>>,
}

/// A sign of life, for the state folder.
pub(super) enum Sign {
    Heartbeat(Heartbeat),
    Waiting(Waiting),
}

/// The log as one host uses it. Every call blocks.
pub(super) struct LogClient {
    pub workload: Arc<dyn Workload>,
    /// The state folder, as this host first found it.
    pub anchor: Anchor,
    me: HostId,
    epoch_log: EpochLog,
    heartbeats: HeartbeatReader,
    patience: Patience,
    pub reap_lock: ReapLock,
    placement: Option<Placement>,
    planning_since: Arc<Mutex<Option<Instant>>>,
    /// The latest view that this host has entered.
    entered: Arc<Mutex<ViewId>>,
    /// The latest launch of which it has been a member, though it may have been dropped since.
    joined: Arc<Mutex<Option<u64>>>,
    /// The launch that `--overwrite` applies to: the latest when this host started. Any later one is
    /// of a newer command, which a host that was paused must not undo.
    overwritable: Arc<Mutex<Option<u64>>>,
    began: Instant,
    began_unix_ms: u64,
    planned: hidden_folder::Planned,
    /// Whether this host has started without its [first look](Self::first_look), and still owes it.
    pub is_blind: bool,
    /// Asks other hosts, once this one listens.
    witness: Option<Arc<Witness>>,
    /// When a seal first stood in the way of its proposal.
    met_a_seal: Option<Instant>,
}

impl StorageThreads {
    pub fn start(mut log_client: LogClient, events: Events) -> io::Result<Self> {
        let (log_requests, request_queue) = mpsc::channel();
        let (probes, probe_queue) = mpsc::channel();
        let (signs, sign_queue) = mpsc::sync_channel(1);

        let (workload, replies) = (Arc::clone(&log_client.workload), events.clone());
        // When the log's thread began the request that it is at.
        let busy_since = Arc::new(Mutex::new(None::<Instant>));
        let (since, patience) = (Arc::clone(&busy_since), Patience::default());
        serve("probe", probe_queue, move |()| {
            let asked = Instant::now();
            // A host that can look up names, but whose writes or reads never return, must not go on
            // holding the job.
            let is_in_doubt = since.lock().is_some_and(|since| since.elapsed() > OVERDUE);
            let answered = knock(workload.state()).is_ok()
                && (!is_in_doubt || does_a_write_return(workload.state(), &patience));
            if !answered || asked.elapsed() > GRACE {
                tracing::info!(answered, took = ?asked.elapsed(), "storage is slow");
            }
            let _ = replies.send(Event::Reply(Reply::Probed { answered }));
        })?;
        let workload = Arc::clone(&log_client.workload);
        let (note, mut led) = (Note::new(workload.state()), None);
        serve("heartbeat", sign_queue, move |sign| {
            let written = match &sign {
                Sign::Heartbeat(heartbeat)
                    if led.replace(heartbeat.epoch) != Some(heartbeat.epoch) =>
                {
                    heartbeat.start(workload.state())
                }
                Sign::Heartbeat(heartbeat) => heartbeat.write(workload.state()),
                Sign::Waiting(waiting) => note.write(waiting),
            };
            if let Err(error) = written {
                tracing::debug!(%error, "cannot write a sign of life");
            }
        })?;
        let launches =
            hidden_folder::keep(log_client.workload.state(), Arc::clone(&log_client.planned))?;
        let planning_since = Arc::clone(&log_client.planning_since);
        let (entered, joined) = (Arc::clone(&log_client.entered), Arc::clone(&log_client.joined));
        serve("log", request_queue, move |request| {
            *busy_since.lock() = Some(Instant::now());
            let is_proposal = matches!(request, LogRequest::Propose(..));
            let reply = log_client.run(request);
            *busy_since.lock() = None;
            let _ = events.send(match reply {
                Ok(None) => return,
                Ok(Some(event)) => event,
                // With nothing but errors, it might wait for ever for a job that has long ended, or for a
                // record that is lost.
                Err(error)
                    if log_client.owes_first_look() && (is_trouble(&error) || may_pass(&error)) =>
                {
                    Event::Trouble(Trouble::Log { error, is_proposal })
                }
                Err(error) if may_pass(&error) => {
                    Event::Trouble(Trouble::LogOutage { error, is_proposal })
                }
                Err(error) if is_log_unusable(&error) => {
                    Event::Trouble(Trouble::Log { error, is_proposal })
                }
                Err(error) if log_client.leaves_unpublished(&error) => {
                    Event::Trouble(Trouble::Publishing(error))
                }
                Err(error) => Event::Fatal(error),
            });
        })?;
        Ok(Self { log_requests, probes, signs, launches, planning_since, entered, joined })
    }

    pub fn ask(&self, request: LogRequest) {
        let _ = self.log_requests.send(request);
    }

    /// Whether the planning that is under way has just become overdue. It says so only once. The
    /// log's calls before and after the planning do not count.
    pub fn is_planning_overdue(&self) -> bool {
        self.planning_since.lock().take_if(|since| since.elapsed() > OVERDUE).is_some()
    }

    /// Ends any planning of a view up to this one. As a member, this host may have to propose the next.
    pub fn handle_entry(&self, view_id: ViewId) {
        *self.entered.lock() = view_id;
    }

    /// Notes that this host is a member of a `launch`.
    pub fn handle_joining(&self, launch: u64) {
        *self.joined.lock() = Some(launch);
    }

    pub fn probe(&self) {
        let _ = self.probes.send(());
    }

    /// Looks after the hidden folder of this launch, if any, in the place of the last.
    pub fn keep_hidden_folder(&self, launch: Option<u64>) {
        let _ = self.launches.send(launch);
    }

    /// Skips the sign if storage is behind.
    pub fn show(&self, sign: Sign) {
        let _ = self.signs.try_send(sign);
    }
}

impl LogClient {
    pub fn new(workload: Arc<dyn Workload>, me: HostId) -> Self {
        let anchor = Anchor::new(workload.state());
        let epoch_log = EpochLog::new(Log::anchored(&anchor, &me.to_string()));
        Self {
            workload,
            anchor,
            me,
            epoch_log,
            heartbeats: HeartbeatReader::default(),
            patience: Patience::default(),
            reap_lock: ReapLock::default(),
            placement: None,
            planning_since: Arc::default(),
            entered: Arc::default(),
            joined: Arc::default(),
            overwritable: Arc::default(),
            began: Instant::now(),
            began_unix_ms: unix_ms(),
            planned: Arc::default(),
            is_blind: false,
            witness: None,
            met_a_seal: None,
        }
    }

    /// Stores the hosts' names, so that the epoch records that this host writes can name the
    /// missing hosts.
    pub fn learn_names(&mut self, placement: &Placement) {
        self.placement = Some(placement.clone());
    }

    /// Starts to answer other hosts' questions, and to ask them.
    pub fn start_witness(&mut self, endpoint: Endpoint, address: SocketAddr) -> Arc<Witness> {
        let (workload, reap_lock) = (Arc::clone(&self.workload), self.reap_lock.clone());
        let planner = Planner { workload, reap_lock, overwritable: self.overwritable.clone() };
        let witness = Witness::start(endpoint, (self.me, address), self.anchor.clone(), planner);
        Arc::clone(self.witness.insert(witness))
    }

    /// The look with which a host starts. With `--overwrite`, a finished job that would be refused, or
    /// is to run again, counts as stopped. Planning then finds the cause again, and decides what to do about it.
    pub fn first_look(&mut self) -> Result<LogStatus<LoggedEpoch, Ending>> {
        let heartbeat = self.catch_up()?;
        let latest = self.epoch_log.opened().map(|opened| opened.opening.launch.id);
        if self.anchor.place().is_some() {
            // Under a wrong mount the log only seems empty, or shorter. Once that was mended, an earlier
            // launch's ending would pass for this one's.
            self.check_log_mount()?;
        }
        if let Some((last, record)) = self.epoch_log.opened().zip(self.epoch_log.opened_path())
            && self.epoch_log.sealed().is_some()
            && self.workload.options().overwrite
        {
            self.check_is_older(&last.opening.launch, &record)?;
        }
        *self.overwritable.lock() = latest.filter(|_| self.workload.options().overwrite);
        if let Some((last, sealed)) = self.epoch_log.opened().zip(self.epoch_log.sealed())
            && let Some(spec) = self.workload.job()
            && again::is_wanted(spec, &last.opening, sealed)?
        {
            self.epoch_log.outdate_seal();
        }
        match self.log_status(heartbeat.as_ref()) {
            Err(error) if error.is::<Disputed>() || error.is::<Unchecked>() => Err(error),
            // These say nothing of whether the job has changed.
            Err(error) if error.is::<Unpublished>() => Err(error),
            Err(error) if is_trouble(&error) || wrong_mount_in(&error).is_some() => Err(error),
            Err(error)
                if self.may_overwrite() && !may_pass(&error) || self.is_late_edit(&error) =>
            {
                self.epoch_log.outdate_seal();
                Ok(self.epoch_log.log_status(heartbeat.as_ref()))
            }
            status => status,
        }
    }

    fn is_late_edit(&self, refusal: &Error) -> bool {
        let finished = self.epoch_log.opened().zip(self.epoch_log.sealed());
        finished.zip(self.workload.job()).is_some_and(|((last, sealed), spec)| {
            planning::is_late_edit(spec, &last.opening.launch, sealed, refusal)
        })
    }

    /// Refuses to overwrite a finished `launch` of another command that was given after this one, while this host was
    /// paused or waited for storage. The `record` is that of its last epoch.
    fn check_is_older(&self, launch: &Launch, record: &Path) -> Result<()> {
        // The planner's clock may have been ahead, so the file server's has the last word.
        let is_newer = (self.began_unix_ms..=unix_ms()).contains(&launch.unix_ms);
        ensure!(
            !is_newer
                || self.workload.check_command(launch).is_ok()
                || age_of(record, self.workload.state())? >= self.began.elapsed(),
            "another command has run in {} since this one was started, so this one leaves it alone. To \
             replace that job, run this command again",
            self.workload.state().display()
        );
        Ok(())
    }

    fn catch_up(&mut self) -> Result<Option<Heartbeat>> {
        self.anchor.settle();
        let heartbeat = self.heartbeat()?;
        self.epoch_log.look(heartbeat.as_ref())?;
        Ok(heartbeat)
    }

    /// Whether an error has kept this host from finishing a sealed job that another host may finish.
    fn leaves_unpublished(&self, error: &Error) -> bool {
        error.is::<Unpublished>() || self.epoch_log.sealed().is_some() && may_come_of_a_mount(error)
    }

    /// Once this host has been a member, it knows which launch is its own.
    fn owes_first_look(&self) -> bool {
        self.is_blind && *self.entered.lock() == ViewId(0)
    }

    fn may_overwrite(&self) -> bool {
        let overwritable = *self.overwritable.lock();
        self.epoch_log.opened().is_some_and(|it| Some(it.opening.launch.id) == overwritable)
    }

    /// Any later look.
    pub fn look(&mut self) -> Result<LogStatus<LoggedEpoch, Ending>> {
        if self.owes_first_look() {
            return self.first_look();
        }
        let heartbeat = self.catch_up()?;
        let leader = self.epoch_log.opened().and_then(|opened| opened.as_ref().hosts.first());
        if leader.is_some_and(|leader| leader.id == self.me) {
            // This host has the leader. Ignore the log's ending, since the leader reports it once
            // the output is in place.
            return Ok(LogStatus { ending: None, ..self.epoch_log.log_status(heartbeat.as_ref()) });
        }
        self.log_status(heartbeat.as_ref())
    }

    fn run(&mut self, request: LogRequest) -> Result<Option<Event>> {
        match request {
            LogRequest::Learn(opened) => self.epoch_log.learn(opened),
            LogRequest::Look | LogRequest::Propose(..) if self.owes_first_look() => {
                let log_status = self.first_look()?;
                self.is_blind = self.is_log_hidden();
                return Ok(Some(match self.is_blind {
                    true => Event::Reply(Reply::Looked(None)),
                    false => Event::FirstLook(log_status),
                }));
            }
            LogRequest::Look => return Ok(Some(Event::Reply(Reply::Looked(Some(self.look()?))))),
            LogRequest::Propose(view, revisable) => {
                return Ok(Some(Event::Reply(self.propose(view, revisable)?)));
            }
            LogRequest::Halt { epoch, halt, done } => {
                self.epoch_log.halt(epoch, halt)?;
                let _ = done.send(());
            }
            LogRequest::FailIfLatest { epoch, fault } => {
                let is_replaced = self.catch_up().is_ok()
                    && self.epoch_log.opened().is_some_and(|it| it.as_ref().epoch > epoch);
                return Ok((!is_replaced).then_some(Event::Fatal(fault)));
            }
        }
        Ok(None)
    }

    fn propose(
        &mut self,
        mut view: View,
        revisable: Option<Epoch>,
    ) -> Result<Reply<LoggedEpoch, Ending>> {
        // Its seniors may have been publishing, or waiting for another host to.
        if self.epoch_log.follows_a_seal(&view) {
            view.excluded.retain(|it| !self.blames_storage(it));
        }
        if view.excluded.iter().any(|it| self.blames_storage(it))
            && !self.shows_that_writes_return()
        {
            return Ok(Reply::Looked(Some(self.look()?)));
        }
        let heartbeat = self.heartbeat()?;
        let next = self.epoch_log.consider(&view, heartbeat.as_ref())?;
        if revisable.is_some() && self.leaves_publishing_to_its_leader(&view) {
            return Ok(Reply::Looked(Some(self.look()?)));
        }
        let umask = self.umask_for(&view, &next);
        if let Next::Launch = next {
            // Planning makes folders.
            process::set_umask(umask.bits);
            let last =
                self.epoch_log.opened().map(|it| builds::named_in(&it.opening.launch.settings));
            if builds::is_outvoted(builds::of(&*self.workload), &view, last) {
                let refusal = anyhow!(
                    "the first hosts run another build of logstep than most: compare `logstep --version`"
                );
                return Ok(Reply::CannotLaunch(
                    failure(&refusal),
                    Some(builds::OTHER_BUILD.into()),
                ));
            }
            builds::exclude_others(builds::of(&*self.workload), &mut view);
        }
        let began = Instant::now();
        let launch = match &next {
            Next::Yield => None,
            Next::Continue(launch) => {
                self.check_is_no_copy()?;
                revisable.inspect(|&epoch| self.epoch_log.revise(&mut view, epoch));
                Some(Launch::clone(launch))
            }
            Next::Launch => match self.prepare_patiently(&mut view) {
                Ok(launch) => Some(launch),
                Err(_) if *self.entered.lock() >= view.id() => None,
                Err(refusal) => {
                    // Another launch may have finished the job meanwhile, and made its output.
                    let heartbeat = self.heartbeat()?;
                    match self.epoch_log.consider(&view, heartbeat.as_ref())? {
                        Next::Yield => None,
                        _ if self.is_log_hidden() => None,
                        // A former member has the job's own command, though a shared file may have a new date.
                        _ if planning::is_still_running(&refusal)
                            && *self.entered.lock() > ViewId(0) =>
                        {
                            None
                        }
                        _ => return Ok(self.weigh_refusal(refusal)),
                    }
                }
            },
        };
        // A host that this one has overtaken in planning is slow only if this plan is not overdue too.
        if matches!(next, Next::Launch) && began.elapsed() > OVERDUE {
            view.excluded.retain(|exclusion| !matches!(exclusion.trial, Trial::Send { .. }));
        }
        let missing = self.placement.as_ref().map(|it| it.missing_from(&view)).unwrap_or_default();
        let named = |exclusion: &Exclusion| {
            let host = self.placement.as_ref()?.name_of(exclusion.address);
            Some(ExcludedHost { host, reason: exclusion.reason.clone() })
        };
        let excluded = view.excluded.iter().filter_map(named).collect();
        if let Some(launch) = launch {
            let unix_ms = unix_ms();
            let losses = self.epoch_log.losses_at(&view, unix_ms);
            let launch = Launch { umask: Some(umask), ..launch };
            let opening = EpochRecord { view, launch, missing, excluded, unix_ms, losses };
            // The log itself repeats a call after any other error that may pass.
            let lacks_room = |error: &Error| system_errors(error).any(is_full);
            Outlast::Outage.errors(lacks_room, || self.epoch_log.open(opening.clone(), &next))?;
        }
        Ok(Reply::Looked(Some(self.log_status(heartbeat.as_ref())?)))
    }

    /// The umask that holds from a `view` on.
    fn umask_for(&self, view: &View, next: &Next) -> Umask {
        let named = self.placement.as_ref().map_or(1, |it| it.roster.len());
        let last = self.epoch_log.opened().and_then(|it| it.opening.launch.umask);
        let earlier = match next {
            Next::Continue(_) => last,
            // The host that has brought it may be among those that are missing.
            _ => {
                last.filter(|_| view.hosts.len() < named).map(|it| Umask { is_users: false, ..it })
            }
        };
        view.hosts.iter().map(|it| it.umask).fold(earlier.unwrap_or_default(), Umask::and)
    }

    /// Whether the log is sealed, so that no `view` can follow, and this host's own leader would go on in that. Its
    /// nodes are quicker than this host alone, which would only slow them.
    fn leaves_publishing_to_its_leader(&mut self, view: &View) -> bool {
        let leader = self.epoch_log.opened().and_then(|it| it.as_ref().node_ids().next());
        self.epoch_log.sealed().is_some()
            && leader.is_some_and(|it| it.host == self.me && view.node_ids().next() == Some(it))
            && self.met_a_seal.get_or_insert_with(Instant::now).elapsed() < OUTAGE
    }

    /// Whether an exclusion is new, and for slow storage.
    fn blames_storage(&self, exclusion: &Exclusion) -> bool {
        let before = self.epoch_log.opened().map_or(&[][..], |it| &it.as_ref().excluded);
        matches!(exclusion.trial, Trial::Write { within: Some(_) }) && !before.contains(exclusion)
    }

    /// The server may answer look-ups and hold up the writes of all hosts. A proposal that waits for
    /// it could win once it recovers, though it blames hosts that are sound.
    fn shows_that_writes_return(&self) -> bool {
        let began = Instant::now();
        let has_returned = does_a_write_return(self.workload.state(), &self.patience);
        if has_returned {
            // If it has only just recovered, the senior's proposal is about to end too.
            thread::sleep(began.elapsed().min(OVERDUE));
        }
        has_returned
    }

    /// Tries again through an outage. If that is this host's alone, another overtakes it meanwhile.
    fn prepare_patiently(&self, view: &mut View) -> Result<Launch> {
        let view_id = view.id();
        let may_pass = |error: &Error| may_be_an_outage(error) && *self.entered.lock() < view_id;
        outlast_at_launch(may_pass, || self.prepare(view))
    }

    /// Plans a launch. The hosts that lack something for it are left out of the view.
    fn prepare(&self, view: &mut View) -> Result<Launch> {
        let witness = self.witness.as_ref().expect("a host listens before it proposes");
        let me = view.hosts.iter().find(|host| host.id == self.me).expect("it is in its view");
        let overwritable = *self.overwritable.lock();
        let overwrites = overwritable.filter(|_| self.may_overwrite());
        let members = view.hosts.iter().map(|it| (it.address, it.mounts, false));
        let mut hosts = Vec::from_iter(
            members.chain(view.excluded.iter().map(|it| (it.address, it.mounts, true))),
        );
        let roster = self.placement.as_ref().map_or(&[][..], |it| &it.roster);
        let named = roster.len().max(1);
        let known = BTreeSet::from_iter(hosts.iter().map(|&(address, ..)| address));
        let unstarted = Vec::from_iter(roster.iter().copied().filter(|it| !known.contains(it)));
        if overwrites.is_some() && 2 * view.hosts.len() <= named {
            // It takes most hosts to discard, so ask those too that have left the launch to this one.
            hosts.extend(unstarted.iter().map(|&it| (it, me.mounts, false)));
        }
        let others = hosts.into_iter().filter(|&(address, ..)| address != me.address);
        let others =
            others.map(|(address, mounts, is_excluded)| Peer { address, mounts, is_excluded });
        let started = view.hosts.len() + view.excluded.len();
        let outset =
            Outset { records: self.epoch_log.records(), overwrites, hosts: (started, named) };
        let (launch, unfit) =
            witness.with_peers(me.mounts, others.collect(), |workload, state, peers| {
                let (entered, view_id) = (Arc::clone(&self.entered), view.id());
                let (log, began) = (CommitLog::anchored(state, "planner"), Instant::now());
                // A host that has been cut off hears of no epoch, and this thread is the log's only reader.
                peers.is_overtaken = Box::new(move || {
                    *entered.lock() >= view_id
                        || began.elapsed() > OVERDUE
                            && log.has_epoch_after(outset.records).unwrap_or(false)
                });
                (peers.roster, peers.unstarted) = (roster.to_vec(), unstarted);
                peers.planning_since = Arc::clone(&self.planning_since);
                let launch = workload.prepare(state, outset, peers);
                *self.planned.lock() =
                    launch.as_ref().ok().map(|it| it.id).zip(peers.folders.take());
                view.excluded
                    .retain(|it| !(peers.has_read_again && matches!(it.trial, Trial::Send { .. })));
                (launch, std::mem::take(&mut peers.unfit))
            });
        let launch = launch?;
        for (address, reason) in unfit {
            if let Some(host) = view.hosts.extract_if(.., |host| host.address == address).last() {
                view.excluded.push(Exclusion::for_plan(&host, reason));
            }
        }
        Ok(launch)
    }

    /// Another host gets to plan, unless the others that were asked cannot launch either.
    fn weigh_refusal(&self, refusal: Error) -> Reply<LoggedEpoch, Ending> {
        match refusal.downcast_ref() {
            Some(Objection::Unfit(why)) => {
                return Reply::Unfit(failure(&refusal), why.clone());
            }
            // Each host then checks for itself that the finished job is its own.
            Some(_) if is_needless(&refusal) => return Reply::Refused(Ending::Complete),
            None if is_needless(&refusal) => return Reply::CannotLaunch(Ending::Complete, None),
            Some(Objection::Final(_)) => return Reply::Refused(failure(&refusal)),
            None if refusal.is::<Unconfirmed>() => {
                return Reply::CannotLaunch(failure(&refusal), None);
            }
            None => {}
        }
        let refusal = self.check_log_mount().err().unwrap_or(refusal);
        let reason = format!("it cannot plan the job, and another host can: {refusal:#}");
        // An error that may pass, such as a full disk, says nothing about the host.
        let is_setup = wrong_mount_in(&refusal).is_some() || Outcome::of_error(&refusal).is_some();
        Reply::CannotLaunch(failure(&refusal), is_setup.then_some(reason))
    }

    /// Fails unless this host's log has the latest epoch's record, which it may only have heard of. A
    /// copy of the state folder that this host has had since its start has no record that names it.
    fn check_is_no_copy(&self) -> Result<()> {
        let Some(record) = self.epoch_log.opened_path() else { return Ok(()) };
        let look = || {
            record.parent().into_iter().for_each(refresh);
            self.anchor.find(&record)
        };
        let found = until_seen(look).and_then(|it| it.ok_or_else(|| self.anchor.refuse(&record)));
        found.map(drop).map_err(|cause| LogError::Io { path: record, cause }.into())
    }

    /// Fails only if a wrong mount hides the log's folder.
    fn check_log_mount(&self) -> Result<()> {
        match self.anchor.find(&self.anchor.home().join("log")) {
            Err(error) if WrongMount::of(&error).is_some() => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Whether this machine may still take the log for absent, though another has begun it.
    pub fn is_log_hidden(&self) -> bool {
        let log = self.workload.state().join("log");
        let is_hidden = || {
            let first = self.epoch_log.first_path();
            io::Result::Ok(is_listed(&log)? && (!fs::try_exists(&log)? || is_listed(&first)?))
        };
        self.epoch_log.opened().is_none()
            && patiently(is_hidden).unwrap_or_else(|error| is_trouble(&error.into()))
    }

    fn log_status(
        &mut self,
        heartbeat: Option<&Heartbeat>,
    ) -> Result<LogStatus<LoggedEpoch, Ending>> {
        // Without it, the command's relative paths would seem to be others.
        let _ = process::regain_working_folder();
        if let Some(opened) = self.epoch_log.opened().filter(|_| !self.may_overwrite()) {
            let launch = &opened.opening.launch;
            match self.workload.job() {
                None => self.workload.check_command(launch)?,
                // A newer command has launched. Even if that dies with nothing saved, this host must
                // not go on to replace the output.
                Some(spec) if spec.options.overwrite => planning::check_settings(spec, launch)?,
                Some(spec) => planning::check_can_resume(spec, launch)?,
            }
        }
        let joined = *self.joined.lock();
        if let Some(sealed) = self.epoch_log.sealed()
            && let Some(opened) = self.epoch_log.opened()
            && let has_taken_part =
                (joined == Some(opened.opening.launch.id) || self.is_named_in(opened.as_ref()))
            && let Some(spec) = self.workload.job()
            && let finish = (|| {
                last_check::showing(&spec.state, |traffic| {
                    planning::finish(spec, &opened.opening.launch, sealed, has_taken_part, traffic)
                })
            })
            && !self.reap_lock.hold(finish).or_else(|error| {
                // If the state folder is no longer the shared one, that is the cause.
                self.anchor.find(self.anchor.home())?;
                Err(error)
            })?
        {
            self.epoch_log.void_seal();
        }
        Ok(self.epoch_log.log_status(heartbeat))
    }

    /// Whether this host is a member of the view, or is excluded from it. A command that has just
    /// started is neither, since it has yet to learn its address.
    fn is_named_in(&self, view: &View) -> bool {
        let address = self.placement.as_ref().map(Placement::address);
        view.hosts.iter().any(|host| host.id == self.me)
            || view.excluded.iter().any(|it| Some(it.address) == address)
    }

    /// Reads the heartbeat. A failed read is an error and not `None`, which could be taken for a
    /// dead job.
    fn heartbeat(&mut self) -> Result<Option<Heartbeat>, LogError> {
        let state = self.workload.state();
        // The log is read next, so refresh the cache of its folder. A stale view could show an old
        // launch's ending as the latest record.
        refresh(&state.join("log"));
        self.heartbeats
            .read(state)
            .map_err(|cause| LogError::Io { path: Heartbeat::path(state), cause })
    }
}

/// How long ago a `record` of the log was written, by its date and that of a new file in the `state` folder.
/// A plan would not do: its date is put back, and not every mount has change times.
fn age_of(record: &Path, state: &Path) -> Result<Duration> {
    let then = patiently(|| fs::metadata(record));
    let then = then.with_context(|| format!("cannot look at {}", record.display()))?;
    let probe = logstep_state::ownership::draft_in(state);
    let now = patiently(|| fs::write(&probe, "").and_then(|()| fs::metadata(&probe)));
    let _ = fs::remove_file(&probe);
    let now = now.with_context(|| format!("cannot write in {}", state.display()))?;
    Ok(now.modified.duration_since(then.modified).unwrap_or_default())
}

pub(super) fn may_pass(error: &Error) -> bool {
    error.downcast_ref().is_some_and(LogError::may_pass)
}

/// Whether an error says only that this host cannot use the log.
pub(super) fn is_log_unusable(error: &Error) -> bool {
    wrong_mount_in(error).is_some() || error.is::<LogError>() && may_come_of_a_mount(error)
}

fn serve<T: Send + 'static>(
    name: &str,
    queue: mpsc::Receiver<T>,
    handle: impl FnMut(T) + Send + 'static,
) -> io::Result<()> {
    thread::spawn(name, || queue.into_iter().for_each(handle))
}

/// Reads it back too. An error counts as a return.
fn does_a_write_return(state: &Path, patience: &Patience) -> bool {
    let folder = state.join("plans");
    let path = folder.join(format!("{:016x}.probe", fastrand::u64(..)));
    let write = move || {
        // The write that hangs may be among a job's first, which come before this folder is made.
        let _ = fs::create_dir(&folder);
        let mut file = fs::File::create(&path)?;
        let written = file.write_all(b"\n").and_then(|()| file.sync_all());
        let written = written.and_then(|()| fs::read(&path).map(drop));
        fs::remove_file(&path).and(written)
    };
    !matches!(patience.wait_for(write), Ok(None))
}
