//! The host's one loop. It connects membership to links, storage, nodes and the user.

use std::{
    net::SocketAddr,
    ops::ControlFlow,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use anyhow::{Error, Result, anyhow};
use logstep_collective::{
    membership::{Action, Config, LinkEvent, Local, LogStatus, Membership, Reply, Seat},
    view::{Epoch, HostId, Mounts, Trial},
};
use logstep_io::{
    process::{self, Signal, Signals},
    time::{Instant, interval, sleep_until, timeout},
};
use logstep_launcher::Placement;
use logstep_net::Endpoint;
use logstep_protocol::{
    coordinator::HostStatus,
    message::{
        health::{Cause, Failure},
        record::{EpochRecord, Halt},
    },
};
use logstep_store::{
    anchor::{Anchor, WrongMount},
    storage::refresh,
};
use logstep_timing::{FAREWELL, SECOND_OPINION, STORAGE_WAIT};
use tokio::sync::{
    mpsc::{UnboundedReceiver, unbounded_channel},
    oneshot,
};

use super::{
    Workload,
    console::Console,
    detached::detached,
    epoch_log::LoggedEpoch,
    event::{Event, Events},
    failure,
    files::Files,
    fitness::{Fitness, Stake},
    host_names::HostNames,
    late_looks::{LateLooks, Means},
    messages::{Ending, NodeConfig, ToHost, ToNode},
    namesakes::Namesakes,
    nodes::Nodes,
    peers::Peers,
    progress_reporter::ProgressReporter,
    recorder::Recorder,
    signals::{Stop, StopSignals},
    storage_threads::{LogClient, LogRequest, Sign, StorageThreads},
    supervisor::{ProcessCommand, ReapLock, Supervisor},
    watchdog::alive_period,
    witness::Witness,
};
use crate::errors::{is_not_found, is_trouble, may_come_of_a_mount, wrong_mount_in};

/// So many of the most senior members [look after the hidden folder](super::hidden_folder).
const KEEPERS: usize = 16;

const OTHER_VERSION: &str = "warning: some host runs a version of logstep that cannot work with this \
                             one: compare `logstep --version`";

pub(super) struct EventLoop {
    workload: Arc<dyn Workload>,
    id: HostId,
    seat: Seat,
    address: SocketAddr,
    mounts: Mounts,
    /// The state folder, as this host first found it.
    state: Anchor,
    /// Whether the roster names other hosts too.
    has_company: bool,
    has_met_another_version: bool,
    started: Instant,
    events: UnboundedReceiver<Event>,
    membership: Membership<LoggedEpoch, Ending>,
    /// The latest epoch that this host has entered.
    entered: Option<LoggedEpoch>,
    /// The launch that was running when this host started. Its inputs may have changed in between.
    launched_before: Option<u64>,
    /// Whether that is unknown, since it could not read the log.
    is_blind: bool,
    /// When it started, or last had a member within reach while it could not use the log.
    last_reached: Instant,
    /// Those at the last launch that this host has led.
    late_looks: Option<LateLooks>,
    witness: Arc<Witness>,
    sender: Events,
    reap_lock: ReapLock,
    /// Set once this host is to leave, or the job to stop.
    stop: Option<Stop>,
    /// How the leader would have ended an epoch, had storage not failed it.
    unrecorded: Option<(Epoch, Halt)>,
    nodes: Nodes,
    peers: Peers,
    namesakes: Namesakes,
    files: Files,
    fitness: Fitness,
    storage_threads: StorageThreads,
    supervisor: Supervisor,
    progress_reporter: ProgressReporter,
    console: Console,
    recorder: Recorder,
}

/// Breaks when the host is to exit.
type Flow = ControlFlow<Ending>;

impl EventLoop {
    pub fn new(
        config: Config,
        mut log_client: LogClient,
        log_status: LogStatus<LoggedEpoch, Ending>,
        placement: Placement,
        endpoint: Endpoint,
        node_config: NodeConfig,
    ) -> Result<Self> {
        let (workload, reap_lock) = (log_client.workload.clone(), log_client.reap_lock.clone());
        let host_names =
            HostNames::new(placement.roster.iter().copied().zip(placement.names.iter().cloned()));
        let (id, seat, patience) = (config.host.id, config.seat, config.suspect_after);
        let (sender, events) = unbounded_channel();
        let recorder = Recorder::start(log_client.anchor.clone(), id, &node_config.host_name)?;
        let console = Console::start(workload.options().quiet, recorder.clone())?;
        let supervisor = Supervisor::start(sender.clone(), reap_lock.clone(), recorder.clone())?;
        let roster = Arc::clone(&config.roster);
        let (address, mounts) = (config.host.address, config.host.mounts);
        let witness = log_client.start_witness(endpoint.clone(), address);
        let launched_before = log_status.opening.as_ref().map(|it| it.opening.launch.id);
        let state = log_client.anchor.clone();
        let files = Files::new(Arc::clone(&workload), state.clone(), id, endpoint.clone());
        let started = Instant::now();
        Ok(Self {
            id,
            seat,
            address,
            mounts,
            state: log_client.anchor.clone(),
            has_company: node_config.has_company,
            has_met_another_version: false,
            started,
            events,
            membership: Membership::new(config, started.elapsed(), log_status),
            entered: None,
            launched_before,
            is_blind: log_client.is_blind,
            last_reached: started,
            late_looks: None,
            witness: Arc::clone(&witness),
            sender: sender.clone(),
            reap_lock,
            stop: None,
            unrecorded: None,
            fitness: Fitness::new((address, mounts), witness, sender.clone(), console.clone()),
            storage_threads: StorageThreads::start(log_client, sender.clone(), console.clone())?,
            namesakes: Namesakes::new(roster, launched_before.is_some()),
            peers: Peers::start(endpoint.clone(), id, patience, sender.clone()),
            nodes: Nodes::start(
                &placement,
                node_config,
                state,
                patience,
                supervisor.clone(),
                sender,
                console.clone(),
            ),
            files,
            progress_reporter: ProgressReporter::new(console.clone(), host_names, patience),
            supervisor,
            console,
            recorder,
            workload,
        })
    }

    /// Runs until the host exits. `Ok` is how the whole launch ended, and an error ends only this
    /// host.
    pub async fn run(mut self, mut signals: StopSignals) -> Result<Ending> {
        let mut ending = self.turn(&mut signals).await;
        self.peers.close().await;
        self.supervisor.kill_all().await;
        if let Ok(Ending::Complete) = ending {
            ending = tokio::select! {
                checked = self.check_completion() => checked.map(|()| Ending::Complete),
                _ = signals.next() => Ok(Ending::Halted(Halt::Stopped)),
            };
        }
        // A wrong mount is no reason to end the launch: hosts outside the view may take it over.
        if let Err(error) = &ending
            && wrong_mount_in(error).is_none()
        {
            self.record_if_last(Halt::Failed(format!("{error:#}"))).await;
        }
        if let Some((epoch, halt)) = self.unrecorded.take()
            && matches!(&ending, Ok(Ending::Halted(ended)) if *ended == halt)
        {
            self.record(epoch, halt).await;
        }
        let is_complete = matches!(ending, Ok(Ending::Complete));
        let output = self.workload.output().filter(|_| is_complete).map(Path::to_owned);
        tokio::join!(self.files.close(), refresh_name(output));
        match &ending {
            Ok(Ending::Complete) if self.progress_reporter.is_leading() => {
                let seconds = self.started.elapsed().as_secs_f64();
                self.console.say(format!("complete after {seconds:.1} s"));
            }
            Ok(Ending::Halted(Halt::Stopped | Halt::Deserted))
                if self.progress_reporter.is_leading()
                    || !self.membership.is_member() && self.stop != Some(Stop::Host) =>
            {
                self.console.say("stopped; run the same command to go on".into());
            }
            _ => {}
        }
        if let Ok(Ending::Halted(halt)) = &ending
            && self.progress_reporter.is_leading()
        {
            if let Halt::Failed(cause) = halt {
                self.recorder.log(None, cause.clone());
            }
            self.recorder.report(true);
        }
        self.console.close().await;
        self.recorder.flush().await;
        if let (Ok(Ending::Measured(line)), Seat(0)) = (&ending, self.seat) {
            println!("{line}");
        }
        ending
    }

    /// Makes sure that the job which has been called complete is this command's, where that is in doubt.
    async fn check_completion(&self) -> Result<()> {
        let Some(epoch) = self.latest_epoch() else { return Ok(()) };
        let EpochRecord { launch, view, .. } = &*epoch;
        // It may have been started because an input was edited.
        let is_late = self.is_blind || self.launched_before == Some(launch.id);
        let has_looked = self.witness.has_looked_at(launch.id);
        let is_unconfirmed = self.is_anothers_lone_plan(&epoch) && has_looked != Some(true);
        // If half of the hosts have been excluded, those that are left may have the wrong mount. Of
        // only two, both have made the plan.
        let is_outnumbered = view.excluded.len() >= view.hosts.len().max(2);
        // The output has not waited for this host, which may be the only one with some mount.
        let is_unheard = !launch.mounts.contains(&self.mounts)
            && (has_looked == Some(false) || self.entered.is_none());
        let doubts_inputs = is_late || is_unconfirmed || is_unheard;
        let doubts_output = is_unconfirmed || is_outnumbered;
        if !doubts_inputs && !doubts_output {
            return Ok(());
        }
        // A command that has just started may have been excluded for an earlier one at its address.
        let is_unfit =
            self.is_blind || self.fitness.is_on_probation() && (self.entered.is_some() || !is_late);
        let may_lack_inputs = is_unfit || !is_late && !is_unconfirmed;
        let (workload, reap_lock) = (Arc::clone(&self.workload), self.reap_lock.clone());
        let state = self.state.clone();
        let has_advanced = Arc::new(AtomicBool::new(false));
        let advances = Arc::clone(&has_advanced);
        let tick = move || advances.store(true, Relaxed);
        let mut check = detached(move || {
            if doubts_output {
                workload.check_output_shows(&state, &epoch.launch)?;
            }
            reap_lock.hold(|| match (doubts_inputs, may_lack_inputs) {
                (false, _) => Ok(()),
                (true, false) => match workload.check_inputs(&epoch.launch) {
                    // It would have been excluded for that, had it met it sooner.
                    Err(error) if wrong_mount_in(&error).is_some() => {
                        workload.check_visible_inputs(&epoch.launch, &tick)
                    }
                    checked => checked,
                },
                (true, true) => workload.check_visible_inputs(&epoch.launch, &tick),
            })
        });
        if doubts_inputs && !may_lack_inputs {
            return check.await?;
        }
        loop {
            match timeout(SECOND_OPINION, &mut check).await {
                Ok(checked) => return checked?,
                Err(_) if has_advanced.swap(false, Relaxed) => {}
                // A host whose storage hangs ends as the others do.
                Err(_) => return Ok(()),
            }
        }
    }

    fn is_anothers_lone_plan(&self, epoch: &EpochRecord) -> bool {
        epoch.launch.lone_planner.is_some_and(|planner| planner != self.address)
    }

    async fn turn(&mut self, signals: &mut StopSignals) -> Result<Ending> {
        let mut child_exits = Signals::catch(Signal::ChildExited)?;
        self.supervisor.ask(ProcessCommand::Reap);
        let mut rounds = interval(alive_period(self.workload.options().suspect_after));
        loop {
            tokio::select! {
                Some(event) = self.events.recv() => self.handle(event)?,
                () = sleep_until(self.started + self.membership.poll_timeout()) => self.step(),
                _ = rounds.tick() => self.nodes.watch(),
                _ = child_exits.recv() => self.supervisor.ask(ProcessCommand::Reap),
                loaded = self.files.arrival() => self.handle_files(loaded)?,
                stop = signals.next() => if let Flow::Break(ending) = self.handle_signal(stop) {
                    return Ok(ending);
                },
            }
            while let Some(action) = self.membership.poll_action() {
                if let Flow::Break(ending) = self.act(action)? {
                    return Ok(ending);
                }
            }
            if self.has_left() {
                self.progress_reporter.step_down();
                self.console.say("this host has left the job".into());
                return Ok(Ending::Halted(Halt::Stopped));
            }
        }
    }

    fn step(&mut self) {
        if let Some((nodes, settling)) = self.nodes.take_change(self.membership.is_member()) {
            self.tell(Local::Nodes { nodes, settling });
        }
        if self.peers.take_other_version() {
            self.tell(Local::OtherVersion);
            if !std::mem::replace(&mut self.has_met_another_version, true) {
                self.console.warn(OTHER_VERSION.into());
            }
        }
        if self.state.take_trouble() {
            self.tell(Local::StorageError);
        }
        self.membership.handle_timeout(self.started.elapsed());
        self.tell_status();
        if self.storage_threads.is_planning_overdue() {
            self.tell(Local::SlowToPlan);
        }
        self.start_trial();
        let speaks =
            self.progress_reporter.is_leading() || (self.entered.is_none() && self.seat == Seat(0));
        self.progress_reporter.handle_waiting(self.membership.waiting_for(), speaks);
        if let Some(heartbeat) = self.progress_reporter.poll_heartbeat() {
            self.storage_threads.show(Sign::Heartbeat(heartbeat));
        }
        // The first few hosts all write the note, since host 0 may be the one that they are waiting
        // for.
        if self.entered.is_none()
            && self.seat < Seat(4)
            && let Some(waiting) =
                self.progress_reporter.poll_waiting(self.membership.waiting_for())
        {
            self.storage_threads.show(Sign::Waiting(waiting));
        }
    }

    fn handle(&mut self, event: Event) -> Result<()> {
        let now = self.started.elapsed();
        match event {
            Event::Peer(message) => self.membership.handle_message(now, message),
            Event::Link(id, event) if self.peers.note(id, event) => {
                tracing::debug!(?id, ?event, "link");
                if event == LinkEvent::Up {
                    self.namesakes.handle_peer(id.0);
                }
                self.membership.handle_link(now, id.0, event);
            }
            Event::Link(..) => {}
            Event::Namesake(seat) => {
                self.namesakes.handle_namesake(seat);
                if let Some(epoch) = self.latest_epoch().filter(|_| self.membership.is_member()) {
                    self.namesakes.check(epoch.view.hosts.len(), self.workload.state())?;
                }
            }
            Event::Reply(reply) => self.membership.handle_reply(now, reply),
            Event::Node(serial, event) => {
                if let Some(message) = self.nodes.handle(serial, event)? {
                    self.handle_node(message)?;
                }
                if self.nodes.has_changed() {
                    self.membership.wake();
                }
            }
            Event::MountChecked(diagnosis) => {
                if let Some(local) = self.fitness.handle_mount_check(diagnosis) {
                    self.tell(local);
                }
            }
            Event::Tried(id, took) if self.fitness.handle_trial(id, took, now) => {
                self.tell(Local::Probation(false));
                self.load_again_if_failed()?;
            }
            Event::Tried(..) => {}
            Event::FirstLook(log_status) => {
                self.is_blind = false;
                if let Some(LoggedEpoch { opening, .. }) = &log_status.opening {
                    self.launched_before = Some(opening.launch.id);
                    if let Some(Ending::Halted(_)) = log_status.ending {
                        self.tell(Local::EndedEarlier(opening.view.epoch));
                    }
                }
                self.membership.handle_reply(now, Reply::Looked(Some(log_status)));
            }
            Event::LogUnusable { error, is_proposal } => {
                let reply = self.handle_unusable_log(error, is_proposal)?;
                self.membership.handle_reply(now, reply);
            }
            Event::Unpublished(error) if self.membership.is_member() => {
                self.tell(Local::StepDown(failure(&error)));
                self.membership.handle_reply(now, Reply::Looked(None));
            }
            // The members are at it too, and will say how the job ends, unless they are paused.
            Event::Unpublished(error) if self.membership.reaches_a_member() => {
                self.console.warn(format!("{error:#}; trying again"));
                self.membership.handle_reply(now, Reply::Looked(None));
            }
            Event::Looked(answer) => {
                if let Some(late_looks) = &mut self.late_looks {
                    late_looks.handle_answer(*answer, now);
                }
                self.exclude_the_lacking();
                self.tell_status();
            }
            Event::Unpublished(error) | Event::Fatal(error) => {
                return Err(error);
            }
        }
        Ok(())
    }

    /// A host that cannot use the log stays for as long as others can tell it how the job ends.
    fn handle_unusable_log(
        &mut self,
        error: Error,
        is_proposal: bool,
    ) -> Result<Reply<LoggedEpoch, Ending>> {
        let is_patient = self.has_company && self.last_reached.elapsed() < STORAGE_WAIT;
        let has_stand_in = self.membership.can_leave_it_to_another();
        match (self.membership.is_member(), self.membership.reaches_a_member()) {
            (true, false) => return Err(error),
            (true, true) if wrong_mount_in(&error).is_some() => self.resign(error)?,
            (true, true) => self.check_mount(Some(Stake::Turn(failure(&error))), None),
            (false, true) => self.last_reached = Instant::now(),
            // An outage that strikes all hosts as they start may be over in a moment.
            _ if is_patient && is_trouble(&error) => {}
            _ if has_stand_in && is_proposal => {
                return Ok(Reply::CannotLaunch(failure(&error), Some(format!("{error:#}"))));
            }
            _ if has_stand_in || is_patient => {}
            _ => return Err(error),
        }
        Ok(Reply::Looked(None))
    }

    fn exclude_the_lacking(&mut self) {
        let late_looks = self.late_looks.as_ref().filter(|_| self.progress_reporter.is_leading());
        for exclusion in late_looks.map(LateLooks::exclusions).unwrap_or_default() {
            self.tell(Local::Exclude(exclusion));
        }
    }

    fn tell_status(&mut self) {
        let status = self.status();
        self.nodes.tell_status(status);
    }

    fn status(&mut self) -> HostStatus {
        let mut late_looks =
            self.late_looks.as_mut().filter(|_| self.progress_reporter.is_leading());
        if let Some(late_looks) = &mut late_looks {
            late_looks.poll(self.membership.applicants(), self.started.elapsed());
        }
        HostStatus {
            is_epoch_due: self.membership.is_epoch_due(),
            is_storage_stalled: self.membership.is_storage_stalled(),
            awaits_a_look: late_looks.as_ref().is_some_and(|it| it.is_incomplete()),
            objection: late_looks.and_then(|it| it.objection()),
            has_storage_errors: self.membership.has_storage_errors(),
            is_checking_mount: self.fitness.is_checking_mount(),
            loaded_percent: self.files.loaded_percent(),
        }
    }

    fn start_trial(&mut self) {
        let now = self.started.elapsed();
        if let Some(trial) =
            self.latest_epoch().and_then(|epoch| self.fitness.start_trial(&epoch, now))
        {
            self.nodes.start_trial(trial, self.files.loaded().map(|loaded| &*loaded));
        }
    }

    fn latest_epoch(&self) -> Option<Arc<EpochRecord>> {
        self.membership.opening().map(|opened| Arc::clone(&opened.opening))
    }

    /// Takes an error of storage.
    fn check_mount(&mut self, stake: Option<Stake>, missed: Option<String>) {
        if let Some(epoch) = self.latest_epoch().filter(|_| self.membership.is_member()) {
            self.fitness.handle_error(stake, missed, &epoch);
            self.tell_status();
        }
    }

    /// An outsider needs the shared files to join, and whatever kept it from loading them may be gone.
    fn load_again_if_failed(&mut self) -> Result<()> {
        match self.membership.opening().cloned() {
            Some(opened) if self.files.has_failed() && !self.fitness.is_on_probation() => {
                self.files.forget();
                self.follow(&opened)
            }
            _ => Ok(()),
        }
    }

    /// This host is outside the latest epoch. If it is excluded, it must pass a trial to join.
    fn stand_outside(&mut self) {
        if let Some(epoch) = self.latest_epoch() {
            self.fitness.handle_outsider(&epoch, self.started.elapsed());
            if self.fitness.is_on_probation() {
                self.nodes.forget_failures();
            }
            self.tell(Local::Probation(self.fitness.is_on_probation()));
        }
    }

    fn handle_node(&mut self, message: ToHost) -> Result<()> {
        match message {
            ToHost::LinkBroken { epoch, peer, timed_out } => {
                tracing::debug!(%epoch, %peer, timed_out, "a node's link broke");
                self.tell(Local::LinkBroken { epoch, peer, timed_out });
            }
            ToHost::Renew { epoch, without } if Some(epoch) == self.entered_epoch() => {
                without.into_iter().for_each(|exclusion| self.tell(Local::Exclude(exclusion)));
                self.tell(Local::Renew);
            }
            ToHost::Failed(Failure {
                attempt, host_name, cause: Cause::Stall, message, ..
            }) => {
                self.console
                    .say(format!("{attempt} on {host_name} is done again, since {message}"));
            }
            ToHost::Failed(Failure { attempt, host_name, cause: Cause::Crash { .. }, .. }) => {
                self.console.warn(format!("warning: {attempt} was on {host_name} when that host was lost, and has been lost before"));
            }
            ToHost::Failed(failure) if !failure.attempt.work.is_call() => {
                self.check_mount(None, None)
            }
            ToHost::CommitIsSilent => self.check_mount(None, None),
            ToHost::WrongMount(path) if self.has_company => self.resign(WrongMount(path).into())?,
            ToHost::CannotWork(cause) => self.handle_inability(cause),
            ToHost::CannotRecord(halt) => {
                self.unrecorded = self.entered_epoch().map(|epoch| (epoch, halt.clone()));
                self.check_mount(Some(Stake::Ending(Ending::Halted(halt))), None);
            }
            ToHost::CannotCommit(cause) if self.is_the_only_member() => {
                self.console.warn(format!("warning: a commit has failed: {cause}; trying again"));
                self.tell(Local::Renew);
            }
            ToHost::CannotCommit(cause) => {
                self.console.warn(format!("warning: a commit has failed: {cause}"));
                let halt = Halt::Failed(cause);
                self.unrecorded = self.entered_epoch().map(|epoch| (epoch, halt.clone()));
                self.check_mount(Some(Stake::Turn(Ending::Halted(halt))), None);
            }
            ToHost::Log { task, text } => self.recorder.log(task, text),
            ToHost::Terminated => self.heed(Stop::Host),
            ToHost::Fenced => self.tell(Local::Fenced),
            ToHost::Progress { progress, log_len, admission, is_output_held } => {
                if let Some(late_looks) = &mut self.late_looks {
                    late_looks.handle_leader(is_output_held, self.started.elapsed());
                    self.tell_status();
                }
                self.recorder.report(false);
                self.progress_reporter.handle_progress(progress, log_len);
                self.tell(Local::Admission(admission));
            }
            ToHost::Ended(ending) => self.tell(Local::Ended(ending)),
            _ => {}
        }
        Ok(())
    }

    /// Leaves the job to the other members, for a fault that is surely this host's own. The last
    /// member cannot be excluded, so it exits.
    fn resign(&mut self, fault: Error) -> Result<()> {
        if self.latest_epoch().is_none_or(|epoch| epoch.view.hosts.len() == 1) {
            return Err(fault);
        }
        self.tell(self.fitness.resign(format!("{fault:#}"), Trial::Write { within: None }));
        Ok(())
    }

    /// A node could not begin to work. If this host was paused, the job may have gone on without it and
    /// swept its files away, so the last member looks at the log before it exits.
    fn handle_inability(&mut self, cause: String) {
        if let Err(fault) = self.resign(anyhow!(cause)) {
            let epoch = self.entered_epoch().unwrap_or_default();
            self.visit_log(LogRequest::FailIfLatest { epoch, fault });
            self.tell(Local::Fenced);
        }
    }

    fn is_the_only_member(&self) -> bool {
        self.membership.is_member()
            && self.latest_epoch().is_some_and(|it| it.view.hosts.len() == 1)
    }

    fn entered_epoch(&self) -> Option<Epoch> {
        self.entered.as_ref().map(|entered| entered.opening.view.epoch)
    }

    /// Takes the result of loading the shared files. A member's error, such as a changed file, ends
    /// the launch, unless a witness shows that other hosts can read what this one cannot.
    fn handle_files(&mut self, loaded: Result<()>) -> Result<()> {
        // A witness's chore finds a file that is missing, but reads only its first byte.
        let may_be_own = |error: &Error| may_come_of_a_mount(error) && !is_not_found(error);
        match loaded {
            Ok(()) => self.offer_files(),
            Err(error) if self.membership.is_member() && wrong_mount_in(&error).is_some() => {
                self.resign(error)?;
            }
            Err(error) if self.membership.is_member() => {
                let missed = is_not_found(&error).then(|| format!("{error:#}"));
                // The other hosts repeat the ending, so it says where the error was met.
                let error = error.context(format!("on host {}", process::machine_name()));
                let stake = match may_be_own(&error) {
                    true => Stake::Turn(failure(&error)),
                    false => Stake::Ending(failure(&error)),
                };
                self.check_mount(Some(stake), missed);
            }
            Err(_) if self.fitness.is_on_probation() => {}
            Err(error) if may_be_own(&error) && self.membership.reaches_a_member() => {
                self.console.warn(format!("warning: this host only stands by: {error:#}"));
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn handle_signal(&mut self, stop: Stop) -> Flow {
        if stop == Stop::CtrlC && self.stop == Some(Stop::CtrlC) {
            return Flow::Break(failure(&anyhow!("interrupted; work that was not saved is lost")));
        }
        if !self.membership.is_member() {
            return Flow::Break(Ending::Halted(Halt::Stopped));
        }
        if stop == Stop::CtrlC {
            self.console.say("saving, then stopping; press Ctrl-C again to quit at once".into());
        }
        self.heed(stop);
        if stop != Stop::Host {
            self.tell(Local::Stop);
        }
        Flow::Continue(())
    }

    /// Tells the nodes, which save what they have finished.
    fn heed(&mut self, stop: Stop) {
        self.stop = self.stop.max(Some(stop));
        self.nodes.tell_all(if self.stop == Some(Stop::Host) {
            &ToNode::Leave
        } else {
            &ToNode::Stop
        });
    }

    /// Whether this host was to leave, and has nothing more to save. The others notice that it is gone
    /// as they would a crash.
    fn has_left(&self) -> bool {
        self.stop == Some(Stop::Host) && (self.nodes.may_leave() || !self.membership.is_member())
    }

    fn act(&mut self, action: Action<LoggedEpoch, Ending>) -> Result<Flow> {
        match action {
            Action::Dial(seat, address) => self.peers.dial(seat, address),
            Action::HangUp(seat) => self.peers.hang_up(seat),
            Action::Send(seat, message) => self.peers.send(seat, &message),
            Action::Knock(hosts) => self.peers.knock(hosts),
            Action::Probe => self.storage_threads.probe(),
            Action::Look => self.visit_log(LogRequest::Look),
            Action::Propose(view) => {
                self.namesakes.check(view.hosts.len(), self.workload.state())?;
                let accusations = self.membership.accusations();
                tracing::info!(epoch = %view.epoch, hosts = view.hosts.len(), ?accusations, "proposing");
                self.visit_log(LogRequest::Propose(view));
            }
            Action::Enter(opened) => self.enter(opened)?,
            Action::Leave if self.stop.is_some() => {
                return Ok(Flow::Break(Ending::Halted(Halt::Stopped)));
            }
            Action::Leave => {
                self.progress_reporter.step_down();
                self.storage_threads.keep_hidden_folder(None);
                if self.nodes.inability().is_some() {
                    // The links to the shared files may have gone with a wrong mount.
                    self.files.forget();
                }
                self.nodes.retire();
                self.stand_outside();
                if !self.fitness.is_on_probation() {
                    self.console
                        .say("the job went on without this host, which will try to rejoin".into());
                }
                self.load_again_if_failed()?;
            }
            Action::Approach(opened) => {
                self.stand_outside();
                self.follow(&opened)?;
            }
            Action::Stop => self.heed(Stop::Job),
            Action::End(ending) => {
                // An outsider may hear of the end of a launch that it never got to join.
                if let (Ending::Complete, Some(epoch)) = (&ending, self.latest_epoch()) {
                    self.workload.check_settings(&epoch.launch)?;
                    self.workload.check_input_options(&epoch.launch)?;
                }
                return Ok(Flow::Break(ending));
            }
        }
        Ok(Flow::Continue(()))
    }

    fn enter(&mut self, opened: LoggedEpoch) -> Result<()> {
        let LoggedEpoch { opening, position } = opened.clone();
        tracing::debug!(epoch = %opening.view.epoch, position, "entering");
        self.storage_threads.handle_entry(opening.view.epoch);
        self.workload.check_settings(&opening.launch)?;
        self.workload.check_input_options(&opening.launch)?;
        let mut hosts = opening.view.hosts.iter().enumerate();
        if let Some((index, host)) = hosts.find(|(_, host)| host.id == self.id) {
            if index == 0 {
                self.progress_reporter.lead(self.entered.as_ref(), &opened);
                let means = Means {
                    witness: Arc::clone(&self.witness),
                    events: self.sender.clone(),
                    console: self.console.clone(),
                    suspect_after: self.workload.options().suspect_after,
                    has_company: self.has_company,
                };
                self.late_looks = Some(LateLooks::lead(self.late_looks.take(), &opening, &means));
                if !opening.launch.discards.is_empty() {
                    // The report of the run that it overwrites must go.
                    self.recorder.report(true);
                }
            }
            let (status, epoch) =
                (self.status(), ToNode::Epoch { opening: Arc::clone(&opening), position });
            self.nodes.enter(&host.nodes, opening.view.hosts.len(), status, &epoch);
            self.storage_threads.keep_hidden_folder((index < KEEPERS).then_some(opening.launch.id));
        }
        // It may have resigned for want of the shared files, and be needed all the same.
        if self.files.has_failed() {
            self.files.forget();
            self.fitness.forget_stake();
        }
        self.follow(&opened)?;
        if let Some(stop) = self.stop {
            self.heed(stop);
        }
        self.fitness.handle_member(&opening);
        self.tell(Local::Probation(false));
        self.entered = Some(opened);
        self.exclude_the_lacking();
        // A resignation lapses with the epoch in which it was asked for.
        self.nodes.inability().into_iter().for_each(|cause| self.handle_inability(cause));
        Ok(())
    }

    fn follow(&mut self, opened: &LoggedEpoch) -> Result<()> {
        self.workload.check_settings(&opened.opening.launch)?;
        self.workload.check_input_options(&opened.opening.launch)?;
        self.files.follow(&opened.opening)?;
        self.offer_files();
        Ok(())
    }

    fn offer_files(&mut self) {
        if let Some(loaded) = self.files.loaded() {
            self.nodes.share(loaded);
            self.tell(Local::Loaded);
        }
    }

    fn visit_log(&self, request: LogRequest) {
        if let Some(opened) = self.membership.opening() {
            self.storage_threads.ask(LogRequest::Learn(opened.clone()));
        }
        self.storage_threads.ask(request);
    }

    /// If this host is the only member, records why it ends, so that `logstep status` can tell.
    async fn record_if_last(&self, halt: Halt) {
        let Some(view) = self.entered.as_ref().map(AsRef::as_ref) else { return };
        if view.hosts.len() == 1 {
            self.record(view.epoch, halt).await;
        }
    }

    async fn record(&self, epoch: Epoch, halt: Halt) {
        let (done, written) = oneshot::channel();
        self.visit_log(LogRequest::Halt { epoch, halt, done });
        let _ = timeout(FAREWELL, written).await;
    }

    fn tell(&mut self, local: Local<Ending>) {
        self.membership.handle_local(self.started.elapsed(), local);
    }
}

/// This host found the output absent at the start, and an NFS client remembers that for up to a minute.
/// Whatever runs after the command must see it, so have the client ask again, if storage answers in time.
async fn refresh_name(output: Option<PathBuf>) {
    if let Some(output) = output {
        let _ = timeout(FAREWELL, detached(move || output.parent().map(refresh))).await;
    }
}
