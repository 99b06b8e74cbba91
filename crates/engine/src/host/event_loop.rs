//! The host's one loop. It connects membership to links, storage, nodes and the user.

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use logstep_collective::{
    membership::{Action, Config, Fitness, Local, LogStatus, Membership, Reply, Seat},
    view::{Epoch, HostId, View},
};
use logstep_io::{
    process::{Signal, Signals},
    time::{Instant, interval, sleep_until, timeout},
};
use logstep_net::Endpoint;
use logstep_protocol::{
    health_check::reading::{Finding, Scope},
    message::{
        health::{Cause, Failure},
        local::{Ending, NodeConfig, ToHost, ToNode},
        record::Halt,
    },
};
use tokio::sync::{
    mpsc::{UnboundedReceiver, unbounded_channel},
    oneshot,
};

use super::{
    Workload,
    console::Console,
    detached::LAST_WAIT,
    epoch_log::LoggedEpoch,
    event::Event,
    failure,
    files::Files,
    fitness::FitnessMonitor,
    host_names::HostNames,
    nodes::Nodes,
    peers::Peers,
    probes::Prober,
    progress_reporter::ProgressReporter,
    recorder::Recorder,
    signals::{Stop, StopSignals},
    storage_threads::{LogClient, LogRequest, Sign, StorageThreads},
    supervisor::{ProcessCommand, ReapLock, Supervisor},
    watchdog::alive_period,
};

