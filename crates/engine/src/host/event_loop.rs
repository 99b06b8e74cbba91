//! The host's one loop. It connects membership to links, storage, nodes and the user.

use std::{net::SocketAddr, ops::ControlFlow, sync::Arc};

use anyhow::{Result, anyhow};
use logstep_collective::{
    membership::{Action, Config, Local, LogStatus, Membership, Reply, Seat},
    view::{Epoch, Exclusion, HostId, Trial},
};
use logstep_io::{
    process::{Signal, Signals},
    time::{Instant, interval, sleep_until, timeout},
};
use logstep_net::Endpoint;
use logstep_protocol::message::{
    health::{Cause, Failure},
    record::{EpochRecord, Halt},
};
use logstep_timing::{FAREWELL, OVERDUE, ROUND};
use tokio::sync::{
    mpsc::{UnboundedReceiver, unbounded_channel},
    oneshot,
};

use super::{
    Workload,
    console::Console,
    epoch_log::LoggedEpoch,
    event::Event,
    failure,
    files::Files,
    fitness::Fitness,
    host_names::HostNames,
    messages::{Ending, NodeConfig, ToHost, ToNode},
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

/// What start-up hands to the event loop.
pub(super) struct Parts {
    pub workload: Arc<dyn Workload>,
    pub config: Config,
    pub log_status: LogStatus<LoggedEpoch, Ending>,
    pub log_client: LogClient,
    pub reap_lock: ReapLock,
    pub endpoint: Endpoint,
    pub node_config: NodeConfig,
    pub nodes: u32,
    pub host_names: HostNames,
}

pub(super) struct EventLoop {
    workload: Arc<dyn Workload>,
    id: HostId,
    seat: Seat,
    started: Instant,
    events: UnboundedReceiver<Event>,
    membership: Membership<LoggedEpoch, Ending>,
    /// The latest epoch that this host has entered.
    entered: Option<LoggedEpoch>,
    /// Whether this host has proposed a launch that others could plan too.
    is_launching: bool,
    address: SocketAddr,
    /// What the nodes were last told.
    is_storage_stalled: bool,
    stopping: bool,
    interrupted: bool,
    nodes: Nodes,
    peers: Peers,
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
    pub fn new(parts: Parts) -> Result<Self> {
        let Parts {
            workload,
            config,
            log_status,
            log_client,
            reap_lock,
            endpoint,
            node_config,
            nodes,
            host_names,
        } = parts;
        let (id, seat, patience) = (config.host.id, config.seat, config.suspect_after);
        let (sender, events) = unbounded_channel();
        let recorder = Recorder::start(workload.state(), id, &node_config.host_name)?;
        let console = Console::start(workload.options().quiet, recorder.clone())?;
        let supervisor = Supervisor::start(sender.clone(), reap_lock, recorder.clone())?;
        let roster = Arc::clone(&config.roster);
        let address = config.host.address;
        let witness = Witness::start(endpoint.clone(), id, log_client.anchor.clone());
        let files =
            Files::new(Arc::clone(&workload), log_client.anchor.clone(), id, endpoint.clone());
        let started = Instant::now();
        Ok(Self {
            id,
            seat,
            started,
            events,
            membership: Membership::new(config, started.elapsed(), log_status),
            entered: None,
            is_launching: false,
            address,
            is_storage_stalled: false,
            stopping: false,
            interrupted: false,
            fitness: Fitness::new(address, witness, sender.clone(), console.clone()),
            storage_threads: StorageThreads::start(log_client, sender.clone(), console.clone())?,
            peers: Peers::start(endpoint.clone(), id, roster, patience, sender.clone()),
            nodes: Nodes::start(
                nodes,
                node_config,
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
    pub async fn run(mut self, signals: StopSignals) -> Result<Ending> {
        let ending = self.turn(signals).await;
        self.peers.close().await;
        self.supervisor.kill_all().await;
        if let Err(error) = &ending {
            self.record_if_last(Halt::Failed(format!("{error:#}"))).await;
        }
        self.files.close().await;
        match &ending {
            Ok(Ending::Complete) if self.progress_reporter.is_leading() => {
                let seconds = self.started.elapsed().as_secs_f64();
                self.console.say(format!("complete after {seconds:.1} s"));
            }
            Ok(Ending::Halted(Halt::Stopped))
                if self.progress_reporter.is_leading() || !self.membership.is_member() =>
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

    async fn turn(&mut self, mut signals: StopSignals) -> Result<Ending> {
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
        }
    }

    fn step(&mut self) {
        if let Some((nodes, settling)) = self.nodes.take_change(self.membership.is_member()) {
            self.tell(Local::Nodes { nodes, settling });
        }
        let was_due = self.membership.is_epoch_due();
        self.membership.handle_timeout(self.started.elapsed());
        if self.membership.is_epoch_due() != was_due {
            self.nodes.tell_all(&ToNode::EpochDue(!was_due));
        }
        let is_stalled = self.membership.is_storage_stalled();
        if std::mem::replace(&mut self.is_storage_stalled, is_stalled) != is_stalled {
            self.nodes.tell_all(&ToNode::StorageStalled(is_stalled));
        }
        self.share_slow_planning();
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
                self.membership.handle_link(now, id.0, event);
            }
            Event::Link(..) => {}
            Event::Reply(reply) => {
                self.is_launching &= matches!(reply, Reply::Probed { .. } | Reply::Knocked { .. });
                self.membership.handle_reply(now, reply);
            }
            Event::Node(serial, event) => {
                if let Some(message) = self.nodes.handle(serial, event)? {
                    self.handle_node(message);
                }
                if self.nodes.has_changed() {
                    self.membership.wake();
                }
            }
            Event::MountChecked(fault) => {
                if let Some(local) = self.fitness.handle_mount_check(fault) {
                    self.tell(local);
                }
            }
            Event::Tried(id, took) if self.fitness.handle_trial(id, took, now) => {
                self.tell(Local::Probation(false));
                self.load_again_if_failed()?;
            }
            Event::Tried(..) => {}
            Event::Fatal(error) => return Err(error),
        }
        Ok(())
    }

    /// Has the next host plan too, if this one takes long. The log takes whichever plan comes first.
    fn share_slow_planning(&mut self) {
        if self.storage_threads.planning_time() > OVERDUE && std::mem::take(&mut self.is_launching)
        {
            let reason =
                "its link is slow, or its storage: another host planned the job far sooner";
            let (address, trial) = (self.address, Trial::Send { within: ROUND });
            self.tell(Local::Exclude(Exclusion { address, reason: reason.into(), trial }));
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

    /// Takes an error of storage. `ending` is how the launch ends if this host is not at fault.
    fn check_mount(&mut self, ending: Option<Ending>) {
        if let Some(epoch) = self.latest_epoch().filter(|_| self.membership.is_member()) {
            self.fitness.handle_error(ending, &epoch);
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

    fn handle_node(&mut self, message: ToHost) {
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
            ToHost::Failed(failure) if !failure.attempt.work.is_call() => self.check_mount(None),
            ToHost::WrongMount(reason) if self.can_resign() => {
                self.tell(self.fitness.resign(reason));
            }
            ToHost::CannotRecord(halt) => self.check_mount(Some(Ending::Halted(halt))),
            ToHost::Log { task, text } => self.recorder.log(task, text),
            ToHost::Fenced => self.tell(Local::Fenced),
            ToHost::Progress { progress, log_len, admission } => {
                self.recorder.report(false);
                self.progress_reporter.handle_progress(progress, log_len);
                self.tell(Local::Admission(admission));
            }
            ToHost::Ended(ending) => self.tell(Local::Ended(ending)),
            _ => {}
        }
    }

    /// Whether this host is a member, and not the only one.
    fn can_resign(&self) -> bool {
        self.membership.is_member()
            && self.entered.as_ref().is_some_and(|entered| entered.opening.view.hosts.len() > 1)
    }

    fn entered_epoch(&self) -> Option<Epoch> {
        self.entered.as_ref().map(|entered| entered.opening.view.epoch)
    }

    /// Takes the result of loading the shared files. A member's error, such as a changed file, ends
    /// the launch, unless a witness shows that other hosts can read what this one cannot.
    fn handle_files(&mut self, loaded: Result<()>) -> Result<()> {
        match loaded {
            Ok(()) => self.offer_files(),
            Err(error)
                if self.can_resign() && crate::state::files::wrong_mount_in(&error).is_some() =>
            {
                self.handle_node(ToHost::WrongMount(format!("{error:#}")));
            }
            Err(error) if self.membership.is_member() => {
                self.check_mount(Some(failure(&error)));
            }
            Err(_) if self.fitness.is_on_probation() => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn handle_signal(&mut self, stop: Stop) -> Flow {
        let insists = stop == Stop::CtrlC && std::mem::replace(&mut self.interrupted, true);
        if insists {
            return Flow::Break(failure(&anyhow!("interrupted; work that was not saved is lost")));
        }
        if !self.membership.is_member() {
            return Flow::Break(Ending::Halted(Halt::Stopped));
        }
        if stop == Stop::CtrlC {
            self.console.say("saving, then stopping; press Ctrl-C again to quit at once".into());
        }
        self.stopping = true;
        self.tell(Local::Stop);
        Flow::Continue(())
    }

    fn act(&mut self, action: Action<LoggedEpoch, Ending>) -> Result<Flow> {
        match action {
            Action::Dial(seat) => self.peers.dial(seat),
            Action::HangUp(seat) => self.peers.hang_up(seat),
            Action::Send(seat, message) => self.peers.send(seat, &message),
            Action::Knock(hosts) => self.peers.knock(hosts),
            Action::Probe => self.storage_threads.probe(),
            Action::Look => self.visit_log(LogRequest::Look),
            Action::Propose(mut view) => {
                // A planner that this host overtakes is not slow if storage has held up all hosts.
                if !self.membership.is_member()
                    && !self.membership.has_storage_been_sound(4 * OVERDUE)
                {
                    view.excluded.retain(|it| !matches!(it.trial, Trial::Send { .. }));
                }
                tracing::debug!(epoch = %view.epoch, hosts = view.hosts.len(), "proposing");
                self.is_launching = !self.membership.is_member() && view.hosts.len() > 1;
                self.visit_log(LogRequest::Propose(view));
            }
            Action::Enter(opened) => self.enter(opened)?,
            Action::Leave if self.stopping => {
                return Ok(Flow::Break(Ending::Halted(Halt::Stopped)));
            }
            Action::Leave => {
                self.progress_reporter.step_down();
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
            Action::Stop => {
                self.stopping = true;
                self.nodes.tell_all(&ToNode::Stop);
            }
            Action::End(ending) => {
                // An outsider may hear of the end of a launch that it never got to join.
                if let (Ending::Complete, Some(epoch)) = (&ending, self.latest_epoch()) {
                    self.workload.check_settings(&epoch.launch)?;
                }
                return Ok(Flow::Break(ending));
            }
        }
        Ok(Flow::Continue(()))
    }

    fn enter(&mut self, opened: LoggedEpoch) -> Result<()> {
        let LoggedEpoch { opening, position } = opened.clone();
        tracing::debug!(epoch = %opening.view.epoch, position, "entering");
        self.workload.check_settings(&opening.launch)?;
        let mut hosts = opening.view.hosts.iter().enumerate();
        if let Some((index, host)) = hosts.find(|(_, host)| host.id == self.id) {
            let epoch = ToNode::Epoch { opening: Arc::clone(&opening), position };
            self.nodes.enter(&host.nodes, opening.view.hosts.len(), &epoch);
            if index == 0 {
                self.progress_reporter.lead(self.entered.as_ref(), &opened);
            }
        }
        // It may have resigned for want of the shared files, and be needed all the same.
        if self.files.has_failed() {
            self.files.forget();
        }
        self.follow(&opened)?;
        if self.stopping {
            self.nodes.tell_all(&ToNode::Stop);
        }
        self.fitness.handle_member(&opening);
        self.tell(Local::Probation(false));
        self.entered = Some(opened);
        Ok(())
    }

    fn follow(&mut self, opened: &LoggedEpoch) -> Result<()> {
        self.is_launching = false;
        self.workload.check_settings(&opened.opening.launch)?;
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
            let (done, written) = oneshot::channel();
            self.visit_log(LogRequest::Halt { epoch: view.epoch, halt, done });
            let _ = timeout(FAREWELL, written).await;
        }
    }

    fn tell(&mut self, local: Local<Ending>) {
        self.membership.handle_local(self.started.elapsed(), local);
    }
}