/// Planning that takes longer is a reason to check the link.
const USUAL_PLANNING: Duration = Duration::from_secs(1);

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
    /// The view that this host is planning a launch for, and since when.
    launching: Option<(View, Duration)>,
    stopping: bool,
    interrupted: bool,
    nodes: Nodes,
    peers: Peers,
    files: Files,
    fitness: FitnessMonitor,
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
        let prober = Prober::start(endpoint.clone(), id, address, log_client.anchor.clone());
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
            launching: None,
            stopping: false,
            interrupted: false,
            fitness: FitnessMonitor::new(address, prober, sender.clone(), console.clone()),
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
        self.membership.handle_timeout(self.started.elapsed());
        self.check_health();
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
                self.launching
                    .take_if(|_| !matches!(reply, Reply::Probed { .. } | Reply::Knocked { .. }));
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
            Event::Checked(finding) => self.handle_finding(finding)?,
            Event::Fatal(error) => return Err(error),
        }
        Ok(())
    }

    fn check_health(&mut self) {
        let now = self.started.elapsed();
        let (view, shared) = match (&self.launching, self.membership.opening()) {
            _ if self.workload.is_benchmark() => return,
            (Some((view, _)), _) => (view, &[][..]),
            (None, Some(opened)) => (&opened.opening.view, &opened.opening.launch.shared[..]),
            (None, None) => return,
        };
        let is_slow_to_plan =
            self.launching.as_ref().is_some_and(|(_, since)| now > *since + USUAL_PLANNING);
        if is_slow_to_plan || self.files.is_overdue() {
            self.fitness.handle_delay(Scope::Link, now);
        }
        if let Some(task) = self.fitness.start_check(view, shared, now) {
            self.nodes.start_trial(task, self.files.loaded().map(|loaded| &*loaded));
        }
    }

    fn handle_finding(&mut self, finding: Finding) -> Result<()> {
        let launching = self.launching.as_ref().map(|(view, _)| view);
        let view = launching.or(self.membership.opening().map(AsRef::as_ref));
        if let Some(local) = self.fitness.handle_finding(finding, view, self.started.elapsed()) {
            self.tell(local);
        }
        self.membership.wake();
        // This host is healthy again. If its fault also made loading the shared files fail, load
        // them again.
        let has_recovered = !self.membership.is_member() && !self.fitness.is_on_probation();
        match self
            .membership
            .opening()
            .filter(|_| has_recovered && self.files.has_failed())
            .cloned()
        {
            Some(opened) => {
                self.files.forget();
                self.follow(&opened)
            }
            None => Ok(()),
        }
    }

    /// This host is outside the latest epoch, and may not join until it has passed a health check.
    fn start_probation(&mut self, trial: Option<u64>) {
        if let Some(opened) = self.membership.opening() {
            self.fitness.handle_left_out(&opened.opening, trial, self.started.elapsed());
            self.tell(Local::Fitness(Fitness::Unproven));
        }
    }

    fn handle_node(&mut self, message: ToHost) {
        let now = self.started.elapsed();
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
            ToHost::Failed(failure) if !failure.attempt.work.is_call() => {
                self.fitness.handle_error(None, now);
            }
            ToHost::WrongMount(reason) if self.can_resign() => {
                self.tell(self.fitness.resign(reason));
            }
            ToHost::CannotRecord(halt) => {
                self.fitness.handle_error(Some(Ending::Halted(halt)), now)
            }
            ToHost::ShuffleDelayed => self.fitness.handle_delay(Scope::Link, now),
            ToHost::Straggling => self.fitness.handle_delay(Scope::Storage, now),
            ToHost::Log { task, text } => self.recorder.log(task, text),
            ToHost::Fenced => self.tell(Local::Fenced),
            ToHost::Progress { progress, log_len, busy } => {
                self.recorder.report(false);
                self.progress_reporter.handle_progress(progress, log_len);
                self.tell(Local::Busy(busy));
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
    /// the launch, unless a health check shows that other hosts can read what this one cannot.
    fn handle_files(&mut self, loaded: Result<()>) -> Result<()> {
        match loaded {
            Ok(()) => self.offer_files(),
            Err(error) if self.workload.is_benchmark() => self.tell(Local::Ended(failure(&error))),
            Err(error)
                if self.can_resign() && crate::state::files::wrong_mount_in(&error).is_some() =>
            {
                self.handle_node(ToHost::WrongMount(format!("{error:#}")));
            }
            Err(error) if self.membership.is_member() => {
                self.fitness.handle_error(Some(failure(&error)), self.started.elapsed());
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
            Action::Propose(view) if self.workload.is_benchmark() && view.epoch > Epoch(1) => {
                self.tell(Local::Ended(failure(&anyhow!("the benchmark lost a node or a link"))));
            }
            Action::Propose(view) => {
                tracing::debug!(epoch = %view.epoch, hosts = view.hosts.len(), "proposing");
                self.launching =
                    (!self.membership.is_member()).then(|| (view.clone(), self.started.elapsed()));
                self.visit_log(LogRequest::Propose(view));
            }
            Action::Enter(opened) => self.enter(opened)?,
            Action::Leave if self.stopping => {
                return Ok(Flow::Break(Ending::Halted(Halt::Stopped)));
            }
            Action::Leave => {
                self.progress_reporter.step_down();
                let trial = self.nodes.retire();
                self.start_probation(trial);
            }
            Action::Approach(opened) => {
                if self.fitness.is_newly_excluded_by(&opened.opening) {
                    self.start_probation(None);
                }
                self.follow(&opened)?;
            }
            Action::Stop => {
                self.stopping = true;
                self.nodes.stop();
            }
            Action::End(ending) => return Ok(Flow::Break(ending)),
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
        self.follow(&opened)?;
        if self.stopping {
            self.nodes.stop();
        }
        self.fitness.handle_member(self.started.elapsed());
        self.entered = Some(opened);
        Ok(())
    }

    fn follow(&mut self, opened: &LoggedEpoch) -> Result<()> {
        self.launching = None;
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
        if view.hosts.len() == 1 && !self.workload.is_benchmark() {
            let (done, written) = oneshot::channel();
            self.visit_log(LogRequest::Halt { epoch: view.epoch, halt, done });
            let _ = timeout(LAST_WAIT, written).await;
        }
    }

    fn tell(&mut self, local: Local<Ending>) {
        self.membership.handle_local(self.started.elapsed(), local);
    }
}
